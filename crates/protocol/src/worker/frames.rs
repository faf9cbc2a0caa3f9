//! Which pages a worker has, and which of them it can write without a fault.
//!
//! A page is absent, closed (read-only) or open. An open page has a twin, so that closing it finds
//! exactly the bytes that changed; or it is exclusive, and then its home keeps the twin.

use super::standing::Standing;
use crate::Limits;
use crate::types::call::{Access, Memory};
use crate::wire::request::Surrender;
use lockclock_memory::{BLOCK_PAGES, Block, PAGE_SIZE, Page, PageBytes, PageDiff, PageSet, Stamp};
use rustc_hash::FxHashMap;
use serde_bytes::ByteBuf;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Blocks of exclusive pages that one fault opens: 2 MB, which is a huge page, or what one page table maps.
const RUN_BLOCKS: u64 = 8;
/// Other pages that may be opened with them, such as the edges of a grid. Each is compared at every barrier.
const FILLER_PAGES: usize = 24;
/// Twins kept for reuse, and twins kept across a barrier. More are freed.
const SPARE_TWINS: usize = 4096;

static BLANK: PageBytes = [0; PAGE_SIZE];

/// An aligned run of [`RUN_BLOCKS`] blocks, by number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run(u64);

impl Run {
    fn of(page: Page) -> Self {
        Self(page.block().0 / RUN_BLOCKS)
    }

    fn blocks(self) -> impl Iterator<Item = Block> {
        (self.0 * RUN_BLOCKS..(self.0 + 1) * RUN_BLOCKS).map(Block)
    }

    fn pages(self) -> Range<Page> {
        Block(self.0 * RUN_BLOCKS).start()..Block((self.0 + 1) * RUN_BLOCKS).start()
    }
}

#[derive(Clone, Copy, Default)]
struct Sets {
    present: PageSet,
    twinned: PageSet,
    exclusive: PageSet,
    exclusive_open: PageSet,
}

struct Twin {
    bytes: Box<PageBytes>,
    /// Offsets that count as written even if they compare equal.
    rewritten: Vec<Range<usize>>,
    /// Comparisons in a row that found no change.
    unchanged: u8,
    /// Its bytes are all zero, so a comparison need not bring them into the processor's cache.
    blank: bool,
}

impl Twin {
    fn diff(&mut self, now: &PageBytes, stamp: Stamp) -> PageDiff {
        let mut diff = PageDiff::diff(if self.blank { &BLANK } else { &self.bytes }, now, stamp);
        for offsets in self.rewritten.drain(..) {
            diff.merge(&PageDiff::written(offsets.start, &now[offsets], stamp));
        }
        self.unchanged = if diff.is_empty() { self.unchanged.saturating_add(1) } else { 0 };
        self.blank &= diff.is_empty();
        diff
    }
}

/// Which of the open pages to close.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Closing {
    All,
    NotStanding,
    /// The same, at an unlock: what has changed decides which pages stand.
    AfterSection,
    /// At a barrier: those that have not changed for a while. The next step will probably write the rest.
    Idle,
}

#[derive(Default)]
pub(super) struct Frames {
    blocks: FxHashMap<Block, Sets>,
    twins: BTreeMap<Page, Twin>,
    standing: Standing,
    spare: Vec<Box<PageBytes>>,
    /// Blocks with exclusive pages open, so that closing does not visit the others.
    open_blocks: BTreeSet<Block>,
    /// The runs that were opened in one piece.
    whole: BTreeSet<Run>,
    exclusive_pages: usize,
    idle_barriers: u8,
}

impl Frames {
    pub fn new(limits: &Limits) -> Self {
        Self { standing: Standing::new(limits), idle_barriers: limits.idle_barriers, ..Self::default() }
    }

    fn sets(&self, block: Block) -> Sets {
        self.blocks.get(&block).copied().unwrap_or_default()
    }

    pub fn is_present(&self, page: Page) -> bool {
        self.sets(page.block()).present.contains(page)
    }

    pub fn is_open(&self, page: Page) -> bool {
        self.opened(page.block()).contains(page)
    }

