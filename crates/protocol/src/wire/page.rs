//! The messages of a block of pages.

use super::request::Surrender;
use super::{Owner, RequestId};
use crate::{LockId, WorkerId};
use lockclock_memory::{Clock, EncodedDiff, Page, PageSet};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// To a block's home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToPageHome {
    /// Send me these pages, and tell me when they next change.
    Fetch {
        /// The pages that a worker waits for. They are recalled if they are exclusive.
        need: PageSet,
        /// Pages read ahead. Exclusive ones are left out, unless they are recalled with a needed one.
        ahead: PageSet,
        /// The versions that I have of some of them.
        have: Vec<(Page, Clock)>,
    },
    /// Keep these unlocked writes. Answered by [`ToPageUser::Published`].
    Publish(RequestId, Arc<EncodedDiff>),
    /// Take these pages as published, though the stores to them changed nothing. Answered alike.
    Silent(RequestId, PageSet),
    /// Keep these bytes of saved releases. Answered by [`ToPageUser::WrittenBack`].
    /// Each lock named wants the page beside it delegated to it, or does not.
    WriteBack(Arc<EncodedDiff>, Vec<(Page, LockId, bool)>),
    /// This lock writes this page. If it asks, and no other lock does, answer [`ToPageUser::Delegable`].
    Written {
        /// The page.
        page: Page,
        /// The lock.
        lock: LockId,
        /// Whether it asks.
        asks: bool,
    },
    /// Make these pages exclusive to a worker. Answered by [`ToPageUser::Claimed`].
    Claim(RequestId, WorkerId, PageSet),
    /// Take them back. Answered by [`super::Message::Done`].
    Surrender(RequestId, WorkerId, Arc<Surrender>),
    /// The worker whose pages were recalled is dead.
    Lost(WorkerId, PageSet),
    /// These are all the pages that my workers may still read or write without asking you, or have unsent
    /// bytes on. It answers [`ToPageUser::Inquiry`], and goes unasked to a new primary.
    Using(PageSet),
    /// The same from a node that keeps nothing more of the block, and wants no notices.
    Forgotten(PageSet),
    /// I have had a notice.
    Noticed {
        /// Which.
        notice_batch: u64,
    },
}

/// To a node that uses a block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToPageUser {
    /// The answer to [`ToPageHome::Fetch`].
    Fetched {
        /// The pages asked for.
        asked: PageSet,
        /// Those of them that this brings up to date.
        given: PageSet,
        /// The block's version.
        version: Clock,
        /// What the asker lacked.
        changes: EncodedDiff,
        /// Those that are delegated to a lock, which may have newer bytes.
        delegates: Vec<(Page, LockId)>,
    },
    /// The other answer to it: a page that was needed has died with its owner.
    Lost {
        /// The pages asked for. None is given.
        asked: PageSet,
        /// The page.
        page: Page,
        /// Who kept it.
        owner: Owner,
    },
    /// These pages have changed. There will be no more word of them until they are fetched again.
    WriteNotice {
        /// For the acknowledgement.
        notice_batch: u64,
        /// The pages.
        pages: PageSet,
    },
    /// The writes are on all copies, and every other node that caches them has had a notice.
    Published {
        /// The pending request.
        request_id: RequestId,
        /// Pages that only this node has used for a while, which it may claim.
        offer: PageSet,
        /// Pages that another node had.
        shared: PageSet,
    },
    /// The same for a write-back, with the delegations granted.
    WrittenBack(Vec<(Page, LockId)>),
    /// This lock may have its page delegated to it, or keep it.
    Delegable(LockId),
    /// Pages that you once fetched could become exclusive. Answered by [`ToPageHome::Using`].
    Inquiry,
    /// The pages granted to a claim.
    Claimed(RequestId, PageSet),
    /// Have this worker surrender these pages.
    Recall(WorkerId, PageSet),
}
