//! One node's part in one circle: counting arrivals, and in the end taking their writes home.

use super::takings::Takings;
use crate::context::Context;

use crate::page::cache::Cache;
use crate::registry::Meeting;
use crate::wire::{Charter, Message, RequestId, ToCircle, ToPageHome};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Changes, EncodedDiff};
use std::sync::Arc;

/// Ticks without a meeting, after which the circle adjourns. Whatever it waits for, the registry will know more.
const PATIENCE_TICKS: u8 = 5;

struct Peer {
    node: NodeId,
    /// The meetings at which it has had every arrival.
    complete: u32,
    /// It has said that all it brought is at home.
    homed: bool,
}

pub(super) struct Circle {
    pub charter: Charter,
    peers: Vec<Peer>,
    pub takings: Takings,
    /// Arrivals at the meeting after the `complete` ones.
    arrivals: usize,
    complete: u32,
    passed: u32,
    idle_ticks: u8,
    /// Once it has adjourned: the publications that are on their way.
    homing: Option<Vec<RequestId>>,
}

impl Circle {
    pub fn new(charter: Charter, me: NodeId) -> Self {
        let others = charter.nodes.iter().filter(|&&node| node != me);
        Self {
            peers: others.map(|&node| Peer { node, complete: 0, homed: false }).collect(),
            charter,
            takings: Takings::default(),
            arrivals: 0,
            complete: 0,
            passed: 0,
            idle_ticks: 0,
            homing: None,
        }
    }

    pub fn members_at(&self, node: NodeId) -> Vec<WorkerId> {
        self.charter.seats.iter().filter(|seat| seat.node == node).map(|seat| seat.worker).collect()
    }

    pub fn is_open(&self) -> bool {
        self.homing.is_none()
    }

    pub fn term_is_over(&self, cx: &Context) -> bool {
        self.passed == cx.job.limits.circle_meetings
    }

    /// Whether all that was ever brought is at home, and no peer has more to say.
    pub fn is_wound_up(&self) -> bool {
        self.homing.as_ref().is_some_and(Vec::is_empty) && self.peers.iter().all(|peer| peer.homed)
    }

    /// True when it has been idle for too long.
    pub fn handle_tick(&mut self) -> bool {
        self.idle_ticks = self.idle_ticks.saturating_add(1);
        self.idle_ticks > PATIENCE_TICKS
    }

    fn tell_peers(&self, message: &ToCircle, cx: &mut Context) {
        self.peers
            .iter()
            .for_each(|peer| cx.send(peer.node, Message::Circle(self.charter.id, message.clone())));
    }

    pub fn has_peer(&self, node: NodeId) -> bool {
        self.peers.iter().any(|peer| peer.node == node)
    }

    fn peer(&mut self, node: NodeId) -> &mut Peer {
        self.peers.iter_mut().find(|peer| peer.node == node).expect("only its nodes speak of a circle")
    }

    /// A member of this node arrives.
    pub fn arrive(&mut self, worker: WorkerId, changes: Changes, cache: &mut Cache, cx: &mut Context) {
        let changes = Arc::new(changes);
        self.tell_peers(&ToCircle::Arrived(changes.clone()), cx);
        self.count(&changes, Some(worker), cache, cx);
    }

    pub fn handle_arrived(&mut self, changes: &Changes, cache: &mut Cache, cx: &mut Context) {
        if self.is_open() {
            self.count(changes, None, cache, cx);
        }
    }

    fn count(&mut self, changes: &Changes, writer: Option<WorkerId>, cache: &mut Cache, cx: &mut Context) {
        self.takings.add(changes, writer, cache, cx);
        self.arrivals += 1;
        if self.arrivals == self.charter.seats.len() {
            (self.arrivals, self.complete) = (0, self.complete + 1);
            self.takings.complete_meeting(cache, cx);
            self.tell_peers(&ToCircle::Complete, cx);
        }
    }

    pub fn handle_complete(&mut self, from: NodeId) {
        self.peer(from).complete += 1;
    }

    pub fn handle_homed(&mut self, from: NodeId) {
        self.peer(from).homed = true;
    }

    /// Passes the next meeting, if every node has every arrival.
    pub fn pass(&mut self) -> bool {
        let everywhere = self.peers.iter().map(|peer| peer.complete).fold(self.complete, u32::min);
        planted::bug!(MeetingPassedAlone => let everywhere = self.complete);
        let passes = self.is_open() && everywhere > self.passed;
        if passes {
            (self.passed, self.idle_ticks) = (self.passed + 1, 0);
        }
        passes
    }

    /// The meeting that this node's members have not passed.
    pub fn next_meeting(&self) -> Meeting {
        Meeting {
            number: (self.charter.id, self.passed + 1),
            members: self.charter.seats.iter().map(|seat| seat.worker).collect(),
            complete: self.complete > self.passed,
        }
    }

    /// Nothing more will be heard from the peers, so what they brought is this node's to take home too.
    pub fn orphan(&mut self) {
        self.peers.clear();
        self.takings.adopt_foreign();
    }

    /// Meets no more, and publishes what this node's members wrote.
    pub fn adjourn(&mut self, cache: &mut Cache, cx: &mut Context) {
        if !self.term_is_over(cx) {
            self.tell_peers(&ToCircle::Adjourned, cx);
        }
        let publish = |(block, changes): (_, Changes)| {
            let request_id = cx.pending.new_id();
            cx.tell_page_home(block, ToPageHome::Publish(request_id, Arc::new(EncodedDiff::from(&changes))));
            request_id
        };
        self.homing = Some(self.takings.own(cache).into_iter().map(publish).collect());
        self.report_if_homed(cx);
    }

    pub fn awaits(&self, request_id: RequestId) -> bool {
        self.homing.as_ref().is_some_and(|homing| homing.contains(&request_id))
    }

    pub fn handle_published(&mut self, request_id: RequestId, cx: &mut Context) {
        self.homing.iter_mut().for_each(|homing| homing.retain(|&awaited| awaited != request_id));
        self.report_if_homed(cx);
    }

    fn report_if_homed(&self, cx: &mut Context) {
        if self.homing.as_ref().is_some_and(Vec::is_empty) {
            self.tell_peers(&ToCircle::Homed, cx);
        }
    }
}
