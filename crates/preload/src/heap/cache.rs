//! A worker's own stock of blocks, kept in private memory, so that most allocations need no message.
//!
//! Why it is safe. A block freed in a section waits until every lock then held has been saved: if the worker
//! dies first, the block is still in use as far as others know. And a used block is counted as written in
//! full when it is handed out, since this worker's view of it may differ from others' in ways that a twin
//! cannot see. Neither is needed for a block that was handed out since the worker last synchronised, because
//! nobody else can know of it. But the open sections may have bytes of such a block, which would hide its next user's
//! from this worker. So nothing goes to the depot until those are saved.
//!
//! A block is never handed out if it lies on a page that has died with a node. Counting it as written finds
//! that out, and a page that this worker has cannot die with another.

use super::class::{self, Class};
use super::depot::{self, Batch};
use super::unshared::Unshared;
use crate::base::stores::rewrite;
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE, Page};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Refusal};
use lockclock_protocol::job::OnFailure;
use std::collections::BTreeSet;
use std::ops::Range;

/// A worker's first batch of a class, and its largest. Each is twice the last, and at least one block.
const FIRST_BATCH_BYTES: usize = 4 << 10;
const MAX_BATCH_BYTES: usize = 4 << 20;
/// Spare blocks of a class beyond this, and beyond two, go back to the depot.
const MAX_SPARE_BYTES: usize = 8 << 20;
/// A thread that ends with less than this does not trouble the depot.
const NEGLIGIBLE_BYTES: usize = 32 << 10;
/// Blocks that can be remembered as recently handed out.
const RECENT: usize = 1 << 12;

struct Stock {
    fresh: Range<usize>,
    used: Vec<usize>,
    batch_bytes: usize,
}

/// Blocks that were freed while these locks were held.
struct Waiting {
    locks: Vec<LockId>,
    blocks: Vec<usize>,
}

pub struct Cache {
    stocks: [Stock; class::COUNT],
    /// Counts the worker's synchronisations.
    generation: u64,
    /// Blocks with the generation in which they were handed out, by a hash of their address. Likewise the last
    /// bytes of pages that were found sound.
    recent: [(usize, u64); RECENT],
    /// The locks held in this generation, once they have been asked for.
    held: Option<Vec<LockId>>,
    waiting: Vec<Waiting>,
    /// The held locks whose sections may have bytes of blocks that are back in stock.
    unsaved: BTreeSet<LockId>,
    /// The pages that it has found lost, and the bytes given up for that of which the depot has not heard.
    lost: BTreeSet<Page>,
    written_off: usize,
    pub unshared: Unshared,
}

/// What a block that is handed out holds.
#[derive(PartialEq)]
pub enum Contents {
    Zeroes,
    /// What this worker wrote since it last synchronised.
    Own,
    /// Anything.
    Unknown,
}

impl Cache {
    pub const fn new() -> Self {
        let stocks = [const { Stock { fresh: 0..0, used: Vec::new(), batch_bytes: 0 } }; class::COUNT];
        Self {
            stocks,
            generation: 0,
            recent: [(0, 0); RECENT],
            held: None,
            waiting: Vec::new(),
            unsaved: BTreeSet::new(),
            lost: BTreeSet::new(),
            written_off: 0,
            unshared: Unshared::new(),
        }
    }

    pub fn take(&mut self, class: Class) -> Option<(usize, Contents)> {
        self.settle();
        loop {
            let (block, is_fresh) = self.stocks[class.0].take(class, &mut self.written_off)?;
            let (bytes, was_recent) = (block..block + class.size(), self.mark(block));
            self.unshared.hand_out(bytes.clone(), is_fresh);
            let usable = if is_fresh {
                self.has_sound_ends(bytes).then_some(Contents::Zeroes)
            } else if was_recent {
                Some(Contents::Own)
            } else {
                self.unshared.written(bytes).all(|part| self.rewrite(part)).then_some(Contents::Unknown)
            };
            match usable {
                Some(contents) => return Some((block, contents)),
                None => self.written_off += class.size(),
            }
        }
    }

    /// A block that is too large for any class. A used one is dealt again only if that costs no more than one of a class.
    pub fn take_vast(&mut self, size: usize) -> Option<(usize, Contents)> {
        let spare = self.unshared.take_vast(size, class::LARGEST);
        let block = depot::take_vast(size, spare)?;
        self.mark(block);
        self.unshared.hand_out(block..block + size, true);
        if spare != Some(block) {
            return Some((block, Contents::Zeroes));
        }
        if self.unshared.written(block..block + size).all(|part| self.rewrite(part)) {
            return Some((block, Contents::Unknown));
        }
        depot::free_vast(block);
        self.take_vast(size)
    }

    /// Notes an address as met in this generation, and tells whether it had been.
    fn mark(&mut self, address: usize) -> bool {
        let mark = (address, self.generation);
        std::mem::replace(self.recent(address), mark) == mark
    }

    /// Counts bytes as written, unless they lie on a lost page.
    fn rewrite(&mut self, bytes: Range<usize>) -> bool {
        if self.lost.contains(&Address(bytes.start as u64).page()) {
            return false;
        }
        let Err(Refusal::Lost(page)) = rewrite(bytes) else { return true };
        self.lost.insert(page);
        false
    }

