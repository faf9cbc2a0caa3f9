//! Giving memory back, a block at a time: to stay within `--cache`, or because the machine is short of it.
//!
//! A node goes round the blocks that have memory, and evicts its copies of pages that are stored elsewhere. That costs
//! no message, and nor does freeing an owned page that is all zeroes. If the machine still lacks memory, as when `main`
//! sets up the arrays of a whole cluster, the other owned pages are *spilled*: sent to their homes, and then evicted.
//! Either way the memory goes only as the workers let go of it.
//!
//! Once `main` has had much spilled, the rest of what it has filled follows at leisure, though the machine is no longer short. That
//! *spreads* it over the homes, or all threads would queue for it here, and this machine would have no room for its own.
//! It begins sooner if that can be [foreseen](super::overfill).
//!
//! What the machine only *wants*, as room for checkpoints, is not spilled, unless spreading would send it anyway.
//!
//! Why it is safe. A spill is a surrender and then an eviction, and either may happen at any moment. A page that has no
//! memory reads as zeroes, and one is found to be so and freed in one step, while no worker can store to it.

use super::block::{CachedBlock, Reader};
use super::overfill::Overfill;
use super::spills::Spills;
use super::state::State::{Offered, Owned};
use super::{ENTRIES_SHARE, Fault, Need, PageUser};
use crate::context::Context;
use crate::types::call::Access;
use crate::types::job::{Lack, Mode};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Block, Clock, Image, PAGE_SIZE, Page, PageMap, PageSet, runs};
use std::collections::VecDeque;
use std::ops::Range;

/// One part in this many of `--cache` is left spare: a heap grows by huge pages, and gives memory back late.
const SPARE_SHARE: u64 = 4;
/// The most blocks that are passed over at one time. A node that cannot give anything back has other work to do.
const MOST_SKIPPED: usize = 1024;
/// Spreading begins when so many windows of pages have been spilled, and takes one part in so many of a window.
const SPREADING_FACTOR: usize = 8;

#[derive(Default)]
pub(super) struct Cache {
    /// The blocks that have had memory since they were last evicted, in the order that eviction visits them.
    queue: VecDeque<Block>,
    spills: Spills,
    overfill: Overfill,
    /// How many pages have been spilled of blocks that only `main` has used here.
    spilled: usize,
    /// The pages of any block that have been spilled since a checkpoint last asked.
    departed: PageMap,
    /// The machine's looks at its memory for which spreading rests. Each start of a thread would wait for what is on its way.
    resting: u8,
    /// The bytes that count against `--cache`, and the pages that the machine still wants back.
    charge: usize,
    shortage: usize,
    /// So many of those it can do without.
    dispensable: usize,
    /// The pages that have been freed without a spill, since the machine last looked at its memory.
    shed: usize,
    /// As in [`Lack`].
    holds: bool,
    rests: bool,
    is_dire: bool,
    window: Option<usize>,
    /// While workers are throttled: the pages that they may still fill. One grant may overdraw it.
    credit: Option<isize>,
    /// Whether the machine is within the room that spills take.
    is_tight: bool,
    /// Whether the program is known to have started a thread.
    has_threads: bool,
}

impl Cache {
    /// A thread is being started. Spreading goes on once none has been between two looks.
    pub fn note_spawn(&mut self) {
        (self.resting, self.has_threads) = (2, true);
    }

    /// A worker may now fill so many pages that had no memory.
    pub fn note_filling(&mut self, block: Block, pages: usize) {
        self.overfill.note_filling(block, pages);
        self.credit = self.credit.map(|credit| credit - pages as isize);
    }

    /// Whether the queue has more than it should. Its newest blocks stay, since workers may still be filling them.
    fn is_overfull(&self, cx: &Context) -> bool {
        (self.shortage > 0 && self.queue.len() > cx.job.limits.unspilled_blocks) || self.exceeds_cache(cx)
    }

