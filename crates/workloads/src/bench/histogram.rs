//! Durations counted to within 1%, in a form that is small to send and exact to merge.

use serde::{Deserialize, Serialize};
use std::time::Duration;

const SIGNIFICANT_DIGITS: u8 = 2;

/// Counts by microseconds, rounded up.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Buckets", into = "Buckets")]
pub struct Histogram(hdrhistogram::Histogram<u64>);

/// The upper bound and the count of each bucket that is not empty.
type Buckets = Vec<(u64, u64)>;

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid"))
    }
}

impl Histogram {
    pub fn add(&mut self, duration: Duration) {
        self.0 += duration.as_micros() as u64;
    }

    pub fn merge(&mut self, other: &Self) {
        self.0 += &other.0;
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// The microseconds that this share of the durations did not exceed, or zero if there are none.
    pub fn quantile_us(&self, share: f64) -> u64 {
        self.0.value_at_quantile(share)
    }
}

impl From<Histogram> for Buckets {
    fn from(Histogram(counts): Histogram) -> Self {
        counts.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

impl From<Buckets> for Histogram {
    fn from(buckets: Buckets) -> Self {
        let mut histogram = Self::default();
        for (micros, count) in buckets {
            histogram.0.record_n(micros, count).expect("the histogram grows by itself");
        }
        histogram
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
        all.merge(&postcard::from_bytes(&postcard::to_stdvec(&rest).unwrap()).unwrap());
        for (share, exact) in [(0.001, 100), (0.5, 50_000), (0.99, 99_000), (1.0, 100_000)] {
            assert!((exact..=exact + exact / 100).contains(&all.quantile_us(share)), "{share}");
        }
    }
}
