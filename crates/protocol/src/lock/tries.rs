//! Tries of one lock at an agent: those of its own workers, and those of others that it is probed for.
//!
//! Why it is right. A try is refused only on the word of a node at which a worker held the lock or waited for it,
//! and that word was asked for after the try began. A place in the queue proves nothing, since its waiters may have
//! given up. A try waits for the token only where no other place comes first, so it never waits for a section.

use crate::WorkerId;

#[derive(Default)]
pub(super) struct Tries {
    /// Workers that want the lock only if it is free, in order of asking.
    workers: Vec<WorkerId>,
    /// While the home is being asked: how many of those had begun when it was.
    covered: Option<u32>,
}

impl Tries {
    pub fn is_empty(&self) -> bool {
        self.workers.is_empty()
    }

    pub fn add(&mut self, worker: WorkerId) {
        self.workers.push(worker);
    }

    pub fn withdraw(&mut self, worker: WorkerId) {
        if let Some(index) = self.workers.iter().position(|&trier| trier == worker) {
            self.workers.remove(index);
            self.covered = self.covered.map(|covered| covered - u32::from(index < covered as usize));
        }
    }

    /// Whether the home should be asked now. It is asked one question at a time.
    pub fn begin_asking(&mut self) -> bool {
        let begins = self.covered.is_none() && !self.is_empty();
        if begins {
            self.covered = Some(self.workers.len() as u32);
        }
        begins
    }

    /// No refusal will come, or count: the token has come instead, or a new epoch.
    pub fn end_asking(&mut self) {
        self.covered = None;
    }

    /// The workers that a refusal is for. The lock may have been freed before the others began.
    pub fn take_refused(&mut self) -> Vec<WorkerId> {
        planted::bug!(RefusalReused => self.covered = self.covered.map(|_| self.workers.len() as _));
        self.workers.drain(..self.covered.take().unwrap_or(0) as usize).collect()
    }

    /// The token is here, and free.
    pub fn take_winner(&mut self) -> Option<WorkerId> {
        self.workers.pop()
    }

    /// The token is here, and another worker has it.
    pub fn take_losers(&mut self) -> Vec<WorkerId> {
        std::mem::take(&mut self.workers)
    }
}
