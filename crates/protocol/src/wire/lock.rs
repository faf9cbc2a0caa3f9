//! The messages of a lock.

use crate::store::{Extent, LockBytes, LockUpdate, ReleaseBatch};
use crate::{LockId, NodeId};
use lockclock_memory::{Block, Clock, Page, PageMap, PageSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::sync::Arc;

/// Counts a node's requests for tokens, so that word of an earlier one is recognised. It takes three bytes on the
/// wire up to two million, and never more than five.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visit(pub u32);

/// A request for a lock's token.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TokenRequest {
    /// Which request.
    pub visit: Visit,
    /// The clock through which the asker has the lock's bytes.
    pub known: Clock,
    /// Its sections have waited for bytes that a lazy grant had left out, while others waited for the lock.
    pub wants_bytes: bool,
}

/// A node whose workers want a lock only if it is free.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trier {
    /// Who.
    pub node: NodeId,
    /// Its request.
    pub token_request: TokenRequest,
    /// It has made that request before, for waiters that gave up, and is queued already.
    pub is_queued: bool,
}

/// Asks a node in a lock's queue whether a try must fail.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    /// Whose try.
    pub trier: Trier,
    /// The place of the node that is asked.
    pub visit: Visit,
    /// No place comes before it.
    pub is_first: bool,
}

/// To a lock's home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToLockHome {
    /// Send me the token.
    Acquire(TokenRequest),
    /// Send this node the token if nobody holds the lock or waits for it. From that node, or from one that was
    /// probed for it and has just returned the token.
    Try(Trier),
    /// In answer to a probe: nobody waits here, but the token has yet to come.
    Vacant(Trier),
    /// In answer to a probe: nobody waits here, and the token of that visit has gone on.
    Passed(Visit, Trier),
    /// Save these releases. Answered by [`ToLockUser::Saved`].
    Submit(Arc<ReleaseBatch>),
    /// Tell me when this clock, which another node has submitted, is saved.
    Await(Clock),
    /// Here is the token back.
    Return {
        /// From which visit.
        visit: Visit,
        /// The last release.
        clock: Clock,
        /// As in [`ToLockUser::Token`].
        loose: Clock,
    },
    /// The token of this visit has come, and may stay without a release.
    Keeping(Visit),
    /// At the start of an epoch: a worker of mine is inside a section.
    Holding {
        /// The token's new visit.
        visit: Visit,
        /// The clock since which I can pass the lock's bytes on.
        since: Clock,
    },
    /// Send me the lock's bytes on some pages, which a lazy grant left out.
    Read {
        /// Their block.
        block: Block,
        /// The pages.
        pages: PageSet,
        /// Only what changed after this.
        since: Clock,
        /// Not before this clock is saved.
        through: Clock,
    },
    /// Save these releases, for which nobody waits. Answered by [`ToLockUser::Deposited`], in its own time.
    Deposit {
        /// The releases.
        batch: Arc<ReleaseBatch>,
        /// Their unlock waits for [`ToLockUser::Logged`].
        is_witness: bool,
    },
}

/// To an agent that uses a lock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToLockUser {
    /// The token, from the home or from the node before.
    Token {
        /// What has changed.
        lock_update: LockUpdate,
        /// The last loose release, or zero if that is known to be written back.
        loose: Clock,
        /// Keep it until somebody else asks.
        keep: bool,
        /// The pages that the next section will probably want.
        outlook: Outlook,
    },
    /// Saved bytes that the token, which comes from another node, will not bring.
    CatchUp(LockUpdate),
    /// Pass the token of this visit on when you are done.
    Follow(Visit, Successor),
    /// If a worker of yours holds the lock or waits for it, tell the trier. Otherwise tell the home.
    Probe(Probe),
    /// The answer to a [`ToLockHome::Try`] that failed, with the visit of its token request.
    Busy(Visit),
    /// Every release through this clock is on all copies.
    Saved(Clock),
    /// The answer to [`ToLockHome::Read`].
    Bytes(LockBytes),
    /// Your witness has the release with this clock.
    Witnessed(Clock),
    /// The home, as your witness, has every release through this clock.
    Logged(Clock),
    /// As [`Self::Saved`], but nobody waits for it.
    Deposited(Clock),
    /// From the node that has the token: it comes after a few more turns, so wake your first waiters. This is only a hint.
    Soon,
    /// From the same node, just ahead of the token: what its holders may know of, and is not written back yet.
    Debts(Vec<CarriedDebt>),
}

/// Another lock's loose releases, which a token passes on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CarriedDebt {
    /// That lock.
    pub lock: LockId,
    /// The last of them.
    pub through: Clock,
    /// All the pages that they have changed.
    pub pages: Vec<Extent>,
}

/// What a token's sender knows of the pages that its sections use.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outlook {
    /// Nothing. A home does not know whether sections are large.
    Unknown,
    /// They usually change these, whose bytes may have been written back.
    Usual(SmallVec<[Page; 2]>),
    /// No pages are usual, and the last section was not large.
    Small,
    /// It was, and stored to these.
    Large(PageMap),
}

/// The node that gets a token next.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Successor {
    /// Who.
    pub node: NodeId,
    /// It needs the changes after this clock.
    pub since: Clock,
    /// What the home knows to be saved.
    pub saved: Clock,
    /// The changes through this clock are in their pages, so the token need not carry or name them.
    pub written_back: Clock,
    /// Some node in the queue wants the bytes, so the token brings far more of them than usual.
    pub is_heavy: bool,
}
