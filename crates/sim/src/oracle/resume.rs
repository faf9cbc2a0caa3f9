//! What a job that is resumed inherits: all that was saved or published, and the doubt about the rest.

use super::{Oracle, Worker};
use lockclock_protocol::WorkerId;

/// Stands for any worker of an earlier job. It is dead.
pub const BYGONE: WorkerId = WorkerId(u32::MAX);

impl Oracle {
    /// Becomes the judge of a job that resumes this one with as many ranks.
    pub(crate) fn resume(&mut self) {
        (0..self.workers.len() as u32).for_each(|id| self.die(WorkerId(id)));
        self.releases.iter_mut().for_each(|release| release.maker = BYGONE);
        self.history.batches.iter_mut().for_each(|batch| batch.writer = BYGONE);
        self.tenures.resume();
        self.published.learn(&self.saved);
        self.workers.fill_with(|| Worker { known: self.published.clone(), ..Worker::default() });
        (self.barriers, self.wakeups, self.troubled, self.lost_a_node, self.tally) = Default::default();
        self.tries = Default::default();
        self.earlier_runs += 1;
    }
}
