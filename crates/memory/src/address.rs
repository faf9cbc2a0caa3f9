//! Bytes, pages and blocks of the shared address space. Addresses are the same in every worker.

use serde::{Deserialize, Serialize};
use std::ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Not};

/// Bytes in a page, the unit of protection.
pub const PAGE_SIZE: usize = 4096;
/// Pages in a block, the unit of placement.
pub const BLOCK_PAGES: u64 = 64;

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
pub struct PageSet(pub u64);

impl Address {
    /// The page that holds this byte.
    pub fn page(self) -> Page {
        Page(self.0 / PAGE_SIZE as u64)
    }

    /// This byte's place in its page.
    pub fn offset(self) -> usize {
        self.0 as usize % PAGE_SIZE
    }
}

impl Page {
    /// The page's first byte.
    pub fn start(self) -> Address {
        Address(self.0 * PAGE_SIZE as u64)
    }

    /// The page after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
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
