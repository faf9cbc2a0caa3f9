//! Whether a queue that the job's own bulk has built still stands in front of this machine.
//!
//! Such a queue holds TCP's repeats too, which reach no node. So for seconds nothing may come out of it, neither bulk nor a
//! voter's answer, although the machine is sound. No such gap is much longer than the wait of the last answer.

use crate::Time;
use std::time::Duration;

#[derive(Debug, Default)]
pub struct Flood {
    /// How long the last answer from another machine took.
    round_trip: Duration,
    until: Time,
}

impl Flood {
    pub fn handle_bulk(&mut self, now: Time) {
        self.until = now + self.round_trip;
    }

    /// An answer never begins a flood, so a path that is merely slow is no excuse.
    pub fn handle_answer(&mut self, sent: Time, now: Time) {
        self.round_trip = now - sent;
        if self.lasts(now) {
            self.until = now + self.round_trip;
        }
    }

    pub fn lasts(&self, now: Time) -> bool {
        now < self.until
    }
}
