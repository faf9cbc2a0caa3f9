//! A clock by which a worker can tell how long its program takes, apart from what other workers cost it.

use lockclock_sys::channel::Mark;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

static UNCOUNTED_NANOSECONDS: AtomicU64 = AtomicU64::new(0);

/// It stands still while this worker waits for pages, or serves an interrupt.
pub fn own_time() -> Duration {
    Duration::from_nanos(Mark::clock().saturating_sub(UNCOUNTED_NANOSECONDS.load(Relaxed)))
}

/// Runs `work` with that clock stopped. It may stop it again.
pub(super) fn uncounted(work: impl FnOnce()) {
    let (began, before) = (Mark::clock(), UNCOUNTED_NANOSECONDS.load(Relaxed));
    work();
    UNCOUNTED_NANOSECONDS.store(before + Mark::clock().saturating_sub(began), Relaxed);
}
