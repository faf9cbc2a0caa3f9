//! Which of a block's pages are worth having again as soon as another node changes them.
//!
//! A node subscribes to the few pages at its edge that its workers write, and to one that they fault on after it has changed, as they do on a stencil's halo. Reads
//! of a page that is mapped cannot be seen. So now and then the page is taken from the workers, though its bytes keep
//! coming. A fault proves that it is still used, and the next such test comes later. The subscription ends once the bytes
//! have cost as much as fetching the page again. No barrier is counted, since a program may pass any number between two reads.
//!
//! An owner subscribes in the same way to its pages that others write. When that ends, it offers them to a writer.

use crate::Limits;
use lockclock_memory::{BLOCK_PAGES, PAGE_SIZE, Page, PageSet};

/// Each proof lets so many times more changes pass before the next test. Each subscription that ends without one makes
/// the node fetch the pages so many times more often before it tries again.
const BACKOFF: u16 = 4;
/// A change costs at least one part in this many of a page, for its message.
const LEAST_COST: usize = 16;

#[derive(Default, getset::CopyGetters)]
pub(super) struct Subscription {
    /// The pages that workers have used outside sections, and those of them that have changed since.
    used: PageSet,
    #[getset(get_copy = "pub")]
    expired: PageSet,
    #[getset(get_copy = "pub")]
    pages: PageSet,
    /// The pages that workers here have written since the last test, and which so need none.
    written: PageSet,
    /// The pages under test, and the bytes that have come for them since it began.
    #[getset(get_copy = "pub")]
    unproven: PageSet,
    wasted: usize,
    /// The pages that have passed one. Any other is tested at its first change, however far its neighbours are trusted.
    proven: PageSet,
    /// Changes that may still pass before the next test, and how many could after the last.
    credit: u16,
    trust: u16,
    /// Notices that must still come before it subscribes again, and how many had to last time.
    wait: u16,
    doubt: u16,
}

impl Subscription {
    /// The pages whose diffs it asks for when it fetches them.
    pub fn wanted(&self) -> PageSet {
        if self.wait == 0 { self.pages | self.expired } else { self.pages }
    }

    /// The run of expired pages that this one is in. They were used together, and so probably will be again.
    pub fn expired_around(&self, page: Page) -> PageSet {
        let run =
            page.run_around(BLOCK_PAGES, |it| if it == page.block() { self.expired } else { PageSet::NONE });
        PageSet::run(run.start, (run.end.0 - run.start.0) as u32)
    }

    /// This node has become a writer of these pages, or owns them and has admitted one. It is sent their diffs unasked.
    pub fn begin(&mut self, pages: PageSet) {
        if self.wait == 0 {
            self.pages |= pages;
        }
    }

    /// A publication has found that workers here have written these pages.
    pub fn note_write(&mut self, pages: PageSet) {
        self.written |= pages;
    }

    /// A worker has faulted on these pages, or is about to.
    pub fn note_use(&mut self, pages: PageSet, limits: &Limits) {
        if !(self.unproven & pages).is_empty() && self.credit == 0 {
            self.trust = (self.trust.max(1) * BACKOFF).min(limits.trusted_changes);
            (self.credit, self.doubt) = (self.trust, 0);
        }
        self.proven |= self.unproven & pages;
        self.unproven &= !pages;
        self.used |= pages;
        self.pages |= pages & self.wanted();
    }

    /// Another node has changed so many `bytes` of each of these pages. Gives those that are still wanted.
    pub fn note_change(&mut self, pages: PageSet, bytes: usize, limits: &Limits) -> PageSet {
        self.expired |= pages & self.used;
        if !(pages & self.used & !self.pages).is_empty() {
            self.wait = self.wait.saturating_sub(1);
        }
        if self.unproven.is_empty() {
            self.wasted = 0;
        }
        self.wasted += (pages & self.unproven).len() * bytes.max(PAGE_SIZE / LEAST_COST);
        if self.wasted > self.unproven.len() * limits.wasted_bytes {
            if self.trust == 0 {
                self.doubt = (self.doubt.max(1) * BACKOFF).min(limits.trusted_changes);
                self.wait = self.doubt;
            }
            self.end(self.unproven);
        }
        let wanted = pages & self.pages;
        self.unproven |= wanted & !self.proven;
        match self.credit.checked_sub(1) {
            _ if wanted.is_empty() => {}
            Some(credit) => self.credit = credit,
            None => {
                self.unproven |= wanted;
                // The stores that made it subscribe may have been the only ones, as a `memset`'s are.
                self.note_use(wanted & self.written & self.proven, limits);
                self.written &= !wanted;
            }
        }
        wanted
    }

    pub fn end(&mut self, pages: PageSet) {
        (self.pages, self.unproven) = (self.pages & !pages, self.unproven & !pages);
        self.proven &= !pages;
        if self.pages.is_empty() {
            (self.credit, self.trust) = (0, 0);
        }
    }

    /// These pages have come to be owned here, or have been discarded.
    pub fn forget(&mut self, pages: PageSet) {
        self.end(pages);
        (self.used, self.expired) = (self.used & !pages, self.expired & !pages);
    }
}
