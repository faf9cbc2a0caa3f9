//! How many bytes a link may have on their way.
//!
//! TCP fills whatever queue lies before a slow machine, and heartbeats then wait in it too. So a link whose bulk takes long
//! keeps only as much on its way as the path carries in a quarter of a second.

use super::LARGEST_PACKET;
use std::time::Duration;

const WIDEST: usize = 8 * LARGEST_PACKET;
const NARROWEST: usize = 32 << 10;
/// How much longer than two round trips a bulk segment may take.
const QUEUEING: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct Window(usize);

impl Default for Window {
    fn default() -> Self {
        Self(WIDEST)
    }
}

impl Window {
    pub fn bytes(&self) -> usize {
        self.0
    }

    /// A bulk segment has taken `trip`. With it, so many bytes were on their way when it left.
    pub fn handle_trip(&mut self, bytes: usize, trip: Duration, round_trip: Duration) {
        let allowed = QUEUEING + 2 * round_trip;
        let fitting = bytes as u128 * allowed.as_micros() / trip.as_micros().max(1);
        let fitting = fitting.clamp(NARROWEST as u128, WIDEST as u128) as usize;
        self.0 = if trip > allowed { self.0.min(fitting) } else { self.0.max(fitting) };
    }
}
