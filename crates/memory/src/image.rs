//! The image: the one copy of shared memory that a node and all its workers have between them.

use crate::{Address, Block, PAGE_SIZE, Page, PageBytes, PageDiff, PageSet, runs};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64};

/// How many [`Word`]s an image has.
pub const WORDS: u32 = 1 << 16;

/// One of the words beside an image's pages, on which a node's workers meet without asking it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Word(pub u32);

/// A node's memory. Every byte starts as zero. Workers load and store there at any moment, without a latch.
pub trait Image {
    /// Copies consecutive pages out.
    fn read(&mut self, first: Page, pages: &mut [PageBytes]);

    /// Replaces consecutive bytes, and touches no others.
    fn write(&mut self, at: Address, bytes: &[u8]);

    /// Stores the bytes of a diff, and touches no others.
    fn store(&mut self, page: Page, diff: &PageDiff);

    /// The same for a page that nobody is storing to, whose other bytes may therefore be stored again as they are.
    fn blend(&mut self, page: Page, diff: &PageDiff) {
        let (mut bytes, (offset, span)) = (self.busy_page(page), diff.span());
        diff.write_to(&mut bytes);
        self.write(Address(page.start().0 + offset as u64), &bytes[offset..][..span.len()]);
    }

    /// These pages will probably be used soon, so their memory may be made ready. No byte changes.
    fn expect(&mut self, _pages: Range<Page>) {}

    /// Gives back the memory of pages that no worker has, which makes them zeroes again.
    fn free(&mut self, pages: Range<Page>);

    /// These pages are about to be given to a worker. Until then, another process may find old bytes in a freed page.
    fn prepare(&mut self, _pages: Range<Page>) {}

    /// No other block has a tripwire, by which a worker learns that it may look different.
    fn armed(&self) -> Range<Block> {
        Block(0)..Block(0)
    }

    /// Says that a block may, for another reason than a write through the image. Tells whether its tripwire was armed.
    fn trip(&self, _block: Block) -> bool {
        false
    }

    /// A word that all share.
    fn word(&self, word: Word) -> &AtomicU32;

    /// What this node knows of the program's monotonic clock.
    fn clock_words(&self) -> &ClockWords;

    /// Wakes the workers that sleep on a word.
    fn wake(&self, word: Word);

    /// A copy of one page.
    fn page(&mut self, page: Page) -> PageBytes {
        let mut bytes = [[0; PAGE_SIZE]];
        self.read(page, &mut bytes);
        bytes[0]
    }

    /// The same for a page that sections work on, and that may be wanted again and again. It may be given memory.
    fn busy_page(&mut self, page: Page) -> PageBytes {
        self.page(page)
    }

    /// Whether such a page has just these bytes.
    fn has(&mut self, page: Page, bytes: &PageBytes) -> bool {
        self.busy_page(page) == *bytes
    }

    /// Copies some of a block's pages out, in order, into a buffer that is kept from one use to the next.
    fn gather<'a>(
        &mut self,
        block: Block,
        pages: PageSet,
        buffer: &'a mut Vec<PageBytes>,
    ) -> &'a [PageBytes] {
        buffer.resize(buffer.len().max(pages.len()), [0; PAGE_SIZE]);
        let mut filled = 0;
        for run in runs(block.pages(pages)) {
            let count = (run.end.0 - run.start.0) as usize;
            self.read(run.start, &mut buffer[filled..filled + count]);
            filled += count;
        }
        &buffer[..filled]
    }
}

/// What a node and its workers share to keep readings of the program's monotonic clock in order. Each only grows.
#[derive(Default)]
#[repr(C)]
pub struct ClockWords {
    /// The latest reading that has been made at this node, or that it has heard of.
    pub latest_reading: AtomicU64,
    /// How often a thread of this node may have had news from outside the job's memory, such as that a file exists.
    pub news_here: AtomicU64,
    /// How often this node has learnt that the same count has grown at another.
    pub news_elsewhere: AtomicU64,
}
