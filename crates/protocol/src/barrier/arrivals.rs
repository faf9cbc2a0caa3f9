//! Arrivals at barriers that the coordinator has taken in, and the registry has yet to answer.
//!
//! A barrier needs a round that began after its last arrival. The coordinator hears of an arrival two hops before
//! the registry confirms it, so it starts the round then, and notes here which round will do.

use crate::WorkerId;
use crate::types::call::Barrier;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// Counts the rounds of one epoch, from 1.
pub(crate) type RoundNumber = u64;

#[derive(Default)]
pub(crate) struct Arrivals {
    /// Where each worker waits, and the first round to begin after it came.
    workers: FxHashMap<WorkerId, (Barrier, RoundNumber)>,
    gathered: BTreeMap<Barrier, usize>,
}

impl Arrivals {
    /// Gives the number of workers that are now at this barrier.
    pub fn add(&mut self, worker: WorkerId, barrier: Barrier, next_round: RoundNumber) -> usize {
        self.remove(worker);
        self.workers.insert(worker, (barrier, next_round));
        let gathered = self.gathered.entry(barrier).or_default();
        *gathered += 1;
        *gathered
    }

    /// Gives the first round to begin after the worker came, if it came in this epoch.
    pub fn remove(&mut self, worker: WorkerId) -> Option<RoundNumber> {
        let (barrier, round) = self.workers.remove(&worker)?;
        let gathered = self.gathered.get_mut(&barrier).expect("its arrival was counted");
        *gathered -= 1;
        if *gathered == 0 {
            self.gathered.remove(&barrier);
        }
        Some(round)
    }
}