    fn exceeds_cache(&self, cx: &Context) -> bool {
        let exceeds = |cache| self.charge as u64 > cache - cache / ENTRIES_SHARE - cache / SPARE_SHARE;
        cx.job.cache.is_some_and(exceeds) && self.queue.len() > cx.job.limits.least_blocks
    }

    /// The most pages that are to be on their way to their homes.
    fn window(&self, cx: &Context) -> usize {
        cx.job.limits.spilling_pages.min(self.window.unwrap_or(usize::MAX))
    }

    fn is_spreading(&self, cx: &Context) -> bool {
        self.spilled >= SPREADING_FACTOR * cx.job.limits.spilling_pages
    }

    /// The pages that are still to be spilled, if there is no other way.
    fn needed(&self) -> usize {
        self.shortage.saturating_sub(self.dispensable)
    }

    /// Whether what `main` has filled may be spilled now, though that is not needed.
    fn may_spread(&self, cx: &Context) -> bool {
        planted::bug!(SpreadsDuringPause => return self.is_spreading(cx));
        self.is_spreading(cx) && !self.rests
    }

    /// The next block to spill at the link's full pace, and whether `main` has filled it.
    fn next_to_spill(&mut self, cx: &Context) -> Option<(Block, bool)> {
        if self.needed() > 0 {
            return self.spills.take_any(self.is_dire, cx);
        }
        (self.shortage > 0 && self.may_spread(cx)).then(|| self.spills.take_filled(cx))?
    }

    /// Whether it is of no use to evict a block now, since only a spill would free it. Its workers would just fault on it again.
    fn spares(&self, block: Block, cached: &mut CachedBlock, cx: &mut Context) -> bool {
        let is_spread = self.is_spreading(cx) && cached.is_mains(cx);
        if self.needed() > 0 || self.exceeds_cache(cx) || is_spread || cached.states[Owned].is_empty() {
            return false;
        }
        let is_blank = |page| cx.image.page(page) == [0; PAGE_SIZE];
        cached.has_data = cached.has_data || !block.pages(cached.states[Owned]).all(is_blank);
        cached.has_data && cached.states[Owned].len() >= (cached.resident & !cached.states[Owned]).len()
    }
}

/// Whether a copy of a block's home is on this machine.
fn is_home_here(block: Block, cx: &Context) -> bool {
    let mut homes = cx.view.chain(cx.view.shard_of_block(block)).copies.iter();
    homes.any(|copy| cx.job.machine_of_node(copy.node) == cx.job.machine_of_node(cx.me))
}

impl CachedBlock {
    /// Whether only `main` has used it here.
    fn is_mains(&self, cx: &Context) -> bool {
        cx.job.mode == Mode::Threads && matches!(&self.readers[..], [only] if only.worker == WorkerId(0))
    }

    /// The owned pages that no worker is in the habit of writing.
    fn cold(&self) -> PageSet {
        let habitual = |reader: &Reader| reader.writable & reader.long_writable;
        self.readers.iter().fold(self.states[Owned], |cold, reader| cold & !habitual(reader))
    }
}

impl PageUser {
    /// A block may have more memory than it had.
    pub(super) fn recharge(&mut self, block: Block, cx: &Context) {
        let Some(cached) = self.blocks.get_mut(&block) else { return };
        if !std::mem::replace(&mut cached.is_queued, true) {
            self.cache.queue.push_back(block);
        }
        if cx.job.cache.is_some() {
            let charge = cached.cost();
            self.cache.charge = self.cache.charge + charge - std::mem::replace(&mut cached.charge, charge);
        }
    }

