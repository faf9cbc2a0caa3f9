//! An array of some pages that all workers step together. Its partition changes, and now and then all read all of it.
//! So its pages are claimed, lent, relayed, subscribed to, yielded and surrendered.

use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Barrier, Question};
use std::ops::Range;

/// The array is used in cells of a few bytes, so many to a page.
const CELLS_PER_PAGE: u64 = 3;
const CELL_BYTES: u64 = 6;

#[derive(Debug)]
pub struct Grid {
    start: Address,
    /// Each worker's cells in each of two buffers.
    share: u64,
    workers: u64,
    steps: Vec<Step>,
    /// The first worker fills both buffers beforehand.
    is_filled: bool,
    /// A worker's chance in a hundred, at each step, of doing something else, and of reading or writing under a lock.
    straying: u32,
}

#[derive(Clone, Copy, Debug)]
struct Step {
    /// How many cells the partition has moved along by.
    shift: u64,
    reads_all: bool,
}

impl Grid {
    pub fn draw(workers: u32, arena: &mut Arena, dice: &mut Dice) -> Self {
        let (workers, share) = (u64::from(workers), dice.pick(&[2, 3, 3, 6, 7]));
        let start = arena.page();
        (0..(2 * workers * share).div_ceil(CELLS_PER_PAGE)).for_each(|_| _ = arena.page());
        let (shifting, reading, mut shift) = (dice.pick(&[0, 10, 40]), dice.pick(&[0, 10, 50]), 0);
        let count = dice.pick(&[3, 8, 20]);
        let mut step = |_| {
            shift += if dice.chance(shifting) { dice.pick(&[1, share, share]) } else { 0 };
            Step { shift, reads_all: dice.chance(reading) }
        };
        let steps = (0..count).map(&mut step).collect();
        Self { start, share, workers, steps, is_filled: dice.chance(50), straying: dice.pick(&[0, 0, 5, 20]) }
    }

    fn cells(&self) -> u64 {
        self.share * self.workers
    }

    fn cell(&self, buffer: u64, index: u64) -> Range<Address> {
        let place = buffer % 2 * self.cells() + index % self.cells();
        let start = self.start.0 + place / CELLS_PER_PAGE * PAGE_SIZE as u64 + place % CELLS_PER_PAGE * 1000;
        Address(start)..Address(start + CELL_BYTES)
    }

    pub async fn run(&self, mix: &mut Mix<'_>, barrier: Barrier) {
        let (thread, me) = (mix.thread, u64::from(mix.thread.id.0));
        for index in (0..2 * self.cells()).filter(|_| self.is_filled && me == 0) {
            self.write(mix, self.cell(index / self.cells(), index)).await;
        }
        for (time, step) in (0..).zip(&self.steps) {
            _ = thread.ask(Question::Barrier(barrier)).await;
            // Touching a dead worker's cells may well stop the job.
            if thread.oracle.borrow().is_troubled() && !mix.dice.chance(5) {
                continue;
            }
            let first = self.cells() + step.shift + me * self.share;
            let read = if step.reads_all { 0..self.cells() } else { first - 1..first + self.share + 1 };
            for index in read {
                thread.load(self.cell(time + 1, index)).await;
            }
            let lock = mix.dice.chance(self.straying).then(|| mix.dice.pick(&mix.arena.locks));
            if let Some(lock) = lock {
                thread.lock(lock).await;
            }
            for index in first..first + self.share {
                self.write(mix, self.cell(time, index)).await;
            }
            if let Some(lock) = lock {
                thread.unlock(lock).await;
            }
            if mix.dice.chance(self.straying) {
                mix.run(1).await;
            }
        }
    }

    async fn write(&self, mix: &mut Mix<'_>, cell: Range<Address>) {
        mix.thread.store(cell.start, &mix.habits.values(&cell, mix.dice)).await;
    }
}
