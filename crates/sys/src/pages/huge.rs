//! Huge pages for long runs that are opened together: one entry to protect instead of 512, and one to look up.
//!
//! The kernel splits such a page again by itself when a part of it is closed or discarded.

use super::span;
use lockclock_memory::Page;
use rustc_hash::FxHashSet;
use std::ops::Range;

/// Pages in a huge page.
const HUGE_PAGES: u64 = 512;
/// Refusals after which no more is tried: the kernel is older than 6.1, or its memory too fragmented.
const MAX_REFUSALS: u32 = 16;
const MADV_COLLAPSE: libc::c_int = 25;

#[derive(Default)]
pub(super) struct HugePages {
    /// The huge pages made, by number. Asking for one again is not free: it interrupts other processors.
    made: FxHashSet<u64>,
    refusals: u32,
}

impl HugePages {
    /// Takes note of a change of protection.
    pub fn protected(&mut self, pages: &Range<Page>, writable: bool) {
        for edge in [pages.start.0, pages.end.0].into_iter().filter(|edge| edge % HUGE_PAGES != 0) {
            self.made.remove(&(edge / HUGE_PAGES));
        }
        for number in pages.start.0.div_ceil(HUGE_PAGES)..pages.end.0 / HUGE_PAGES {
            if writable && self.refusals < MAX_REFUSALS && self.made.insert(number) {
                let (start, length) = span(&(Page(number * HUGE_PAGES)..Page((number + 1) * HUGE_PAGES)));
                // SAFETY: the advice changes no byte and no protection.
                self.refusals += u32::from(unsafe { libc::madvise(start, length, MADV_COLLAPSE) } != 0);
            }
        }
    }

    pub fn discarded(&mut self, pages: &Range<Page>) {
        (pages.start.0 / HUGE_PAGES..pages.end.0.div_ceil(HUGE_PAGES))
            .for_each(|number| _ = self.made.remove(&number));
    }
}
