//! Unlocked writes to homed pages that the node has found and stamped, and not yet sent to their homes.

use crate::LockId;
use lockclock_memory::{Block, Changes, EncodedDiff, Page, PageDiff, PageSet, Stamp};
use std::collections::BTreeMap;

#[derive(Default)]
struct Bytes {
    diff: PageDiff,
    /// How far each lock has already carried them.
    carried: BTreeMap<LockId, Stamp>,
}

#[derive(Default)]
pub(super) struct Unpublished(BTreeMap<Page, Bytes>);

impl Unpublished {
    pub fn add(&mut self, page: Page, diff: PageDiff) {
        match self.0.get_mut(&page) {
            Some(bytes) => _ = bytes.diff.merge(&diff),
            None => _ = self.0.insert(page, Bytes { diff, carried: BTreeMap::new() }),
        }
    }

    pub fn pages(&self, block: Block) -> PageSet {
        self.0.range(block.start()..block.next().start()).map(|(&page, _)| page).collect()
    }

    pub fn blocks(&self) -> impl Iterator<Item = Block> {
        let first = |from: Block| self.0.range(from.start()..).next().map(|(page, _)| page.block());
        std::iter::successors(first(Block(0)), move |block| first(block.next()))
    }

    /// Takes a block's bytes, with the earliest of their stamps.
    pub fn take(&mut self, block: Block) -> Option<(EncodedDiff, Stamp)> {
        let taken: Vec<_> = self.0.extract_if(block.start()..block.next().start(), |_, _| true).collect();
        let oldest = taken.iter().filter_map(|(_, bytes)| bytes.diff.oldest()).min()?;
        Some((EncodedDiff::of(taken.iter().map(|(page, bytes)| (*page, &bytes.diff))), oldest))
    }

    pub fn remove(&mut self, block: Block, pages: PageSet) {
        block.pages(pages & self.pages(block)).for_each(|page| _ = self.0.remove(&page));
    }

    /// Adds to a release of `lock` what that lock has not yet carried of a page.
    pub fn carry(&mut self, page: Page, lock: LockId, release: &mut Changes) {
        if let Some(bytes) = self.0.get_mut(&page) {
            let carried = bytes.carried.insert(lock, bytes.diff.latest()).unwrap_or_default();
            release.absorb(page, bytes.diff.stamped_after(carried));
        }
    }

    pub fn oldest(&self) -> Option<Stamp> {
        self.0.values().filter_map(|bytes| bytes.diff.oldest()).min()
    }
}
