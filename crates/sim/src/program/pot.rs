//! A page that is written step after step, both under one lock and under none, so that its stamps pile up.

use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_memory::Address;
use lockclock_protocol::LockId;

/// Words that the lock guards. A step changes few, so some stay as they are for a long time.
const WORDS: u64 = 12;

/// The page holds the lock, its words, and an unlocked word for each worker.
#[derive(Debug)]
pub struct Pot {
    lock: LockId,
    /// For each step, a worker's chance in a hundred of taking the lock.
    pub steps: Vec<u32>,
    /// A section's chance in a hundred of being inside another.
    nested: u32,
}

impl Pot {
    /// Some are left idle for many rounds, so that the low watermark passes their bytes.
    pub fn draw(arena: &mut Arena, dice: &mut Dice) -> Self {
        let mut steps: Vec<u32> = (0..dice.roll(4..=12)).map(|_| dice.pick(&[0, 50, 100])).collect();
        if dice.chance(10) {
            steps.extend([0; 140]);
        }
        Self { lock: LockId(arena.page()), steps, nested: dice.pick(&[0, 5, 30]) }
    }

    fn word(&self, index: u64) -> Address {
        Address(self.lock.0.0 + 8 * (1 + index))
    }

    /// What a worker does between two barriers.
    pub async fn step(&self, mix: &mut Mix<'_>, chance: u32) {
        let thread = mix.thread;
        if mix.dice.chance(30) {
            thread.load(self.word(0)..self.word(WORDS)).await;
        }
        if mix.dice.chance(20) {
            thread.set(self.word(WORDS + u64::from(thread.id.0)), mix.dice.roll(0..=u64::MAX)).await;
        }
        // A barrier has a round only if a member has used a lock, and an idle pot needs rounds too.
        let own = mix.arena.own_locks[thread.id.0 as usize];
        let lock = if mix.dice.chance(chance) { self.lock } else { own };
        let outer = (lock != own && mix.dice.chance(self.nested)).then(|| mix.dice.pick(&mix.arena.locks));
        for lock in outer.into_iter().chain([lock]) {
            thread.lock(lock).await;
        }
        if lock != own {
            thread.set(self.word(mix.dice.roll(0..=WORDS - 1)), mix.dice.roll(0..=u64::MAX)).await;
        }
        for lock in [lock].into_iter().chain(outer) {
            thread.unlock(lock).await;
        }
    }
}
