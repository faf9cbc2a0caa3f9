//! Which pages of its node's image a worker may use, and which of those it has mapped.
//!
//! The node grants pages for reading or for writing. Within its grants the worker maps, opens and closes pages by
//! itself. A page is *open* while the program can store to it without a fault, and none is open in a section.

use crate::types::blocks_within;
use crate::types::call::{Access, Memory};
use crate::wire::request::{Grant, Within};
use lockclock_memory::{Block, Page, PageSet, runs};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::ops::Range;

/// The most pages that one fault maps or opens on either side of it.
const REACH: u64 = 4096;
/// The most blocks that are closed between two looks at how many mappings there are.
pub(super) const CLOSED_TOGETHER: usize = 64;

#[derive(Clone, Copy, Default)]
struct Sets {
    readable: PageSet,
    writable: PageSet,
    mapped: PageSet,
    open: PageSet,
    /// Readable pages at which zeroes are mapped, and not the image.
    blank: PageSet,
    /// Pages that a section has read and left unchanged.
    only_read: PageSet,
    /// Pages that have had their [first store](super::first_stores).
    stored: PageSet,
}

#[derive(Default)]
pub(super) struct Mappings {
    blocks: FxHashMap<Block, Sets>,
    /// The blocks that have open pages, so that closing does not visit the others.
    open_blocks: BTreeSet<Block>,
    /// With those, the blocks that may have been written since the last publication.
    unpublished: BTreeSet<Block>,
    /// The blocks that the node would rather not compare for nothing.
    costly: BTreeSet<Block>,
    /// Faults that have opened pages since all were closed.
    openings: u32,
    /// How often it has been asked what it has stored, and what that count was when it last tripped each block itself.
    askings: u64,
    stored: FxHashMap<Block, u64>,
    /// Those whose stores no call has passed on yet. Whoever looks at one too early must be told of it again.
    under_way: BTreeSet<Block>,
}

/// Says that the worker may find other bytes in a block, though nothing has been written to the image.
pub(super) fn trip(block: Block, memory: &mut impl Memory) {
    if memory.image().armed().contains(&block) {
        memory.image().trip(block);
    }
}

impl Mappings {
    fn sets(&self, block: Block) -> Sets {
        self.blocks.get(&block).copied().unwrap_or_default()
    }

    fn change(&mut self, pages: Range<Page>, change: impl Fn(&mut Sets, PageSet)) {
        Block::covering(pages)
            .for_each(|(block, pages)| change(self.blocks.entry(block).or_default(), pages));
    }

    pub fn allows(&self, page: Page, access: Access) -> bool {
        let sets = self.sets(page.block());
        if access == Access::Write { sets.writable } else { sets.readable }.contains(page)
    }

    pub fn is_mapped(&self, page: Page) -> bool {
        self.sets(page.block()).mapped.contains(page)
    }

    pub fn has_open(&self) -> bool {
        !self.open_blocks.is_empty()
    }

    pub fn open_pages(&self) -> usize {
        self.open_blocks.iter().map(|&block| self.sets(block).open.len()).sum()
    }

    /// At least how many blocks may have been written since the last publication.
    pub fn unpublished_blocks(&self) -> usize {
        self.open_blocks.len().max(self.unpublished.len())
    }

    pub fn readable_in(&self, block: Block) -> PageSet {
        self.sets(block).readable
    }

    pub fn open_in(&self, block: Block) -> PageSet {
        self.sets(block).open
    }

    pub fn stored_in(&self, block: Block) -> PageSet {
        self.sets(block).stored
    }

    pub fn note_first_store(&mut self, page: Page) {
        self.blocks.entry(page.block()).or_default().stored |= PageSet::of(page);
    }

    pub fn forget_first_stores(&mut self) {
        self.blocks.values_mut().for_each(|sets| sets.stored = PageSet::NONE);
    }

    pub fn has_mapped(&self, pages: Range<Page>) -> bool {
        Block::covering(pages).any(|(block, pages)| !(self.sets(block).mapped & pages).is_empty())
    }

    /// The runs of these pages that are granted, and not as blank.
    pub fn granted_within(&self, pages: Range<Page>) -> Vec<Range<Page>> {
        let granted = |(block, pages): (Block, PageSet)| {
            block.pages(pages & self.sets(block).readable & !self.sets(block).blank)
        };
        runs(blocks_within(&self.blocks, &[pages]).into_iter().flat_map(granted)).collect()
    }

    pub fn is_only_read(&self, page: Page) -> bool {
        self.sets(page.block()).only_read.contains(page)
    }

