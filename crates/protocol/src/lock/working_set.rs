//! A busy lock's *working set*: the pages that its sections use, which a node fetches while it waits for the token.
//!
//! A holder that waits for a page keeps every other waiter waiting too. But a page that is fetched ahead may never be read. So
//! a node begins only once one of its sections has had to wait, and only if sections write where recent ones did. Those of a large
//! table, which each go to another page, fetch nothing ahead.
//!
//! Why it is safe. This only chooses pages.

use crate::heap;
use lockclock_memory::{Address, BLOCK_PAGES, Block, Changes, PAGE_SIZE, Page, PageMap, PageSet};
use std::ops::Range;

/// With more pages or blocks, the set begins again.
const MOST_PAGES: usize = 4096;
const MOST_BLOCKS: usize = 256;
/// So many pages count as recent at most.
const RECENT_PAGES: usize = 256;
/// A set of so few costs little to fetch, whatever its locality turns out to be.
const FEW_PAGES: usize = 48;
/// A section that keeps to recent pages adds one to the locality, and any other takes two off.
const LEAST_LOCALITY: u8 = 3;
const MOST_LOCALITY: u8 = 16;
/// The visits for which a wait has pages fetched ahead. Only a new wait can then show that they are still used.
const TRUSTED_VISITS: u8 = 64;
/// A visit that nobody else waits for counts as so many.
const QUIET_VISIT: u8 = 8;
/// So many pages in a row show that sections append to an array.
const PROVING_PAGES: u64 = 3;
/// The most pages that are fetched beyond its end, and how many for each that has been written.
const MOST_AHEAD: u64 = BLOCK_PAGES;
const AHEAD_PER_WRITTEN: u64 = 8;

#[derive(Default)]
pub(super) struct WorkingSet {
    /// The pages that sections anywhere have changed, or that sections here have waited for.
    pages: PageMap,
    /// The latest of the former.
    recent: PageMap,
    /// Those that the last section here changed.
    latest: PageMap,
    /// Where sections will append next, and whether that has moved since it was fetched.
    frontier: Option<Range<Page>>,
    has_moved: bool,
    locality: u8,
    /// The visits that are left in which `latest` and the frontier are fetched ahead; and all the `pages`.
    trust: u8,
    wide_trust: u8,
    /// The pages that a write notice has had fetched again since the last visit.
    renewed: PageMap,
    /// It has been of use since sets were last looked over for one to forget.
    pub is_used: bool,
}

/// What to fetch ahead of a turn.
#[derive(Default)]
pub(crate) struct Wanted {
    pub pages: PageMap,
    /// These are about to be written, so their owners must give them up.
    pub appended: Option<Range<Page>>,
}

impl WorkingSet {
    fn is_local(&self) -> bool {
        self.locality >= LEAST_LOCALITY || self.pages.len() <= FEW_PAGES
    }

    /// Whether sections here use pages that other nodes changed many sections ago.
    pub fn is_wide(&self) -> bool {
        self.is_local() && self.wide_trust > 0
    }

    fn followed(&self) -> Option<&PageMap> {
        (self.is_local() && self.trust > 0).then(|| if self.is_wide() { &self.pages } else { &self.latest })
    }

    /// Sections have changed these pages of a block.
    pub fn note_changed(&mut self, block: Block, pages: PageSet) {
        let new = pages & !self.recent.of(block);
        if new.is_empty() {
            return;
        }
        if self.recent.len() + new.len() > RECENT_PAGES {
            self.recent = PageMap::default();
        }
        self.recent.add([(block, pages)]);
        self.add(block, pages);
        let is_at_frontier = |page: &Page| self.frontier.as_ref().is_some_and(|it| it.contains(page));
        let written = |page: Page| page.0 + 1 - page.run_around(MOST_AHEAD, |it| self.recent.of(it)).start.0;
        let ends = block.pages(new).filter(|page| is_at_frontier(page) || written(*page) >= PROVING_PAGES);
        if let Some(last) = ends.last() {
            let count = if is_at_frontier(&last) { MOST_AHEAD } else { AHEAD_PER_WRITTEN * written(last) };
            self.move_frontier(last, count.min(MOST_AHEAD));
        }
    }

