//! Large sections. Where unlocks run ahead, the worker stores their bytes in the image itself, at the unlock.
//!
//! As a release, every byte would be stamped, merged at each later holder, sent to the lock's home and written back. As
//! unlocked writes, they cost nothing on a page that the node owns, and [the pages follow the lock](crate::page::user).
//!
//! Why it is safe. Nothing is stored before the unlock has begun, and the release waits until all of it is published. So
//! the next holder sees at least what a token would have brought. The section cannot be undone once a part is stored, but
//! such a job ends with any worker, and that one's lock is never granted again.

use super::Worker;
use crate::types::call::Memory;
use crate::wire::request::Request;
use lockclock_memory::{Page, PageMap, runs};
use std::collections::BTreeSet;

impl Worker {
    /// Asks for leave to store the section that is about to end, if it is large.
    pub(super) fn ask_to_store(&mut self, memory: &impl Memory) -> Option<Request> {
        let (least, expected) = (self.limits.large_pages, std::mem::take(&mut self.expected));
        if !self.may_store
            || self.writes.sections.len() > 1
            || self.copies.len() + self.writes.page_count() < least
        {
            return None;
        }
        let is_shareable = |page: &Page| memory.unshareable().all(|other| other != *page);
        let opened: BTreeSet<Page> =
            self.copies.iter().chain(self.writes.pages()).filter(is_shareable).collect();
        // A release would take the pages of the lock's large sections home, for good.
        let is_expected = opened.iter().any(|&page| expected.contains(page));
        if !is_expected && !self.is_dense(&opened, memory) {
            return None;
        }
        // A run of copies reaches beyond what the section has used. Within it, a page that has not changed probably will.
        let mut pages = PageMap::default();
        for run in runs(opened) {
            let has_changed = |&page: &u64| self.changed_bytes(Page(page), memory) > 0;
            let mut changed = (run.start.0..run.end.0).filter(has_changed);
            if let Some(first) = changed.next() {
                pages.add_run(Page(first)..Page(changed.next_back().unwrap_or(first) + 1));
            }
        }
        (!pages.is_empty()).then_some(Request::Store(pages))
    }

    /// Whether enough of these pages have changed, and not sparsely.
    fn is_dense(&self, pages: &BTreeSet<Page>, memory: &impl Memory) -> bool {
        let least = self.limits.large_pages;
        let dense = pages.iter().filter(|&&page| self.changed_bytes(page, memory) >= self.limits.dense_bytes);
        dense.take(least).count() == least
    }

    fn changed_bytes(&self, page: Page, memory: &impl Memory) -> usize {
        self.copies.changed_bytes(page, memory) + self.writes.unreleased(page).map_or(0, |diff| diff.len())
    }

    /// Stores the section's bytes on the pages that the node has allowed. The others go with the release.
    pub(super) fn store_section(&mut self, pages: &PageMap, memory: &mut impl Memory) {
        for page in pages.pages() {
            if let Some(earlier) = self.writes.unbind(page) {
                memory.image().store(page, &earlier);
            }
            if let Some(diff) = self.copies.changes_of(page, memory) {
                memory.image().store(page, &diff);
            }
        }
        self.drop_copies(pages.pages().filter(|&page| self.copies.has(page)).collect(), memory);
        pages.blocks().for_each(|(block, _)| self.mappings.note_written(block));
        self.has_written = true;
        planted::bug!(StoredSectionUnpublished => return);
        self.has_stored = true;
    }
}
