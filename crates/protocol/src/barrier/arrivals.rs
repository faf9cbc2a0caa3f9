//! Sending a node's workers' arrivals at barriers to the registry.

use crate::context::Context;
use crate::types::call::Barrier;
use crate::wire::{Arrival, RequestId, ToCoordinator};
use crate::{NodeId, WorkerId};
use std::collections::BTreeMap;

/// The updates that this node has sent and that have not been acknowledged, each with its borrower.
type Updates = BTreeMap<RequestId, NodeId>;

#[derive(Default)]
pub(crate) struct Arrivals {
    /// The arrivals that the registry has not been sent: those that a mesh has, and those that are held.
    unsent: BTreeMap<WorkerId, Arrival>,
    /// The workers whose arrivals wait until every update through this one is acknowledged.
    held: Vec<(WorkerId, RequestId)>,
}

impl Arrivals {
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

    /// `barrier_of` gives the barrier at which a worker waits.
    pub fn check_invariants(&self, barrier_of: impl Fn(WorkerId) -> Option<Barrier>) {
        for (&worker, arrival) in &self.unsent {
            assert_eq!(barrier_of(worker), Some(arrival.barrier), "only a waiter has an arrival");
        }
    }

    /// Takes back an arrival that has not been sent.
    pub fn withdraw(&mut self, worker: WorkerId) {
        self.forget(worker);
        self.held.retain(|&(other, _)| other != worker);
    }

    /// A worker has passed its barrier, or its process has ended.
    pub fn forget(&mut self, worker: WorkerId) {
        self.unsent.remove(&worker);
    }
}
