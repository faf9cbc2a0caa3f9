//! How a `taskloop` is cut into tasks.

use crate::openmp::schedule::Iterations;
use crate::openmp::team;
use lockclock_protocol::stealing::share;

/// A `grainsize` or a `num_tasks` clause. With 0 for either, there is a task for each thread.
#[derive(Clone, Copy)]
pub enum Grain {
    Iterations { size: u64, is_strict: bool },
    Tasks(u64),
}

impl Grain {
    /// The [bounds](Iterations::bounds) of each task.
    pub fn parts(self, iterations: Iterations) -> impl Iterator<Item = [u64; 2]> {
        let count = iterations.count;
        let (tasks, exactly) = match self {
            Self::Tasks(0) | Self::Iterations { size: 0, .. } => (team().size.into(), None),
            Self::Iterations { size, is_strict: true } => (count.div_ceil(size), Some(size)),
            Self::Iterations { size, .. } => ((count / size).max(1), None),
            Self::Tasks(tasks) => (tasks, None),
        };
        let part = move |task| {
            exactly.map_or_else(|| share(count, tasks, task), |size| task * size..(task + 1) * size)
        };
        (0..tasks.min(count)).map(move |task| iterations.bounds(part(task)))
    }
}
