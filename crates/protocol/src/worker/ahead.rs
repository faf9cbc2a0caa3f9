//! Sends large unlocked writes ahead of the publication that completes them, a block at a time and unanswered.
//!
//! At a barrier, the node so passes one block on while the worker compares the next. And a run of blocks that
//! the program has left behind goes while it computes. A stencil shows that by reaching its exclusive pages, so
//! each barrier closes the first of those after each run, as a *tripwire*.
//!
//! Why it is safe. Others may see an unlocked write at any time after it is made. The worker keeps what it has
//! sent early, and treats it as unpublished in every other way. The publication waits for it with the rest.

use super::Worker;
use super::frames::Closing;
use super::plan::Step;
use crate::types::call::Memory;
use crate::wire::request::Request;
use lockclock_memory::{BLOCK_PAGES, Block};
use std::collections::BTreeSet;
use std::ops::Range;

/// Every block.
pub(super) const EVERYWHERE: Range<Block> = Block(0)..Block(u64::MAX / BLOCK_PAGES);

#[derive(Default)]
pub(super) struct Ahead {
    /// Pages sent since the last publication.
    pages: usize,
    /// The blocks that have been taken as finished since then.
    early: BTreeSet<Block>,
    /// Those that the program once came back to. They wait for the barrier from now on.
    revisited: BTreeSet<Block>,
}

impl Ahead {
    /// A publication ends. Tells whether any of it went ahead.
    pub fn finish(&mut self) -> bool {
        self.early.clear();
        std::mem::take(&mut self.pages) > 0
    }
}

impl Worker {
    /// The program, holding no lock, has reached the exclusive pages of `block`.
    pub(super) fn leave_behind(&mut self, block: Block) {
        for block in (0..block.0).rev().map(Block) {
            if !self.is_bulky(block)
                || self.ahead.revisited.contains(&block)
                || !self.ahead.early.insert(block)
            {
                break;
            }
            self.steps.push_front(Step::Forward { block, early: true });
        }
    }

    /// Plans the comparing of all open pages at a barrier. What the node can start on comes first.
    pub(super) fn close_bulk_first(&mut self, memory: &impl Memory) {
        let mut bulky = Vec::new();
        let mut rest = EVERYWHERE;
        while let Some(block) = self.first_bulky(rest.start) {
            self.steps.push_front(Step::CloseIdle(rest.start..block));
            bulky.push(block);
            rest.start = block.next();
        }
        self.steps.push_front(Step::CloseIdle(rest));
        bulky.sort_by_cached_key(|&block| {
            self.writes.unsent(block).is_empty() && !self.frames.seems_changed(block, memory)
        });
        bulky
            .into_iter()
            .rev()
            .for_each(|block| self.steps.push_front(Step::Forward { block, early: false }));
    }

    /// Compares a block's open pages, and sends its changes if they are many.
    pub(super) fn forward(&mut self, block: Block, early: bool, memory: &mut impl Memory) {
        self.close_within(block..block.next(), Closing::Idle, memory);
        if !early && !self.ahead.revisited.contains(&block) {
            self.frames.lay_tripwire(block.next(), memory);
        }
        let pages = self.writes.unsent(block).len();
        if pages < self.limits.bulk_pages || self.ahead.pages + pages > self.limits.ahead_pages {
            return;
        }
        self.ahead.pages += pages;
        self.requests.push_back(Request::Ahead(block, self.writes.pack_unsent(block)));
        if !early {
            self.writes.forget(block);
            self.ahead.revisited.extend(self.ahead.early.get(&block));
        }
    }

    /// Whether many of a block's pages are open or have unsent bytes.
    fn is_bulky(&self, block: Block) -> bool {
        (self.frames.opened(block) | self.writes.unsent(block)).len() >= self.limits.bulk_pages
    }

    fn first_bulky(&self, from: Block) -> Option<Block> {
        let first = |from| {
            [self.frames.first_open(from), self.writes.first_unpublished(from)].into_iter().flatten().min()
        };
        std::iter::successors(first(from), |block| first(block.next())).find(|&block| self.is_bulky(block))
    }
}
