//! Links: reliable, ordered, exactly-once messages between members, over packets that are none of these.
//!
//! Each direction of a link is a stream of messages, cut into numbered segments. All that waits for
//! one peer leaves in one packet; a large backlog leaves in bulk packets, in the same sequence.
//! Acknowledgements ride on other packets, unless loss has been seen lately (see `rtt_estimator`). While the
//! way to a machine is stalled, packets go round by another (see `paths`).
//!
//! Why it is safe: a link joins two *incarnations*, which every packet names, and its sequence
//! numbers never wrap. So a late or repeated packet is always known for what it is.

mod framing;
mod packet;
mod paths;
mod receiver;
mod rtt_estimator;
mod sender;
mod signal;
#[cfg(test)]
mod tests;
mod trials;
mod window;

pub use signal::Signal;

use crate::types::job::Job;
use crate::{Machine, NodeId, Slot, Time};
use packet::{Flags, HEADER_ROOM, Packet};
use paths::{Paths, Step};
use receiver::Receiver;
use rtt_estimator::RttEstimator;
use sender::{Outgoing, Sender};
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;
use tracing::{debug, info};

/// The size of the largest bulk packet. It holds a whole block's changes, so those are not cut and joined again.
pub const LARGEST_PACKET: usize = 320 << 10;

/// After a change of members, so many packets to each peer ask to be acknowledged at once. A peer that has not heard
/// of the change drops them, and this finds that out quickly.
const ASKS_PER_CHANGE: usize = 2;

/// A packet to send. It may be lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// Where to. Never the sender's own slot.
    pub to: Slot,
    /// The packet. One that is larger than the node's packet limit is *bulk*, and goes by TCP instead of UDP.
    pub bytes: Vec<u8>,
}

/// Why a packet was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the packet is not a link's")]
    Malformed,
    #[error("the packet is for an earlier node in this slot")]
    NotForMe,
    #[error("{0:?} is not a member, as far as this node knows")]
    Stranger(NodeId),
}

/// Bytes that links have sent beyond one copy of each message: headers, acknowledgements and retransmissions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Overhead {
    pub header_bytes: u64,
    pub resent_bytes: u64,
    pub resent_packets: u64,
    pub bare_acks: u64,
    /// Detours begun so far.
    pub detours: u64,
}

#[derive(Debug)]
struct Link {
    peer: NodeId,
    sender: Sender,
    receiver: Receiver,
    /// Whether it is in the queue of links that may have something to send.
    ready: bool,
    /// The time of its entry in the heap of timers. Entries with other times are stale.
    alarm: Option<Time>,
    /// It is stuck, and its [`trials`] have begun.
    is_suspect: bool,
}

/// One node's links to all other members.
#[derive(Debug, getset::CopyGetters)]
pub struct Links {
    me: NodeId,
    job: Job,
    room: usize,
    by_slot: Vec<Option<Link>>,
    ready: VecDeque<Slot>,
    /// The peers that have been sent a notice since their last packet came.
    notified: BTreeSet<Slot>,
    alarms: BinaryHeap<Reverse<(Time, Slot)>>,
    rtt: RttEstimator,
    paths: Paths,
    /// Pings, pongs and relayed packets that are ready to leave. Each answers an input, and all leave with the next
    /// poll.
    signals: VecDeque<Transmit>,
    #[getset(get_copy = "pub")]
    overhead: Overhead,
}

impl Links {
    /// No links yet. Packets other than bulk will have at most `packet_limit` bytes.
    pub fn new(me: NodeId, job: &Job, packet_limit: usize) -> Self {
        assert!(packet_limit > HEADER_ROOM, "a packet must have room for more than its header");
        Self {
            me,
            job: job.clone(),
            room: packet_limit.min(LARGEST_PACKET) - HEADER_ROOM,
            by_slot: (0..job.slots()).map(|_| None).collect(),
            ready: VecDeque::new(),
            notified: BTreeSet::new(),
            alarms: BinaryHeap::new(),
            rtt: RttEstimator::new(job),
            paths: Paths::new(job.slot_of(me), job),
            signals: VecDeque::new(),
            overhead: Overhead::default(),
        }
    }

