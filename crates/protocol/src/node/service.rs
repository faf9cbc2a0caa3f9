//! A member's engine on its links: messages are encoded here, and the engine's tick is timed.

use super::Traffic;
use super::engine::{Engine, TICK};
use crate::transport::{Links, Refusal};
use crate::types::view::{Member, View};
use crate::wire::{Message, ToPageUser};
use crate::{Epoch, NodeId, Slot, Time};
use lockclock_memory::Stamp;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The encoding buffer is kept for the next message, unless it has grown beyond this.
const KEPT_BUFFER: usize = 1 << 20;
/// A recall is put off for about as long as two moves of its page take, within these bounds.
const TRIPS_PER_RECALL: u32 = 20;
const SHORTEST_DELAY: Duration = Duration::from_millis(2);
const LONGEST_DELAY: Duration = Duration::from_millis(100);
/// A token lingers for one part in so many of a round trip, up to a limit.
const LINGERS_PER_TRIP: u32 = 4;
const LONGEST_LINGER: Duration = Duration::from_millis(5);

/// When messages that have found no company leave. These are the same times for all links, so that the node is woken once.
fn beat_after(now: Time, ticks: u64) -> Time {
    let beat = TICK.as_micros() as u64;
    Time((now.0 / beat + ticks) * beat)
}

pub struct Service {
    pub me: NodeId,
    pub epoch: Epoch,
    pub members: Vec<Member>,
    pub engine: Engine,
    pub links: Links,
    tick_at: Option<Time>,
    recalls_at: Option<Time>,
    lingers_until: Option<Time>,
    buffer: Vec<u8>,
    /// The Lamport time, the reading of the program's clock and the version of the counts of news that each member has last been sent.
    told: FxHashMap<NodeId, (Stamp, u64, u64)>,
}

impl Service {
    pub fn new(me: NodeId, engine: Engine, mut links: Links, view: &View) -> Self {
        links.set_members(view.nodes());
        let (epoch, members) = (view.epoch, view.members.clone());
        Self {
            me,
            epoch,
            members,
            engine,
            links,
            tick_at: None,
            recalls_at: None,
            lingers_until: None,
            buffer: Vec::new(),
            told: FxHashMap::default(),
        }
    }

    /// Gives the members of the epoch before.
    pub fn handle_view(&mut self, view: &View) -> Vec<Member> {
        self.epoch = view.epoch;
        self.links.set_members(view.nodes());
        self.told.retain(|&node, _| view.has(node));
        self.engine.note_unacknowledged(self.links.undrained().collect());
        self.engine.handle_view(view.clone());
        std::mem::replace(&mut self.members, view.members.clone())
    }

    /// Gives the packet's sender, if one of its messages cannot be read.
    pub fn handle_packet(&mut self, from: Slot, bytes: &[u8], now: Time) -> Result<Option<NodeId>, Refusal> {
        let mut unreadable = None;
        self.links.handle_packet(from, bytes, now, |peer, bytes| match postcard::from_bytes(bytes) {
            Ok(message) if unreadable.is_none() => self.engine.handle_message(peer, message),
            _ => unreadable = Some(peer),
        })?;
        Ok(unreadable)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        [self.tick_at, self.recalls_at, self.lingers_until]
            .into_iter()
            .fold(self.links.poll_timeout(), Time::earlier)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.links.handle_timeout(now);
        if self.tick_at.take_if(|at| *at <= now).is_some() {
            self.engine.handle_tick();
        }
        if self.recalls_at.take_if(|at| *at <= now).is_some() {
            self.engine.take_up_recalls();
        }
        if self.lingers_until.take_if(|at| *at <= now).is_some() {
            self.engine.end_lingering();
        }
    }

    /// Puts the engine's messages into their links, and times its next tick.
    pub fn flush(&mut self, traffic: &mut Traffic, now: Time) {
        let (time, reading) = (self.engine.time(), self.engine.latest_reading());
        let (outbox, news) = self.engine.outbox_and_news();
        for (to, message) in outbox.iter() {
            let is_notice = matches!(message, Message::PageUser(_, ToPageUser::WriteNotice { .. }));
            let due = message.patience().map(|ticks| beat_after(now, ticks));
            let mut put = |message: &Message| {
                self.buffer.clear();
                lockclock_memory::encode_into(message, &mut self.buffer);
                match (is_notice, due) {
                    (true, _) => self.links.send_notice(*to, &self.buffer),
                    (_, Some(due)) => self.links.send_by(*to, &self.buffer, due),
                    _ => self.links.send(*to, &self.buffer),
                }
            };
            let (last_time, last_reading, last_news) =
                self.told.insert(*to, (time, reading, news.version())).unwrap_or_default();
            let mut ahead = if last_time < time { put(&Message::Time(time)) } else { 0 };
            ahead += if last_reading < reading { put(&Message::Reading(reading)) } else { 0 };
            for (node, count) in news.since(last_news) {
                ahead += put(&Message::News(node, count));
            }
            traffic.count_message(message.purpose(), ahead + put(message));
        }
        self.engine.outbox().clear();
        if self.buffer.capacity() > KEPT_BUFFER {
            self.buffer = Vec::new();
        }
        if self.tick_at.is_none() && self.engine.wants_tick() {
            self.tick_at = Some(now + TICK);
        }
        let delay = || (self.links.round_trip() * TRIPS_PER_RECALL).clamp(SHORTEST_DELAY, LONGEST_DELAY);
        self.recalls_at =
            self.engine.has_put_off_recalls().then(|| self.recalls_at.unwrap_or_else(|| now + delay()));
        let linger = || now + (self.links.shortest_trip() / LINGERS_PER_TRIP).min(LONGEST_LINGER);
        self.lingers_until =
            self.engine.has_lingering_tokens().then(|| self.lingers_until.unwrap_or_else(linger));
    }
}
