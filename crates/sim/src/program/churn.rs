//! Large blocks that are used in every way, discarded, and used again.

use super::arena::Arena;
use super::mix::Mix;
use super::random::piece;
use crate::Dice;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Barrier, Call, Question};
use std::ops::Range;

#[derive(Debug)]
pub struct Churn {
    blocks: Vec<Range<Address>>,
    /// For each step, whether a barrier follows it, and the one worker that tries to discard in it.
    steps: Vec<(bool, Option<u32>)>,
    /// A use's chance in a hundred of being in a section.
    locked: u32,
}

impl Churn {
    /// The blocks are slabs, which other stages use too, or lie end to end, so that reading ahead runs into the next.
    pub fn draw(workers: u32, arena: &mut Arena, dice: &mut Dice) -> Self {
        let mut blocks = Vec::new();
        for _ in 0..dice.roll(1..=3) {
            let slab = dice.pick(&arena.slabs);
            let is_slab = slab.start.offset() == 0 && dice.chance(30);
            blocks.push(if is_slab { slab } else { arena.run(dice.pick(&[1, 2, 3, 6])) });
        }
        let (meets, discards) = (dice.pick(&[20, 70, 100]), dice.pick(&[20, 50]));
        let mut steps = Vec::new();
        for _ in 0..dice.roll(3..=16) {
            let discarder = if dice.chance(discards) { dice.any(0..workers) } else { None };
            steps.push((dice.chance(meets), discarder));
        }
        Self { blocks, steps, locked: dice.pick(&[0, 0, 15, 70]) }
    }

    pub async fn run(&self, mix: &mut Mix<'_>, barrier: Barrier) {
        let thread = mix.thread;
        let busy = mix.dice.pick(&[10, 50, 90]);
        for &(meets, discarder) in &self.steps {
            let discards = discarder == Some(thread.id.0);
            if discards || mix.dice.chance(busy) {
                self.use_blocks(mix, discards).await;
            }
            if meets {
                _ = thread.ask(Question::Barrier(barrier)).await;
            }
        }
    }

    /// Under no lock, one or two.
    async fn use_blocks(&self, mix: &mut Mix<'_>, discards: bool) {
        let thread = mix.thread;
        let mut locks = mix.arena.locks.clone();
        locks.truncate(2);
        locks.retain(|_| mix.dice.chance(self.locked));
        for &lock in &locks {
            thread.lock(lock).await;
        }
        let is_late = mix.dice.chance(30);
        if discards && !is_late {
            self.discard(mix).await;
        }
        for _ in 0..mix.dice.roll(0..=4) {
            // Most fall on the first bytes of a page, and so on bytes of its last life.
            let block = mix.dice.pick(&self.blocks);
            let page = Address(mix.dice.roll(block.start.0..=block.end.0 - 1)).page();
            let part = piece(&(page.start()..block.end), mix.dice.pick(&[64, PAGE_SIZE as u64]), mix.dice);
            if mix.dice.chance(50) {
                thread.load(page.start()..page.next().start()).await;
            }
            if mix.dice.chance(70) {
                thread.store(part.start, &mix.habits.values(&part, mix.dice)).await;
            }
        }
        if discards && is_late {
            self.discard(mix).await;
        }
        mix.dice.shuffle(&mut locks);
        for lock in locks {
            thread.unlock(lock).await;
        }
    }

    /// Takes all the blocks that it can free without a race.
    async fn discard(&self, mix: &mut Mix<'_>) {
        let freed = self.blocks.iter().filter(|&block| mix.dice.chance(80) && mix.thread.free(block.clone()));
        let pages: Vec<_> = freed.map(|block| block.start.page()..block.end.page()).collect();
        if !pages.is_empty() {
            mix.thread.just(Call::Discard(pages)).await;
        }
    }
}