    /// The machine would like so much back, whatever it wanted before. Workers that have been held become watchers that may go on.
    pub fn handle_lack(&mut self, lack: Lack, runs_main: bool, cx: &mut Context) {
        let Lack { mut wanted, needed, advisable, holds, window, allowance, .. } = lack;
        (self.cache.is_tight, self.cache.rests, self.cache.is_dire) =
            (advisable > needed, lack.rests, lack.is_dire);
        let is_alone = runs_main && !self.cache.has_threads;
        let needed = if is_alone { advisable.max(needed) } else { needed };
        if is_alone && self.cache.overfill.look(lack.size, lack.spare) {
            self.cache.spilled = self.cache.spilled.max(SPREADING_FACTOR * cx.job.limits.spilling_pages);
            // With a whole window to spill, faults would wait.
            wanted = wanted.max(self.cache.window(cx) - 1);
        }
        (self.cache.shortage, self.cache.dispensable) = (wanted.max(needed), wanted.saturating_sub(needed));
        (self.cache.window, self.cache.resting) = (window, self.cache.resting.saturating_sub(1));
        let debt = self.cache.credit.unwrap_or(0).min(0);
        self.cache.credit = allowance.map(|pages| debt + pages as isize);
        if std::mem::replace(&mut self.cache.holds, holds) || debt < 0 {
            self.in_flight.note_progress();
        }
        self.accounts.find_deaf();
        self.cache.shed = 0;
        self.make_room(cx);
        self.cache.spills.note_shortness(self.cache.shed < lack.deficit, cx);
    }

    /// A worker has been given so much memory at once that it may not fit.
    pub fn note_allocation(&mut self, pages: Range<Page>) {
        self.cache.overfill.note_allocation(pages);
    }

    /// A draft is waiting for these pages to be spilled.
    pub fn expedite(&mut self, pages: &PageMap) {
        self.cache.spills.expedite(pages.blocks().map(|it| it.0));
    }

    /// That node has given pages up to a home here.
    pub fn note_surrender(&mut self, from: NodeId, cx: &mut Context) {
        self.cache.spills.note_surrender(from, cx);
    }

    /// That node says whether its machine is short.
    pub fn handle_short(&mut self, from: NodeId, is_short: bool) {
        self.cache.spills.handle_short(from, is_short);
    }

    /// Frees what is wanted, or all that can be. A fault that is being served could lose the page that has come for it.
    pub fn make_room(&mut self, cx: &mut Context) {
        // One load may need two pages. What the last faults were granted stays, though all the other blocks cannot go.
        let recent = 2 * cx.job.limits.least_blocks.min(cx.job.limits.unspilled_blocks) as u64;
        let mut skipped = 0;
        while self.cache.is_overfull(cx) && skipped <= MOST_SKIPPED.min(self.cache.queue.len()) {
            let block = self.cache.queue.pop_front().expect("it has too many");
            let cached = self.blocks.get_mut(&block).expect("a queued block is not forgotten");
            let written =
                if self.cache.shortage > 0 { cached.imaged & cached.writers() } else { PageSet::NONE };
            if cached.used.take_if(|&mut at| cx.counters.faults - at >= recent).is_some() {
                self.cache.queue.push_back(block);
            } else if cached.used.is_some()
                || cached.is_awaited()
                || self.accounts.would_keep(cached)
                || self.cache.spares(block, cached, cx)
            {
                self.cache.queue.push_back(block);
                skipped += 1;
            } else if !written.is_empty() && self.is_link_full(cx) {
                return self.cache.queue.push_front(block);
            } else {
                // These bytes take more memory on their way than they did here, so they count from now on.
                self.capture(block, written, cx);
                self.send_unpublished(block, cx);
                self.cache.shed += self.evict(block, cx);
                cx.counters.blocks_evicted += 1;
            }
        }
        while !self.is_link_full(cx)
            && let Some((block, is_filled)) = self.cache.next_to_spill(cx)
        {
            self.spill(block, is_filled, cx);
        }
        let window = cx.job.limits.spilling_pages;
        while self.cache.may_spread(cx)
            && self.cache.resting == 0
            && self.in_flight.pages() <= window / SPREADING_FACTOR
            && let Some((block, is_filled)) = self.cache.spills.take_filled(cx)
        {
            self.spill(block, is_filled, cx);
        }
        // What cannot be had now is not looked for until the machine asks again.
        if skipped > 0 && self.cache.is_overfull(cx) && self.to_spill(cx) == 0 {
            self.cache.shortage = 0;
        }
    }

