//! Shared memory is compared to find what was written, so a store of the value that is there already counts for nothing.

use super::stack::is_still_private;
use lockclock::runtime;
use lockclock_memory::{Address, Stamp};
use lockclock_protocol::call::{Answer, Call, Outcome};
use std::ops::Range;

/// Counts shared bytes as written, even where they hold what this worker already saw there. It is refused only
/// for a page that is lost.
pub fn rewrite(range: Range<usize>) -> Outcome {
    if is_still_private(range.start) {
        return Ok(Answer::Done);
    }
    let range = Address(range.start as u64)..Address(range.end as u64);
    runtime::call(Call::Rewrite { range, after: Stamp::ZERO })
}

/// Stores `value` unless it is there already, so that setting up zeroed objects makes no page dirty.
///
/// # Safety
/// `place` must be good for reads and writes.
pub unsafe fn settle<T: PartialEq>(place: *mut T, value: T) {
    // SAFETY: the caller's promise.
    unsafe {
        if place.read() != value {
            place.write(value);
        }
    }
}
