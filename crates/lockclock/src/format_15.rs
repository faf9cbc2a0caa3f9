//! Applies the ledger that release 0.4.0 has kept in a region of its `--data`.
//!
//! That release saved an atomic's change at once, even within a section. It saved the old value with it, in an entry, and wrote a
//! *receipt* for that as a part of the section. So the changes that have no receipts are of sections that were still open, and are taken
//! back here, latest first. That empties the ledger, and nothing is ever entered again.
//!
//! A rank's open changes are taken back all together, or else all *stand*. They stand if another rank had loaded one, a later change of the
//! same bytes stands, those bytes had been stored to plainly, or the rank had saved anything later. Its section is then cut, and the data
//! is opened only by `--repair`.

use crate::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Answer, Call, Question};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

const NAME: &str = "lockclock\0ledger";
const ROOM: usize = 4096;
/// A larger object has several entries.
const WIDTH: usize = 16;

static IS_APPLIED: AtomicBool = AtomicBool::new(false);

/// One of no bytes is for a lock that was held, or a change that stands. If its values differ, all its rank's changes stand.
#[derive(Clone, Copy)]
#[repr(C)]
struct Entry {
    /// Zero if its slot is free.
    number: u64,
    rank: u64,
    _lock: u64,
    start: usize,
    end: usize,
    old: [u8; WIDTH],
    new: [u8; WIDTH],
}

impl Entry {
    fn bytes(&self) -> Range<usize> {
        self.start..self.end
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.start.max(other.start) < self.end.min(other.end)
    }

    /// Whether its bytes still hold what its change has stored.
    fn is_in_place(&self) -> bool {
        // SAFETY: an entry is of a region's bytes, and no address is dealt again.
        let found = unsafe { std::slice::from_raw_parts(self.start as *const u8, self.bytes().len()) };
        self.new.starts_with(found)
    }
}

#[repr(C, align(4096))]
struct Receipts([u64; ROOM]);

#[repr(C)]
struct Ledger {
    _run: u64,
    _last_number: u64,
    /// The slots from this one up are free.
    used: Cell<usize>,
    entries: [Entry; ROOM],
    /// How many locks that release has [barred](runtime::barred).
    barred: u64,
    /// For each slot, the number of the last entry there whose section has been saved.
    receipts: Receipts,
}

/// To be called before the program is given a region.
pub(crate) fn apply_ledger() {
    if runtime::welcome().run <= 1 || IS_APPLIED.load(Acquire) {
        return;
    }
    let name = || runtime::privately(|| NAME.to_owned());
    if runtime::call(Call::Ask(Question::HasRegion(name()))).is_ok() {
        let question = Question::Region { name: name(), bytes: size_of::<Ledger>() as u64 };
        let Ok(Answer::Address(Address(start))) = runtime::call(Call::Ask(question)) else {
            runtime::fatal(format_args!(
                "the data has a ledger of atomic changes that no release has written"
            ))
        };
        // SAFETY: it is that region's address, and any bytes are a ledger.
        let (ledger, lock) = (unsafe { &*(start as *const Ledger) }, LockId(Address(start + 1)));
        let call = |call| _ = runtime::call(call).expect("none of these is refused");
        runtime::holding_handlers(|| {
            call(Call::Lock(lock));
            if ledger.used.get() != 0 {
                ledger.apply();
                call(Call::PublishSection(lock));
            }
            let has_barred = ledger.barred != 0;
            call(Call::UnlockOwn(lock));
            if has_barred {
                call(Call::Ask(Question::Orphan));
            }
        });
    }
    IS_APPLIED.store(true, Release);
}

impl Ledger {
    fn apply(&self) {
        let slots = self.entries.iter().zip(&self.receipts.0).take(self.used.get());
        let (saved, open): (Vec<_>, Vec<_>) = slots
            .filter(|(entry, _)| entry.number != 0)
            .partition(|&(entry, &receipt)| entry.number == receipt);
        let mut open = Open(open.into_iter().map(|(&entry, _)| entry).collect());
        open.0.sort_by_key(|entry| entry.number);
        saved.into_iter().for_each(|(entry, _)| open.let_stand_before(entry, entry.number));
        for rank in open.take_standing() {
            let what = format_args!(
                "the last job ended while rank {rank} was in a critical section, and something saved may follow from a part of that"
            );
            if !runtime::welcome().repairs {
                runtime::fatal(format_args!(
                    "{what}, so no region was opened or changed; add --repair to open the data as a crash would have left it, with a \
                     program that mends what that section was changing"
                ));
            }
            runtime::warn(format_args!("{what}; the rest of it is lost"));
        }
        for entry in open.0.iter().rev().filter(|entry| !entry.bytes().is_empty()) {
            // SAFETY: as in `is_in_place`. No rank has been given that region yet.
            unsafe { (entry.start as *mut u8).copy_from(entry.old.as_ptr(), entry.bytes().len()) };
        }
        self.used.set(0);
    }
}

/// The entries that have no receipts, in the order of their numbers.
struct Open(Vec<Entry>);

impl Open {
    /// The changes of an entry's bytes before this number stand.
    fn let_stand_before(&mut self, of: &Entry, number: u64) {
        self.0.iter_mut().filter(|it| it.number < number && it.overlaps(of)).for_each(|it| it.end = it.start);
    }

    /// Whether the next change of the same bytes, or else this job, has found anything but what an entry's change stored.
    fn is_overwritten(&self, entry: &Entry) -> bool {
        match self.0.iter().find(|it| it.number > entry.number && it.overlaps(entry)) {
            Some(next) => next.bytes() != entry.bytes() || next.old != entry.new,
            None => !entry.is_in_place(),
        }
    }

    /// Takes out the entries of the ranks whose changes stand, and gives those ranks.
    fn take_standing(&mut self) -> BTreeSet<u64> {
        let changes = self.0.iter().copied().filter(|it| !it.bytes().is_empty());
        for entry in Vec::from_iter(changes.filter(|it| self.is_overwritten(it))) {
            self.let_stand_before(&entry, entry.number + 1);
        }
        let mut ranks = BTreeSet::new();
        while let Some(&Entry { rank, .. }) =
            self.0.iter().find(|it| it.bytes().is_empty() && it.old != it.new)
        {
            ranks.insert(rank);
            for entry in Vec::from_iter(self.0.extract_if(.., |it| it.rank == rank)) {
                self.let_stand_before(&entry, entry.number);
            }
        }
        ranks
    }
}
