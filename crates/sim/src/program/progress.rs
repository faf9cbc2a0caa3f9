//! Workers whose results lie among each other, and who count their progress in counting sections. Now and then one looks at the count.

use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use std::ops::Range;

/// The bytes of each page that a worker has.
const SHARE: u64 = 128;

#[derive(Debug)]
pub struct Progress {
    lock: LockId,
    /// A byte for each worker, with the number of its rounds.
    counts: Address,
    results: Range<Address>,
    workers: u64,
    rounds: u8,
}

impl Progress {
    pub fn draw(workers: u32, arena: &mut Arena, dice: &mut Dice) -> Self {
        let (lock, results) = (LockId(arena.word()), arena.run(dice.roll(1..=12)));
        // They may share a page with the results.
        let counts = if dice.chance(30) { Address(results.end.0 - SHARE) } else { arena.run(1).start };
        Self { lock, counts, results, workers: workers.into(), rounds: dice.roll(0..=4) as u8 }
    }

    fn results_of(&self, worker: u64) -> impl Iterator<Item = Address> {
        (self.results.start.0..self.results.end.0)
            .step_by(PAGE_SIZE)
            .map(move |page| Address(page + worker * SHARE))
    }

    pub async fn run(&self, mix: &mut Mix<'_>) {
        let (thread, me) = (mix.thread, u64::from(mix.thread.id.0));
        for round in 1..=self.rounds {
            for at in self.results_of(me) {
                thread.store(at, &[round]).await;
            }
            if mix.dice.chance(30) {
                thread.just(mix.dice.pick(&[Call::RefreshUnasked, Call::PublishUnasked])).await;
            }
            thread.just(Call::Count(self.lock, [self.counts.page()].into_iter().collect())).await;
            thread.lock(self.lock).await;
            thread.store(Address(self.counts.0 + me), &[round]).await;
            thread.just(Call::UnlockOwn(self.lock)).await;
            if mix.dice.chance(20) {
                self.look(mix).await;
            }
        }
    }

    async fn look(&self, mix: &mut Mix<'_>) {
        let thread = mix.thread;
        thread.lock(self.lock).await;
        thread.just(Call::Collect).await;
        let counts = thread.load(self.counts..Address(self.counts.0 + self.workers)).await;
        for (worker, count) in (0..).zip(counts) {
            let at = mix.dice.any(self.results_of(worker)).expect("there is a page");
            let round = thread.load(at..Address(at.0 + 1)).await[0];
            assert!(
                round >= count,
                "uncollected write: worker {worker} has counted round {count}, and shows {round}"
            );
        }
        thread.unlock(self.lock).await;
    }
}
