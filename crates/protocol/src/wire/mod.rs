//! What nodes say to each other, over links that keep order and lose nothing between living nodes.
//!
//! A message belongs to the epoch that its sender last announced with [`Message::Entered`]. One from an
//! earlier epoch than the receiver's is dropped, and whoever still wants its effect sends it again.

mod copy;
mod disk;
mod error;
mod form;
mod lock;
mod mail;
mod mesh;
mod ordering;
mod page;
mod purpose;
pub mod request;
mod route;

pub use crate::store::{Extent, LockBytes, LockUpdate, Op, PageWrite, Piece, ReleaseBatch, Seq, Source};
pub use copy::ToCopy;
pub use disk::DiskMessage;
pub use error::{Inconsistency, PeerError};
pub(crate) use form::WellFormed;
pub use lock::{CarriedDebt, Outlook, Probe, Successor, ToLockHome, ToLockUser, TokenRequest, Trier, Visit};
pub use mail::{Interruption, Mail, Peer};
pub use mesh::{Founding, MeshId, News, ToMesh};
pub use ordering::{Rank, Reservation, ToArbiter, ToWriter, Want, Wish};
pub use page::{
    Beneath, Borrowing, Claim, Claimed, Discarding, Fetched, Lent, Pin, Resume, Seen, Sharer, Surrender,
    ToPageHome, ToPageUser, ToSharer, Update,
};
pub use purpose::Purpose;

use crate::registry::{Ask, Fact};
use crate::types::byte_set::HeldBytes;
use crate::types::call::{Barrier, Outcome};
use crate::types::race::Race;
use crate::{CondId, Epoch, LockId, NodeId, ShardId, WaitId, WorkerId};
use lockclock_memory::{Block, Clock, Page, Stamp};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The protocol's version, which the handshake compares. It grows with each release that changes any message.
pub const VERSION: u16 = 8;

/// Pairs an agent's pending request with its answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// One message between nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// What follows is of this epoch. The sender's locks and unsaved releases come first.
    Entered(Epoch),
    /// The sender has said all that it carries over from earlier epochs.
    Reported {
        /// How many of the registry's facts it has.
        facts: u32,
        /// When pages were last discarded, for a node that has joined since.
        tombstones: Vec<(Range<Page>, Stamp)>,
    },
    /// To a lock's home.
    LockHome(LockId, ToLockHome),
    /// To an agent that uses a lock.
    LockUser(LockId, ToLockUser),
    /// To a block's home.
    PageHome(Block, ToPageHome),
    /// To a node that uses a block.
    PageUser(Block, ToPageUser),
    /// About the pages that this worker discards.
    Discard(WorkerId, Discarding),
    /// To a condition variable's home.
    Cond(RequestId, CondId, ToCondHome),
    /// A worker has been taken from a condition variable's queue.
    Wake(WorkerId, WaitId),
    /// The queue into which this worker [looks](ToCondHome::Look) is not empty.
    FoundWaiter(WorkerId),
    /// To these locks' home: write their bytes back into their pages, through these clocks at least.
    WriteBack(RequestId, Vec<(LockId, Clock)>),
    /// The pending request is complete.
    Done(RequestId),
    /// To another copy of a shard.
    Copy(ShardId, ToCopy),
    /// To the registry's primary.
    Coordinator(ToCoordinator),
    /// From the registry's primary.
    FromCoordinator(FromCoordinator),
    /// From one of the sender's workers to one of the receiver's.
    Mail {
        /// Who sent it.
        from: WorkerId,
        /// Whom it is for.
        to: WorkerId,
        /// What it is.
        mail: Mail,
    },
    /// Interrupt all your workers but this one, which has asked for it.
    Interrupt(WorkerId, Interruption),
    /// That is done. The end of a hold is not answered.
    Interrupted(WorkerId),
    /// About the data folders.
    Disk(DiskMessage),
    /// To another node of a team that has a mesh.
    Mesh(MeshId, ToMesh),
    /// To the sender's witness: keep this. Answered by [`ToLockUser::Witnessed`].
    Witness {
        /// Its lock.
        lock: LockId,
        /// One release.
        release: std::sync::Arc<ReleaseBatch>,
        /// So many of the oldest that you keep for me are saved by now.
        saved: u32,
    },
    /// The sender's Lamport time, ahead of any other message if it has moved on. So whatever orders two workers also
    /// orders the stamps of their writes, though it may carry none of their bytes.
    Time(Stamp),
    /// About the bytes that this worker holds back.
    HeldBack(WorkerId, HoldingBack),
    /// To the registry's primary, about the pages that the sender's workers may write where stores are ordered.
    Arbiter(ToArbiter),
    /// From there.
    Writer(ToWriter),
    /// About the pages that one node's workers will not read without the other's knowledge.
    Reservation(Reservation),
    /// That of the next message, while a worker counts hops.
    Depth(Depth),
    /// In a large job, to the coordinator: the sender has reported only to these.
    ReportedTo(Vec<NodeId>),
    /// From there, once all have.
    ReportedByProxy {
        /// So many have had nothing to say to the receiver.
        members: usize,
        /// Those of all.
        tombstones: Vec<(Range<Page>, Stamp)>,
    },
    /// The latest reading of the program's clock that the sender knows of, ahead of any other message if that has moved on.
    /// So no reading is earlier than one that the program has ordered before it.
    Reading(u64),
    /// How often that node's threads have had news from outside, ahead of any other message if the sender knows of more than before.
    News(NodeId, u64),
    /// As [`Self::WriteBack`], but a lock that is written back through its clock needs nothing more.
    Pay(RequestId, Vec<(LockId, Clock)>),
    /// Whether the sender's machine is short of memory, so that pages are better spilled to other homes.
    Short(bool),
}

