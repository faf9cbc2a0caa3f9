//! The runtime's part in a checkpoint: standing still when the warden asks, and telling it what has been written.

use super::handler::Handler;
use super::process::{Process, State};
use super::{Event, World};
use crate::trace;
use lockclock_memory::PageMap;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::restart::{BarrierName, Census, barrier_of};
use lockclock_protocol::worker::Stance;
use lockclock_protocol::{Machine, WorkerId};
use std::collections::BTreeMap;

/// One process's side.
#[derive(Default)]
pub struct Pause {
    pub phase: Phase,
    pub passes: BTreeMap<BarrierName, u32>,
    /// What has happened to it while it stood still.
    pub deferred: Vec<Event>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Phase {
    #[default]
    Running,
    /// The warden's signal is on its way.
    Signalled,
    /// It stands still at its next chance.
    Settling,
    /// Perhaps at a barrier.
    Standing(Option<BarrierName>),
    /// The warden's order to look again is on its way, or is being obeyed.
    Asked,
    Looking,
    /// It has begun to leave, and never pauses again.
    Leaving,
    /// It is to become a worker of a checkpoint, is doing so, or has done so.
    Unborn,
    Reviving,
    Revived,
}

impl World {
    pub(super) fn stands_still(&self, id: WorkerId) -> bool {
        self.ward.as_ref().is_some_and(|ward| {
            let phase = self.processes[&id].pause.phase;
            ward.is_doomed
                || matches!(phase, Phase::Standing(_) | Phase::Asked | Phase::Unborn | Phase::Revived)
        })
    }

    pub(super) fn processes_on(&self, machine: Machine) -> impl Iterator<Item = (WorkerId, &Process)> {
        let all = self.processes.iter().map(|(&id, process)| (id, process));
        all.filter(move |(_, process)| self.job().machine_of(process.slot) == machine)
    }

    pub(super) fn phases_on(&self, machine: Machine) -> Vec<(WorkerId, Phase)> {
        self.processes_on(machine).map(|(id, process)| (id, process.pause.phase)).collect()
    }

    /// Puts a process in a phase in which it takes what has happened meanwhile.
    pub(super) fn wake(&mut self, id: WorkerId, phase: Phase) {
        self.process(id).pause.phase = phase;
        for event in std::mem::take(&mut self.process(id).pause.deferred) {
            self.agenda.after(self.setup.weather.ring_delay(&mut self.dice), event);
        }
    }

    /// Asks a machine's workers to stand still, and those that do so at barriers to look again.
    pub(crate) fn ask_to_pause(&mut self, machine: Machine) {
        for (id, phase) in self.phases_on(machine) {
            self.process(id).pause.phase = match phase {
                Phase::Running => Phase::Signalled,
                Phase::Standing(Some(_)) => Phase::Asked,
                _ => continue,
            };
            self.agenda.after(self.setup.weather.ring_delay(&mut self.dice), Event::Pause(id));
        }
    }

    pub(super) fn handle_pause(&mut self, id: WorkerId) {
        trace::set_actor(trace::Actor::Worker(id));
        match self.processes[&id].pause.phase {
            _ if self.is_doomed() => return,
            Phase::Signalled => self.wake(id, Phase::Settling),
            Phase::Asked => self.wake(id, Phase::Looking),
            _ => return,
        }
        self.look_at_seat(id);
        self.take_chance_to_pause(id);
    }

    /// Has a worker that is asked to stand still do so, if it has read all its replies and its stance allows.
    pub(super) fn take_chance_to_pause(&mut self, id: WorkerId) {
        let process = self.process(id);
        let is_wanted = matches!(process.pause.phase, Phase::Settling | Phase::Looking);
        let is_wanted = is_wanted && matches!(process.handler, Handler::None);
        if !is_wanted || !process.to_worker.is_empty() || matches!(process.state, State::Gone(_)) {
            return;
        }
        let stance = process.worker.stance();
        process.pause.phase = match &stance {
            Stance::Busy => return,
            Stance::Idle => Phase::Standing(None),
            Stance::Blocked { call, .. } => Phase::Standing(barrier_of(call)),
        };
        tracing::info!("stands still: {stance:?}");
        self.call_warden_if(true, self.processes[&id].slot);
    }

    pub(super) fn note_leaving(&mut self, id: WorkerId, call: &Call) {
        if let Call::Ask(Question::Leave { .. }) = call {
            self.process(id).pause.phase = Phase::Leaving;
        }
    }

    /// Whether every worker of a machine stands still, but for those that are leaving.
    pub(crate) fn all_stand(&self, machine: Machine) -> bool {
        self.processes_on(machine)
            .all(|(_, it)| matches!(it.pause.phase, Phase::Standing(_) | Phase::Leaving))
    }

    /// Where a machine's workers stand, unless one has yet to look again.
    pub(crate) fn census(&self, machine: Machine) -> Option<Census> {
        let mut census = Census::default();
        for (id, Process { pause, .. }) in self.processes_on(machine) {
            match pause.phase {
                Phase::Asked | Phase::Looking => return None,
                Phase::Standing(barrier) => census.add_standing(id, barrier, &pause.passes),
                Phase::Leaving => census.add_passes(&pause.passes),
                _ => {}
            }
        }
        Some(census)
    }

    /// Adds the pages that a machine's workers may have `written`, and has them begin to count anew.
    pub(crate) fn prepare(&mut self, machine: Machine, written: &mut PageMap) {
        let most_open = self.job().limits.pages_closed_at_cut;
        for (id, phase) in self.phases_on(machine) {
            let Process { worker, memory, .. } = self.process(id);
            written.add(memory.written.since_checkpoint.blocks());
            if phase == Phase::Leaving {
                memory.written = Default::default();
            } else {
                worker.close_at_cut(memory);
                assert!(memory.open_in_image() < most_open, "pages stay open at a cut");
                let unsent = worker.resumption(memory).unsent().map(|(page, _)| page).collect();
                memory.written.prepare(unsent);
            }
        }
    }

    /// Whether the processes of a machine's workers that have left have all ended.
    pub(crate) fn leavers_are_gone(&self, machine: Machine) -> bool {
        let mut leavers = self.processes_on(machine).filter(|(_, it)| it.pause.phase == Phase::Leaving);
        leavers.all(|(_, it)| matches!(it.state, State::Gone(_)) && it.to_node.is_empty())
    }

    /// A machine's workers that stand still.
    pub(crate) fn standing_on(&self, machine: Machine) -> Vec<WorkerId> {
        let stands = |(id, phase)| matches!(phase, Phase::Standing(_)).then_some(id);
        self.phases_on(machine).into_iter().filter_map(stands).collect()
    }

    /// Lets a machine's workers run.
    pub(crate) fn go(&mut self, machine: Machine) {
        for (id, phase) in self.phases_on(machine) {
            match phase {
                Phase::Leaving => {}
                Phase::Revived => self.carry_on(id),
                _ => self.wake(id, Phase::Running),
            }
        }
    }
}
