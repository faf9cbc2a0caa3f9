//! Faults by `mprotect`. The kernel keeps a mapping for each run of like pages and allows only so many,
//! so they are counted here.

use super::span;
use lockclock_memory::{Page, PageBytes};
use rustc_hash::FxHashMap;
use rustix::mm::{Advice, MprotectFlags, madvise, mprotect};
use std::io;
use std::ops::Range;

/// The kernel's limit on a process's mappings, where `/proc` does not tell.
const USUAL_MAPPING_LIMIT: usize = 65_530;
const WRITABLE: MprotectFlags = MprotectFlags::READ.union(MprotectFlags::WRITE);

pub(super) struct Mprotect {
    runs: Runs,
    /// Half the kernel's limit. The rest is for the program, and for splits made between two checks.
    most_runs: usize,
}

impl Mprotect {
    pub fn new() -> Self {
        let limit = std::fs::read_to_string("/proc/sys/vm/max_map_count").ok();
        let limit = limit.and_then(|text| text.trim().parse().ok()).unwrap_or(USUAL_MAPPING_LIMIT);
        Self { runs: Runs::default(), most_runs: limit / 2 }
    }

    pub fn is_crowded(&self) -> bool {
        self.runs.edges > self.most_runs
    }

    /// # Safety
    /// The pages must be a fresh writable mapping.
    pub unsafe fn arm(&mut self, pages: &Range<Page>) -> io::Result<()> {
        let (start, length) = span(pages);
        // SAFETY: the caller's promise.
        unsafe {
            // Pieces of a mapping merge again only if it was written before it was first split.
            start.cast::<u8>().write_volatile(0);
            madvise(start, length, Advice::LinuxDontNeed)?;
            Ok(mprotect(start, length, MprotectFlags::empty())?)
        }
    }

    /// # Safety
    /// As for every method below, the pages must lie in an armed range.
    pub unsafe fn install(&mut self, page: Page, bytes: &PageBytes, writable: bool) -> io::Result<()> {
        let pages = page..page.next();
        // SAFETY: the page is ours, and writable when it is written.
        unsafe {
            self.set(&pages, WRITABLE)?;
            span(&pages).0.cast::<PageBytes>().copy_from_nonoverlapping(bytes, 1);
            if writable { Ok(()) } else { self.protect(&pages, false) }
        }
    }

    pub unsafe fn protect(&mut self, pages: &Range<Page>, writable: bool) -> io::Result<()> {
        // SAFETY: the caller's promise.
        unsafe { self.set(pages, if writable { WRITABLE } else { MprotectFlags::READ }) }
    }

    pub unsafe fn hide(&mut self, pages: &Range<Page>) -> io::Result<()> {
        // SAFETY: the caller's promise.
        unsafe { self.set(pages, MprotectFlags::empty()) }
    }

    unsafe fn set(&mut self, pages: &Range<Page>, flags: MprotectFlags) -> io::Result<()> {
        self.runs.set(pages, flags);
        let (start, length) = span(pages);
        // SAFETY: the caller's promise.
        Ok(unsafe { mprotect(start, length, flags) }?)
    }
}

/// Each page's protection, in groups of 64, and the number of places where it changes.
#[derive(Default)]
struct Runs {
    groups: FxHashMap<u64, Group>,
    edges: usize,
}

#[derive(Clone, Copy, Default)]
struct Group {
    readable: u64,
    writable: u64,
}

impl Runs {
    fn set(&mut self, pages: &Range<Page>, flags: MprotectFlags) {
        let mut page = pages.start.0;
        while page < pages.end.0 {
            let (index, count) = (page / 64, (64 - page % 64).min(pages.end.0 - page));
            let mask = u64::MAX >> (64 - count) << (page % 64);
            let with = |bits: u64, flag| if flags.contains(flag) { bits | mask } else { bits & !mask };
            let [before, old, after] =
                [index.wrapping_sub(1), index, index + 1].map(|index| self.group(index));
            let new = Group {
                readable: with(old.readable, MprotectFlags::READ),
                writable: with(old.writable, MprotectFlags::WRITE),
            };
            self.edges += new.edges(before) + after.edges(new);
            self.edges -= old.edges(before) + after.edges(old);
            if new.readable == 0 {
                self.groups.remove(&index);
            } else {
                self.groups.insert(index, new);
            }
            page += count;
        }
    }

    fn group(&self, index: u64) -> Group {
        self.groups.get(&index).copied().unwrap_or_default()
    }
}

impl Group {
    /// The pages that differ from the one below them.
    fn edges(self, below: Self) -> usize {
        let changes = |bits: u64, below: u64| bits ^ (bits << 1 | below >> 63);
        (changes(self.readable, below.readable) | changes(self.writable, below.writable)).count_ones()
            as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn edges_are_counted_exactly(changes in prop::collection::vec((1..300u64, 1..150u64, 0..3usize), 0..40)) {
            let (mut runs, mut model) = (Runs::default(), [0; 512]);
            for (first, count, kind) in changes {
                let flags = [MprotectFlags::empty(), MprotectFlags::READ, WRITABLE][kind];
                runs.set(&(Page(first)..Page(first + count)), flags);
                model[first as usize..][..count as usize].fill(kind);
                prop_assert_eq!(runs.edges, model.windows(2).filter(|pair| pair[0] != pair[1]).count());
            }
        }
    }
}
