//! A worker's own stock of blocks, kept in private memory, so that most allocations need no message.
//!
//! Why it is safe. A block freed in a section waits until every lock then held has been saved: if the worker
//! dies first, the block is still in use as far as others know. And a used block, unless it has been [discarded](super::large), is
//! counted as written in full when it is handed out, since this worker's view of it may differ from others' in ways that a twin
//! cannot see. Neither is needed for a block that was handed out since the worker last synchronised, because
//! nobody else can know of it. But the open sections may have bytes of such a block, which would hide its next user's
//! from this worker. So nothing goes to the depot until those are saved.
//!
//! A block is never handed out if it lies on a page that has died with a node. Counting it as written finds
//! that out, and a page that this worker has cannot die with another.

use super::books::{Order, Returns};
use super::class::{self, Class};
use super::depot;
use super::large::{DISCARDED_BYTES, Large, TOLERATED_BYTES};
use crate::base::context::{is_alone, is_posix};
use crate::base::single_thread;
use crate::base::stores::rewrite;
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE, Page};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Question, Refusal};
use lockclock_protocol::job::{Consistency, OnFailure};
use smart_default::SmartDefault;
use std::collections::BTreeSet;
use std::ops::Range;

/// A worker's first batch of a class's spare blocks, and its largest. Each is twice the last, and at least one block.
const FIRST_BATCH_BYTES: usize = 4 << 10;
const MAX_BATCH_BYTES: usize = 4 << 20;
/// Spare blocks of a class beyond this, and beyond two, go back to the depot.
const MAX_SPARE_BYTES: usize = 8 << 20;
/// Discarded blocks take no memory, but count against `--memory`. A worker keeps one part in so many of that, in all classes together.
const DISCARDED_SHARE: u64 = 1 << 10;
/// A worker asks for credit of one part in so many of `--memory`, at least and at most. Between those it is a part of what it has spent.
const CREDIT_SHARES: (usize, usize) = (1 << 14, 1 << 10);
const SHARE_OF_SPENT: usize = 8;
/// Blocks that can be remembered as recently handed out.
const RECENT: usize = 1 << 12;
/// How many of the blocks that were freed last are searched for such a one.
const SEARCHED: usize = 256;

#[derive(Default)]
struct Stock {
    fresh: Range<usize>,
    used: Vec<usize>,
    batch_bytes: usize,
    is_in_use: bool,
    /// As of the last visit. They take memory, so they come before fresh blocks.
    has_depot_spares: bool,
}

/// Blocks that were freed while these locks were held.
struct Waiting {
    locks: Vec<LockId>,
    blocks: Vec<usize>,
}

#[derive(SmartDefault)]
pub struct Cache {
    #[default(std::iter::repeat_with(Stock::default).take(class::COUNT).collect())]
    stocks: Vec<Stock>,
    /// Counts the worker's synchronisations.
    generation: u64,
    /// Blocks with the generation in which they were handed out, by a hash of their address. Likewise the last
    /// bytes of pages that were found sound.
    #[default(vec![(0, 0); RECENT])]
    recent: Vec<(usize, u64)>,
    /// The locks held in this generation, once they have been asked for.
    held: Option<Vec<LockId>>,
    waiting: Vec<Waiting>,
    /// The held locks whose sections may have bytes of blocks that are back in stock.
    unsaved: BTreeSet<LockId>,
    /// The pages that it has found lost.
    lost: BTreeSet<Page>,
    /// The bytes of fresh blocks that it may hand out, and that it has.
    credit: usize,
    spent: usize,
    has_visited: bool,
    large: Large,
}

/// What a block that is handed out holds.
#[derive(PartialEq)]
pub enum Contents {
    Zeroes,
    Unknown,
}

/// Whether the caller's view of every free block is the latest, and no page can be lost while the job goes on.
fn has_seen_all_writes() -> bool {
    (is_alone() || single_thread::was_single()) && is_posix()
}

impl Cache {
    /// A block of a class, or else a vast one of this size. If memory is exhausted, the dead blocks make room.
    pub fn take(&mut self, class: Option<Class>, size: usize) -> Option<(usize, Contents)> {
        self.take_from(class.ok_or(depot::VAST_BLOCKS), size)
    }

