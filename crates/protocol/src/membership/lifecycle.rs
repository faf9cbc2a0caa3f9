//! One process's way through a job: a joiner, then a member, and at last gone.

use super::configuration::Configuration;
use super::control_message::ControlMessage;
use super::joiner::{Entry, Joiner};
use super::local_member::LocalMember;
use super::step::Step;
use crate::transport::{Links, Transmit};
use crate::types::job::{Ending, Job};
use crate::{Epoch, NodeId, ShardId, Slot, Time};
use std::collections::VecDeque;
use std::time::Duration;
use tracing::{debug, info, warn};

/// What the rest of the node must act on. New views are read from the configuration.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Turn {
    /// It is a member now.
    Entered(NodeId),
    /// It will never be one.
    Refused(String),
    /// The job goes on without it.
    Expelled,
    /// It has reached no majority for too long.
    Stranded(String),
    /// The node in this slot has left, because the job is over.
    Farewell(Slot, Ending),
}

enum Stage {
    Joiner(Joiner),
    LocalMember(Box<LocalMember>),
    Gone,
}

pub struct Membership {
    step: Step,
    stage: Stage,
    transmits: VecDeque<Transmit>,
    turns: VecDeque<Turn>,
    /// Whether the job is known to have ended.
    is_over: bool,
}

impl Membership {
    pub fn new(slot: Slot, job: &Job, boot: u64, now: Time) -> Self {
        let step = Step::new(slot, job, now);
        let stage = Stage::Joiner(Joiner::new(boot, &step));
        Self { step, stage, transmits: VecDeque::new(), turns: VecDeque::new(), is_over: false }
    }

    /// Keeps a new node out of a job that has formed without it.
    pub fn only_found(&mut self) {
        if let Stage::Joiner(joiner) = &mut self.stage {
            joiner.only_founds = true;
        }
    }

    pub fn configuration(&self) -> &Configuration {
        &self.step.configuration
    }

    fn local_member(&self) -> Option<&LocalMember> {
        if let Stage::LocalMember(local_member) = &self.stage { Some(local_member) } else { None }
    }

    /// Whether this node holds a lease, so that no view without it can exist yet.
    pub fn is_leased(&self, now: Time) -> bool {
        planted::bug!(LeaseIgnored => return self.local_member().is_some());
        self.local_member().is_some_and(|local_member| local_member.is_leased(now))
    }

    /// Whether a majority of the voters has answered this node lately.
    pub fn is_in_touch(&self) -> bool {
        self.local_member().is_some_and(LocalMember::is_in_touch)
    }

