//! The ledger of atomic changes whose sections are still open, in a job that keeps its regions on disk.
//!
//! Such a change is saved at once, and the rest of its section only at the unlock. So its old value is saved with it, in an entry, and a
//! *receipt* for that is written as a part of the section. A job that resumes takes back the changes that have no receipts, latest first.
//!
//! Why nothing saved follows from such a change. A rank's open changes are taken back all together, or else all *stand*. They stand once
//! another rank has loaded one, a later change of the same bytes stands, those bytes have been stored to plainly, or the rank has saved
//! anything later but listed changes.
//!
//! Why nobody is granted half a section. Each lock that is held at such a change has an entry too. If a rank's changes stand, its locks
//! whose entries have no receipts are [barred], in this job and the later ones.

use crate::runtime::{self, barred};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Answer, Call, Question};
use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};

const NAME: &str = "lockclock\0ledger";
const ROOM: usize = 4096;
/// Beyond so many entries, changes stand. The rest are for saying so, and for locks.
const ROOM_FOR_CHANGES: usize = 3072;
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
    /// Says only that its lock is held. If its values differ, the rank's changes stand.
    const HELD: Self =
        Self { number: 0, rank: 0, lock: 0, start: 0, end: 0, old: [0; WIDTH], new: [0; WIDTH] };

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
    /// How many locks this job and the earlier ones have barred.
    barred: Cell<u64>,
    /// For each slot, the number of the last entry there whose section has been saved.
    receipts: Receipts,
}

fn name() -> String {
    runtime::privately(|| NAME.to_owned())
}

/// To be called before the program is given a region: takes back what the job that this one resumes has left open.
pub(crate) fn settle() {
    if runtime::welcome().run > 1 && PLACE.load(Acquire) == UNKNOWN {
        match runtime::call(Call::Ask(Question::HasRegion(name()))) {
            Ok(_) => _ = open(),
            _ => _ = PLACE.compare_exchange(UNKNOWN, NOT_INHERITED, Release, Acquire),
        }
    }
}

/// Whether this lock is the one that [`open`] takes.
pub fn has_lock(LockId(name): LockId) -> bool {
    barred::LEDGER.get().is_some_and(|pages| pages.contains(&name.page()))
}

