//! Records that each have a lock, and that are now and then used without it.
//!
//! A worker learns of writes through whatever chain of locks it happens to follow. So a look at any record, under no lock or under
//! another's, must show all of those, and a store there may well be of the value that a stale copy has.

use super::arena::Arena;
use super::mix::Mix;
use super::random::piece;
use crate::Dice;
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use std::ops::Range;
use std::time::Duration;

const PAGE: u64 = PAGE_SIZE as u64;
/// Later workers share these rows with earlier ones.
const MOST_OWN: usize = 12;

#[derive(Debug)]
struct Record {
    lock: LockId,
    /// A word that nobody writes.
    key: Address,
    /// One run, or else a small cell in each of some columns.
    fields: Vec<Range<Address>>,
}

#[derive(Debug)]
pub struct Ledger {
    records: Vec<Record>,
    /// More of those columns' rows, each of which some worker uses with no lock.
    own: Vec<Record>,
    turns: u64,
    /// A turn's chance in a hundred of each of these.
    looks: u32,
    keys: u32,
    nesting: u32,
    repeats: u32,
    publications: u32,
    /// The longest time between two turns.
    rest: Duration,
}

/// So many records, whose cells lie in each column in another order. Their keys are a column too.
fn columns(count: usize, arena: &mut Arena, dice: &mut Dice) -> Vec<Record> {
    let record = |_| Record { lock: LockId(arena.word()), key: Address(0), fields: Vec::new() };
    let mut records = Vec::from_iter((0..count).map(record));
    records.iter_mut().for_each(|record| record.key = arena.word());
    for _ in 0..dice.roll(1..=3) {
        if dice.chance(70) {
            arena.run(dice.pick(&[0, BLOCK_PAGES]));
        }
        let width = dice.pick(&[1, 2, 2, 3, 8]);
        dice.shuffle(&mut records);
        records.iter_mut().for_each(|record| record.fields.push(arena.bytes(width)));
    }
    records
}

impl Ledger {
    pub fn draw(arena: &mut Arena, dice: &mut Dice) -> Self {
        let (stride, length) =
            dice.pick(&[(0, 24), (0, 320), (1, 40), (1, 2 * PAGE), (BLOCK_PAGES, 40), (BLOCK_PAGES, 320)]);
        let count = dice.pick(&[2, 3, 6, 12, 30]);
        let record = |_| {
            if stride > 0 {
                arena.run(stride - 1);
            }
            let (lock, key) = (LockId(arena.word()), arena.word());
            Record { lock, key, fields: vec![arena.bytes(length)] }
        };
        let (mut records, mut own) = (Vec::from_iter((0..count).map(record)), Vec::new());
        if dice.chance(50) {
            let unlocked = dice.pick(&[0, MOST_OWN]);
            records = columns(count + unlocked, arena, dice);
            own = records.split_off(count);
        }
        arena.run(0);
        Self {
            records,
            own,
            turns: dice.pick(&[20, 40, 100]),
            looks: dice.pick(&[0, 2, 2, 10, 40]),
            keys: dice.pick(&[0, 0, 50]),
            nesting: dice.pick(&[0, 0, 10, 60]),
            repeats: dice.pick(&[0, 0, 30]),
            publications: dice.pick(&[0, 0, 3]),
            rest: Duration::from_millis(dice.pick(&[0, 2, 20])),
        }
    }

    pub async fn run(&self, mix: &mut Mix<'_>) {
        let mut index = mix.dice.index(self.records.len());
        for _ in 0..self.turns {
            if !mix.dice.chance(self.repeats) {
                index = mix.dice.index(self.records.len());
            }
            self.visit(index, mix).await;
            self.look(mix).await;
            if let Some(own) =
                self.own.get(mix.thread.id.0 as usize % MOST_OWN).filter(|_| mix.dice.chance(30))
            {
                own.rewrite(mix).await;
            }
            if mix.dice.chance(self.publications) {
                mix.thread.just(Call::Publish).await;
            }
            mix.thread.compute(mix.dice.up_to(self.rest)).await;
        }
    }

    async fn visit(&self, index: usize, mix: &mut Mix<'_>) {
        let later = mix.dice.any(&self.records[index + 1..]).filter(|_| mix.dice.chance(self.nesting));
        let mut records = Vec::from_iter([&self.records[index]].into_iter().chain(later));
        if mix.dice.chance(self.keys) {
            mix.thread.get(records[0].key).await;
        }
        for record in &records {
            mix.thread.lock(record.lock).await;
        }
        for record in &records {
            record.rewrite(mix).await;
        }
        self.look(mix).await;
        mix.dice.shuffle(&mut records);
        for record in &records {
            mix.thread.unlock(record.lock).await;
            self.look(mix).await;
        }
    }

    async fn look(&self, mix: &mut Mix<'_>) {
        if !mix.dice.chance(self.looks) {
            return;
        }
        let among = if !self.own.is_empty() && mix.dice.chance(50) { &self.own } else { &self.records };
        let record = &among[mix.dice.index(among.len())];
        if mix.dice.chance(80) {
            mix.thread.load(record.fields[mix.dice.index(record.fields.len())].clone()).await;
        } else {
            record.rewrite(mix).await;
        }
    }
}

impl Record {
    async fn rewrite(&self, mix: &mut Mix<'_>) {
        for field in &self.fields {
            if mix.dice.chance(70) {
                mix.thread.load(field.clone()).await;
            }
            let part = piece(field, u64::MAX, mix.dice);
            mix.thread.store(part.start, &mix.habits.values(&part, mix.dice)).await;
        }
    }
}
