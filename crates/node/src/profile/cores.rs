//! What tells a thread that has much to do from one whose machine is busy or slow.

use serde::{Deserialize, Serialize};
use std::fs;
use std::hint::black_box;
use std::time::Instant;

/// The nanoseconds for which a process's threads have had a core, and have waited for one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CoreTimes {
    /// On a core.
    pub running: u64,
    /// Ready to run.
    pub queued: u64,
}

impl CoreTimes {
    /// So far. Nothing if the process has ended, or the kernel keeps no such figures.
    pub fn of(process: u32) -> Option<Self> {
        let mut sum = Self::default();
        for thread in fs::read_dir(format!("/proc/{process}/task")).ok()? {
            let text = fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?;
            let mut figures = text.split_whitespace().flat_map(str::parse::<u64>);
            sum = Self { running: sum.running + figures.next()?, queued: sum.queued + figures.next()? };
        }
        Some(sum)
    }
}

/// Shares a worker's waits for a core out among the things that it was doing. The kernel gives only their sum, at each reading.
#[derive(Clone, Default)]
pub(super) struct Queueing {
    /// The last reading, and the time of the one before.
    times: CoreTimes,
    earlier: u64,
    latest: u64,
    /// The part of the time in which it could run that it has lately waited.
    share: f64,
    /// The waits that have been read and not yet shared out.
    unshared: u64,
}

impl Queueing {
    /// Takes a reading, before the marks that lead up to it. What the worker is doing began at `since`.
    pub fn handle_reading(&mut self, times: CoreTimes, now: u64, since: u64) {
        let (running, queued) = (
            times.running.saturating_sub(self.times.running),
            times.queued.saturating_sub(self.times.queued),
        );
        *self = Self {
            times,
            earlier: self.latest,
            latest: now,
            share: queued as f64 / (running + queued).max(1) as f64,
            unshared: self.unshared.min(self.latest.saturating_sub(since)) + queued,
        };
    }

    /// The part of something that began at `start` and took this `time` which was spent waiting for a core.
    pub fn take(&mut self, start: u64, time: u64) -> u64 {
        let most = if start < self.earlier { time } else { (time as f64 * self.share) as u64 };
        let queued = self.unshared.min(most);
        self.unshared -= queued;
        queued
    }
}

/// The nanoseconds that a core of this machine takes for a fixed chain of arithmetic. The best of several tries was not disturbed.
pub(super) fn pace() -> u64 {
    const TRIES: usize = 10;
    const STEPS: u64 = 100_000;
    let try_once = |_| {
        let start = Instant::now();
        black_box((0..black_box(STEPS)).fold(1u64, |value, step| (value ^ step).wrapping_mul(value | 1)));
        start.elapsed().as_nanos() as u64
    };
    (0..TRIES).map(try_once).min().expect("there are some")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_computation_gets_all_the_waits_within_it_and_none_from_before() {
        let mut queueing = Queueing::default();
        queueing.handle_reading(CoreTimes { running: 20, queued: 80 }, 100, 0);
        queueing.handle_reading(CoreTimes { running: 70, queued: 130 }, 200, 100);
        queueing.handle_reading(CoreTimes { running: 170, queued: 130 }, 300, 100);
        assert_eq!(queueing.take(100, 200), 50);
    }

    #[test]
    fn short_ones_get_their_shares() {
        let mut queueing = Queueing::default();
        queueing.handle_reading(CoreTimes { running: 30, queued: 10 }, 100, 0);
        assert_eq!([queueing.take(0, 8), queueing.take(50, 32), queueing.take(90, 8)], [2, 8, 0]);
    }
}