    /// The pages that spills are still to free.
    fn to_spill(&self, cx: &Context) -> usize {
        match &self.cache {
            cache if cache.may_spread(cx) && !cache.spills.filled().is_empty() => cache.shortage,
            cache if cache.spills.has_any(cache.is_dire) => cache.needed(),
            _ => 0,
        }
    }

    fn is_link_full(&self, cx: &Context) -> bool {
        self.in_flight.pages() >= self.cache.window(cx)
    }

    /// Whether workers must wait, since they could fill pages faster than others leave.
    pub(super) fn is_far_behind(&self, cx: &Context) -> bool {
        self.cache.needed().max(self.to_spill(cx)) >= self.cache.window(cx) && self.is_link_full(cx)
    }

    /// Whether the machine must have some back.
    pub(super) fn needs_memory(&self) -> bool {
        self.cache.holds || self.cache.needed() > 0
    }

    /// Whether memory may be made ready ahead of a worker. That takes tens of megabytes for each, which no hold could stop.
    pub(super) fn may_look_ahead(&self, cx: &Context) -> bool {
        !self.cache.is_tight && (self.cache.dispensable == 0 || self.cache.is_spreading(cx))
    }

    /// Whether a worker must wait for a page that would take memory, until the warden has made room or its draft has caught up.
    pub(super) fn is_held(&self, worker: WorkerId, fault: &Fault) -> bool {
        planted::bug!(FirstTouchesNotHeld => return false);
        let (page, is_filling) = (fault.page(), fault.need == Need::Unlocked(Access::Write));
        (self.cache.holds || is_filling && self.cache.credit.is_some_and(|it| it < 0))
            && worker != WorkerId::CHECKPOINTER
            && self.blocks.get(&page.block()).is_none_or(|it| !it.resident.contains(page))
    }

    /// Evicts the blocks that only the checkpointer has used.
    pub(super) fn evict_unused(&mut self, blocks: &[Block], cx: &mut Context) {
        for &block in blocks {
            let cached = self.block(block);
            if cached.readers.is_empty() && cached.states[Owned].is_empty() && !cached.is_busy() {
                self.evict(block, cx);
            }
        }
        self.cache.queue.retain(|block| self.blocks[block].is_queued);
    }

    /// Takes a block that has left the queue. What locks showed must stay readable, so their bytes leave gaps.
    /// Gives how many pages that frees.
    fn evict(&mut self, block: Block, cx: &mut Context) -> usize {
        let cached = self.blocks.entry(block).or_default();
        self.cache.charge -= std::mem::take(&mut cached.charge);
        (cached.is_queued, cached.has_data) = (false, false);
        let merged: Vec<_> =
            cached.frames.iter_mut().map(|(&page, frame)| (page, std::mem::take(&mut frame.locks))).collect();
        for (page, locks) in merged {
            for (lock, clock) in locks {
                cached.widen_gap(lock, PageSet::of(page), Clock::ZERO, clock);
            }
        }
        // A gap's reader had the lock's earlier bytes only in the frames.
        cached.gaps.iter_mut().for_each(|gap| gap.since = Clock::ZERO);
        cached.subscription.end(PageSet::ALL);
        cached.rivals.forget(PageSet::ALL);
        cached.readers.iter().for_each(|reader| self.accounts.press(reader.worker));
        let (cold, mut freed) = (cached.cold(), cached.resident & !cached.states[Owned]);
        let is_short = self.cache.shortage > 0;
        if is_short {
            // A page that nobody can write is cheaper to spill, and the next checkpoint need not read it.
            self.accounts.close(block, cached, cold);
        }
        if is_short && block.pages(cold).all(|page| cx.image.page(page) == [0; PAGE_SIZE]) {
            (cached.zeroes, freed) = (cold, freed | cold);
            // Memory is made ready ahead of a worker, also for pages that then turn out to be blank.
            cached.resident = PageSet::ALL;
        } else if !cold.is_empty() && !is_home_here(block, cx) {
            self.cache.spills.add(block, is_short && cached.is_mains(cx));
            if is_short {
                // They can then go whenever their turn comes, though their workers sleep.
                self.accounts.withdraw(block, cached, cold);
            }
        }
        self.cache.shortage = self.cache.shortage.saturating_sub(freed.len());
        self.invalidate(block, PageSet::ALL);
        self.free_zeroes(block, cx);
        self.tidy(block, cx);
        freed.len()
    }

