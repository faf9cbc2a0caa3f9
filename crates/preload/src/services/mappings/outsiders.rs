//! A child that still runs may share a mapped file. So mappings are written back before the program may tell it something, and
//! catch up after it may have been told something.
//!
//! Any other program may share one too, and take turns by locking that file, as SQLite does with the index of its log. So the same is
//! done for the mappings of a file that the program locks or unlocks, whether or not a child runs.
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
use crate::remote::descriptors::{is_own, regular};
use crate::remote::mapped::{MAPPED, Mapped, foreign};
use crate::synchronisation;
use libc::c_int;
use lockclock::runtime;
use rustix::fs::OFlags;
use std::cell::Cell;

/// The most that is kept in step of other files, in all.
const MAX_BYTES: usize = 1 << 20;
/// And of objects of shared memory, at a call that may be made for every few bytes of a stream.
const MAX_MEMORY_BYTES: usize = 4 << 20;
/// A file's first bytes often announce the rest to readers that hold no lock, so at a lock they are written last.
const HEAD_BYTES: u64 = 128;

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

fn for_each_shared(is_frequent: bool, wanted: impl Fn(&Mapped) -> bool, work: impl Fn(&mut Header)) {
    let (room, memorys_room) =
        (Cell::new(MAX_BYTES), Cell::new(if is_frequent { MAX_MEMORY_BYTES } else { usize::MAX }));
    let is_meant = |header: &mut Header| {
        let path = header.file.trail().path;
        let is_memory = [&b"/dev/shm/"[..], b"/memfd:"].iter().any(|it| path.to_bytes().starts_with(it));
        let room = if is_memory { &memorys_room } else { &room };
        room.get().checked_sub(header.mapped_bytes()).map(|rest| room.set(rest)).is_some()
    };
    for_each(
        |mapped| !mapped.is_private && wanted(mapped),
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
fn can_write_back(header: &mut Header) -> bool {
    let is_writable = header.twin_of(0..0).is_some();
    is_writable && header.locked(|header| header.with_file(OFlags::RDWR, |_, _| ()).is_some())
}

pub fn before_telling(is_frequent: bool) {
    let write_back = |header: &mut Header| {
        if can_write_back(header) {
            header.write_back(header.range(), Occasion::Reading);
        }
    };
    for_each_shared(is_frequent, |_| true, write_back);
}

pub fn after_hearing(is_frequent: bool) {
    for_each_shared(is_frequent, |_| true, Header::catch_up_with_outside);
    publish_quietly();
}

/// A file with shared mappings, which the program is locking or unlocking.
pub struct LockedFile {
    inode: u64,
}

impl LockedFile {
    pub fn of(descriptor: c_int) -> Option<Self> {
        if !(are_any() && (is_alone() || commons::may_publish())) {
            return None;
        }
        let inode = if is_own(descriptor) {
            regular(descriptor)?.st_ino
        } else {
            foreign(descriptor)?.trail.identity.inode
        };
        Some(Self { inode })
            .filter(|file| MAPPED.glance_at(|list| list.iter().any(|it| file.is_shown_by(it))))
    }

    fn is_shown_by(&self, mapped: &Mapped) -> bool {
        !mapped.is_private && mapped.file.inode == self.inode
    }

    pub fn write_back(&self) {
        let write_back = |header: &mut Header| {
            if can_write_back(header) {
                header.write_back(header.showing(&(HEAD_BYTES..u64::MAX)), Occasion::Reading);
                header.write_back(header.showing(&(0..HEAD_BYTES)), Occasion::Reading);
            }
        };
        for_each_shared(false, |mapped| self.is_shown_by(mapped), write_back);
    }

    pub fn catch_up(&self) {
        for_each_shared(false, |mapped| self.is_shown_by(mapped), Header::catch_up_with_outside);
        publish_quietly();
    }
}
