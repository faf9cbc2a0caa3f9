//! What every other module speaks of: ids, the job and its limits, the view, and the calls that a program makes.

pub mod bias;
pub mod binding;
pub mod byte_set;
pub mod call;
pub mod cell;
pub mod crews;
pub(crate) mod habit;
pub mod heap;
pub(crate) mod ids;
pub mod job;
pub mod labels;
pub(crate) mod limits;
pub(crate) mod nest;
pub(crate) mod news;
mod node_ids;
pub mod race;
pub mod racks;
pub(crate) mod shared;
pub mod view;

use lockclock_memory::{Block, Page, PageMap, PageSet};
use rustc_hash::FxHashMap;
use std::ops::Range;

/// The blocks that a table has within some ranges, in order, each with its part of them. It visits no more blocks than
/// the table has, however vast the ranges.
pub(crate) fn blocks_within<T>(table: &FxHashMap<Block, T>, ranges: &[Range<Page>]) -> Vec<(Block, PageSet)> {
    let mut found = PageMap::default();
    for range in ranges {
        if range.end.block().0 - range.start.block().0 < table.len() as u64 {
            found.add(Block::covering(range.clone()).filter(|(block, _)| table.contains_key(block)));
        } else {
            found.add(table.keys().map(|&block| (block, block.part_of(range))));
        }
    }
    found.blocks().collect()
}
