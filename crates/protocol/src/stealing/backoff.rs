//! Keeps a short loop that runs again and again, such as a time step's, from paying for stealing each time.

use super::{Census, FAR_PATIENCE};
use std::time::Duration;

/// A thread does not steal in a loop for so many times what its last attempt there has lost. So it loses about 3% at most.
const FACTOR: u32 = 32;
/// Chunks that take this long are shots or frequencies, whose pages their first thread would have had to fetch too.
const LONG_WORK: Duration = Duration::from_secs(1);

/// Where a thief's time has gone, on all that it has stolen in one loop.
#[derive(Clone, Copy, Debug, Default)]
pub struct Earnings {
    /// On the program's own work.
    pub computed: Duration,
    /// On waits for pages.
    pub waited: Duration,
}

/// What one thread remembers of one loop of the program.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    since: Duration,
    span: Duration,
}

impl Backoff {
    /// The whole team's gain counts, since a thread that has found nothing to steal this time may be the one that is idle next time.
    pub(super) fn after(census: &Census, searched: Duration, now: Duration) -> Self {
        let has_paid = census.gain >= (FAR_PATIENCE + census.loss).min(LONG_WORK);
        Self { since: now, span: if has_paid { Duration::ZERO } else { (searched + census.loss) * FACTOR } }
    }

    /// Whether the thread may steal. The clock may have been another machine's before a restart.
    pub fn is_over(self, now: Duration) -> bool {
        now.abs_diff(self.since) >= self.span
    }
}
