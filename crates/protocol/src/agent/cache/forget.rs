//! The cache's part in a sweep (`agent::sweep`): the shelves that hold no page, and their gaps.

use super::Cache;
use super::shelf::{Gap, Shelf};
use crate::LockId;
use crate::context::Context;
use crate::message::ToPageHome;
use lockclock_memory::{Block, Clock};
use std::collections::BTreeMap;

/// One part in this many of `--cache` is for entries.
pub const ENTRIES_SHARE: u64 = 8;

impl Cache {
    /// How many blocks it has an entry for.
    pub fn entries(&self) -> usize {
        self.shelves.len()
    }

    /// The bytes that are not charged as pages. A table may be half empty.
    pub fn entries_cost(&self) -> usize {
        let own = |shelf: &Shelf| if shelf.charge == 0 { 2 * size_of::<(Block, Shelf)>() } else { 0 };
        let shelves = self.shelves.values().map(|shelf| own(shelf) + shelf.gaps.len() * size_of::<Gap>());
        shelves.sum::<usize>() + self.arrears.cost()
    }

    /// The locks that have gaps, each with the clock that those reach.
    pub fn gaps(&self) -> BTreeMap<LockId, Clock> {
        let mut locks = BTreeMap::new();
        for gap in self.shelves.values().flat_map(|shelf| &shelf.gaps) {
            let through = locks.entry(gap.lock).or_default();
            *through = gap.through.max(*through);
        }
        locks
    }

    /// Forgets the gaps whose bytes are now in their pages, and the blocks of which nothing is then left.
    pub fn forget(&mut self, folded: impl Fn(LockId) -> Clock, cx: &mut Context) {
        if !cx.outlives_workers() {
            self.arrears.forget_discarded();
        }
        let bare = self.shelves.extract_if(|_, shelf| {
            shelf.gaps.retain(|gap| gap.through > folded(gap.lock) || !gap.reading.is_empty());
            shelf.is_bare()
        });
        for (block, is_listed) in bare.map(|(block, shelf)| (block, shelf.listed)).collect::<Vec<_>>() {
            cx.counters.blocks_forgotten += 1;
            if is_listed {
                cx.tell_page_home(block, ToPageHome::Forgotten(self.in_use(block)));
            }
        }
    }
}