/// How far along a chain of causes a message is. A later measurement is deeper than any earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Depth {
    /// Counts from 1.
    pub measurement: u32,
    /// The messages between nodes since that began.
    pub hops: u32,
}

/// How every node learns which bytes a worker has handed over while they are still in its open sections.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HoldingBack {
    /// From the worker's node: on these pages it is now these bytes.
    Changed(Vec<(Page, HeldBytes)>),
    /// The same, and on other pages it is none.
    All(Vec<(Page, HeldBytes)>),
    /// The answer to either.
    Noted,
    /// To the worker's node: a worker here has waited for long for its atomic's change, or its initialiser.
    Wanted,
}

/// What a condition variable's home is to do. Each is answered by [`Message::Done`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToCondHome {
    /// Queue this worker.
    Enqueue(WorkerId, WaitId),
    /// Take it out, if it has not been woken.
    Dequeue(WorkerId, WaitId),
    /// Wake the first waiter, or all.
    Signal {
        /// All.
        all: bool,
    },
    /// First tell this worker if anybody waits.
    Look(WorkerId),
}

/// To the registry's primary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToCoordinator {
    /// Questions of the sender's workers, and word of their deaths.
    Asks(Vec<Ask>),
    /// A worker of the sender has come to a barrier, and what it published has reached every sharer.
    Arrival(Arrival),
    /// The sender has done its part of the round.
    RoundDone {
        /// No write that it has yet to save or publish is earlier than this.
        floor: Stamp,
        /// Its time.
        time: Stamp,
    },
    /// What dead nodes left unfinished at the sender's shards is now saved and written back, or gone for good.
    Recovered {
        /// A page of those shards whose only copy has died with its owner, if there is one.
        lost: Option<(Page, NodeId)>,
    },
    /// The sender knows that the job has ended.
    Heard,
    /// With `--data` this comes first: the sender has synced so many batches of changes in all.
    LastProgress(u64),
    /// In answer to [`FromCoordinator::Flush`].
    Flushed,
    /// The sender's checkpointer is to be answered after a round.
    WantRound,
    /// A round is due, to move the low watermark on: a mesh has passed many barriers, or a home keeps much in vain.
    RoundIsDue,
    /// A mesh has been closed.
    MeshClosed {
        /// The barrier that it served.
        barrier: Barrier,
        /// How often its team passed that.
        meetings: u64,
    },
    /// A mesh, of which the sender is the first node, waits for a round that has yet to begin.
    MeshWantsRound(MeshId),
    /// An unlock at the sender waits for [`FromCoordinator::MaySave`].
    WantToSave,
    /// In answer to [`FromCoordinator::ExpectSaves`].
    ExpectsSaves,
    /// The sender has found a data race.
    Raced(Box<Race>),
}

