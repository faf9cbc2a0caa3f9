//! Notices when every living worker is blocked for good.
//!
//! That is so when every member answers, under a lease and in one view; every worker waits, without a
//! deadline, for something that only another worker can do; and for a good while neither a request nor a
//! message has been made or repeated. A message that is merely late is being repeated, so it shows.

use super::survey::Survey;
use lockclock_node::snapshot::{Snapshot, Wait, WorkerState};
use lockclock_protocol::Epoch;
use std::time::{Duration, Instant};

/// A shorter wait is everyday contention, and not worth asking every node about.
const LONG_WAIT: Duration = Duration::from_secs(3);
/// How long nothing must move after that. It also leaves time to look at the job with `status`.
const STILL_FOR: Duration = Duration::from_secs(7);
/// Traffic that goes on whatever the workers do.
const BACKGROUND: [&str; 2] = ["membership", "link"];

/// What would change if anything moved.
#[derive(PartialEq, Eq)]
struct Fingerprint {
    epoch: Option<Epoch>,
    workers: usize,
    requests: u64,
    bytes: u64,
}

/// Watches one survey after another.
#[derive(Default)]
pub struct DeadlockDetector {
    suspected: bool,
    since: Option<(Fingerprint, Instant)>,
}

fn is_blocked(worker: &WorkerState) -> bool {
    let on_others = matches!(
        worker.waits,
        Some((Wait::Lock(_) | Wait::Signal(_) | Wait::Barrier | Wait::Join(_) | Wait::HeldBack(_) | Wait::Leave, waited)) if waited >= LONG_WAIT
    );
    on_others && !worker.has_deadline
}

fn is_still(node: &Snapshot) -> bool {
    node.status.leased && node.starting == 0 && !node.writing && node.workers.iter().all(is_blocked)
}

impl DeadlockDetector {
    /// Whether this launcher's own workers are all blocked, so that it should look at the whole job.
    pub fn is_suspected(&self) -> bool {
        self.suspected
    }

    /// Whether every worker of the job is, so that only time must pass.
    pub fn is_counting(&self) -> bool {
        self.since.is_some()
    }

    /// Takes a round's answers, and says whether the job is stuck. `whole` is whether all were asked.
    pub fn observe(&mut self, survey: &Survey, whole: bool) -> bool {
        let Some(status) = survey.best().map(|best| &best.status) else { return false };
        // Only the launcher of the first living node judges.
        let first = status.nodes.iter().map(|node| node.slot).min();
        self.suspected = survey.answers().all(is_still) && survey.own().any(|(slot, _)| Some(slot) == first);
        let in_view =
            survey.answers().filter(|node| node.status.epoch == status.epoch && node.status.id.is_some());
        let workers = || survey.answers().flat_map(|node| &node.workers);
        let purposes = survey.answers().flat_map(|node| &node.figures.bytes_by_purpose);
        let state = Fingerprint {
            epoch: status.epoch,
            workers: workers().count(),
            requests: workers().map(|worker| worker.requests).sum(),
            bytes: purposes
                .filter(|(name, _)| !BACKGROUND.contains(&name.as_str()))
                .map(|(_, bytes)| bytes)
                .sum(),
        };
        if !(self.suspected && whole && in_view.count() == status.nodes.len() && state.workers > 0) {
            self.since = None;
            return false;
        }
        self.since.take_if(|(earlier, _)| *earlier != state);
        self.since.get_or_insert((state, Instant::now())).1.elapsed() >= STILL_FOR
    }
}