    pub fn set_only_read(&mut self, page: Page, is_only_read: bool) {
        if let Some(sets) = self.blocks.get_mut(&page.block()) {
            sets.only_read &= !PageSet::of(page);
            sets.only_read |= if is_only_read { PageSet::of(page) } else { PageSet::NONE };
        }
    }

    pub fn grant(&mut self, Grant { block, pages, access, is_blank }: Grant, memory: &mut impl Memory) {
        if !is_blank && !(pages & self.sets(block).blank).is_empty() {
            trip(block, memory);
        }
        self.unmap(block, pages & self.sets(block).blank, memory);
        let sets = self.blocks.entry(block).or_default();
        sets.readable |= pages;
        sets.blank = if is_blank { sets.blank | pages } else { sets.blank & !pages };
        sets.writable |= if access == Access::Write { pages } else { PageSet::NONE };
    }

    /// Maps the readable pages around `page`, as far as they are `eligible`.
    pub fn map(&mut self, page: Page, eligible: impl Fn(Block) -> PageSet, memory: &mut impl Memory) {
        let is_blank = self.sets(page.block()).blank.contains(page);
        let run = page.run_around(REACH, |block| {
            let Sets { readable, mapped, blank, .. } = self.sets(block);
            readable & !mapped & eligible(block) & if is_blank { blank } else { !blank }
        });
        if is_blank {
            memory.map_zeroes(run.clone())
        } else {
            memory.map(run.clone(), Access::Read)
        }
        self.change(run, |sets, pages| sets.mapped |= pages);
    }

    /// Opens `page`, and more of its writable neighbours with each fault. A program that writes one page between two
    /// sections then has only that one to close, and one that writes a whole array soon has all of it open.
    /// With `only_stored`, those are pages that have had their first store.
    pub fn open(
        &mut self,
        page: Page,
        only_stored: bool,
        eligible: impl Fn(Block) -> PageSet,
        memory: &mut impl Memory,
    ) {
        let size = 1_u64.checked_shl(2 * self.openings).map_or(REACH, |size| size.min(REACH));
        self.openings = self.openings.saturating_add(1).min(u64::BITS);
        let eligible =
            |block| eligible(block) & if only_stored { self.stored_in(block) } else { PageSet::ALL };
        let closed = |block| self.sets(block).writable & !self.sets(block).open & eligible(block);
        let (run, first) = (page.run_around(size, closed), page.0 / size * size);
        let run = run.start.max(Page(first))..run.end.min(Page(first + size));
        memory.map(run.clone(), Access::Write);
        self.open_blocks.extend(Block::covering(run.clone()).map(|(block, _)| block));
        self.change(run, |sets, pages| (sets.mapped, sets.open) = (sets.mapped | pages, sets.open | pages));
    }

    /// Trips a block to which the worker itself may have stored.
    pub fn trip_own(&mut self, block: Block, memory: &mut impl Memory) {
        if memory.image().armed().contains(&block) {
            memory.image().trip(block);
            self.note_stored(block);
        }
    }

    /// The blocks that it has tripped so since an earlier asking, and the number of this one. While it `is_passing_on`, that
    /// takes in all whose stores are under way, since the asker may have seen those by now.
    pub fn stored_since(&mut self, asking: u64, is_passing_on: bool) -> (Vec<Block>, u64) {
        if is_passing_on {
            self.date_stores();
        }
        self.askings += 1;
        (self.stored.iter().filter(|it| *it.1 >= asking).map(|it| *it.0).collect(), self.askings)
    }

    fn note_stored(&mut self, block: Block) {
        if self.askings > 0 {
            self.stored.insert(block, self.askings);
            self.under_way.insert(block);
        }
    }

    fn date_stores(&mut self) {
        self.stored.extend(self.under_way.iter().map(|&block| (block, self.askings)));
    }

    /// A call has ended, and may have passed stores on.
    pub fn settle_stores(&mut self) {
        self.date_stores();
        self.under_way.retain(|block| self.unpublished.contains(block));
    }

    /// Trips the open blocks. Gives the open pages of those that were armed, and closes them, or they would be tripped for ever.
    pub fn trip_open(&mut self, among: Range<Block>, memory: &mut impl Memory) -> Vec<(Block, PageSet)> {
        if self.askings > 0 {
            Vec::from_iter(self.open_blocks.range(among.clone()).copied())
                .into_iter()
                .for_each(|it| self.note_stored(it));
        }
        let tripped = self.open_blocks.range(among).filter(|&&block| memory.image().trip(block));
        let tripped = Vec::from_iter(tripped.map(|&block| (block, self.sets(block).open)));
        for closing in tripped.chunks(CLOSED_TOGETHER) {
            if !memory.crowded() {
                self.openings = 0;
                self.close(closing, memory);
            }
        }
        tripped
    }

