//! The node's one copy of each page, into which it merges all that it learns, and who has been shown what.
//!
//! Why it is safe. A page is shown only while it is *valid* (fetched, with no notice since) and no lock has
//! a *gap* on it (bytes that a lazy grant or an eviction left out). Whatever changes a page or makes it
//! unfit to show puts every worker that has it *behind*, and a worker discards those pages before any
//! acquire or barrier returns. Only bytes that will be kept are merged: a release that this node has is
//! saved as long as this node lives, and so is a publication.

use super::loans::Loans;
use super::reader::Reader;
use crate::engine::Context;
use crate::home::STAMPS_PER_PAGE;
use crate::message::{Extent, ToLockHome, ToPageHome};
use crate::request::Contents;
use crate::{Epoch, LockId, WorkerId};
use lockclock_memory::{Block, Changes, Clock, PAGE_SIZE, Page, PageSet, Patch};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};

/// Blocks that stay however small `--cache` is, so that one instruction's pages are there together.
const LEAST_BLOCKS: usize = 4;

/// A worker's wish for a page.
pub(super) struct Fault {
    pub page: Page,
    /// The worker's unsent bytes on it.
    pub own: Option<Patch>,
    /// The rounds that had begun when it was made.
    pub round: u64,
    /// The barriers that the worker has passed, unless it holds a lock.
    pub barriers: Option<u64>,
}

#[derive(Default)]
struct Frame {
    bytes: Patch,
    /// The block's version at its home when this page was last fetched.
    version: Clock,
    /// The locks whose bytes are merged in, in order, each with the last such clock.
    locks: SmallVec<[(LockId, Clock); 1]>,
}

/// Pages that lack what changed under a lock between two clocks.
struct Gap {
    lock: LockId,
    since: Clock,
    through: Clock,
    pages: PageSet,
    reading: PageSet,
}

/// One block. A page with no frame is all zeroes.
#[derive(Default)]
struct Shelf {
    frames: BTreeMap<Page, Box<Frame>>,
    valid: PageSet,
    fetching: PageSet,
    gaps: SmallVec<[Gap; 1]>,
    loans: Loans,
    readers: Vec<Reader>,
    /// Workers whose faults wait here.
    waiters: Vec<WorkerId>,
    /// Publications on their way. Their home will send this node no notice, so their bytes must stay.
    publishing: u32,
    /// Pages that count against `--cache`, and whether it was used since eviction last passed.
    charge: usize,
    used: bool,
    /// It was evicted, and has had no charge since.
    evicted: bool,
}

/// Pages that a worker is to discard.
#[derive(Default)]
struct Arrears {
    blocks: Vec<Block>,
    /// Some were evicted, so they should go without waiting for an acquire.
    pressing: bool,
    /// Those that it has discarded since its last barrier. It may have unsent bytes on them.
    discarded: FxHashMap<Block, PageSet>,
}

impl Arrears {
    fn note_discarded(&mut self, block: Block, pages: PageSet) {
        *self.discarded.entry(block).or_default() |= pages;
    }
}

#[derive(Default)]
pub(super) struct Cache {
    shelves: FxHashMap<Block, Shelf>,
    arrears: FxHashMap<WorkerId, Arrears>,
    /// The blocks that have a charge, in the order that eviction visits them.
    charged: VecDeque<Block>,
    charge: usize,
    /// The blocks with lent pages that the next round will make doubtful.
    vouched: Vec<Block>,
}

impl Shelf {
    fn reader(&mut self, worker: WorkerId) -> &mut Reader {
        let index = self.readers.iter().position(|reader| reader.worker == worker).unwrap_or_else(|| {
            self.readers.push(Reader::new(worker));
            self.readers.len() - 1
        });
        &mut self.readers[index]
    }

    /// The pages that a worker is to discard. An evicted block then forgets a reader that has no others.
    fn take_behind(&mut self, worker: WorkerId) -> PageSet {
        let behind = std::mem::take(&mut self.reader(worker).behind);
        if self.evicted {
            self.readers.retain(|reader| !(reader.held | reader.behind | reader.exclusive).is_empty());
            self.readers.shrink_to_fit();
        }
        behind
    }