    /// The same for a mapping, which never has an address that `malloc` deals.
    pub fn take_mapping(&mut self, size: usize) -> Option<(usize, Contents)> {
        let mut sources = Class::for_mapping(size).map(Ok).chain([Err(depot::VAST_MAPPINGS)]);
        sources.find_map(|source| self.take_from(source, size))
    }

    /// The source is a class, or else an area of vast blocks.
    fn take_from(&mut self, source: Result<Class, Range<usize>>, size: usize) -> Option<(usize, Contents)> {
        self.settle();
        if size >= DISCARDED_BYTES {
            self.recycle_beyond(TOLERATED_BYTES);
        }
        let take = |cache: &mut Self| match &source {
            Ok(class) => cache.take_of(*class),
            Err(area) => depot::take_vast(area, size).map(|block| (block, Contents::Zeroes)),
        };
        let (block, contents) = take(self).or_else(|| {
            self.recycle_all();
            self.give_back_discarded(0);
            take(self)
        })?;
        self.large.hand_out(block, source.map_or(size, Class::size));
        Some((block, contents))
    }

    /// Has the next block of a class be one that was handed out in this generation, if one is near. Any other must be counted as
    /// written, which takes a showing if stores are ordered.
    pub fn prefer_recent(&mut self, class: Class) {
        let (count, generation) = (self.stocks[class.0].used.len(), self.generation);
        let is_recent = |&index: &usize| {
            let block = self.stocks[class.0].used[index];
            *self.recent(block) == (block, generation)
        };
        if let Some(index) = (0..count).rev().take(SEARCHED).find(is_recent) {
            self.stocks[class.0].used.swap(index, count - 1);
        }
    }

    /// That very block, if it has been freed and is still with this worker.
    pub fn take_again(&mut self, class: Class, block: usize) -> Option<(usize, Contents)> {
        self.settle();
        if !self.has_freed(block) {
            return None;
        }
        self.large.take_all_own().into_iter().for_each(|block| self.retire(block));
        self.large.discard_beyond(0);
        self.large.take_discarded().into_iter().for_each(|block| self.restock(block.start));
        let used = &mut self.stocks[class.0].used;
        let (index, last) = (used.iter().position(|&it| it == block)?, used.len() - 1);
        used.swap(index, last);
        let taken = self.take(Some(class), class.size())?;
        if taken.0 != block {
            // It lies on a lost page.
            self.free(taken.0);
            return None;
        }
        Some(taken)
    }

    fn take_of(&mut self, class: Class) -> Option<(usize, Contents)> {
        if let Some(block) = self.large.take_own(class) {
            self.mark(block);
            self.renew(block..block + class.size());
            return Some((block, Contents::Unknown));
        }
        loop {
            let (block, is_fresh) = self.take_stocked(class).or_else(|| self.take_from_depot(class))?;
            let (bytes, was_recent) = (block..block + class.size(), self.mark(block));
            if is_fresh || class.size() >= DISCARDED_BYTES {
                if self.has_sound_ends(bytes) {
                    return Some((block, Contents::Zeroes));
                }
            } else {
                self.renew(bytes.clone());
                if was_recent || has_seen_all_writes() || self.rewrite(bytes) {
                    return Some((block, Contents::Unknown));
                }
            }
            self.credit += class.size();
        }
    }

    /// A block, and whether it is fresh.
    fn take_stocked(&mut self, class: Class) -> Option<(usize, bool)> {
        let stock = &mut self.stocks[class.0];
        stock.is_in_use = true;
        stock.used.pop().map(|block| (block, false)).or_else(|| {
            let size = class.size();
            (!stock.has_depot_spares && !stock.fresh.is_empty() && self.credit >= size).then(|| {
                (self.credit, self.spent, stock.fresh.start) =
                    (self.credit - size, self.spent + size, stock.fresh.start + size);
                (stock.fresh.start - size, true)
            })
        })
    }

