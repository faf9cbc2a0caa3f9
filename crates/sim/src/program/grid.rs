//! An array of some pages that all workers step together. Its partition changes, and now and then all read all of it.
//! So its pages are claimed, lent, relayed, subscribed to, written by several nodes, moved and surrendered.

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
    /// The loops that go over the new buffer again in every step, each with other bounds, as a solver's boundaries do.
    passes: Vec<Pass>,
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

/// How a loop deals its cells.
#[derive(Clone, Copy, Debug)]
enum Pass {
    /// In slabs that lie so many cells further along.
    Shifted(u64),
    /// Round the workers, for so many cells at the start.
    Dealt(u64),
    /// The first worker has so many to itself.
    Serial(u64),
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
        let kinds =
            [Pass::Shifted(1), Pass::Shifted(2), Pass::Dealt(workers), Pass::Dealt(5), Pass::Serial(2)];
        let passes = (0..dice.pick(&[0, 1, 2, 3])).map(|_| dice.pick(&kinds)).collect();
        let (is_filled, straying) = (dice.chance(50), dice.pick(&[0, 0, 5, 20]));
        Self { start, share, workers, steps, passes, is_filled, straying }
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
            let is_wary = thread.oracle.borrow().is_troubled() && !mix.dice.chance(5);
            let first = self.cells() + step.shift + me * self.share;
            if !is_wary {
                self.advance(mix, time, first, step.reads_all).await;
            }
            for &pass in &self.passes {
                _ = thread.ask(Question::Barrier(barrier)).await;
                let cells: Vec<u64> = match pass {
                    _ if is_wary => Vec::new(),
                    Pass::Shifted(by) => (first + by..first + by + self.share).collect(),
                    Pass::Dealt(count) => {
                        (me..count.min(self.cells())).step_by(self.workers as usize).collect()
                    }
                    Pass::Serial(count) => (0..if me == 0 { count } else { 0 }).collect(),
                };
                for index in cells {
                    thread.load(self.cell(time, index)).await;
                    self.write(mix, self.cell(time, index)).await;
                }
            }
        }
    }

    /// Reads a slab of the old buffer with its neighbours, or all of that, and writes the slab in the new one.
    async fn advance(&self, mix: &mut Mix<'_>, time: u64, first: u64, reads_all: bool) {
        let thread = mix.thread;
        for index in if reads_all { 0..self.cells() } else { first - 1..first + self.share + 1 } {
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

    async fn write(&self, mix: &mut Mix<'_>, cell: Range<Address>) {
        mix.thread.store(cell.start, &mix.habits.values(&cell, mix.dice)).await;
    }
}
