//! Tells by a mapped file's time and length that another program has written to it, where a pass over it would cost too much.
//!
//! Another program's stores to its own mapping need not change either. So they are trusted only until a pass finds otherwise.

use super::access::Stamp;
use super::windows::Window;
use rustix::fs::OFlags;

/// The window must be locked for all of these.
impl Window {
    /// A network's file system changes it whenever the job's own writes reach the server.
    fn stamp(&self) -> Option<Stamp> {
        let facts =
            (!self.state.is_networked).then(|| self.reach().with_file(OFlags::PATH, |file| file.facts()));
        Some(facts??.ok()?.stamp())
    }

    /// Whether there is any reason to think that the file has changed since [`Self::stamping`].
    pub(super) fn seems_changed(&self) -> bool {
        self.state.changes_unstamped
            || self.state.stamp.is_some_and(|known| self.stamp().is_some_and(|it| it != known))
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
