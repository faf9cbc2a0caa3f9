//! Tells by a mapped file's time and length that another program has written to it, where a pass over it would cost too much.
//!
//! Another program's stores to its own mapping need not change either. So they are trusted only while none is known to have
//! one, and until a pass finds otherwise.

use super::access::Stamp;
use super::windows::Window;
use lockclock::runtime;
use lockclock_sys::holds;
use rustix::fs::{OFlags, fstat};
use std::os::fd::BorrowedFd;

/// The window must be locked for all of these.
impl Window {
    /// A network's file system changes it whenever the job's own writes reach the server.
    fn stamp(&self) -> Option<Stamp> {
        let facts =
            (!self.state.is_networked).then(|| self.reach().with_file(OFlags::PATH, |file| file.facts()));
        Some(facts??.ok()?.stamp())
    }

    /// Whether there is any reason to think that the file has changed since [`Self::stamping`].
    fn seems_changed(&self) -> bool {
        self.state.changes_unstamped
            || self.state.stamp.is_some_and(|known| self.stamp().is_some_and(|it| it != known))
    }

    /// Whether a pass is needed. After any reason for one, it is until a call that `searches` has found that no other program can
    /// store to the file. That call is told to make the last.
    pub(super) fn may_have_changed(&mut self, searches: bool) -> bool {
        let was_unshared = self.state.is_unshared && !self.seems_changed();
        self.state.is_unshared = if searches { !self.is_mapped_by_others() } else { was_unshared };
        !(was_unshared && self.state.is_unshared)
    }

    /// The job's own mappings of a file with a name are writable only while the window is locked.
    fn is_mapped_by_others(&self) -> bool {
        let search = |file: BorrowedFd, ()| {
            runtime::on_private_stack(move || fstat(file).map(|it| holds::is_mapped_for_storing(&it)))
        };
        self.reach().with_file(OFlags::PATH, |file| file.run(search, ())) == Some(Ok(true))
    }

    /// Runs a `pass` that catches up with the whole file.
    pub(super) fn stamping(&mut self, pass: impl FnOnce(&mut Self)) {
        let (stamp, finds) = (self.stamp(), self.state.finds);
        pass(self);
        self.state.changes_unstamped |=
            self.state.finds != finds && stamp.is_some() && stamp == self.state.stamp;
        self.state.stamp = stamp;
    }

    /// Runs a `write` of the job's own.
    pub(super) fn keeping_stamp<R>(&mut self, write: impl FnOnce(&mut Self) -> R) -> R {
        let is_current = !self.seems_changed();
        let result = write(self);
        if is_current {
            self.renew_stamp();
        }
        result
    }

    /// Takes all changes so far for the job's own.
    pub(super) fn renew_stamp(&mut self) {
        self.state.stamp = self.state.stamp.and_then(|_| self.stamp());
    }
}