    /// The pages that are valid and have no gaps.
    fn whole(&self) -> PageSet {
        self.gaps.iter().fold(self.valid, |whole, gap| whole & !gap.pages)
    }

    fn ready(&self) -> PageSet {
        self.whole() & !self.loans.doubtful()
    }

    /// Puts every worker but `except` behind on these pages.
    fn outdate(
        &mut self,
        block: Block,
        pages: PageSet,
        except: Option<WorkerId>,
        arrears: &mut FxHashMap<WorkerId, Arrears>,
    ) {
        for reader in self.readers.iter_mut().filter(|reader| Some(reader.worker) != except) {
            if reader.outdate(pages) {
                arrears.entry(reader.worker).or_default().blocks.push(block);
            }
        }
    }

    fn widen_gap(&mut self, lock: LockId, pages: PageSet, since: Clock, through: Clock) {
        match self.gaps.iter_mut().find(|gap| gap.lock == lock) {
            Some(gap) => {
                (gap.since, gap.through, gap.pages) =
                    (gap.since.min(since), gap.through.max(through), gap.pages | pages)
            }
            None => self.gaps.push(Gap { lock, since, through, pages, reading: PageSet::NONE }),
        }
    }

    /// Asks for whatever these pages lack and nobody has asked for yet.
    fn request(&mut self, block: Block, need: PageSet, ahead: PageSet, cx: &mut Context) {
        let missing = !self.valid & !self.fetching;
        let (needed, asked) = (need & missing, (need | ahead) & missing);
        if !needed.is_empty() || (need.is_empty() && !asked.is_empty()) {
            let versions =
                block.pages(asked).filter_map(|page| Some((page, self.frames.get(&page)?.version)));
            let have = versions.filter(|&(_, version)| version > Clock::ZERO).collect();
            cx.tell_page_home(block, ToPageHome::Fetch { need: needed, ahead: asked & !needed, have });
            self.fetching |= asked;
        }
        self.loans.check(need & self.valid, cx);
        for gap in self.gaps.iter_mut().filter(|gap| !(need & gap.pages & !gap.reading).is_empty()) {
            let pages = (need | ahead) & gap.pages & !gap.reading;
            cx.tell_lock_home(
                gap.lock,
                ToLockHome::Read { block, pages, since: gap.since, through: gap.through },
            );
            gap.reading |= pages;
        }
    }

    fn show(
        &mut self,
        worker: WorkerId,
        block: Block,
        pages: PageSet,
        own: Option<(Page, &Patch)>,
    ) -> Vec<(Page, Contents)> {
        self.used = true;
        self.readers.iter_mut().for_each(|reader| reader.offered &= !pages);
        self.reader(worker).shown(pages);
        let zeroes = Patch::default();
        let contents = |page| {
            let bytes = self.frames.get(&page).map_or(&zeroes, |frame| &frame.bytes);
            let own = own.filter(|&(own_page, _)| own_page == page);
            Contents { image: bytes.image(), rivals: own.map(|(_, own)| bytes.in_words_of(own)) }
        };
        block.pages(pages).map(|page| (page, contents(page))).collect()
    }
}

impl Cache {
    /// Merges bytes of a lock or of a publication. Their `writer`, if it is a local worker, has them.
    pub fn merge(
        &mut self,
        changes: &Changes,
        lock: Option<LockId>,
        writer: Option<WorkerId>,
        cx: &mut Context,
    ) {
        for (page, patch) in changes.iter() {
            let shelf = self.shelves.entry(page.block()).or_default();
            let frame = shelf.frames.entry(page).or_default();
            if let Some(lock) = lock {
                match frame.locks.binary_search_by_key(&lock, |&(merged, _)| merged) {
                    Ok(index) => frame.locks[index].1 = patch.clock().max(frame.locks[index].1),
                    Err(index) => frame.locks.insert(index, (lock, patch.clock())),
                }
            } else if (shelf.valid & !shelf.loans.lent).contains(page)
                && frame.bytes.layers() > STAMPS_PER_PAGE
            {
                frame.bytes.collapse(cx.horizon);
            }
            cx.time = cx.time.max(patch.latest());
            if frame.bytes.merge_at(patch, Clock::ZERO) {
                shelf.outdate(page.block(), PageSet::of(page), writer, &mut self.arrears);
            }
            self.recharge(page.block(), cx);
        }
    }

