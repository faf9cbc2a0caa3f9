//! Waiting without sleeping, for as long as that pays.
//!
//! Waking a sleeping core takes tens of microseconds, much of it the waker's. Spinning avoids that, but on
//! a shared core it only delays whatever it waits for. So a spin is short, never yields (a task that has
//! yielded is not woken, and waits out the other's whole slice), and is tried ever less often while it fails.

use std::time::{Duration, Instant};

/// The most waits that go straight to sleep before spinning is tried again.
const MOST_SKIPPED: u32 = 63;

/// One waiter's experience of spinning.
#[derive(Default)]
pub struct Spinner {
    /// Waits to skip after the next failure, and waits still to be skipped.
    penalty: u32,
    skip: u32,
}

impl Spinner {
    /// Whether `ready` came true within `limit`. If not, the caller should sleep.
    pub fn spin(&mut self, limit: Duration, mut ready: impl FnMut() -> bool) -> bool {
        if self.skip > 0 {
            self.skip -= 1;
            return false;
        }
        let until = Instant::now() + limit;
        while Instant::now() < until {
            if ready() {
                self.penalty /= 2;
                return true;
            }
            std::hint::spin_loop();
        }
        self.skip = self.penalty / 4;
        self.penalty = (2 * self.penalty + 1).min(4 * MOST_SKIPPED);
        false
    }
}
