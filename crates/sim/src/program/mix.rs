//! The free part of a random program: locks taken in any pattern, with any use of memory in between.

use super::arena::{Arena, Field, Guard};
use super::{Patience, Thread};
use crate::Dice;
use lockclock_memory::{Address, Stamp};
use lockclock_protocol::call::Call;
use lockclock_protocol::{LockId, WorkerId};
use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
enum Move {
    /// Lock, use one field, unlock.
    Section,
    /// The same with two locks, one inside the other.
    Transfer,
    /// A section on the lock that no other worker wants.
    OwnSection,
    /// Sections on one lock in quick succession, with other uses of memory in between.
    Run,
    Lock,
    TryLock,
    TimedLock,
    Unlock,
    /// Loads and stores a field that is its own or under a lock that it holds.
    Use,
    /// Loads any field.
    Look,
    /// Moves a field to another lock, or to a worker.
    Regroup,
    Free,
    Reuse,
    /// Frees a field and has it dealt again at once, whatever locks are held.
    Renew,
    Publish,
    AskAlive,
    Compute,
}

/// How often a program makes each move. Leaving some out altogether lets the others go deeper.
#[derive(Debug)]
pub struct Habits {
    moves: Vec<Move>,
    /// The greatest value stored. If it is small, many stores change nothing.
    greatest: u64,
}

impl Habits {
    pub fn draw(dice: &mut Dice) -> Self {
        use Move::*;
        let mut moves = vec![Section, Section, Use, Use, Unlock];
        let common = [Section, Run, Transfer, Lock, Use, Look].map(|it| (it, 6));
        let rare = [OwnSection, TryLock, TimedLock, Regroup, Free, Reuse, Renew, Publish, AskAlive, Compute]
            .map(|it| (it, 2));
        for (it, most) in common.into_iter().chain(rare) {
            let times = if dice.chance(60) { dice.roll(1..=most) } else { 0 };
            moves.extend(
                (0..times).flat_map(|_| if matches!(it, Lock) { vec![Lock, Unlock] } else { vec![it] }),
            );
        }
        Self { moves, greatest: dice.pick(&[1, 3, 255, 255]) }
    }

    pub fn values(&self, range: &Range<Address>, dice: &mut Dice) -> Vec<u8> {
        (range.start.0..range.end.0).map(|_| dice.roll(0..=self.greatest) as u8).collect()
    }
}

/// One worker, making random moves.
pub struct Mix<'a> {
    pub thread: &'a Thread,
    pub arena: &'a Arena,
    pub habits: &'a Habits,
    pub dice: &'a mut Dice,
}

impl<'a> Mix<'a> {
    /// Makes this many moves, and ends holding nothing.
    pub async fn run(&mut self, moves: u64) {
        for _ in 0..moves {
            let next = self.dice.pick(&self.habits.moves);
            self.make(next).await;
        }
        while !self.thread.held().is_empty() {
            self.make(Move::Unlock).await;
        }
    }

    /// Begins sections, and ends only an inner one.
    pub async fn leave_sections_open(&mut self) {
        for next in [Move::Lock, Move::Use, Move::Section, Move::Use] {
            self.make(next).await;
        }
    }

    /// Gives `None` if the move is not possible now.
    async fn make(&mut self, next: Move) -> Option<()> {
        let (thread, held) = (self.thread, self.thread.held());
        let free = self.arena.locks.iter().copied().filter(|lock| !held.contains(lock));
        let in_order = free.clone().filter(|lock| held.last() < Some(lock));
        let brief = self.dice.up_to(Duration::from_millis(3));
        match next {
            Move::Section | Move::OwnSection => {
                let own = self.arena.own_locks[thread.id.0 as usize];
                let lock = if matches!(next, Move::Section) { self.dice.any(in_order)? } else { own };
                thread.lock(lock).await;
                self.use_field().await;
                thread.unlock(lock).await;
            }
            Move::Run => self.run_of_sections(in_order.collect()).await?,
            Move::Transfer => self.transfer(in_order.collect()).await?,
            Move::Lock => thread.lock(self.dice.any(in_order)?).await,
            Move::TryLock => thread.just(Call::TryLock(self.dice.any(free)?)).await,
            Move::TimedLock => _ = thread.call(Call::Lock(self.dice.any(free)?), Patience::For(brief)).await,
            Move::Unlock => thread.unlock(self.dice.any(held)?).await,
            Move::Use => self.use_field().await?,
            Move::Look => {
                let field = self.dice.any(&self.arena.fields)?;
                thread.load(self.part_of(field)).await;
            }
            Move::Regroup => self.usable_field()?.guard.set(self.new_guard()),
            Move::Free => {
                let field = self.usable_field()?;
                self.free(field).await?
            }
            Move::Reuse => self.reuse().await?,
            Move::Renew => {
                let field = self.usable_field()?;
                if thread.free(field.bytes.clone()) {
                    self.take_over(field, thread.time()).await?;
                }
            }
            Move::Publish => thread.just(Call::Publish).await,
            Move::AskAlive => {
                thread.just(Call::Alive(WorkerId(self.dice.index(thread.id.0 as usize + 1) as u32))).await
            }
            Move::Compute => thread.compute(brief).await,
        }
        Some(())
    }

