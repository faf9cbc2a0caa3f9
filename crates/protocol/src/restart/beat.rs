//! The one message of the wardens' [agreement](super::Agreement). It is repeated, so any may be lost.

use super::audience::Post;
use super::packed::Packed;
use super::selection::Vote;
use super::witness::Nomination;
use super::{CheckpointId, Holding, Incarnation, Peer};
use crate::types::job::Ending;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::time::Duration;

/// What a warden tells its [audience](super::audience), several times in each failure timeout.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Beat {
    /// Its sender.
    pub from: Peer,
    /// By the sender's clock.
    pub(super) sent: Duration,
    /// When the last beat that it has from the receiver was sent. This renews the receiver's lease.
    pub(super) echo: Option<Duration>,
    /// From a monitor: the rest of its own lease, which the receiver may count from the echo.
    pub(super) grant: Option<Duration>,
    /// The one warden that may count it into a first incarnation.
    pub(super) promise: Option<Peer>,
    /// The founder and the number of the sender's incarnation. All of it comes only to a machine that may not know it.
    pub(super) name: Option<(Peer, u32)>,
    pub(super) current: Option<Packed<Incarnation>>,
    pub(super) post: Option<Post>,
    /// Whether the receiver is to beat to the sender, even if it otherwise would not.
    pub(super) wants_answer: bool,
    /// Whether the sender hears too few members to go on.
    pub(super) is_stranded: bool,
    /// From one who has a post: whether too many are known to be dead, and the first few machines that it does not hear.
    pub(super) is_hopeless: bool,
    pub(super) missing: Vec<u16>,
    /// As in [`Lapses`](super::lapses::Lapses). A member that has heard everyone all along learns from it that the network is healing.
    pub(super) healed_links: u64,
    /// Whether the sender has just heard the job's head.
    pub(super) hears_head: bool,
    /// The last interval in which the job is known to have been barred. That record passes along the tree, and stops at a silent member.
    pub(super) barred_in: Option<CheckpointId>,
    /// Whether some member is known to have voted.
    pub(super) has_failed: bool,
    /// The sender's, with a number that counts its changes. It comes only to one who has a post, and lacks it.
    pub(super) vote: Option<(u32, Packed<Vote>)>,
    /// That number, of the receiver's vote as the sender has it.
    pub(super) known_vote: Option<u32>,
    pub(super) nomination: Option<Nomination>,
    /// What the sender holds, if it is a spare.
    pub(super) offer: Option<Holding>,
    /// Bytes of the job's output that are known to have been shown.
    pub(super) shown: u64,
    /// The warden whose output goes through a filter that may still have some of those.
    pub(super) filtered_at: Option<Peer>,
    /// So many of those may have been shown twice.
    pub(super) repeats: u64,
    /// The last incarnation whose workers are known to have run.
    pub(super) running: Option<u32>,
    pub(super) ending: Option<Ending>,
    /// Raft's messages for the receiver.
    pub(super) election: Vec<ByteBuf>,
}

impl Beat {
    /// Whether it tells of a job that goes on, and of which `peer` is no member.
    pub fn runs_without(&self, peer: Peer) -> bool {
        self.ending.is_none() && !self.is_stranded && self.has_member(peer) == Some(false)
    }

    /// The number of the incarnation in which it was sent.
    pub fn incarnation(&self) -> Option<u32> {
        self.name.map(|(_, number)| number)
    }

    /// How many of Raft's messages it carries.
    pub fn election_messages(&self) -> usize {
        self.election.len()
    }

    /// Whether its incarnation has this member, if all of it has come.
    pub(super) fn has_member(&self, peer: Peer) -> Option<bool> {
        Some(self.current.as_ref()?.unpack()?.place_of(peer).is_some())
    }
}
