//! Arrivals at barriers that the coordinator has taken in, and the registry has yet to answer.
//!
//! A worker that may know of saved writes needs a round that began after it came. The coordinator hears of the last
//! arrival two hops before the registry confirms it, so it starts the round then, and notes here which round will do.

use crate::WorkerId;
use crate::types::call::Barrier;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// Names one of an epoch's rounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RoundNumber(pub u64);

impl RoundNumber {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

#[derive(Default)]
pub(crate) struct Arrivals {
    /// Where each worker waits, and the round that it needs, or zero.
    workers: FxHashMap<WorkerId, (Barrier, RoundNumber)>,
    /// How many wait at each barrier, and the latest round that any has needed.
    gathered: BTreeMap<Barrier, (usize, RoundNumber)>,
}

impl Arrivals {
    /// Gives the number of workers that are now at this barrier, and the round that they need.
    pub fn add(&mut self, worker: WorkerId, barrier: Barrier, round: RoundNumber) -> (usize, RoundNumber) {
        self.remove(worker);
        self.workers.insert(worker, (barrier, round));
        let gathered = self.gathered.entry(barrier).or_default();
        *gathered = (gathered.0 + 1, gathered.1.max(round));
        *gathered
    }

    pub fn check_invariants(&self) {
        let mut counts = BTreeMap::<Barrier, usize>::new();
        for &(barrier, round) in self.workers.values() {
            *counts.entry(barrier).or_default() += 1;
            assert!(round <= self.gathered[&barrier].1, "a barrier needs the latest of its waiters' rounds");
        }
        let gathered = self.gathered.iter().map(|(&barrier, &(count, _))| (barrier, count));
        assert!(gathered.eq(counts), "each waiter is counted once, at its own barrier");
    }

    pub fn has_waiters(&self, barrier: Barrier) -> bool {
        self.gathered.contains_key(&barrier)
    }

    /// Gives where a worker waited and the round that it needs, if it came in this epoch.
    pub fn remove(&mut self, worker: WorkerId) -> Option<(Barrier, RoundNumber)> {
        let (barrier, round) = self.workers.remove(&worker)?;
        let (gathered, _) = self.gathered.get_mut(&barrier).expect("its arrival was counted");
        *gathered -= 1;
        if *gathered == 0 {
            self.gathered.remove(&barrier);
        }
        Some((barrier, round))
    }
}
