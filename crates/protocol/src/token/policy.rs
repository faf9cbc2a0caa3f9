//! Whether an access is served or gets a token, and how wide that is. No promise depends on the choice.
//!
//! Until a block has had a recall, each token is as wide as it can be, and so is that of a batch. Any other must be earned by a *streak* of requests, for
//! a word or within a page. Each token that is recalled before it has paid doubles the streak that is needed there.

use crate::types::atomic::Atomic;
use crate::types::call::Access;
use crate::wire::Token;
use crate::{Limits, NodeId};
use lockclock_memory::{Address, Page};
use rustc_hash::FxHashMap;

/// The longest streak that a token for writing needs is 2 to this power, and the same for reading.
const MOST_DOUBLINGS: u8 = 8;
const MOST_DOUBLINGS_FOR_READING: u8 = 4;

/// How far a token may reach round its word.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reach {
    Word,
    Page,
    Block,
}

#[derive(smart_default::SmartDefault)]
struct Streak {
    /// Who made the last requests, and how many in a row.
    node: Option<NodeId>,
    requests: u16,
    /// The loads in a row, by any node.
    loads: u16,
    #[default(2)]
    doublings: u8,
}

impl Streak {
    /// Counts a request, and gives what it has earned.
    fn count(&mut self, node: NodeId, access: Access) -> Option<Access> {
        self.requests =
            if self.node.replace(node) == Some(node) { self.requests.saturating_add(1) } else { 1 };
        self.loads = if access == Access::Read { self.loads.saturating_add(1) } else { 0 };
        if self.loads >= 1 << self.doublings.min(MOST_DOUBLINGS_FOR_READING) {
            Some(Access::Read)
        } else {
            (self.requests >= 1 << self.doublings).then_some(Access::Write)
        }
    }

    fn end(&mut self, has_paid: bool) {
        let doublings = if has_paid { 1 } else { (self.doublings + 1).min(MOST_DOUBLINGS) };
        *self = Self { doublings, ..Self::default() };
    }
}

/// What a home remembers of the requests for one block.
#[derive(Default)]
pub(super) struct Policy {
    is_contested: bool,
    words: FxHashMap<Address, Streak>,
    /// Requests for different words of a page. One busy word says nothing of its neighbours.
    pages: FxHashMap<Page, (Option<Address>, Streak)>,
}

impl Policy {
    /// Counts a request, and gives the token that it has earned.
    pub fn count(&mut self, node: NodeId, atomic: &Atomic, limits: &Limits) -> Option<(Reach, Access)> {
        let access = atomic.operation.access();
        if !self.is_contested || atomic.batch.is_some() {
            return Some((Reach::Block, access));
        }
        if self.words.len() >= limits.streaks_per_block {
            self.words.clear();
        }
        let word = self.words.entry(atomic.address).or_default().count(node, access);
        let (last, streak) = self.pages.entry(atomic.address.page()).or_default();
        let is_same = last.replace(atomic.address) == Some(atomic.address) && streak.node == Some(node);
        let page = if is_same { None } else { streak.count(node, access) };
        // The loads of many nodes, all of one word, are no sweep either.
        let page = page.filter(|_| word.is_none());
        page.map(|access| (Reach::Page, access)).or(word.map(|access| (Reach::Word, access)))
    }

    pub fn note_conflict(&mut self) {
        self.is_contested = true;
    }

    pub fn note_return(&mut self, token: &Token, reach: Reach, has_paid: bool) {
        let start = token.range.start;
        match reach {
            Reach::Word => self.words.entry(start).or_default().end(has_paid),
            // It has covered a word of another node's, however much it was used.
            Reach::Page => self.pages.entry(start.page()).or_default().1.end(false),
            Reach::Block => {}
        }
    }
}
