//! Where `FILE`s lie. libc takes each from `malloc`, which is ours, and is told beforehand what to answer.

use crate::base::context::ProcessWide;
use crate::base::layout::{self, Arena, LIBC_BYTES};
use libc::FILE;
use lockclock_memory::PAGE_SIZE;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;

/// The part of libc's area of an arena that is for streams.
pub const STREAM_AREA: Range<usize> = LIBC_BYTES / 16 * 13..LIBC_BYTES;

/// The pages that hold this worker's streams.
static OPEN: ProcessWide<BTreeSet<usize>> = ProcessWide::new(BTreeSet::new());

thread_local! {
    /// What libc's next allocation for this thread is to be.
    static NEXT_BLOCK: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Whether some worker keeps its streams at this address.
pub fn holds(address: usize) -> bool {
    matches!(layout::arena_use(address), Some(Arena::Libc)) && STREAM_AREA.contains(&(address % LIBC_BYTES))
}

/// Runs `make`, whose first allocation is a stream, and has that lie at `page`. Says too whether it allocated.
pub fn placing<R>(page: usize, make: impl FnOnce() -> R) -> (R, bool) {
    NEXT_BLOCK.set(Some(page));
    (make(), NEXT_BLOCK.take().is_none())
}

/// For `malloc`: where libc's block is to lie, if it is a stream.
pub fn take_place(size: usize) -> Option<usize> {
    if size <= PAGE_SIZE { NEXT_BLOCK.take() } else { None }
}

/// Notes that a stream has been opened at this page.
pub fn list(page: usize) {
    OPEN.with(|open| open.insert(page));
}

/// Notes that it is about to be closed.
pub fn unlist(page: usize) {
    if holds(page) {
        OPEN.with(|open| open.remove(&page));
    }
}

pub fn is_open(page: usize) -> bool {
    OPEN.with(|open| open.contains(&page))
}

/// Runs `work` on each open stream. None can be closed meanwhile.
pub fn for_each(mut work: impl FnMut(*mut FILE)) {
    OPEN.with(|open| open.iter().for_each(|&page| work(page as _)));
}
