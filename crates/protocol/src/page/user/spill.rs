//! Giving memory back when the machine is short of it, as it is when one thread sets up the arrays of a whole cluster.
//!
//! A node goes through the blocks that its workers have used, the oldest first. What costs no message goes first: blocks
//! that are stored elsewhere, and owned pages that are all zeroes, which stay owned. After those, owned pages are
//! *spilled*: sent to their homes, and evicted. Pages that a worker writes publication after publication stay.
//!
//! Why it is safe. A spill is a surrender and then an eviction, and either may happen at any moment. A page that has no
//! memory reads as zeroes, and one is found to be so and freed in one step, while no worker can store to it.

use super::PageUser;
use super::block::CachedBlock;
use super::state::State::{Fetching, Owned};
use crate::WorkerId;
use crate::context::Context;
use lockclock_memory::{Block, PAGE_SIZE, PageSet, runs};
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Spill {
    /// The pages that the machine still wants back.
    shortage: usize,
    /// The blocks that workers have used, and after them those that only a spill can free.
    used: VecDeque<Block>,
    costly: VecDeque<Block>,
    pub has_evicted: bool,
}

impl Spill {
    pub fn note_used(&mut self, block: Block, cached: &mut CachedBlock) {
        self.used.extend((!std::mem::replace(&mut cached.may_spill, true)).then_some(block));
    }
}

impl CachedBlock {
    /// The pages that some worker is in the habit of writing.
    fn habitual(&self) -> PageSet {
        self.readers.iter().fold(PageSet::NONE, |all, reader| all | (reader.writable & reader.long_writable))
    }

    fn cold(&self) -> PageSet {
        self.states[Owned] & !self.habitual()
    }
}

impl PageUser {
    /// The machine would like so many pages back, whatever it wanted before.
    pub fn handle_shortage(&mut self, pages: usize, cx: &mut Context) {
        self.spill.shortage = pages;
        self.relieve(cx);
    }

    /// Whether a worker may have more pages. If not, it becomes a watcher: it could fill them faster than others leave.
    pub(super) fn has_room_for(&mut self, worker: WorkerId, cx: &mut Context) -> bool {
        let has_room = self.relieve(cx);
        if !has_room {
            self.in_flight.watch(worker);
        }
        has_room
    }

    /// Frees what the machine wants, or all that can be. False if it must first wait for pages to reach their homes.
    fn relieve(&mut self, cx: &mut Context) -> bool {
        while self.spill.shortage > 0 {
            let is_cheap = self.spill.used.len() > cx.job.limits.unspilled_blocks;
            let freed = if let Some(block) = self.spill.used.pop_front_if(|_| is_cheap) {
                self.free_cheaply(block, cx)
            } else if self.in_flight.pages() >= cx.job.limits.publishing_pages {
                return self.spill.costly.is_empty();
            } else if let Some(block) = self.spill.costly.pop_front() {
                self.spill_block(block, cx)
            } else {
                break;
            };
            self.spill.shortage = self.spill.shortage.saturating_sub(freed.len());
        }
        true
    }

    /// Gives the pages that will be freed, once the workers have let go of them.
    fn free_cheaply(&mut self, block: Block, cx: &mut Context) -> PageSet {
        let cached = self.blocks.entry(block).or_default();
        let cold = cached.cold();
        if block.pages(cold).any(|page| cx.image.page(page) != [0; PAGE_SIZE]) {
            self.spill.costly.push_back(block);
            return PageSet::NONE;
        }
        cached.may_spill = false;
        if (cached.states[Owned] | cached.habitual()).is_empty() {
            return self.evict_for_room(block, cx);
        }
        cached.zeroes = cold;
        self.accounts.close(block, cached, cold);
        self.free_zeroes(block, cx);
        cold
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

    /// A block that has a copy of its home on this machine would only move from the image to that copy.
    fn spill_block(&mut self, block: Block, cx: &mut Context) -> PageSet {
        let mut homes = cx.view.chain(cx.view.shard_of_block(block)).copies.iter();
        let stays = homes.any(|copy| cx.job.machine_of_node(copy.node) == cx.job.machine_of_node(cx.me));
        let cached = self.block(block);
        cached.may_spill = false;
        let owned = cached.states[Owned];
        if cached.cold() != owned || (stays && !owned.is_empty()) {
            return PageSet::NONE;
        }
        cx.counters.pages_spilled += owned.len() as u64;
        self.surrender(block, owned, cx);
        self.evict_for_room(block, cx)
    }

    /// Evicting a lock's bytes would leave gaps, which only a job with `--cache` ever forgets.
    fn evict_for_room(&mut self, block: Block, cx: &mut Context) -> PageSet {
        let cached = self.block(block);
        if !cached.locked().is_empty() || !cached.waiters.is_empty() || !cached.states[Fetching].is_empty() {
            return PageSet::NONE;
        }
        let resident = cached.resident;
        self.spill.has_evicted = true;
        self.evict(block, cx);
        resident
    }
}
