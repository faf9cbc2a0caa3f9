//! Pages that one worker fills and all read, so that readers pass them on. It amends each while they are on their way.

use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_memory::Address;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Barrier, Call, Question};
use std::time::Duration;

#[derive(Debug)]
pub struct Bulletin {
    author: WorkerId,
    pages: Vec<Address>,
    /// The longest that a worker waits before it goes to a page.
    pause: Duration,
}

impl Bulletin {
    pub fn draw(workers: u32, arena: &mut Arena, dice: &mut Dice) -> Self {
        let pages = (0..dice.roll(2..=10)).map(|_| arena.lone_page()).collect();
        let pause = Duration::from_micros(dice.pick(&[500, 2000, 8000]));
        Self { author: WorkerId(dice.index(workers as usize) as u32), pages, pause }
    }

    pub async fn run(&self, mix: &mut Mix<'_>, everyone: Barrier) {
        let (thread, is_author) = (mix.thread, mix.thread.id == self.author);
        for &page in self.pages.iter().filter(|_| is_author) {
            thread.set(page, mix.dice.roll(0..=u64::MAX)).await;
        }
        for &page in &self.pages {
            _ = thread.ask(Question::Barrier(everyone)).await;
            thread.compute(mix.dice.up_to(self.pause)).await;
            if is_author {
                thread.set(page, mix.dice.roll(0..=u64::MAX)).await;
                thread.just(Call::Publish).await;
            } else {
                self.read(page, mix).await;
            }
        }
        _ = thread.ask(Question::Barrier(everyone)).await;
        for &page in &self.pages {
            self.read(page, mix).await;
        }
    }

    /// Touching a dead author's pages may well stop the job.
    async fn read(&self, page: Address, mix: &mut Mix<'_>) {
        if !mix.thread.oracle.borrow().is_dead(self.author) || mix.dice.chance(5) {
            mix.thread.get(page).await;
        }
    }
}
