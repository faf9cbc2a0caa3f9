//! The twins of plain pages that a worker here may write, and that another node has too.
//!
//! A twin is the page as the other nodes know it. So whatever comes from them goes into twin and image alike, or it
//! would be sent back as this node's own write.

use super::races::Overwritten;
use crate::Limits;
use crate::context::Context;
use lockclock_memory::{Block, Image, Page, PageBytes, PageDiff, PageSet, Stamp};
use std::collections::BTreeMap;

#[derive(Default, getset::CopyGetters)]
pub(super) struct Twins {
    twins: BTreeMap<Page, Box<PageBytes>>,
    #[getset(get_copy = "pub")]
    pages: PageSet,
    /// The pages that were closed because they did not change, and those of them that have been opened again.
    #[getset(get_copy = "pub")]
    idle: PageSet,
    reopened: PageSet,
    /// The publications for which a page may stay open without a change. It grows whenever one was closed in vain.
    #[getset(get_copy = "pub")]
    patience: u16,
}

impl Twins {
    pub fn get(&self, page: Page) -> Option<&PageBytes> {
        self.twins.get(&page).map(Box::as_ref)
    }

    pub fn insert(&mut self, page: Page, twin: &PageBytes) {
        self.twins.insert(page, Box::new(*twin));
        self.pages |= PageSet::of(page);
    }

    /// Makes twins of those of these pages that have none.
    pub fn make(&mut self, block: Block, pages: PageSet, buffer: &mut Vec<PageBytes>, image: &mut dyn Image) {
        let pages = pages & !self.pages;
        for (page, now) in block.pages(pages).zip(image.gather(block, pages, buffer)) {
            self.insert(page, now);
        }
    }

    pub fn remove(&mut self, pages: PageSet) {
        if !(pages & self.pages).is_empty() {
            self.twins.retain(|&page, _| !pages.contains(page));
            self.pages &= !pages;
        }
    }

    /// Takes in another node's writes.
    pub fn merge(&mut self, page: Page, diff: &PageDiff) {
        self.twins.entry(page).and_modify(|twin| diff.write_to(twin));
    }

    /// Those of these pages that differ from their twins.
    pub fn changed(&self, pages: PageSet, image: &mut dyn Image) -> PageSet {
        let twins = self.twins.iter().filter(|&(&page, _)| pages.contains(page));
        twins.filter(|&(&page, twin)| !image.has(page, twin)).map(|(&page, _)| page).collect()
    }

    /// Gives what workers have written to a page, and takes it into the twin. A store that it misses is found next time.
    pub fn take_diff(
        &mut self,
        page: Page,
        stamp: Stamp,
        overwritten: Option<&mut Overwritten>,
        cx: &mut Context,
    ) -> PageDiff {
        let (twin, now) = (self.twins.get_mut(&page).expect("the page has a twin"), cx.image.busy_page(page));
        let diff = PageDiff::diff(twin, &now, stamp);
        overwritten.into_iter().for_each(|overwritten| overwritten.add(page, &diff, twin, cx));
        **twin = now;
        diff
    }

    /// These pages could be written for as long as [`Self::patience`] allows, and did not change.
    pub fn note_idle(&mut self, pages: PageSet) {
        self.idle |= pages & self.pages;
    }

    /// A worker asks to write these pages. If they were idle, it stores the values that are already there, as it does
    /// in a wavefield that the wave has yet to reach.
    pub fn note_opened(&mut self, pages: PageSet) {
        self.reopened |= pages & self.idle;
        self.idle &= !pages;
    }

    /// Those of these pages that have been opened again since they were idle. They count as written, so that who shares
    /// a field is settled in its first steps, and not page by page as the wave arrives.
    pub fn take_reopened(&mut self, pages: PageSet, limits: &Limits) -> PageSet {
        let reopened = self.reopened & pages;
        if !reopened.is_empty() {
            self.patience = (4 * self.patience.max(1)).min(limits.trusted_changes);
        }
        self.reopened &= !pages;
        reopened
    }
}
