//! Other programs that take turns with the job at a mapped file: by locking that file, as SQLite does with the index of its log,
//! or as its children. Its windows are written back before such a turn, and catch up after it whatever is [proved](super::proofs).

use super::contents::Occasion;
use super::publish_quietly;
use super::transfers::catch_up_with_outside;
use super::windows::{Window, for_each};
use crate::base::context::{in_program, is_alone};
use crate::base::neighbours::neighbours;
use crate::remote::descriptors::{is_own, regular};
use crate::remote::mapped::{self, MAPPED, Mapped, foreign};
use crate::{remote, synchronisation};
use libc::c_int;
use lockclock::runtime;
use rustix::fs::OFlags;
use std::ops::Range;

/// A file's first bytes often announce the rest to readers that hold no lock, so before a lock or a sign they are written last.
pub(super) const HEAD_BYTES: u64 = 128;

fn are_any() -> bool {
    in_program() && !runtime::in_handler() && mapped::are_any()
}

/// To come before a lock or a semaphore of the kernel's is used. Another thread may be starting a child just now. Either this thread
/// then hears of that, or its stores are published before mappings are written back for the child.
pub fn look_for_new_children() {
    if !is_alone() && are_any() && !(neighbours().may_have_children)() {
        synchronisation::publish_in_passing();
        synchronisation::refresh();
    }
}

/// To be told when a child has been waited for. All windows then show what it has written.
pub fn after_wait() {
    remote::coherence::after_wait();
    catch_up_with_outside();
}

impl Window {
    /// False if there were none.
    fn give_all_stores(&mut self) -> bool {
        self.give_stores(&(HEAD_BYTES..u64::MAX)) | self.give_stores(&(0..HEAD_BYTES))
    }

    /// A file that this thread cannot reach is passed over, since the program has not asked for it. The window must be locked.
    pub(super) fn can_write(&mut self) -> bool {
        self.state.twin.is_some()
            && (self.state.kept.is_some() || self.reach().with_file(OFlags::PATH, |_| ()).is_some())
    }

    /// False if there were none.
    fn give_stores(&mut self, offsets: &Range<u64>) -> bool {
        self.locked(Self::can_write) && self.write_back(self.showing(offsets), Occasion::Reading)
    }
}

/// A file with shared mappings, which the program is locking or unlocking.
pub struct LockedFile {
    inode: u64,
}

impl LockedFile {
    pub fn of(descriptor: c_int) -> Option<Self> {
        if !are_any() {
            return None;
        }
        let inode = if is_own(descriptor) {
            regular(descriptor)?.st_ino
        } else {
            foreign(descriptor)?.trail.identity.inode
        };
        Some(Self { inode })
            .filter(|file| MAPPED.glance_at(|list| list.followed().any(|it| file.is_shown_by(it))))
    }

    fn is_shown_by(&self, mapped: &Mapped) -> bool {
        mapped.file.inode == self.inode
    }

    pub fn write_back(&self) {
        for_each(|mapped| self.is_shown_by(mapped), |window| _ = window.give_all_stores());
    }

    pub fn catch_up(&self) {
        for_each(|mapped| self.is_shown_by(mapped), |window| window.locked(Window::catch_up_with_others));
        publish_quietly();
    }
}
