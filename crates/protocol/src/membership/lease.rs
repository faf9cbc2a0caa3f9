//! A node's lease: its right to act, which it holds while a majority of the voters have lately granted it.
//!
//! Why it is safe. A node is dropped only after it has been revoked, and a majority of the voters have each learned
//! that and waited for their last grant to run out (see `failure_detector`). Any two majorities share a voter, and
//! that voter's wait began later than the lease and lasts longer. The Raft leader plays no part, so an election
//! interrupts no lease and a deposed leader cannot extend one.

use super::configuration::{Configuration, Generation};
use super::control_message::Grant;
use super::timing::Timing;
use crate::{NodeId, Time};

#[derive(Clone, Copy, Debug)]
struct Grantor {
    voter: NodeId,
    /// The end of its latest grant in this generation.
    until: Time,
    /// Ticks since it was last heard.
    deaf: u32,
}

#[derive(Debug)]
pub struct Lease {
    timing: Timing,
    generation: Generation,
    grantors: Vec<Grantor>,
    until: Time,
}

impl Lease {
    /// A lease that has not been granted yet.
    pub fn new(timing: Timing, configuration: &Configuration) -> Self {
        let grantors =
            configuration.voters().iter().map(|&voter| Grantor { voter, until: Time(0), deaf: 0 }).collect();
        Self { timing, generation: configuration.generation(), grantors, until: Time(0) }
    }

    /// When the set of voters changes, the lease keeps its end, but only grants of the new generation can extend it.
    pub fn follow(&mut self, configuration: &Configuration) {
        if self.generation != configuration.generation() {
            *self = Self { until: self.until, ..Self::new(self.timing, configuration) };
        }
    }

    pub fn holds(&self, now: Time) -> bool {
        now < self.until
    }

    /// Returns for how many ticks that voter had not been heard.
    pub fn handle_grant(&mut self, grant: &Grant) -> u32 {
        let Some(grantor) = self.grantors.iter_mut().find(|grantor| grantor.voter == grant.from) else {
            return 0;
        };
        if grant.generation == self.generation {
            grantor.until = grantor.until.max(grant.sent + self.timing.lease);
        }
        let deaf = std::mem::take(&mut grantor.deaf);
        let mut ends: Vec<Time> = self.grantors.iter().map(|grantor| grantor.until).collect();
        ends.sort_unstable();
        self.until = self.until.max(ends[(ends.len() - 1) / 2]);
        deaf
    }

    pub fn handle_tick(&mut self) {
        for grantor in &mut self.grantors {
            grantor.deaf = grantor.deaf.saturating_add(1);
        }
    }

    /// Each voter, with the ticks since it was last heard.
    pub fn voters(&self) -> impl Iterator<Item = (NodeId, u32)> {
        self.grantors.iter().map(|grantor| (grantor.voter, grantor.deaf))
    }
}
