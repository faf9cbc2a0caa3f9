//! A random program's data: fields of every size, packed so that unrelated ones share words and pages.

use crate::Dice;
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE, Page, Stamp};
use lockclock_protocol::job::SHARED_BASE;
use lockclock_protocol::{LockId, WorkerId};
use std::cell::Cell;
use std::ops::Range;

const PAGE: u64 = PAGE_SIZE as u64;

/// Who uses a field for now. This only guides the program: the oracle decides what would be a race.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    Lock(LockId),
    Worker(WorkerId),
    /// On its way to being freed.
    Nobody,
    /// Freed by a worker at this time.
    Freed(Stamp),
}

pub struct Field {
    pub bytes: Range<Address>,
    pub guard: Cell<Guard>,
}

pub struct Arena {
    /// The locks that all use, in the order in which they nest.
    pub locks: Vec<LockId>,
    /// A lock for each worker alone.
    pub own_locks: Vec<LockId>,
    pub fields: Vec<Field>,
    /// Whole pages for each worker to rewrite between barriers.
    pub slabs: Vec<Range<Address>>,
    next: u64,
}

impl Arena {
    pub fn draw(workers: u32, dice: &mut Dice) -> Self {
        let next = SHARED_BASE.0 + dice.roll(0..=1000) * BLOCK_PAGES * PAGE;
        let mut arena = Self { locks: vec![], own_locks: vec![], fields: vec![], slabs: vec![], next };
        let spread = dice.pick(&[0, 10, 60]);
        for _ in 0..dice.pick(&[1, 2, 2, 3, 5, 12]) {
            arena.skip(spread, dice);
            let lock = LockId(arena.word());
            arena.locks.push(lock);
        }
        arena.own_locks = (0..workers).map(|_| LockId(arena.word())).collect();

        let longest = dice.pick(&[[4, 8, 16], [16, 16, 400], [16, 400, 3000], [8, 400, 5 * PAGE]]);
        for _ in 0..dice.roll(4..=40) {
            arena.skip(spread, dice);
            let longest = dice.pick(&longest);
            let bytes = arena.take(dice.roll(1..=longest), 1);
            let owner = Guard::Worker(WorkerId(dice.index(workers as usize) as u32));
            let guard = if dice.chance(70) { Guard::Lock(dice.pick(&arena.locks)) } else { owner };
            arena.fields.push(Field { bytes, guard: Cell::new(guard) });
        }

        let alignment = dice.pick(&[PAGE, PAGE, 4]);
        for _ in 0..workers {
            arena.skip(spread, dice);
            let slab = arena.take(dice.pick(&[1, 1, 2, 3, 3, 8]) * PAGE, alignment);
            arena.slabs.push(slab);
        }
        arena.take(0, PAGE);
        arena
    }

    /// The pages of all that has been taken.
    pub fn pages(&self) -> Range<Page> {
        SHARED_BASE.page()..Address(self.next).page().next()
    }

    /// A fresh aligned word.
    pub fn word(&mut self) -> Address {
        self.take(8, 8).start
    }

    /// So many fresh bytes.
    pub fn bytes(&mut self, length: u64) -> Range<Address> {
        self.take(length, 1)
    }

    /// A fresh page.
    pub fn page(&mut self) -> Address {
        self.take(PAGE, PAGE).start
    }

    /// So many fresh pages.
    pub fn run(&mut self, pages: u64) -> Range<Address> {
        self.take(pages * PAGE, PAGE)
    }

    /// A fresh page that is too far from the last to be read ahead with it.
    pub fn lone_page(&mut self) -> Address {
        self.take(PAGE, 8 * PAGE).start
    }

    fn take(&mut self, length: u64, alignment: u64) -> Range<Address> {
        let start = self.next.next_multiple_of(alignment);
        self.next = start + length;
        Address(start)..Address(self.next)
    }

    /// Sometimes leaves a gap, to another page or to another block and so another home.
    fn skip(&mut self, percent: u32, dice: &mut Dice) {
        if dice.chance(percent) {
            let longest = dice.pick(&[2 * PAGE, 2 * BLOCK_PAGES * PAGE]);
            self.next += dice.roll(0..=longest);
        }
    }
}