    /// Keeps or opens a link to each of `members`, and forgets all others with whatever they still held.
    pub fn set_members(&mut self, members: impl Iterator<Item = NodeId>) {
        let peers: BTreeSet<NodeId> = members.filter(|&member| member != self.me).collect();
        for link in &mut self.by_slot {
            if let Some(link) = link.take_if(|link| !peers.contains(&link.peer)) {
                debug!(
                    peer = link.peer.0,
                    drained = link.sender.is_drained(),
                    "closing the link to a dropped node"
                );
            }
        }
        self.notified.clear();
        self.rtt.ask_for(ASKS_PER_CHANGE * peers.len());
        for peer in peers {
            self.by_slot[self.job.slot_of(peer).index()].get_or_insert_with(|| Link {
                peer,
                sender: Sender::default(),
                receiver: Receiver::default(),
                ready: false,
                alarm: None,
                is_suspect: false,
            });
        }
    }

    /// Forgets the link to a peer that has left.
    pub fn close(&mut self, slot: Slot) {
        self.by_slot[slot.index()] = None;
    }

    /// Queues a message, of any size. One for a node that is not a member is dropped. Tells how many of its bytes will travel.
    pub fn send(&mut self, to: NodeId, message: &[u8]) -> usize {
        self.wake(self.job.slot_of(to));
        self.push(to, message)
    }

    /// The same for a notice, which is answered at once. While many peers owe such answers, a second notice for one of them
    /// waits for that peer's next packet, as in Nagle's algorithm. Otherwise a round sends a packet for each copy of each page.
    pub fn send_notice(&mut self, to: NodeId, message: &[u8]) -> usize {
        if self.notified.insert(self.job.slot_of(to)) || self.notified.len() <= self.job.limits.notified_peers
        {
            self.wake(self.job.slot_of(to));
        }
        self.push(to, message)
    }

    /// The same for a message that waits for a packet to ride on, but no longer than until `due`.
    pub fn send_by(&mut self, to: NodeId, message: &[u8], due: Time) -> usize {
        let slot = self.job.slot_of(to);
        self.wake(slot);
        let link = self.by_slot[slot.index()].as_mut().filter(|link| link.peer == to);
        link.map_or(0, |link| link.sender.push_patiently(message, self.room, due))
    }

    fn push(&mut self, to: NodeId, message: &[u8]) -> usize {
        let link = self.by_slot[self.job.slot_of(to).index()].as_mut().filter(|link| link.peer == to);
        link.map_or(0, |link| link.sender.push(message))
    }

    /// Takes in a packet, and delivers each message that it completes.
    pub fn handle_packet(
        &mut self,
        from: Slot,
        bytes: &[u8],
        now: Time,
        deliver: impl FnMut(NodeId, &[u8]),
    ) -> Result<(), Refusal> {
        let (from, relay, bytes) = match Signal::decode(bytes) {
            Some(Signal::Detour { from: origin, .. }) if !self.is_peer(from) || !self.is_peer(origin) => {
                return Ok(());
            }
            Some(Signal::Detour { from: origin, to, .. }) if to != self.job.slot_of(self.me) => {
                self.forward(from, origin, to, bytes);
                return Ok(());
            }
            Some(Signal::Detour { from: origin, packet, .. }) => (origin, Some(from), packet),
            _ => (from, None, bytes),
        };
        match (Signal::decode(bytes), relay) {
            (None, _) => return self.handle_link_packet(from, relay, bytes, now, deliver),
            (Some(Signal::Detour { .. }), _) => return Err(Refusal::Malformed),
            (Some(Signal::Stuck), _) if self.is_peer(from) => self.try_others(from),
            (Some(Signal::Stuck), _) => {}
            (Some(Signal::Ping(sent)), _) => self.signal(from, relay, Signal::Pong(sent)),
            (Some(Signal::Pong(sent)), None) => self.paths.handle_pong(from, now - sent, &mut self.rtt),
            (Some(Signal::Pong(sent)), Some(relay)) => {
                if self.paths.handle_scout(from, relay, sent) {
                    self.begin_detour(self.job.machine_of(from), now);
                }
            }
        }
        Ok(())
    }

    fn is_peer(&self, slot: Slot) -> bool {
        self.by_slot.get(slot.index()).is_some_and(Option::is_some)
    }

