//! Sets of pages from all over the address space.

use crate::{Block, Page, PageSet};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// Any set of pages, with one bit for each page of the blocks that it reaches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageMap(BTreeMap<Block, PageSet>);

impl PageMap {
    /// Adds some pages of each block.
    pub fn add(&mut self, blocks: impl IntoIterator<Item = (Block, PageSet)>) {
        for (block, pages) in blocks.into_iter().filter(|(_, pages)| !pages.is_empty()) {
            *self.0.entry(block).or_default() |= pages;
        }
    }

    /// Adds consecutive pages.
    pub fn add_run(&mut self, pages: Range<Page>) {
        self.add(Block::covering(pages));
    }

    /// Whether it has no page.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many pages it has.
    pub fn len(&self) -> usize {
        self.0.values().map(|pages| pages.len()).sum()
    }

    /// Whether it has this page.
    pub fn contains(&self, page: Page) -> bool {
        self.of(page.block()).contains(page)
    }

    /// Whether it has any of those.
    pub fn meets(&self, other: &Self) -> bool {
        let (few, many) = if self.0.len() < other.0.len() { (self, other) } else { (other, self) };
        few.blocks().any(|(block, pages)| !(many.of(block) & pages).is_empty())
    }

    /// Removes some pages of each block.
    pub fn remove(&mut self, blocks: impl IntoIterator<Item = (Block, PageSet)>) {
        for (block, pages) in blocks {
            let left = self.of(block) & !pages;
            self.0.remove(&block);
            self.add([(block, left)]);
        }
    }

    /// Takes out its pages in the lowest block.
    pub fn pop_first(&mut self) -> Option<(Block, PageSet)> {
        self.0.pop_first()
    }

    /// Its pages in one block.
    pub fn of(&self, block: Block) -> PageSet {
        self.0.get(&block).copied().unwrap_or_default()
    }

    /// Its pages, block by block.
    pub fn blocks(&self) -> impl Iterator<Item = (Block, PageSet)> {
        self.0.iter().map(|(&block, &pages)| (block, pages))
    }

    /// Its pages, in order.
    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.blocks().flat_map(|(block, pages)| block.pages(pages))
    }
}

impl FromIterator<Page> for PageMap {
    fn from_iter<I: IntoIterator<Item = Page>>(pages: I) -> Self {
        let mut map = Self::default();
        map.add(pages.into_iter().map(|page| (page.block(), PageSet::of(page))));
        map
    }
}
