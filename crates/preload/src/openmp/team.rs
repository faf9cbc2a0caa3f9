//! A team: the first so many threads of a pool. It lasts from one region of that size to the next.
//!
//! Why it is safe. Every member passes every one of the team's barriers, so each can count them by itself. What
//! goes with a barrier is written to one of two mailboxes, in turn, before it, and read before the next. A
//! mailbox is therefore never written again until all have read it.

use super::exports::call_site;
use super::{allocate, decks};
use crate::base::context::Solo;
use crate::synchronisation::{insist, locked, signal};
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Barrier, Call, Question};
use lockclock_protocol::{CondId, LockId};
use rustc_hash::{FxHashMap, FxHashSet};
use std::mem::MaybeUninit;

/// Room for whatever is broadcast with one barrier.
type Mailbox = MaybeUninit<[u64; 64]>;

/// Something that any member can tell the others with a barrier.
#[derive(Clone, Copy)]
pub enum Flag {
    /// The leader is to look for [continuations](super::continuations).
    Deferred,
    /// It has come only to object to that.
    Objection,
}

/// The last few barriers for which a flag was raised, each at its number modulo the length. One may be raised a barrier ahead.
type Raised = [u64; 4];

/// Counts the chunks of all of a team's ordered loops.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Turn(pub u64);

/// What is changed only under the team's lock. It has pages to itself, so that the mailboxes never belong to a lock.
#[repr(C, align(4096))]
pub struct Guarded {
    pub turn: Turn,
    pub decks: decks::Decks,
}

/// A team's record in the shared heap. It starts as zeroes, and its address names the barrier and the lock.
/// Each member's snapshot follows it, and then the changes to each.
#[repr(C)]
struct Record {
    mailboxes: [Mailbox; 2],
    flags: [Raised; 2],
    guarded: Guarded,
}

/// What every member knows of its team's past without being told.
#[derive(Default)]
pub struct History {
    barriers: u64,
    pub next_turn: Turn,
    pub deals: decks::History,
    /// The bodies of the regions in which a member has objected.
    pub objections: FxHashSet<usize>,
    /// In the leader: the barriers and bodies after which, last time, the next barrier had continuations.
    pub heralds: FxHashSet<usize>,
}

static HISTORIES: Solo<FxHashMap<*mut Record, History>> = Solo::new();

/// A team, as one of its members sees it.
#[derive(Clone, Copy)]
pub struct Team {
    record: *mut Record,
    pub size: u32,
    /// The member's. Thread 0 is the *leader*, which began the region.
    pub number: u32,
}

impl Team {
    /// A thread by itself, which needs no record.
    pub const ALONE: Self = Self { record: std::ptr::null_mut(), size: 1, number: 0 };

    /// A new team, as its leader sees it.
    pub fn new(size: u32) -> Self {
        let bytes = size_of::<Record>() + 2 * size as usize * PAGE_SIZE;
        Self { record: allocate(bytes, PAGE_SIZE).cast(), size, number: 0 }
    }

    pub fn seen_by(self, number: u32) -> Self {
        Self { number, ..self }
    }

    /// The team as each of its members sees it, in order.
    pub fn members(self) -> impl Iterator<Item = Self> {
        (0..self.size).map(move |number| self.seen_by(number))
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

    /// Passes the team's barrier, and gives the number of that meeting.
    pub fn barrier(self) -> u64 {
        let number = self.next_barrier();
        if !self.is_alone() {
            self.wait();
        }
        number
    }

    pub fn next_barrier(self) -> u64 {
        self.history(|history| history.barriers + 1)
    }

    /// Raises a flag for the barrier of that number, which is the next or the one after.
    pub fn raise(self, flag: Flag, number: u64) {
        if !self.is_raised(flag, number) {
            // SAFETY: all who write there before that barrier write the same.
            unsafe { self.cell(flag, number).write_volatile(number) }
        }
    }

    /// Whether a member has raised it for the barrier of that number. That is sure once the barrier has been passed.
    pub fn is_raised(self, flag: Flag, number: u64) -> bool {
        // SAFETY: the cell is in the record.
        unsafe { self.cell(flag, number).read_volatile() == number }
    }

    fn cell(self, flag: Flag, number: u64) -> *mut u64 {
        // SAFETY: a team of several has a record.
        let raised = unsafe { &raw mut (*self.record).flags[flag as usize] };
        raised.cast::<u64>().wrapping_add(number as usize % Raised::default().len())
    }

    /// The page on which this member leaves its snapshot.
    pub fn snapshot<Page>(self) -> *mut Page {
        self.record.wrapping_add(1).wrapping_byte_add(self.number as usize * PAGE_SIZE).cast()
    }

    /// The page on which the leader tells it what has become of that.
    pub fn changes<Page>(self) -> *mut Page {
        self.snapshot::<Page>().wrapping_byte_add(self.size as usize * PAGE_SIZE)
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
        self.history(|history| history.barriers += 1);
        runtime::called_from(call_site());
        // A record is never freed, so no other barrier will have its address.
        let barrier = Barrier::At { address: self.address(), count: self.size, instance: 0 };
        insist(Call::Ask(Question::Barrier(barrier)));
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
