//! How a machine's cores are shared among its nodes, and whether any are spare for waiting without sleeping.

use crate::crowd::Crowd;
use crate::huddle::{Host, Huddle};
use crate::plan::Plan;
use crate::reserve::{Reserve, set_of};
use crate::turns::Turns;
use lockclock_protocol::{Slot, Time};
use lockclock_sys::corner::is_binding_asked_for;
use lockclock_sys::spin::Manner;
use lockclock_sys::stolen::Ticks;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::num::NonZeroU16;
use std::time::Duration;

/// The most waiting workers that take turns on one core. With more, a turn comes later than a wake-up would.
const SHARERS: usize = 4;
/// A node's threads that may spin: its loop and its wake thread.
const OWN_THREADS: usize = 2;
/// Workers that stay running for so long count as computing.
const SPAN: Duration = Duration::from_millis(50);

/// The cores that fall to one node and its workers.
#[derive(Default)]
pub struct CoreShare {
    cores: usize,
    /// The job's nodes on this machine, and the cores that they may use.
    nodes: usize,
    usable: usize,
    /// Whether the machine has more ranks than cores.
    is_overfilled: bool,
    crowd: Crowd,
    host: Host,
    pub reserve: Reserve,
    pub turns: Turns,
    pub huddle: Huddle,
}

impl CoreShare {
    /// Takes this node's share of the cores, and keeps to it if the plan says so, or if there is a core for
    /// each node and more ranks than that, so that all cores are about equally busy anyway.
    ///
    /// A worker and its node wake each other twice in every section. Left to the scheduler, each wake-up goes
    /// to whichever core is idle, which costs an interrupt and a cold cache.
    pub fn take(slot: Slot, plan: &Plan) -> Self {
        let nodes = usize::from(if plan.apart { plan.job.nodes_per_host } else { plan.job.slots() });
        let is_here = |node| !plan.apart || plan.job.machine_of_node(node) == plan.job.machine_of(slot);
        let here = plan.job.first_workers().filter(|&(_, node)| is_here(node)).count();
        let usable = std::thread::available_parallelism().map_or(1, usize::from);
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let share = cores.len() / nodes;
        let one_each =
            cores.len() == nodes && plan.job.first_workers().count() > usize::from(plan.job.slots());
        let mine = &cores[usize::from(slot.0) % nodes * share..][..share];
        if share > 0 && plan.bind.unwrap_or(one_each) {
            // Where this is not allowed, the job is only slower.
            let _ = sched_setaffinity(None, &set_of(mine));
        }
        // Under a quota, the cores that are allowed are not the job's alone.
        let is_users_choice = plan.bind == Some(false) || is_binding_asked_for();
        let may_reserve = !is_users_choice && usable == cores.len();
        let mut reserve =
            Reserve::new(sched_getaffinity(None).unwrap_or_default(), if may_reserve { mine } else { &[] });
        if plan.feigns_load {
            reserve.feign_load();
        }
        Self {
            cores: usable / nodes,
            nodes,
            usable,
            is_overfilled: here > usable,
            crowd: Crowd::default(),
            host: Host::default(),
            reserve,
            huddle: Huddle::new(sched_getaffinity(None).ok().filter(|_| may_reserve)),
            turns: Turns::new(
                sched_getaffinity(None).unwrap_or_default(),
                if may_reserve { mine } else { &[] },
            ),
        }
    }

    /// Now and then, looks for other programs that want the cores. Tells whether that has changed what fits.
    pub fn look_around(&mut self, workers: usize, now: Time) -> bool {
        let was_crowded = self.crowd.is_there();
        self.crowd.look_if_due(self.usable.max(self.nodes * (workers + OWN_THREADS)), now);
        self.crowd.is_there() != was_crowded
    }

    /// Whether the node can spin and still leave a core to so many workers each.
    pub fn fits(&self, workers: usize) -> bool {
        workers < self.cores && !self.crowd.is_there() && !self.huddle.is_on()
    }

    /// Whether so many workers may share one core with the node. Fewer have one each, and more have [`Turns`].
    pub fn may_huddle(&mut self, workers: usize, now: Time) -> bool {
        let would_yield = workers >= self.cores && workers.div_ceil(SHARERS) < self.cores;
        let has_cores = !self.crowd.is_there() && !self.reserve.is_on() && !self.turns.is_on();
        would_yield && has_cores && self.host.is_crowded(Ticks::now, now)
    }

    /// Whether so many workers outnumber the node's cores, and take turns on them.
    pub fn is_filled_by(&self, workers: usize) -> bool {
        workers > self.cores && self.manner(workers) == Manner::Yield
    }

    /// How many times over so many workers fill the cores.
    pub fn turn_after(&self, workers: usize) -> usize {
        workers / self.cores.max(1)
    }

    /// Whether ranks must take turns on the cores.
    pub fn is_overfilled(&self) -> bool {
        self.is_overfilled
    }

    /// How so many workers may wait.
    pub fn manner(&self, workers: usize) -> Manner {
        if self.fits(workers) {
            Manner::Spin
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

/// This machine's cores, divided among the nodes that are at its address.
pub fn cores_of_node(slot: Slot, plan: &Plan) -> NonZeroU16 {
    let here = plan.addresses[slot.index()].ip();
    let nodes = plan.addresses.iter().filter(|address| address.ip() == here).count();
    let cores = std::thread::available_parallelism().map_or(1, usize::from) / nodes;
    NonZeroU16::new(cores.try_into().unwrap_or(u16::MAX)).unwrap_or(NonZeroU16::MIN)
}
