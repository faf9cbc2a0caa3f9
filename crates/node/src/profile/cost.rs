//! What a profile adds up.

use serde::{Deserialize, Serialize};
use std::ops::{Index, IndexMut};

/// One figure of a [`Cost`]. Times are in nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// Time in the program's own code.
    Computing,
    /// Time spent waiting for a slower thread.
    Imbalance,
    /// Time in page faults.
    Faults,
    /// Time in taking and releasing locks, and in other calls.
    Locks,
    /// Time in a barrier after its last member has come.
    Barrier,
    /// The longest that any member computed, which no network could shorten.
    Span,
    /// Waits for another machine.
    RoundTrips,
    /// What the worker's node sent and received meanwhile.
    Bytes,
    /// How often the location was passed.
    Passes,
}

/// A figure for each [`Measure`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cost([u64; Measure::Passes as usize + 1]);

impl Cost {
    /// Adds another cost, so many times.
    pub fn add(&mut self, other: &Self, times: u64) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, part)| *sum += part * times);
    }
}

impl Index<Measure> for Cost {
    type Output = u64;
    fn index(&self, measure: Measure) -> &u64 {
        &self.0[measure as usize]
    }
}

impl IndexMut<Measure> for Cost {
    fn index_mut(&mut self, measure: Measure) -> &mut u64 {
        &mut self.0[measure as usize]
    }
}
