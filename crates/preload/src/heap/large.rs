//! Freed blocks that are made of whole pages. They cost what was written in them, and not their size.
//!
//! A block that is still its worker's *own* is kept as it is, and dealt again with no word to anybody. If it is too large
//! for that, only the pages that the worker has touched are discarded. Any other large block is *dead*. Dead blocks gather, and are discarded together: that takes a few round trips for any number and size, and
//! leaves them as good as fresh.
//!
//! Why it is safe. A block is its worker's own if, from when it was handed out until it was freed, the worker neither
//! synchronised nor made a release. So nobody else has used it, and no lock has bytes of it. What it holds are that worker's
//! unlocked writes, as in a block that had never been freed.

use super::class::{self, Class};
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE, Page};
use lockclock_protocol::call::Call;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Blocks of this size and more begin on a page, and share none.
const PAGED_BYTES: usize = 4 * PAGE_SIZE;
/// A smaller block is cheaper to send than to tell every node of.
pub const DISCARDED_BYTES: usize = 64 << 10;
/// So many dead bytes are not yet worth their round trips. Fresh blocks are dealt meanwhile.
pub const TOLERATED_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Large {
    /// The blocks that have been handed out since the worker last synchronised, each with its size and the worker's
    /// generation then.
    handed: BTreeMap<usize, (usize, u64)>,
    own: BTreeSet<usize>,
    own_bytes: usize,
    /// The dead blocks, and those that have been discarded and are in no stock yet.
    dead: Vec<Range<usize>>,
    discarded: Vec<Range<usize>>,
}

fn pages(bytes: &Range<usize>) -> Range<Page> {
    Address(bytes.start as u64).page()..Address(bytes.end.next_multiple_of(PAGE_SIZE) as u64).page()
}

/// Tells the node of a vast block that the program is being given.
pub fn announce(bytes: &Range<usize>) {
    runtime::call(Call::Allocated(pages(bytes))).expect("any program may say so");
}

/// Makes the pages of these bytes zeroes everywhere.
pub fn discard(bytes: &[Range<usize>]) {
    discard_pages(bytes.iter().map(pages).collect());
}

fn discard_pages(pages: Vec<Range<Page>>) {
    if !pages.is_empty() {
        runtime::call(Call::Discard(pages)).expect("a discard is never refused");
    }
}

/// In a job that outlives its workers, the next publication would send what the worker's own blocks hold.
fn most_own_bytes() -> usize {
    if runtime::welcome().job.outlives_workers() { TOLERATED_BYTES } else { class::LARGEST }
}

impl Large {
    pub fn hand_out(&mut self, block: usize, size: usize) {
        if size >= PAGED_BYTES {
            self.handed.insert(block, (size, runtime::inspect(|worker| worker.generation())));
        }
    }

    /// Others may come to know of the blocks that are handed out.
    pub fn note_synchronisation(&mut self) {
        self.handed.clear();
    }

    /// Takes a block that is being freed, if it is the worker's own. Gives those that must make room for it.
    pub fn keep(&mut self, block: usize) -> Option<BTreeSet<usize>> {
        let (size, generation) = self.handed.remove(&block)?;
        if generation != runtime::inspect(|worker| worker.generation()) {
            return None;
        }
        let bytes = block..block + size;
        runtime::call(Call::Undo(pages(&bytes))).expect("undoing is never refused");
        if size > most_own_bytes() || Class::at(block).is_none() {
            discard_pages(runtime::inspect(move |worker| worker.touched(pages(&(block..block + size)))));
            self.discarded.push(bytes);
            return Some(BTreeSet::new());
        }
        let ousted =
            if self.own_bytes + size > most_own_bytes() { self.take_all_own() } else { BTreeSet::new() };
        self.own.insert(block);
        self.own_bytes += size;
        Some(ousted)
    }

    pub fn take_own(&mut self, class: Class) -> Option<usize> {
        let block = self.own.extract_if(class.area(), |_| true).next()?;
        self.own_bytes -= class.size();
        Some(block)
    }

    pub fn take_all_own(&mut self) -> BTreeSet<usize> {
        self.own_bytes = 0;
        std::mem::take(&mut self.own)
    }

    pub fn has(&self, block: usize) -> bool {
        self.own.contains(&block) || self.dead.iter().chain(&self.discarded).any(|freed| freed.start == block)
    }

    pub fn bury(&mut self, block: Range<usize>) {
        self.dead.push(block);
    }

    /// Discards the dead blocks, if they have more than so many bytes.
    pub fn discard_beyond(&mut self, bytes: usize) {
        if self.dead.iter().map(Range::len).sum::<usize>() > bytes {
            discard(&self.dead);
            self.discarded.append(&mut self.dead);
        }
    }

    pub fn take_discarded(&mut self) -> Vec<Range<usize>> {
        std::mem::take(&mut self.discarded)
    }
}