    /// Whether a fresh block shares no page with a neighbour that has taken it to its owner's death.
    fn has_sound_ends(&mut self, bytes: Range<usize>) -> bool {
        let ends = [(bytes.start, bytes.start), (bytes.end, bytes.end - 1)];
        let mut shared = ends.into_iter().filter(|(edge, _)| !edge.is_multiple_of(PAGE_SIZE));
        runtime::welcome().job.on_failure() == OnFailure::Stop
            || shared.all(|(_, byte)| {
                let is_known =
                    !self.lost.contains(&Address(byte as u64).page()) && self.mark(byte | (PAGE_SIZE - 1));
                is_known || self.rewrite(byte..byte + 1)
            })
    }

    /// Takes any heap block.
    pub fn free(&mut self, block: usize) {
        self.settle();
        let is_recent = (block, self.generation) == *self.recent(block);
        let held = self.held.get_or_insert_with(|| runtime::inspect(|worker| worker.held().collect()));
        if is_recent {
            self.unsaved.extend(held.iter());
            self.unshared.free(block);
            return self.restock(block);
        }
        match self.waiting.last_mut() {
            _ if held.is_empty() => self.restock(block),
            Some(waiting) if waiting.locks == *held => waiting.blocks.push(block),
            _ => self.waiting.push(Waiting { locks: held.clone(), blocks: vec![block] }),
        }
    }

    /// Notes a synchronisation that is about to be made.
    pub fn before(&mut self, call: &Call) {
        self.generation += 1;
        self.held = None;
        self.unshared.note_synchronisation();
        if let Call::Unlock(saved) | Call::UnlockOwn(saved) | Call::Wait { lock: saved, .. } = call {
            self.waiting.iter_mut().for_each(|waiting| waiting.locks.retain(|lock| lock != saved));
            self.unsaved.remove(saved);
        }
    }

    /// Gives all to the depot, for a thread that is ending.
    pub fn give_back(&mut self) {
        self.settle();
        let mut runs = Vec::new();
        for (index, stock) in self.stocks.iter_mut().enumerate() {
            runs.extend(stock.take_used(Class(index), 0));
            runs.extend(Some(std::mem::take(&mut stock.fresh)).filter(|fresh| !fresh.is_empty()));
        }
        self.unshared.give_back(&runs);
        if runs.iter().map(Range::len).sum::<usize>() > NEGLIGIBLE_BYTES {
            depot::give_back(&runs);
        }
    }

    fn recent(&mut self, block: usize) -> &mut (usize, u64) {
        const SPREAD: usize = 0x9E37_79B9_7F4A_7C15;
        &mut self.recent[block.wrapping_mul(SPREAD) >> (usize::BITS - RECENT.ilog2())]
    }

    /// Restocks the blocks whose sections have been saved. Only a synchronisation can have changed that.
    fn settle(&mut self) {
        if self.held.is_none() && !self.waiting.is_empty() {
            let saved: Vec<_> = self.waiting.extract_if(.., |waiting| waiting.locks.is_empty()).collect();
            saved.into_iter().flat_map(|waiting| waiting.blocks).for_each(|block| self.restock(block));
        }
    }

    fn restock(&mut self, block: usize) {
        let Some(class) = Class::at(block) else { return depot::free_vast(block) };
        let stock = &mut self.stocks[class.0];
        stock.used.push(block);
        let has_too_many = stock.used.len() > 2 && stock.used.len() * class.size() > MAX_SPARE_BYTES;
        if has_too_many && self.unsaved.is_empty() {
            let runs = stock.take_used(class, stock.used.len() / 2);
            // Another worker may now use them, and they may come back within this generation.
            self.generation += 1;
            self.unshared.give_back(&runs);
            depot::give_back(&runs);
        }
    }
}

impl Stock {
    /// A block, and whether it is fresh. If it goes to the depot, that takes `written_off` off its books.
    fn take(&mut self, class: Class, written_off: &mut usize) -> Option<(usize, bool)> {
        if self.used.is_empty() && self.fresh.is_empty() {
            self.batch_bytes = (2 * self.batch_bytes).clamp(FIRST_BATCH_BYTES, MAX_BATCH_BYTES);
            let count = (self.batch_bytes / class.size()).max(1);
            for batch in depot::take(class, count, std::mem::take(written_off)) {
                match batch {
                    Batch::Fresh(blocks) => self.fresh = blocks,
                    Batch::Used(blocks) => self.used.extend(blocks.step_by(class.size()).rev()),
                }
            }
        }
        self.used.pop().map(|block| (block, false)).or_else(|| {
            let block = self.fresh.next()?;
            self.fresh.start = block + class.size();
            Some((block, true))
        })
    }

    /// Removes the used blocks but for the `kept` that were freed last, and joins them into runs.
    fn take_used(&mut self, class: Class, kept: usize) -> Vec<Range<usize>> {
        let mut blocks: Vec<_> = self.used.drain(..self.used.len() - kept).collect();
        blocks.sort_unstable();
        let runs = blocks.chunk_by(|block, next| block + class.size() == *next);
        runs.map(|run| run[0]..run[0] + run.len() * class.size()).collect()
    }
}
