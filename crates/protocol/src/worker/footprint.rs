//! The pages that a worker may have written.
//!
//! If no other worker has known of a block of the heap, the rest of it is still zero everywhere. So using it again, or
//! clearing it, need not cost its size.

use super::Worker;
use crate::types::call::Memory;
use lockclock_memory::{Block, Page, PageSet, runs};
use rustc_hash::FxHashMap;
use std::ops::Range;

/// The pages that have been open, or whose copies have been found changed. While it is not kept, every page counts.
#[derive(Default)]
pub(super) struct Footprint(Option<FxHashMap<Block, PageSet>>);

impl Footprint {
    pub fn add(&mut self, pages: Range<Page>) {
        let Some(blocks) = &mut self.0 else { return };
        Block::covering(pages).for_each(|(block, pages)| *blocks.entry(block).or_default() |= pages);
    }

    fn in_block(&self, block: Block) -> PageSet {
        self.0.as_ref().map_or(PageSet::ALL, |blocks| blocks.get(&block).copied().unwrap_or_default())
    }
}

impl Worker {
    /// It only grows, so with `--cache` it is never kept.
    pub(super) fn keep_footprint(&mut self, memory: &mut impl Memory) {
        if !self.has_cache_limit {
            self.close(memory);
            self.footprint.0.get_or_insert_default();
        }
    }

    /// The runs of these pages that the worker may have written since it began to keep its footprint.
    pub fn footprint(&self, pages: Range<Page>) -> Vec<Range<Page>> {
        let written = |block| self.footprint.in_block(block) | self.copies.in_block(block);
        runs(Block::covering(pages).flat_map(|(block, pages)| block.pages(pages & written(block)))).collect()
    }
}
