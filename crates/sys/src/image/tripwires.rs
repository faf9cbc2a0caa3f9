//! *Tripwires* tell a worker which blocks of some memory may look different to it since it last looked.
//!
//! Each block has a count beside the image's pages, which is odd while it is *armed*. A worker arms a block and remembers its count before it
//! looks. Whoever changes an armed block then *trips* it, by adding one. Blocks that lie far apart may share a count.
//!
//! Why it is safe. Counts only grow. A change comes before its trip, and arming before the look, each with a fence between. So either
//! the look finds the change, or the count is no longer the one that was remembered.

use lockclock_memory::{Address, Block, Page};
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, fence};

/// Enough for 64 GB in a row.
const COUNTS: u64 = 1 << 18;
/// More than any address space has. A stray store to the bounds must not make an address overflow.
const BLOCKS: u64 = 1 << 40;

/// Zeroes are those of which none has ever been armed.
#[repr(C)]
pub struct Tripwires {
    /// Tells this image from the one that a worker had before its job went back.
    birth: AtomicU64,
    /// The bounds of the blocks that have ever been armed. The first is inverted, so that both only grow.
    start: AtomicU64,
    end: AtomicU64,
    /// How many trips have begun, and how many have ended.
    begun: AtomicU64,
    ended: AtomicU64,
    counts: [AtomicU64; COUNTS as usize],
}

/// What a worker remembers of a range of addresses.
pub struct Seen {
    range: Range<usize>,
    birth: u64,
    /// The number of trips that these counts take in.
    trips: u64,
    counts: Vec<u64>,
}

fn blocks_of(range: &Range<usize>) -> Range<u64> {
    let number = |address: usize| Address(address as u64).page().block().0;
    number(range.start)..number(range.end - 1) + 1
}

impl Tripwires {
    pub(super) fn note_birth(&self) {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
        self.birth.store((now.tv_sec as u64) << 30 | now.tv_nsec as u64, SeqCst);
    }

    fn count(&self, Block(block): Block) -> &AtomicU64 {
        const SCATTER: u64 = 0x9E37_79B1;
        &self.counts[((block + block / COUNTS * SCATTER) % COUNTS) as usize]
    }

    /// Widens the bounds to take in a range that is not empty.
    pub fn cover(&self, range: &Range<usize>) {
        self.start.fetch_max(!blocks_of(range).start, SeqCst);
        self.end.fetch_max(blocks_of(range).end, SeqCst);
    }

    /// No other block was armed when the caller's changes so far were made.
    pub(super) fn bounds(&self) -> Range<Block> {
        fence(SeqCst);
        let end = self.end.load(SeqCst).min(BLOCKS);
        Block(end.min(!self.start.load(SeqCst)))..Block(end)
    }

    /// Tells whether the block was armed.
    pub(super) fn trip(&self, block: Block) -> bool {
        let count = self.count(block).load(SeqCst);
        let is_armed = count % 2 == 1;
        if is_armed {
            self.begun.fetch_add(1, SeqCst);
            self.count(block).fetch_max(count + 1, SeqCst);
            self.ended.fetch_add(1, SeqCst);
        }
        is_armed
    }

    pub(super) fn trip_all(&self, pages: Range<Page>) {
        let bounds = self.bounds();
        let within = pages.start.max(bounds.start.start())..pages.end.min(bounds.end.start());
        if !within.is_empty() {
            Block::covering(within).for_each(|(block, _)| _ = self.trip(block));
        }
    }
}

impl Seen {
    /// Nothing yet, of a range that is not empty.
    pub fn new(range: Range<usize>) -> Self {
        Self { range, birth: 0, trips: 0, counts: Vec::new() }
    }

    /// That range.
    pub fn range(&self) -> &Range<usize> {
        &self.range
    }

    /// Whether [`Self::renew`] would give nothing.
    pub fn is_current(&mut self, wires: &Tripwires) -> bool {
        let trips = wires.ended.load(SeqCst);
        let is_same = |(block, &count): (u64, &u64)| wires.count(Block(block)).load(SeqCst) == count;
        let is_current = self.birth == wires.birth.load(SeqCst)
            && (self.trips == wires.begun.load(SeqCst)
                || blocks_of(&self.range).zip(&self.counts).all(is_same));
        if is_current {
            self.trips = trips;
        }
        is_current
    }

    /// Gives the parts that may have changed since they were last given, if their blocks are wanted. The caller must go on to look at them.
    pub fn renew(&mut self, wires: &Tripwires, is_wanted: impl Fn(Block) -> bool) -> Vec<Range<usize>> {
        let (blocks, birth) = (blocks_of(&self.range), wires.birth.load(SeqCst));
        if std::mem::replace(&mut self.birth, birth) != birth {
            self.counts = vec![0; (blocks.end - blocks.start) as usize];
            wires.cover(&self.range);
        }
        self.trips = wires.ended.load(SeqCst);
        let mut parts: Vec<Range<usize>> = Vec::new();
        for (block, seen) in blocks.map(Block).zip(&mut self.counts) {
            let count = wires.count(block);
            let is_tripped = *seen == 0 || *seen != count.load(SeqCst);
            if is_tripped && !is_wanted(block) {
                self.trips = u64::MAX;
            } else if is_tripped {
                *seen = count.fetch_or(1, SeqCst) | 1;
                let [start, end] = [block, block.next()]
                    .map(|it| (it.start().start().0 as usize).clamp(self.range.start, self.range.end));
                match parts.last_mut().filter(|last| last.end == start) {
                    Some(last) => last.end = end,
                    None => parts.push(start..end),
                }
            }
        }
        fence(SeqCst);
        parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stray_bounds_stay_within_the_address_space() {
        // SAFETY: all zeroes is a value of it.
        let wires: Box<Tripwires> = unsafe { Box::new_zeroed().assume_init() };
        wires.start.store(!5, SeqCst);
        wires.end.store(1 << 63, SeqCst);
        assert!(wires.bounds().start.start() < wires.bounds().end.start());
    }
}
