//! A node's lease: its right to act, which it holds while a majority of the voters have lately granted it.
//!
//! Why it is safe. A node is dropped only after it has been revoked, and a majority of the voters have each learned
//! that and waited for their last grant to run out (see `failure_detector`). Any two majorities share a voter, and
//! that voter's wait began later than the lease and lasts longer. The Raft leader plays no part, so an election
//! interrupts no lease and a deposed leader cannot extend one.

use super::configuration::{Configuration, Generation};
use super::control_message::Grant;
use super::timing::{HEARTBEAT_TICKS, LATE_TICKS, Timing};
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
    /// A moving average of the share of the other voters whose answers are overdue.
    losses: f32,
}

/// The ticks over which that is averaged: about two timeouts.
const LOSS_TICKS: f32 = 40.0;

impl Lease {
    /// A lease that has not been granted yet.
    pub fn new(timing: Timing, configuration: &Configuration) -> Self {
        let grantors =
            configuration.voters().iter().map(|&voter| Grantor { voter, until: Time(0), deaf: 0 }).collect();
        Self { timing, generation: configuration.generation(), grantors, until: Time(0), losses: 0.0 }
    }

    /// When the set of voters changes, the lease keeps its end, but only grants of the new generation can extend it.
    pub fn follow(&mut self, configuration: &Configuration) {
        if self.generation != configuration.generation() {
            *self = Self { until: self.until, losses: self.losses, ..Self::new(self.timing, configuration) };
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

    /// In percent.
    pub fn losses(&self) -> u8 {
        (100.0 * self.losses) as u8
    }

    pub fn handle_tick(&mut self, me: NodeId) {
        let others = || self.grantors.iter().filter(|grantor| grantor.voter != me);
        let overdue = others().filter(|grantor| grantor.deaf > HEARTBEAT_TICKS).count();
        self.losses += (overdue as f32 / others().count().max(1) as f32 - self.losses) / LOSS_TICKS;
        for grantor in &mut self.grantors {
            grantor.deaf = grantor.deaf.saturating_add(1);
        }
    }

    /// Whether a majority has answered lately. A lease outlasts that by most of a failure timeout.
    pub fn is_fresh(&self) -> bool {
        self.grantors.iter().filter(|grantor| grantor.deaf <= 2 * LATE_TICKS).count()
            > self.grantors.len() / 2
    }

    /// Each voter, with the ticks since it was last heard.
    pub fn voters(&self) -> impl Iterator<Item = (NodeId, u32)> {
        self.grantors.iter().map(|grantor| (grantor.voter, grantor.deaf))
    }
}
