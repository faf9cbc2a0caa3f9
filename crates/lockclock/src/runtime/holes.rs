//! Bytes that stay a worker's own, in pages that are shared. The page logic sees zeroes in their place.

use lockclock_memory::{Address, PAGE_SIZE, Page, PageBytes};
use std::cell::UnsafeCell;
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default)]
pub(super) struct Holes(BTreeMap<Page, Holed>);

struct Holed {
    offsets: Vec<Range<usize>>,
    /// What the holes hold while the page is absent.
    kept: Box<PageBytes>,
    shown: Box<UnsafeCell<PageBytes>>,
}

impl Holed {
    fn copy_holes(&self, from: &PageBytes, to: &mut PageBytes) {
        self.offsets.iter().for_each(|hole| to[hole.clone()].copy_from_slice(&from[hole.clone()]));
    }
}

impl Holes {
    /// # Safety
    /// The range must be readable, and not yet shared.
    pub unsafe fn add(&mut self, range: &Range<usize>) {
        for start in (range.start / PAGE_SIZE * PAGE_SIZE..range.end).step_by(PAGE_SIZE) {
            let holed = self.0.entry(Address(start as u64).page()).or_insert_with(|| Holed {
                offsets: Vec::new(),
                // SAFETY: the caller's promise covers the whole page.
                kept: Box::new(unsafe { *(start as *const PageBytes) }),
                shown: Box::new([0; PAGE_SIZE].into()),
            });
            let hole = range.start.saturating_sub(start)..PAGE_SIZE.min(range.end - start);
            match holed.offsets.last_mut() {
                Some(last) if last.end == hole.start => last.end = hole.end,
                _ => holed.offsets.push(hole),
            }
        }
    }

    /// The pages that have holes.
    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.0.keys().copied()
    }

    /// A present page as the page logic is to see it.
    ///
    /// # Safety
    /// The last result for this page must no longer be in use.
    pub unsafe fn hide<'a>(&'a self, page: Page, bytes: &'a PageBytes) -> &'a PageBytes {
        let Some(holed) = self.0.get(&page) else { return bytes };
        // SAFETY: the caller's promise.
        let shown = unsafe { &mut *holed.shown.get() };
        *shown = *bytes;
        holed.copy_holes(&[0; PAGE_SIZE], shown);
        shown
    }

    /// Makes a page that is to be installed what the program is to see.
    pub fn fill(&mut self, page: Page, bytes: &mut PageBytes) {
        if let Some(holed) = self.0.get_mut(&page) {
            holed.copy_holes(&holed.kept, bytes);
            *holed.kept = *bytes;
        }
    }

    /// Keeps the holes of pages that are about to be discarded.
    ///
    /// # Safety
    /// The pages must be present.
    pub unsafe fn save(&mut self, pages: Range<Page>) {
        for (page, holed) in self.0.range_mut(pages) {
            // SAFETY: the caller's promise.
            *holed.kept = unsafe { *(page.start().0 as *const PageBytes) };
        }
    }
}
