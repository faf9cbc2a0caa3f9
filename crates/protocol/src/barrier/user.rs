//! A node's part in barriers and their rounds.

use super::lull::Stir;
use super::pledge::Pledge;
use crate::context::Context;
use crate::wire::ToCoordinator;
use crate::{NodeId, WorkerId};
use lockclock_memory::Stamp;
use rustc_hash::FxHashMap;

/// What a node's workers are doing when it has finished its part of a round.
pub(crate) struct RoundReport {
    /// No write of theirs that is not yet saved or published is earlier than this.
    pub floor: Stamp,
    /// One waits for its release to be saved.
    pub is_saving: bool,
    /// One has made a lock call that has yet to reach its lock.
    pub is_calling: bool,
}

#[derive(Default)]
pub(crate) struct BarrierUser {
    /// How many barriers each worker has passed.
    passed: FxHashMap<WorkerId, u64>,
    stir: Stir,
    /// The circles that the round in progress proposes.
    proposed: Vec<Vec<NodeId>>,
    pub pledge: Pledge,
}

impl BarrierUser {
    pub fn passed(&self, worker: WorkerId) -> u64 {
        self.passed.get(&worker).copied().unwrap_or(0)
    }

    pub fn pass(&mut self, worker: WorkerId) {
        *self.passed.entry(worker).or_default() += 1;
    }

    pub fn forget_worker(&mut self, worker: WorkerId) {
        self.passed.remove(&worker);
    }

    /// Whether a lock call may go on. If not, the circles are asked to end.
    pub fn allow_locks(&mut self, cx: &mut Context) -> bool {
        planted::bug!(PledgeBroken => { self.pledge.is_redeemed(cx); return true });
        self.pledge.is_redeemed(cx)
    }

    /// A release ends any lull.
    pub fn note_release(&mut self, cx: &mut Context) {
        if self.stir.release() {
            cx.tell_coordinator(ToCoordinator::Stirring);
        }
    }

    pub fn begin_round(&mut self, proposed: Vec<Vec<NodeId>>) {
        self.proposed = proposed;
    }

    /// Tells the coordinator that this node's home has written back its locks.
    pub fn finish_round(&mut self, report: RoundReport, cx: &mut Context) {
        let proposed = std::mem::take(&mut self.proposed);
        let quiet = self.stir.finish_round(report.is_saving)
            && (proposed.is_empty() || (!report.is_calling && self.pledge.give(proposed)));
        cx.tell_coordinator(ToCoordinator::RoundDone {
            floor: report.floor.min(cx.time),
            time: cx.time,
            quiet,
        });
    }

    pub fn enter(&mut self, has_joined: bool, cx: &mut Context) {
        self.stir = Stir::Busy;
        self.pledge.enter(has_joined, cx);
    }
}
