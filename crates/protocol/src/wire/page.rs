//! The messages of a block of pages.

use super::RequestId;
use crate::{LockId, NodeId};
use lockclock_memory::{Clock, EncodedDiff, Excerpts, Page, PageSet, Stamp};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// To a block's home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToPageHome {
    /// Send me these pages, and tell me when they next change.
    Fetch {
        /// The pages that a worker waits for. Owned ones are recalled, unless they can be borrowed.
        need: PageSet,
        /// Pages read ahead. Owned ones that cannot be borrowed are left out, unless a needed one is recalled too.
        ahead: PageSet,
        /// The versions that I have of some of them.
        have: Vec<(Page, Clock)>,
        /// Those that I will take from their owners.
        borrowing: Option<Borrowing>,
    },
    /// Keep these unlocked writes. The acknowledgement offers pages that may now be claimed.
    Publish(RequestId, Arc<EncodedDiff>),
    /// Keep these bytes of saved releases. Answered by [`ToPageUser::WrittenBack`].
    /// The nodes named probably have these bytes.
    WriteBack(Arc<EncodedDiff>, Vec<(NodeId, Origin)>),
    /// Make me the owner of these pages. Answered by [`ToPageUser::Claimed`], and then acknowledged.
    Claim(RequestId, Claim),
    /// The answer to [`ToPageUser::Yield`].
    Yielded {
        /// What was asked.
        transfer: Transfer,
        /// The pages given up.
        given: PageSet,
        /// Who had borrowed them.
        borrowers: Vec<(NodeId, PageSet)>,
    },
    /// Take these pages back.
    Surrender(RequestId, Arc<Surrender>),
    /// These are all the pages that my workers may still read or write without asking you, or have unsent
    /// bytes on. It goes to a new primary.
    Using(PageSet),
    /// I keep nothing more of the block, and want no notices.
    Forgotten,
    /// I have had a notice.
    Noticed {
        /// Which.
        notice_batch: u64,
    },
    /// A write to these scratch pages is about to be saved. Recall them, let nobody own them again, and acknowledge that.
    Pin(RequestId, PageSet),
}

/// To a node that uses a block. It is from the block's home, unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToPageUser {
    /// The answer to [`ToPageHome::Fetch`], for the pages that were not passed on to their owners.
    Fetched(Fetched),
    /// The other answer to it: a page that was needed has died with its owner.
    Lost {
        /// The pages asked for. None is given.
        asked: PageSet,
        /// The page.
        page: Page,
        /// Who kept it.
        owner: NodeId,
    },
    /// These pages have changed. There will be no more word of them until they are fetched again.
    WriteNotice {
        /// For the acknowledgement.
        notice_batch: u64,
        /// The pages.
        pages: PageSet,
        /// For some of them, all that the change consists of. Word of those goes on, so whoever has the bytes may keep them.
        origins: Vec<Origin>,
    },
    /// From the home: the request is on all copies, and every other node that had its pages has had a notice.
    /// From a borrower: it has the update, and wants only notices of these pages from now on.
    Acknowledged(RequestId, PageSet),
    /// The same for a write-back.
    WrittenBack,
    /// The answer to [`ToPageHome::Claim`].
    Claimed(Claimed),
    /// Surrender these pages.
    Recall(PageSet),
    /// Give pages up to a node that has borrowed them.
    Yield(Transfer),
    /// Lend pages to this node.
    Lend(NodeId, Borrowing),
    /// From their owner: pass these pages on to this node.
    Relay(NodeId, PageSet),
    /// From their owner, or from another borrower.
    Lent(Lent),
    /// From their owner: borrowed pages have changed.
    Update(Update),
}

/// A lock's bytes on a page, through a clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The page.
    pub page: Page,
    /// The lock.
    pub lock: LockId,
    /// The clock.
    pub clock: Clock,
}

/// Homed pages, for a node that has fetched them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetched {
    /// The pages that this answers for.
    pub asked: PageSet,
    /// Those of them that it brings up to date.
    pub given: PageSet,
    /// The block's version.
    pub version: Clock,
    /// What the asker lacked.
    pub changes: EncodedDiff,
}

/// A wish to read pages that another node owns.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Borrowing {
    /// The pages.
    pub pages: PageSet,
    /// Those whose changes are to be sent, and not only told of.
    pub subscribed: PageSet,
    /// The owner must send them itself.
    pub is_direct: bool,
}

/// Owned pages, for a node that has fetched them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lent {
    /// The pages that this answers for.
    pub asked: PageSet,
    /// Those of them that it brings. The others must be asked for again.
    pub given: PageSet,
    /// Who will tell of their changes.
    pub owner: NodeId,
    /// Their bytes, but for zeroes.
    pub contents: Excerpts,
    /// Later than the stamps that those bytes will get if they go home.
    pub time: Stamp,
}

/// An owner's changes to pages that it has lent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Update {
    /// For the acknowledgement.
    pub id: RequestId,
    /// The new bytes of the pages that the borrower subscribes to.
    pub contents: Excerpts,
    /// The others that have changed, whose loan ends.
    pub stale: PageSet,
}

/// A wish to own pages.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// The pages.
    pub pages: PageSet,
    /// The node that they are borrowed from, unless they are homed.
    pub from: Option<NodeId>,
    /// Of homed pages: the claimant writes their whole block, so it need not have published them first. Of borrowed
    /// ones: it has not yielded any of the block for some barriers, so their earlier moves do not count.
    pub is_reclaim: bool,
}

/// What a claim has been granted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claimed {
    /// The claim.
    pub id: RequestId,
    /// The pages.
    pub pages: PageSet,
    /// Those that no other node has ever had.
    pub private: PageSet,
    /// As in [`Lent`].
    pub time: Stamp,
}

/// A claim on borrowed pages, on its way through their owner.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    /// Who claims them.
    pub heir: NodeId,
    /// Its request.
    pub id: RequestId,
    /// The pages.
    pub pages: PageSet,
}

/// Owned pages on their way back to their home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Surrender {
    /// The pages given up.
    pub pages: PageSet,
    /// Those that may have changed. The node never took the others up.
    pub changed: PageSet,
    /// The bytes of the changed ones, but for zeroes.
    pub contents: Excerpts,
    /// Who has borrowed some.
    pub borrowers: Vec<(NodeId, PageSet)>,
}
