//! How fast a node's workers can compute, whatever their work is. That tells a slow or busy machine from a thread that has more to do.

use lockclock_sys::stolen::Ticks;
use procfs_core::FromRead;
use procfs_core::process::Schedstat;
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::hint::black_box;
use std::time::Duration;

/// The probe takes some tens of microseconds.
const PROBE_WORDS: usize = 64;
const PROBE_ROUNDS: usize = 2048;
/// Like machines differ by less than this, in their probes and in what their hypervisors steal.
const NOISE: f64 = 1.1;

/// Times are in nanoseconds, and are of a node's average worker.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    /// The least processor time that a fixed piece of arithmetic has taken there.
    pub probe: Option<u64>,
    /// How long the worker has had a core.
    pub ran: u64,
    /// And has waited for one.
    pub queued: u64,
    /// And has had one that the hypervisor did not run.
    pub stolen: u64,
}

impl Pace {
    /// Adds a later time's.
    pub fn merge(&mut self, other: Self) {
        self.probe = self.probe.into_iter().chain(other.probe).min();
        self.ran += other.ran;
        self.queued += other.queued;
        self.stolen += other.stolen;
    }

    /// How long a thousand units of work take there, with what is stolen meanwhile.
    fn stretch(&self) -> Option<u64> {
        (self.ran > 0).then(|| (1e3 * (self.ran + self.stolen) as f64 / self.ran as f64) as u64)
    }

    /// How much sooner the worker would have been done on the median of these nodes.
    pub fn delay_among(&self, all: &[Self]) -> u64 {
        let median = |mut values: Vec<u64>| {
            values.sort_unstable();
            values.get(values.len().saturating_sub(1) / 2).copied()
        };
        let queued =
            self.queued.saturating_sub(median(all.iter().map(|it| it.queued).collect()).unwrap_or(0));
        // The part of `time` that it would be spared at the usual `cost`.
        let excess = |cost: fn(&Self) -> Option<u64>, time: u64| {
            let costs = cost(self).zip(median(all.iter().filter_map(cost).collect()));
            let slowness = costs.map(|(own, usual)| own as f64 / usual as f64).filter(|&it| it > NOISE);
            slowness.map_or(0, |it| (time as f64 * (1.0 - 1.0 / it)) as u64)
        };
        queued + excess(|it| it.probe, self.ran) + excess(Self::stretch, self.ran + self.stolen)
    }
}

/// Measures a node's [`Pace`].
#[derive(Default)]
pub struct Pacer {
    /// How long each thread of the workers had run and queued at the last look, by its id.
    seen: FxHashMap<String, [u64; 2]>,
    machine: Ticks,
}

impl Pacer {
    /// That since the last look, of the workers with these processes. The first look at a thread counts nothing, since it has been starting.
    pub fn look(&mut self, processes: &[u32]) -> Pace {
        let earlier = std::mem::take(&mut self.seen);
        let machine = std::mem::replace(&mut self.machine, Ticks::now());
        let theft = self.machine.stolen_since(machine);
        let mut pace = Pace { probe: probe(), ..Pace::default() };
        for &process in processes {
            let growths = threads_of(process).filter_map(|(thread, now)| {
                let before = earlier.get(&thread).copied();
                self.seen.insert(thread, now);
                before.map(|before| [0, 1].map(|it| now[it].saturating_sub(before[it])))
            });
            // The program's thread is the one that computes.
            let [ran, queued] = growths.max().unwrap_or_default().map(|it| it / processes.len() as u64);
            pace.merge(Pace { probe: None, ran, queued, stolen: (ran as f64 * theft) as u64 });
        }
        pace
    }
}

/// There are none if the kernel keeps no such figures, or the process has ended.
fn threads_of(process: u32) -> impl Iterator<Item = (String, [u64; 2])> {
    std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten().filter_map(|entry| {
        let times = Schedstat::from_file(entry.path().join("schedstat")).ok()?;
        Some((entry.file_name().into_string().ok()?, [times.sum_exec_runtime, times.run_delay]))
    })
}

fn probe() -> Option<u64> {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).ok();
    let (mut words, began) = ([0.5f32; PROBE_WORDS], now()?);
    for _ in 0..PROBE_ROUNDS {
        black_box(&mut words).iter_mut().for_each(|word| *word = 3.9 * *word * (1.0 - *word));
    }
    Some(now()?.checked_sub(began)?.as_nanos() as u64).filter(|&time| time > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Pace = Pace { probe: Some(100), ran: 1000, queued: 50, stolen: 0 };

    fn delay(pace: Pace) -> u64 {
        pace.delay_among(&[USUAL, pace, USUAL])
    }

    #[test]
    fn more_work_is_no_delay_but_a_slow_or_busy_core_is() {
        assert_eq!(delay(Pace { ran: 3000, probe: Some(105), ..USUAL }), 0);
        assert_eq!(delay(Pace { ran: 2000, probe: Some(200), ..USUAL }), 1000);
        assert_eq!(delay(Pace { queued: 850, ..USUAL }), 800);
    }

    #[test]
    fn stolen_time_is_a_delay_unless_the_others_lose_as_large_a_part() {
        assert_eq!(delay(Pace { stolen: 1000, ..USUAL }), 1000);
        assert_eq!(delay(Pace { stolen: 50, ..USUAL }), 0);
        let (robbed, busier) = (Pace { stolen: 500, ..USUAL }, Pace { ran: 4000, stolen: 2000, ..USUAL });
        assert_eq!(busier.delay_among(&[robbed, busier, robbed]), 0);
    }
}
