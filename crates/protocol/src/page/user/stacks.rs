//! The locks that have bytes on the stacks of a threads program.
//!
//! A local array that was filled under one mutex is gone when its function returns, and the next may be filled under
//! another, or under none. Whoever fills that one must see the old bytes, or a store of what it sees there binds nothing. So
//! any worker that has used the first mutex has it written back when it unlocks another.

use super::PageUser;
use crate::context::Context;
use crate::types::job::{Consistency, Mode};
use crate::{LockId, STACK_AREAS};
use lockclock_memory::Page;
use rustc_hash::FxHashSet;

#[derive(Default)]
pub(super) struct Stacks {
    locks: FxHashSet<LockId>,
}

impl Stacks {
    /// A lock has bytes on these pages. Under `release` every unlock passes on what other locks have written anyway.
    pub fn note(&mut self, lock: LockId, mut pages: impl Iterator<Item = Page>, cx: &Context) {
        if cx.job.mode == Mode::Threads
            && cx.job.consistency != Consistency::Release
            && pages.any(|page| STACK_AREAS.iter().any(|area| area.contains(&page.start())))
        {
            self.locks.insert(lock);
        }
    }
}

impl PageUser {
    /// The locks that may have bytes on a stack.
    pub fn locks_on_stacks(&self) -> &FxHashSet<LockId> {
        &self.stacks.locks
    }
}
