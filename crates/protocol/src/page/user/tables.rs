//! Tables: large arrays that their owner keeps rewriting, and that many nodes read, as the model of an inversion is.
//!
//! Diffs would leave the owner once for each subscriber. So it sends notices instead. The subscribers then fetch the pages again at once,
//! and each passes them on to the next.
//!
//! Why it is safe. A sharer may always be given notice in place of a diff. A table has no other writer, so a sharer that has answered all
//! its updates has just what the owner would lend. Later updates go to the new reader too, and [overtake](super::borrow) its loan.

use super::PageUser;
use super::state::State::Owned;
use crate::context::Context;
use lockclock_memory::{Block, PageDiff, PageSet};

impl PageUser {
    /// Ends the subscriptions to those of a block's `changed` pages that are part of a table. They must have twins.
    pub(super) fn find_table(&mut self, block: Block, changed: PageSet, cx: &mut Context) {
        let (readers, distance) = (cx.job.limits.table_readers, cx.job.limits.table_blocks);
        let popular = |block| {
            let ownership = &self.blocks.get(&block)?.ownership;
            let pages = ownership.sharers.subscribed_by(readers) & !ownership.sharers.writable();
            Some((pages, ownership.table))
        };
        let cached = &self.blocks[&block];
        let pages = changed & cached.states[Owned] & popular(block).unwrap_or_default().0;
        let is_part =
            |number| popular(Block(number)).is_some_and(|(pages, table)| !(pages | table).is_empty());
        let is_table = block.pages(pages).next().is_some_and(|sample| {
            let twin = cached.twins.get(sample).expect("it has been compared");
            (is_part(block.0.saturating_sub(distance)) || is_part(block.0 + distance))
                && PageDiff::len_of_diff(twin, &cx.image.busy_page(sample)) >= cx.job.limits.table_bytes
        });
        let (table, ownership) =
            (if is_table { pages } else { PageSet::NONE }, &mut self.block(block).ownership);
        ownership.table = (ownership.table & !changed) | table;
        ownership.sharers.end_subscriptions(table);
    }
}
