//! Atomic words among plain data: counters, flags and spin locks, which are used plainly too between their atomic phases.
//!
//! Nothing here says who may use which bytes. The oracle lets a store through just if the atomics so far have ordered it.

use super::Patience;
use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_memory::{Address, Operator};
use lockclock_protocol::call::{Answer, Atomic, Barrier, Call, Operation, Question};
use lockclock_protocol::posted::Update;
use std::ops::Range;
use std::time::Duration;

/// A spin lock is given up after so many tries, since its holder's unlock may have been left out as a race.
const TRIES: u32 = 12;

#[derive(Debug)]
struct Word {
    address: Address,
    bytes: u8,
    /// Plain data that goes with it.
    data: Range<Address>,
}

#[derive(Debug)]
pub struct Words {
    words: Vec<Word>,
    /// The bursts of each phase. A barrier ends it.
    phases: Vec<u64>,
    longest_burst: u64,
    /// Chances in a hundred: that a burst is on the worker's own word, that an access is a load, that plain data is used after one,
    /// and that any other move follows.
    own: u32,
    loads: u32,
    uses: u32,
    moves: u32,
    pause: Duration,
}

impl Words {
    pub fn draw(arena: &mut Arena, dice: &mut Dice) -> Self {
        let (spread, mut words) = (dice.pick(&[0, 20, 70]), Vec::new());
        for _ in 0..dice.pick(&[1, 2, 3, 6, 12]) {
            let bytes = dice.pick(&[1, 2, 4, 4, 8, 8, 16]);
            arena.skip(spread, dice);
            let address = arena.take(bytes.into(), bytes.into()).start;
            arena.skip(spread, dice);
            words.push(Word { address, bytes, data: arena.take(dice.pick(&[0, 8, 8, 100]), 1) });
        }
        Self {
            words,
            phases: (0..dice.roll(1..=4)).map(|_| dice.roll(1..=10)).collect(),
            longest_burst: dice.pick(&[1, 3, 8, 20]),
            own: dice.pick(&[0, 0, 50, 90]),
            loads: dice.pick(&[0, 30, 60, 90]),
            uses: dice.pick(&[0, 30, 80]),
            moves: dice.pick(&[0, 0, 10, 40]),
            pause: Duration::from_micros(dice.pick(&[0, 100, 3000])),
        }
    }

    pub fn data(&self) -> impl Iterator<Item = &Range<Address>> {
        self.words.iter().map(|word| &word.data)
    }

    pub async fn run(&self, mix: &mut Mix<'_>, everyone: Barrier, team: Option<Barrier>) {
        let own = &self.words[mix.thread.id.0 as usize % self.words.len()];
        for &bursts in &self.phases {
            for _ in 0..bursts {
                let word = if mix.dice.chance(self.own) {
                    own
                } else {
                    &self.words[mix.dice.index(self.words.len())]
                };
                mix.thread.compute(mix.dice.up_to(self.pause)).await;
                self.burst(word, mix).await;
            }
            if mix.dice.chance(3) {
                mix.thread.just(Call::RecallTokens).await;
            }
            if let Some(team) = team {
                _ = mix.thread.ask(Question::Barrier(team)).await;
                self.burst(own, mix).await;
            }
            _ = mix.thread.ask(Question::Barrier(everyone)).await;
            own.use_plainly(mix).await;
            _ = mix.thread.ask(Question::Barrier(everyone)).await;
        }
    }

    /// Adds to most of the words in this one's block at once.
    async fn batch_around(&self, word: &Word, mix: &mut Mix<'_>) {
        let mut updates = Vec::from_iter(self.words.iter().filter_map(Word::update));
        updates.retain(|it| it.address.page().block() == word.address.page().block() && mix.dice.chance(80));
        updates.sort_by_key(|it| it.address);
        if !updates.is_empty() {
            _ = mix.thread.call(Call::Batch(updates), Patience::Endless).await;
        }
    }

    async fn burst(&self, word: &Word, mix: &mut Mix<'_>) {
        let lock = mix.dice.chance(self.moves).then(|| mix.dice.pick(&mix.arena.locks));
        if let Some(lock) = lock {
            mix.thread.lock(lock).await;
        }
        if mix.dice.chance(20) {
            word.spin(mix).await;
        }
        for _ in 0..mix.dice.roll(1..=self.longest_burst) {
            let value = mix.dice.roll(0..=3).into();
            let operation = match mix.dice.index(4) {
                _ if mix.dice.chance(self.loads) => Operation::Load,
                0 if mix.dice.chance(50) => Operation::Store(value),
                0 => Operation::swap(value),
                1 => Operation::CompareSwap { expected: value, new: mix.dice.roll(0..=u64::MAX).into() },
                _ => Operation::Add(value.wrapping_sub(1)),
            };
            if operation == Operation::Add(2) && word.update().is_some() {
                self.batch_around(word, mix).await;
            }
            word.make(operation, mix).await;
            if mix.dice.chance(self.uses) {
                self.words[mix.dice.index(self.words.len())].use_data(mix).await;
            }
            if mix.dice.chance(self.uses / 4) {
                self.words[mix.dice.index(self.words.len())].use_plainly(mix).await;
            }
            if mix.dice.chance(self.moves) {
                if lock.is_some() {
                    mix.use_field().await;
                } else {
                    mix.run(1).await;
                }
            }
        }
        if let Some(lock) = lock {
            mix.thread.unlock(lock).await;
        }
    }
}

impl Word {
    fn update(&self) -> Option<Update> {
        let operation = lockclock_memory::Operation { operator: Operator::Add, is_wide: self.bytes == 8 };
        matches!(self.bytes, 4 | 8).then_some(Update { address: self.address, operation, operand: 3 })
    }

    /// `None` if the access would race with a plain store.
    async fn make(&self, operation: Operation, mix: &mut Mix<'_>) -> Option<u128> {
        let call = Call::Atomic(Atomic::new(self.address, self.bytes, operation));
        if let Ok(Answer::Found(found)) = mix.thread.call(call, Patience::Endless).await {
            Some(found)
        } else {
            None
        }
    }

    async fn spin(&self, mix: &mut Mix<'_>) {
        for _ in 0..TRIES {
            if self.make(Operation::swap(1), mix).await != Some(1) {
                self.use_data(mix).await;
                self.make(Operation::Store(0), mix).await;
                return;
            }
        }
    }

    async fn use_data(&self, mix: &mut Mix<'_>) {
        use_bytes(&self.data, mix).await;
    }

    async fn use_plainly(&self, mix: &mut Mix<'_>) {
        use_bytes(&(self.address..Address(self.address.0 + u64::from(self.bytes))), mix).await;
    }
}

async fn use_bytes(bytes: &Range<Address>, mix: &mut Mix<'_>) {
    mix.thread.load(bytes.clone()).await;
    if mix.dice.chance(60) {
        mix.thread.store(bytes.start, &mix.habits.values(bytes, mix.dice)).await;
    }
}
