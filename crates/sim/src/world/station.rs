//! What passes between a node and its machine's warden, in a job that restarts.

use super::World;
use lockclock_protocol::job::Ending;
use lockclock_protocol::membership::is_control_packet;
use lockclock_protocol::node::{Event, Node};
use lockclock_protocol::request::Reply;
use lockclock_protocol::restart::{Chore, Chores, Findings};
use lockclock_protocol::{Machine, Slot, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// One node's side.
#[derive(Default)]
pub struct Station {
    /// One that waits for the node to be a member.
    chore: Option<Chore>,
    chores: Chores,
    /// The rest is for the warden to take.
    pub findings: Option<Findings>,
    pub output: Vec<u8>,
    /// The same lines, which are also to be appended to their workers' files.
    pub appends: VecDeque<[u8; 4]>,
    pub ending: Option<Ending>,
    pub has_failed: bool,
}

impl Station {
    pub(super) fn begin_chore(&mut self, node: &mut Node, now: Time) {
        if let Some(chore) = self.chore.take_if(|_| node.view().is_some()) {
            self.findings = self.chores.begin(chore, node, now);
        }
    }

    pub(super) fn handle_reply(&mut self, reply: Reply, node: &mut Node, now: Time) {
        self.findings = self.chores.handle_reply(reply, node, now);
    }
}

impl World {
    /// Those of a machine's nodes, in order.
    pub(crate) fn stations(&mut self, machine: Machine) -> impl Iterator<Item = &mut Station> {
        let slots = self.job().slots_on(machine);
        self.hosts[slots.start.into()..slots.end.into()].iter_mut().map(|host| &mut host.station)
    }

    /// The image of a machine's first node.
    pub(crate) fn image_on(&self, machine: Machine) -> super::SharedImage {
        self.host(Slot(self.job().slots_on(machine).start)).image.clone()
    }

    /// Gives a chore to the first `count` of a machine's nodes.
    pub(crate) fn assign_chore(&mut self, machine: Machine, count: usize, chore: &Chore) {
        for slot in self.slots_of(machine).take(count) {
            self.host_mut(slot).station.chore = Some(chore.clone());
            self.input(slot, |_, _| tracing::debug!("from its warden: {chore:?}"));
        }
    }

    /// Whether all of a machine's nodes have exited.
    pub(crate) fn is_down(&self, machine: Machine) -> bool {
        self.slots_of(machine).all(|slot| self.host(slot).node.is_none())
    }

    /// Kills a machine's nodes and workers. Unless their program has ended, the others can only wait for their wardens.
    pub(crate) fn stop_machine(&mut self, machine: Machine) {
        self.doom();
        self.slots_of(machine).for_each(|slot| self.halt(slot));
    }

    /// Kills a worker of a machine, or else a node, if there is any. The warden finds out.
    pub(crate) fn kill_process_on(&mut self, machine: Machine) {
        let running = Vec::from_iter(self.slots_of(machine).filter(|&it| self.host(it).node.is_some()));
        let Some(slot) = self.dice.any(running) else { return };
        self.doom();
        let workers = Vec::from_iter(self.workers().filter(|id| self.processes[id].slot == slot));
        match self.dice.any(workers).filter(|_| self.dice.chance(50)) {
            Some(worker) => self.kill(worker),
            None => self.halt(slot),
        }
        self.host_mut(slot).station.has_failed = true;
        self.call_warden_if(true, slot);
    }

    /// Once the program has ended at some node, nodes hear only each other's heartbeats for so long.
    pub(crate) fn delay_word_of_end(&mut self, time: Duration) {
        self.ward.iter_mut().for_each(|ward| ward.delay_of_end = time);
    }

    /// Has its workers write no output, and no file.
    pub(crate) fn mute(&mut self) {
        self.ward.iter_mut().for_each(|ward| ward.is_mute = true);
    }

    /// Whether a packet is lost to that delay.
    pub(super) fn is_muffled(&self, packet: &[u8]) -> bool {
        let until = self.ward.as_ref().and_then(|ward| Some(ward.ended? + ward.delay_of_end));
        Some(self.now()) < until && !is_control_packet(packet)
    }

    pub(super) fn tell_warden(&mut self, slot: Slot, event: &Event) {
        if let (Event::Ended(_), Some(ward)) = (event, &mut self.ward) {
            ward.ended.get_or_insert(self.agenda.now());
        }
        let station = &mut self.host_mut(slot).station;
        match event {
            Event::Ended(ending) => station.ending = Some(ending.clone()),
            Event::NewView { lost, .. } => station.has_failed |= !lost.is_empty(),
            Event::Expelled | Event::GaveUp(_) => station.has_failed |= station.ending.is_none(),
            _ => {}
        }
        if station.has_failed {
            self.doom();
        }
        self.call_warden_if(true, slot);
    }

    pub(super) fn call_warden_if(&mut self, has_news: bool, slot: Slot) {
        if let Some(ward) = self.ward.as_mut()
            && has_news
        {
            ward.called.insert(self.setup.job.machine_of(slot));
        }
    }

    /// Whether something has happened that a warden should look at.
    pub(crate) fn calls_a_warden(&self) -> bool {
        self.ward.as_ref().is_some_and(|ward| !ward.called.is_empty())
    }

    /// The next machine where that is so.
    pub(crate) fn take_called(&mut self) -> Option<Machine> {
        self.ward.as_mut()?.called.pop_first()
    }
}
