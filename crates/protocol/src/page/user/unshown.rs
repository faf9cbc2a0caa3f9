//! Pages that workers have begun to fill, and that no other node is yet entitled to anything of.
//!
//! Threads that fill one array row by row all write the same pages. The first to come owns each, and the others borrow it. They have
//! no use for the owner's rows, so they are lent the zeroes that the page began with.
//!
//! Why it is safe. A store reaches another worker only through a request of some worker on its node, or a publication. Each of those
//! begins a new *era*, and a page is unshown only in the era in which it was opened as blank. The zeroes become its twin, so the next
//! publication finds every store. A page into which another node's bytes may have come is shown.

use super::PageUser;
use super::block::CachedBlock;
use super::state::State::Owned;
use lockclock_memory::{Block, PAGE_SIZE, PageSet};

#[derive(Default)]
pub(super) struct Unshown {
    pages: PageSet,
    era: u64,
}

impl Unshown {
    fn pages_in(&self, era: u64) -> PageSet {
        planted::bug!(PublishedPageLentBlank => return self.pages);
        if self.era == era { self.pages } else { PageSet::NONE }
    }

    /// These pages are blank, and about to be opened for stores.
    pub fn add(&mut self, pages: PageSet, era: u64) {
        *self = Self { pages: self.pages_in(era) | pages, era };
    }

    pub fn remove(&mut self, pages: PageSet) {
        self.pages &= !pages;
    }
}

impl CachedBlock {
    /// Gives twins of zeroes to the unshown among some pages that are about to be lent.
    pub(super) fn hide_unshown(&mut self, block: Block, pages: PageSet, era: u64) {
        let open = self.readers.iter().fold(PageSet::NONE, |all, reader| all | reader.writable);
        let own = self.states[Owned] & !self.ownership.inherited & !self.twins.pages();
        for page in block.pages(pages & self.unshown.pages_in(era) & open & own) {
            self.twins.insert(page, &[0; PAGE_SIZE]);
        }
    }
}

impl PageUser {
    /// Something may pass on the stores that workers here have made so far.
    pub fn begin_era(&mut self) {
        self.era += 1;
    }
}
