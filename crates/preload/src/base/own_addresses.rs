//! Addresses that only one worker ever maps, so that another's use of them faults, and can be explained.

use super::commons::{Place, Record};
use super::layout::ATTACHMENTS;
use super::stop;

/// Attachments start at multiples of this, as huge pages need to.
const ALIGNMENT: usize = 2 << 20;

// SAFETY: zero bytes have been dealt at first.
static DEALT: Record<usize> = unsafe { Record::at(Place::Attachments) };

/// `None` for a size that is absurd, which the kernel is left to refuse.
pub fn deal(bytes: usize) -> Option<usize> {
    let bytes = bytes.checked_next_multiple_of(ALIGNMENT).filter(|&bytes| bytes <= ATTACHMENTS.len())?;
    let start = ATTACHMENTS.start + DEALT.with(|dealt| std::mem::replace(dealt, *dealt + bytes));
    if start + bytes > ATTACHMENTS.end {
        stop(format_args!(
            "has used up the addresses for System V segments, named semaphores and devices; keep them attached"
        ));
    }
    Some(start)
}
