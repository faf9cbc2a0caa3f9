//! A node's part in barriers: sending its workers' arrivals to the registry, and seating the teams that are all here.

use super::seat::Seat;
use super::seating::Seating;
use crate::context::Context;
use crate::types::call::Barrier;
use crate::wire::{Arrival, RequestId, ToCoordinator};
use crate::{NodeId, WorkerId};
use std::collections::BTreeMap;

/// Barriers whose last meetings are remembered. With more, all are forgotten and learned again.
const REMEMBERED_BARRIERS: usize = 4096;
/// The most meetings in a row that a team can be made to pass through the registry before it is seated.
const MOST_DOUBT: u32 = 1 << 10;

/// The updates that this node has sent and that have not been acknowledged, each with its borrower.
type Updates = BTreeMap<RequestId, NodeId>;

/// What a node has seen of one barrier.
#[derive(Default)]
struct History {
    /// Meetings in a row at which its own workers were the whole team.
    local_meetings: u32,
    /// How many such meetings go by before a seat is given. A seat that proves wrong costs its members a long wait.
    doubt: u32,
    is_seated: bool,
}

#[derive(Default)]
pub(crate) struct BarrierUser {
    seating: Seating,
    histories: BTreeMap<Barrier, History>,
    /// The arrivals that the registry has not been sent: those that a mesh has, and those that are held.
    unsent: BTreeMap<WorkerId, Arrival>,
    /// The workers whose arrivals wait until every update through this one is acknowledged.
    held: Vec<(WorkerId, RequestId)>,
}

impl BarrierUser {
    /// A worker has brought its arrival to the node, so its team must follow.
    pub fn unseat(&mut self, worker: WorkerId, barrier: Barrier, cx: &Context) {
        self.seating.close(worker, barrier, &*cx.image);
    }

    /// A worker has published. Its arrival stays here until it has passed on a mesh, or is [submitted](Self::submit).
    pub fn arrive(&mut self, arrival: Arrival) {
        self.unsent.insert(arrival.worker, arrival);
    }

    pub fn is_unsent(&self, worker: WorkerId) -> bool {
        self.unsent.contains_key(&worker)
    }

    /// Sends a living worker's arrival to the registry, once the updates that are now on their way have come.
    pub fn submit(&mut self, worker: WorkerId, updates: &Updates, cx: &mut Context) {
        self.held.push((worker, updates.keys().last().copied().unwrap_or_default()));
        self.send_due(updates, cx);
    }

    pub fn send_due(&mut self, updates: &Updates, cx: &mut Context) {
        let is_due = |&mut (_, through): &mut (WorkerId, RequestId)| {
            planted::bug!(BarrierOvertakesUpdates => return true);
            updates.range(..=through).next().is_none()
        };
        for (worker, _) in self.held.extract_if(.., is_due) {
            if let Some(arrival) = self.unsent.remove(&worker) {
                cx.tell_coordinator(ToCoordinator::Arrival(arrival));
            }
        }
    }

    /// The registry has let these workers of this node through a barrier together, which `is_sound` unless a death broke it.
    pub fn pass(&mut self, barrier: Barrier, members: &[WorkerId], is_sound: bool, cx: &Context) {
        for &worker in members {
            self.unsent.remove(&worker);
            self.seating.leave_closed(worker, &*cx.image);
        }
        if self.histories.len() >= REMEMBERED_BARRIERS {
            self.histories.clear();
        }
        let history = self.histories.entry(barrier).or_default();
        let is_whole = matches!(barrier, Barrier::At { count, .. } if count as usize == members.len());
        history.local_meetings = if is_whole { history.local_meetings.saturating_add(1) } else { 0 };
        if history.is_seated && !is_whole {
            history.doubt = (4 * history.doubt + 4).min(MOST_DOUBT);
        }
        // With `--data`, what a barrier publishes must reach the disks before it returns.
        history.is_seated = is_sound && history.local_meetings > history.doubt && cx.log_writer.is_none();
        if history.is_seated {
            self.seating.give(barrier, members, &*cx.image);
        }
    }

    /// `barrier_of` gives the barrier at which a worker waits.
    pub fn check_invariants(&self, barrier_of: impl Fn(WorkerId) -> Option<Barrier>, cx: &Context) {
        self.seating.check_invariants(&*cx.image);
        for (&worker, arrival) in &self.unsent {
            assert_eq!(barrier_of(worker), Some(arrival.barrier), "only a waiter has an arrival");
        }
    }

    pub fn seats_of(&self, worker: WorkerId) -> &[(Barrier, Seat)] {
        self.seating.of(worker)
    }

    /// The workers whose unlocked writes this one's publications must pass on.
    pub fn team_of(&self, worker: WorkerId) -> Vec<WorkerId> {
        self.seating.team_of(worker)
    }

    /// A worker has stale pages, which it must hear of when it next passes a barrier on a seat.
    pub fn note_stale_pages(&self, worker: WorkerId, cx: &Context) {
        self.seating.of(worker).iter().for_each(|(_, seat)| seat.count_invalidation(&*cx.image));
    }

    /// A worker's process has ended, so its teams must ask the registry what has become of their barriers.
    pub fn handle_exit(&mut self, worker: WorkerId, cx: &Context) {
        self.seating.of(worker).iter().for_each(|(_, seat)| seat.close(&*cx.image));
        self.unsent.remove(&worker);
    }

    /// So must every team, once any worker has died. That one may have used their barriers too.
    pub fn handle_death(&self, cx: &Context) {
        self.seating.close_all(&*cx.image);
    }

    /// Forgets a worker that has ended, and whose team's writes have been published.
    pub fn forget_worker(&mut self, worker: WorkerId, cx: &Context) {
        self.seating.leave_closed(worker, &*cx.image);
    }
}