    /// The pages that have twins.
    pub fn opened(&self, block: Block) -> PageSet {
        self.sets(block).twinned
    }

    pub fn exclusive(&self, block: Block) -> PageSet {
        self.sets(block).exclusive
    }

    pub fn has_exclusive(&self) -> bool {
        self.exclusive_pages > 0
    }

    pub fn blocks(&self) -> Vec<Block> {
        let mut blocks: Vec<Block> = self.blocks.keys().copied().collect();
        blocks.sort_unstable();
        blocks
    }

    /// Gives new contents to an absent page, or to one that the caller has made writable for this.
    pub fn fill(&mut self, page: Page, bytes: &PageBytes, access: Access, memory: &mut impl Memory) {
        let present = &mut self.blocks.entry(page.block()).or_default().present;
        if present.contains(page) {
            memory.overwrite(page, bytes);
        } else {
            *present |= PageSet::of(page);
            memory.install(page, bytes, access);
        }
        if access == Access::Write {
            self.make_twin(page, bytes);
        }
    }

    /// Lets the program write those of these pages that are present and not exclusive.
    pub fn open(&mut self, block: Block, pages: PageSet, memory: &mut impl Memory) {
        let sets = self.sets(block);
        let pages = pages & sets.present & !sets.exclusive & !sets.twinned;
        block.pages(pages).for_each(|page| self.make_twin(page, memory.bytes(page)));
        protect(block.pages(pages), Access::Write, memory);
    }

    /// The pages to open for a write to `page`: twice as many as are open just below it, since a twin that
    /// is not needed costs a tenth of a fault.
    pub fn write_ahead(&self, page: Page) -> PageSet {
        let [before, here] =
            [page.block().0.wrapping_sub(1), page.block().0].map(|block| self.opened(Block(block)));
        let below = (u128::from(here.0) << BLOCK_PAGES | u128::from(before.0))
            << (BLOCK_PAGES - page.0 % BLOCK_PAGES);
        PageSet::run(page, (2 * below.leading_ones()).max(1))
    }

    fn make_twin(&mut self, page: Page, bytes: &PageBytes) {
        if let Some(twin) = self.twins.get_mut(&page) {
            twin.blank = false;
            return twin.bytes.copy_from_slice(bytes);
        }
        let mut twin = self.spare.pop().unwrap_or_else(|| Box::new([0; PAGE_SIZE]));
        twin.copy_from_slice(bytes);
        self.blocks.entry(page.block()).or_default().twinned |= PageSet::of(page);
        self.twins
            .insert(page, Twin { bytes: twin, rewritten: Vec::new(), unchanged: 0, blank: *bytes == BLANK });
    }

    /// Counts some bytes of an open page as written.
    pub fn rewrite(&mut self, page: Page, offsets: Range<usize>) {
        let rewritten = &mut self.twins.get_mut(&page).expect("the page is open").rewritten;
        if !rewritten.contains(&offsets) {
            rewritten.push(offsets);
        }
    }

    /// The first block from this one on that has pages with twins.
    pub fn first_open(&self, from: Block) -> Option<Block> {
        self.twins.range(from.start()..).next().map(|(page, _)| page.block())
    }

    /// Compares each twinned page among these and gives its changes, empty or not. It is then closed, unless it
    /// stands.
    pub fn close(
        &mut self,
        among: Range<Page>,
        stamp: Stamp,
        which: Closing,
        memory: &mut impl Memory,
    ) -> Vec<(Page, PageDiff)> {
        let few = self.twins.len() <= SPARE_TWINS;
        let stands = |(&page, twin): (&Page, &Twin)| match which {
            Closing::All => false,
            Closing::NotStanding | Closing::AfterSection => self.standing.contains(page),
            Closing::Idle => few && twin.unchanged < self.idle_barriers,
        };
        let mut closing: Vec<Page> =
            self.twins.range(among.clone()).filter(|&it| !stands(it)).map(|(&page, _)| page).collect();
        self.protect_closing(&mut closing, &among, memory);
        let mut written = Vec::new();
        for (&page, twin) in self.twins.range_mut(among) {
            let diff = twin.diff(memory.bytes(page), stamp);
            if closing.binary_search(&page).is_err() {
                diff.write_to(&mut twin.bytes);
            }
            written.push((page, diff));
        }
        closing.into_iter().for_each(|page| self.drop_twin(page));
        if which == Closing::AfterSection {
            self.standing.note(written.iter().filter(|(_, diff)| !diff.is_empty()).map(|&(page, _)| page));
        }
        written
    }

