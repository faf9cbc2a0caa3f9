//! Pages: each node's image of them, their homes, and the write-back of what was written under locks.
//!
//! A page is in one of two regimes. An *owned* page is written by one node only, which keeps it, lends plain copies to
//! readers, and needs no twin while it has none. Any other page is *homed*: its block's `home` keeps it, and merges the
//! stamped diffs of any number of writers. Every node is a `user` of both kinds.

pub(crate) mod home;
mod user;
pub(crate) mod write_back;

pub(crate) use user::{ENTRIES_SHARE, Fault, Need, Occasion, PageEvent, PageUser};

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
