//! Write-backs that a node puts off, since no other node may read their pages.
//!
//! A publication of ordered stores that no other node is told of takes its sections' bytes to the image, but not to their pages' homes.
//!
//! Why it is safe. The workers still count those locks as used, so whatever synchronises has them written back as ever. Any other way to
//! those bytes from another node begins with a [cancellation](super::readers) or a [recall](super::writers), and both wait for them here.
//! A fault is not answered meanwhile, since one for a system call is not followed by standing still.

use crate::context::Context;
use crate::lock::LockUser;
use crate::{LockId, WorkerId};
use lockclock_memory::{Block, Clock, Page, PageMap, PageSet};
use std::collections::BTreeMap;

/// So many locks are written back though nobody waits for them.
const MOST_LOCKS: usize = 1024;

#[derive(Default)]
pub(super) struct Arrears {
    locks: BTreeMap<LockId, Clock>,
    pages: PageMap,
    /// The pages of the write-backs that are under way.
    settling: PageMap,
    is_wanted: bool,
}

impl Arrears {
    pub fn add(&mut self, lock: LockId, clock: Clock, pages: &PageMap) {
        self.locks.insert(lock, clock);
        self.pages.add(pages.blocks());
        self.is_wanted |= self.locks.len() >= MOST_LOCKS;
    }

    pub fn of(&self, block: Block) -> PageSet {
        self.pages.of(block) | self.settling.of(block)
    }

    pub fn blocks(&self) -> impl Iterator<Item = (Block, PageSet)> {
        self.pages.blocks().chain(self.settling.blocks())
    }

    /// Whether any of these pages lacks bytes at its home. If so, [`Self::settle`] sees to that.
    pub fn delay(&mut self, pages: &PageMap) -> bool {
        self.is_wanted |= self.pages.meets(pages);
        self.pages.meets(pages) || self.settling.meets(pages)
    }

    pub fn delay_page(&mut self, page: Page) -> bool {
        self.delay(&PageMap::from_iter([page]))
    }

    /// Whether no write-back is wanted or under way.
    pub fn is_idle(&self) -> bool {
        !self.is_wanted && self.settling.is_empty()
    }

    /// Begins the write-backs that are wanted, once the last are over. Tells whether any page has been settled.
    pub fn settle(&mut self, locks: &mut LockUser, cx: &mut Context) -> bool {
        let mut has_settled = false;
        while cx.pending.count(WorkerId::SETTLER) == 0 && !self.is_idle() {
            has_settled |= !std::mem::take(&mut self.settling).is_empty();
            if std::mem::take(&mut self.is_wanted) {
                self.settling = std::mem::take(&mut self.pages);
                locks.write_back_released(WorkerId::SETTLER, std::mem::take(&mut self.locks), cx);
            }
        }
        has_settled
    }
}
