//! What a node counts and times, for `top` and the report.

use crate::net::Wire;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Counts that only grow, and that add up over nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Figures {
    /// Critical sections saved.
    pub sections: u64,
    /// Bytes that those sections changed.
    pub changed_bytes: u64,
    /// Workers' waits, by what they waited for.
    pub waits: BTreeMap<String, Waits>,
    /// The sum of the workers' lifetimes.
    pub worker_time: Duration,
    /// The bytes of packets sent, before sealing, by what they were for.
    pub bytes_by_purpose: BTreeMap<String, u64>,
    /// What went on the wire.
    pub wire: Wire,
    /// Other events, by name.
    pub counters: BTreeMap<String, u64>,
}

impl Figures {
    /// Adds another node's figures to these.
    pub fn add(&mut self, other: &Self) {
        fn add_each<V: Default>(
            to: &mut BTreeMap<String, V>,
            from: &BTreeMap<String, V>,
            add: fn(&mut V, &V),
        ) {
            from.iter().for_each(|(name, value)| add(to.entry(name.clone()).or_default(), value));
        }
        self.sections += other.sections;
        self.changed_bytes += other.changed_bytes;
        self.worker_time += other.worker_time;
        self.wire.bytes += other.wire.bytes;
        self.wire.datagrams += other.wire.datagrams;
        self.wire.by_send_thread += other.wire.by_send_thread;
        self.wire.dropped += other.wire.dropped;
        self.wire.refused += other.wire.refused;
        add_each(&mut self.waits, &other.waits, Waits::add);
        add_each(&mut self.bytes_by_purpose, &other.bytes_by_purpose, |sum, bytes| *sum += bytes);
        add_each(&mut self.counters, &other.counters, |sum, count| *sum += count);
    }
}

/// The distribution of some waits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// Their sum, in microseconds.
    pub total_us: u64,
    /// How many fell in each bucket, by its upper bound in microseconds. A bucket is at most 6% wide.
    pub buckets: BTreeMap<u64, u64>,
}

impl Waits {
    fn add(&mut self, other: &Self) {
        self.total_us += other.total_us;
        for (&bound, count) in &other.buckets {
            *self.buckets.entry(bound).or_default() += count;
        }
    }

    /// How many waits there were.
    pub fn count(&self) -> u64 {
        self.buckets.values().sum()
    }

    /// The microseconds that this share of the waits did not exceed.
    pub fn quantile(&self, share: f64) -> u64 {
        let mut below = (self.count() as f64 * share).ceil() as u64;
        let reached = self.buckets.iter().find(|&(_, &count)| {
            below = below.saturating_sub(count);
            below == 0
        });
        reached.map_or(0, |(&bound, _)| bound)
    }
}

/// Records waits cheaply, in constant memory.
pub(crate) struct Stopwatch {
    total_us: u64,
    histogram: Histogram<u64>,
}

impl Default for Stopwatch {
    fn default() -> Self {
        Self { total_us: 0, histogram: Histogram::new(1).expect("one digit is a valid precision") }
    }
}

impl Stopwatch {
    pub fn record(&mut self, wait: Duration) {
        let micros = wait.as_micros() as u64;
        self.total_us += micros;
        self.histogram.record(micros).expect("the histogram grows by itself");
    }

    pub fn read(&self) -> Waits {
        let recorded = self.histogram.iter_recorded();
        let buckets = recorded.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect();
        Waits { total_us: self.total_us, buckets }
    }
}
