//! The pages' part in a sweep: the blocks that hold no page, and their gaps.

use super::PageUser;
use super::block::{CachedBlock, Gap};
use crate::LockId;
use crate::context::Context;
use crate::wire::ToPageHome;
use lockclock_memory::{Block, Clock, PageSet};
use std::collections::BTreeMap;

/// One part in this many of `--cache` is for entries.
pub const ENTRIES_SHARE: u64 = 8;

impl PageUser {
    /// How many blocks it has an entry for.
    pub fn entries(&self) -> usize {
        self.blocks.len()
    }

    /// The bytes that are not charged as pages. A table may be half empty.
    pub fn entries_cost(&self) -> usize {
        let own =
            |cached: &CachedBlock| if cached.is_queued { 0 } else { 2 * size_of::<(Block, CachedBlock)>() };
        self.blocks
            .values()
            .map(|cached| own(cached) + cached.bound.cost() + cached.gaps.len() * size_of::<Gap>())
            .sum()
    }

    /// The locks that have gaps, each with the clock that those reach.
    pub fn gaps(&self) -> BTreeMap<LockId, Clock> {
        let mut locks = BTreeMap::new();
        for gap in self.blocks.values().flat_map(|cached| &cached.gaps) {
            let through = locks.entry(gap.lock).or_default();
            *through = gap.through.max(*through);
        }
        locks
    }

    /// Forgets a block's gap for a lock that is written back through this clock, if it reaches no further.
    pub fn forget_gap(&mut self, block: Block, lock: LockId, written_back: Clock) {
        if let Some(cached) = self.blocks.get_mut(&block) {
            cached
                .gaps
                .retain(|gap| gap.lock != lock || gap.through > written_back || !gap.reading.is_empty());
        }
    }

    /// Forgets the gaps whose bytes are now in their pages, and the blocks of which nothing is then left.
    pub fn forget(&mut self, written_back: impl Fn(LockId) -> Clock, cx: &mut Context) {
        let bare = self.blocks.extract_if(|_, cached| {
            planted::bug!(GapForgottenDirty
                => cached.gaps.retain(|gap| written_back(gap.lock) == Clock::ZERO || !gap.reading.is_empty()));
            cached.gaps.retain(|gap| gap.through > written_back(gap.lock) || !gap.reading.is_empty());
            cached.is_bare()
        });
        for (block, mut cached) in bare {
            self.bindings.forget(block, &mut cached.bound, PageSet::ALL);
            cx.counters.blocks_forgotten += 1;
            if cached.listed {
                cx.tell_page_home(block, ToPageHome::Forgotten);
            }
        }
        self.accounts.retain_blocks(|block| self.blocks.contains_key(block));
    }
}
