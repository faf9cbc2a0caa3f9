//! Which nodes are too slow to be homes.
//!
//! Every worker soon needs a lock at every home, so one machine that is starved or overloaded sets all workers' waits. Each node times
//! the voters' answers to its heartbeats, which wait for its processor as a lock's messages do. While the job is busy with locks, the
//! leader has the shards of those that lag far behind the median moved. Nothing here bears on safety.

use super::configuration::Configuration;
use crate::{NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// One answer counts for no more, so that a pause is not taken for slowness.
const LONGEST_LAG: Duration = Duration::from_millis(50);
/// A node is slow if it lags so many times as much as the median, and by so many microseconds more.
const SLOW_FACTOR: f32 = 2.5;
const SLOW_MARGIN_US: f32 = 4000.0;
/// No more than one member in so many counts as slow.
const MOST_SLOW: usize = 4;
/// A node is busy if it is given a token in every so long, in nearly all the spans between its heartbeats.
const BUSY_GAP: Duration = Duration::from_millis(20);
const BUSY_SHARE: f32 = 0.75;

/// What a node says of itself. Both are averages over some seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    lag_us: u16,
    is_busy: bool,
}

/// Measures that.
#[derive(Debug, Default)]
pub struct PaceMeter {
    lag_us: f32,
    busy_share: f32,
    /// When the last heartbeat that has been answered was sent.
    answered: Time,
    /// The last heartbeat, and the node's tokens by then.
    last: (Time, u64),
}

impl PaceMeter {
    /// A voter on another machine has answered. The first for each heartbeat counts, since any may be slow itself.
    pub fn handle_answer(&mut self, sent: Time, now: Time, heartbeats: u32) {
        if sent > self.answered {
            self.answered = sent;
            self.lag_us +=
                ((now - sent).min(LONGEST_LAG).as_micros() as f32 - self.lag_us) / heartbeats as f32;
        }
    }

    /// The node has been given so many `tokens` in all.
    pub fn handle_heartbeat(&mut self, tokens: u64, now: Time, heartbeats: u32) {
        let (then, before) = std::mem::replace(&mut self.last, (now, tokens));
        let is_busy = tokens > before && (now - then).div_duration_f32(BUSY_GAP) <= (tokens - before) as f32;
        self.busy_share += (f32::from(u8::from(is_busy)) - self.busy_share) / heartbeats as f32;
    }

    pub fn pace(&self) -> Pace {
        Pace { lag_us: self.lag_us as u16, is_busy: self.busy_share > BUSY_SHARE }
    }
}

/// The slow members, if most are busy.
pub fn find_slow(paces: &BTreeMap<NodeId, Pace>, configuration: &Configuration) -> Vec<NodeId> {
    let known = configuration.view().nodes().filter_map(|node| Some((node, *paces.get(&node)?)));
    let (mut known, members) = (Vec::from_iter(known), configuration.view().members.len());
    if 2 * known.iter().filter(|(_, pace)| pace.is_busy).count() <= members {
        return Vec::new();
    }
    known.sort_by_key(|(_, pace)| std::cmp::Reverse(pace.lag_us));
    let median = f32::from(known[known.len() / 2].1.lag_us);
    let least = (median * SLOW_FACTOR).max(median + SLOW_MARGIN_US);
    let slow = known.iter().take(members / MOST_SLOW).take_while(|(_, pace)| f32::from(pace.lag_us) > least);
    slow.map(|&(node, _)| node).collect()
}
