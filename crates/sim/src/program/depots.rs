//! Depots that each have a lock, and a small cell in each of several columns. A few are hubs, whose tokens go from node to node.
//!
//! Such cells cannot stay bound, so nearly every release is loose, and a hub's token carries the debts of the others. A worker looks at any
//! cell, and must find there all that the chain of its locks has passed on. Some tokens come for workers that have given up waiting.

use super::Patience;
use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Barrier, Call, Question};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

const PAGE: u64 = PAGE_SIZE as u64;
const BLOCK: u64 = BLOCK_PAGES * PAGE;

#[derive(Debug)]
pub struct Depots {
    locks: Vec<LockId>,
    hubs: usize,
    /// Each column's first cell. The rows after the depots' are the workers' own, which need no lock.
    columns: Vec<Address>,
    rows: usize,
    stride: u64,
    turns: u64,
    /// The cells that a worker looks at in and after each section.
    looks: u64,
    /// A turn's chance in a hundred of each of these. A stray store is to another depot's cell.
    at_hub: u32,
    nesting: u32,
    strays: u32,
    impatience: u32,
    own_rows: u32,
    publications: u32,
    /// The turns between two barriers.
    shift: u64,
    /// The longest time between two turns.
    rest: Duration,
}

impl Depots {
    pub fn draw(workers: u32, arena: &mut Arena, dice: &mut Dice) -> Self {
        let stride = dice.pick(&[2, 2, 900, PAGE, BLOCK / 3]);
        let count = dice.pick(&[3, 4, 6, 12, if stride == 2 { 90 } else { 6 }]);
        let rows = count + workers as usize;
        let locks = (0..count).map(|_| LockId(arena.word())).collect();
        let apart = dice.pick(&[0, PAGE, BLOCK]);
        let mut column = |_| arena.bytes(rows as u64 * stride + apart).start;
        let columns =
            (0..dice.pick(&[1, 2, 2, 3, 5, if stride == 2 { 20 } else { 1 }])).map(&mut column).collect();
        arena.run(0);
        Self {
            locks,
            hubs: dice.pick(&[1, 2, 3]),
            columns,
            rows,
            stride,
            turns: dice.pick(&[15, 30]),
            looks: dice.pick(&[1, 3, 8]),
            at_hub: dice.pick(&[40, 70]),
            nesting: dice.pick(&[0, 30, 70]),
            strays: dice.pick(&[0, 10, 50]),
            impatience: dice.pick(&[0, 0, 40]),
            own_rows: dice.pick(&[0, 20]),
            publications: dice.pick(&[0, 0, 15]),
            shift: dice.pick(&[7, u64::MAX, u64::MAX]),
            rest: Duration::from_millis(dice.pick(&[0, 0, 2, 10])),
        }
    }

    pub async fn run(&self, mix: &mut Mix<'_>, everyone: Barrier) {
        for turn in 1..=self.turns {
            self.deliver(mix).await;
            self.look(mix).await;
            if mix.dice.chance(self.own_rows) {
                self.restock(self.locks.len() + mix.thread.id.0 as usize, mix).await;
            }
            if mix.dice.chance(self.publications) {
                mix.thread.just(Call::Publish).await;
            }
            if turn % self.shift == 0 {
                _ = mix.thread.ask(Question::Barrier(everyone)).await;
            }
            mix.thread.compute(mix.dice.up_to(self.rest)).await;
        }
    }

    async fn deliver(&self, mix: &mut Mix<'_>) {
        let mut route = BTreeSet::new();
        while route.is_empty() || (route.len() < 3 && mix.dice.chance(self.nesting)) {
            let among = if mix.dice.chance(self.at_hub) { self.hubs } else { self.locks.len() };
            route.insert(mix.dice.index(among));
        }
        let mut held = Vec::new();
        for depot in route {
            if self.enter(self.locks[depot], mix).await {
                held.push(depot);
                self.look(mix).await;
                let row = if mix.dice.chance(self.strays) { mix.dice.index(self.rows) } else { depot };
                self.restock(row, mix).await;
            }
        }
        mix.dice.shuffle(&mut held);
        for depot in held {
            mix.thread.unlock(self.locks[depot]).await;
        }
    }

    async fn enter(&self, lock: LockId, mix: &mut Mix<'_>) -> bool {
        let (call, patience) = match mix.dice.chance(self.impatience) {
            true if mix.dice.chance(25) => (Call::TryLock(lock), Patience::Endless),
            true => (Call::Lock(lock), Patience::For(mix.dice.up_to(Duration::from_millis(2)))),
            false => (Call::Lock(lock), Patience::Endless),
        };
        mix.thread.call(call, patience).await.is_ok()
    }

    async fn restock(&self, row: usize, mix: &mut Mix<'_>) {
        for column in 0..self.columns.len() {
            if mix.dice.chance(80) {
                let cell = self.cell(column, row);
                mix.thread.store(cell.start, &mix.habits.values(&cell, mix.dice)).await;
            }
        }
    }

    /// Loads some cells, or their whole columns if those are packed.
    async fn look(&self, mix: &mut Mix<'_>) {
        for _ in 0..mix.dice.roll(0..=self.looks) {
            let column = mix.dice.index(self.columns.len());
            let cell = self.cell(column, mix.dice.index(self.rows));
            let all = self.columns[column]..self.cell(column, self.rows - 1).end;
            mix.thread.load(if self.stride == 2 { all } else { cell }).await;
        }
    }

    fn cell(&self, column: usize, row: usize) -> Range<Address> {
        let start = self.columns[column].0 + row as u64 * self.stride;
        Address(start)..Address(start + 2)
    }
}
