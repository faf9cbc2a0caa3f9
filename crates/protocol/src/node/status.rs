//! What a node tells about itself and the job.

use crate::transport::Overhead;
use crate::types::view::Member;
use crate::wire::Purpose;
use crate::{Epoch, NodeId};
use serde::{Deserialize, Serialize};
use strum::VariantNames;

/// The job as one node sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// This node, once it is a member.
    pub id: Option<NodeId>,
    /// Its epoch, once it is a member.
    pub epoch: Option<Epoch>,
    /// The members. A slot that is not listed is down.
    pub nodes: Vec<Member>,
    /// Those that came back, and are still copying their share of the shards.
    pub joining: Vec<NodeId>,
    /// Shards that lack a filled copy. The view counts as one more while a voter is being replaced.
    pub under_replicated: usize,
    /// The voter that last claimed to lead.
    pub leader: Option<NodeId>,
    /// The nodes that keep the view.
    pub voters: Vec<NodeId>,
    /// Whether this node held its lease when it was last driven.
    pub leased: bool,
    /// Whether a majority of the voters has answered it lately.
    pub is_in_touch: bool,
    /// Whether it has seen the job run, though it may not be a member yet.
    pub has_seen_job: bool,
    /// Whether it knows that the job has ended.
    pub is_over: bool,
    /// A few of the nodes that it has not reached directly for a failure timeout.
    pub out_of_reach: Vec<crate::Slot>,
}

/// What a node has sent, before sealing and the network's own headers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// All packets.
    pub packets: u64,
    /// Their bytes.
    pub bytes: u64,
    /// What the links have sent besides the messages.
    pub overhead: Overhead,
    /// Packets received and not taken: malformed, or of nodes outside the view.
    pub refused_packets: u64,
    messages: [u64; Purpose::VARIANTS.len()],
    membership: u64,
}

impl Traffic {
    /// Bytes by what they were for.
    pub fn by_purpose(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        let Overhead { header_bytes, resent_bytes, .. } = self.overhead;
        let others = [("membership", self.membership), ("link", header_bytes), ("resent", resent_bytes)];
        Purpose::VARIANTS.iter().copied().zip(self.messages).chain(others)
    }

    pub(super) fn count_message(&mut self, purpose: Purpose, bytes: usize) {
        self.messages[purpose as usize] += bytes as u64;
    }

    pub(super) fn count_control_message(&mut self, bytes: usize) {
        self.count_packet(bytes);
        self.membership += bytes as u64;
    }

    pub(super) fn count_packet(&mut self, bytes: usize) {
        self.packets += 1;
        self.bytes += bytes as u64;
    }
}