/// A worker's arrival at a barrier.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    /// Who.
    pub worker: WorkerId,
    /// The number of its question.
    pub number: u64,
    /// Where.
    pub barrier: Barrier,
    /// It may know of saved writes that are not yet in their pages.
    pub needs_round: bool,
}

/// From the registry's primary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromCoordinator {
    /// The facts that follow those which the receiver has.
    Facts {
        /// The facts.
        facts: Vec<Fact>,
        /// The sender's time, which a new worker starts from.
        time: Stamp,
    },
    /// Answers to the receiver's workers, each with the number of its question.
    Answers(Vec<(WorkerId, u64, Outcome)>),
    /// Write back every lock and say when that is done.
    Round {
        /// The latest time of any node in the round before.
        time: Stamp,
        /// Every write earlier than this is at its page's home.
        low_watermark: Stamp,
    },
    /// Every node has recovered, so locks that dead nodes held may be granted again.
    Settled,
    /// Answer with [`ToCoordinator::Heard`], or with `--data` with [`ToCoordinator::LastProgress`].
    Farewell,
    /// Put how far every disk has come on your own, so that an old one is known for one. Then answer that you have heard.
    Remember(Vec<(NodeId, u64)>),
    /// Every node knows that the job has ended.
    Dismiss,
    /// A round may begin with this: say when every section whose unlock has returned is saved.
    Flush {
        /// No more unlocks that have written may return, until [`Self::MaySave`].
        ends_saves: bool,
    },
    /// The team that is about to be answered is to meet by itself from now on.
    FoundMesh(Founding),
    /// Somebody waits at the registry for this mesh's barrier.
    CloseMesh(MeshId),
    /// The round that this mesh wanted is over.
    MeshHadRound(MeshId),
    /// Have every barrier ask for a round, until [`Self::AllWrittenBack`].
    ExpectSaves,
    /// Every node does that, so unlocks that have written may return.
    MaySave,
    /// Every saved write is in its page.
    AllWrittenBack,
}

impl Message {
    /// Whether this holds in any epoch. Discarding a cached page is always safe, and a mesh finishes
    /// the meeting that it has begun.
    pub(crate) fn is_timeless(&self) -> bool {
        matches!(
            self,
            Self::Mail { .. }
                | Self::Interrupt(..)
                | Self::Interrupted(_)
                | Self::Reservation(_)
                | Self::Short(_)
                | Self::Mesh(..)
                | Self::PageUser(_, ToPageUser::WriteNotice { .. } | ToPageUser::Sharing(_))
                | Self::PageHome(_, ToPageHome::Noticed { .. })
        )
    }

    /// The most ticks that it may wait for a packet to ride on. A shard's copies often have one for each other, and other nodes seldom.
    pub(crate) fn patience(&self) -> Option<u64> {
        match self {
            Self::Copy(_, ToCopy::Deposit(..)) => Some(1),
            Self::LockUser(_, ToLockUser::Deposited(_)) => Some(8),
            _ => None,
        }
    }

    /// Whether a home must have recovered before it handles this.
    pub(crate) fn needs_recovery(&self) -> bool {
        match self {
            Self::LockHome(_, message) => {
                !matches!(message, ToLockHome::Submit(_) | ToLockHome::Holding { .. })
            }
            Self::PageHome(..) => !self.is_timeless(),
            Self::Arbiter(message) => !matches!(message, ToArbiter::Holding(_)),
            Self::WriteBack(..)
            | Self::Pay(..)
            | Self::Discard(_, Discarding::Freeze(_))
            | Self::Coordinator(_)
            | Self::FromCoordinator(FromCoordinator::Round { .. }) => true,
            _ => false,
        }
    }
}