    /// A run that was opened in one piece is closed in one piece, which adds to `closing`.
    fn protect_closing(&mut self, closing: &mut Vec<Page>, among: &Range<Page>, memory: &mut impl Memory) {
        let mut whole: Vec<Run> =
            closing.iter().map(|&page| Run::of(page)).filter(|run| self.whole.remove(run)).collect();
        whole.retain(|&run| {
            among.start <= run.pages().start && run.pages().end <= among.end && self.has_all(run)
        });
        protect(
            closing.iter().copied().filter(|&page| whole.binary_search(&Run::of(page)).is_err()),
            Access::Read,
            memory,
        );
        for &run in &whole {
            memory.protect(run.pages(), Access::Read);
            run.blocks()
                .for_each(|block| self.blocks.entry(block).or_default().exclusive_open = PageSet::NONE);
            closing.extend(self.twins.range(run.pages()).map(|(&page, _)| page));
        }
        closing.sort_unstable();
        closing.dedup();
    }

    fn has_all(&self, run: Run) -> bool {
        run.blocks().all(|block| self.sets(block).present == PageSet::ALL)
    }

    /// Whether the middle one of a block's open pages has changed.
    pub fn seems_changed(&self, block: Block, memory: &impl Memory) -> bool {
        let open = self.opened(block);
        block.pages(open).nth(open.len() / 2).is_some_and(|page| self.has_changed(page, memory))
    }

    /// Whether an open page differs from its twin.
    pub fn has_changed(&self, page: Page, memory: &impl Memory) -> bool {
        *self.twins[&page].bytes != *memory.bytes(page)
    }

    /// Gives the changes of an open page that is about to be discarded or filled anew.
    pub fn changes(&mut self, page: Page, stamp: Stamp, memory: &impl Memory) -> PageDiff {
        self.twins.get_mut(&page).expect("the page is open").diff(memory.bytes(page), stamp)
    }

    fn drop_twin(&mut self, page: Page) {
        let twin = self.twins.remove(&page).expect("the page is open");
        self.blocks.entry(page.block()).or_default().twinned &= !PageSet::of(page);
        if self.spare.len() < SPARE_TWINS {
            self.spare.push(twin.bytes);
        }
    }

    /// A section has faulted to store to this page.
    pub fn note_store(&mut self, page: Page) {
        self.standing.note_store(page);
    }

    /// The open pages that are to stay so.
    pub fn standing(&self) -> impl Iterator<Item = Page> {
        self.standing.pages().filter(|&page| self.is_open(page))
    }

    /// Discards pages that are closed, or have just been compared. Exclusive ones stay.
    pub fn discard(&mut self, block: Block, pages: PageSet, memory: &mut impl Memory) {
        block.pages(pages & self.opened(block)).for_each(|page| self.drop_twin(page));
        let Some(sets) = self.blocks.get_mut(&block) else { return };
        let pages = pages & sets.present & !sets.exclusive;
        sets.present &= !pages;
        let is_empty = sets.present.is_empty();
        if is_empty {
            self.blocks.remove(&block);
        }
        let table = Run::of(block.start());
        let is_vacant = is_empty && !table.blocks().any(|block| self.blocks.contains_key(&block));
        let mut runs = runs(block.pages(pages)).peekable();
        while let Some(run) = runs.next() {
            if is_vacant && runs.peek().is_none() {
                memory.vacate(run, table.pages())
            } else {
                memory.discard(run)
            }
        }
    }

