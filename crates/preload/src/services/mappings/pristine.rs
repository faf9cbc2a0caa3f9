//! A page of a private mapping shows its file for as long as it is *pristine*: until the program first stores to it.
//!
//! Why it is safe. A page is given new bytes only if it still has the *sum* of those that it last had from the file, so no store that
//! has changed anything is undone. One that changes nothing is found by its fault, which leaves a *mark*. Faults tell that only in the
//! [`PRIVATE_FILE_AREAS`]. Elsewhere, a change under a page that may have had such a store stops the job.

use super::contents::snapshot;
use super::windows::Window;
use super::{bytes, clear, pieces};
use crate::base::commons::{Place, Record};
use crate::base::stop;
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::PRIVATE_FILE_AREAS;
use std::hash::{DefaultHasher, Hasher};
use std::ops::Range;

const AREA_PAGES: usize = (PRIVATE_FILE_AREAS[0].end.0 - PRIVATE_FILE_AREAS[0].start.0) as usize / PAGE_SIZE;

// SAFETY: zeroes say that nothing has been stored.
static MARKS: Record<[[u8; AREA_PAGES]; PRIVATE_FILE_AREAS.len()]> =
    unsafe { Record::at(Place::FirstStores) };

/// It is zero if, and only if, the page is.
type Sum = u64;

fn sum_of(page: &[u8]) -> Sum {
    if page == [0; PAGE_SIZE] {
        return 0;
    }
    let mut hasher = DefaultHasher::new();
    hasher.write(page);
    hasher.finish().max(1)
}

/// How many bytes the sums of a window of this length take.
pub fn sums_bytes(length: usize) -> usize {
    (length / PAGE_SIZE * size_of::<Sum>()).next_multiple_of(PAGE_SIZE)
}

/// The marks of some whole pages, if stores to those leave any.
fn marks(pages: &Range<usize>) -> Option<&'static mut [u8]> {
    let is_around =
        |area: &Range<Address>| area.start.0 <= pages.start as u64 && pages.end as u64 <= area.end.0;
    let area = PRIVATE_FILE_AREAS.iter().position(is_around)?;
    let first = area * AREA_PAGES + (pages.start - PRIVATE_FILE_AREAS[area].start.0 as usize) / PAGE_SIZE;
    let start = MARKS.pointer().addr() + first;
    // SAFETY: that is within the record.
    Some(unsafe { bytes(start..start + pages.len() / PAGE_SIZE) })
}

/// To be told of each page that the program is about to store to, at least for the first time.
pub fn note_store(page: usize) {
    if let Some([mark @ 0]) = marks(&(page..page + PAGE_SIZE)) {
        *mark = 1;
    }
}

/// Linux makes the first store to each page of a private mapping that it populates for writing.
pub fn note_populated(pages: &Range<usize>) {
    marks(pages).into_iter().for_each(|marks| marks.fill(1));
}

impl Window {
    fn sum_at(&self, page: usize) -> Option<&'static mut Sum> {
        let sums = self.state.sums? as *mut Sum;
        // SAFETY: there is one for each of the window's pages.
        Some(unsafe { &mut *sums.add((page - self.range.start) / PAGE_SIZE) })
    }

    /// Notes that some whole pages have just been given these bytes of the file, whatever was stored to them before.
    pub(super) fn note_pristine(&self, pages: &Range<usize>, contents: &[u8]) {
        for (page, contents) in pages.clone().step_by(PAGE_SIZE).zip(contents.chunks(PAGE_SIZE)) {
            let now = sum_of(contents);
            self.sum_at(page).filter(|sum| **sum != now).into_iter().for_each(|sum| *sum = now);
        }
        self.forget_stores(pages);
    }

    pub(super) fn forget_stores(&self, pages: &Range<usize>) {
        self.state.sums.and_then(|_| marks(pages)).into_iter().for_each(clear);
    }

    /// Makes the sums of pages that are being unmapped zeroes, as those of unmapped pages are.
    pub(super) fn forget_sums(&self, pages: &Range<usize>) {
        let sums = pages.clone().step_by(PAGE_SIZE).map_while(|page| self.sum_at(page));
        sums.filter(|sum| **sum != 0).for_each(|sum| *sum = 0);
    }

    /// Gives those of some whole pages that are pristine the bytes which the file has now.
    pub(super) fn show_to_pristine(&self, pages: &Range<usize>, contents: &[u8]) {
        let mut changed = Vec::new();
        for (page, contents) in pieces(pages.clone(), PAGE_SIZE).zip(contents.chunks(PAGE_SIZE)) {
            let (sum, now) = (self.sum_at(page.start).expect("it is private"), sum_of(contents));
            let mark = marks(&page).filter(|_| !self.state.is_placed);
            if *sum == now || mark.as_ref().is_some_and(|it| it[0] != 0) {
                continue;
            }
            // SAFETY: the program has mapped it.
            let before = unsafe { snapshot(page.clone()) };
            if sum_of(&before) != *sum {
                continue;
            } else if mark.is_none() && self.state.may_have_stores {
                self.refuse_doubt(page.start);
            }
            *sum = now;
            changed.push((page, before, contents));
        }
        // A thread may be making its first store just now, so the other bytes are left alone.
        let show = |(page, before, contents): (Range<usize>, Vec<u8>, &[u8])| {
            // SAFETY: as above.
            let shown = unsafe { bytes(page) };
            (0..PAGE_SIZE).filter(|&at| before[at] != contents[at]).for_each(|at| shown[at] = contents[at]);
        };
        if !changed.is_empty() {
            runtime::filling(|| changed.into_iter().for_each(show));
        }
    }

    fn refuse_doubt(&self, page: usize) -> ! {
        stop(format_args!(
            "has mapped {:?} privately for writing at {page:#x}, and the file has changed there. It cannot be told whether that page \
             has been stored to, and so which bytes it is to show; let mmap choose the address, or read the file instead",
            self.trail.get().path
        ))
    }
}