    /// Notes pages whose changes under a lock, after `since`, this node has not been sent.
    pub fn add_gaps(&mut self, lock: LockId, since: Clock, extent: Extent) {
        for (block, pages) in extent.blocks() {
            let shelf = self.shelves.entry(block).or_default();
            shelf.widen_gap(lock, pages, since, extent.through);
            shelf.outdate(block, pages, None, &mut self.arrears);
        }
    }

    /// An answer about `asked` shows that, within `covers`, only `others` now lack anything of the lock.
    pub fn narrow_gap(
        &mut self,
        lock: LockId,
        block: Block,
        asked: PageSet,
        others: PageSet,
        covers: (Clock, Clock),
    ) {
        let Some(shelf) = self.shelves.get_mut(&block) else { return };
        shelf.gaps.retain(|gap| {
            if gap.lock == lock {
                gap.reading &= !asked;
                if covers.0 <= gap.since && gap.through <= covers.1 {
                    gap.pages &= others;
                }
            }
            !gap.pages.is_empty()
        });
    }

    pub fn handle_fetched(
        &mut self,
        block: Block,
        (asked, given): (PageSet, PageSet),
        version: Clock,
        changes: &Changes,
        lenders: &[(Page, LockId)],
        cx: &mut Context,
    ) {
        self.merge(changes, None, None, cx);
        cx.counters.pages_fetched += u64::from(given.0.count_ones());
        let shelf = self.shelves.entry(block).or_default();
        shelf.fetching &= !asked;
        shelf.valid |= given;
        shelf.loans.handle_fetched(given, lenders);
        for page in block.pages(given) {
            let Some(frame) = shelf.frames.get_mut(&page) else { continue };
            frame.version = version;
            if frame.bytes.layers() > STAMPS_PER_PAGE && !shelf.loans.lent.contains(page) {
                frame.bytes.collapse(cx.horizon);
            }
        }
    }

    /// This node has all that `lock` had saved when the last round began.
    pub fn vouch(&mut self, page: Page, lock: LockId) {
        let Some(shelf) = self.shelves.get_mut(&page.block()) else { return };
        let was_listed = shelf.loans.is_sure_of_any();
        shelf.loans.vouch(page, lock);
        self.vouched.extend((!was_listed && shelf.loans.is_sure_of_any()).then_some(page.block()));
    }

    /// A lender has answered what was asked of it after `round` began.
    pub fn handle_checked(&mut self, page: Page, lock: LockId, round: u64, cx: &Context) {
        self.shelves.entry(page.block()).or_default().loans.handle_checked(page, lock, round);
        if round == cx.counters.rounds {
            self.vouch(page, lock);
        }
    }

    pub fn doubt_loans(&mut self) {
        for block in self.vouched.drain(..) {
            let shelf = self.shelves.entry(block).or_default();
            let pages = shelf.loans.doubt();
            shelf.outdate(block, pages, None, &mut self.arrears);
        }
    }

    pub fn handle_notice(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        if let Some(shelf) = self.shelves.get_mut(&block) {
            shelf.valid &= !pages;
            shelf.outdate(block, pages, None, &mut self.arrears);
            let halos =
                shelf.readers.iter_mut().fold(PageSet::NONE, |all, reader| all | reader.draw_halo(pages));
            shelf.request(block, PageSet::NONE, halos, cx);
        }
    }

