//! An image that workers add to in large sections, and that is used in every other way between and beside those.

use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_memory::{Address, PAGE_SIZE, Page};
use lockclock_protocol::call::{Barrier, Call, Question};
use lockclock_protocol::{Limits, LockId};
use std::ops::Range;

/// Where a page's share of the image ends. Each worker has a word of its own after that.
const GUARDED: u64 = PAGE_SIZE as u64 - 256;

#[derive(Debug)]
pub struct Stack {
    lock: LockId,
    image: Range<Address>,
    /// The bytes that a section stores to each page.
    length: u64,
    /// For each step, whether a barrier follows it, and the one worker that then has the image to itself.
    steps: Vec<(bool, Option<u32>)>,
    /// The chances in a hundred that a section is small, that it meets another lock, and that a neighbour is at work.
    small: u32,
    nested: u32,
    neighbours: u32,
}

impl Stack {
    pub fn draw(workers: u32, limits: &Limits, arena: &mut Arena, dice: &mut Dice) -> Self {
        let (lock, pages) = (LockId(arena.word()), limits.large_pages as u64 + dice.roll(0..=4));
        let (meets, alone) = (dice.pick(&[0, 50, 100]), dice.pick(&[0, 60]));
        let mut steps = Vec::new();
        for _ in 0..dice.roll(2..=6) {
            steps.push((dice.chance(meets), if dice.chance(alone) { dice.any(0..workers) } else { None }));
        }
        let mut rare = || dice.pick(&[0, 0, 10, 40]);
        let (small, nested, neighbours) = (rare(), rare(), rare());
        let length = limits.dense_bytes as u64 + 40;
        Self { lock, image: arena.run(pages), length, steps, small, nested, neighbours }
    }

    fn pages(&self) -> Vec<Page> {
        (self.image.start.page().0..self.image.end.page().0).map(Page).collect()
    }

    pub async fn run(&self, mix: &mut Mix<'_>, barrier: Barrier) {
        let thread = mix.thread;
        for &(meets, alone) in &self.steps {
            if mix.dice.chance(self.neighbours) {
                self.work_beside(mix).await;
            }
            if mix.dice.chance(80) {
                self.add(mix).await;
            }
            if meets {
                _ = thread.ask(Question::Barrier(barrier)).await;
                if alone == Some(thread.id.0) {
                    self.use_alone(mix).await;
                }
                _ = thread.ask(Question::Barrier(barrier)).await;
            }
        }
    }

    /// One section, perhaps with another lock round it or within it.
    async fn add(&self, mix: &mut Mix<'_>) {
        let (thread, own) = (mix.thread, mix.arena.own_locks[mix.thread.id.0 as usize]);
        let mut pages = self.pages();
        if mix.dice.chance(self.small) {
            pages = vec![mix.dice.pick(&pages)];
        }
        let is_inner = mix.dice.chance(self.nested / 2);
        if is_inner {
            thread.lock(own).await;
        }
        thread.lock(self.lock).await;
        for page in pages {
            self.use_page(mix, page).await;
            if !is_inner && mix.dice.chance(self.nested / 2) {
                thread.lock(own).await;
                if mix.dice.chance(30) {
                    self.use_page(mix, page).await;
                }
                thread.unlock(own).await;
            }
        }
        thread.unlock(self.lock).await;
        if is_inner {
            thread.unlock(own).await;
        }
    }

    async fn use_page(&self, mix: &mut Mix<'_>, page: Page) {
        let start = page.start().0 + mix.dice.roll(0..=self.length);
        if mix.dice.chance(80) {
            mix.thread.load(page.start()..Address(page.start().0 + 2 * self.length)).await;
        }
        if mix.dice.chance(95) {
            let values: Vec<u8> = (0..self.length).map(|_| mix.dice.roll(0..=15) as u8).collect();
            mix.thread.store(Address(start), &values).await;
        }
    }

    /// Looks at a page without its lock, and stores to this worker's word there, under its own lock or none.
    async fn work_beside(&self, mix: &mut Mix<'_>) {
        let (thread, page) = (mix.thread, mix.dice.pick(&self.pages()));
        let own = mix.dice.chance(20).then(|| mix.arena.own_locks[thread.id.0 as usize]);
        if let Some(own) = own {
            thread.lock(own).await;
        }
        thread.load(page.start()..page.next().start()).await;
        let word = Address(page.start().0 + GUARDED + 8 * u64::from(thread.id.0));
        thread.set(word, mix.dice.roll(0..=u64::MAX)).await;
        if let Some(own) = own {
            thread.unlock(own).await;
        }
    }

    /// Frees the image, or goes over it without its lock.
    async fn use_alone(&self, mix: &mut Mix<'_>) {
        if mix.dice.chance(25) && mix.thread.free(self.image.clone()) {
            return mix
                .thread
                .just(Call::Discard(vec![self.image.start.page()..self.image.end.page()]))
                .await;
        }
        for page in self.pages() {
            self.use_page(mix, page).await;
        }
    }
}
