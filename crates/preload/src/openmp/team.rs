//! A team: the first so many threads of a pool. It lasts from one region of that size to the next.
//!
//! Why it is safe. Every member passes every one of the team's barriers, so each can count them by itself. What
//! goes with a barrier is written to one of two mailboxes, in turn, before it, and read before the next. A
//! mailbox is therefore never written again until all have read it.

use super::exports::call_site;
use super::{allocate, decks, free};
use crate::base::context::{MAIN, Solo, me};
use crate::locks::new_instance;
use crate::synchronisation::{insist, locked, signal, synchronise_until};
use lockclock::runtime::{self, Deadline};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Barrier, Call, Question, Refusal};
use lockclock_protocol::posted::Table;
use lockclock_protocol::{CondId, LockId, WorkerId};
use lockclock_sys::clock;
use rustc_hash::FxHashMap;
use std::mem::MaybeUninit;
use std::time::Duration;

/// Room for whatever is broadcast with one barrier.
type Mailbox = MaybeUninit<[u64; 64]>;

/// Counts the chunks of all of a team's ordered loops.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Turn(pub u64);

/// What is changed only under the team's lock. It has pages to itself, so that the mailboxes never belong to a lock.
#[repr(C, align(4096))]
pub struct Guarded {
    pub turn: Turn,
}

/// A team's record in the shared heap. It starts as zeroes, and its address names the barrier and the lock. Its [`Table`] follows it.
#[repr(C)]
struct Record {
    mailboxes: [Mailbox; 2],
    guarded: Guarded,
}

/// What every member knows of its team's past without being told.
#[derive(Default)]
pub struct History {
    barriers: u64,
    /// Those of them that were the program's own, and could have had reductions.
    pub meetings: u64,
    /// When it passed the last of those barriers.
    pub met_at: Option<Duration>,
    pub rounds: Rounds,
    pub next_turn: Turn,
    pub deals: decks::History,
    /// How many `single`s have followed which meeting.
    singles: (u64, u64),
}

/// What a member knows of the [rounds](lockclock_protocol::posted::Round) of large merges, which have a barrier of their own.
#[derive(Default)]
pub struct Rounds {
    pub passed: u64,
    /// The name of a merge for which it must attend them before its next meeting.
    pub attended: Option<LockId>,
}

impl History {
    /// Counts a `single`, and gives the number of earlier ones since the last meeting.
    pub fn next_single(&mut self) -> u64 {
        let earlier = if self.singles.1 == self.meetings { self.singles.0 } else { 0 };
        self.singles = (earlier + 1, self.meetings);
        earlier
    }
}

static HISTORIES: Solo<FxHashMap<*mut Record, History>> = Solo::new();

/// A team, as one of its members sees it.
#[derive(Clone, Copy)]
pub struct Team {
    record: *mut Record,
    /// Tells its barrier from those of earlier teams whose records had the same address.
    pub instance: u64,
    pub leader: WorkerId,
    pub size: u32,
    /// The member's. Thread 0 is the *leader*, which began the region.
    pub number: u32,
}

impl Team {
    /// A thread by itself, which needs no record.
    pub const ALONE: Self =
        Self { record: std::ptr::null_mut(), instance: 0, leader: MAIN, size: 1, number: 0 };

    /// A new team, as its leader sees it.
    pub fn new(size: u32) -> Self {
        Self {
            record: allocate(size_of::<Record>() + Table::bytes(size), PAGE_SIZE).cast(),
            instance: new_instance(),
            leader: me(),
            size,
            number: 0,
        }
    }

    /// For its leader, once no member will use its record again.
    pub fn disband(self) {
        HISTORIES.with(|histories| histories.remove(&self.record));
        free(self.record.cast());
    }

    pub fn seen_by(self, number: u32) -> Self {
        Self { number, ..self }
    }

    pub fn is_alone(self) -> bool {
        self.size == 1
    }

