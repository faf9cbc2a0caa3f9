//! What nodes say to each other to keep the view. A control message may be lost, repeated or late: each is
//! repeated until its effect shows, and none relies on a link.

use super::configuration::{Configuration, Session, ViewChange};
use crate::types::job::{Ending, Job};
use crate::{Epoch, Machine, NodeId, ShardId, Slot, Time};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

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
    /// Slot 0 asks the process with this boot number to pledge itself to a formation.
    Call {
        boot: u64,
        formation: Formation,
    },
    /// The job runs, made by this formation. All who pledged themselves to it are founders; others catch up.
    Running(Formation, ViewChanges),
    /// The process with this boot number will never be let in.
    Refused {
        boot: u64,
        reason: String,
    },
    Heartbeat(Heartbeat),
    /// This node, the sender, is alive but too busy for heartbeats. It asks for no lease.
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
    /// This node, the sender, knows that it is out. It has stopped for good, so its lease need not run out.
    Resigned(NodeId),
    /// The job is over, everyone knows, and the sender has gone.
    Farewell(Ending),
}

/// One attempt to form a job, named by the boot number of the process in slot 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formation(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinRequest {
    pub boot: u64,
    pub job: Job,
    pub pledge: Option<Formation>,
    /// View changes that it has.
    pub known: usize,
}

/// A member's heartbeat: it asks for a lease, and for news.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub from: NodeId,
    /// By the sender's clock.
    pub sent: Time,
    /// View changes that it has.
    pub known: usize,
    /// Its ticks since it last heard the receiver. To be heard is not enough: a deaf node has failed too.
    pub deaf: u32,
    /// Whether it has a lease. Without one, its packets may be slow on every link.
    pub leased: bool,
    /// Machines whose bulk has reached it since its last heartbeat.
    pub bulk_from: Vec<Machine>,
    /// Members that do not answer on their links.
    pub out_of_reach: Vec<NodeId>,
    /// Copies that it filled in `epoch`, and has not seen decided.
    pub filled: Vec<ShardId>,
    pub epoch: Epoch,
}

/// A voter's answer to a heartbeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub from: NodeId,
    pub to: NodeId,
    /// The heartbeat's.
    pub sent: Time,
    pub session: Session,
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
    pub session: Session,
    /// Members that it has not heard for the failure timeout.
    pub silent: Vec<NodeId>,
    /// Condemned members for which it honours no grant any more, and never will again.
    pub expired: Vec<NodeId>,
    /// Pairs of members that it hears well, but of which the first cannot reach the second.
    pub cut: Vec<(NodeId, NodeId)>,
}

/// Control messages on their way out.
pub type Outbox = VecDeque<(Slot, ControlMessage)>;

impl ControlMessage {
    /// Whether a packet is a control message, rather than a link's.
    pub fn is_in(packet: &[u8]) -> bool {
        packet.first() == Some(&MARK)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![MARK]).expect("a control message can be encoded")
    }

    pub fn decode(packet: &[u8]) -> Option<Self> {
        postcard::from_bytes(packet.strip_prefix(&[MARK])?).ok()
    }
}

impl ViewChanges {
    /// What fits into a control message of the view changes after the first `known`.
    pub fn after(known: usize, configuration: &Configuration) -> Self {
        let mut bytes = 0;
        let fitting = configuration.view_changes().iter().skip(known).enumerate().take_while(
            |(earlier, view_change)| {
                bytes += view_change.encode().len();
                *earlier == 0 || bytes <= CONTROL_MESSAGE_BYTES
            },
        );
        let view_changes = fitting.map(|(_, view_change)| view_change.clone()).collect();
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