    /// Sends home what an evicted block still has, unless it would only move to a copy of its home on this machine.
    fn spill(&mut self, block: Block, is_filled: bool, cx: &mut Context) {
        let Some(cached) = self.blocks.get(&block).filter(|it| !it.is_queued && !is_home_here(block, cx))
        else {
            return;
        };
        let owned = cached.states[Owned];
        if cached.cold() != owned || cached.is_awaited() || self.accounts.would_keep(cached) {
            return self.recharge(block, cx);
        }
        cx.counters.pages_spilled += owned.len() as u64;
        self.cache.spilled += if is_filled { owned.len() } else { 0 };
        self.cache.departed.add([(block, owned)]);
        self.surrender(block, owned, cached.writers(), cx);
        self.evict(block, cx);
    }

    /// The job goes on from a checkpoint that has threads.
    pub fn note_threads(&mut self) {
        self.cache.has_threads = true;
    }

    /// What spreading will send home, whether or not the machine is short.
    pub fn leaving(&self, cx: &Context) -> PageMap {
        let mut pages = PageMap::default();
        let blocks = self.cache.spills.filled().iter().filter(|_| self.cache.is_spreading(cx));
        pages.add(blocks.filter_map(|block| Some((*block, self.blocks.get(block)?.states[Owned]))));
        pages
    }

    pub fn take_spilled(&mut self) -> PageMap {
        std::mem::take(&mut self.cache.departed)
    }

    /// Frees the pages that were found to be zeroes, if they still are and nobody can write them any more.
    pub(super) fn free_zeroes(&mut self, block: Block, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        let pages = cached.zeroes & !cached.writers();
        cached.zeroes &= !pages;
        let pages = pages & cached.states[Owned];
        let now = block.pages(pages).zip(cx.image.gather(block, pages, &mut self.buffer));
        let zeroes: PageSet =
            now.filter(|(_, bytes)| **bytes == [0; PAGE_SIZE]).map(|(page, _)| page).collect();
        runs(block.pages(zeroes)).for_each(|run| cx.image.free(run));
        cx.counters.zeroes_freed += zeroes.len() as u64;
    }

    /// Frees what can now be freed of a block that has been evicted. No page goes while a worker may have it mapped.
    pub(super) fn tidy(&mut self, block: Block, cx: &mut Context) {
        if self.blocks.get(&block).is_none_or(|cached| cached.is_queued) {
            return;
        }
        self.send_unpublished(block, cx);
        let cached = self.block(block);
        if cached.is_busy() {
            return;
        }
        let kept = cached.states[Owned] | cached.states[Offered] | cached.twins.pages();
        let unused = !(kept | cached.writers());
        planted::bug!(EvictedUnderAWriter => let unused = !kept);
        cached.drop_frames(unused);
        let mapped =
            cached.readers.iter().fold(PageSet::NONE, |all, reader| all | reader.granted | reader.lingering);
        let freed = cached.resident & unused & !mapped;
        runs(block.pages(freed)).for_each(|run| cx.image.free(run));
        cached.resident &= !freed;
        cached.readers.retain(|reader: &Reader| reader.has_any() || reader.is_outdated);
        cached.readers.shrink_to_fit();
    }
}
