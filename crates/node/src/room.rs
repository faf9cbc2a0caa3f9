//! How a machine's cores are shared among its nodes, and whether any are spare for waiting without sleeping.

use crate::plan::Plan;
use lockclock_protocol::job::Job;
use lockclock_protocol::{Slot, Time};
use lockclock_sys::cores;
use lockclock_sys::spin::Manner;
use rustix::process::getpid;
use std::num::NonZeroU16;
use std::time::Duration;

/// The most waiting workers that take turns on one core. With more, a turn comes later than a wake-up would.
const SHARERS: usize = 4;
/// Workers that stay running for so long count as computing.
const SPAN: Duration = Duration::from_millis(50);

/// The cores that fall to one node and its workers.
#[derive(Default)]
pub struct CoreShare {
    cores: usize,
    /// Their numbers, unless a quota allows the job only some of the time on more.
    numbers: Vec<usize>,
    /// Whether the machine has more ranks than cores.
    crowded: bool,
}

impl CoreShare {
    /// Takes this node's share of the cores, and keeps to it if the plan says so, or if there is a core for
    /// each node and more ranks than that, so that all cores are about equally busy anyway.
    ///
    /// A worker and its node wake each other twice in every section. Left to the scheduler, each wake-up goes
    /// to whichever core is idle, which costs an interrupt and a cold cache.
    pub fn take(slot: Slot, plan: &Plan) -> Self {
        // Under `restart` even emulated machines have a launcher each.
        let is_apart = plan.apart && !plan.addresses.iter().all(|address| address.ip().is_loopback());
        let nodes = usize::from(if is_apart { plan.job.nodes_per_host } else { plan.job.slots() });
        let is_here = |node| !is_apart || plan.job.machine_of_node(node) == plan.job.machine_of(slot);
        let here = plan.job.first_workers().filter(|&(_, node)| is_here(node)).count();
        let usable = std::thread::available_parallelism().map_or(1, usize::from);
        let cores = cores::allowed();
        let share = cores.len() / nodes;
        let one_each =
            cores.len() == nodes && plan.job.first_workers().count() > usize::from(plan.job.slots());
        let own = &cores[usize::from(slot.0) % nodes * share..][..share];
        if share > 0 && plan.bind.unwrap_or(one_each) {
            [None, Some(getpid())].into_iter().for_each(|thread| cores::pin(thread, own));
        }
        let numbers = if usable == cores.len() { own.to_vec() } else { Vec::new() };
        Self { cores: usable / nodes, numbers, crowded: here > usable }
    }

    /// The core to keep for a new worker: the first of those that have the least `load`.
    pub fn choose_core(&self, load: impl Fn(usize) -> usize) -> Option<usize> {
        self.numbers.iter().copied().min_by_key(|&core| load(core))
    }

    /// Whether the node can spin and still leave a core to so many workers each.
    pub fn fits(&self, workers: usize) -> bool {
        workers < self.cores
    }

    /// How many times over so many workers fill the cores.
    pub fn turn_after(&self, workers: usize) -> usize {
        workers / self.cores.max(1)
    }

    /// Whether ranks must take turns on the cores.
    pub fn is_crowded(&self) -> bool {
        self.crowded
    }

    /// How so many workers may wait. If `main` is among them it may be one too many, since it often only waits for the others.
    ///
    /// Only workers that step from barrier to barrier lend their cores. Under locks the node would move for every section.
    pub fn manner(&self, workers: usize, has_main: bool, are_stepping: bool) -> Manner {
        if self.fits(workers) {
            Manner::Spin
        } else if are_stepping && self.numbers.len() > 1 && workers <= self.cores + usize::from(has_main) {
            Manner::Lend
        } else if self.fits(workers.div_ceil(SHARERS)) {
            Manner::Yield
        } else {
            Manner::Sleep
        }
    }
}

/// How many workers compute, as against those that only go from one request to the next.
#[derive(Default)]
pub struct Computing {
    /// The fewest that were running at any request of the last span, and of this one so far.
    earlier: usize,
    fewest: usize,
    span_ends: Option<Time>,
}

impl Computing {
    /// A request has come, and so many workers are not waiting for an answer.
    pub fn note(&mut self, running: usize, now: Time) {
        if self.span_ends.is_none_or(|end| now >= end) {
            (self.earlier, self.fewest, self.span_ends) = (self.fewest, running, Some(now + SPAN));
        }
        self.fewest = self.fewest.min(running);
    }

    pub fn count(&self) -> usize {
        self.earlier.min(self.fewest)
    }
}

/// A job all of whose machines have as many cores as this process may use.
pub fn with_own_cores(job: &Job) -> Job {
    let cores = std::thread::available_parallelism()
        .map_or(NonZeroU16::MIN, |it| it.try_into().unwrap_or(NonZeroU16::MAX));
    Job { dealing: job.dealing.with_cores((0..job.machines).map(|_| cores)), ..job.clone() }
}
