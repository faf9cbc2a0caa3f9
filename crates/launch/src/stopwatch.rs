//! Time by which others may be judged. While this process is suspended they may be too, and it could not hear them.

use std::time::{Duration, Instant};

/// A longer gap between two readings means that this process did not run.
const LONGEST_LAP: Duration = Duration::from_secs(1);

/// Counts the time for which this process has been awake. It must be read several times a second.
pub struct Stopwatch {
    counted: Duration,
    read: Instant,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { counted: Duration::ZERO, read: Instant::now() }
    }

    pub fn elapsed(&mut self) -> Duration {
        self.counted += std::mem::replace(&mut self.read, Instant::now()).elapsed().min(LONGEST_LAP);
        self.counted
    }

    /// Leaves out the time since it was last read.
    pub fn skip(&mut self) {
        self.read = Instant::now();
    }
}
