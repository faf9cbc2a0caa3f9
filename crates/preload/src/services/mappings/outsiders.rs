//! A child that still runs may share a mapped file. So mappings are written back before the program may tell it something, and
//! catch up after it may have been told something.
//!
//! That costs each such call a pass over those mappings. So it is always done only for objects of shared memory, which have no other
//! purpose, and for a few small files. Others have an [allowance](super::allowance) of time.

use super::allowance;
use super::file::Occasion;
use super::header::Header;
use super::header::for_each;
use super::transfers::publish_quietly;
use crate::base::commons;
use crate::base::context::{in_program, is_alone};
use crate::base::neighbours::neighbours;
use crate::remote::mapped::MAPPED;
use crate::synchronisation;
use lockclock::runtime;
use rustix::fs::OFlags;
use std::cell::Cell;

/// The most that is kept in step of other files, in all.
const MAX_BYTES: usize = 1 << 20;
/// And of objects of shared memory, at a call that may be made for every few bytes of a stream.
const MAX_MEMORY_BYTES: usize = 4 << 20;

/// Whether a child may be sharing a mapping. A section that must stay whole tells nobody anything.
pub fn may_share() -> bool {
    are_any() && (neighbours().may_have_children)() && (is_alone() || commons::may_publish())
}

fn are_any() -> bool {
    in_program() && !runtime::in_handler() && MAPPED.glance_at(|list| list.iter().any(|it| !it.is_private))
}

/// To come before [`may_share`] is asked for a file lock. Another thread may be starting a child just now. Either this thread
/// then hears of that, or its stores are published before mappings are written back for the child.
pub fn look_for_new_children() {
    if !is_alone() && are_any() && !(neighbours().may_have_children)() {
        synchronisation::publish_in_passing();
        synchronisation::refresh();
    }
}

fn for_each_shared(is_frequent: bool, work: impl Fn(&mut Header)) {
    let (room, memorys_room) =
        (Cell::new(MAX_BYTES), Cell::new(if is_frequent { MAX_MEMORY_BYTES } else { usize::MAX }));
    let is_meant = |header: &mut Header| {
        let path = header.file.trail().path;
        let is_memory = [&b"/dev/shm/"[..], b"/memfd:"].iter().any(|it| path.to_bytes().starts_with(it));
        let room = if is_memory { &memorys_room } else { &room };
        room.get().checked_sub(header.mapped_bytes()).map(|rest| room.set(rest)).is_some()
    };
    for_each(
        |mapped| !mapped.is_private,
        |header| {
            if header.locked(is_meant) {
                work(header);
            } else {
                allowance::spend_on(header, &work);
            }
        },
    );
}

/// A file that this thread cannot reach is passed over, since the program has not asked for it.
pub fn before_telling(is_frequent: bool) {
    for_each_shared(is_frequent, |header| {
        let is_writable = header.twin_of(0..0).is_some();
        if is_writable && header.locked(|header| header.with_file(OFlags::RDWR, |_, _| ()).is_some()) {
            header.write_back(header.range(), Occasion::Reading);
        }
    });
}

pub fn after_hearing(is_frequent: bool) {
    for_each_shared(is_frequent, Header::catch_up_with_outside);
    publish_quietly();
}
