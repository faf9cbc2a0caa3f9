//! What daemons say to each other beside the protocol, so that any launcher can see the whole job.
//!
//! Nothing here is needed for the program's answer, and any of it may be lost.

use crate::profile::Update;
use crate::sendings::Claim;
use crate::snapshot::Snapshot;
use lockclock_protocol::job::{Ending, Exit};
use lockclock_protocol::node::Status;
use lockclock_protocol::{NodeId, Slot, Time, WorkerId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// How often a last word is repeated until it is acknowledged.
const REPEAT: Duration = Duration::from_millis(100);
/// How long after the job's end a node still waits for last words, or for thanks.
const PATIENCE: Duration = Duration::from_secs(1);

/// One packet of the aside lane.
#[derive(Debug, Serialize, Deserialize)]
pub enum OutOfBand {
    /// Send me a snapshot for this round of my launcher's.
    Ask(u64),
    /// The answer, or a last word. With `--profile`, that brings the sender's last update.
    Tell(Box<Snapshot>, Option<Box<Update>>),
    /// For your launcher, which makes the whole job's profile.
    Profile(Box<Update>),
    /// Your last word has come.
    Thanks,
    /// My launcher has ended the job. I am this member, or none yet.
    Stop(Option<NodeId>, Ending),
    /// The job has ended, and this rank's script runs on here.
    ScriptRuns(WorkerId),
    /// None does any more. If any have failed, this is the lowest rank's.
    ScriptsEnded(Option<(WorkerId, Exit)>),
    /// I have heard that.
    ScriptsNoted,
    /// My launcher has had a signal, at this time by my clock.
    Signalled(Claim, Time),
    /// I form no job until you say that your command is not behind mine.
    Standing(crate::standing::Standing),
    /// It is not.
    InStep,
}

/// The gathering of last words at the job's first living node, whose launcher writes the full report.
#[derive(Default)]
pub(crate) struct Farewell {
    /// Nodes whose last word, or whose thanks, has come. This may be before the job ends here.
    heard: BTreeSet<Slot>,
    awaited: BTreeSet<Slot>,
    /// The gatherer, unless that is this node.
    gatherer: Option<Slot>,
    next: Option<Time>,
    deadline: Option<Time>,
}

impl Farewell {
    pub fn begin(&mut self, me: Slot, status: &Status, now: Time) {
        let living: BTreeSet<_> = status.nodes.iter().map(|node| node.slot).collect();
        self.gatherer = living.first().copied().filter(|&first| first != me);
        self.awaited = self.gatherer.map_or(living, |gatherer| [gatherer].into());
        self.awaited.remove(&me);
        (self.next, self.deadline) = (Some(now), Some(now + PATIENCE));
    }

    pub fn handle_answer(&mut self, from: Slot) {
        self.heard.insert(from);
    }

    /// Where to send the last word, if it is time to.
    pub fn poll_due(&mut self, now: Time) -> Option<Slot> {
        self.next.filter(|&next| now >= next && !self.is_over(now))?;
        self.next = Some(now + REPEAT);
        self.gatherer
    }

    pub fn is_over(&self, now: Time) -> bool {
        self.deadline.is_none_or(|deadline| now >= deadline) || self.awaited.is_subset(&self.heard)
    }
}
