//! What nodes say to each other to keep the view. A note may be lost, repeated or late: each is
//! repeated until its effect shows, and none relies on a link.

use super::roster::{Decree, Roster, Session};
use crate::job::{Ending, Job};
use crate::{Epoch, Machine, NodeId, ShardId, Slot, Time};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The first byte of every note, and of no link's packet.
const MARK: u8 = 0x80;
/// Bytes of decrees in one note, so that it fits a datagram. The rest is sent when asked for.
pub const NOTE_BYTES: usize = 1_000;
/// Entries in a list that may be cut short, for the same reason. The rest go in later notes.
pub const NOTE_ENTRIES: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// A process that is not a member yet asks to be one.
    Knock(Box<Knock>),
    /// Slot 0 asks the process with this boot number to pledge itself to a formation.
    Call {
        boot: u64,
        formation: Formation,
    },
    /// The job runs, made by this formation. All who pledged themselves to it are founders; others catch up.
    Running(Formation, News),
    /// The process with this boot number will never be let in.
    Refused {
        boot: u64,
        reason: String,
    },
    Beat(Beat),
    /// This node, the sender, is alive but too busy for heartbeats. It asks for no lease.
    Busy(NodeId),
    Grant(Grant),
    News(News),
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
pub struct Knock {
    pub boot: u64,
    pub job: Job,
    pub pledge: Option<Formation>,
    /// Decrees that it has.
    pub known: usize,
}

/// A member's heartbeat: it asks for a lease, and for news.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Beat {
    pub from: NodeId,
    /// By the sender's clock.
    pub sent: Time,
    /// Decrees that it has.
    pub known: usize,
    /// Its ticks since it last heard the receiver. To be heard is not enough: a deaf node has failed too.
    pub deaf: u32,
    /// Whether it has a lease. Without one, its packets may be slow on every link.
    pub leased: bool,
    /// Machines whose bulk has reached it since its last heartbeat.
    pub bulk_from: Vec<Machine>,
    /// Members that do not answer on their links.
    pub out_of_reach: Vec<NodeId>,
    /// Copies that it filled in `epoch`, and has not seen decreed.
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

/// Decrees from number `first` on, out of the `total` that the sender has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct News {
    pub first: usize,
    pub decrees: Vec<Decree>,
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

/// Notes on their way out.
pub type Outbox = VecDeque<(Slot, Note)>;

impl Note {
    /// Whether a packet is a note, rather than a link's.
    pub fn is_in(packet: &[u8]) -> bool {
        packet.first() == Some(&MARK)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![MARK]).expect("a note can be encoded")
    }

    pub fn decode(packet: &[u8]) -> Option<Self> {
        postcard::from_bytes(packet.strip_prefix(&[MARK])?).ok()
    }
}

impl News {
    /// What fits into a note of the decrees after the first `known`.
    pub fn after(known: usize, roster: &Roster) -> Self {
        let mut bytes = 0;
        let fitting = roster.decrees().iter().skip(known).enumerate().take_while(|(earlier, decree)| {
            bytes += decree.encode().len();
            *earlier == 0 || bytes <= NOTE_BYTES
        });
        let decrees = fitting.map(|(_, decree)| decree.clone()).collect();
        Self { first: known, decrees, total: roster.decrees().len() }
    }

    /// Adds what is new to `roster`, and says whether to ask for the rest.
    pub fn tell(self, roster: &mut Roster) -> bool {
        let known = roster.decrees().len();
        let is_repeat = self.first + self.decrees.len() <= known;
        for (index, decree) in (self.first..).zip(self.decrees) {
            roster.learn(index, decree);
        }
        !is_repeat && roster.decrees().len() < self.total
    }
}

impl Decree {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a decree can be encoded")
    }
}

impl Report {
    pub fn is_empty(&self) -> bool {
        self.silent.is_empty() && self.expired.is_empty() && self.cut.is_empty()
    }
}
