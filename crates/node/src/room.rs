//! Whether this machine has cores to spare for waiting without sleeping.

use crate::control::Plan;

/// A machine's cores, and the nodes that share them.
#[derive(Clone, Copy)]
pub struct Room {
    cores: usize,
    nodes: usize,
}

impl Room {
    pub fn of(plan: &Plan) -> Self {
        let nodes = if plan.apart { plan.job.nodes_per_host } else { plan.job.slots() };
        Self { cores: std::thread::available_parallelism().map_or(1, usize::from), nodes: nodes.into() }
    }

    /// Whether every node can spin and still leave a core to so many workers each.
    pub fn fits(self, workers: usize) -> bool {
        workers < self.cores / self.nodes
    }

    /// Whether one node, a lock's holder and the two next in line can all run. A busy lock is on one node
    /// at a time, and every worker that waits for it leaves its core idle.
    pub fn fits_one_lock(self) -> bool {
        self.cores >= 4
    }
}
