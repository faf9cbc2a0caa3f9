//! Pages that the program must not use unnoticed, because the worker has [posted](crate::posted) updates for them.
//!
//! Why it is safe. A hidden page is absent, and nothing maps it or copies it. What had been stored there is kept as when the node takes a
//! page back, and the grants stay, so revealing a page takes no word to anybody.

use super::Worker;
use crate::types::call::Memory;
use lockclock_memory::{Block, Page, PageSet};
use std::ops::Range;

impl Worker {
    /// Makes these pages absent, and has a touch of one [answered](crate::call::Answer::Hidden) without mapping it.
    /// Those that the runtime itself needs are left alone: the stack, and any with bytes of the worker's own.
    pub fn hide_pages(&mut self, block: Block, pages: PageSet, memory: &mut impl Memory) {
        let own: PageSet = memory.unshareable().filter(|page| page.block() == block).collect();
        let pages = pages & !own & !block.part_of(&memory.stack()) & !self.hidden_in(block);
        if pages.is_empty() {
            return;
        }
        *self.hidden.entry(block).or_default() |= pages;
        self.shed_if_crowded(memory);
        let open = pages & self.mappings.open_in(block);
        if !open.is_empty() {
            *self.written.entry(block).or_default() |= open;
        }
        let copies = Vec::from_iter(block.pages(pages & self.copies.in_block(block)));
        if !copies.is_empty() {
            self.compare(copies.iter().copied(), memory);
            self.drop_copies(copies, memory);
        }
        self.mappings.unmap(block, pages, memory);
    }

    /// Lets the program touch those of these pages that are hidden.
    pub fn reveal(&mut self, pages: Range<Page>) {
        self.hidden.retain(|block, hidden| {
            *hidden &= !block.part_of(&pages);
            !hidden.is_empty()
        });
    }

    /// The pages of a block that are hidden.
    pub fn hidden_in(&self, block: Block) -> PageSet {
        self.hidden.get(&block).copied().unwrap_or_default()
    }
}
