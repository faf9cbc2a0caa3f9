//! Bytes of a mapping that have reached its file, but are still in a section that must stay whole.
//!
//! Other workers see the new twin beside the old contents, and would write those back. So the bytes are listed here, and
//! others leave them alone. Nobody else may store to them before their section ends, so no store is passed over.
//!
//! A worker takes its bytes off the list after it has published them, and before it gives up their lock. Those of a dead
//! worker do not count: its section is discarded, and the first thread to hear of that takes it out of the file too.
//! It may have died between its writes to the file and to the twin, so its bytes are *doubtful*, and are written whatever that says.

use super::runs::clamp;
use crate::base::commons::{self, List, Place, Record};
use crate::base::context::{Flag, is_alone, me};
use crate::base::stop;
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Answer, Call, Question};
use lockclock_protocol::{LockId, WorkerId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const MAX_PAGES: usize = 1 << 24;
const WORDS: usize = PAGE_SIZE / 64;

/// Some of the bytes of a page.
#[derive(Clone, Copy)]
struct Bytes([u64; WORDS]);

impl Bytes {
    const NONE: Self = Self([0; WORDS]);

    /// Those that this worker had written in its open sections, at its last call.
    fn own(page: usize) -> Self {
        runtime::inspect(move |worker| {
            let runs = worker.unsaved(Address(page as u64).page()).into_iter().flat_map(|diff| diff.runs());
            let mut own = Self::NONE;
            runs.flat_map(|(at, run)| at..at + run.len()).for_each(|at| own.0[at / 64] |= 1 << (at % 64));
            own
        })
    }

    fn combine(self, other: Self, words: impl Fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|index| words(self.0[index], other.0[index])))
    }

    fn has(&self, at: usize) -> bool {
        self.0[at / 64] >> (at % 64) & 1 == 1
    }

    fn is_empty(&self) -> bool {
        self.0 == Self::NONE.0
    }
}

#[derive(Clone, Copy)]
struct Entry {
    page: usize,
    writer: WorkerId,
    /// The lock of its outermost section, to which all of the bytes are bound.
    lock: Option<LockId>,
    bytes: Bytes,
}

// SAFETY: zeroes are an empty list.
static UNSAVED: Record<List<Entry, MAX_PAGES>> = unsafe { Record::at(Place::UnsavedStores) };
static HAS_LISTED: Flag = Flag::new();

/// The bytes that other workers have listed, by page.
#[derive(Default)]
pub struct Foreign {
    /// A write-back must leave these alone.
    living: BTreeMap<usize, Bytes>,
    dead: BTreeMap<usize, Bytes>,
}

impl Foreign {
    /// The places of the living's in a piece of one page.
    pub fn within(&self, piece: Range<usize>) -> impl Iterator<Item = usize> {
        let (bytes, first) = (self.living.get(&page_of(piece.start)), piece.start % PAGE_SIZE);
        bytes.into_iter().flat_map(move |bytes| (0..piece.len()).filter(move |at| bytes.has(first + at)))
    }

    /// The pieces of a run, each within one page, that may have doubtful bytes.
    pub fn doubtful_pieces(&self, run: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        self.dead
            .range(page_of(run.start)..run.end)
            .map(move |(&page, _)| clamp(&(page..page + PAGE_SIZE), &run))
    }

    /// Tells whether a place is doubtful, in the piece of a page that begins there.
    pub fn doubts(&self, start: usize) -> impl Fn(usize) -> bool {
        let [dead, living] = [&self.dead, &self.living].map(|all| all.get(&page_of(start)));
        move |at| {
            let has = |bytes: &Bytes| bytes.has(start % PAGE_SIZE + at);
            dead.is_some_and(has) && !living.is_some_and(has)
        }
    }
}

fn page_of(address: usize) -> usize {
    address / PAGE_SIZE * PAGE_SIZE
}

/// In other jobs a write-back saves the open sections first.
fn applies() -> bool {
    runtime::welcome().job.outlives_workers() && !is_alone()
}

/// What others have listed of `part`. This must be asked under the mapping's lock, before its contents are read.
pub fn foreign(part: &Range<usize>) -> Foreign {
    let mut foreign = Foreign::default();
    for Entry { page, writer, lock, bytes } in others_entries(part) {
        // A dead worker's lock can be granted again before its death is made known.
        let is_succeeded = lock.is_some_and(|lock| runtime::inspect(move |worker| worker.holds(lock)));
        let kind = if is_succeeded || is_dead(writer) { &mut foreign.dead } else { &mut foreign.living };
        let theirs = bytes.combine(Bytes::own(page), |listed, own| listed & !own);
        let all = kind.entry(page).or_insert(Bytes::NONE);
        *all = all.combine(theirs, |all, theirs| all | theirs);
    }
    foreign
}

