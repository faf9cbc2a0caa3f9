//! Large sections. Where unlocks run ahead, the worker stores their bytes in the image itself, at the unlock.
//!
//! As a release, every byte would be stamped, merged at each later holder, sent to the lock's home and written back. As
//! unlocked writes, they cost nothing on a page that the node owns, and [the pages follow the lock](crate::page).
//!
//! Why it is safe. Nothing is stored before the unlock has begun, and the release waits until all of it is published. So
//! the next holder sees at least what a token would have brought. The section cannot be undone once a part is stored, but
//! such a job ends with any worker, and that one's lock is never granted again.

use super::Worker;
use crate::types::call::Memory;
use crate::wire::request::Request;
use lockclock_memory::{Page, PageDiff, PageMap, runs};
use std::ops::Range;

/// The pages that a section has changed are taken with a margin of one part in so many, which spares the next its faults.
const MARGIN_SHARE: u64 = 4;

impl Worker {
    /// Asks for leave to store the section that is about to end, if it is large.
    pub(super) fn ask_to_store(&mut self, memory: &impl Memory) -> Option<Request> {
        let is_small = self.copies.len() + self.writes.page_count() < self.limits.large_pages;
        if !self.may_store || self.writes.sections.len() > 1 || (is_small && self.expected.is_empty()) {
            return None;
        }
        let expected = std::mem::take(&mut self.expected);
        let is_shareable = |page: &Page| memory.unshareable().all(|other| other != *page);
        let opened: PageMap = self.copies.iter().chain(self.writes.pages()).filter(is_shareable).collect();
        // However small it is, a release would take the pages of the lock's large sections home for good.
        if !opened.pages().any(|page| expected.contains(page)) && !self.is_large(&opened, memory) {
            return None;
        }
        let pages: PageMap =
            runs(opened.pages()).flat_map(|run| self.used_part(run, &expected, memory)).collect();
        (!pages.is_empty()).then_some(Request::Store(pages))
    }

    /// The pages of a run that this section has changed, or that the next probably will: those between, and some on either
    /// side. But the run's last block may have been copied ahead, beyond the end of the lock's data.
    fn used_part(&self, run: Range<Page>, expected: &PageMap, memory: &impl Memory) -> Vec<Page> {
        let mut changed = (run.start.0..run.end.0).filter(|&page| self.changed_bytes(Page(page), memory) > 0);
        let Some(first) = changed.next() else { return Vec::new() };
        let last = changed.next_back().unwrap_or(first);
        let margin = (last - first) / MARGIN_SHARE;
        let near = first.saturating_sub(margin).max(run.start.0)..(last + 1 + margin).min(run.end.0);
        let last_block = Page(run.end.0 - 1).block();
        near.map(Page)
            .filter(|&page| page.0 <= last || page.block() < last_block || expected.contains(page))
            .collect()
    }

    /// Whether enough of these pages have changed densely. It compares no more of them than it takes to tell.
    fn is_large(&self, pages: &PageMap, memory: &impl Memory) -> bool {
        let (mut lacking, mut left) = (self.limits.large_pages, pages.len());
        for page in pages.pages() {
            if lacking == 0 || lacking > left {
                break;
            }
            lacking -= usize::from(self.changed_bytes(page, memory) >= self.limits.dense_bytes);
            left -= 1;
        }
        lacking == 0
    }

    fn changed_bytes(&self, page: Page, memory: &impl Memory) -> usize {
        let in_copy =
            self.copies.twin(page).map_or(0, |twin| PageDiff::len_of_diff(twin, memory.bytes(page)));
        in_copy + self.writes.unreleased(page).map_or(0, |diff| diff.len())
    }

    /// Stores the section's bytes on the pages that the node has allowed. The others go with the release.
    pub(super) fn store_section(&mut self, pages: &PageMap, memory: &mut impl Memory) {
        for page in pages.pages() {
            if let Some(earlier) = self.writes.unbind(page) {
                memory.image().store(page, &earlier);
            }
            if let Some(twin) = self.copies.twin(page) {
                memory.store_changes(page, twin);
            }
        }
        self.drop_copies(pages.pages().filter(|&page| self.copies.has(page)).collect(), memory);
        planted::bug!(StoredSectionUnpublished => return);
        pages.blocks().for_each(|(block, _)| self.mappings.note_written(block));
        self.has_written = true;
        self.has_stored = true;
    }
}
