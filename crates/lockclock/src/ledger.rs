//! The ledger of atomic changes whose sections are still open, in a job that keeps its regions on disk.
//!
//! Such a change is saved at once, and the rest of its section only at the unlock. So its old value is saved with it, in an entry, and a
//! *receipt* for that is written as a part of the section. A job that resumes takes back the changes that have no receipts, latest first.
//!
//! Why no other write is lost. A change is taken back only if no other rank has loaded it, no later one of those bytes stands, and they still hold what it stored.

use crate::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Answer, Call, Outcome, Question, Refusal};
use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};

const NAME: &str = "lockclock\0ledger";
const ROOM: usize = 4096;
/// A larger object has several entries.
const WIDTH: usize = 16;

/// The ledger's address, or one of these.
static PLACE: AtomicUsize = AtomicUsize::new(UNKNOWN);
const UNKNOWN: usize = 0;
const NOT_INHERITED: usize = 1;
const NO_SPACE: usize = 2;

#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Entry {
    /// Zero if its slot is free. Only its own rank frees that, once the receipt is saved.
    number: u64,
    rank: u64,
    lock: u64,
    start: usize,
    /// The same as the start once the change stands for good.
    end: usize,
    old: [u8; WIDTH],
    new: [u8; WIDTH],
}

impl Entry {
    fn overlaps(&self, bytes: &Range<usize>) -> bool {
        self.start.max(bytes.start) < self.end.min(bytes.end)
    }
}

#[repr(C, align(4096))]
struct Receipts([Cell<u64>; ROOM]);

/// It is a region. But for the receipts, it is changed only under the lock that orders all of the ranks' atomic changes.
#[repr(C)]
pub struct Ledger {
    /// The job that the entries are of.
    run: Cell<u64>,
    last_number: Cell<u64>,
    /// The slots from this one up are free.
    used: Cell<usize>,
    entries: [Cell<Entry>; ROOM],
    /// For each slot, the number of the last entry there whose section has been saved.
    receipts: Receipts,
}

fn ask_for(bytes: u64) -> Outcome {
    runtime::call(Call::Ask(Question::Region { name: runtime::privately(|| NAME.to_owned()), bytes }))
}

/// To be called before the program is given a region: takes back what the job that this one resumes has left open.
pub(crate) fn settle() {
    if runtime::welcome().run > 1 && PLACE.load(Acquire) == UNKNOWN {
        // That makes no region.
        match ask_for(u64::MAX) {
            Err(Refusal::WrongSize) => _ = open(),
            _ => _ = PLACE.compare_exchange(UNKNOWN, NOT_INHERITED, Release, Acquire),
        }
    }
}

/// The job's ledger, if it needs one and has the space.
pub fn open() -> Option<&'static Ledger> {
    let run = u64::from(runtime::welcome().run);
    // SAFETY: it is given only that region's address, and any bytes are a ledger.
    let at = |address: usize| unsafe { &*(address as *const Ledger) };
    if run != 0 && PLACE.load(Acquire) < NO_SPACE {
        let Ok(Answer::Address(Address(start))) = ask_for(size_of::<Ledger>() as u64) else {
            PLACE.store(NO_SPACE, Release);
            return None;
        };
        let (ledger, lock) = (at(start as usize), LockId(Address(start + 1)));
        let call = |call| _ = runtime::call(call).expect("none of these is refused");
        runtime::holding_handlers(|| {
            call(Call::Lock(lock));
            if ledger.run.get() != run {
                ledger.take_back();
                ledger.run.set(run);
                call(Call::PublishSection(lock));
            }
            call(Call::UnlockOwn(lock));
        });
        PLACE.store(start as usize, Release);
    }
    Some(PLACE.load(Acquire)).filter(|&place| place >= PAGE_SIZE).map(at)
}

/// # Safety
/// They must be bytes of a region, and at most `WIDTH`.
unsafe fn read(bytes: &Range<usize>) -> [u8; WIDTH] {
    let mut value = [0; WIDTH];
    // SAFETY: the caller's promise.
    unsafe { value.as_mut_ptr().copy_from(bytes.start as *const u8, bytes.len()) };
    value
}

fn my_rank() -> u64 {
    runtime::welcome().worker.0.into()
}

impl Ledger {
    fn slots(&self) -> impl DoubleEndedIterator<Item = (usize, Entry)> {
        self.entries[..self.used.get()].iter().map(Cell::get).enumerate().filter(|(_, it)| it.number != 0)
    }

