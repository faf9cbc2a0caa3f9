//! Changes of [settings](super) that a strict job's thread has made when its stores are shown. It can take no lock then, so
//! it *deposits* them in `main`'s process. Whoever next has the lock of the settings' board posts them there.
//!
//! Why it is safe. Each deposit has a number, and a mark in shared memory. Its thread sets all marks up to its own, and those are shown
//! with the stores that follow the change. So a thread that has seen any of those finds the first mark that the board lacks set. Marks
//! are never cleared, so they need no lock.

use crate::base::commons::{Place, Record};
use crate::base::context::{MAIN, ProcessWide};
use crate::remote;
use lockclock_protocol::WorkerId;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// A thread that made one every 100 microseconds would need 19 days for so many.
const MOST: usize = 1 << 34;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Deposit {
    pub author: WorkerId,
    pub kind: usize,
    /// The encoded setting.
    pub now: Vec<u8>,
    /// The same before the change, for a count. Any other deposit replaces the last of its kind.
    pub before: Option<Vec<u8>>,
}

struct Deposits {
    numbered: Vec<(usize, Deposit)>,
    next: usize,
}

static DEPOSITS: ProcessWide<Deposits> = ProcessWide::new(Deposits { numbered: Vec::new(), next: 0 });
// SAFETY: zeroes mean that there are none.
static MARKS: Record<[bool; MOST]> = unsafe { Record::at(Place::DepositedSettings) };

/// Deposits some changes, and gives their number. The caller is to [`mark`] that.
pub(super) fn make(changes: Vec<Deposit>) -> Option<usize> {
    let add = |changes: Vec<Deposit>| {
        DEPOSITS.with(|Deposits { numbered, next }| {
            numbered.retain(|(_, old)| old.before.is_some() || changes.iter().all(|it| it.kind != old.kind));
            numbered.extend(changes.into_iter().map(|it| (*next, it)));
            std::mem::replace(next, *next + 1)
        })
    };
    remote::try_ask(MAIN, add, changes)
}

pub(super) fn mark(numbers: RangeInclusive<usize>) {
    for number in numbers {
        // SAFETY: it is the record's, and any other store to it has the same value.
        unsafe { (&raw mut (*MARKS.pointer())[number]).write_volatile(true) };
    }
}

/// Whether there is one with this number, or a later one, that this thread must know of.
pub(super) fn are_any_from(number: usize) -> bool {
    lockclock::runtime::ordering::has_begun() && MARKS.glance_at(|marks| marks[number])
}

/// Gives those in order, and the number of the next. Earlier ones are forgotten.
pub(super) fn fetch_from(number: usize) -> (Vec<Deposit>, usize) {
    let fetch = |first: usize| {
        DEPOSITS.with(|Deposits { numbered, next }| {
            numbered.retain(|&(number, _)| number >= first);
            (numbered.iter().map(|(_, deposit)| deposit.clone()).collect(), *next)
        })
    };
    // If `main` is gone, so is the job.
    remote::try_ask(MAIN, fetch, number).unwrap_or((Vec::new(), number))
}
