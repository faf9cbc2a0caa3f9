//! Large blocks that no other worker has ever known of. They cost what was written in them, and not their size.
//!
//! Why it is safe. Such a block was fresh when this worker first handed it out, and has each time been freed before the
//! worker next synchronised. So only this worker has written to it, and outside its footprint the block is zero
//! everywhere. Nobody can need what it held when it was freed, so that need not be saved with a section.

use crate::base::layout::VAST;
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE, Page};
use lockclock_protocol::call::Call;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Blocks of this size and more begin on a page, and share none.
const LEAST_BYTES: usize = 4 * PAGE_SIZE;

pub struct Unshared {
    /// The start and the end of each that has been handed out since the worker last synchronised.
    handed: BTreeMap<usize, usize>,
    /// Those that are in the worker's stock.
    spare: BTreeSet<usize>,
    has_asked_for_footprint: bool,
}

fn pages(bytes: &Range<usize>) -> Range<Page> {
    Address(bytes.start as u64).page()..Address(bytes.end.next_multiple_of(PAGE_SIZE) as u64).page()
}

impl Unshared {
    pub const fn new() -> Self {
        Self { handed: BTreeMap::new(), spare: BTreeSet::new(), has_asked_for_footprint: false }
    }

    pub fn hand_out(&mut self, block: Range<usize>, is_fresh: bool) {
        if block.len() >= LEAST_BYTES && (is_fresh || self.spare.remove(&block.start)) {
            if !std::mem::replace(&mut self.has_asked_for_footprint, true) {
                runtime::call(Call::KeepFootprint).expect("that is never refused");
            }
            self.handed.insert(block.start, block.end);
        }
    }

    pub fn free(&mut self, block: usize) {
        let Some(end) = self.handed.remove(&block) else { return };
        runtime::call(Call::Undo(pages(&(block..end)))).expect("undoing is never refused");
        self.spare.insert(block);
    }

    /// Takes a spare vast block. It is given up if more than `most_written` of its first `size` bytes may have been written.
    pub fn take_vast(&mut self, size: usize, most_written: usize) -> Option<usize> {
        let block = *self.spare.range(VAST).next_back()?;
        self.spare.remove(&block);
        let pages = pages(&(block..block + size));
        let runs = runtime::inspect(move |worker| worker.footprint(pages));
        let written: u64 = runs.iter().map(|run| run.end.start().0 - run.start.start().0).sum();
        (written <= most_written as u64).then_some(block)
    }

    /// Others may come to know of the blocks that are handed out.
    pub fn note_synchronisation(&mut self) {
        self.handed.clear();
    }

    /// These blocks leave the worker's stock for the depot.
    pub fn give_back(&mut self, runs: &[Range<usize>]) {
        self.spare.retain(|block| !runs.iter().any(|run| run.contains(block)));
    }

    /// The block that holds an address, if it is one of these and is handed out.
    pub fn around(&self, address: usize) -> Option<Range<usize>> {
        let (&start, &end) = self.handed.range(..=address).next_back()?;
        (address < end).then_some(start..end)
    }

    /// The parts of some bytes that anybody may ever have written.
    pub fn written(&self, bytes: Range<usize>) -> impl Iterator<Item = Range<usize>> + use<> {
        let (pages, Range { start, end }) = (pages(&bytes), bytes);
        let is_unshared = self.around(start).is_some_and(|block| end <= block.end);
        let runs = is_unshared.then(|| runtime::inspect(move |worker| worker.footprint(pages)));
        let whole = runs.is_none().then_some(start..end);
        let clip = move |run: Range<Page>| {
            start.max(run.start.start().0 as usize)..end.min(run.end.start().0 as usize)
        };
        runs.into_iter().flatten().map(clip).chain(whole)
    }
}