/// The job's ledger, if it needs one and has the space.
pub fn open() -> Option<&'static Ledger> {
    let run = u64::from(runtime::welcome().run);
    // SAFETY: it is given only that region's address, and any bytes are a ledger.
    let at = |address: usize| unsafe { &*(address as *const Ledger) };
    if run != 0 && PLACE.load(Acquire) < NO_SPACE {
        let question = Question::Region { name: name(), bytes: size_of::<Ledger>() as u64 };
        let Ok(Answer::Address(Address(start))) = runtime::call(Call::Ask(question)) else {
            PLACE.store(NO_SPACE, Release);
            return None;
        };
        let (ledger, lock) = (at(start as usize), LockId(Address(start + 1)));
        let call = |call| _ = runtime::call(call).expect("none of these is refused");
        runtime::holding_handlers(|| {
            barred::LEDGER
                .get_or_init(|| Address(start).page()..Address(start + size_of::<Ledger>() as u64).page());
            call(Call::Lock(lock));
            if ledger.run.get() != run {
                ledger.take_back();
                ledger.run.set(run);
                call(Call::PublishSection(lock));
            }
            let has_barred = ledger.barred.get() != 0;
            call(Call::UnlockOwn(lock));
            if has_barred {
                call(Call::Ask(Question::Orphan));
            }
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

/// Whether this rank's open sections had written any of these bytes at its last lock call.
fn is_unsaved(bytes: Range<usize>) -> bool {
    (bytes.start / PAGE_SIZE..bytes.end.div_ceil(PAGE_SIZE)).map(|page| page * PAGE_SIZE).any(|base| {
        let Range { start, end } = bytes;
        let has_part =
            move |(offset, run): (usize, &[u8])| base + offset < end && start < base + offset + run.len();
        let page = Address(base as u64).page();
        runtime::inspect(move |worker| worker.unsaved(page).is_some_and(|it| it.runs().any(has_part)))
    })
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
        self.slots().filter(|&(slot, _)| !self.is_open(slot)).for_each(|(slot, _)| self.free(slot));
        for (_, entry) in self.changes().filter(|(_, it)| self.is_overwritten(it)) {
            self.let_stand(&(entry.start..entry.end), entry.number + 1);
        }
        while let Some((_, Entry { rank, .. })) =
            self.slots().find(|(_, it)| it.start == it.end && it.old != it.new)
        {
            for (slot, entry) in self.slots().filter(|(_, it)| it.rank == rank) {
                self.free(slot);
                if entry.start == Entry::HELD.start {
                    self.bar(entry);
                }
            }
        }
        while let Some((slot, entry)) = self.changes().max_by_key(|(_, it)| it.number) {
            // SAFETY: an entry is of a region's bytes, and no address is dealt again. No rank has been given that region yet.
            unsafe { (entry.start as *mut u8).copy_from(entry.old.as_ptr(), entry.end - entry.start) };
            self.entries[slot].take();
        }
        self.slots().for_each(|(slot, _)| self.free(slot));
        self.used.set(0);
    }

    /// Those that may still be taken back.
    fn changes(&self) -> impl Iterator<Item = (usize, Entry)> {
        self.slots().filter(|(_, it)| it.start < it.end)
    }

    /// Whether the next change of the same bytes, or else this job, has found anything but what an entry's change stored.
    fn is_overwritten(&self, entry: &Entry) -> bool {
        let bytes = entry.start..entry.end;
        let later =
            self.changes().map(|it| it.1).filter(|it| it.number > entry.number && it.overlaps(&bytes));
        match later.min_by_key(|it| it.number) {
            Some(next) => (next.start..next.end) != bytes || next.old != entry.new,
            // SAFETY: as in `take_back`.
            None => entry.new != unsafe { read(&bytes) },
        }
    }

    fn is_open(&self, slot: usize) -> bool {
        self.receipts.0[slot].get() != self.entries[slot].get().number
    }

    fn bar(&self, Entry { rank, lock, .. }: Entry) {
        // SAFETY: only locks that have room for the mark are entered, and nobody can hold one yet.
        unsafe { barred::mark(LockId(Address(lock))) };
        self.barred.update(|count| count + 1);
        runtime::warn(format_args!(
            "the last job ended while rank {rank} held the lock at {lock:#x}, and an atomic change or an initialiser within that \
             section cannot be taken back; the rest of the section is lost, so the lock stays locked"
        ));
    }

    /// Nothing that this rank's open sections have saved will be taken back. The caller must hold the lock of atomic changes.
    pub fn let_own_stand(&self) {
        for (slot, entry) in
            self.slots().filter(|(_, it)| (it.rank, it.start) == (my_rank(), Entry::HELD.start))
        {
            self.entries[slot].set(Entry { new: [1; WIDTH], ..entry });
        }
    }

    /// Whether another rank's change of these bytes may yet be taken back. Then even a store of the same value must be [noted](Self::note).
    pub fn is_in_doubt(&self, bytes: &Range<usize>) -> bool {
        self.slots().any(|(_, it)| it.rank != my_rank() && it.overlaps(bytes))
    }

    /// Frees this rank's slots whose receipts are in no open section any more.
    fn tidy(&self) {
        for (slot, _) in self.slots().filter(|(_, it)| it.rank == my_rank()) {
            let receipt = self.receipts.0[slot].as_ptr().addr();
            if !is_unsaved(receipt..receipt + size_of::<u64>()) {
                self.free(slot);
            }
        }
        let used = self.slots().next_back().map_or(0, |(slot, _)| slot + 1);
        if used != self.used.get() {
            self.used.set(used);
        }
    }

    /// Has `change` store to an atomic object, within the `section` of this lock if any. What it gives besides must be called right after
    /// the unlock, while the rank can make no other change. With an empty object only the locks are entered.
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
        // The section's own store to the object is saved with the change, and what was there before it is not known.
        let can_list =
            || self.slots().count() + pieces.len() <= ROOM_FOR_CHANGES && !is_unsaved(object.clone());
        let listed = section.filter(|_| object.is_empty() || can_list());
        if section.is_some() {
            self.enter_locks();
            if listed.is_none() {
                self.let_own_stand();
            }
        }
        match listed {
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

    fn enter_locks(&self) {
        let held = (0..).map_while(|index| runtime::inspect(move |it| it.programs_sections().nth(index)));
        held.for_each(|LockId(Address(lock))| self.add_once(Entry { lock, ..Entry::HELD }));
    }

    fn add_once(&self, entry: Entry) {
        if !self.slots().any(|(_, it)| (it.rank, it.lock, it.start) == (my_rank(), entry.lock, entry.start)) {
            self.add(entry);
        }
    }

    fn add(&self, entry: Entry) {
        let Some(slot) = self.entries.iter().position(|it| it.get().number == 0) else {
            runtime::fatal(format_args!(
                "more critical sections have atomic changes within them than --data can keep track of; move those out of the sections"
            ))
        };
        self.last_number.update(|number| number + 1);
        self.used.update(|used| used.max(slot + 1));
        self.entries[slot].set(Entry { number: self.last_number.get(), rank: my_rank(), ..entry });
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
            // SAFETY: the caller's promise.
            let old = unsafe { read(&bytes) };
            self.add(Entry { lock, start, end, old, new: old, ..Entry::default() });
        }
    }
}
