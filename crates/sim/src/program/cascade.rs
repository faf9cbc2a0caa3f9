//! Neighbours that pass a lock between them, and each save what it shows them under a lock of their own.
//! They are shown releases that are not yet saved, so a crash must not keep the copy and lose the original.

use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_memory::Address;
use lockclock_protocol::call::{Barrier, Question};
use lockclock_protocol::{LockId, WorkerId};

#[derive(Debug)]
pub struct Cascade {
    /// A lock and a count for each pair of workers, and a lock and a copy for each worker.
    counts: Vec<(LockId, Address)>,
    copies: Vec<(LockId, Address)>,
    turns: u64,
}

impl Cascade {
    pub fn draw(workers: u32, arena: &mut Arena, dice: &mut Dice) -> Self {
        let mut guarded = |count| (0..count).map(|_| (LockId(arena.word()), arena.word())).collect();
        Self { counts: guarded(workers.div_ceil(2)), copies: guarded(workers), turns: dice.roll(5..=25) }
    }

    pub async fn run(&self, mix: &mut Mix<'_>, everyone: Barrier) {
        let (thread, me) = (mix.thread, mix.thread.id.0 as usize);
        let ((outer, count), (inner, copy)) = (self.counts[me / 2], self.copies[me]);
        for _ in 0..self.turns {
            thread.lock(outer).await;
            let shown = thread.get(count).await;
            thread.lock(inner).await;
            thread.set(copy, shown).await;
            thread.unlock(inner).await;
            thread.set(count, shown + 1).await;
            thread.unlock(outer).await;
        }
        _ = thread.ask(Question::Barrier(everyone)).await;
        let is_dead = |worker: &usize| thread.oracle.borrow().is_dead(WorkerId(*worker as u32));
        for dead in (0..self.copies.len()).filter(is_dead) {
            for (lock, word) in [self.copies[dead], self.counts[dead / 2]] {
                thread.lock(lock).await;
                thread.get(word).await;
                thread.unlock(lock).await;
            }
        }
    }
}
