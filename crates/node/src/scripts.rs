//! Keeps the nodes of a job whose launchers are apart until every rank's script has ended, and tells each how those did.
//!
//! Otherwise one machine's command would return while another's script runs on, and with another status.
//!
//! Only a node that has a script sends anything, from the job's end on. It says that the script runs for as long as that is
//! so, and then how it has ended until every other node has answered.

use crate::out_of_band::OutOfBand;
use lockclock_protocol::job::Exit;
use lockclock_protocol::{Slot, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How often a node tells of its scripts.
const REPEAT: Duration = Duration::from_millis(200);
/// How long it tells of their end to nodes that do not answer, which may have left.
const PATIENCE: Duration = Duration::from_secs(2);

/// A script that has not ended with 0.
pub type Failure = (WorkerId, Exit);

/// What one node knows of the job's scripts.
#[derive(Default)]
pub(crate) struct Scripts {
    /// Of this node's failures, the lowest rank's.
    failure: Option<Failure>,
    /// The nodes that have yet to learn how this one's scripts have ended.
    untold: BTreeSet<Slot>,
    next: Option<Time>,
    /// Once those scripts have ended: until when that is told.
    deadline: Option<Time>,
    /// The other nodes that have a script running, with its rank and when that was last heard.
    running: BTreeMap<Slot, (WorkerId, Time)>,
    /// Those that no longer do. A late packet does not bring them back.
    ended: BTreeSet<Slot>,
}

impl Scripts {
    pub fn note_own_failure(&mut self, failure: Failure) {
        self.failure = self.failure.into_iter().chain([failure]).min_by_key(|&(worker, _)| worker);
    }

    /// The job has ended well, with these `others` in it.
    pub fn begin(&mut self, others: BTreeSet<Slot>, has_script: bool, now: Time) {
        if has_script || self.failure.is_some() {
            (self.untold, self.next) = (others, Some(now));
        }
    }

    /// What to send and to whom, if it is time to. `own` is the rank of a script that runs here.
    pub fn poll_due(
        &mut self,
        own: impl FnOnce() -> Option<WorkerId>,
        now: Time,
    ) -> Option<(OutOfBand, Vec<Slot>)> {
        let next = self.next.filter(|_| !self.has_told(now))?;
        let own = own();
        let is_news = own.is_none() && self.deadline.is_none();
        if is_news {
            self.deadline = Some(now + PATIENCE);
        } else if now < next {
            return None;
        }
        self.next = Some(now + REPEAT);
        let word = own.map_or(OutOfBand::ScriptsEnded(self.failure), OutOfBand::ScriptRuns);
        Some((word, self.untold.iter().copied().collect()))
    }

    pub fn handle_running(&mut self, from: Slot, worker: WorkerId, now: Time) {
        if !self.ended.contains(&from) {
            self.running.insert(from, (worker, now));
        }
    }

    /// Tells whether that is news.
    pub fn handle_ended(&mut self, from: Slot) -> bool {
        self.running.remove(&from);
        self.ended.insert(from)
    }

    pub fn handle_answer(&mut self, from: Slot) {
        self.untold.remove(&from);
    }

    /// The rank of a script whose node has been silent for `patience`. It is awaited no longer.
    pub fn poll_lost(&mut self, patience: Duration, now: Time) -> Option<WorkerId> {
        let (&slot, &(worker, _)) = self.running.iter().find(|(_, (_, heard))| now >= *heard + patience)?;
        self.handle_ended(slot);
        Some(worker)
    }

    pub fn awaits_others(&self) -> bool {
        !self.running.is_empty()
    }

    fn has_told(&self, now: Time) -> bool {
        self.untold.is_empty() || self.deadline.is_some_and(|deadline| now >= deadline)
    }

    /// Whether the node is needed no longer, but for scripts of its own that still run.
    pub fn is_over(&self, now: Time) -> bool {
        !self.awaits_others() && (self.deadline.is_none() || self.has_told(now))
    }
}
