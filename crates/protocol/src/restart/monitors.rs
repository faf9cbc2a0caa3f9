//! Which wardens exchange beats.
//!
//! Up to seven members, spread over the racks, are an incarnation's *monitors*. They grant the leases and choose the successor.
//! They and the members that are [watched](Incarnation::watched) are its *hubs*. A hub exchanges beats with every machine,
//! and no two others do, so the beats grow only as the machines do. In a job of up to seven machines, all are monitors.

use super::{Incarnation, Peer};
use crate::types::racks::Ring;
use std::collections::BTreeSet;

/// Three of them may be lost together, and with three racks none has more.
pub(super) const MAX_MONITORS: usize = 7;

/// The roles in one incarnation, which every warden derives from that alone.
#[derive(Default)]
pub struct Roles {
    members: BTreeSet<Peer>,
    /// In the order of their places. The first is the initiator.
    monitors: Vec<Peer>,
    hubs: Vec<Peer>,
}

impl Roles {
    /// Those of this incarnation.
    pub fn of(incarnation: &Incarnation) -> Self {
        let members = &incarnation.members;
        let places = Ring::new(members.iter().map(|member| member.rack)).quorum(MAX_MONITORS);
        let monitors = Vec::from_iter(places.into_iter().map(|place| members[place]));
        let watched = incarnation.watched.iter().filter(|it| !monitors.contains(it));
        let hubs = monitors.iter().chain(watched).copied().collect();
        Self { members: members.iter().copied().collect(), monitors, hubs }
    }

    /// The monitors.
    pub fn monitors(&self) -> &[Peer] {
        &self.monitors
    }

    /// Whether something holds for most of the monitors.
    pub fn is_quorum(&self, holds: impl Fn(Peer) -> bool) -> bool {
        2 * self.monitors.iter().filter(|&&monitor| holds(monitor)).count() > self.monitors.len()
    }

    pub(super) fn is_member(&self, peer: Peer) -> bool {
        self.members.contains(&peer)
    }

    pub(super) fn is_monitor(&self, peer: Peer) -> bool {
        self.monitors.contains(&peer)
    }

    /// A warden that knows of no incarnation takes the first machines for the hubs.
    pub(super) fn is_hub(&self, peer: Peer) -> bool {
        self.hubs.contains(&peer) || self.members.is_empty() && usize::from(peer.machine) < MAX_MONITORS
    }

    /// Whether two wardens exchange beats.
    pub(super) fn are_linked(&self, one: Peer, other: Peer) -> bool {
        self.is_hub(one) || self.is_hub(other)
    }

    /// The other members from which a warden expects beats.
    pub(super) fn linked_members(&self, me: Peer) -> impl Iterator<Item = Peer> {
        let (all, few) = if self.is_hub(me) { (Some(&self.members), None) } else { (None, Some(&self.hubs)) };
        all.into_iter().flatten().chain(few.into_iter().flatten()).copied().filter(move |&peer| peer != me)
    }

    /// The machines to which a warden beats, of so many in the host list. A hub's include those that have left, and may come back.
    pub(super) fn linked_machines(&self, me: Peer, machines: u16) -> impl Iterator<Item = u16> {
        let listed = match (self.is_hub(me), self.members.is_empty()) {
            (true, _) => machines,
            (false, true) => machines.min(MAX_MONITORS as u16),
            (false, false) => 0,
        };
        let others = self.linked_members(me).map(|peer| peer.machine).filter(move |&it| it >= listed);
        (0..listed).chain(others).filter(move |&machine| machine != me.machine)
    }
}