    /// Requests of the last epoch are void, and a new primary does not know who caches its pages.
    pub fn enter(&mut self, previous: Epoch, cx: &mut Context) {
        let mut moved = Vec::new();
        for (&block, shelf) in &mut self.shelves {
            shelf.fetching = PageSet::NONE;
            shelf.waiters.clear();
            shelf.loans.forget_checks();
            shelf.gaps.iter_mut().for_each(|gap| gap.reading = PageSet::NONE);
            if cx.view.chain(cx.view.shard_of_block(block)).primary_since > previous {
                shelf.valid = PageSet::NONE;
                shelf.frames.values_mut().for_each(|frame| frame.version = Clock::ZERO);
                shelf.outdate(block, PageSet::ALL, None, &mut self.arrears);
                moved.push(block);
            }
        }
        for block in moved {
            let pages = self.in_use(block);
            if !pages.is_empty() {
                cx.tell_page_home(block, ToPageHome::Using(pages));
            }
        }
    }

    /// Shows a worker the page that it faulted on, and those that it seems about to; or else asks for
    /// them, and has the worker wait.
    pub fn fault(
        &mut self,
        worker: WorkerId,
        fault: &Fault,
        cx: &mut Context,
    ) -> Option<Vec<(Page, Contents)>> {
        let (page, block) = (fault.page, fault.page.block());
        let before = self.shelves.get(&Block(block.0.wrapping_sub(1)));
        let stream =
            before.and_then(|shelf| shelf.readers.iter().find(|reader| reader.worker == worker)).copied();
        let shelf = self.shelves.entry(block).or_default();
        let plan = shelf.reader(worker).read_ahead(page, stream);
        let ready = shelf.whole() & !shelf.loans.doubtful_for(fault.round);
        if !ready.contains(page) {
            shelf.request(block, PageSet::of(page), plan.fetch, cx);
            if !shelf.waiters.contains(&worker) {
                shelf.waiters.push(worker);
            }
            return None;
        }
        let pages = shelf.reader(worker).faulted(page, plan, ready, fault.barriers);
        let shown = shelf.show(worker, block, pages, fault.own.as_ref().map(|own| (page, own)));
        shelf.outdate(block, pages & shelf.loans.doubtful(), None, &mut self.arrears);
        self.recharge(block, cx);
        Some(shown)
    }

    pub fn take_waiters(&mut self, block: Block) -> Vec<WorkerId> {
        self.shelves.get_mut(&block).map(|shelf| std::mem::take(&mut shelf.waiters)).unwrap_or_default()
    }

    /// Starts to fetch a page that a worker will probably want.
    pub fn prefetch(&mut self, page: Page, cx: &mut Context) {
        self.shelves.entry(page.block()).or_default().request(
            page.block(),
            PageSet::NONE,
            PageSet::of(page),
            cx,
        );
    }

    /// Shows a worker a page unasked, if it lacks it and it is at hand. Its arrears must have been taken.
    pub fn offer(
        &mut self,
        worker: WorkerId,
        page: Page,
        own: Option<&Patch>,
        cx: &mut Context,
    ) -> Vec<(Page, Contents)> {
        let shelf = self.shelves.entry(page.block()).or_default();
        let pages = PageSet::of(page) & shelf.ready() & !shelf.reader(worker).held;
        let shown = shelf.show(worker, page.block(), pages, own.map(|own| (page, own)));
        self.recharge(page.block(), cx);
        shown
    }

    /// A worker passes a barrier, so it has no unsent bytes. Shows it what is at hand of its halos, among the
    /// pages that it is about to discard.
    pub fn pass_barrier(
        &mut self,
        worker: WorkerId,
        stale: &[(Block, PageSet)],
        cx: &Context,
    ) -> Vec<(Page, Contents)> {
        self.arrears.entry(worker).or_default().discarded.clear();
        let mut shown = Vec::new();
        for &(block, pages) in stale {
            let shelf = self.shelves.entry(block).or_default();
            let ready = pages & shelf.ready();
            let halo = shelf.reader(worker).draw_halo(ready);
            if !halo.is_empty() {
                shown.extend(shelf.show(worker, block, halo, None));
                self.recharge(block, cx);
            }
        }
        shown
    }

