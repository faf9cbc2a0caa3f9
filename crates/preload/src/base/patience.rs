//! The four ways in which POSIX waits for anything, as one.

use libc::{clockid_t, timespec};
use lockclock::runtime::Deadline;
use std::cell::Cell;
use std::time::Duration;

thread_local! {
    /// How often this thread has slept, or waited with a timeout.
    pub(crate) static WAITS: Cell<u64> = const { Cell::new(0) };
}

/// How long a caller will wait.
#[derive(Clone, Copy)]
pub(crate) enum Patience {
    Endless,
    None,
    Until(Deadline),
    /// It gave a bad time, which is an error only if it would have to wait.
    Invalid,
}

impl Patience {
    /// # Safety
    /// `moment` must be good for reads.
    pub(crate) unsafe fn until(clock: clockid_t, moment: *const timespec) -> Self {
        // SAFETY: the caller's promise.
        deadline(clock, unsafe { *moment }).map_or(Self::Invalid, Self::Until)
    }
}

/// `None` is `EINVAL`.
pub(crate) fn deadline(clock: clockid_t, moment: timespec) -> Option<Deadline> {
    WAITS.set(WAITS.get() + 1);
    let nanoseconds = u32::try_from(moment.tv_nsec).ok().filter(|&count| count < 1_000_000_000)?;
    let moment = Duration::new(moment.tv_sec.max(0) as u64, nanoseconds);
    match clock {
        libc::CLOCK_MONOTONIC => Some(Deadline::Monotonic(super::clock::on_own_clock(moment))),
        libc::CLOCK_REALTIME => Some(Deadline::Realtime(moment)),
        _ => None,
    }
}