    #[cold]
    fn take_from_depot(&mut self, class: Class) -> Option<(usize, bool)> {
        // Discarded blocks take no memory, and to take used ones publishes.
        let takes_memory = |class: Class| class.size() < DISCARDED_BYTES;
        let (wished_credit, stock) = (self.wished_credit(), &mut self.stocks[class.0]);
        stock.batch_bytes = (2 * stock.batch_bytes).clamp(FIRST_BATCH_BYTES, MAX_BATCH_BYTES);
        let delivery = depot::take(Order {
            class: class.0,
            count: (stock.batch_bytes / class.size()).max(1),
            takes_spares: takes_memory(class) || stock.fresh.is_empty(),
            has_range: !stock.fresh.is_empty(),
            is_new: !std::mem::replace(&mut self.has_visited, true),
            credit: self.credit,
            wished_credit,
        });
        stock.used.extend(delivery.spares.into_iter().flat_map(|run| run.step_by(class.size()).rev()));
        self.credit = delivery.credit;
        for range in delivery.ranges {
            let index = Class::at(range.start).expect("it came from a class").0;
            self.stocks[index].fresh = range;
        }
        for (index, stock) in self.stocks.iter_mut().enumerate() {
            stock.has_depot_spares = takes_memory(Class(index)) && delivery.with_spares.contains(&index);
        }
        self.take_stocked(class)
    }

    /// Credit that one worker does not use is lost to the others, so it grows only with use.
    fn wished_credit(&self) -> usize {
        let memory = runtime::welcome().job.memory as usize;
        let at_first = self.spent.clamp(FIRST_BATCH_BYTES, MAX_BATCH_BYTES);
        (self.spent / SHARE_OF_SPENT).clamp(memory / CREDIT_SHARES.0, memory / CREDIT_SHARES.1).max(at_first)
    }

    /// Notes an address as met in this generation, and tells whether it had been.
    fn mark(&mut self, address: usize) -> bool {
        let mark = (address, self.generation);
        std::mem::replace(self.recent(address), mark) == mark
    }

    /// Has the next unlock pass on what a used block holds. Under `release` it passes on everything, but for an open section's
    /// bytes in a job that outlives its workers.
    fn renew(&mut self, Range { start, end }: Range<usize>) {
        let job = &runtime::welcome().job;
        let is_passed_on = match job.consistency {
            Consistency::Release => !job.outlives_workers() || self.held().is_empty(),
            Consistency::Entry => false,
        };
        if !is_passed_on {
            runtime::call(Call::Renew(Address(start as u64)..Address(end as u64)))
                .expect("it is never refused");
        }
    }

    fn held(&mut self) -> &[LockId] {
        self.held.get_or_insert_with(|| runtime::inspect(|worker| worker.held().collect()))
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
            || has_seen_all_writes()
            || shared.all(|(_, byte)| {
                let is_known =
                    !self.lost.contains(&Address(byte as u64).page()) && self.mark(byte | (PAGE_SIZE - 1));
                is_known || self.rewrite(byte..byte + 1)
            })
    }

    /// Takes any heap block.
    pub fn free(&mut self, block: usize) {
        self.settle();
        if let Some(ousted) = self.large.keep(block) {
            ousted.into_iter().for_each(|block| self.retire(block));
            return self.recycle_beyond(class::LARGEST);
        }
        let is_recent = (block, self.generation) == *self.recent(block);
        let held = self.held.get_or_insert_with(|| runtime::inspect(|worker| worker.held().collect()));
        if is_recent {
            self.unsaved.extend(held.iter());
            return self.retire(block);
        }
        match self.waiting.last_mut() {
            _ if held.is_empty() => self.retire(block),
            Some(waiting) if waiting.locks == *held => waiting.blocks.push(block),
            _ => self.waiting.push(Waiting { locks: held.clone(), blocks: vec![block] }),
        }
    }

    /// Whether a block has been freed, and is still with this worker.
    pub fn has_freed(&self, block: usize) -> bool {
        self.large.has(block)
            || Class::at(block).is_some_and(|class| self.stocks[class.0].used.contains(&block))
    }

    /// Notes a synchronisation that is about to be made.
    pub fn before(&mut self, call: &Call) {
        self.generation += 1;
        self.held = None;
        self.large.note_synchronisation();
        if !matches!(call, Call::Ask(Question::End { .. })) {
            self.large.discard_beyond(TOLERATED_BYTES);
        }
        if let Call::Unlock(saved) | Call::UnlockOwn(saved) | Call::Wait { lock: saved, .. } = call {
            self.waiting.iter_mut().for_each(|waiting| waiting.locks.retain(|lock| lock != saved));
            self.unsaved.remove(saved);
            // Each inner section's frees would otherwise leave an entry.
            self.waiting.dedup_by(|later, earlier| {
                let are_alike = later.locks == earlier.locks;
                if are_alike {
                    earlier.blocks.append(&mut later.blocks);
                }
                are_alike
            });
        }
    }

