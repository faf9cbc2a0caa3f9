//! The messages of a lock.

use crate::NodeId;
use lockclock_memory::{BLOCK_PAGES, Block, Changes, Clock, Page, PageSet};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Counts a node's requests for one lock's token, so that word of an earlier one is recognised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visit(pub u32);

/// A request for a lock's token.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bid {
    /// Which request.
    pub visit: Visit,
    /// The clock through which the asker has the lock's bytes.
    pub known: Clock,
}

/// To a lock's home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToLockHome {
    /// Send me the token.
    Acquire(Bid),
    /// Send this node the token if nobody is using it. From that node, or from one that was probed for it.
    Try(NodeId, Bid),
    /// Save these releases. Answered by [`ToLockUser::Saved`].
    Submit(Arc<Span>),
    /// Tell me when this clock, which another node has submitted, is saved.
    Await(Clock),
    /// Here is the token back, at this clock.
    Return(Visit, Clock),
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
}

/// To an agent that uses a lock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToLockUser {
    /// The token, from the home or from the node before.
    Token {
        /// What has changed.
        news: News,
        /// Keep it until somebody else asks.
        keep: bool,
    },
    /// Saved bytes that the token, which comes from another node, will not bring.
    CatchUp(News),
    /// Pass the token of this visit on when you are done.
    Follow(Visit, Follower),
    /// This node is trying the lock. If the token of this visit is in use tell it so, else return the
    /// token and have the home try again.
    Probe(Visit, NodeId, Bid),
    /// The answer to a [`ToLockHome::Try`] that failed.
    Busy,
    /// Every release through this clock is on all copies.
    Saved(Clock),
    /// The answer to [`ToLockHome::Read`].
    Bytes {
        /// The block.
        block: Block,
        /// The pages asked for.
        pages: PageSet,
        /// Their bytes.
        changes: Changes,
        /// The block's other pages that have changed.
        others: PageSet,
        /// What this answer covers: from the first clock, exclusive, through the second.
        covers: (Clock, Clock),
    },
}

/// The node that gets a token next.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Follower {
    /// Who.
    pub node: NodeId,
    /// It needs the changes after this clock.
    pub since: Clock,
    /// What the home knows to be saved.
    pub saved: Clock,
}

/// Consecutive releases of a lock, merged. They are saved together or not at all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    /// The clock before the first.
    pub after: Clock,
    /// The clock of the last.
    pub through: Clock,
    /// Their bytes, each with the clock of its release.
    pub changes: Changes,
    /// One of them was made while its worker held another lock.
    pub nested: bool,
}

/// What changed under a lock between two clocks, with `since <= saved <= clock`.
///
/// Whatever may be unsaved is in `changes`, whole, so anyone who has the news can get it saved.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct News {
    /// The clock before the first release told of.
    pub since: Clock,
    /// Releases through this one are known to be saved.
    pub saved: Clock,
    /// The last release.
    pub clock: Clock,
    /// The latest value of each byte, with the clock at which it changed.
    pub changes: Changes,
    /// Pages with saved changes that are left out, to be read from the home when they are touched.
    pub lazy: Vec<Extent>,
    /// An unsaved release was made while its worker held another lock.
    pub nested: bool,
}

/// Consecutive pages, some of which changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The first.
    pub first: Page,
    /// How many.
    pub count: u64,
    /// They last changed at this clock or before.
    pub through: Clock,
}

impl Extent {
    /// Unchanged pages that an extent may span, to stay short.
    const LONGEST_GAP: u64 = BLOCK_PAGES;

    /// One page.
    pub(crate) fn of(page: Page, through: Clock) -> Self {
        Self { first: page, count: 1, through }
    }

    fn end(&self) -> u64 {
        self.first.0 + self.count
    }

    /// Fewer and longer extents that cover the same pages.
    pub(crate) fn join(mut extents: Vec<Self>) -> Vec<Self> {
        extents.sort_unstable_by_key(|extent| extent.first);
        extents.dedup_by(|next, joined| {
            let near = next.first.0 <= joined.end() + Self::LONGEST_GAP;
            if near {
                joined.count = joined.end().max(next.end()) - joined.first.0;
                joined.through = joined.through.max(next.through);
            }
            near
        });
        extents
    }

    /// The pages, block by block.
    pub(crate) fn blocks(self) -> impl Iterator<Item = (Block, PageSet)> {
        (self.first.block().0..self.end().div_ceil(BLOCK_PAGES)).map(move |block| {
            let first = self.first.0.max(block * BLOCK_PAGES);
            (Block(block), PageSet::run(Page(first), (self.end() - first).min(BLOCK_PAGES) as u32))
        })
    }
}

impl News {
    /// The most saved bytes that are pushed to an acquirer, for a lock whose sections change `section`.
    /// It will probably want about as many as a section changes, and a fault for them costs a round trip.
    pub(crate) fn push_limit(section: usize) -> usize {
        static K: std::sync::LazyLock<Option<usize>> = std::sync::LazyLock::new(|| std::env::var("PUSH").ok().and_then(|v| v.parse().ok()));
        K.unwrap_or(1024 + 2 * section)
    }

    /// The releases that may be unsaved.
    pub(crate) fn unsaved(&self) -> Span {
        Span {
            after: self.saved,
            through: self.clock,
            changes: self.changes.since(self.saved),
            nested: self.nested,
        }
    }

    /// Leaves out what a node that has everything through `clock` does not need.
    pub(crate) fn trim(&mut self, clock: Clock) {
        self.since = self.since.max(clock.min(self.saved));
        self.changes.forget_through(self.since);
        self.lazy.retain(|extent| extent.through > self.since);
    }

    /// Names the pages of the saved changes instead of carrying them, if they are more than `limit` bytes.
    pub(crate) fn lighten(&mut self, limit: usize) {
        if self.changes.len() - self.changes.len_since(self.saved) > limit {
            let pages =
                self.changes.iter().map(|(page, patch)| Extent::of(page, patch.clock().min(self.saved)));
            self.lazy = Extent::join(pages.chain(self.lazy.drain(..)).collect());
            self.changes.forget_through(self.saved);
        }
    }
}
