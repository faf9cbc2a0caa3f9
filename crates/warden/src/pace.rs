//! How much of the processor time that this machine's workers could use they get.

use super::state::Term;
use lockclock_protocol::restart::{Driver, Note, Over, PACE_GAP, STARVED};
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Workers that have wanted less than this part of one core say nothing of their machine.
const LEAST_DEMAND: f64 = 0.25;

/// What the kernel has counted, in seconds.
#[derive(Default)]
struct Reading {
    /// For each thread: how long it has run, and how long it has waited for a core.
    threads: BTreeMap<PathBuf, [f64; 2]>,
    /// For the machine, in any unit: how long it has worked, and how long a hypervisor has kept it waiting.
    machine: [f64; 2],
}

impl Reading {
    /// What cannot be read has ended, or is not counted by this kernel.
    fn of(workers: impl Iterator<Item = u32>) -> Self {
        let numbers =
            |text: &str| Vec::from_iter(text.split_whitespace().filter_map(|it| it.parse::<f64>().ok()));
        let threads = workers.flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task"))).flatten().flatten();
        let times = threads.filter_map(|thread| {
            let &[run, wait] =
                numbers(&fs::read_to_string(thread.path().join("schedstat")).ok()?).first_chunk()?;
            Some((thread.path(), [run / 1e9, wait / 1e9]))
        });
        let all = fs::read_to_string("/proc/stat").unwrap_or_default();
        let machine = match numbers(all.lines().next().unwrap_or_default())[..] {
            [user, nice, system, _, _, _, _, steal, ..] => [user + nice + system, steal],
            _ => [0.0; 2],
        };
        Self { threads: times.collect(), machine }
    }

    /// Threads that wait for each other's cores are not starved, so they could use no more than the machine has.
    fn percent_since(&self, earlier: &Self, span: Duration, cores: usize) -> Option<u8> {
        let both = self.threads.iter().filter_map(|(path, now)| Some((now, earlier.threads.get(path)?)));
        let [run, wait] =
            both.fold([0.0; 2], |sum, (now, then)| [0, 1].map(|it| sum[it] + (now[it] - then[it]).max(0.0)));
        let [work, steal] = [0, 1].map(|it| self.machine[it] - earlier.machine[it]);
        let stolen = if work > 0.0 { run * steal / work } else { 0.0 };
        let (demand, span) = (run + wait + stolen, span.as_secs_f64());
        (demand >= LEAST_DEMAND * span)
            .then(|| (100.0 * run / demand.min(cores as f64 * span)).min(100.0) as u8)
    }
}

/// Tells the initiator whenever that is little, until the incarnation is over.
pub fn watch(term: &Term) -> Result<(), Over> {
    let (mut earlier, mut since) = (Reading::default(), Instant::now());
    loop {
        term.wait_for(PACE_GAP, |_| None::<()>)?;
        let workers = term.wait(|state| Some(Vec::from_iter(state.run.nodes.workers.keys().copied())))?;
        let (reading, cores) =
            (Reading::of(workers.into_iter()), std::thread::available_parallelism().map_or(1, usize::from));
        if let Some(percent @ ..STARVED) = reading.percent_since(&earlier, since.elapsed(), cores) {
            term.send(term.initiator(), Note::Starved(percent))?;
        }
        (earlier, since) = (reading, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of so many threads on four cores, in one second.
    fn percent(threads: u32, times: [f64; 2], machine: [f64; 2]) -> Option<u8> {
        let reading = |times, machine| Reading {
            threads: (0..threads).map(|it| (it.to_string().into(), times)).collect(),
            machine,
        };
        reading(times, machine).percent_since(&reading([0.0; 2], [0.0; 2]), Duration::from_secs(1), 4)
    }

    #[test]
    fn other_programs_and_a_hypervisor_starve_a_machine_and_its_own_threads_do_not() {
        assert_eq!(percent(4, [0.125, 0.875], [400.0, 0.0]), Some(12));
        assert_eq!(percent(4, [0.25, 0.0], [100.0, 300.0]), Some(25));
        assert_eq!(percent(16, [0.25, 0.75], [400.0, 0.0]), Some(100));
        assert_eq!(percent(1, [0.5, 0.0], [50.0, 0.0]), Some(100));
        assert_eq!(percent(4, [0.001, 0.01], [400.0, 0.0]), None);
    }
}
