//! A page of a private mapping follows its file until the first store to it, even one that changes nothing.
//!
//! Comparing memory cannot find such a store, so it must fault. In the [`PRIVATE_FILE_AREAS`] a page is therefore neither opened nor
//! copied ahead of the program's first store to it.

use super::Worker;
use crate::PRIVATE_FILE_AREAS;
use crate::types::call::Memory;
use lockclock_memory::{Block, Page, PageSet};

fn is_in_area(block: Block) -> bool {
    PRIVATE_FILE_AREAS.iter().any(|area| area.contains(&block.start().start()))
}

impl Worker {
    pub(super) fn notes_stores_in(&self, block: Block) -> bool {
        is_in_area(block) && !self.is_filling
    }

    /// The pages of a block at which the next store must fault.
    pub(super) fn awaiting_first_store(&self, block: Block) -> PageSet {
        if self.notes_stores_in(block) { !self.mappings.stored_in(block) } else { PageSet::NONE }
    }

    /// The program is about to store to a page.
    pub(super) fn note_first_store(&mut self, page: Page) {
        if self.awaiting_first_store(page.block()).contains(page) {
            self.mappings.note_first_store(page);
        }
    }

    /// Says that the stores which follow are the runtime's own, and give pages the bytes of their files.
    pub fn begin_filling(&mut self) {
        self.is_filling = true;
    }

    /// Closes all that those have opened or copied.
    pub fn end_filling(&mut self, memory: &mut impl Memory) {
        self.is_filling = false;
        self.close(memory);
        let copies = Vec::from_iter(self.copies.iter().filter(|page| is_in_area(page.block())));
        self.compare(copies.iter().copied(), memory);
        self.drop_copies(copies, memory);
        self.mappings.forget_first_stores();
    }
}
