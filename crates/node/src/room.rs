//! Whether this machine has cores to spare for waiting without sleeping.

use crate::control::Plan;

/// The cores that fall to one node and its workers.
#[derive(Clone, Copy)]
pub struct Room(usize);

impl Room {
    pub fn of(plan: &Plan) -> Self {
        let nodes = if plan.apart { plan.job.nodes_per_host } else { plan.job.slots() };
        Self(std::thread::available_parallelism().map_or(1, usize::from) / usize::from(nodes))
    }

    /// Whether the node can spin and still leave a core to so many workers each.
    pub fn fits(self, workers: usize) -> bool {
        workers < self.0
    }
}
