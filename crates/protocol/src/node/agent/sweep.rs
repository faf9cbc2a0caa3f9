//! Keeping what a node remembers of locks and blocks within its share of `--cache`, or else within a fixed limit.
//!
//! Why it is safe. What an acquire has shown must stay readable, so a lock's bytes that are not in the node's pages leave
//! gaps. Once the lock has written back, a fetch of the page brings those bytes, and any older copy has had a notice. So a
//! sweep first has locks write back, and then forgets only the gaps and idle tokens that the write-back has covered. A node
//! without a lock's token entry is like one that has never met the lock.

use crate::WorkerId;
use crate::context::Context;
use crate::lock::LockUser;
use crate::page::{ENTRIES_SHARE, PageUser};

/// What a new entry is taken to cost until it has been measured.
const ENTRY_BYTES: u64 = 1024;

#[derive(Default)]
pub(super) struct Sweep {
    /// The worker that began the sweep under way. Its next unlock waits for the write-back, so it cannot outrun that.
    sweeper: Option<WorkerId>,
    /// The [`intake`] at which the entries are next measured.
    due: u64,
}

impl Sweep {
    /// Begins a sweep, if the entries could otherwise outgrow their share before the next look.
    pub fn begin_if_due(
        &mut self,
        worker: WorkerId,
        locks: &mut LockUser,
        pages: &mut PageUser,
        cx: &mut Context,
    ) {
        if self.sweeper.is_some()
            || worker == WorkerId::CHECKPOINTER
            || intake(locks, pages, cx) < self.due
            || self.measure(locks, pages, cx) <= half_share(cx)
        {
            return;
        }
        locks.write_back_all(worker, pages.gaps(), cx);
        self.sweeper = Some(worker);
        self.finish(worker, locks, pages, cx);
    }

    /// Forgets what has been written back, if this worker began a sweep and has no pending requests left.
    pub fn finish(&mut self, worker: WorkerId, locks: &mut LockUser, pages: &mut PageUser, cx: &mut Context) {
        if self.sweeper != Some(worker) || cx.pending.count(worker) > 0 {
            return;
        }
        self.sweeper = None;
        pages.forget(|lock| locks.written_back(lock), cx);
        locks.forget_spent(cx);
        self.measure(locks, pages, cx);
    }

    /// Gives the bytes that the entries take, and settles when to look again. Those that are in use cannot be
    /// forgotten, so the more there are, the later.
    fn measure(&mut self, locks: &LockUser, pages: &PageUser, cx: &Context) -> u64 {
        let bytes = (locks.entries_cost() + pages.entries_cost()) as u64;
        self.due = intake(locks, pages, cx) + half_share(cx).max(bytes / 2);
        bytes
    }
}

/// Grows at least as fast as the entries do, and costs nothing to find.
fn intake(locks: &LockUser, pages: &PageUser, cx: &Context) -> u64 {
    let entries = (locks.entries() + pages.entries()) as u64 + cx.counters.lazy_grants;
    entries * ENTRY_BYTES + cx.counters.changed_bytes + cx.counters.received_bytes
}

fn half_share(cx: &Context) -> u64 {
    cx.job.cache.map_or(cx.job.limits.entry_bytes, |cache| cache / ENTRIES_SHARE) / 2
}
