//! What one worker, or any number of them, counted.

use super::histogram::Histogram;
use super::record::Wrong;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The resolution of the timeline.
pub const TICK: Duration = Duration::from_millis(100);

/// The sections that were saved during one tick.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    pub sections: u64,
    /// The longest that one of them took, from its intended start until it was saved.
    pub longest_us: u64,
}

/// One worker's own figures, which show whether a few workers do all the waiting.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Worker {
    pub rank: u32,
    pub sections: u64,
    pub acquire_p99_us: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub workers: Vec<Worker>,
    /// Sections run, inside the window or not.
    pub all_sections: u64,
    /// Sections that the audit found in the data.
    pub audited_sections: u64,
    pub wrong_answers: u64,
    pub first_wrong_answer: Option<String>,
    /// When the window began, by the latest of the workers' clocks.
    pub start_unix_ms: u64,
    pub changed_bytes: u64,
    pub halo_bytes: u64,
    pub timeline: Vec<Tick>,
    pub acquire: Histogram,
    pub hold: Histogram,
    pub unlock: Histogram,
    pub barrier: Histogram,
    pub empty_barrier: Histogram,
    pub step: Histogram,
    pub setup: Histogram,
}

impl Tally {
    /// Passes on a right answer, and counts a wrong one.
    pub fn note<T>(&mut self, answer: Result<T, Wrong>) -> Option<T> {
        if let Err(wrong) = &answer {
            self.wrong_answers += 1;
            self.first_wrong_answer.get_or_insert_with(|| format!("rank {}: {wrong}", lockclock::rank()));
        }
        answer.ok()
    }

    /// The sections that were saved inside the window.
    pub fn sections(&self) -> u64 {
        self.timeline.iter().map(|tick| tick.sections).sum()
    }

    pub fn count_section(&mut self, since_start: Duration, took: Duration) {
        let tick = Tick { sections: 1, longest_us: took.as_micros() as u64 };
        self.add_tick(since_start.div_duration_f64(TICK) as usize, tick);
    }

    fn add_tick(&mut self, index: usize, tick: Tick) {
        self.timeline.resize(self.timeline.len().max(index + 1), Tick::default());
        let sum = &mut self.timeline[index];
        sum.sections += tick.sections;
        sum.longest_us = sum.longest_us.max(tick.longest_us);
    }

    pub fn merge(&mut self, other: &Self) {
        self.workers.extend(&other.workers);
        self.all_sections += other.all_sections;
        self.audited_sections += other.audited_sections;
        self.wrong_answers += other.wrong_answers;
        self.first_wrong_answer = self.first_wrong_answer.take().or(other.first_wrong_answer.clone());
        self.start_unix_ms = self.start_unix_ms.max(other.start_unix_ms);
        self.changed_bytes += other.changed_bytes;
        self.halo_bytes += other.halo_bytes;
        for (index, &tick) in other.timeline.iter().enumerate() {
            self.add_tick(index, tick);
        }
        self.acquire.merge(&other.acquire);
        self.hold.merge(&other.hold);
        self.unlock.merge(&other.unlock);
        self.barrier.merge(&other.barrier);
        self.empty_barrier.merge(&other.empty_barrier);
        self.step.merge(&other.step);
        self.setup.merge(&other.setup);
    }
}