    /// A synchronisation is over. The blocks that waited for it go on now, since this thread may never call `malloc` again.
    pub fn after(&mut self) {
        if self.waiting.iter().any(|waiting| waiting.locks.is_empty()) {
            self.settle();
            self.recycle_beyond(TOLERATED_BYTES);
        }
    }

    /// Gives all to the depot, for a thread that is ending.
    pub fn give_back(&mut self) {
        self.settle();
        self.recycle_all();
        let mut returns = Returns { credit: std::mem::take(&mut self.credit), ..Returns::default() };
        for (index, stock) in self.stocks.iter_mut().enumerate() {
            returns.spares.extend(stock.take_used(Class(index), 0));
            returns.ranges.extend(Some(std::mem::take(&mut stock.fresh)).filter(|fresh| !fresh.is_empty()));
        }
        if std::mem::take(&mut self.has_visited) || !returns.spares.is_empty() {
            self.generation += 1;
            depot::give_back(returns);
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
            saved.into_iter().flat_map(|waiting| waiting.blocks).for_each(|block| self.retire(block));
        }
    }

    /// Takes a block that nobody will use again. A worker keeps no more dead bytes than one block of a class can have.
    fn retire(&mut self, block: usize) {
        if Class::at(block).is_some_and(|class| class.size() < DISCARDED_BYTES) {
            return self.restock(block);
        }
        super::block_around(block).into_iter().for_each(|block| self.large.bury(block));
        self.recycle_beyond(class::LARGEST);
    }

    fn recycle_all(&mut self) {
        self.large.take_all_own().into_iter().for_each(|block| self.retire(block));
        self.recycle_beyond(0);
    }

    /// Discards the dead blocks if they have more than so many bytes, and restocks all that have been.
    fn recycle_beyond(&mut self, bytes: usize) {
        self.large.discard_beyond(bytes);
        let discarded = self.large.take_discarded();
        discarded.iter().for_each(|block| self.restock(block.start));
        if !discarded.is_empty() {
            let share = (runtime::welcome().job.memory / DISCARDED_SHARE) as usize;
            self.give_back_discarded(share.max(MAX_SPARE_BYTES));
        }
    }

    /// Keeps at most so many bytes of discarded blocks. The smallest stay, for which a visit to the depot would count most.
    fn give_back_discarded(&mut self, mut room: usize) {
        if !self.unsaved.is_empty() {
            return;
        }
        let mut runs = Vec::new();
        for (class, stock) in (0..).map(Class).zip(&mut self.stocks) {
            if class.size() >= DISCARDED_BYTES {
                let fitting = room / class.size();
                if stock.used.len() > fitting {
                    runs.extend(stock.take_used(class, fitting / 2));
                }
                room -= stock.used.len() * class.size();
            }
        }
        self.pass_on(runs);
    }

    fn pass_on(&mut self, spares: Vec<Range<usize>>) {
        if !spares.is_empty() {
            // Another worker may now use them, and they may come back within this generation.
            self.generation += 1;
            depot::give_back(Returns { spares, ..Returns::default() });
        }
    }

    fn restock(&mut self, block: usize) {
        let Some(class) = Class::at(block) else { return depot::free_vast(block) };
        let stock = &mut self.stocks[class.0];
        stock.used.push(block);
        // Discarded blocks take no memory, and a worker that has asked for some will probably ask again.
        let is_cheap = class.size() >= DISCARDED_BYTES && stock.is_in_use;
        let has_too_many =
            !is_cheap && stock.used.len() > 2 && stock.used.len() * class.size() > MAX_SPARE_BYTES;
        if has_too_many && self.unsaved.is_empty() {
            let runs = stock.take_used(class, stock.used.len() / 2);
            self.pass_on(runs);
        }
    }
}

impl Stock {
    /// Removes the used blocks but for the `kept` that were freed last, and joins them into runs.
    fn take_used(&mut self, class: Class, kept: usize) -> Vec<Range<usize>> {
        let mut blocks: Vec<_> = self.used.drain(..self.used.len() - kept).collect();
        blocks.sort_unstable();
        let runs = blocks.chunk_by(|block, next| block + class.size() == *next);
        runs.map(|run| run[0]..run[0] + run.len() * class.size()).collect()
    }
}
