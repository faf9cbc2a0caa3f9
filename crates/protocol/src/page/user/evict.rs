//! Staying within `--cache`, a block at a time.
//!
//! An evicted block is no longer charged for, but its memory goes only as its workers let go of it.

use super::block::Reader;
use super::state::State::{Offered, Owned};
use super::{ENTRIES_SHARE, PageUser};
use crate::context::Context;
use lockclock_memory::{Block, Clock, PageSet, runs};

/// One part in this many of `--cache` is left spare: a heap grows by huge pages, and gives memory back late.
const SPARE_SHARE: u64 = 4;

impl PageUser {
    /// Counts again what a block costs.
    pub(super) fn recharge(&mut self, block: Block, cx: &Context) {
        if self.spill.has_evicted {
            self.blocks.entry(block).and_modify(|cached| cached.evicted = false);
        }
        let Some(cached) = cx.job.cache.and(self.blocks.get_mut(&block)) else { return };
        let charge = cached.cost();
        if cached.charge == 0 {
            self.charged.push_back(block);
            cached.evicted = false;
        }
        self.charge = self.charge + charge - std::mem::replace(&mut cached.charge, charge);
    }

    /// Evicts blocks until the pages of the node and its workers are within their share. A used one gets a second chance.
    pub fn trim(&mut self, cx: &mut Context) {
        let Some(limit) = cx.job.cache.map(pages_share) else { return };
        for _ in 0..2 * self.charged.len() {
            if self.charge as u64 <= limit || self.charged.len() <= cx.job.limits.least_blocks {
                return;
            }
            let Some(block) = self.charged.pop_front() else { return };
            let cached = self.block(block);
            if std::mem::take(&mut cached.used) || cached.is_busy() {
                self.charged.push_back(block);
            } else {
                self.evict(block, cx);
                cx.counters.blocks_evicted += 1;
            }
        }
    }

    /// What locks showed must stay readable, so their bytes leave gaps.
    pub(super) fn evict(&mut self, block: Block, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        self.charge -= std::mem::take(&mut cached.charge);
        cached.evicted = true;
        let merged: Vec<_> =
            cached.frames.iter_mut().map(|(&page, frame)| (page, std::mem::take(&mut frame.locks))).collect();
        for (page, locks) in merged {
            locks
                .into_iter()
                .for_each(|(lock, clock)| cached.widen_gap(lock, PageSet::of(page), Clock::ZERO, clock));
        }
        // A gap's reader had the lock's earlier bytes only in the frames.
        cached.gaps.iter_mut().for_each(|gap| gap.since = Clock::ZERO);
        cached.subscription.end(PageSet::ALL);
        cached.readers.iter().for_each(|reader| self.accounts.press(reader.worker));
        self.invalidate(block, PageSet::ALL);
        self.tidy(block, cx);
    }

    /// Frees what can now be freed of a block that has been evicted. No page goes while a worker may have it mapped.
    pub(super) fn tidy(&mut self, block: Block, cx: &mut Context) {
        if !self.blocks.get(&block).is_some_and(|cached| cached.evicted) {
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

fn pages_share(cache: u64) -> u64 {
    cache - cache / ENTRIES_SHARE - cache / SPARE_SHARE
}