    async fn run_of_sections(&mut self, locks: Vec<LockId>) -> Option<()> {
        let (lock, own) = (self.dice.any(locks)?, Guard::Worker(self.thread.id));
        for _ in 0..self.dice.roll(2..=6) {
            self.thread.lock(lock).await;
            self.use_field().await;
            // Data passes between the worker and the lock, as an item does that is put in a queue or taken from it.
            if let Some(field) = self.usable_field()
                && self.dice.chance(30)
            {
                field.guard.set(self.dice.pick(&[own, Guard::Lock(lock)]));
            }
            self.thread.unlock(lock).await;
            if self.dice.chance(60) {
                self.use_field().await;
            }
            if self.dice.chance(10) {
                self.thread.compute(self.dice.up_to(Duration::from_millis(3))).await;
            }
        }
        Some(())
    }

    async fn transfer(&mut self, locks: Vec<LockId>) -> Option<()> {
        let outer = self.dice.any(locks.iter().copied())?;
        let mut pair = [outer, self.dice.any(locks.into_iter().filter(|&inner| inner > outer))?];
        for lock in pair {
            self.thread.lock(lock).await;
            self.use_field().await;
        }
        self.dice.shuffle(&mut pair);
        for lock in pair {
            self.thread.unlock(lock).await;
        }
        Some(())
    }

    fn usable_field(&mut self) -> Option<&'a Field> {
        let held = self.thread.held();
        self.dice.any(self.arena.fields.iter().filter(|field| match field.guard.get() {
            Guard::Lock(lock) => held.contains(&lock),
            Guard::Worker(owner) => owner == self.thread.id,
            Guard::Nobody | Guard::Freed(_) => false,
        }))
    }

    fn new_guard(&mut self) -> Guard {
        if self.dice.chance(70) {
            Guard::Lock(self.dice.pick(&self.arena.locks))
        } else {
            let other = WorkerId(self.dice.index(self.arena.own_locks.len()) as u32);
            Guard::Worker(self.dice.pick(&[self.thread.id, other]))
        }
    }

    fn part_of(&mut self, field: &Field) -> Range<Address> {
        let Range { start, end } = field.bytes;
        if self.dice.chance(40) {
            return start..end;
        }
        let first = self.dice.roll(start.0..=end.0 - 1);
        Address(first)..end.min(Address(first + self.dice.roll(1..=320)))
    }

    pub async fn use_field(&mut self) -> Option<()> {
        let field = self.usable_field()?;
        if self.dice.chance(70) {
            self.thread.load(self.part_of(field)).await;
        }
        if self.dice.chance(80) {
            let part = self.part_of(field);
            self.thread.store(part.start, &self.habits.values(&part, self.dice)).await;
        }
        Some(())
    }

    /// As an allocator does: under a lock of its own, it notes the time that the next user must write after.
    async fn free(&mut self, field: &Field) -> Option<()> {
        let thread = self.thread;
        if !thread.held().is_empty() || !thread.free(field.bytes.clone()) {
            return None;
        }
        field.guard.set(Guard::Nobody);
        let allocator = self.arena.own_locks[thread.id.0 as usize];
        thread.lock(allocator).await;
        let time = thread.time();
        thread.unlock(allocator).await;
        field.guard.set(Guard::Freed(time));
        Some(())
    }

    async fn reuse(&mut self) -> Option<()> {
        let freed = |field: &'a Field| match field.guard.get() {
            Guard::Freed(after) => Some((field, after)),
            _ => None,
        };
        let (field, after) = self.dice.any(self.arena.fields.iter().filter_map(freed))?;
        self.take_over(field, after).await
    }

    /// Frees memory that is no field's, and uses it again at once.
    pub async fn recycle(&mut self, bytes: Range<Address>) -> Option<()> {
        let field = Field { bytes, guard: Cell::new(Guard::Nobody) };
        self.free(&field).await?;
        self.take_over(&field, self.thread.time()).await
    }

    /// A field that turns out to lie on a lost page stays nobody's.
    async fn take_over(&mut self, field: &Field, after: Stamp) -> Option<()> {
        field.guard.set(Guard::Nobody);
        self.thread
            .call(Call::Rewrite { range: field.bytes.clone(), after }, Patience::Endless)
            .await
            .ok()?;
        self.thread.store(field.bytes.start, &self.habits.values(&field.bytes, self.dice)).await;
        field.guard.set(self.thread.held().pop().map_or(Guard::Worker(self.thread.id), Guard::Lock));
        Some(())
    }
}
