//! How much of the processor time that this machine's workers could use they get, and how much they use.

use super::state::Term;
use lockclock_protocol::restart::{Driver, Note, Over, PACE_GAP, Pace};
use lockclock_sys::descendants::children;
use lockclock_sys::stolen::Ticks;
use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

/// Processes that have wanted less than this part of one core say nothing of their machine.
const LEAST_DEMAND: f32 = 0.1;
/// A worker that has wanted less than this part of what the busiest has, such as a `main` that waits, is not counted.
const IDLE: f32 = 0.125;

/// How long something has run, and how long it has waited for a core.
type Times = [f64; 2];

/// What the kernel has counted.
#[derive(Default)]
struct Reading {
    /// For each thread, by its process and its id, in seconds.
    workers: BTreeMap<(u32, u32), Times>,
    nodes: BTreeMap<(u32, u32), Times>,
    machine: Ticks,
}

fn numbers(text: &str) -> Vec<f64> {
    text.split_whitespace().filter_map(|it| it.parse().ok()).collect()
}

/// What cannot be read has ended, or is not counted by this kernel.
fn threads_of(process: u32) -> impl Iterator<Item = ((u32, u32), Times)> {
    fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten().filter_map(move |thread| {
        let &[run, wait] =
            numbers(&fs::read_to_string(thread.path().join("schedstat")).ok()?).first_chunk()?;
        Some(((process, thread.file_name().to_str()?.parse().ok()?), [run / 1e9, wait / 1e9]))
    })
}

impl Reading {
    fn of(workers: Vec<u32>) -> Self {
        let machine = Ticks::now();
        let nodes =
            children().into_iter().flat_map(|it| threads_of(it.as_raw_pid().cast_unsigned())).collect();
        Self { workers: workers.into_iter().flat_map(threads_of).collect(), nodes, machine }
    }

    /// Threads that wait for each other's cores are not starved, so they could use no more than the machine has.
    fn pace_since(&self, earlier: &Self, span: Duration, cores: usize) -> Pace {
        let stretch = 1.0 + self.machine.stolen_since(earlier.machine);
        // For each process, the cores that it has had, and those that it has wanted.
        let by_process = |now: &BTreeMap<(u32, u32), Times>, then: &BTreeMap<(u32, u32), Times>| {
            let mut sums = BTreeMap::<u32, [f32; 2]>::new();
            for (process, now, then) in now.iter().filter_map(|(key, now)| Some((key.0, now, then.get(key)?)))
            {
                let [run, wait] = [0, 1].map(|it| (now[it] - then[it]).max(0.0) / span.as_secs_f64());
                let sum = sums.entry(process).or_default();
                *sum = [sum[0] + run as f32, sum[1] + (run * stretch + wait) as f32];
            }
            Vec::from_iter(sums.into_values())
        };
        let (workers, nodes) =
            (by_process(&self.workers, &earlier.workers), by_process(&self.nodes, &earlier.nodes));
        let sum = |all: &[[f32; 2]], part: usize| all.iter().map(|it| it[part]).sum::<f32>();
        let busiest = |all: &[[f32; 2]]| all.iter().map(|it| it[1]).fold(0.0, f32::max);
        let count = workers.iter().filter(|it| it[1] >= IDLE * busiest(&workers)).count().max(1) as f32;
        let (cores, [run, demand]) = (cores as f32, [0, 1].map(|it| sum(&workers, it) + sum(&nodes, it)));
        let share = if demand < LEAST_DEMAND { 1.0 } else { (run / demand.min(cores)).min(1.0) };
        // A worker that waits for its node wants no core, and is delayed all the same.
        let ready = (sum(&workers, 1) / count.min(cores) + busiest(&nodes)).min(1.0);
        Pace {
            share,
            work: sum(&workers, 0) / count.min(cores),
            delay: ready * (1.0 - share),
            headroom: (cores.max(count) / (count + (count / 2.0).ceil())).min(1.0),
        }
    }
}

/// Keeps the machine's pace up to date, and tells the initiator whenever it is starved, until the incarnation is over.
pub fn watch(term: &Term) -> Result<(), Over> {
    let (mut earlier, mut since) = (Reading::default(), Instant::now());
    loop {
        term.wait_for(PACE_GAP, |_| None::<()>)?;
        let workers = term.wait(|state| Some(Vec::from_iter(state.run.nodes.workers.keys().copied())))?;
        let (reading, cores) =
            (Reading::of(workers), std::thread::available_parallelism().map_or(1, usize::from));
        let pace = reading.pace_since(&earlier, since.elapsed(), cores);
        (earlier, since) = (reading, Instant::now());
        term.change(|state| state.run.pace = pace)?;
        if pace.is_starved() {
            term.send(term.initiator(), Note::Starved)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of so many workers and one node on four cores, in one second.
    fn pace(workers: u32, [worker, node, machine]: [Times; 3]) -> Pace {
        let reading = |[worker, node, machine]: [Times; 3]| Reading {
            workers: (0..workers).map(|it| ((it, it), worker)).chain([((99, 99), [0.0; 2])]).collect(),
            nodes: [((100, 100), node)].into(),
            machine: Ticks { worked: machine[0] as u64, stolen: machine[1] as u64 },
        };
        reading([worker, node, machine]).pace_since(&reading([[0.0; 2]; 3]), Duration::from_secs(1), 4)
    }

    #[test]
    fn other_programs_and_a_hypervisor_starve_a_machine_and_its_own_threads_do_not() {
        let (idle, busy) = ([0.0; 2], [400.0, 0.0]);
        let crowded = Pace { share: 0.125, work: 0.125, delay: 0.875, headroom: 4.0 / 6.0 };
        assert_eq!(pace(4, [[0.125, 0.875], idle, busy]), crowded);
        assert_eq!(pace(4, [[0.25, 0.0], idle, [100.0, 300.0]]).share, 0.25);
        assert_eq!(pace(16, [[0.25, 0.75], idle, busy]).share, 1.0);
        assert_eq!(pace(1, [[0.5, 0.0], idle, busy]), Pace { work: 0.5, ..Pace::default() });
        assert!(!pace(4, [[0.001, 0.01], idle, busy]).is_starved());
        assert!(pace(1, [[0.01, 0.05], [0.01, 0.9], busy]).is_starved());
    }
}
