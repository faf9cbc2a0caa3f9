//! Staying within `--cache`, a block at a time.

use super::{Cache, ENTRIES_SHARE};
use crate::context::Context;
use lockclock_memory::{Block, Clock, PageSet};

/// One part in this many of `--cache` is left spare: a heap grows by huge pages, and gives memory back late.
const SPARE_SHARE: u64 = 4;

impl Cache {
    /// Counts again what a block costs.
    pub(super) fn recharge(&mut self, block: Block, cx: &Context) {
        let Some(cached_block) = cx.job.cache.and(self.cached_blocks.get_mut(&block)) else { return };
        let charge = cached_block.cost();
        if cached_block.charge == 0 {
            self.charged.push_back(block);
            cached_block.evicted = false;
        }
        self.charge = self.charge + charge - std::mem::replace(&mut cached_block.charge, charge);
    }

    /// Evicts blocks until the pages of the node and its workers are within their share. A used one gets a second chance.
    pub fn trim(&mut self, cx: &mut Context) {
        let Some(limit) = cx.job.cache.map(pages_share) else { return };
        for _ in 0..2 * self.charged.len() {
            if self.charge as u64 <= limit || self.charged.len() <= cx.job.limits.least_blocks {
                return;
            }
            let Some(block) = self.charged.pop_front() else { return };
            let cached_block =
                self.cached_blocks.get_mut(&block).expect("a charged block has a cached block");
            if std::mem::take(&mut cached_block.used) || cached_block.is_busy() {
                self.charged.push_back(block);
            } else {
                self.evict(block);
                cx.counters.blocks_evicted += 1;
            }
        }
    }

    /// What locks showed must stay readable, so their bytes leave gaps.
    fn evict(&mut self, block: Block) {
        let cached_block = self.cached_blocks.get_mut(&block).expect("a charged block has a cached block");
        self.charge -= std::mem::take(&mut cached_block.charge);
        (cached_block.valid, cached_block.evicted, cached_block.waiters) = (PageSet::NONE, true, Vec::new());
        for (page, frame) in std::mem::take(&mut cached_block.frames) {
            for (lock, clock) in frame.locks {
                cached_block.widen_gap(lock, PageSet::of(page), Clock::ZERO, clock);
            }
        }
        // A gap's reader had the lock's earlier bytes only in the frames.
        cached_block.gaps.iter_mut().for_each(|gap| gap.since = Clock::ZERO);
        for reader in &mut cached_block.readers {
            if reader.outdate(!reader.exclusive) {
                self.pending_invalidations.add(reader.worker, block);
            }
            self.pending_invalidations.press(reader.worker);
        }
    }
}

fn pages_share(cache: u64) -> u64 {
    cache - cache / ENTRIES_SHARE - cache / SPARE_SHARE
}