    /// The pages that a worker is behind on. Unless it is synchronising, only if memory is short.
    pub fn take_arrears(&mut self, worker: WorkerId, synchronising: bool) -> Vec<(Block, PageSet)> {
        let Some(arrears) = self.arrears.get_mut(&worker).filter(|arrears| synchronising || arrears.pressing)
        else {
            return Vec::new();
        };
        arrears.pressing = false;
        let behind = |block| Some((block, self.shelves.get_mut(&block)?.take_behind(worker)));
        let stale: Vec<_> = arrears.blocks.drain(..).filter_map(behind).collect();
        stale.iter().for_each(|&(block, pages)| arrears.note_discarded(block, pages));
        stale
    }

    /// The worker has no pages but its exclusive ones.
    pub fn handle_shed(&mut self, worker: WorkerId) {
        let arrears = self.arrears.entry(worker).or_default();
        for (&block, shelf) in &mut self.shelves {
            if let Some(reader) = shelf.readers.iter_mut().find(|reader| reader.worker == worker) {
                arrears.note_discarded(block, reader.shed());
            }
        }
    }

    /// Forgets a worker that has gone, except for the pages that went with it.
    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.arrears.remove(&worker);
        for shelf in self.shelves.values_mut() {
            shelf.readers.retain(|reader| reader.worker != worker || !reader.exclusive.is_empty());
        }
    }

    /// Whether a page has bytes of a lock.
    pub fn has_bytes_of(&self, page: Page, lock: LockId) -> bool {
        let frame = self.shelves.get(&page.block()).and_then(|shelf| shelf.frames.get(&page));
        frame.is_some_and(|frame| frame.locks.binary_search_by_key(&lock, |&(merged, _)| merged).is_ok())
    }

    pub fn begin_publishing(&mut self, block: Block) {
        self.shelves.entry(block).or_default().publishing += 1;
    }

    pub fn end_publishing(&mut self, block: Block) {
        self.shelves.entry(block).or_default().publishing -= 1;
    }

    /// The pages that this node's workers could write, or may have written, without their home hearing first.
    pub fn in_use(&self, block: Block) -> PageSet {
        let at_hand = self.shelves.get(&block).map_or(PageSet::NONE, |shelf| shelf.valid | shelf.fetching);
        at_hand | self.used_by_workers(block, None)
    }

    /// The pages that any worker but `except` has a copy of, however old, or may have unsent bytes on.
    fn used_by_workers(&self, block: Block, except: Option<WorkerId>) -> PageSet {
        let readers = self.shelves.get(&block).into_iter().flat_map(|shelf| &shelf.readers);
        let copies = readers.map(|reader| (reader.worker, (reader.held | reader.behind) & !reader.exclusive));
        let discarded =
            self.arrears.iter().filter_map(|(&worker, it)| Some((worker, *it.discarded.get(&block)?)));
        let others = copies.chain(discarded).filter(|&(worker, _)| Some(worker) != except);
        others.fold(PageSet::NONE, |all, (_, pages)| all | pages)
    }

    /// Chooses pages to claim for a worker: offered at two barriers running, with nobody shown them between,
    /// and the same in the worker as at their home. From now on other workers must ask the home for them.
    pub fn claim(&mut self, worker: WorkerId, block: Block, offer: PageSet, cx: &Context) -> PageSet {
        let used =
            if cx.outlives_workers() { self.used_by_workers(block, Some(worker)) } else { PageSet::NONE };
        let shelf = self.shelves.entry(block).or_default();
        let unlocked = |page: &Page| shelf.frames.get(page).is_some_and(|frame| frame.locks.is_empty());
        let offer = block.pages(offer & shelf.ready()).filter(unlocked).collect::<PageSet>();
        let reader = shelf.reader(worker);
        let pages = offer & reader.offered & reader.held & !used;
        reader.offered |= offer;
        shelf.valid &= !pages;
        pages
    }

    /// A claim was granted for these pages, so the node's own copies are of no more use.
    ///
    /// The rest may have been granted too, in an earlier epoch or until a recall. Then the home no longer lists
    /// this node for them, and no notice would ever come, so the worker must not keep them.
    pub fn own(&mut self, worker: WorkerId, block: Block, pages: PageSet, cx: &Context) {
        let shelf = self.shelves.entry(block).or_default();
        shelf.reader(worker).exclusive |= pages;
        shelf.valid &= !pages;
        let unlisted = !shelf.valid & !shelf.reader(worker).exclusive;
        if shelf.reader(worker).outdate(unlisted) {
            self.arrears.entry(worker).or_default().blocks.push(block);
        }
        if shelf.publishing == 0 && shelf.fetching.is_empty() {
            shelf.frames.retain(|&page, frame| !pages.contains(page) || !frame.locks.is_empty());
        }
        self.recharge(block, cx);
    }

    pub fn exclusive(&mut self, worker: WorkerId, block: Block) -> PageSet {
        self.shelves.entry(block).or_default().reader(worker).exclusive
    }

    /// Notes that a worker has given up pages, and gives those that had been exclusive.
    pub fn disown(&mut self, worker: WorkerId, block: Block, pages: PageSet) -> PageSet {
        let reader = self.shelves.entry(block).or_default().reader(worker);
        let owned = reader.exclusive & pages;
        reader.exclusive &= !owned;
        reader.held &= !owned;
        owned
    }

    fn recharge(&mut self, block: Block, cx: &Context) {
        let Some(shelf) = cx.job.cache.and(self.shelves.get_mut(&block)) else { return };
        let charge = 1 + shelf.frames.len() + shelf.readers.iter().map(Reader::borrowed).sum::<usize>();
        if shelf.charge == 0 {
            self.charged.push_back(block);
            shelf.evicted = false;
        }
        self.charge = self.charge + charge - std::mem::replace(&mut shelf.charge, charge);
    }

    /// Evicts blocks until the node and its workers are within `--cache`. A used one gets a second chance.
    pub fn trim(&mut self, cx: &mut Context) {
        let Some(limit) = cx.job.cache else { return };
        for _ in 0..2 * self.charged.len() {
            if (self.charge * PAGE_SIZE) as u64 <= limit || self.charged.len() <= LEAST_BLOCKS {
                return;
            }
            let Some(block) = self.charged.pop_front() else { return };
            let shelf = self.shelves.get_mut(&block).expect("a charged block has a shelf");
            let busy = shelf.publishing > 0 || !shelf.waiters.is_empty() || !shelf.fetching.is_empty();
            if std::mem::take(&mut shelf.used) || busy || shelf.gaps.iter().any(|gap| !gap.reading.is_empty())
            {
                self.charged.push_back(block);
            } else {
                self.evict(block);
                cx.counters.blocks_evicted += 1;
            }
        }
    }

    /// What locks showed must stay readable, so their bytes leave gaps.
    fn evict(&mut self, block: Block) {
        let shelf = self.shelves.get_mut(&block).expect("a charged block has a shelf");
        self.charge -= std::mem::take(&mut shelf.charge);
        (shelf.valid, shelf.evicted, shelf.waiters) = (PageSet::NONE, true, Vec::new());
        for (page, frame) in std::mem::take(&mut shelf.frames) {
            for (lock, clock) in frame.locks {
                shelf.widen_gap(lock, PageSet::of(page), Clock::ZERO, clock);
            }
        }
        // A gap's reader had the lock's earlier bytes only in the frames.
        shelf.gaps.iter_mut().for_each(|gap| gap.since = Clock::ZERO);
        for reader in &mut shelf.readers {
            let first = reader.outdate(!reader.exclusive);
            let arrears = self.arrears.entry(reader.worker).or_default();
            arrears.blocks.extend(first.then_some(block));
            arrears.pressing = true;
        }
    }
}
