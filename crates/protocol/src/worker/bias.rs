//! Sections under a [biased](crate::types::bias) lock, which begin and end without waiting for the node.
//!
//! Why it is safe. The node revokes the bias when it has anything to show the worker, so an acquire that finds it
//! standing has nothing to learn. Until the node's next answer, the image may lack the bytes that were posted. So they
//! stay on top of the worker's copies, and it stores nothing to those pages of the image. Unlocked writes must be
//! stamped before the section that follows them, which only the node can do, so they may only lie on pages that it owns.

use super::Worker;
use super::plan::Step;
use crate::LockId;
use crate::types::bias::{Bias, BiasWord};
use crate::types::call::Memory;
use crate::wire::request::Request;
use lockclock_memory::{Block, PageSet};

/// The bias that a worker was last granted. The node may have revoked it.
pub(super) struct Granted {
    lock: LockId,
    word: BiasWord,
    owned: Vec<(Block, PageSet)>,
    posted: u32,
}

impl Granted {
    pub fn new(lock: LockId, Bias { word, owned }: Bias) -> Self {
        Self { lock, word, owned, posted: 0 }
    }

    fn owns(&self, block: Block, pages: PageSet) -> bool {
        planted::bug!(BiasLeavesWritesUnstamped => return true);
        self.owned.iter().any(|&(other, owned)| other == block && (pages & !owned).is_empty())
    }
}

impl Worker {
    pub(super) fn bias_on(&self, lock: LockId) -> Option<&Granted> {
        self.bias.as_ref().filter(|bias| bias.lock == lock)
    }

    /// Takes a lock without asking, if it is still biased to this worker. Its open pages have been closed.
    pub(super) fn take_biased(&mut self, lock: LockId, memory: &mut impl Memory) -> bool {
        if self.writes.in_section() {
            return false;
        }
        let Some(bias) = self.bias_on(lock) else { return false };
        let needs_stamps = self.written.iter().any(|(&block, &pages)| !bias.owns(block, pages));
        if needs_stamps || !bias.word.take(bias.posted, memory.image()) {
            return false;
        }
        self.writes.enter(lock, self.is_outlived);
        self.note_use(lock);
        true
    }

    /// Whether the release that ends the worker's section can be posted.
    pub(super) fn may_post(&self, lock: LockId, memory: &mut impl Memory) -> bool {
        let stands =
            |bias: &Granted| bias.posted < self.limits.posted_releases && bias.word.is_held(memory.image());
        self.bias_on(lock).is_some_and(stands)
    }

    /// Lets the lock go, once its release is on the line. A node that has revoked the bias meanwhile does not expect
    /// that release, so the worker waits until it is taken in.
    pub(super) fn rest(&mut self, memory: &mut impl Memory) {
        let bias = self.bias.as_mut().expect("a release was posted");
        if bias.word.rest(bias.posted, memory.image()) {
            bias.posted += 1;
        } else {
            self.steps.push_front(Step::Send(Request::Refresh.into()));
        }
    }
}
