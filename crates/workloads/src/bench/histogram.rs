//! Durations counted to within 1%, in a form that is small to send and exact to merge.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const SIGNIFICANT_BITS: u32 = 8;

/// Counts by microseconds, rounded up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn add(&mut self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        let dropped = (u64::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.0.entry(micros.next_multiple_of(1 << dropped)).or_default() += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        for (&micros, count) in &other.0 {
            *self.0.entry(micros).or_default() += count;
        }
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// The microseconds that this share of the durations did not exceed, or zero if there are none.
    pub fn quantile_us(&self, share: f64) -> u64 {
        let wanted = (share * self.count() as f64).ceil() as u64;
        let mut seen = 0;
        let reached = self.0.iter().find(|&(_, count)| {
            seen += count;
            seen >= wanted
        });
        reached.map_or(0, |(&micros, _)| micros)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_merged_parts_are_close_and_never_low() {
        let mut parts = [Histogram::default(), Histogram::default()];
        for micros in 1..=100_000 {
            parts[micros as usize % 2].add(Duration::from_micros(micros));
        }
        let [mut all, rest] = parts;
        all.merge(&rest);
        for (share, exact) in [(0.001, 100), (0.5, 50_000), (0.99, 99_000), (1.0, 100_000)] {
            assert!((exact..=exact + exact / 100).contains(&all.quantile_us(share)), "{share}");
        }
    }
}
