//! Unlocked writes to homed pages that the node has found and stamped, and not yet sent to their homes.

use crate::LockId;
use crate::wire::Seen;
use lockclock_memory::{Block, Changes, EncodedDiff, Page, PageDiff, PageSet, Stamp};
use std::collections::BTreeMap;

struct Bytes {
    diff: PageDiff,
    /// How far each lock has already carried them.
    carried: BTreeMap<LockId, Stamp>,
    /// The latest stamp that they were written over. It is unknown once a section may have written over them in turn, since its
    /// bytes could reach their home first.
    seen: Option<Stamp>,
}

#[derive(Default)]
pub(super) struct Unpublished(BTreeMap<Page, Bytes>);

fn later(one: Option<Stamp>, other: Option<Stamp>) -> Option<Stamp> {
    Some(one?.max(other?))
}

impl Unpublished {
    pub fn add(&mut self, page: Page, diff: PageDiff, seen: Option<Stamp>) {
        match self.0.get_mut(&page) {
            Some(bytes) => {
                bytes.diff.merge(&diff);
                bytes.seen = later(bytes.seen, seen);
            }
            None => _ = self.0.insert(page, Bytes { diff, carried: BTreeMap::new(), seen }),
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
    pub fn take(&mut self, block: Block) -> Option<(EncodedDiff, Stamp, Seen)> {
        let taken: Vec<_> = self.0.extract_if(block.start()..block.next().start(), |_, _| true).collect();
        let oldest = taken.iter().filter_map(|(_, bytes)| bytes.diff.oldest()).min()?;
        let diff = EncodedDiff::of(taken.iter().map(|(page, bytes)| (*page, &bytes.diff)));
        let seen = Seen::new(taken.iter().map(|(_, bytes)| bytes.seen).reduce(later).flatten(), &diff);
        Some((diff, oldest, seen))
    }

    pub fn remove(&mut self, block: Block, pages: PageSet) {
        block.pages(pages & self.pages(block)).for_each(|page| _ = self.0.remove(&page));
    }

    /// Adds to a release of `lock` what that lock has not yet carried of a page.
    pub fn carry(&mut self, page: Page, lock: LockId, release: &mut Changes) {
        if let Some(bytes) = self.0.get_mut(&page) {
            let carried = bytes.carried.insert(lock, bytes.diff.latest()).unwrap_or_default();
            release.absorb(page, bytes.diff.stamped_after(carried));
            planted::bug!(OwnSectionTakenForRival => return);
            bytes.seen = None;
        }
    }

    pub fn oldest(&self) -> Option<Stamp> {
        self.0.values().filter_map(|bytes| bytes.diff.oldest()).min()
    }
}
