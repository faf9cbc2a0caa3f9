//! A voter's failure detector: it grants the members' leases, and notices who is silent or cut off.
//!
//! Why it is safe while the set of voters changes. Voters are added or removed one at a time, so a majority of one
//! generation and a majority of the next always share a voter. Once a generation is committed, the voters of two generations
//! earlier can no longer form a majority to grant anything. And each voter begins a generation by waiting until any
//! lease that was granted before it must have run out.

use super::configuration::{Configuration, Generation};
use super::control_message::{CONTROL_MESSAGE_ENTRIES, Heartbeat, Report};
use super::timing::{HEARTBEAT_TICKS, LATE_TICKS, Timing};
use crate::{Machine, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How far apart paths may come back after an outage. Linux repeats a request for an address only once a second.
const PATHS_RETURN: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
struct Watched {
    /// Ticks since the member and this voter last heard each other.
    silence: u32,
    /// Ticks since the member was last silent for long, or since either of the two lacked a lease. While this is
    /// small, complaints that involve the member may be out of date.
    steady: u32,
    promised: Option<Time>,
    resigned: bool,
    losses: u8,
    out_of_reach: Vec<NodeId>,
}

#[derive(Debug)]
pub struct FailureDetector {
    timing: Timing,
    generation: Generation,
    /// When all leases from earlier generations have run out.
    inherited: Time,
    members: BTreeMap<NodeId, Watched>,
    /// Machines that heartbeats since the last tick have shown to be sending or receiving bulk.
    hauling: BTreeSet<Machine>,
    /// Ticks for which this voter has been without its lease, if it has ever had one, and for which it then accuses nobody.
    unleased: Option<u32>,
    grace: u32,
}

impl FailureDetector {
    pub fn new(timing: Timing, configuration: &Configuration, now: Time) -> Self {
        let members = configuration.view().nodes().map(|node| (node, Watched::default())).collect();
        let inherited = now + timing.promise;
        Self {
            timing,
            generation: configuration.generation(),
            inherited,
            members,
            hauling: BTreeSet::new(),
            unleased: None,
            grace: 0,
        }
    }

    pub fn follow(&mut self, configuration: &Configuration, now: Time) {
        if self.generation != configuration.generation() {
            self.generation = configuration.generation();
            self.inherited = now + self.timing.promise;
        }
        self.members.retain(|&node, _| configuration.view().has(node));
        for node in configuration.view().nodes() {
            self.members.entry(node).or_default();
        }
    }

    /// Promises a lease to the sender, which must be a member and not revoked.
    pub fn handle_heartbeat(&mut self, heartbeat: &Heartbeat, configuration: &Configuration, now: Time) {
        let watched = self.members.get_mut(&heartbeat.from).expect("every member is watched");
        watched.promised = Some(now + self.timing.promise);
        watched.silence = watched.silence.min(heartbeat.deaf.saturating_sub(HEARTBEAT_TICKS + 1));
        watched.steady = if heartbeat.leased { watched.steady } else { 0 };
        watched.losses = heartbeat.losses;
        watched.out_of_reach.clone_from(&heartbeat.out_of_reach);
        if !heartbeat.bulk_from.is_empty() {
            self.hauling.extend(&heartbeat.bulk_from);
            self.hauling.extend([configuration.job().machine_of_node(heartbeat.from)]);
        }
    }

    /// Bulk packets travel by TCP, which needs a path in both directions, so a machine that sends or receives them is
    /// alive. If all of its nodes' heartbeats are late, they are taken to be queued behind that traffic. If only some
    /// are late, a queue cannot be the cause, and those nodes are still suspected.
    pub fn excuse_the_flooded(&mut self, configuration: &Configuration) {
        for machine in std::mem::take(&mut self.hauling) {
            let is_late = |node| self.members.get(&node).is_some_and(|watched| watched.silence > LATE_TICKS);
            if configuration.nodes_on(machine).all(is_late) {
                configuration.nodes_on(machine).for_each(|node| self.handle_busy(node));
            }
        }
    }

    /// A busy node is alive but does not serve its links, so complaints that it is unreachable are ignored.
    pub fn handle_busy(&mut self, node: NodeId) {
        self.members.entry(node).and_modify(|watched| (watched.silence, watched.steady) = (0, 0));
    }

    pub fn handle_resignation(&mut self, node: NodeId) {
        self.members.entry(node).and_modify(|watched| watched.resigned = true);
    }

    /// A voter without a lease may itself be the one that is cut off, so it suspects nobody. When it has a lease
    /// again, it gives the others a whole timeout to be heard, and more after a long outage.
    pub fn handle_tick(&mut self, leased: bool) {
        self.grace = self.grace.saturating_sub(1);
        match (leased, self.unleased) {
            (true, Some(outage @ 1..)) => {
                self.grace = self.timing.silence_ticks() + outage.min(self.timing.ticks_in(PATHS_RETURN));
                self.unleased = Some(0);
            }
            (true, _) => self.unleased = Some(0),
            (false, outage) => self.unleased = outage.map(|ticks| ticks.saturating_add(1)),
        }
        let long = self.timing.silence_ticks() / 2;
        for watched in self.members.values_mut() {
            watched.silence = watched.silence.saturating_add(1).min(if leased { u32::MAX } else { long });
            watched.steady =
                if leased && watched.silence < long { watched.steady.saturating_add(1) } else { 0 };
        }
    }

    /// Whether `node` has been heard within half a timeout.
    pub fn hears(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(|watched| watched.silence < self.timing.silence_ticks() / 2)
    }

    /// What a member last said of its own losses.
    pub fn losses(&self, node: NodeId) -> u8 {
        self.members.get(&node).map_or(0, |watched| watched.losses)
    }

    /// Whether no member is close to being dropped. The voters change only then, because a new generation would delay
    /// the drop by a whole timeout.
    pub fn is_calm(&self) -> bool {
        let failing = LATE_TICKS + 1..2 * self.timing.silence_ticks();
        !self.members.values().any(|watched| failing.contains(&watched.silence))
    }

    pub fn report(&self, from: NodeId, configuration: &Configuration, now: Time) -> Report {
        let limit = self.timing.silence_ticks();
        let silent = self
            .members
            .iter()
            .filter(|&(&node, it)| it.silence > limit && self.grace == 0 && configuration.is_in(node));
        let has_expired = |node: &NodeId| {
            let watched = &self.members[node];
            watched.resigned || (self.inherited <= now && watched.promised <= Some(now))
        };
        let is_steady = |node: NodeId| {
            let watched = self.members.get(&node);
            configuration.is_in(node)
                && watched.is_some_and(|it| it.silence <= LATE_TICKS && it.steady > limit)
        };
        let complaints =
            self.members.iter().flat_map(|(&node, it)| it.out_of_reach.iter().map(move |&peer| (node, peer)));
        Report {
            from,
            generation: self.generation,
            silent: silent.map(|(&node, _)| node).collect(),
            expired: configuration.revoked().iter().copied().filter(has_expired).collect(),
            cut: complaints
                .filter(|&(node, peer)| is_steady(node) && is_steady(peer))
                .take(CONTROL_MESSAGE_ENTRIES)
                .collect(),
        }
    }
}
