//! Addresses that are dealt once in a job's life. A worker that has not mapped them faults there, which can be served or explained.

use super::commons::{Place, Record};
use super::layout::{ATTACHMENTS, LIBRARIES};
use super::stop;
use std::ops::Range;

/// Each range starts at a multiple of this, which is what huge pages need and the most that linkers ask for.
const ALIGNMENT: usize = 2 << 20;

/// The start of some for one worker alone. `None` for a size that is absurd, which the kernel is left to refuse.
pub fn for_attachment(bytes: usize) -> Option<usize> {
    let what = "System V segments, named semaphores and devices; keep them attached";
    (bytes <= ATTACHMENTS.len()).then(|| deal(Place::Attachments, ATTACHMENTS, bytes, what).start)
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
