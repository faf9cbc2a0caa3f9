//! One process's way through a job: a joiner, then a member, and at last gone.

use super::configuration::Configuration;
use super::control_message::{ControlMessage, Outbox};
use super::joiner::{Entry, Joiner};
use super::local_member::{LocalMember, Step};
use super::timing::Timing;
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
    slot: Slot,
    timing: Timing,
    configuration: Configuration,
    stage: Stage,
    /// Control messages made in the current step, some of them for this node itself.
    outbox: Outbox,
    transmits: VecDeque<Transmit>,
    turns: VecDeque<Turn>,
}

impl Membership {
    pub fn new(slot: Slot, job: &Job, boot: u64, now: Time) -> Self {
        let timing = Timing::new(job.failure_timeout);
        let stage = Stage::Joiner(Joiner::new(slot, boot, job, timing, now));
        let (outbox, transmits, turns) = Default::default();
        Self { slot, timing, configuration: Configuration::new(job), stage, outbox, transmits, turns }
    }

    pub fn configuration(&self) -> &Configuration {
        &self.configuration
    }

    fn local_member(&self) -> Option<&LocalMember> {
        if let Stage::LocalMember(local_member) = &self.stage { Some(local_member) } else { None }
    }

    /// Whether this node holds a lease, so that no view without it can exist yet.
    pub fn is_leased(&self, now: Time) -> bool {
        planted::bug!(LeaseIgnored => return self.local_member().is_some());
        self.local_member().is_some_and(|local_member| local_member.is_leased(now))
    }

    /// The voter that last claimed to lead.
    pub fn leader(&self) -> Option<NodeId> {
        self.local_member()?.leader()
    }

    pub fn heartbeat_interval(&self) -> Duration {
        self.timing.heartbeat()
    }

    /// Control messages that tell the other voters that this node is busy.
    pub fn excuses(&self) -> impl Iterator<Item = Transmit> {
        let me = self.local_member().map(LocalMember::id);
        let others = self.configuration.voters().iter().filter(move |&&voter| Some(voter) != me);
        others.filter_map(move |&voter| {
            Some(Transmit {
                to: self.configuration.job().slot_of(voter),
                bytes: ControlMessage::Busy(me?).encode(),
            })
        })
    }

    /// Whether a packet is for [`Self::handle_packet`], rather than for a link.
    pub fn owns(packet: &[u8]) -> bool {
        ControlMessage::is_in(packet)
    }

    /// Returns whether the packet made sense.
    pub fn handle_packet(&mut self, from: Slot, packet: &[u8], now: Time) -> bool {
        let Some(control_message) = ControlMessage::decode(packet) else { return false };
        self.handle_control_message(from, control_message, now);
        self.finish_step(now);
        true
    }

    /// A link's packet came from `node`, which is not in the view. If that node has been removed, it is told so.
    pub fn handle_stranger(&mut self, node: NodeId) {
        if self.configuration.is_out(node) {
            debug!(node = node.0, "telling a dropped node that it is out");
            self.transmits.push_back(Transmit {
                to: self.configuration.job().slot_of(node),
                bytes: ControlMessage::Out(node).encode(),
            });
        }
    }

    /// A link has taken a bulk packet from this slot.
    pub fn handle_bulk(&mut self, from: Slot) {
        let [sender, mine] = [from, self.slot].map(|slot| self.configuration.job().machine_of(slot));
        if let Stage::LocalMember(local_member) = &mut self.stage
            && sender != mine
        {
            local_member.handle_bulk(sender);
        }
    }

    /// This node's copy of `shard` became whole in `epoch`.
    pub fn handle_filled(&mut self, shard: ShardId, epoch: Epoch) {
        if let Stage::LocalMember(local_member) = &mut self.stage {
            local_member.handle_filled(shard, epoch);
        }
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
        match &mut self.stage {
            Stage::Joiner(joiner) => {
                let entry = joiner.handle_timeout(&self.configuration, now, &mut self.outbox);
                self.enter(entry, now);
            }
            Stage::LocalMember(local_member) if local_member.poll_timeout() <= now => {
                let out_of_reach =
                    links.into_iter().flat_map(|links| links.out_of_reach(self.timing.reach()));
                local_member.handle_timeout(
                    out_of_reach,
                    &mut Step { configuration: &mut self.configuration, outbox: &mut self.outbox, now },
                );
                if let Some(reason) = local_member.why_stranded(&self.configuration) {
                    self.end(Turn::Stranded(reason));
                }
            }
            _ => return,
        }
        self.finish_step(now);
    }

    /// Stops taking part. With an `ending`, it tells the others that the job is over and this node gone.
    pub fn leave(&mut self, ending: Option<Ending>) {
        self.stage = Stage::Gone;
        if let Some(bytes) = ending.map(|ending| ControlMessage::Farewell(ending).encode()) {
            let others = self.configuration.view().members.iter().filter(|member| member.slot != self.slot);
            self.transmits.extend(others.map(|member| Transmit { to: member.slot, bytes: bytes.clone() }));
        }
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

    fn handle_control_message(&mut self, from: Slot, control_message: ControlMessage, now: Time) {
        match (&mut self.stage, control_message) {
            (Stage::Joiner(joiner), control_message) => {
                let entry = joiner.handle_control_message(
                    from,
                    control_message,
                    &mut self.configuration,
                    now,
                    &mut self.outbox,
                );
                self.enter(entry, now);
            }
            (Stage::LocalMember(local_member), ControlMessage::Out(node)) if node == local_member.id() => {
                self.resign(node)
            }
            (Stage::LocalMember(_), ControlMessage::Farewell(ending)) => {
                self.turns.push_back(Turn::Farewell(from, ending))
            }
            (Stage::LocalMember(local_member), control_message) => {
                local_member.handle_control_message(
                    from,
                    control_message,
                    &mut Step { configuration: &mut self.configuration, outbox: &mut self.outbox, now },
                );
            }
            (Stage::Gone, _) => {}
        }
    }

    fn enter(&mut self, entry: Option<Entry>, now: Time) {
        match entry {
            Some(Entry::Member(id, formation)) => {
                info!(id = id.0, "became a member");
                self.stage = Stage::LocalMember(Box::new(LocalMember::new(
                    id,
                    formation,
                    self.timing,
                    &self.configuration,
                    now,
                )));
                self.turns.push_back(Turn::Entered(id));
            }
            Some(Entry::Refused(reason)) => self.end(Turn::Refused(reason)),
            None => {}
        }
    }

    fn resign(&mut self, me: NodeId) {
        let voters = self.configuration.voters().iter().map(|&voter| self.configuration.job().slot_of(voter));
        self.outbox.extend(voters.map(|slot| (slot, ControlMessage::Resigned(me))));
        self.end(Turn::Expelled);
    }

    fn end(&mut self, turn: Turn) {
        warn!(why = ?turn, "out of the job");
        self.stage = Stage::Gone;
        self.turns.push_back(turn);
    }

    fn finish_step(&mut self, now: Time) {
        loop {
            if let Some(me) =
                self.local_member().map(LocalMember::id).filter(|&me| self.configuration.is_out(me))
            {
                self.resign(me);
            }
            match self.outbox.pop_front() {
                Some((to, control_message)) if to == self.slot => {
                    self.handle_control_message(to, control_message, now)
                }
                Some((to, control_message)) => {
                    self.transmits.push_back(Transmit { to, bytes: control_message.encode() })
                }
                None => return,
            }
        }
    }
}
