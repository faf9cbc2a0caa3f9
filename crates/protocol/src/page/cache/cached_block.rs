//! One block in a node's cache: its pages, what they lack, and the workers that have them.

use super::delegations::Delegations;
use super::pending_invalidations::PendingInvalidations;
use super::reader::Reader;
use crate::context::Context;
use crate::wire::request::Contents;
use crate::wire::{ToLockHome, ToPageHome};
use crate::{LockId, WorkerId};
use lockclock_memory::{Block, Clock, PAGE_SIZE, Page, PageDiff, PageSet};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// Bytes that the heap takes for each in use. A page's buffers grow with every merge, and leave holes behind.
const HEAP_FACTOR: usize = 2;

#[derive(Default)]
pub(super) struct Frame {
    pub bytes: PageDiff,
    /// The block's version at its home when this page was last fetched.
    pub version: Clock,
    /// The locks whose bytes are merged in, in order, each with the last such clock.
    pub locks: SmallVec<[(LockId, Clock); 1]>,
    /// The bytes that it counts as, since it last grew.
    cost: usize,
}

impl Frame {
    pub fn weigh(&mut self) {
        let locks = self.locks.capacity() * size_of::<(LockId, Clock)>();
        self.cost = HEAP_FACTOR * (size_of::<Self>() + self.bytes.footprint() + locks);
    }
}

/// Pages that lack what changed under a lock between two clocks.
pub(super) struct Gap {
    pub lock: LockId,
    pub since: Clock,
    pub through: Clock,
    pub pages: PageSet,
    pub reading: PageSet,
}

/// One block. A page with no frame is all zeroes.
#[derive(Default)]
pub(super) struct CachedBlock {
    pub frames: BTreeMap<Page, Box<Frame>>,
    pub valid: PageSet,
    pub fetching: PageSet,
    /// Pages that some other worker had when they were last published from here.
    pub shared: PageSet,
    pub gaps: SmallVec<[Gap; 1]>,
    pub delegations: Delegations,
    pub readers: Vec<Reader>,
    /// Workers whose faults wait here.
    pub waiters: Vec<WorkerId>,
    /// Publications on their way. Their home will send this node no notice, so their bytes must stay.
    pub publishing: u32,
    /// Bytes that count against `--cache`, and whether it was used since eviction last passed.
    pub charge: usize,
    pub used: bool,
    /// It was evicted, and has had no charge since.
    pub evicted: bool,
    /// Its home may list this node.
    pub listed: bool,
}

impl CachedBlock {
    pub fn reader(&mut self, worker: WorkerId) -> &mut Reader {
        let index = self.readers.iter().position(|reader| reader.worker == worker).unwrap_or_else(|| {
            self.readers.push(Reader::new(worker));
            self.readers.len() - 1
        });
        &mut self.readers[index]
    }

    /// The bytes that it counts as: its frames, the workers' copies, and a page for itself.
    pub fn cost(&self) -> usize {
        let frames: usize = self.frames.values().map(|frame| frame.cost).sum();
        frames + self.readers.iter().map(Reader::cost).sum::<usize>() + PAGE_SIZE
    }

    /// The pages that a worker is to discard. An evicted block then forgets a reader that has no others.
    pub fn take_behind(&mut self, worker: WorkerId) -> PageSet {
        let behind = std::mem::take(&mut self.reader(worker).behind);
        if self.evicted {
            self.readers.retain(Reader::has_any);
            self.readers.shrink_to_fit();
        }
        behind
    }

    /// Whether something that is on its way counts on the pages staying.
    pub fn is_busy(&self) -> bool {
        let is_reading = self.gaps.iter().any(|gap| !gap.reading.is_empty());
        self.publishing > 0 || !self.waiters.is_empty() || !self.fetching.is_empty() || is_reading
    }

    /// Whether a new cached block would do as well.
    pub fn is_bare(&self) -> bool {
        self.charge == 0
            && self.gaps.is_empty()
            && !self.is_busy()
            && !self.readers.iter().any(Reader::has_any)
    }

    /// The pages that are valid and have no gaps.
    pub fn whole(&self) -> PageSet {
        self.gaps.iter().fold(self.valid, |whole, gap| whole & !gap.pages)
    }

    pub fn ready(&self) -> PageSet {
        self.whole() & !self.delegations.doubtful()
    }

    /// Puts every worker but `except` behind on these pages.
    pub fn outdate(
        &mut self,
        block: Block,
        pages: PageSet,
        except: Option<WorkerId>,
        pending_invalidations: &mut PendingInvalidations,
    ) {
        for reader in self.readers.iter_mut().filter(|reader| Some(reader.worker) != except) {
            if reader.outdate(pages) {
                pending_invalidations.add(reader.worker, block);
            }
        }
    }

    pub fn widen_gap(&mut self, lock: LockId, pages: PageSet, since: Clock, through: Clock) {
        match self.gaps.iter_mut().find(|gap| gap.lock == lock) {
            Some(gap) => {
                (gap.since, gap.through, gap.pages) =
                    (gap.since.min(since), gap.through.max(through), gap.pages | pages)
            }
            None => self.gaps.push(Gap { lock, since, through, pages, reading: PageSet::NONE }),
        }
    }

    /// Asks for whatever these pages lack and nobody has asked for yet.
    pub fn request(&mut self, block: Block, need: PageSet, ahead: PageSet, cx: &mut Context) {
        let missing = !self.valid & !self.fetching;
        let (needed, asked) = (need & missing, (need | ahead) & missing);
        if !needed.is_empty() || (need.is_empty() && !asked.is_empty()) {
            let versions =
                block.pages(asked).filter_map(|page| Some((page, self.frames.get(&page)?.version)));
            let have = versions.filter(|&(_, version)| version > Clock::ZERO).collect();
            cx.tell_page_home(block, ToPageHome::Fetch { need: needed, ahead: asked & !needed, have });
            self.fetching |= asked;
            self.listed = true;
        }
        self.delegations.check(need & self.valid, cx);
        for gap in self.gaps.iter_mut().filter(|gap| !(need & gap.pages & !gap.reading).is_empty()) {
            let pages = (need | ahead) & gap.pages & !gap.reading;
            cx.tell_lock_home(
                gap.lock,
                ToLockHome::Read { block, pages, since: gap.since, through: gap.through },
            );
            gap.reading |= pages;
        }
    }

    pub fn show(
        &mut self,
        worker: WorkerId,
        block: Block,
        pages: PageSet,
        own: Option<(Page, &PageDiff)>,
    ) -> Vec<(Page, Contents)> {
        self.used = true;
        self.readers.iter_mut().for_each(|reader| reader.offered &= !pages);
        self.reader(worker).shown(pages);
        let zeroes = PageDiff::default();
        let contents = |page| {
            let bytes = self.frames.get(&page).map_or(&zeroes, |frame| &frame.bytes);
            let own = own.filter(|&(own_page, _)| own_page == page);
            Contents { image: bytes.image(), rivals: own.map(|(_, own)| bytes.in_words_of(own)) }
        };
        block.pages(pages).map(|page| (page, contents(page))).collect()
    }
}
