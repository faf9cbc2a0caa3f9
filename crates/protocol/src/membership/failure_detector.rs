//! A voter's watch over the members: it grants their leases, and notices who is silent or cut off.
//!
//! Why it is safe while the voters change: they change one at a time, so the majorities of two
//! neighbouring sessions share a voter. A session two behind can grant nothing once the current one is
//! decided, and each voter begins a session by outwaiting whatever may have been granted before.

use super::configuration::{Configuration, Session};
use super::control_message::{CONTROL_MESSAGE_ENTRIES, Heartbeat, Report};
use super::timing::{HEARTBEAT_TICKS, LATE_TICKS, Timing};
use crate::{Machine, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default)]
struct Watched {
    /// Ticks since it and this voter last heard each other.
    silence: u32,
    /// Ticks since it was long silent, or it or this voter had no lease. Until then complaints may be stale.
    steady: u32,
    promised: Option<Time>,
    resigned: bool,
    out_of_reach: Vec<NodeId>,
}

#[derive(Debug)]
pub struct FailureDetector {
    timing: Timing,
    session: Session,
    /// When all leases from earlier sessions have run out.
    inherited: Time,
    members: BTreeMap<NodeId, Watched>,
    /// Machines that heartbeats since the last tick have shown to be sending or receiving bulk.
    hauling: BTreeSet<Machine>,
}

impl FailureDetector {
    pub fn new(timing: Timing, configuration: &Configuration, now: Time) -> Self {
        let members = configuration.view().nodes().map(|node| (node, Watched::default())).collect();
        let inherited = now + timing.promise();
        Self { timing, session: configuration.session(), inherited, members, hauling: BTreeSet::new() }
    }

    pub fn follow(&mut self, configuration: &Configuration, now: Time) {
        if self.session != configuration.session() {
            self.session = configuration.session();
            self.inherited = now + self.timing.promise();
        }
        self.members.retain(|&node, _| configuration.view().has(node));
        for node in configuration.view().nodes() {
            self.members.entry(node).or_default();
        }
    }

    /// Promises a lease to the sender, which must be a member and not condemned.
    pub fn handle_heartbeat(&mut self, heartbeat: &Heartbeat, configuration: &Configuration, now: Time) {
        let watched = self.members.get_mut(&heartbeat.from).expect("every member is watched");
        watched.promised = Some(now + self.timing.promise());
        watched.silence = watched.silence.min(heartbeat.deaf.saturating_sub(HEARTBEAT_TICKS + 1));
        watched.steady = if heartbeat.leased { watched.steady } else { 0 };
        watched.out_of_reach.clone_from(&heartbeat.out_of_reach);
        if !heartbeat.bulk_from.is_empty() {
            self.hauling.extend(&heartbeat.bulk_from);
            self.hauling.extend([configuration.job().machine_of_node(heartbeat.from)]);
        }
    }

    /// Bulk moves only on a connection that works both ways, so a machine at either end lives. If all its nodes
    /// are late, their heartbeats are queued behind that bulk. If only some are, the queue is no excuse.
    pub fn excuse_the_flooded(&mut self, configuration: &Configuration) {
        for machine in std::mem::take(&mut self.hauling) {
            let is_late = |node| self.members.get(&node).is_some_and(|watched| watched.silence > LATE_TICKS);
            if configuration.nodes_on(machine).all(is_late) {
                configuration.nodes_on(machine).for_each(|node| self.handle_busy(node));
            }
        }
    }

    /// It is not silent, but nor does it answer on its links, so complaints about it mean nothing.
    pub fn handle_busy(&mut self, node: NodeId) {
        self.members.entry(node).and_modify(|watched| (watched.silence, watched.steady) = (0, 0));
    }

    pub fn handle_resignation(&mut self, node: NodeId) {
        self.members.entry(node).and_modify(|watched| watched.resigned = true);
    }

    /// A voter without a lease may be the one that is cut off. It accuses nobody, and when it is back it
    /// leaves the others half a timeout to be heard.
    pub fn handle_tick(&mut self, leased: bool) {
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

    /// Whether nobody looks about to be dropped. A change of voters would put that off by a timeout.
    pub fn is_calm(&self) -> bool {
        let failing = LATE_TICKS + 1..2 * self.timing.silence_ticks();
        !self.members.values().any(|watched| failing.contains(&watched.silence))
    }

    pub fn report(&self, from: NodeId, configuration: &Configuration, now: Time) -> Report {
        let limit = self.timing.silence_ticks();
        let silent = self
            .members
            .iter()
            .filter(|&(&node, watched)| watched.silence > limit && configuration.is_in(node));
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
            session: self.session,
            silent: silent.map(|(&node, _)| node).collect(),
            expired: configuration.condemned().iter().copied().filter(has_expired).collect(),
            cut: complaints
                .filter(|&(node, peer)| is_steady(node) && is_steady(peer))
                .take(CONTROL_MESSAGE_ENTRIES)
                .collect(),
        }
    }
}
