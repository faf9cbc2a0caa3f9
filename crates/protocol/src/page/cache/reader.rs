//! What one worker has of one block, and how far to read ahead for it.
//!
//! Reads cannot be seen once a page is shown, so a page read ahead might never be used. That is cheap the
//! first time, but fetching it again at every barrier would keep it from ever becoming exclusive to its
//! writer. So a page that has gone stale is read ahead only after the worker has once faulted on it.
//!
//! A *halo* is a page that the worker faults on again barrier after barrier. It is fetched as soon as it
//! changes, and shown with the barrier's answer. That hides its reads too, so the favour runs out.

use crate::WorkerId;
use lockclock_memory::{BLOCK_PAGES, PAGE_SIZE, Page, PageSet};

const FULL_WINDOW: u8 = BLOCK_PAGES as u8;
/// Pages are a halo if they are faulted on again within this many barriers: two buffers take turns.
const HALO_BARRIERS: u64 = 2;

#[derive(Clone, Copy)]
pub(super) struct Reader {
    pub worker: WorkerId,
    /// Pages that it has as the node has them, and pages that it is to discard.
    pub held: PageSet,
    pub behind: PageSet,
    pub exclusive: PageSet,
    /// Pages that it could have claimed at an earlier barrier.
    pub offered: PageSet,
    /// Pages that it was ever shown, and those that it faulted on.
    seen: PageSet,
    demanded: PageSet,
    /// Where its next fault is if it reads on, and how many pages were last allowed for.
    next: u8,
    window: u8,
    halo: PageSet,
    credit: u8,
    /// The barriers that it had passed when it last faulted on a page for the second time.
    refaulted: Option<u64>,
}

/// The pages to go with a fault.
#[derive(Clone, Copy)]
pub(super) struct ReadAhead {
    /// To bring to the node.
    pub fetch: PageSet,
    /// To show to the worker.
    show: PageSet,
    window: u8,
}

impl Reader {
    pub fn new(worker: WorkerId) -> Self {
        let none = PageSet::NONE;
        let (held, behind, exclusive, offered, seen, demanded) = (none, none, none, none, none, none);
        Self {
            worker,
            held,
            behind,
            exclusive,
            offered,
            seen,
            demanded,
            next: u8::MAX,
            window: 0,
            halo: none,
            credit: 0,
            refaulted: None,
        }
    }

    /// Puts it behind on these pages. True if it was behind on none before.
    pub fn outdate(&mut self, pages: PageSet) -> bool {
        let (first, pages) = (self.behind.is_empty(), pages & self.held);
        self.held &= !pages;
        self.behind |= pages;
        first && !pages.is_empty()
    }

    pub fn shown(&mut self, pages: PageSet) {
        self.held |= pages;
        self.seen |= pages;
    }

    /// Gives the pages that it had, but for the exclusive ones, which it keeps.
    pub fn shed(&mut self) -> PageSet {
        let pages = self.held & !self.exclusive;
        self.held &= self.exclusive;
        pages
    }

    pub fn has_any(&self) -> bool {
        !(self.held | self.behind | self.exclusive).is_empty()
    }

    /// The bytes that it keeps of pages stored elsewhere. They may have a page table to themselves.
    pub fn cost(&self) -> usize {
        let pages = (self.held & !self.exclusive).len();
        (pages + usize::from(pages > 0)) * PAGE_SIZE
    }

    /// `before` is the same worker in the block before, from which a sequential read carries on.
    pub fn read_ahead(&self, page: Page, before: Option<Self>) -> ReadAhead {
        let index = (page.0 % BLOCK_PAGES) as u8;
        let known = self.demanded.contains(page);
        let window = match before {
            _ if known && self.window == FULL_WINDOW => FULL_WINDOW,
            _ if index == self.next => self.window,
            Some(before) if index == 0 && before.next == FULL_WINDOW => before.window,
            _ => 0,
        };
        let window = if window < 2 { window + 1 } else { window.saturating_mul(4).min(FULL_WINDOW) };
        let absent = PageSet::run(page, window.into()) & !self.held & !self.behind;
        let show = run_within(page, absent & (self.demanded | !self.seen));
        ReadAhead { fetch: if known { show } else { absent }, show, window }
    }

    /// The pages of its halo that it lacks.
    pub fn hunger(&self) -> PageSet {
        self.halo & !self.held & !self.exclusive
    }

    /// Those of these pages that are its halo, which it is about to be brought unasked.
    pub fn draw_halo(&mut self, pages: PageSet) -> PageSet {
        let pages = pages & self.halo;
        self.credit -= u8::from(!pages.is_empty());
        if self.credit == 0 {
            self.halo = PageSet::NONE;
        }
        pages
    }

    /// Gives the pages to show for a fault, of those that are `ready`. A new halo starts with `credit`.
    pub fn faulted(
        &mut self,
        page: Page,
        plan: ReadAhead,
        ready: PageSet,
        barriers: Option<u64>,
        credit: u8,
    ) -> PageSet {
        let pages = run_within(page, plan.show & ready);
        if let Some(barriers @ 1..) = barriers.filter(|_| self.demanded.contains(page)) {
            if self.refaulted.is_some_and(|last| barriers - last <= HALO_BARRIERS) {
                self.credit = if self.halo.is_empty() { credit } else { self.credit };
                self.halo |= pages & self.demanded;
            }
            self.refaulted = Some(barriers);
        }
        self.demanded |= PageSet::of(page);
        self.next = (page.0 % BLOCK_PAGES) as u8 + pages.0.count_ones() as u8;
        self.window = plan.window;
        pages
    }
}

/// `page`, and the pages that follow it without leaving `set`.
fn run_within(page: Page, set: PageSet) -> PageSet {
    PageSet::run(page, ((set | PageSet::of(page)).0 >> (page.0 % BLOCK_PAGES)).trailing_ones())
}
