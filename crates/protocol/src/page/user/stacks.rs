//! The locks that have bytes on the shared stacks of this node's workers.
//!
//! A local array that was filled under one mutex is gone when its function returns, and the next may be filled under
//! another. Whoever fills that one must see what the stack's own worker sees there. So that worker's unlock has the first
//! mutex written back.

use super::PageUser;
use crate::types::blocks_within;
use crate::{LockId, WorkerId};
use lockclock_memory::Page;
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default)]
pub(super) struct Stacks {
    pages: BTreeMap<WorkerId, Range<Page>>,
    locks: FxHashSet<LockId>,
}

impl Stacks {
    /// A lock has bytes on these pages.
    pub fn note(&mut self, lock: LockId, mut pages: impl Iterator<Item = Page>) {
        if !self.pages.is_empty() && pages.any(|page| self.pages.values().any(|stack| stack.contains(&page)))
        {
            self.locks.insert(lock);
        }
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.pages.remove(&worker);
        if self.pages.is_empty() {
            self.locks.clear();
        }
    }
}

impl PageUser {
    /// Learns where a worker's stack is shared.
    pub fn note_stack(&mut self, worker: WorkerId, stack: &Range<Page>) {
        if self.stacks.pages.insert(worker, stack.clone()).as_ref() == Some(stack) {
            return;
        }
        for (block, _) in blocks_within(&self.blocks, std::slice::from_ref(stack)) {
            let cached = &self.blocks[&block];
            let merged = cached.frames.values().flat_map(|frame| frame.locks.iter().map(|&(lock, _)| lock));
            self.stacks.locks.extend(merged.chain(cached.gaps.iter().map(|gap| gap.lock)));
        }
    }

    /// The locks that may have bytes on such a stack.
    pub fn locks_on_stacks(&self) -> &FxHashSet<LockId> {
        &self.stacks.locks
    }
}
