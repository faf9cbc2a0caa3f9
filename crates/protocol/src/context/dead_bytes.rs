//! What a node knows of discards (`node/agent/discards.rs`), by which it refuses the bytes of a page's earlier lives.
//!
//! A lock can keep such bytes for any length of time: in its token, at its home, or in a section that is still open.
//! Nothing hunts them down. They are known by their stamps, and dropped wherever they would enter a page.

use crate::WorkerId;
use lockclock_memory::{Block, Changes, EncodedDiff, Page, PageDiff, PageSet, Stamp};
use rangemap::{RangeMap, RangeSet};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct DeadBytes {
    /// The pages that each worker is discarding. All their bytes are dead.
    frozen: BTreeMap<WorkerId, RangeSet<Page>>,
    /// The time of each page's last discard. Bytes that are stamped no later are dead.
    tombstones: RangeMap<Page, Stamp>,
}

impl DeadBytes {
    pub fn freeze(&mut self, worker: WorkerId, pages: &[Range<Page>]) {
        self.frozen.insert(worker, pages.iter().cloned().collect());
    }

    pub fn is_frozen_for(&self, worker: WorkerId) -> bool {
        self.frozen.contains_key(&worker)
    }

    /// Ends a worker's discard, and gives its pages.
    pub fn thaw(&mut self, worker: WorkerId, time: Stamp) -> Vec<Range<Page>> {
        let pages = Vec::from_iter(self.frozen.remove(&worker).into_iter().flatten());
        self.learn(pages.iter().map(|range| (range.clone(), time)));
        pages
    }

    /// A discard that an epoch has cut short is begun again.
    pub fn enter(&mut self) {
        self.frozen.clear();
    }

    pub fn tombstones(&self) -> Vec<(Range<Page>, Stamp)> {
        self.tombstones.iter().map(|(pages, &time)| (pages.clone(), time)).collect()
    }

    /// Takes in tombstones, unless it has later ones.
    pub fn learn(&mut self, tombstones: impl IntoIterator<Item = (Range<Page>, Stamp)>) {
        for (pages, time) in tombstones {
            let later = self.tombstones.overlapping(&pages).filter(|&(_, &known)| known > time);
            let later: Vec<_> = later.map(|(pages, &known)| (pages.clone(), known)).collect();
            self.tombstones.insert(pages, time);
            self.tombstones.extend(later);
        }
    }

    pub fn frozen(&self, block: Block) -> PageSet {
        let ranges =
            self.frozen.values().flat_map(|pages| pages.overlapping(block.start()..block.next().start()));
        ranges.fold(PageSet::NONE, |all, range| all | block.part_of(range))
    }

    /// The time through which a page's bytes are dead, if any are.
    pub fn dead_through(&self, page: Page) -> Option<Stamp> {
        if self.frozen(page.block()).contains(page) {
            return Some(Stamp(u64::MAX));
        }
        self.tombstone(page)
    }

    /// The same, by the discards that are over.
    pub fn tombstone(&self, page: Page) -> Option<Stamp> {
        self.tombstones.get(&page).copied()
    }

    /// The bytes of a diff that belong to its page's present life, unless all are dead.
    pub fn living<'a>(&self, page: Page, diff: &'a PageDiff) -> Option<Cow<'a, PageDiff>> {
        match self.dead_through(page) {
            Some(time) if diff.latest() <= time => None,
            Some(time) if diff.oldest() <= Some(time) => Some(Cow::Owned(diff.stamped_after(time))),
            _ => Some(Cow::Borrowed(diff)),
        }
    }

    /// Takes the dead bytes out of a block's diffs.
    pub fn sift(&self, diffs: &mut Arc<EncodedDiff>) {
        if diffs.pages().any(|page| self.dead_through(page).is_some()) {
            let mut changes = Changes::default();
            diffs.for_each(|page, diff| self.living(page, diff).iter().for_each(|it| changes.add(page, it)));
            *diffs = Arc::new((&changes).into());
        }
    }
}