    /// A relayed packet is passed on at most once, so it cannot go round in a loop.
    fn forward(&mut self, from: Slot, origin: Slot, to: Slot, detour: &[u8]) {
        if from == origin && self.is_peer(to) {
            self.overhead.resent_bytes += detour.len() as u64;
            self.signals.push_back(Transmit { to, bytes: detour.to_vec() });
        }
    }

    fn signal(&mut self, to: Slot, relay: Option<Slot>, signal: Signal) {
        let bytes = signal.encode();
        if let Some(relay) = relay {
            return self.detour(to, relay, &bytes);
        }
        self.overhead.header_bytes += bytes.len() as u64;
        self.signals.push_back(Transmit { to, bytes });
    }

    fn detour(&mut self, to: Slot, relay: Slot, packet: &[u8]) {
        let bytes = Signal::Detour { from: self.job.slot_of(self.me), to, packet }.encode();
        self.overhead.resent_bytes += bytes.len() as u64;
        self.signals.push_back(Transmit { to: relay, bytes });
    }

    fn begin_detour(&mut self, machine: Machine, now: Time) {
        info!(machine = machine.0, "a path has stalled, so packets also go by way of a third machine");
        self.overhead.detours += 1;
        for slot in self.job.slots_on(machine).map(Slot) {
            self.by_slot[slot.index()].iter_mut().for_each(|link| link.sender.resend_small(now));
            self.wake(slot);
        }
    }

    fn handle_link_packet(
        &mut self,
        from: Slot,
        relay: Option<Slot>,
        bytes: &[u8],
        now: Time,
        mut deliver: impl FnMut(NodeId, &[u8]),
    ) -> Result<(), Refusal> {
        let packet = Packet::decode(bytes).ok_or(Refusal::Malformed)?;
        let peer = self.job.node_in(from, packet.generations.0);
        let link = self.by_slot[from.index()].as_mut().filter(|link| link.peer == peer);
        let link = link.ok_or(Refusal::Stranger(peer))?;
        if packet.generations.1 != self.job.generation_of(self.me) {
            return Err(Refusal::NotForMe);
        }
        let is_new = packet.segment.is_some_and(|(sequence, _)| link.receiver.lacks(sequence));
        let acknowledged = link.sender.handle_ack(packet.ack, packet.flags, now, &mut self.rtt);
        let mut is_trial = false;
        link.receiver.handle_packet(&packet, now, &mut self.rtt, |message| match trials::kind_of(message) {
            trials::Kind::Trial => is_trial = true,
            trials::Kind::Echo => {}
            trials::Kind::Other => deliver(peer, message),
        });
        if is_trial {
            self.echo(peer);
        }
        self.notified.remove(&from);
        self.wake(from);
        match (relay, acknowledged) {
            (None, Some(sent)) => self.paths.handle_acknowledged(from, sent, &self.rtt),
            (Some(relay), _) if is_new && self.paths.handle_overtaken(from, relay, now) => {
                self.begin_detour(self.job.machine_of(from), now)
            }
            _ => {}
        }
        Ok(())
    }

    /// When to call [`Self::handle_timeout`], once [`Self::poll_transmit`] has nothing more.
    pub fn poll_timeout(&self) -> Option<Time> {
        Time::earlier(self.alarms.peek().map(|&Reverse((at, _))| at), self.paths.poll_timeout())
    }

    pub fn handle_timeout(&mut self, now: Time) {
        while let Some(&Reverse((at, slot))) = self.alarms.peek().filter(|alarm| alarm.0.0 <= now) {
            self.alarms.pop();
            if let Some(link) = self.by_slot[slot.index()].as_mut().filter(|link| link.alarm == Some(at)) {
                link.alarm = None;
                link.sender.handle_timeout(now, &self.rtt);
                self.suspect(slot);
                self.wake(slot);
            }
        }
        let is_peer = |slot: Slot| self.by_slot[slot.index()].is_some();
        for Step { ping, scout } in self.paths.handle_timeout(now, &self.rtt, is_peer) {
            self.signal(ping, None, Signal::Ping(now));
            if scout.is_some() {
                self.signal(ping, scout, Signal::Ping(now));
            }
        }
    }

    pub fn poll_transmit(&mut self, now: Time) -> Option<Transmit> {
        if let Some(signal) = self.signals.pop_front() {
            return Some(signal);
        }
        while let Some(&to) = self.ready.front() {
            if let Some(bytes) = self.next_packet(to, now) {
                return Some(Transmit { to, bytes });
            }
            self.ready.pop_front();
            self.rest(to);
        }
        None
    }

