//! Counts the threads of a rank that have made a call or taken a fault.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

static THREADS: AtomicU32 = AtomicU32::new(0);

/// Counts one more, and gives its number, from 1.
pub(super) fn add() -> u32 {
    THREADS.fetch_add(1, SeqCst) + 1
}

pub(super) fn are_several() -> bool {
    THREADS.load(SeqCst) > 1
}
