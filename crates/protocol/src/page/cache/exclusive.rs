//! Which pages a worker may claim, and which it has.
//!
//! An exclusive page dies with its owner, so it must hold nobody else's write. A worker can write its copy of a
//! page, however old, without its node knowing. So it counts as *using* the page until it has discarded the copy
//! and then passed a barrier, which leaves it no unsent bytes.

use super::Cache;
use crate::WorkerId;
use crate::context::Context;
use lockclock_memory::{Block, Page, PageSet};

impl Cache {
    /// The pages that this node's workers could write, or may have written, without their home hearing first.
    pub fn in_use(&self, block: Block) -> PageSet {
        let at_hand = self
            .cached_blocks
            .get(&block)
            .map_or(PageSet::NONE, |cached_block| cached_block.valid | cached_block.fetching);
        at_hand | self.used_by_workers(block, None)
    }

    /// The pages that any worker but `except` has a copy of, however old, or may have unsent bytes on.
    fn used_by_workers(&self, block: Block, except: Option<WorkerId>) -> PageSet {
        let readers =
            self.cached_blocks.get(&block).into_iter().flat_map(|cached_block| &cached_block.readers);
        let copies = readers.map(|reader| (reader.worker, (reader.held | reader.behind) & !reader.exclusive));
        let others = copies
            .chain(self.pending_invalidations.discarded(block))
            .filter(|&(worker, _)| Some(worker) != except);
        others.fold(PageSet::NONE, |all, (_, pages)| all | pages)
    }

    /// Chooses among the `steady` pages those to claim for a worker: offered at two barriers, with nobody shown them
    /// between, and the same in the worker as at their home. From now on other workers must ask the home for them.
    pub fn claim(
        &mut self,
        worker: WorkerId,
        block: Block,
        offer: PageSet,
        steady: PageSet,
        cx: &Context,
    ) -> PageSet {
        let used =
            if cx.outlives_workers() { self.used_by_workers(block, Some(worker)) } else { PageSet::NONE };
        let cached_block = self.cached_blocks.entry(block).or_default();
        if cached_block.publishing > 0 {
            return PageSet::NONE;
        }
        let neighbours = cached_block.readers.iter().filter(|reader| reader.worker != worker);
        let used = neighbours.fold(used, |all, reader| all | reader.held);
        let unlocked = |page: &Page| cached_block.frames.get(page).is_none_or(|frame| frame.locks.is_empty());
        let offer = block.pages(offer & cached_block.ready() & !used).filter(unlocked).collect::<PageSet>();
        let reader = cached_block.reader(worker);
        let pages = offer & steady & reader.offered & reader.held;
        planted::bug!(ExclusiveTooSoon => let pages = offer & reader.held);
        reader.offered |= offer;
        cached_block.valid &= !pages;
        pages
    }

    /// The home has seen these pages used elsewhere, or too little of them, so earlier offers count no more.
    pub fn withdraw_offer(&mut self, worker: WorkerId, block: Block, pages: PageSet) {
        let readers =
            self.cached_blocks.get_mut(&block).into_iter().flat_map(|cached_block| &mut cached_block.readers);
        readers.filter(|reader| reader.worker == worker).for_each(|reader| reader.offered &= !pages);
    }

    /// A claim was granted for these pages, so the node's own copies are of no more use.
    ///
    /// The rest may have been granted too, in an earlier epoch or until a recall. Then the home no longer lists
    /// this node for them, and no notice would ever come, so the worker must not keep them.
    pub fn own(&mut self, worker: WorkerId, block: Block, pages: PageSet, cx: &Context) {
        let cached_block = self.cached_blocks.entry(block).or_default();
        cached_block.reader(worker).exclusive |= pages;
        cached_block.valid &= !pages;
        let unlisted = !cached_block.valid & !cached_block.reader(worker).exclusive;
        if cached_block.reader(worker).outdate(unlisted) {
            self.pending_invalidations.add(worker, block);
        }
        if cached_block.publishing == 0 && cached_block.fetching.is_empty() {
            cached_block.frames.retain(|&page, frame| !pages.contains(page) || !frame.locks.is_empty());
        }
        self.recharge(block, cx);
    }

    pub fn exclusive(&mut self, worker: WorkerId, block: Block) -> PageSet {
        self.cached_blocks.entry(block).or_default().reader(worker).exclusive
    }

    /// Notes that a worker has given up pages, and gives those that had been exclusive.
    pub fn disown(&mut self, worker: WorkerId, block: Block, pages: PageSet) -> PageSet {
        let reader = self.cached_blocks.entry(block).or_default().reader(worker);
        let owned = reader.exclusive & pages;
        reader.exclusive &= !owned;
        reader.held &= !owned;
        owned
    }
}
