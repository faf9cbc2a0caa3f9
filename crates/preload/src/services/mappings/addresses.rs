//! Deals the addresses of [windows](super::windows) and of their twins. They cost nothing until something is mapped there.

use crate::base::commons::{List, Place, Record};
use crate::base::layout::{VIEWS, WINDOWS};
use crate::remote::mapped::MAX_WINDOWS;
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::PRIVATE_FILE_AREAS;
use lockclock_protocol::job::SHARED_BASE;
use rustix::io::Errno;
use std::ops::Range;

/// The *n*th range has an *n*th of this for its file to grow into. All those come to less than a terabyte.
const GROWTH_BYTES: usize = 64 << 30;
/// Each makes every test for shared memory a little slower, and the runtime has room for twice as many.
const MAX_RETIRED: usize = 1 << 15;

#[repr(C)]
struct Addresses {
    retired: usize,
    /// In order.
    taken: List<Range<usize>, { 2 * MAX_WINDOWS + MAX_RETIRED }>,
}

// SAFETY: zeroes are an empty list.
static ADDRESSES: Record<Addresses> = unsafe { Record::at(Place::WindowAddresses) };

#[derive(Clone, Copy)]
pub enum Area {
    Views,
    Shared,
    /// The ends of those two, where first stores are [noted](super::pristine).
    PrivateViews,
    PrivateCopies,
}

impl Area {
    fn range(self) -> Range<usize> {
        let regions_end = (SHARED_BASE.0 + runtime::welcome().job.memory) as usize;
        let addresses = |area: &Range<Address>| area.start.0 as usize..area.end.0 as usize;
        match self {
            Self::Views => VIEWS.start.max(regions_end.next_multiple_of(PAGE_SIZE))..VIEWS.end,
            Self::Shared => WINDOWS,
            Self::PrivateViews => addresses(&PRIVATE_FILE_AREAS[0]),
            Self::PrivateCopies => addresses(&PRIVATE_FILE_AREAS[1]),
        }
    }
}

/// The room that a new window should have beyond its file's end.
pub fn growth() -> usize {
    ADDRESSES.with(|it| GROWTH_BYTES / (it.taken.len() + 1)).next_multiple_of(PAGE_SIZE)
}

/// The first free range of this length, which is in whole pages.
pub fn take(area: Area, length: usize) -> Result<Range<usize>, Errno> {
    let area = area.range();
    ADDRESSES.with(|Addresses { taken, .. }| {
        let (mut index, mut start) = (taken.partition_point(|it| it.start < area.start), area.start);
        // One that began in the area around this may reach into it.
        start = taken[..index].last().map_or(start, |last| last.end.max(start));
        while let Some(next) = taken.get(index).filter(|next| next.start - start < length) {
            (index, start) = (index + 1, next.end);
        }
        let end = start.checked_add(length).filter(|&end| end <= area.end).ok_or(Errno::NOMEM)?;
        taken.try_insert(index, start..end).map_or(Err(Errno::NOMEM), |()| Ok(start..end))
    })
}

pub fn give_back(start: usize) {
    ADDRESSES.with(|it| it.taken.retain(|range| range.start != start));
}

/// Counts a view whose addresses are about to become shared memory. No worker can undo that, so they are never given back.
pub fn retire() -> Result<(), Errno> {
    ADDRESSES.with(|it| (it.retired < MAX_RETIRED).then(|| it.retired += 1)).ok_or(Errno::NOMEM)
}

/// Whether one more can be retired for the sake of speed.
pub fn are_few_retired() -> bool {
    ADDRESSES.with(|it| it.retired < MAX_RETIRED / 8)
}