    fn move_frontier(&mut self, last: Page, count: u64) {
        let allocation = heap::block_around(last.start().0 as usize);
        let end = allocation.map_or(Page::END, |it| Address((it.end + PAGE_SIZE - 1) as u64).page());
        // No update names the pages that were passed before a write-back.
        if let Some(passed) = self.frontier.take().filter(|it| it.contains(&last)) {
            Block::covering(passed.start..last).for_each(|(block, pages)| self.add(block, pages));
        }
        (self.frontier, self.has_moved) = (Some(last..Page(last.0 + 1 + count).min(end)), true);
    }

    fn add(&mut self, block: Block, pages: PageSet) {
        if self.pages.len() >= MOST_PAGES || self.pages.blocks().count() >= MOST_BLOCKS {
            self.pages = self.latest.clone();
        }
        self.pages.add([(block, pages)]);
    }

    /// A section here has made these changes.
    pub fn note_section(&mut self, changes: &Changes) {
        let is_local = match changes.page_count() {
            0 => self.pages.len() <= RECENT_PAGES,
            1..=RECENT_PAGES => changes.pages().all(|page| self.recent.contains(page)),
            _ => return self.locality = 0,
        };
        self.locality =
            if is_local { MOST_LOCALITY.min(self.locality + 1) } else { self.locality.saturating_sub(2) };
        if !changes.pages().eq(self.latest.pages()) {
            self.latest = changes.pages().collect();
        }
        changes.pages().for_each(|page| self.note_changed(page.block(), PageSet::of(page)));
    }

    /// A section here waits for this page, and others wait for that section. A page that `is_usual` comes with the token in any case.
    pub fn note_wait(&mut self, page: Page, is_usual: bool) {
        let is_at_frontier = self.frontier.as_ref().is_some_and(|it| it.contains(&page));
        let is_old = self.pages.contains(page) && !self.latest.contains(page) && !is_at_frontier;
        if is_old && !is_usual && self.is_local() {
            self.wide_trust = TRUSTED_VISITS;
        }
        (self.trust, self.is_used) = (TRUSTED_VISITS, true);
        self.add(page.block(), PageSet::of(page));
    }

    /// The token leaves.
    pub fn note_visit(&mut self, was_awaited: bool) {
        let cost = if was_awaited { 1 } else { QUIET_VISIT };
        self.trust = self.trust.saturating_sub(cost);
        self.wide_trust = self.wide_trust.saturating_sub(cost);
        self.renewed = PageMap::default();
        self.is_used |= was_awaited;
    }

    /// The pages that should be up to date when the next turn begins.
    pub fn take_wanted(&mut self) -> Option<Wanted> {
        let mut pages = self.followed()?.clone();
        self.frontier.clone().into_iter().for_each(|frontier| pages.add_run(frontier));
        let appended = self.frontier.clone().filter(|_| std::mem::take(&mut self.has_moved));
        Some(Wanted { pages, appended })
    }

    /// Those of them that a write notice names. Each is given once for a visit, or a page that changes all the time would be
    /// fetched all the time.
    pub fn take_voided(&mut self, block: Block, voided: PageSet) -> PageSet {
        let Some(followed) = self.followed() else { return PageSet::NONE };
        let frontier = self.frontier.as_ref().map_or(PageSet::NONE, |it| block.part_of(it));
        let pages = voided & (followed.of(block) | frontier) & !self.renewed.of(block);
        self.renewed.add([(block, pages)]);
        pages
    }

    /// The bytes that it takes. A tree may be half empty.
    pub fn cost(&self) -> usize {
        let maps = [&self.pages, &self.recent, &self.latest, &self.renewed];
        let blocks: usize = maps.iter().map(|it| it.blocks().count()).sum();
        size_of::<Self>() + 2 * blocks * size_of::<(Block, PageSet)>()
    }
}
