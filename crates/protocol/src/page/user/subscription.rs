//! Which of a block's pages are worth having again as soon as another node changes them.
//!
//! A node subscribes to a page that its workers fault on after it has changed, as they do on a stencil's halo. Reads
//! of a page that is mapped cannot be seen. So now and then the page is taken from the workers, though its bytes keep
//! coming. A fault within the next few changes proves that it is still used, and the next such test comes later. If none
//! comes, the subscription ends. No barrier is counted, since a program may pass any number between two reads.

use crate::Limits;
use lockclock_memory::{BLOCK_PAGES, Page, PageSet};

/// Each proof lets so many times more changes pass before the next test.
const TRUST_FACTOR: u16 = 4;

#[derive(Default)]
pub(super) struct Subscription {
    /// The pages that workers have used outside sections, and those of them that have changed since.
    used: PageSet,
    pub expired: PageSet,
    pages: PageSet,
    /// The pages under test.
    unproven: PageSet,
    /// Changes that may still pass before the next test, and how many could after the last.
    credit: u16,
    trust: u16,
    /// Changes that have passed in this test.
    misses: u8,
}

impl Subscription {
    pub fn pages(&self) -> PageSet {
        self.pages
    }

    /// The pages whose diffs it asks for when it fetches them.
    pub fn wanted(&self) -> PageSet {
        self.pages | self.expired
    }

    pub fn unproven(&self) -> PageSet {
        self.unproven
    }

    /// The run of expired pages that this one is in. They were used together, and so probably will be again.
    pub fn expired_around(&self, page: Page) -> PageSet {
        let run =
            page.run_around(BLOCK_PAGES, |it| if it == page.block() { self.expired } else { PageSet::NONE });
        PageSet::run(run.start, (run.end.0 - run.start.0) as u32)
    }

    /// A worker has faulted on these pages, or is about to.
    pub fn note_use(&mut self, pages: PageSet, limits: &Limits) {
        if !(self.unproven & pages).is_empty() && self.credit == 0 {
            self.trust = (self.trust.max(1) * TRUST_FACTOR).min(limits.trusted_changes);
            (self.credit, self.misses) = (self.trust, 0);
        }
        self.unproven &= !pages;
        self.used |= pages;
        self.pages |= pages & self.expired;
    }

    /// Another node has changed these pages. Gives those that are still wanted.
    pub fn note_change(&mut self, pages: PageSet, limits: &Limits) -> PageSet {
        self.expired |= pages & self.used;
        if !(pages & self.unproven).is_empty() {
            self.misses += 1;
            if self.misses >= limits.patient_changes {
                self.misses = 0;
                self.end(self.unproven);
            }
        }
        let wanted = pages & self.pages;
        match self.credit.checked_sub(1) {
            _ if wanted.is_empty() => {}
            Some(credit) => self.credit = credit,
            None => self.unproven |= wanted,
        }
        wanted
    }

    pub fn end(&mut self, pages: PageSet) {
        (self.pages, self.unproven) = (self.pages & !pages, self.unproven & !pages);
        if self.pages.is_empty() {
            (self.credit, self.trust) = (0, 0);
        }
    }
}