/// The places in `part` that others have listed. What the file has there is no other program's doing.
pub fn places_within(part: &Range<usize>) -> Vec<usize> {
    let listed =
        |entry: Entry| (0..PAGE_SIZE).filter(move |&at| entry.bytes.has(at)).map(move |at| entry.page + at);
    let addresses = others_entries(part).into_iter().flat_map(listed);
    addresses.filter(|at| part.contains(at)).map(|at| at - part.start).collect()
}

fn others_entries(part: &Range<usize>) -> Vec<Entry> {
    let pages = page_of(part.start)..part.end;
    let is_wanted = |entry: &&Entry| entry.writer != me() && pages.contains(&entry.page);
    if applies() { UNSAVED.with(|list| list.iter().filter(is_wanted).copied().collect()) } else { Vec::new() }
}

fn is_dead(worker: WorkerId) -> bool {
    runtime::call(Call::Alive(worker)) == Ok(Answer::Alive(false))
}

/// Lists this worker's unsaved bytes on the pages of `part`. Even one that the file has already may differ from what others see.
pub fn list(part: &Range<usize>) {
    if !applies() || !commons::is_in_programs_section() {
        return;
    }
    let lock = runtime::inspect(|worker| worker.held().find(|&it| commons::is_programs(it)));
    let pages = (page_of(part.start)..part.end).step_by(PAGE_SIZE);
    let entries = pages.map(|page| Entry { page, writer: me(), lock, bytes: Bytes::own(page) });
    let entries: Vec<_> = entries.filter(|entry| !entry.bytes.is_empty()).collect();
    if !entries.is_empty() {
        HAS_LISTED.set(true);
        let pages: BTreeSet<_> = entries.iter().map(|entry| entry.page).collect();
        let fits = UNSAVED.with(|list| {
            list.retain(|entry| entry.writer != me() || !pages.contains(&entry.page));
            entries.iter().all(|&entry| list.try_push(entry).is_ok())
        });
        if !fits {
            stop(format_args!("has written more than {MAX_PAGES} mapped pages back within open sections"));
        }
        // Whoever hears of this worker's death must find the list, and takes no lock to look.
        runtime::call(Call::PublishAroundSections).expect("a publication is never refused");
    }
}

/// Hands `write_back` each page on which a dead worker had listed bytes.
pub fn with_pages_of_the_dead(write_back: impl FnMut(usize)) {
    static IS_AT_WORK: Flag = Flag::new();
    if !applies() || IS_AT_WORK.get() || runtime::in_handler() || UNSAVED.glance_at(List::is_empty) {
        return;
    }
    IS_AT_WORK.during(|| {
        let mut writers = UNSAVED.with(|list| BTreeSet::from_iter(list.iter().map(|entry| entry.writer)));
        writers.retain(|&writer| is_dead(writer));
        if writers.is_empty() {
            return;
        }
        let is_dead = |entry: &&Entry| writers.contains(&entry.writer);
        let pages = UNSAVED.with(|list| BTreeSet::from_iter(list.iter().filter(is_dead).map(|it| it.page)));
        pages.into_iter().for_each(write_back);
        UNSAVED.with(|list| list.retain(|entry| !writers.contains(&entry.writer)));
    });
}

/// The mapping is about to be released.
pub fn forget(mapping: Range<usize>) {
    if applies() {
        UNSAVED.with(|list| list.retain(|entry| !mapping.contains(&entry.page)));
    }
}

/// Publishes what `call` is about to save, and takes that off the list.
pub fn before(call: &Call) {
    if !HAS_LISTED.get() {
        return;
    }
    let publication = match *call {
        Call::Unlock(lock) | Call::UnlockOwn(lock) | Call::Wait { lock, .. } => Call::PublishSection(lock),
        Call::Publish | Call::Ask(Question::Barrier(_) | Question::Spawn { .. }) => Call::Publish,
        _ => return,
    };
    if runtime::call(publication).is_ok() {
        UNSAVED.with(|list| {
            for entry in list.iter_mut().filter(|entry| entry.writer == me()) {
                entry.bytes = entry.bytes.combine(Bytes::own(entry.page), |listed, own| listed & own);
            }
            list.retain(|entry| !entry.bytes.is_empty());
            HAS_LISTED.set(list.iter().any(|entry| entry.writer == me()));
        });
    }
}
