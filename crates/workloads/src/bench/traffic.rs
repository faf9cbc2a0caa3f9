//! Where a worker's sections go, and when they arrive.

use super::Settings;
use super::record::{WIDE, mix};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};
use std::time::{Duration, Instant};

/// The low bits of a section's name count its worker's sections; the rank is above them.
const SEQUENCE_BITS: u32 = 40;

pub fn rank_of_section(section: u64) -> u32 {
    (section >> SEQUENCE_BITS) as u32
}

/// Where one section goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Choice {
    /// A name that no other section of the job has.
    pub section: u64,
    pub lock: usize,
    /// Which of the lock's records, where it has many.
    pub record: usize,
}

/// The endless choices of one worker. They depend on the settings and its rank alone.
pub struct Choices {
    random: SmallRng,
    popularity: Zipf<f64>,
    affinity: f64,
    locks: usize,
    rank: usize,
    ranks: usize,
    section: u64,
}

impl Choices {
    pub fn new(settings: &Settings, rank: u32, ranks: u32) -> Self {
        Self {
            random: SmallRng::seed_from_u64(mix(settings.seed) ^ u64::from(rank)),
            popularity: Zipf::new(settings.locks.into(), settings.skew).expect("the settings were checked"),
            affinity: settings.affinity,
            locks: settings.locks as usize,
            rank: rank as usize,
            ranks: ranks as usize,
            section: u64::from(rank) << SEQUENCE_BITS,
        }
    }
}

impl Iterator for Choices {
    type Item = Choice;

    fn next(&mut self) -> Option<Choice> {
        let mut lock = (self.random.sample(self.popularity) as usize).min(self.locks) - 1;
        if self.random.random_bool(self.affinity) {
            // A worker's own locks are those whose number is its rank, modulo the number of ranks.
            let own = lock - lock % self.ranks + self.rank;
            lock = if own < self.locks { own } else { self.rank % self.locks };
        }
        self.section += 1;
        Some(Choice { section: self.section, lock, record: self.random.random_range(0..WIDE) })
    }
}

/// One worker's part of a Poisson stream of arrivals, which does not slow down when the worker does.
pub struct Arrivals {
    random: SmallRng,
    mean_gap_s: f64,
    next: Instant,
}

impl Arrivals {
    pub fn new(settings: &Settings, rank: u32, ranks: u32, origin: Instant) -> Option<Self> {
        let random = SmallRng::seed_from_u64(!mix(settings.seed) ^ u64::from(rank));
        let group = |rank: u32| rank as usize * settings.shares.len() / ranks as usize;
        let share = |rank| settings.shares.get(group(rank)).copied().unwrap_or(1.0);
        let rate = settings.rate? * share(rank) / (0..ranks).map(share).sum::<f64>();
        let mut arrivals = Self { random, mean_gap_s: rate.recip(), next: origin };
        arrivals.advance();
        Some(arrivals)
    }

    pub fn next_due(&self) -> Instant {
        self.next
    }

    pub fn advance(&mut self) {
        self.next += Duration::from_secs_f64(self.mean_gap_s * self.random.sample::<f64, _>(Exp1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::Workload;

    fn settings(skew: f64, affinity: f64) -> Settings {
        Settings {
            workload: Workload::Scatter,
            locks: 100,
            seconds: 1.0,
            warmup_seconds: 0.0,
            seed: 1,
            skew,
            affinity,
            rate: Some(8000.0),
            shares: Vec::new(),
            unpaced_warmup: false,
            barrier_ms: None,
        }
    }

    #[test]
    fn the_first_lock_gets_its_share() {
        for (skew, share) in [(0.0, 0.01), (0.5, 0.0538), (1.0, 0.1928)] {
            let choices = Choices::new(&settings(skew, 0.0), 3, 8).take(200_000);
            let first = choices.filter(|choice| choice.lock == 0).count() as f64 / 200_000.0;
            assert!((first / share - 1.0).abs() < 0.1, "{first} at skew {skew}");
        }
    }

    #[test]
    fn full_affinity_keeps_a_worker_to_its_own_locks() {
        assert!(Choices::new(&settings(0.0, 1.0), 5, 8).take(1000).all(|choice| choice.lock % 8 == 5));
    }

    #[test]
    fn arrivals_keep_their_rate() {
        let origin = Instant::now();
        let mut arrivals = Arrivals::new(&settings(0.0, 0.0), 3, 8, origin).unwrap();
        (0..100_000).for_each(|_| arrivals.advance());
        assert!(((arrivals.next_due() - origin).as_secs_f64() - 100.0).abs() < 2.0);
    }

    #[test]
    fn shares_divide_the_rate_among_groups_of_workers() {
        let settings = Settings { shares: vec![1.0, 3.0], ..settings(0.0, 0.0) };
        let rate =
            |rank| Arrivals::new(&settings, rank, 4, Instant::now()).unwrap().mean_gap_s.recip().round();
        assert_eq!([0, 1, 2, 3].map(rate), [1000.0, 1000.0, 3000.0, 3000.0]);
    }
}
