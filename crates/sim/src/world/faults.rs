//! What can be done to a world.

use super::World;
use crate::trace;
use lockclock_protocol::job::Exit;
use lockclock_protocol::{Machine, Slot, WorkerId};
use std::time::Duration;

const SIGKILL: i32 = 9;

impl World {
    pub(super) fn slots_of(&self, machine: Machine) -> impl Iterator<Item = Slot> + use<> {
        self.job().slots_on(machine).map(Slot)
    }

    pub(super) fn note_fault(&mut self, what: std::fmt::Arguments<'_>) {
        trace::set_actor(trace::Actor::Fate);
        tracing::info!("{what}");
        self.tally.faults += 1;
    }

    /// Lets views drop this machine.
    pub fn suspect(&mut self, machine: Machine) {
        self.suspects.insert(machine);
    }

    /// Whether any machine may still be dropped.
    pub fn has_suspects(&self) -> bool {
        !self.suspects.is_empty()
    }

    /// From now on no view may drop any machine.
    pub fn acquit(&mut self) {
        self.suspects.clear();
    }

    /// Kills a worker's process.
    pub fn kill(&mut self, id: WorkerId) {
        self.note_fault(format_args!("{id:?} is killed"));
        self.oracle.borrow_mut().die(id);
        self.tear_ring(id);
        self.exit(id, Exit::Signal(SIGKILL));
    }

    /// Stops a worker's process for a while.
    pub fn pause_worker(&mut self, id: WorkerId, time: Duration) {
        self.note_fault(format_args!("{id:?} pauses for {time:?}"));
        let until = self.now() + time;
        self.processes.entry(id).and_modify(|process| process.paused_until = until);
    }

    /// Cuts a machine's power.
    pub fn crash(&mut self, machine: Machine) {
        self.note_fault(format_args!("{machine:?} crashes"));
        self.suspect(machine);
        self.slots_of(machine).for_each(|slot| self.halt(slot));
    }

    pub(super) fn halt(&mut self, slot: Slot) {
        self.stop_disk(slot);
        if let Some(id) = self.host_mut(slot).node.take().and_then(|node| node.status().id) {
            self.bury(id);
        }
        let workers: Vec<_> =
            self.processes.iter().filter(|(_, it)| it.slot == slot).map(|(&id, _)| id).collect();
        workers.into_iter().for_each(|id| self.orphan(id));
    }

    /// Whether all of a machine's nodes are running.
    pub fn is_up(&self, machine: Machine) -> bool {
        self.slots_of(machine).all(|slot| self.host(slot).node.is_some())
    }

    /// Starts, with nothing, each of a machine's nodes that is not running.
    pub fn restart(&mut self, machine: Machine) {
        trace::set_actor(trace::Actor::Fate);
        tracing::info!("{machine:?} starts");
        for slot in self.slots_of(machine) {
            if self.host(slot).node.is_none() {
                self.boot(slot);
            }
        }
    }

    /// Stops a machine's nodes for a while, with or without their workers.
    pub fn pause(&mut self, machine: Machine, time: Duration, workers_too: bool) {
        self.note_fault(format_args!("{machine:?} pauses for {time:?} (its workers too: {workers_too})"));
        let until = self.now() + time;
        for slot in self.slots_of(machine) {
            self.host_mut(slot).paused_until = until;
            let paused = self.processes.values_mut().filter(|process| workers_too && process.slot == slot);
            paused.for_each(|process| process.paused_until = until);
        }
    }

    /// Has a worker's unlocks publish at once, as those of a strict job do.
    pub fn publish_eagerly(&mut self, id: WorkerId) {
        self.process(id).worker.expect_order();
    }

    /// Loses all that one machine sends to another.
    pub fn cut(&mut self, from: Machine, to: Machine) {
        trace::set_actor(trace::Actor::Fate);
        tracing::info!("{from:?} cannot reach {to:?}");
        self.tally.faults += u64::from(self.network.cuts.is_empty());
        for sender in self.slots_of(from) {
            self.network.cuts.extend(self.slots_of(to).map(|receiver| (sender, receiver)));
        }
    }

    /// Loses all that one machine sends straight to another, but not what it sends by way of a third.
    pub fn stall(&mut self, from: Machine, to: Machine) {
        self.note_fault(format_args!("the path from {from:?} to {to:?} stalls"));
        for sender in self.slots_of(from) {
            self.network.stalls.extend(self.slots_of(to).map(|receiver| (sender, receiver)));
        }
    }

    /// Cuts a machine off from all others, both ways.
    pub fn isolate(&mut self, machine: Machine) {
        for other in self.machines().filter(|&other| other != machine) {
            self.cut(machine, other);
            self.cut(other, machine);
        }
    }

    /// Lets all that a machine sends get through again.
    pub fn mend_from(&mut self, machine: Machine) {
        let slots: Vec<_> = self.slots_of(machine).collect();
        self.network.cuts.retain(|(from, _)| !slots.contains(from));
    }

    /// Mends every cut.
    pub fn mend(&mut self) {
        trace::set_actor(trace::Actor::Fate);
        tracing::info!("the network is whole");
        self.network.cuts.clear();
        self.network.stalls.clear();
    }

    /// Whether the nodes that run are exactly the job's members, and by their own account have every copy filled
    /// and every voter alive.
    pub fn is_healthy(&self) -> bool {
        self.nodes().all(|(slot, node)| {
            let status = node.status();
            let is_member = |id| status.nodes.iter().any(|it| it.id == id) && !status.joining.contains(&id);
            let running = self.nodes().map(|(_, node)| node.status().id);
            self.host(slot).paused_until <= self.now()
                && (status.epoch, status.leased, status.under_replicated) == (Some(self.epoch), true, 0)
                && status.nodes.len() == self.nodes().count()
                && running.into_iter().all(|id| id.is_some_and(is_member))
                && status.voters.len() >= 3
                && status.voters.iter().copied().all(is_member)
        })
    }
}
