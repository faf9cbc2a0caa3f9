//! Custody: how a lock's backup knows whether the token may be on the primary's own machine.
//!
//! When that machine is suspended, the backup takes over. Every other node reports its tokens, but the suspended ones may live,
//! and be using theirs.
//!
//! Why it is safe. No node of the primary's machine is queued for a token until the backup has confirmed the custody, which ends
//! only when none has a place or owes a release. A backup that has taken over confirms nothing more of the old epoch. So it knows
//! every token that the suspended machine has or can get, and no clock plays a part.
//!
//! Until all members have reported, nothing waits for the backup, which may itself be suspended. It stands in only after a settled
//! epoch, and by then has confirmed all that was logged so early.

use crate::context::Context;
use crate::replication::chain::{Chains, Then};
use crate::wire::{Op, Pace, ToLockHome};
use crate::{LockId, NodeId};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;

type Requests = Vec<(NodeId, ToLockHome)>;

enum Stage {
    /// With the requests that wait for the backup.
    Logged(Requests),
    Confirmed,
}

/// The locks of one home that are in its machine's custody.
#[derive(Default)]
pub(super) struct Custody {
    locks: FxHashMap<LockId, Stage>,
    /// Some members have yet to report in this epoch.
    is_early: bool,
}

pub(super) fn is_local(node: NodeId, cx: &Context) -> bool {
    cx.job.machine_of_node(node) == cx.job.machine_of_node(cx.me)
}

impl Custody {
    pub fn of_new_epoch() -> Self {
        Self { is_early: true, ..Self::default() }
    }

    pub fn handle_all_reported(&mut self) {
        planted::bug!(CustodyStaysEarly => return);
        self.is_early = false;
    }

    /// Gives a message back, unless it could bring the token to this machine before the backup knows.
    pub fn admit(
        &mut self,
        from: NodeId,
        lock: LockId,
        message: ToLockHome,
        chains: &mut Chains,
        cx: &mut Context,
    ) -> Option<ToLockHome> {
        let taker = match &message {
            ToLockHome::Acquire(_) | ToLockHome::Holding { .. } => from,
            ToLockHome::Try(trier) | ToLockHome::Vacant(trier) | ToLockHome::Passed(_, trier) => trier.node,
            _ => return Some(message),
        };
        planted::bug!(CustodyEndsWithItsEpoch if self.is_early => return Some(message));
        if !(cx.may_suspend() && is_local(taker, cx)) {
            return Some(message);
        }
        let stage = self.locks.entry(lock).or_insert_with(|| {
            chains.append(cx.view.shard_of_lock(lock), Op::Custody(lock, true), Some(Then::Custody), cx);
            Stage::Logged(Vec::new())
        });
        planted::bug!(GrantOvertakesCustody => return Some(message));
        match stage {
            Stage::Logged(waiting) if !self.is_early => waiting.push((from, message)),
            _ => return Some(message),
        }
        None
    }

    /// Gives the requests that have waited for this.
    pub fn confirm(&mut self, lock: LockId) -> Requests {
        match self.locks.insert(lock, Stage::Confirmed) {
            Some(Stage::Logged(waiting)) => waiting,
            _ => unreachable!("a custody is confirmed once, and ends only after that"),
        }
    }

    /// Ends a lock's custody, if it has one that is not `needed` any more.
    pub fn review(
        &mut self,
        lock: LockId,
        needed: impl Fn(&Context) -> bool,
        chains: &mut Chains,
        cx: &mut Context,
    ) {
        if !self.locks.is_empty()
            && let Entry::Occupied(entry) = self.locks.entry(lock)
            && matches!(entry.get(), Stage::Confirmed)
            && !needed(cx)
        {
            entry.remove();
            chains.append_at(Pace::Lazy, cx.view.shard_of_lock(lock), Op::Custody(lock, false), None, cx);
        }
    }
}