    /// The changes of these bytes before the entry with this number will never be taken back.
    pub fn let_stand(&self, bytes: &Range<usize>, number: u64) {
        for (slot, entry) in self.slots().filter(|(_, it)| it.number < number && it.overlaps(bytes)) {
            self.entries[slot].set(Entry { end: entry.start, ..entry });
        }
    }

    fn free(&self, slot: usize) {
        let entry = self.entries[slot].take();
        self.let_stand(&(entry.start..entry.end), entry.number);
    }

    fn take_back(&self) {
        while let Some((slot, entry)) = self.slots().max_by_key(|(_, it)| it.number) {
            let bytes = entry.start..entry.end;
            // SAFETY: an entry is of a region's bytes, and no address is dealt again. No rank has been given that region yet.
            unsafe {
                if self.receipts.0[slot].get() != entry.number && read(&bytes) == entry.new {
                    (bytes.start as *mut u8).copy_from(entry.old.as_ptr(), bytes.len());
                    self.entries[slot].take();
                } else {
                    self.free(slot);
                }
            }
        }
        self.used.set(0);
    }

    /// Whether another rank's change of these bytes may yet be taken back. Then even a store of the same value must be [noted](Self::note).
    pub fn is_in_doubt(&self, bytes: &Range<usize>) -> bool {
        self.slots().any(|(_, it)| it.rank != my_rank() && it.overlaps(bytes))
    }

    /// Frees this rank's slots whose receipts are in no open section any more.
    fn tidy(&self) {
        for (slot, _) in self.slots().filter(|(_, it)| it.rank == my_rank()) {
            let receipt = self.receipts.0[slot].as_ptr().addr();
            let (page, offset) = (Address(receipt as u64).page(), receipt % PAGE_SIZE);
            let has_part = move |(start, run): (usize, &[u8])| {
                start < offset + size_of::<u64>() && offset < start + run.len()
            };
            if !runtime::inspect(move |worker| worker.unsaved(page).is_some_and(|it| it.runs().any(has_part)))
            {
                self.free(slot);
            }
        }
        let used = self.slots().next_back().map_or(0, |(slot, _)| slot + 1);
        if used != self.used.get() {
            self.used.set(used);
        }
    }

    /// Has `change` store to an atomic object, within the `section` of this lock if any. What it gives besides must be called right after
    /// the unlock, while the rank can make no other change.
    ///
    /// # Safety
    /// The object must be in a region, and the caller must hold the lock of atomic changes.
    pub unsafe fn note<T>(
        &self,
        object: Range<usize>,
        section: Option<LockId>,
        change: impl FnOnce() -> T,
    ) -> (T, impl FnOnce()) {
        self.tidy();
        let earlier = self.last_number.get();
        let pieces = object.clone().step_by(WIDTH).map(|start| start..object.end.min(start + WIDTH));
        match section.filter(|_| self.slots().count() + pieces.len() <= ROOM) {
            // SAFETY: the caller's promise.
            Some(lock) => pieces.clone().for_each(|piece| unsafe { self.enter(piece, lock) }),
            None => self.let_stand(&object, u64::MAX),
        }
        let result = change();
        for piece in pieces {
            if let Some((slot, entry)) = self.latest(&piece) {
                // SAFETY: as above.
                self.entries[slot].set(Entry { new: unsafe { read(&piece) }, ..entry });
            }
        }
        let numbers = earlier + 1..=self.last_number.get();
        (result, move || {
            let new = self.slots().filter(|(_, it)| it.rank == my_rank() && numbers.contains(&it.number));
            new.take(numbers.clone().count())
                .for_each(|(slot, entry)| self.receipts.0[slot].set(entry.number));
        })
    }

    fn latest(&self, bytes: &Range<usize>) -> Option<(usize, Entry)> {
        self.slots().filter(|(_, it)| it.overlaps(bytes)).max_by_key(|(_, it)| it.number)
    }

    /// A section's successive changes of the same bytes share an entry.
    ///
    /// # Safety
    /// As for [`read`].
    unsafe fn enter(&self, bytes: Range<usize>, LockId(Address(lock)): LockId) {
        let (rank, Range { start, end }) = (my_rank(), bytes.clone());
        if self
            .latest(&bytes)
            .is_none_or(|(_, it)| (it.rank, it.lock, it.start, it.end) != (rank, lock, start, end))
        {
            let slot = self.entries.iter().position(|it| it.get().number == 0).expect("there is room");
            self.last_number.update(|number| number + 1);
            self.used.update(|used| used.max(slot + 1));
            // SAFETY: the caller's promise.
            let old = unsafe { read(&bytes) };
            self.entries[slot].set(Entry {
                number: self.last_number.get(),
                rank,
                lock,
                start,
                end,
                old,
                new: old,
            });
        }
    }
}
