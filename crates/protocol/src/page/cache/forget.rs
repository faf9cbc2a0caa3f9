//! The cache's part in a sweep (`agent::sweep`): the cached blocks that hold no page, and their gaps.

use super::Cache;
use super::cached_block::{CachedBlock, Gap};
use crate::LockId;
use crate::context::Context;
use crate::wire::ToPageHome;
use lockclock_memory::{Block, Clock};
use std::collections::BTreeMap;

/// One part in this many of `--cache` is for entries.
pub const ENTRIES_SHARE: u64 = 8;

impl Cache {
    /// How many blocks it has an entry for.
    pub fn entries(&self) -> usize {
        self.cached_blocks.len()
    }

    /// The bytes that are not charged as pages. A table may be half empty.
    pub fn entries_cost(&self) -> usize {
        let own = |cached_block: &CachedBlock| {
            if cached_block.charge == 0 { 2 * size_of::<(Block, CachedBlock)>() } else { 0 }
        };
        let cached_blocks = self
            .cached_blocks
            .values()
            .map(|cached_block| own(cached_block) + cached_block.gaps.len() * size_of::<Gap>());
        cached_blocks.sum::<usize>() + self.pending_invalidations.cost()
    }

    /// The locks that have gaps, each with the clock that those reach.
    pub fn gaps(&self) -> BTreeMap<LockId, Clock> {
        let mut locks = BTreeMap::new();
        for gap in self.cached_blocks.values().flat_map(|cached_block| &cached_block.gaps) {
            let through = locks.entry(gap.lock).or_default();
            *through = gap.through.max(*through);
        }
        locks
    }

    /// Forgets the gaps whose bytes are now in their pages, and the blocks of which nothing is then left.
    pub fn forget(&mut self, written_back: impl Fn(LockId) -> Clock, cx: &mut Context) {
        if !cx.outlives_workers() {
            self.pending_invalidations.forget_discarded();
        }
        let bare = self.cached_blocks.extract_if(|_, cached_block| {
            planted::bug!(GapForgottenDirty
                => cached_block.gaps.retain(|gap| written_back(gap.lock) == Clock::ZERO || !gap.reading.is_empty()));
            cached_block.gaps.retain(|gap| gap.through > written_back(gap.lock) || !gap.reading.is_empty());
            cached_block.is_bare()
        });
        for (block, is_listed) in
            bare.map(|(block, cached_block)| (block, cached_block.listed)).collect::<Vec<_>>()
        {
            cx.counters.blocks_forgotten += 1;
            if is_listed {
                cx.tell_page_home(block, ToPageHome::Forgotten(self.in_use(block)));
            }
        }
    }
}