    pub fn is_leader(self) -> bool {
        self.number == 0
    }

    pub fn history<R>(self, work: impl FnOnce(&mut History) -> R) -> R {
        HISTORIES.with(|histories| work(histories.entry(self.record).or_default()))
    }

    /// One of the runtime's own. The program's [reduce](Self::reduce).
    pub fn barrier(self) {
        if !self.is_alone() {
            self.wait();
        }
    }

    fn next_barrier(self) -> u64 {
        self.history(|history| history.barriers + 1)
    }

    /// A barrier that brings every member what the leader has composed.
    pub fn broadcast<T: Copy>(self, compose: impl FnOnce() -> T) -> T {
        const { assert!(size_of::<T>() <= size_of::<Mailbox>() && align_of::<T>() <= align_of::<Mailbox>()) };
        let composed = self.is_leader().then(compose);
        if self.is_alone() {
            return composed.expect("it is the leader");
        }
        let letter = self.next_mailbox().cast::<T>();
        // SAFETY: the mailbox is this barrier's, a `T` fits, and every member expects one.
        unsafe {
            composed.inspect(|&composed| letter.write(composed));
            self.wait();
            composed.unwrap_or_else(|| letter.read())
        }
    }

    /// The other members' side of a [`Self::broadcast`].
    pub fn receive<T: Copy>(self) -> T {
        self.broadcast(|| unreachable!("the leader sends"))
    }

    fn next_mailbox(self) -> *mut Mailbox {
        // SAFETY: a team of several has a record.
        unsafe { &raw mut (*self.record).mailboxes[self.next_barrier() as usize % 2] }
    }

    fn wait(self) {
        self.wait_until(None);
    }

    /// False if the deadline has passed, and this arrival has not counted.
    pub fn wait_until(self, deadline: Option<Deadline>) -> bool {
        let has_passed = self.wait_at(self.address(), deadline);
        if has_passed {
            self.history(|it| (it.barriers, it.met_at) = (it.barriers + 1, Some(clock::now())));
        }
        has_passed
    }

    /// The same at the barrier of its [`Rounds`].
    pub fn wait_for_round(self, deadline: Option<Deadline>) -> bool {
        self.wait_at(Address(self.address().0 + size_of::<Mailbox>() as u64), deadline)
    }

    fn wait_at(self, address: Address, deadline: Option<Deadline>) -> bool {
        runtime::called_from(call_site());
        let barrier = Barrier::At { address, count: self.size, instance: self.instance };
        match synchronise_until(Call::Ask(Question::Barrier(barrier)), deadline) {
            Err(Refusal::TimedOut) => false,
            outcome => outcome.map(|_| true).expect("a team that loses a member ends the job"),
        }
    }

    pub fn table(self) -> Table {
        Table { start: Address(self.address().0 + size_of::<Record>() as u64).page(), members: self.size }
    }

    /// Tries `attempt` under the team's lock until it gives something. Between tries it waits to be [woken](Self::wake).
    pub fn when<R>(self, mut attempt: impl FnMut(&mut Guarded) -> Option<R>) -> R {
        let lock = LockId(self.address());
        locked(lock, || {
            loop {
                // SAFETY: a team of several has a record, and we hold its lock.
                match attempt(unsafe { &mut (*self.record).guarded }) {
                    Some(result) => break result,
                    None => insist(Call::Wait { cond: self.bell(self.number), lock, publishes: false }),
                }
            }
        })
    }

    /// Has that member try again, if it is waiting in [`Self::when`].
    pub fn wake(self, number: u32) {
        signal(self.bell(number), true);
    }

    /// Members beyond the record's bytes share their condition variables, which only wakes them needlessly.
    fn bell(self, number: u32) -> CondId {
        CondId(Address(self.address().0 + u64::from(number) % size_of::<Record>() as u64))
    }

    fn address(self) -> Address {
        Address(self.record.addr() as u64)
    }
}
