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
/// The longest that a release waits for others to go to the witness with, for every so many nodes. The more nodes share
/// the sections, the fewer each has in that time.
const WITNESS_DELAY: Duration = Duration::from_millis(1);
const NODES_PER_WITNESS_DELAY: usize = 64;
const MOST_WITNESS_DELAYS: usize = 4;

pub struct Service {
    pub me: NodeId,
    pub epoch: Epoch,
    pub members: Vec<Member>,
    pub engine: Engine,
    pub links: Links,
    tick_at: Option<Time>,
    recalls_at: Option<Time>,
    witness_at: Option<Time>,
    resume_at: Option<Time>,
    buffer: Vec<u8>,
    /// The Lamport time that each member has last been sent.
    told: FxHashMap<NodeId, Stamp>,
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
            witness_at: None,
            resume_at: None,
            buffer: Vec::new(),
            told: FxHashMap::default(),
        }
    }

    /// Gives the members of the epoch before.
    pub fn handle_view(&mut self, view: &View) -> Vec<Member> {
        self.epoch = view.epoch;
        self.links.set_members(view.nodes());
        self.told.retain(|&node, _| view.has(node));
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
        [self.tick_at, self.recalls_at, self.witness_at, self.resume_at]
            .into_iter()
            .fold(self.links.poll_timeout(), Time::earlier)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.links.handle_timeout(now);
        if self.tick_at.take_if(|at| *at <= now).is_some() {
            self.engine.handle_tick();
        }
        if self.resume_at.take().is_some() {
            self.engine.resume_publications();
        }
        if self.recalls_at.take_if(|at| *at <= now).is_some() {
            self.engine.take_up_recalls();
        }
    }

    /// Puts the engine's messages into their links, and times its next tick.
    pub fn flush(&mut self, traffic: &mut Traffic, now: Time) {
        let has_unsent = self.engine.add_riders(self.witness_at.is_some_and(|at| at <= now));
        let delays = (self.members.len() / NODES_PER_WITNESS_DELAY).clamp(1, MOST_WITNESS_DELAYS) as u32;
        self.witness_at = has_unsent.then(|| self.witness_at.unwrap_or(now + WITNESS_DELAY * delays));
        let time = self.engine.time();
        let outbox = self.engine.outbox();
        for (index, (to, message)) in outbox.iter().enumerate() {
            // A depth leaves with the message that follows it.
            let (_, leader) = &outbox[index + usize::from(matches!(message, Message::Depth(_)))];
            let is_notice = matches!(leader, Message::PageUser(_, ToPageUser::WriteNotice { .. }));
            let due = (!leader.is_prompt()).then(|| now + leader.patience());
            let mut put = |message: &Message| {
                self.buffer.clear();
                postcard::to_io(message, &mut self.buffer).expect("a message can be encoded");
                match due {
                    Some(due) => self.links.send_by(due, *to, &self.buffer),
                    None if is_notice => self.links.send_notice(*to, &self.buffer),
                    None => self.links.send(*to, &self.buffer),
                }
            };
            let is_behind = self.told.insert(*to, time).unwrap_or_default() < time;
            let ahead = if is_behind { put(&Message::Time(time)) } else { 0 };
            traffic.count_message(message.purpose(), ahead + put(message));
        }
        self.engine.outbox().clear();
        if self.buffer.capacity() > KEPT_BUFFER {
            self.buffer = Vec::new();
        }
        if self.tick_at.is_none() && self.engine.wants_tick() {
            self.tick_at = Some(now + TICK);
        }
        self.resume_at = self.engine.has_paused_publication().then_some(now);
        let delay = || (self.links.round_trip() * TRIPS_PER_RECALL).clamp(SHORTEST_DELAY, LONGEST_DELAY);
        self.recalls_at =
            self.engine.has_put_off_recalls().then(|| self.recalls_at.unwrap_or_else(|| now + delay()));
    }
}
