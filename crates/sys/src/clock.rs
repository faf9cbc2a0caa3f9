//! A monotonic clock that stays with its process when a checkpoint takes that to another machine.
//!
//! The kernel's counts from its machine's boot. This one begins as the kernel's, and a copy of the process goes on from where it
//! stood, and the time that the wall clock says has passed since.

use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU32};
use std::time::Duration;

/// By how many nanoseconds this clock is ahead of the kernel's.
static LEAD: AtomicI64 = AtomicI64::new(0);
static MOVES: AtomicU32 = AtomicU32::new(0);

/// The time on this process's clock.
pub fn now() -> Duration {
    on_one_machine(|| from_kernels(kernels()))
}

/// The time on the kernel's.
pub fn kernels() -> Duration {
    read(ClockId::Monotonic)
}

/// The time on the wall clock.
pub fn wall() -> Duration {
    on_one_machine(|| read(ClockId::Realtime))
}

/// By how many nanoseconds this clock is ahead of the kernel's.
pub fn lead() -> i64 {
    LEAD.load(SeqCst)
}

/// What this clock shows when the kernel's shows `moment`.
pub fn from_kernels(moment: Duration) -> Duration {
    moved_by(moment, LEAD.load(SeqCst))
}

/// A moment that is so many nanoseconds later, or earlier, but not before zero.
pub fn moved_by(moment: Duration, nanoseconds: i64) -> Duration {
    let span = Duration::from_nanos(nanoseconds.unsigned_abs());
    if nanoseconds < 0 { moment.saturating_sub(span) } else { moment.saturating_add(span) }
}

/// By how many nanoseconds `first` is later than `second`.
pub fn lead_of(first: Duration, second: Duration) -> i64 {
    (first.as_nanos() as i128 - second.as_nanos() as i128) as i64
}

/// How often this process has gone on from a checkpoint.
pub fn moves() -> u32 {
    MOVES.load(SeqCst)
}

/// Runs `read` again if the process was saved in the middle of it, since it has then mixed two kernels' numbers.
pub fn on_one_machine<T>(mut read: impl FnMut() -> T) -> T {
    loop {
        let before = moves();
        let reading = read();
        if moves() == before {
            return reading;
        }
    }
}

fn read(clock: ClockId) -> Duration {
    // Only a wall clock that is set to before 1970 is negative.
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}

/// Where the clock stood when its process was saved.
#[derive(Clone, Copy)]
pub struct Saved {
    own: Duration,
    wall: Duration,
}

impl Saved {
    /// To be taken once the program stands still.
    pub fn capture() -> Self {
        Self { own: now(), wall: wall() }
    }

    /// For a copy of the process, before any of its other threads runs.
    pub fn restore(self) {
        let own = self.own + wall().saturating_sub(self.wall);
        LEAD.store(lead_of(own, kernels()), SeqCst);
        MOVES.fetch_add(1, SeqCst);
    }
}
