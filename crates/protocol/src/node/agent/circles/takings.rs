//! What a circle's members have written. The bytes are in the node's pages, and are known there by their stamps.
//!
//! Each step leaves a few bytes of the steps before it, so a page would soon have a layer for every meeting, and
//! merging and sending would cost as many times more. So a page's layers are united, under the latest of their stamps.
//!
//! Why it is safe. That is done only when a meeting is complete, so the node has all that the members wrote before
//! that stamp. Whoever writes those bytes again must first be shown the page, and so is stamped later still.

use crate::WorkerId;
use crate::context::Context;
use crate::page::cache::Cache;
use lockclock_memory::{Block, Changes, Page, PageSet, Stamp};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;

/// The pages of one block that this node's members have written, and those that others have.
#[derive(Default)]
struct Written {
    own: PageSet,
    foreign: PageSet,
}

#[derive(Default)]
pub(super) struct Takings {
    blocks: BTreeMap<Block, Written>,
    stamps: FxHashSet<Stamp>,
    oldest: Option<Stamp>,
    /// The pages brought to the meeting in progress.
    fresh: Vec<Page>,
}

impl Takings {
    pub fn oldest(&self) -> Option<Stamp> {
        self.oldest
    }

    /// Merges an arrival's writes, which stay in the cache until [`Self::release`]. Their `writer` is a local one.
    pub fn add(&mut self, changes: &Changes, writer: Option<WorkerId>, cache: &mut Cache, cx: &mut Context) {
        for (page, diff) in changes.iter() {
            let written = self.blocks.entry(page.block()).or_insert_with(|| {
                cache.begin_publishing(page.block());
                Written::default()
            });
            *if writer.is_some() { &mut written.own } else { &mut written.foreign } |= PageSet::of(page);
            self.stamps.extend(diff.stamps());
            self.fresh.push(page);
        }
        self.oldest = self.oldest.into_iter().chain(changes.oldest()).min();
        cache.merge(changes, None, writer, cx);
    }

    pub fn complete_meeting(&mut self, cache: &mut Cache, cx: &Context) {
        for page in self.fresh.drain(..) {
            if let Some(bytes) =
                cache.bytes_mut(page).filter(|bytes| bytes.layers() > cx.job.limits.circle_layers)
            {
                bytes.unite(|stamp| self.stamps.contains(&stamp));
            }
        }
    }

    /// The other nodes cannot be relied on to publish what they brought.
    pub fn adopt_foreign(&mut self) {
        planted::bug!(OrphansLeft => return);
        self.blocks.values_mut().for_each(|written| written.own |= written.foreign);
    }

    /// What this node must publish, for each block.
    pub fn own(&self, cache: &mut Cache) -> Vec<(Block, Changes)> {
        let mut taken =
            |page| Some((page, cache.bytes_mut(page)?.stamped(|stamp| self.stamps.contains(&stamp))));
        let changes = |(&block, written): (&Block, &Written)| {
            (block, block.pages(written.own).filter_map(&mut taken).collect::<Changes>())
        };
        self.blocks.iter().map(changes).filter(|(_, changes)| !changes.is_empty()).collect()
    }

    /// All of it is at home.
    pub fn release(&self, cache: &mut Cache, cx: &Context) {
        for (&block, written) in &self.blocks {
            cache.end_publishing(block);
            cache.drop_unwanted(block, written.foreign, cx);
        }
    }
}
