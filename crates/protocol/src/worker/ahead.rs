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
use crate::call::Memory;
use crate::request::{AHEAD_PAGES, BULK_PAGES, Request};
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
        let mut first = block;
        while let Some(before) = first.0.checked_sub(1).map(Block)
            && (self.frames.opened(before) | self.writes.unsent(before)).len() >= BULK_PAGES
            && !self.ahead.revisited.contains(&before)
            && self.ahead.early.insert(before)
        {
            first = before;
        }
        if first < block {
            self.steps.push_front(Step::Sweep { blocks: first..block, early: true });
        }
    }

    /// Compares the open pages of these blocks, as far as the first block with many, and sends that one's changes.
    pub(super) fn sweep(&mut self, blocks: Range<Block>, early: bool, memory: &mut impl Memory) {
        let Some(block) = self.first_in_bulk(&blocks) else {
            return self.close_within(blocks, Closing::Idle, memory);
        };
        self.close_within(blocks.start..block.next(), Closing::Idle, memory);
        self.steps.push_front(Step::Sweep { blocks: block.next()..blocks.end, early });
        if !early && !self.ahead.revisited.contains(&block) {
            self.frames.lay_tripwire(block.next(), memory);
        }
        let pages = self.writes.unsent(block).len();
        if pages < BULK_PAGES || self.ahead.pages + pages > AHEAD_PAGES {
            return;
        }
        if !early && self.ahead.early.contains(&block) {
            self.ahead.revisited.insert(block);
        }
        self.ahead.pages += pages;
        self.requests.push_back(Request::Ahead(block, self.writes.pack_unsent(block)));
        if !early {
            self.writes.forget(block);
        }
    }

    /// The first of these blocks in which many pages are open or have unsent bytes.
    fn first_in_bulk(&self, blocks: &Range<Block>) -> Option<Block> {
        let mut from = blocks.start;
        loop {
            let next = [self.frames.first_open(from), self.writes.first_unpublished(from)];
            let block = next.into_iter().flatten().min().filter(|block| blocks.contains(block))?;
            if (self.frames.opened(block) | self.writes.unsent(block)).len() >= BULK_PAGES {
                return Some(block);
            }
            from = block.next();
        }
    }
}
