//! One process's way through a job: a newcomer, then a member, and at last gone.

use super::insider::{Insider, Step};
use super::newcomer::{Entry, Newcomer};
use super::note::{Note, Outbox};
use super::roster::Roster;
use super::timing::Timing;
use crate::job::{Ending, Job};
use crate::link::{Links, Transmit};
use crate::{Epoch, NodeId, ShardId, Slot, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// What the rest of the node must act on. New views are read from the roster.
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
    Newcomer(Newcomer),
    Insider(Box<Insider>),
    Gone,
}

pub struct Membership {
    slot: Slot,
    timing: Timing,
    roster: Roster,
    stage: Stage,
    /// Notes made in the current step, some of them for this node itself.
    outbox: Outbox,
    transmits: VecDeque<Transmit>,
    turns: VecDeque<Turn>,
}

impl Membership {
    pub fn new(slot: Slot, job: &Job, boot: u64, now: Time) -> Self {
        let timing = Timing::new(job.failure_timeout);
        let stage = Stage::Newcomer(Newcomer::new(slot, boot, timing, now));
        let (outbox, transmits, turns) = Default::default();
        Self { slot, timing, roster: Roster::new(job), stage, outbox, transmits, turns }
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    fn insider(&self) -> Option<&Insider> {
        if let Stage::Insider(insider) = &self.stage { Some(insider) } else { None }
    }

    /// Whether this node may act: no view without it can exist yet.
    pub fn is_leased(&self, now: Time) -> bool {
        self.insider().is_some_and(|insider| insider.is_leased(now))
    }

    /// The voter that last claimed to lead.
    pub fn leader(&self) -> Option<NodeId> {
        self.insider()?.leader()
    }

    pub fn heartbeat_interval(&self) -> Duration {
        self.timing.beat()
    }

    /// Notes that tell the other voters that this node is busy.
    pub fn excuses(&self) -> impl Iterator<Item = Transmit> {
        let me = self.insider().map(Insider::id);
        let others = self.roster.voters().iter().filter(move |&&voter| Some(voter) != me);
        others.filter_map(move |&voter| {
            Some(Transmit { to: self.roster.job().slot_of(voter), bytes: Note::Busy(me?).encode() })
        })
    }

    /// Whether a packet is for [`Self::handle_packet`], rather than for a link.
    pub fn owns(packet: &[u8]) -> bool {
        Note::is_in(packet)
    }

    /// Returns whether the packet made sense.
    pub fn handle_packet(&mut self, from: Slot, packet: &[u8], now: Time) -> bool {
        let Some(note) = Note::decode(packet) else { return false };
        self.handle_note(from, note, now);
        self.finish_step(now);
        true
    }

    /// A link's packet came from `node`, which is not in the view. If it is out for good, it is told.
    pub fn handle_stranger(&mut self, node: NodeId) {
        if self.roster.is_out(node) {
            self.transmits
                .push_back(Transmit { to: self.roster.job().slot_of(node), bytes: Note::Out(node).encode() });
        }
    }

    /// A link has taken a bulk packet from this slot.
    pub fn handle_bulk(&mut self, from: Slot) {
        let [sender, mine] = [from, self.slot].map(|slot| self.roster.job().machine_of(slot));
        if let Stage::Insider(insider) = &mut self.stage
            && sender != mine
        {
            insider.handle_bulk(sender);
        }
    }

    /// This node's copy of `shard` became whole in `epoch`.
    pub fn handle_filled(&mut self, shard: ShardId, epoch: Epoch) {
        if let Stage::Insider(insider) = &mut self.stage {
            insider.handle_filled(shard, epoch);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        match &self.stage {
            Stage::Newcomer(newcomer) => Some(newcomer.poll_timeout()),
            Stage::Insider(insider) => Some(insider.poll_timeout()),
            Stage::Gone => None,
        }
    }

    /// `links` are asked which peers do not answer.
    pub fn handle_timeout(&mut self, links: Option<&Links>, now: Time) {
        match &mut self.stage {
            Stage::Newcomer(newcomer) => {
                let entry = newcomer.handle_timeout(&self.roster, now, &mut self.outbox);
                self.enter(entry, now);
            }
            Stage::Insider(insider) if insider.poll_timeout() <= now => {
                let out_of_reach =
                    links.into_iter().flat_map(|links| links.out_of_reach(self.timing.reach()));
                insider.handle_timeout(
                    out_of_reach,
                    &mut Step { roster: &mut self.roster, outbox: &mut self.outbox, now },
                );
                if let Some(reason) = insider.why_stranded(&self.roster) {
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
        if let Some(bytes) = ending.map(|ending| Note::Farewell(ending).encode()) {
            let others = self.roster.view().members.iter().filter(|member| member.slot != self.slot);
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

    fn handle_note(&mut self, from: Slot, note: Note, now: Time) {
        match (&mut self.stage, note) {
            (Stage::Newcomer(newcomer), note) => {
                let entry = newcomer.handle_note(from, note, &mut self.roster, now, &mut self.outbox);
                self.enter(entry, now);
            }
            (Stage::Insider(insider), Note::Out(node)) if node == insider.id() => self.resign(node),
            (Stage::Insider(_), Note::Farewell(ending)) => self.turns.push_back(Turn::Farewell(from, ending)),
            (Stage::Insider(insider), note) => {
                insider.handle_note(
                    from,
                    note,
                    &mut Step { roster: &mut self.roster, outbox: &mut self.outbox, now },
                );
            }
            (Stage::Gone, _) => {}
        }
    }

    fn enter(&mut self, entry: Option<Entry>, now: Time) {
        match entry {
            Some(Entry::Member(id, formation)) => {
                self.stage =
                    Stage::Insider(Box::new(Insider::new(id, formation, self.timing, &self.roster, now)));
                self.turns.push_back(Turn::Entered(id));
            }
            Some(Entry::Refused(reason)) => self.end(Turn::Refused(reason)),
            None => {}
        }
    }

    fn resign(&mut self, me: NodeId) {
        let voters = self.roster.voters().iter().map(|&voter| self.roster.job().slot_of(voter));
        self.outbox.extend(voters.map(|slot| (slot, Note::Resigned(me))));
        self.end(Turn::Expelled);
    }

    fn end(&mut self, turn: Turn) {
        self.stage = Stage::Gone;
        self.turns.push_back(turn);
    }

    fn finish_step(&mut self, now: Time) {
        loop {
            if let Some(me) = self.insider().map(Insider::id).filter(|&me| self.roster.is_out(me)) {
                self.resign(me);
            }
            match self.outbox.pop_front() {
                Some((to, note)) if to == self.slot => self.handle_note(to, note, now),
                Some((to, note)) => self.transmits.push_back(Transmit { to, bytes: note.encode() }),
                None => return,
            }
        }
    }
}
