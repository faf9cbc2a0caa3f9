//! The pages for which a worker's thread has [posted](crate::posted) updates. Its program must not find them without those.
//!
//! Such a page is never mapped or copied. For loads it can be *shown*: the program is given a page of its own that has the updates,
//! and that it cannot store to. So nothing is lost when that is dropped, as it is at any call but a fault's.

use super::Worker;
use super::plan::Step;
use crate::types::call::{Access, Answer, Memory};
use crate::wire::request::Request;
use lockclock_memory::{Address, Page, PageBytes, PageDiff, PageMap, PageSet, Stamp};
use std::ops::Range;

/// With more, all are dropped. One instruction may need two.
const MOST_SHOWN: usize = 64;

/// After so many of a block's, its other open pages are unmapped too. Updates that are scattered over an array would otherwise take two
/// system calls and a fault for each page.
const FEW: usize = 2;

#[derive(Default)]
pub(super) struct Withheld {
    pub pages: PageMap,
    shown: Vec<Page>,
}

impl Withheld {
    pub fn shows_any(&self, pages: &Range<Page>) -> bool {
        self.shown.iter().any(|page| pages.contains(page))
    }
}

impl Worker {
    /// Has every access to a page fault, and be answered by [`Answer::Withheld`]. The worker must be in no call.
    pub fn withhold(&mut self, page: Page, memory: &mut impl Memory) {
        planted::bug!(PostedPageStaysOpen => return);
        if self.withheld.pages.contains(page) {
            return;
        }
        self.shed_if_crowded(memory);
        self.windows.close_all();
        if self.copies.has(page) {
            self.compare([page], memory);
            self.drop_copies(vec![page], memory);
        }
        let (block, own) = (page.block(), PageSet::of(page));
        let open = self.mappings.open_in(block);
        let pages = if self.withheld.pages.of(block).len() < FEW { own } else { own | open };
        if !(open & pages).is_empty() {
            *self.written.entry(block).or_default() |= open & pages;
        }
        self.mappings.unmap(block, pages, memory);
        self.withheld.pages.add([(block, own)]);
    }

    /// Ends that for all pages.
    pub fn withhold_nothing(&mut self, memory: &mut impl Memory) {
        self.drop_shown(memory);
        self.withheld.pages = PageMap::default();
    }

    /// Follows a fault's [`Answer::Withheld`] for a load: lets the program read the page as `change` makes it. It may fault again instead.
    pub fn show_withheld(
        &mut self,
        page: Page,
        change: impl FnOnce(&mut PageBytes),
        memory: &mut impl Memory,
    ) {
        let is_wanted = self.withheld.pages.contains(page) && !self.withheld.shown.contains(&page);
        if is_wanted && self.mappings.allows(page, Access::Read) {
            self.shed_if_crowded(memory);
            if self.withheld.shown.len() == MOST_SHOWN {
                self.drop_shown(memory);
            }
            let mut bytes = [self.fresh(page, memory)];
            change(&mut bytes[0]);
            memory.install(page, &mut bytes);
            memory.guard(page, true);
            self.withheld.shown.push(page);
        }
    }

    /// Has a page follow further updates, if it is being shown.
    pub fn amend_shown(&self, page: Page, change: impl FnOnce(&mut PageBytes), memory: &mut impl Memory) {
        planted::bug!(ShownPageMissesUpdate => return);
        if self.withheld.shown.contains(&page) {
            let old = *memory.bytes(page);
            let mut new = old;
            change(&mut new);
            memory.patch(page, &PageDiff::diff(&old, &new, Stamp::ZERO));
        }
    }

    pub(super) fn drop_shown(&mut self, memory: &mut impl Memory) {
        for page in std::mem::take(&mut self.withheld.shown) {
            memory.discard(page..page.next(), page..page.next());
        }
    }

    pub(super) fn touch_withheld(&mut self, address: Address, access: Access) -> Option<Request> {
        let access = if self.withheld.shown.contains(&address.page()) { Access::Write } else { access };
        if access == Access::Read && !self.mappings.allows(address.page(), access) {
            self.steps.push_front(Step::Touch { address, access, takes_window: false });
            return Some(Request::Fetch { address, access, takes_window: false, operand: None });
        }
        self.outcome = Some(Ok(Answer::Withheld(access)));
        None
    }
}
