//! Teams that each keep to a node and go their own way, as in a survey: a few sections, a barrier, and loads of anything.
//!
//! They hear of each other only through chains of locks.

use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Barrier, Question};
use std::time::Duration;

#[derive(Debug)]
pub struct Shots {
    count: u64,
    /// Each lock with the words that it guards.
    patches: Vec<(LockId, Vec<Address>)>,
    /// The most sections between two barriers, and the chance in a hundred that one stores.
    sections: u64,
    storing: u32,
    /// The chance in a hundred of loads after a call. A load may bring the round that the others are to do without.
    looking: u32,
    /// The chances in a hundred of a section inside another, and of any other move before a barrier.
    nesting: u32,
    straying: u32,
    /// The longest that a member computes between two calls.
    work: Duration,
}

impl Shots {
    pub fn draw(arena: &mut Arena, dice: &mut Dice) -> Self {
        let (patches, apart) = (dice.pick(&[2, 3, 5, 8]), dice.pick(&[50, 100, 100]));
        let mut patch = |_| {
            let lock = LockId(arena.word());
            let words = (0..dice.roll(1..=2))
                .map(|_| if dice.chance(apart) { arena.lone_page() } else { arena.word() });
            (lock, words.collect())
        };
        Self {
            patches: (0..patches).map(&mut patch).collect(),
            count: dice.pick(&[6, 20, 40]),
            sections: dice.pick(&[1, 2, 4]),
            storing: dice.pick(&[5, 20, 70]),
            looking: dice.pick(&[3, 20, 100]),
            nesting: dice.pick(&[0, 0, 30]),
            straying: dice.pick(&[0, 2, 20]),
            work: Duration::from_millis(dice.pick(&[0, 2, 30])),
        }
    }

    /// A worker with no `barrier` only passes on what it hears.
    pub async fn run(&self, mix: &mut Mix<'_>, barrier: Option<Barrier>) {
        let idling = mix.dice.pick(&[0, 50, 90]);
        for _ in 0..self.count {
            for _ in 0..if mix.dice.chance(idling) { 0 } else { mix.dice.roll(1..=self.sections) } {
                self.section(mix).await;
                self.look(mix).await;
            }
            if mix.dice.chance(self.straying) {
                mix.run(1).await;
            }
            if let Some(barrier) = barrier {
                _ = mix.thread.ask(Question::Barrier(barrier)).await;
            }
            self.look(mix).await;
        }
    }

    async fn section(&self, mix: &mut Mix<'_>) {
        let first = mix.dice.index(self.patches.len());
        let count = 1 + usize::from(mix.dice.chance(self.nesting));
        let mut patches: Vec<_> = self.patches.iter().skip(first).take(count).collect();
        for (lock, words) in &patches {
            mix.thread.lock(*lock).await;
            if mix.dice.chance(self.storing) {
                mix.thread.set(mix.dice.pick(words), mix.dice.roll(0..=u64::MAX)).await;
            }
        }
        mix.dice.shuffle(&mut patches);
        for (lock, _) in patches {
            mix.thread.unlock(*lock).await;
        }
    }

    async fn look(&self, mix: &mut Mix<'_>) {
        if mix.dice.chance(self.looking) {
            for &word in self.patches.iter().flat_map(|(_, words)| words) {
                mix.thread.get(word).await;
            }
        }
        mix.thread.compute(mix.dice.up_to(self.work)).await;
    }
}