    fn next_packet(&mut self, to: Slot, now: Time) -> Option<Vec<u8>> {
        let link = self.by_slot[to.index()].as_mut()?;
        let ack_is_due = link.receiver.poll_timeout().is_some_and(|at| at <= now);
        if ack_is_due || self.rtt.hurried {
            link.sender.stop_waiting();
        }
        let bare = || ack_is_due.then_some(Outgoing { flags: Flags::default(), segment: None });
        let Outgoing { flags, segment } = link.sender.poll(self.room, now, &mut self.rtt).or_else(bare)?;
        let (ack, owed) = link.receiver.take_ack();
        let generations = (self.job.generation_of(self.me), self.job.generation_of(link.peer));
        let bytes = Packet { flags: flags | owed, generations, ack, segment }.encode();

        let carried = segment.map_or(0, |(_, bytes)| bytes.len());
        self.overhead.header_bytes += (bytes.len() - carried) as u64;
        self.overhead.bare_acks += u64::from(segment.is_none());
        if flags.contains(Flags::RESENT) {
            debug!(to = to.0, bytes = carried, unanswered = ?link.sender.unanswered(), "sending a segment again");
            self.overhead.resent_packets += 1;
            self.overhead.resent_bytes += carried as u64;
        }
        if carried > 0 {
            self.paths.handle_sent(to, now, &self.rtt);
        }
        if let Some(relay) = self.paths.relay(to)
            && carried <= self.room
        {
            self.detour(to, relay, &bytes);
        }
        Some(bytes)
    }

    fn wake(&mut self, slot: Slot) {
        if let Some(link) = self.by_slot[slot.index()].as_mut().filter(|link| !link.ready) {
            link.ready = true;
            self.ready.push_back(slot);
        }
    }

    /// A link's timer is only ever made earlier. It may fire for nothing, but a busy link then touches the heap only
    /// a few times a second.
    fn rest(&mut self, slot: Slot) {
        let Some(link) = &mut self.by_slot[slot.index()] else { return };
        link.ready = false;
        let due = Time::earlier(link.sender.poll_timeout(), link.receiver.poll_timeout());
        if let Some(due) = due.filter(|&due| link.alarm.is_none_or(|alarm| due < alarm)) {
            link.alarm = Some(due);
            self.alarms.push(Reverse((due, slot)));
        }
    }

    /// From now on, acknowledges everything at once and asks the same of others.
    pub fn hurry(&mut self, now: Time) {
        self.rtt.hurried = true;
        for slot in (0..self.job.slots()).map(Slot) {
            if let Some(link) = &mut self.by_slot[slot.index()] {
                link.receiver.hurry(now);
                self.wake(slot);
            }
        }
    }

    /// How long a round trip has lately taken.
    pub fn round_trip(&self) -> Duration {
        self.rtt.round_trip()
    }

    /// The least that one has taken, or zero before the first.
    pub fn shortest_trip(&self) -> Duration {
        self.rtt.shortest_trip.unwrap_or_default()
    }

    /// Whether every message has been acknowledged.
    pub fn are_drained(&self) -> bool {
        self.undrained().next().is_none()
    }

    /// The peers that have yet to acknowledge some.
    pub fn undrained(&self) -> impl Iterator<Item = NodeId> {
        self.by_slot.iter().flatten().filter(|link| !link.sender.is_drained()).map(|link| link.peer)
    }

    /// Whether any message has passed between this node and the one in a slot.
    pub fn is_used(&self, slot: Slot) -> bool {
        self.by_slot[slot.index()]
            .as_ref()
            .is_some_and(|link| link.sender.is_used() || link.receiver.is_used())
    }

    /// The peers that have left retries unanswered, or been reached only by a detour, for longer than `patience`.
    pub fn out_of_reach(&self, patience: Duration) -> impl Iterator<Item = NodeId> {
        let unanswered =
            |link: &Link| link.sender.unanswered().max(self.paths.detoured(self.job.slot_of(link.peer)));
        self.by_slot.iter().flatten().filter(move |link| unanswered(link) > patience).map(|link| link.peer)
    }
}
