//! What an initiator knows of output that it has handed on, and that is not known to have been shown.
//!
//! Only the reader knows how much of that it has. So the job never shows it again unless the user has said from where, or ends badly for it.
//!
//! Why it is safe. Only initiators hand output on, and each has its incarnation's number on disk before it does. One that leaves nothing in doubt
//! writes that with its number, when the job has ended. This counts only in the very next incarnation. No record means doubt.
//! If a head and its initiator are both lost, all is in doubt that was due when the head went.

use super::Agreement;
use serde::{Deserialize, Serialize};

/// So much may wait in the checkpoints of a job that has no head. Then the program waits too.
const MAX_KEPT_BYTES: usize = 64 << 20;

/// What a disk says besides the count of the bytes that have been shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Showing {
    /// More may have been.
    #[default]
    UnderWay,
    /// And a filter may have kept some of those that count.
    Filtered,
    /// The job has ended in this incarnation, and the count is exact.
    Settled(u32),
}

/// One warden's.
#[derive(Default)]
pub struct Outlet {
    /// What the job that this one resumes has left on its disk.
    pub(super) left: Showing,
    /// Whether it has recovered a checkpoint, which comes after all doubt that was left has been settled.
    pub has_begun: bool,
    /// Its incarnation, and since which it has led every one.
    number: u32,
    pub(super) leads_since: Option<u32>,
    /// Whether it has come to show output in that incarnation, and so has settled all earlier doubt.
    pub(super) is_open: bool,
    /// Where the output ends that it may have handed on.
    offered: u64,
    is_cut: bool,
    /// How many heads it has lost, and whether it has none now.
    lost_readers: u32,
    is_unattended: bool,
    /// Where the output ends that was due when it last lost one. No initiator can have handed more to that head.
    due_to_lost_reader: u64,
    /// So much of that may have been handed on by an initiator that is lost too.
    offered_by_lost: u64,
}

impl Outlet {
    pub(super) fn enter(&mut self, number: u32, leads: bool) {
        let since = self.leads_since.filter(|_| number == self.number + 1);
        (self.number, self.leads_since, self.is_open) =
            (number, leads.then(|| since.unwrap_or(number)), false);
    }

    /// Notes that its head has gone, while the output up to `due` was in a checkpoint.
    pub(super) fn lose_reader(&mut self, due: u64) {
        (self.lost_readers, self.is_unattended) = (self.lost_readers + 1, true);
        self.due_to_lost_reader = due;
    }

    /// Notes that it follows an initiator that was lost, from a checkpoint whose output ends at `due`.
    pub(super) fn succeed_lost(&mut self, due: u64) {
        self.offered_by_lost = due.min(self.due_to_lost_reader);
    }

    /// Where the output ends that a lost initiator may have handed to a lost head.
    pub fn offered_by_lost(&self) -> u64 {
        self.offered_by_lost
    }

    /// Notes that another has come, to which all must be offered again that is not known to have been shown.
    pub fn gain_reader(&mut self) {
        self.is_unattended = false;
    }

    /// Whether it has none.
    pub fn is_unattended(&self) -> bool {
        self.is_unattended
    }

    /// Tells the present one from the others.
    pub fn reader(&self) -> Option<u32> {
        (!self.is_unattended).then_some(self.lost_readers)
    }

    /// Whether the job goes on though so many bytes wait for the next.
    pub fn may_keep(&self, bytes: usize) -> bool {
        self.is_unattended && bytes < MAX_KEPT_BYTES
    }

    /// Where the output ends that it may have handed on.
    pub fn offered(&self) -> u64 {
        self.offered
    }

    /// Whether the reader has gone since SIGTERM came, so that the rest is kept for the job that resumes.
    pub fn is_cut(&self) -> bool {
        self.is_cut
    }

    /// Notes that it has. The count of what has been shown `is_exact`, or else the reader may have more.
    pub fn cut(&mut self, is_exact: bool) {
        if !std::mem::replace(&mut self.is_cut, true) && is_exact {
            self.offered = 0;
        }
    }

    /// Notes that the output up to `end` is about to be handed on.
    pub(super) fn offer(&mut self, end: u64) {
        if !self.is_cut {
            self.offered = self.offered.max(end);
        }
    }

    pub(super) fn showing(&self, agreement: &Agreement) -> Showing {
        let ending = agreement.ending().filter(|_| !agreement.has_given_up());
        // The signal that stops a job may end a filter too, with what that has kept.
        let is_whole = ending.is_some_and(|it| it.status == 0 || agreement.filtered_at().is_none());
        if is_whole && self.is_open && self.offered <= agreement.shown() {
            Showing::Settled(self.number)
        } else if agreement.filtered_at().is_some() {
            Showing::Filtered
        } else {
            Showing::UnderWay
        }
    }
}
