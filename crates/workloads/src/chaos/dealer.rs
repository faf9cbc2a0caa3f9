//! Decides which faults come next, from a seed and from where the workers are.

use super::fault::{Fault, Kind};
use super::workload::CONSUMERS;
use fastrand::Rng;
use std::cmp::Reverse;
use std::time::Duration;

/// A running machine, and how many workers it has.
pub type Target = (usize, usize);

/// Deals the kinds of fault like cards, so that each comes once before any comes again.
pub struct Dealer {
    rng: Rng,
    kinds: Vec<Kind>,
    deck: Vec<Kind>,
    timeout: Duration,
    /// The job's `main` is on machine 0 and must live, but it replaces the workers that die.
    is_threads: bool,
}

impl Dealer {
    /// A dealer of these kinds, for jobs with this failure timeout.
    pub fn new(rng: Rng, kinds: Vec<Kind>, timeout: Duration, is_threads: bool) -> Self {
        Self { rng, kinds, deck: Vec::new(), timeout, is_threads }
    }

    /// `count` faults, each with the pause before it, unless the job could not afford to lose as many machines.
    pub fn deal(&mut self, count: usize, mut targets: Vec<Target>) -> Option<Vec<(Duration, Fault)>> {
        targets.sort_by_key(|&(_, workers)| Reverse(workers));
        let survivors: usize = targets.iter().skip(count).map(|&(_, workers)| workers).sum();
        if targets.len() <= 2 * count || (survivors <= CONSUMERS as usize && !self.is_threads) {
            return None;
        }
        targets.retain(|&(machine, _)| machine != 0 || !self.is_threads);
        let gap =
            |place, dealer: &mut Self| dealer.timeout * dealer.rng.u32(0..150) * u32::from(place > 0) / 100;
        Some((0..count).map(|place| (gap(place, self), self.draw(&mut targets))).collect())
    }

    fn draw(&mut self, targets: &mut [Target]) -> Fault {
        if self.deck.is_empty() {
            self.deck.clone_from(&self.kinds);
            self.rng.shuffle(&mut self.deck);
        }
        let kind = self.deck.pop().expect("some kind is always possible");
        self.rng.shuffle(targets);
        // Machines that have rejoined are struck too, but a fault is harder on one that has workers.
        if kind.strikes_a_worker() || self.rng.bool() {
            targets.sort_by_key(|&(_, workers)| workers == 0);
        }
        Fault::new(kind, targets[0].0, targets[1].0, self.timeout, &mut self.rng)
    }
}
