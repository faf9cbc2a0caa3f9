//! What nodes say to each other about the writers and readers of pages, where stores are ordered.

use crate::{LockId, WorkerId};
use lockclock_memory::{Page, PageMap};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The pages that a worker wants to have exclusively.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wish {
    /// The one that it needs.
    pub page: Page,
    /// So many more may follow that, as far as they are free.
    pub ahead: u8,
}

impl Wish {
    pub(crate) fn pages(&self) -> Range<Page> {
        self.page..Page(self.page.0 + 1 + u64::from(self.ahead)).min(Page::END)
    }
}

/// Which of two workers that wait for each other's pages may keep its own: the one that has more to lose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    /// How many it has.
    pub pages: u64,
    /// The worker.
    pub worker: WorkerId,
}

/// A wish, as its node passes it on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Want {
    /// The wish.
    pub wish: Wish,
    /// The pages around it that are to be taken from their last writers, unless those have them now.
    pub taken: Range<Page>,
    /// Whose it is.
    pub rank: Rank,
    /// The lock that that worker took last, if it holds any.
    pub lock: Option<LockId>,
}

/// What a node tells the arbiter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToArbiter {
    /// A [`ToWriter::Granted`] will have its page.
    Want(Want),
    /// It has these from an earlier epoch.
    Holding(PageMap),
    /// It gives these up.
    Return(PageMap),
}

/// What the arbiter tells a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToWriter {
    /// It now has these too.
    Granted(PageMap),
    /// Another node waits for one of its pages, unless it has returned that already.
    Recall(Want),
}

/// A node *reserves* a page for another by promising to tell it before any worker reads that page.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reservation {
    /// Reserve what you can of these. This worker's hold follows.
    Ask(WorkerId, PageMap),
    /// The answer, unless it would be empty.
    Made(WorkerId, PageMap),
    /// In a new epoch: these are being changed without your knowledge, so take them as reserved.
    Assumed(PageMap),
    /// A worker is about to read these. It waits for the answer with this number.
    Cancel(u64, PageMap),
    /// That answer must wait for a worker, but all that has been shown there is at its homes.
    Settled(u64),
    /// That answer: all that has been stored there is published.
    Cancelled(u64),
}
