//! Bytes, pages and blocks of the shared address space. Addresses are the same in every worker.

use serde::{Deserialize, Serialize};
use std::ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Not, Range};

/// Bytes in a page, the unit of protection.
pub const PAGE_SIZE: usize = 4096;
/// Pages in a block, the unit of placement.
pub const BLOCK_PAGES: u64 = 64;
/// Pages that one page table maps, and that make one huge page.
pub const HUGE_PAGES: u64 = 512;

/// A page's contents.
pub type PageBytes = [u8; PAGE_SIZE];

/// A virtual address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(pub u64);

/// A page, by number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Page(pub u64);

/// An aligned run of [`BLOCK_PAGES`] pages, by number. Its pages share a home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Block(pub u64);

/// Some of one block's pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Shifted", into = "Shifted")]
pub struct PageSet(pub u64);

/// A set as it is encoded: the place of its first page, and the bits after that. One page then takes two bytes.
#[derive(Serialize, Deserialize)]
struct Shifted(u8, u64);

impl From<PageSet> for Shifted {
    fn from(PageSet(bits): PageSet) -> Self {
        Self(bits.trailing_zeros() as u8, bits.unbounded_shr(bits.trailing_zeros() + 1))
    }
}

impl From<Shifted> for PageSet {
    fn from(Shifted(first, rest): Shifted) -> Self {
        Self((rest << 1 | 1).unbounded_shl(first.into()))
    }
}

impl Address {
    /// The page that holds this byte.
    #[inline]
    pub fn page(self) -> Page {
        Page(self.0 / PAGE_SIZE as u64)
    }

    /// This byte's place in its page.
    #[inline]
    pub fn offset(self) -> usize {
        self.0 as usize % PAGE_SIZE
    }
}

impl Page {
    /// The page after the last that a process can have.
    pub const END: Self = Self((1 << 47) / PAGE_SIZE as u64);

    /// The page's first byte.
    pub fn start(self) -> Address {
        Address(self.0 * PAGE_SIZE as u64)
    }

    /// The page after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// The longest run of pages around this one, at most `reach` either way, that `members` gives for their blocks.
    /// This page counts as a member.
    pub fn run_around(self, reach: u64, members: impl Fn(Block) -> PageSet) -> Range<Self> {
        let (mut start, mut end) = (self.0, self.0 + 1);
        while start > self.0.saturating_sub(reach) {
            let (last, room) = (start - 1, (start - 1) % BLOCK_PAGES + 1);
            let found = u64::from((members(Self(last).block()).0 << (BLOCK_PAGES - room)).leading_ones());
            start -= found;
            if found < room {
                break;
            }
        }
        while end <= self.0 + reach {
            let room = BLOCK_PAGES - end % BLOCK_PAGES;
            let found = u64::from((members(Self(end).block()).0 >> (BLOCK_PAGES - room)).trailing_ones());
            end += found;
            if found < room {
                break;
            }
        }
        Self(start.max(self.0.saturating_sub(reach)))..Self(end.min(self.0 + reach + 1))
    }

    /// The block that holds this page.
    pub fn block(self) -> Block {
        Block(self.0 / BLOCK_PAGES)
    }
}

impl Block {
    /// The block's first page.
    pub fn start(self) -> Page {
        Page(self.0 * BLOCK_PAGES)
    }

    /// The block after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// The blocks that hold a range of pages, each with its part of the range.
    pub fn covering(pages: Range<Page>) -> impl DoubleEndedIterator<Item = (Self, PageSet)> {
        let end = if pages.is_empty() { 0 } else { pages.end.0.div_ceil(BLOCK_PAGES) };
        (pages.start.block().0..end).map(Self).map(move |block| {
            let first = pages.start.max(block.start());
            (block, PageSet::run(first, (pages.end.0 - first.0).min(BLOCK_PAGES) as u32))
        })
    }

    /// Its part of a range of pages.
    pub fn part_of(self, pages: &Range<Page>) -> PageSet {
        let part = pages.start.max(self.start())..pages.end.min(self.next().start());
        Self::covering(part).next().map_or(PageSet::NONE, |(_, set)| set)
    }

    /// The pages that `set` names in this block, in order.
    pub fn pages(self, set: PageSet) -> impl Iterator<Item = Page> {
        let mut rest = set.0;
        std::iter::from_fn(move || {
            let index = u64::from(rest.trailing_zeros());
            rest &= rest.checked_sub(1)?;
            Some(Page(self.0 * BLOCK_PAGES + index))
        })
    }
}

/// Joins ascending pages into ranges.
pub fn runs(pages: impl IntoIterator<Item = Page>) -> impl Iterator<Item = Range<Page>> {
    let mut pages = pages.into_iter().peekable();
    std::iter::from_fn(move || {
        let start = pages.next()?;
        let mut end = start.next();
        while pages.next_if_eq(&end).is_some() {
            end = end.next();
        }
        Some(start..end)
    })
}

impl PageSet {
    /// No page.
    pub const NONE: Self = Self(0);
    /// Every page of the block.
    pub const ALL: Self = Self(u64::MAX);

    /// One page alone.
    pub fn of(page: Page) -> Self {
        Self(1 << (page.0 % BLOCK_PAGES))
    }

    /// `count` pages from `first` on, as far as its block goes.
    pub fn run(first: Page, count: u32) -> Self {
        Self(!u64::MAX.unbounded_shl(count) << (first.0 % BLOCK_PAGES))
    }

    /// Whether `page`, which must lie in this set's block, is a member.
    pub fn contains(self, page: Page) -> bool {
        !(self & Self::of(page)).is_empty()
    }

    /// How many pages are members.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// How many runs of consecutive pages it has.
    pub fn run_count(self) -> usize {
        (self.0 & !(self.0 << 1)).count_ones() as usize
    }

    /// Whether no page is a member.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl FromIterator<Page> for PageSet {
    fn from_iter<I: IntoIterator<Item = Page>>(pages: I) -> Self {
        pages.into_iter().fold(Self::NONE, |set, page| set | Self::of(page))
    }
}

impl BitOr for PageSet {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for PageSet {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Not for PageSet {
    type Output = Self;
    fn not(self) -> Self {
        Self(!self.0)
    }
}

impl BitOrAssign for PageSet {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAndAssign for PageSet {
    fn bitand_assign(&mut self, other: Self) {
        self.0 &= other.0;
    }
}