    /// Whether it is a member, or has heard from one.
    pub fn has_seen_job(&self) -> bool {
        self.local_member().is_some() || matches!(&self.stage, Stage::Joiner(joiner) if joiner.has_seen_job())
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// The voter that last claimed to lead.
    pub fn leader(&self) -> Option<NodeId> {
        self.local_member()?.leader()
    }

    pub fn heartbeat_interval(&self) -> Duration {
        self.step.timing.heartbeat
    }

    /// Control messages that tell the other voters that this node is busy.
    pub fn excuses(&self) -> impl Iterator<Item = Transmit> {
        let me = self.local_member().map(LocalMember::id);
        let others = self.step.configuration.voters().iter().filter(move |&&voter| Some(voter) != me);
        others.filter_map(move |&voter| Some(self.packet_for(voter, &ControlMessage::Busy(me?))))
    }

    fn packet_for(&self, node: NodeId, message: &ControlMessage) -> Transmit {
        Transmit { to: self.step.configuration.job().slot_of(node), bytes: message.encode() }
    }

    /// Returns whether the packet made sense.
    pub fn handle_packet(&mut self, from: Slot, packet: &[u8], now: Time) -> bool {
        let Some(message) = ControlMessage::decode(packet) else { return false };
        self.step.now = now;
        self.handle_message(from, message);
        self.finish_step();
        true
    }

    /// A link's packet came from `node`, which is not in the view. If that node has been removed, it is told so.
    pub fn handle_stranger(&mut self, node: NodeId) {
        if self.step.configuration.is_out(node) {
            debug!(node = node.0, "telling a dropped node that it is out");
            self.transmits.push_back(self.packet_for(node, &ControlMessage::Out(node)));
        }
    }

    /// A link has taken a bulk packet from this slot.
    pub fn handle_bulk(&mut self, from: Slot) {
        let [sender, mine] =
            [from, self.step.slot].map(|slot| self.step.configuration.job().machine_of(slot));
        if sender != mine {
            self.step.bulk_from.insert(sender);
        }
    }

    /// This node's copy of `shard` became whole in `epoch`.
    pub fn handle_filled(&mut self, shard: ShardId, epoch: Epoch) {
        self.step.filled.insert((epoch, shard));
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        match &self.stage {
            Stage::Joiner(joiner) => Some(joiner.poll_timeout()),
            Stage::LocalMember(local_member) => Some(local_member.poll_timeout()),
            Stage::Gone => None,
        }
    }

    /// `links` are asked which peers do not answer.
    pub fn handle_timeout(&mut self, links: Option<&Links>, now: Time) {
        self.step.now = now;
        match &mut self.stage {
            Stage::Joiner(joiner) => {
                let entry = joiner.handle_timeout(&mut self.step);
                self.enter(entry);
            }
            Stage::LocalMember(member) if member.poll_timeout() <= now => {
                member.handle_timeout(links, &mut self.step);
                if let Some(reason) = member.why_stranded(&self.step) {
                    self.end(Turn::Stranded(reason));
                }
            }
            _ => return,
        }
        self.finish_step();
    }

    /// Notes that the job is over.
    pub fn note_end(&mut self) {
        self.is_over = true;
    }

    /// Stops taking part.
    pub fn leave(&mut self) {
        self.stage = Stage::Gone;
    }

    /// Tells the others that the job is over and this node gone. In a large job only those that it has dealt with can be waiting for it.
    pub fn say_farewell(&mut self, ending: Ending, is_acquaintance: impl Fn(Slot) -> bool) {
        let (bytes, configuration) = (ControlMessage::Farewell(ending).encode(), &self.step.configuration);
        let is_small = configuration.view().members.len() <= configuration.job().limits.acquainted_nodes;
        let slots = configuration.view().members.iter().map(|member| member.slot);
        let others = slots.filter(|&slot| slot != self.step.slot && (is_small || is_acquaintance(slot)));
        self.transmits.extend(others.map(|to| Transmit { to, bytes: bytes.clone() }));
    }

    pub fn has_transmit(&self) -> bool {
        !self.transmits.is_empty()
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }

    pub fn poll_turn(&mut self) -> Option<Turn> {
        self.turns.pop_front()
    }

    fn handle_message(&mut self, from: Slot, message: ControlMessage) {
        match (&mut self.stage, message) {
            (Stage::Joiner(joiner), message) => {
                let entry = joiner.handle_message(from, message, &mut self.step);
                self.enter(entry);
            }
            (Stage::LocalMember(member), ControlMessage::Out(node)) if node == member.id() => {
                self.resign(node)
            }
            (Stage::LocalMember(_), ControlMessage::Farewell(ending)) => {
                self.turns.push_back(Turn::Farewell(from, ending))
            }
            // It may belong to the next job on the same ports, and would take this one for its own.
            (Stage::LocalMember(member), ControlMessage::JoinRequest(request))
                if self.is_over && !member.is_founder(&request) => {}
            (Stage::LocalMember(member), message) => member.handle_message(from, message, &mut self.step),
            (Stage::Gone, _) => {}
        }
    }

    fn enter(&mut self, entry: Option<Entry>) {
        match entry {
            Some(Entry::Member(id, formation)) => {
                info!(id = id.0, "became a member");
                self.stage = Stage::LocalMember(Box::new(LocalMember::new(id, formation, &self.step)));
                self.turns.push_back(Turn::Entered(id));
            }
            Some(Entry::Refused(reason)) => self.end(Turn::Refused(reason)),
            None => {}
        }
    }

    fn resign(&mut self, me: NodeId) {
        for voter in self.step.configuration.voters().to_vec() {
            self.step.send(voter, ControlMessage::Resigned(me));
        }
        self.end(Turn::Expelled);
    }

    fn end(&mut self, turn: Turn) {
        warn!(why = ?turn, "out of the job");
        self.stage = Stage::Gone;
        self.turns.push_back(turn);
    }

    fn finish_step(&mut self) {
        loop {
            if let Some(me) = self.local_member().map(LocalMember::id)
                && self.step.configuration.is_out(me)
            {
                self.resign(me);
            }
            match self.step.outbox.pop_front() {
                Some((to, message)) if to == self.step.slot => self.handle_message(to, message),
                Some((to, message)) => self.transmits.push_back(Transmit { to, bytes: message.encode() }),
                None => return,
            }
        }
    }
}
