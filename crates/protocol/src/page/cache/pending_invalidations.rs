//! Where each worker is behind, so that an acquire need not visit every block.

use crate::WorkerId;
use lockclock_memory::{Block, PageSet};
use rustc_hash::FxHashMap;

#[derive(Default)]
struct Account {
    /// The blocks with pages that it is to discard.
    blocks: Vec<Block>,
    /// Some were evicted, so they should go without waiting for an acquire.
    pressing: bool,
    /// The pages that it has discarded since its last barrier. It may have unsent bytes on them.
    discarded: FxHashMap<Block, PageSet>,
}

#[derive(Default)]
pub(super) struct PendingInvalidations(FxHashMap<WorkerId, Account>);

impl PendingInvalidations {
    fn account(&mut self, worker: WorkerId) -> &mut Account {
        self.0.entry(worker).or_default()
    }

    pub fn add(&mut self, worker: WorkerId, block: Block) {
        self.account(worker).blocks.push(block);
    }

    /// The blocks in which it is behind.
    pub fn count(&self, worker: WorkerId) -> usize {
        self.0.get(&worker).map_or(0, |account| account.blocks.len())
    }

    pub fn press(&mut self, worker: WorkerId) {
        self.account(worker).pressing = true;
    }

    /// Has a worker discard the pages that `behind` gives for each of its blocks. Unless it is synchronising,
    /// only if memory is short.
    pub fn take(
        &mut self,
        worker: WorkerId,
        synchronising: bool,
        mut behind: impl FnMut(Block) -> Option<PageSet>,
    ) -> Vec<(Block, PageSet)> {
        let Some(account) = self.0.get_mut(&worker).filter(|account| synchronising || account.pressing)
        else {
            return Vec::new();
        };
        account.pressing = false;
        let stale: Vec<_> =
            account.blocks.drain(..).filter_map(|block| Some((block, behind(block)?))).collect();
        stale.iter().for_each(|&(block, pages)| self.note_discarded(worker, block, pages));
        stale
    }

    pub fn note_discarded(&mut self, worker: WorkerId, block: Block, pages: PageSet) {
        *self.account(worker).discarded.entry(block).or_default() |= pages;
    }

    /// The pages of a block that each worker has discarded since its last barrier.
    pub fn discarded(&self, block: Block) -> impl Iterator<Item = (WorkerId, PageSet)> {
        self.0.iter().filter_map(move |(&worker, account)| Some((worker, *account.discarded.get(&block)?)))
    }

    /// The blocks of which some worker has. They may have no cached block any more.
    pub fn discarded_blocks(&self) -> impl Iterator<Item = Block> {
        self.0.values().flat_map(|account| account.discarded.keys().copied())
    }

    pub fn cost(&self) -> usize {
        self.0.values().map(|account| account.discarded.len() * 2 * size_of::<(Block, PageSet)>()).sum()
    }

    /// For a job in which no page can be lost, so that it does not matter who might still write one.
    pub fn forget_discarded(&mut self) {
        self.0.values_mut().for_each(|account| account.discarded.clear());
    }

    /// The blocks in which a worker has fallen behind since its last barrier.
    pub fn blocks(&self, worker: WorkerId) -> impl Iterator<Item = Block> {
        let account = self.0.get(&worker).into_iter();
        account.flat_map(|account| account.blocks.iter().chain(account.discarded.keys())).copied()
    }

    pub fn pass_barrier(&mut self, worker: WorkerId) {
        self.account(worker).discarded.clear();
    }

    pub fn remove(&mut self, worker: WorkerId) {
        self.0.remove(&worker);
    }
}
