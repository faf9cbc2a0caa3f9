//! Going back: a world that begins where another stood at a checkpoint.
//!
//! A program in progress cannot be copied, but it can be run again. So a world keeps a diary of all that its programs
//! have been told. A new world replays that to new programs, and begins with a copy of the oracle as it was then.

use super::pause::{Pause, Phase};
use super::process::State;
use super::{Event, Main, Setup, World};
use crate::program::{Mail, Patience, Step, Task, Thread};
use crate::{Dice, Oracle};
use lockclock_memory::{Address, Page, PageDiff};
use lockclock_protocol::call::Call;
use lockclock_protocol::worker::{Redo, Resumption, Stance};
use lockclock_protocol::{Machine, WorkerId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

/// The chance in a hundred that a program prints a line when a call returns.
const TALKATIVENESS: u32 = 30;

/// What programs have done from the job's start, leaving out all that has been undone.
#[derive(Clone, Default)]
pub struct Lineage {
    diary: Vec<Rc<(WorkerId, Mail)>>,
    /// Each line is the worker's number and three random bytes, so that what is done again prints something else.
    pub printed: Vec<[u8; 4]>,
}

/// The whole job, while its workers stood still for a checkpoint.
#[derive(Clone)]
pub struct Moment {
    pub oracle: Oracle,
    pub lineage: Lineage,
    workers: BTreeMap<WorkerId, Frozen>,
}

/// What a real worker has in its private memory.
#[derive(Clone)]
struct Frozen {
    resumption: Resumption,
    /// The call that it was blocked in, with the one that is to take its place.
    blocked: Option<(Call, Patience, Call)>,
    mail: Mail,
}

/// What a world has only if it is one incarnation of a job that restarts.
#[derive(Default)]
pub(super) struct Ward {
    lineage: Lineage,
    /// The workers that have yet to go on from the checkpoint, each with its program and what is left to do again.
    frozen: BTreeMap<WorkerId, Frozen>,
    programs: BTreeMap<WorkerId, (Thread, Option<Task>)>,
    to_redo: BTreeMap<WorkerId, VecDeque<Step>>,
    /// The machines whose wardens have news.
    pub called: BTreeSet<Machine>,
    /// A process has been lost, so no later work can count. Programs are held, and nodes go on.
    pub is_doomed: bool,
    /// When the first node learned of the program's end, and for how long it is kept from telling the others.
    pub ended: Option<Duration>,
    pub delay_of_end: Duration,
    /// Whether its workers print nothing.
    pub is_mute: bool,
}

impl Moment {
    /// The writes that only their workers have.
    pub fn unsent(&self) -> impl Iterator<Item = (Page, &PageDiff)> {
        self.workers.values().flat_map(|frozen| frozen.resumption.unsent())
    }

    pub fn workers(&self) -> impl Iterator<Item = WorkerId> {
        self.workers.keys().copied()
    }
}

impl Ward {
    /// Notes that a program is polled with this mail.
    pub fn note_turn(&mut self, id: WorkerId, mail: Mail) -> &mut Mail {
        let turn = self.lineage.diary.push_mut(Rc::new((id, mail)));
        &mut Rc::get_mut(turn).expect("it is new").1
    }
}

fn steps_of(redo: &Redo) -> Vec<Step> {
    match redo {
        &Redo::Lock(lock) => vec![Step::Call(Call::Lock(lock), Patience::Endless)],
        Redo::Store(page, diff) => {
            let store =
                |(at, bytes): (usize, &[u8])| Step::Store(Address(page.start().0 + at as u64), bytes.into());
            diff.runs().map(store).collect()
        }
    }
}

impl World {
    /// An incarnation that begins `now`, from a moment or from the job's start. Its wardens start its machines.
    pub(crate) fn incarnate(
        setup: Setup,
        dice: Dice,
        main: Main,
        from: Option<Moment>,
        now: Duration,
    ) -> Self {
        let (mut world, mut ward) = (Self::switched_off(setup, dice, main, None), Ward::default());
        world.run_for(now);
        world.suspects.extend(world.machines());
        if let Some(Moment { mut oracle, lineage, workers }) = from {
            oracle.restart();
            world.oracle.replace(oracle);
            for (id, mail) in lineage.diary.iter().map(|turn| &**turn) {
                let (thread, task) = ward.programs.entry(*id).or_insert_with(|| world.new_program(*id));
                thread.mailbox.replay(task.as_mut().expect("every worker has a program"), mail);
            }
            (ward.lineage, ward.frozen) = (lineage, workers);
        }
        Self { ward: Some(ward), ..world }
    }

    fn ward(&mut self) -> &mut Ward {
        self.ward.as_mut().expect("the job restarts")
    }

    pub(crate) fn lineage(&self) -> &Lineage {
        &self.ward.as_ref().expect("the job restarts").lineage
    }

    pub(super) fn doom(&mut self) {
        self.ward.iter_mut().for_each(|ward| ward.is_doomed = true);
    }

    pub(super) fn is_doomed(&self) -> bool {
        self.ward.as_ref().is_some_and(|ward| ward.is_doomed)
    }

    /// Now and then has a worker write a line to standard output, and to a file of its own.
    pub(super) fn print(&mut self, id: WorkerId) {
        if self.ward.as_ref().is_some_and(|ward| !ward.is_mute)
            && self.processes[&id].pause.phase != Phase::Leaving
            && self.dice.chance(TALKATIVENESS)
        {
            let mut line = (self.dice.roll(0..=u32::MAX.into()) as u32).to_le_bytes();
            line[0] = id.0 as u8;
            self.ward().lineage.printed.push(line);
            let slot = self.processes[&id].slot;
            self.host_mut(slot).station.output.extend(line);
            self.host_mut(slot).station.appends.push_back(line);
            self.call_warden_if(true, slot);
        }
    }

    /// This moment, at which every worker must stand still.
    pub(crate) fn moment(&self) -> Moment {
        let mut workers = BTreeMap::new();
        for (&id, process) in self.processes.iter().filter(|(_, it)| it.pause.phase != Phase::Leaving) {
            assert!(matches!(process.pause.phase, Phase::Standing(_)), "{id:?} runs during a checkpoint");
            let blocked = match (process.worker.stance(), &process.state) {
                (Stance::Blocked { call, is_timed }, State::Calling(own, patience)) => {
                    Some((own.clone(), if is_timed { patience.clone() } else { Patience::Endless }, call))
                }
                _ => None,
            };
            let (resumption, mail) =
                (process.worker.resumption(&process.memory), process.thread.mailbox.copy());
            workers.insert(id, Frozen { resumption, blocked, mail });
        }
        Moment { oracle: self.oracle().clone(), lineage: self.lineage().clone(), workers }
    }

    /// What a worker that is started is to run.
    pub(super) fn program_of(&mut self, id: WorkerId) -> (Thread, Option<Task>) {
        let replayed = self.ward.as_mut().and_then(|ward| ward.programs.remove(&id));
        replayed.unwrap_or_else(|| self.new_program(id))
    }

    pub(super) fn pause_of(&self, id: WorkerId) -> Pause {
        let is_frozen = self.ward.as_ref().is_some_and(|ward| ward.frozen.contains_key(&id));
        Pause { phase: if is_frozen { Phase::Unborn } else { Phase::Running }, ..Pause::default() }
    }

    /// Brings back those of these workers that a machine has started, and tells whether all are back.
    pub(crate) fn revive(&mut self, machine: Machine, workers: &BTreeSet<WorkerId>) -> bool {
        for (id, _) in self.phases_on(machine).into_iter().filter(|it| it.1 == Phase::Unborn) {
            assert!(workers.contains(&id), "{id:?} was started on a machine that does not have its process");
            let ward = self.ward();
            ward.to_redo.insert(id, ward.frozen[&id].resumption.steps.iter().flat_map(steps_of).collect());
            self.wake(id, Phase::Reviving);
        }
        workers.iter().all(|id| self.processes.get(id).is_some_and(|it| it.pause.phase == Phase::Revived))
    }

    /// Takes the next step of a worker that is being brought back.
    pub(super) fn redo(&mut self, id: WorkerId) {
        match self.ward().to_redo.get_mut(&id).and_then(VecDeque::pop_front) {
            Some(Step::Call(call, _)) => self.begin(id, call, State::Relocking),
            Some(store) => self.access(id, store, 0),
            None => {
                self.process(id).pause.phase = Phase::Revived;
                self.call_warden_if(true, self.processes[&id].slot);
            }
        }
    }

    /// Has a worker that is back go on with its program, or with the call that it was blocked in.
    pub(super) fn carry_on(&mut self, id: WorkerId) {
        let Frozen { resumption, blocked, mail } =
            self.ward().frozen.remove(&id).expect("it was brought back");
        self.wake(id, Phase::Running);
        let process = self.process(id);
        process.worker.resume(&resumption, &mut process.memory);
        process.thread.mailbox.fill(mail);
        self.tally.revived_holding += u64::from(self.processes[&id].worker.held().next().is_some());
        let Some((own, patience, call)) = blocked else {
            return self.agenda.after(Duration::ZERO, Event::Resume(id));
        };
        if !self.is_doomed() {
            self.tally.revived_waiting += 1;
            self.process(id).calls += 1;
            self.set_deadline(id, &patience);
            self.begin(id, call, State::Calling(own, patience));
        }
    }
}
