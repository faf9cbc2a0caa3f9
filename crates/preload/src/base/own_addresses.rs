//! Addresses that are dealt once in a job's life. A worker that has not mapped them faults there, which can be served or explained.

use super::commons::{Place, Record};
use super::context::ProcessWide;
use super::layout::{ATTACHMENTS, LIBRARIES};
use super::stop;
use lockclock_memory::PAGE_SIZE;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Each range starts at a multiple of this, which is what huge pages need and the most that linkers ask for.
pub const ALIGNMENT: usize = 2 << 20;

/// The start of some for one worker alone. `None` for a size that is absurd, which the kernel is left to refuse.
pub fn for_attachment(bytes: usize) -> Option<usize> {
    let what = "System V segments, named semaphores and devices; keep them attached";
    (bytes <= ATTACHMENTS.len()).then(|| deal(Place::Attachments, ATTACHMENTS, bytes, what).start)
}

/// The ranges that this worker has for memory which comes and goes. Their sizes are powers of two.
struct Pool {
    /// The size of each that is in use, by its start.
    taken: BTreeMap<usize, usize>,
    /// The size and the start of each of the others.
    spare: BTreeSet<(usize, usize)>,
}

static POOL: ProcessWide<Pool> = ProcessWide::new(Pool { taken: BTreeMap::new(), spare: BTreeSet::new() });

/// Like [`for_attachment`], for addresses that can be given back, and that this worker then uses again.
pub fn borrow(bytes: usize) -> Option<Range<usize>> {
    let size = bytes.max(PAGE_SIZE).checked_next_power_of_two()?;
    let spare = POOL.with(move |pool| pool.spare.extract_if((size, 0)..(size + 1, 0), |_| true).next());
    let start = spare.map(|(_, start)| start).or_else(|| for_attachment(size))?;
    POOL.with(move |pool| {
        if spare.is_none() {
            pool.spare.extend((start + size..start + ALIGNMENT).step_by(size).map(|rest| (size, rest)));
        }
        pool.taken.insert(start, size);
    });
    Some(start..start + size)
}

/// The size of the borrowed range that starts here, if there is one.
pub fn borrowed_at(start: usize) -> Option<usize> {
    ATTACHMENTS.contains(&start).then(|| POOL.with(move |pool| pool.taken.get(&start).copied()))?
}

/// The borrowed range that holds this address, if there is one.
pub fn borrowed_around(address: usize) -> Option<Range<usize>> {
    let last = POOL
        .with(move |pool| pool.taken.range(..=address).next_back().map(|(&start, size)| start..start + size));
    last.filter(|range| range.contains(&address))
}

/// Takes back the range that starts here, in which nothing is mapped any more.
pub fn give_back(start: usize) {
    POOL.with(move |pool| pool.spare.extend(pool.taken.remove(&start).map(|size| (size, start))));
}

pub fn for_library(bytes: usize) -> Range<usize> {
    deal(Place::LibraryPlaces, LIBRARIES, bytes, "libraries")
}

fn deal(place: Place, area: Range<usize>, bytes: usize, what: &str) -> Range<usize> {
    // SAFETY: zero bytes have been dealt at first.
    let (dealt, room) = (unsafe { Record::<usize>::at(place) }, bytes.next_multiple_of(ALIGNMENT));
    let start = area.start + dealt.with(|dealt| std::mem::replace(dealt, *dealt + room));
    if start + room > area.end {
        stop(format_args!("has used up the addresses for {what}"));
    }
    start..start + room
}
