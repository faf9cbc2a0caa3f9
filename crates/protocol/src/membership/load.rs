//! What a node tells the [balancer](super::balancer): how far it lags, and which of its shards are busy.
//!
//! Its *lag* is how long the first voter on another machine takes to answer a heartbeat. Some voter is nearly always prompt, so that
//! is the round trip, and the time for which a packet waits at this node: for the network, the kernel or a core.

use super::timing::Timing;
use crate::{Limits, ShardId, Time};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

/// The most shards that a node names.
const NAMED_SHARDS: usize = 8;

/// A node's last whole window.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The median, if any heartbeat was answered.
    pub lag: Option<Duration>,
    /// The shards whose locks are worth serving elsewhere, the busiest first.
    pub busy: Vec<ShardId>,
}

#[derive(Debug, Default, getset::Getters)]
pub struct LoadGauge {
    #[getset(get = "pub")]
    load: Load,
    began: Time,
    /// When the last heartbeat was sent that has been answered.
    answered: Time,
    lags: Vec<Duration>,
    requests: BTreeMap<ShardId, u64>,
}

impl LoadGauge {
    pub fn handle_answer(&mut self, sent: Time, now: Time) {
        if sent > self.answered {
            self.answered = sent;
            self.lags.push(now - sent);
        }
    }

    pub fn count_requests(&mut self, requests: Vec<(ShardId, u32)>) {
        for (shard, count) in requests {
            *self.requests.entry(shard).or_default() += u64::from(count);
        }
    }

    pub fn handle_tick(&mut self, timing: &Timing, limits: &Limits, now: Time) {
        let span = now - self.began;
        if span < timing.load_window {
            return;
        }
        let least = u64::from(limits.busy_shard_requests) * span.as_millis() as u64 / 1000;
        let mut busy = Vec::from_iter(std::mem::take(&mut self.requests));
        busy.retain(|&(_, requests)| requests >= least);
        busy.sort_by_key(|&(_, requests)| Reverse(requests));
        self.lags.sort_unstable();
        let lag = self.lags.get(self.lags.len().saturating_sub(1) / 2).copied();
        self.load = Load { lag, busy: busy.into_iter().take(NAMED_SHARDS).map(|(shard, _)| shard).collect() };
        self.lags.clear();
        self.began = now;
    }
}