    /// Makes pages exclusive. One that is open needs its twin no more, since its home has the same.
    pub fn own(&mut self, block: Block, pages: PageSet, memory: &mut impl Memory) {
        let open = pages & self.opened(block);
        protect(block.pages(open), Access::Read, memory);
        block.pages(open).for_each(|page| self.drop_twin(page));
        let Some(sets) = self.blocks.get_mut(&block) else { return };
        let pages = pages & sets.present & !sets.exclusive;
        sets.exclusive |= pages;
        self.exclusive_pages += pages.0.count_ones() as usize;
    }

    /// Opens the exclusive pages around `page`, without twins. If only a few others lie among them, those are
    /// given twins and opened too, so that the run can be one huge page.
    pub fn open_exclusive(&mut self, page: Page, memory: &mut impl Memory) {
        let run = Run::of(page);
        let others: usize = run.blocks().map(|block| (!self.exclusive(block)).len()).sum();
        let whole = others <= FILLER_PAGES && self.has_all(run);
        let mut opened = Vec::new();
        for block in run.blocks() {
            let Some(sets) = self.blocks.get_mut(&block) else { continue };
            self.open_blocks.extend((!sets.exclusive.is_empty()).then_some(block));
            opened.push((block, sets.exclusive & !sets.exclusive_open));
            sets.exclusive_open = sets.exclusive;
            if whole {
                let fillers = !sets.exclusive & !sets.twinned;
                block.pages(fillers).for_each(|page| self.make_twin(page, memory.bytes(page)));
            }
        }
        if whole {
            self.whole.insert(run);
            memory.protect(run.pages(), Access::Write);
        } else {
            protect(opened.into_iter().flat_map(|(block, pages)| block.pages(pages)), Access::Write, memory);
        }
    }

    /// Closes the exclusive pages, so that a write to one under a lock is seen.
    pub fn close_exclusive(&mut self, memory: &mut impl Memory) {
        let blocks = &mut self.blocks;
        let open = std::mem::take(&mut self.open_blocks).into_iter().flat_map(|block| {
            let sets = blocks.get_mut(&block);
            block.pages(sets.map(|sets| std::mem::take(&mut sets.exclusive_open)).unwrap_or_default())
        });
        protect(open, Access::Read, memory);
    }

    /// Closes a block's first exclusive page, so that the program faults when it gets there.
    pub fn lay_tripwire(&mut self, block: Block, memory: &mut impl Memory) {
        let Some(sets) = self.blocks.get_mut(&block) else { return };
        let first = block.pages(sets.exclusive).take(1).collect::<PageSet>() & sets.exclusive_open;
        sets.exclusive_open &= !first;
        protect(block.pages(first), Access::Read, memory);
    }

    /// Gives up exclusive pages. The program may be running, so they are closed before they are read.
    pub fn surrender(&mut self, block: Block, pages: PageSet, memory: &mut impl Memory) -> Surrender {
        let owned = pages & self.exclusive(block);
        if let Some(sets) = self.blocks.get_mut(&block) {
            protect(block.pages(owned & sets.exclusive_open), Access::Read, memory);
            sets.exclusive &= !owned;
            sets.exclusive_open &= !owned;
        }
        self.exclusive_pages -= owned.0.count_ones() as usize;
        let contents = block.pages(owned).map(|page| (page, ByteBuf::from(*memory.bytes(page)))).collect();
        self.discard(block, owned, memory);
        Surrender { block, pages, contents }
    }
}

/// Changes what these pages allow, a run at a time. They are in ascending order.
pub(super) fn protect(pages: impl Iterator<Item = Page>, access: Access, memory: &mut impl Memory) {
    runs(pages).for_each(|run| memory.protect(run, access));
}

/// Joins ascending pages into ranges.
fn runs(pages: impl Iterator<Item = Page>) -> impl Iterator<Item = Range<Page>> {
    let mut pages = pages.peekable();
    std::iter::from_fn(move || {
        let start = pages.next()?;
        let mut end = start.next();
        while pages.next_if_eq(&end).is_some() {
            end = end.next();
        }
        Some(start..end)
    })
}