    /// Has the next fault open all that it can.
    pub fn open_widely(&mut self) {
        self.openings = u64::BITS;
    }

    pub fn note_written(&mut self, block: Block) {
        self.unpublished.insert(block);
    }

    pub fn note_costly(&mut self, blocks: &[Block]) {
        self.costly.extend(blocks);
    }

    /// Gives the blocks that may have been written since the last time, and closes the costly ones. The node will
    /// compare those now, and say again whether they are costly.
    pub fn take_unpublished(&mut self, memory: &mut impl Memory) -> Within {
        let closing: Vec<_> =
            self.costly.intersection(&self.open_blocks).map(|&block| (block, PageSet::ALL)).collect();
        closing.iter().for_each(|(block, _)| _ = self.costly.remove(block));
        for closing in closing.chunks(CLOSED_TOGETHER) {
            if !memory.crowded() {
                self.close(closing, memory);
            }
        }
        Within::blocks(std::mem::take(&mut self.unpublished).union(&self.open_blocks).copied())
    }

    /// The same for some blocks only, while no page is open.
    pub fn take_unpublished_among(&mut self, is_wanted: impl Fn(Block) -> bool) -> Within {
        Within::blocks(self.unpublished.extract_if(.., |&block| is_wanted(block)))
    }

    /// Closes every open page, and gives those pages.
    pub fn close_all(&mut self, memory: &mut impl Memory) -> Vec<(Block, PageSet)> {
        self.openings = 0;
        let blocks = std::mem::take(&mut self.open_blocks).into_iter();
        let open: Vec<_> = blocks.map(|block| (block, self.sets(block).open)).collect();
        self.close(&open, memory);
        open
    }

    /// The node has taken back the right to write these pages.
    pub fn revoke_writes(&mut self, pages: &[(Block, PageSet)], memory: &mut impl Memory) {
        self.close(pages, memory);
        for (block, pages) in pages {
            self.blocks.get_mut(block).into_iter().for_each(|sets| sets.writable &= !*pages);
        }
    }

    fn close(&mut self, pages: &[(Block, PageSet)], memory: &mut impl Memory) {
        let open = pages.iter().flat_map(|&(block, pages)| block.pages(self.shut(block, pages).open));
        for run in Vec::from_iter(runs(open)) {
            memory.map(run.clone(), Access::Read);
            Block::covering(run).for_each(|(block, _)| self.trip_own(block, memory));
        }
    }

    /// Notes that these pages are no longer open, and gives what they were.
    fn shut(&mut self, block: Block, pages: PageSet) -> Sets {
        let Some(sets) = self.blocks.get_mut(&block) else { return Sets::default() };
        let were = Sets { mapped: sets.mapped & pages, open: sets.open & pages, ..*sets };
        sets.open &= !pages;
        if sets.open.is_empty() && !were.open.is_empty() {
            self.unpublished.insert(block);
            self.open_blocks.remove(&block);
        }
        were
    }

    /// Unmaps those of these pages that are mapped. The grants stay.
    pub fn unmap(&mut self, block: Block, pages: PageSet, memory: &mut impl Memory) {
        let were = self.shut(block, pages);
        runs(block.pages(were.mapped)).for_each(|run| memory.unmap(run));
        if !were.open.is_empty() {
            self.trip_own(block, memory);
        }
        self.blocks.get_mut(&block).into_iter().for_each(|sets| sets.mapped &= !pages);
    }

    /// The node has taken back these pages altogether.
    pub fn revoke(&mut self, block: Block, pages: PageSet, memory: &mut impl Memory) {
        trip(block, memory);
        self.unmap(block, pages, memory);
        let Some(sets) = self.blocks.get_mut(&block) else { return };
        (sets.readable, sets.writable) = (sets.readable & !pages, sets.writable & !pages);
        sets.stored &= !pages;
        if sets.readable.is_empty() {
            self.blocks.remove(&block);
            self.costly.remove(&block);
        }
    }

    /// Notes that nothing is mapped any more, once nothing is open.
    pub fn forget_mapped(&mut self) {
        self.blocks.values_mut().for_each(|sets| sets.mapped = PageSet::NONE);
    }
}
