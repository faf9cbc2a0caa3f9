//! The messages of the membership protocol. They are plain datagrams that bypass the links, so each may be lost,
//! repeated or late. The sender repeats each until it sees the effect.

use super::configuration::{Configuration, Formation, Generation, ViewChange};
use crate::types::crews::Crews;
use crate::types::job::{Ending, Job};
use crate::{Epoch, Machine, NodeId, ShardId, Time};
use serde::{Deserialize, Serialize};

/// The first byte of every control message, and of no link's packet.
const MARK: u8 = 0x80;
/// Bytes of view changes in one control message, so that it fits a datagram. The rest is sent when asked for.
pub const CONTROL_MESSAGE_BYTES: usize = 1_000;
/// Entries in a list that may be cut short, for the same reason. The rest go in later control messages.
pub const CONTROL_MESSAGE_ENTRIES: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlMessage {
    /// A process that is not a member yet asks to be one.
    JoinRequest(Box<JoinRequest>),
    /// Slot 0 asks the process with this boot number to promise that it will join this formation and no other.
    Call {
        boot: u64,
        formation: Formation,
    },
    /// The job is running, and was made by this formation. Processes that promised to join it are its founders;
    /// any other must join as a new member.
    Running(Formation, Crews, ViewChanges),
    /// The process with this boot number will never be let in.
    Refused {
        boot: u64,
        reason: String,
    },
    Heartbeat(Heartbeat),
    /// The sender is alive, but its event loop is too busy to send heartbeats. This asks for no lease.
    Busy(NodeId),
    Grant(Grant),
    ViewChanges(ViewChanges),
    Report(Report),
    /// A message of Raft's.
    Raft {
        from: NodeId,
        to: NodeId,
        #[serde(with = "serde_bytes")]
        message: Vec<u8>,
    },
    /// This node, the receiver, is out of the job.
    Out(NodeId),
    /// The sender knows that it has been removed and has stopped for good, so nobody need wait for its lease to run
    /// out.
    Resigned(NodeId),
    /// The job is over, everyone knows, and the sender has gone.
    Farewell(Ending),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinRequest {
    pub boot: u64,
    pub job: Job,
    pub promise: Option<Formation>,
    /// How many view changes the sender knows.
    pub known: usize,
}

/// A member's heartbeat. It asks a voter for a lease, and for any view changes that the member lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub from: NodeId,
    /// When it was sent, by the sender's clock.
    pub sent: Time,
    /// How many view changes the sender knows.
    pub known: usize,
    /// Ticks since the sender last heard from the receiver. A node that can send but not receive has failed too.
    pub deaf: u32,
    /// Whether the sender has a lease. Without one, its packets may be slow on every link.
    pub leased: bool,
    /// The share of its heartbeats that other voters have lately left unanswered, in percent.
    pub losses: u8,
    /// Machines from which the sender has had bulk packets since its last heartbeat, or else its own, while a
    /// [flood](super::flood) lasts.
    pub bulk_from: Vec<Machine>,
    /// Members that do not answer the sender on their links.
    pub out_of_reach: Vec<NodeId>,
    /// Copies that the sender filled in `epoch`, and that no view change records yet.
    pub filled: Vec<ShardId>,
    pub epoch: Epoch,
}

/// A voter's answer to a heartbeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub from: NodeId,
    pub to: NodeId,
    /// The time in the heartbeat that this answers.
    pub sent: Time,
    pub generation: Generation,
    pub leads: bool,
}

/// View changes from number `first` on, out of the `total` that the sender has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ViewChanges {
    pub first: usize,
    pub view_changes: Vec<ViewChange>,
    pub total: usize,
}

/// What a voter has to tell the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub from: NodeId,
    pub generation: Generation,
    /// Members that it has not heard for the failure timeout.
    pub silent: Vec<NodeId>,
    /// Revoked members whose last lease from this voter has run out. It will never grant them another.
    pub expired: Vec<NodeId>,
    /// Pairs of members that both reach this voter, although the first cannot reach the second.
    pub cut: Vec<(NodeId, NodeId)>,
}

/// Whether a packet is about who is in the job, rather than a link's.
pub fn is_control_packet(packet: &[u8]) -> bool {
    packet.first() == Some(&MARK)
}

impl ControlMessage {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![MARK]).expect("a control message can be encoded")
    }

    pub fn decode(packet: &[u8]) -> Option<Self> {
        postcard::from_bytes(packet.strip_prefix(&[MARK])?).ok()
    }
}

impl ViewChanges {
    /// The view changes after the first `known`, as far as they fit into one message.
    pub fn after(known: usize, configuration: &Configuration) -> Self {
        let (mut view_changes, mut bytes) = (Vec::new(), 0);
        for view_change in configuration.view_changes().iter().skip(known) {
            bytes += view_change.encode().len();
            if bytes > CONTROL_MESSAGE_BYTES && !view_changes.is_empty() {
                break;
            }
            view_changes.push(view_change.clone());
        }
        Self { first: known, view_changes, total: configuration.view_changes().len() }
    }

    /// Adds what is new to `configuration`, and says whether to ask for the rest.
    pub fn tell(self, configuration: &mut Configuration) -> bool {
        let known = configuration.view_changes().len();
        let is_repeat = self.first + self.view_changes.len() <= known;
        for (index, view_change) in (self.first..).zip(self.view_changes) {
            configuration.learn(index, view_change);
        }
        !is_repeat && configuration.view_changes().len() < self.total
    }
}

impl ViewChange {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a view change can be encoded")
    }
}

impl Report {
    pub fn is_empty(&self) -> bool {
        self.silent.is_empty() && self.expired.is_empty() && self.cut.is_empty()
    }
}
