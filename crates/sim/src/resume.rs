//! One seed with disks: a job is stopped at any moment and resumed, again and again, under one oracle.

use crate::platter::{Contents, Platter};
use crate::program::RandomProgram;
use crate::trial::{draw_setup, draw_workers, play, run_while_alive};
use crate::world::Data;
use crate::{Dice, Oracle, Setup, Tally, Trial, World};
use lockclock_protocol::Limits;
use lockclock_protocol::job::{Mode, Regime};
use std::rc::Rc;
use std::time::Duration;

/// A job and all that resume it.
struct Saga {
    setup: Setup,
    program: Rc<RandomProgram>,
    dice: Dice,
    platters: Vec<Platter>,
    oracle: Option<Oracle>,
    /// What the disks held at the end of each run.
    archive: Vec<Vec<Contents>>,
    /// Machines whose disks the last run could do without, as it was when it was stopped.
    spare: u64,
    /// Whether a disk has been spoiled since a run last began.
    is_spoiled: bool,
    /// What the disks held before that, if it was more than the job must bear.
    intact: Option<Vec<Contents>>,
    tally: Tally,
}

pub fn run(limits: Limits, mut dice: Dice) -> Tally {
    let workers = draw_workers(&mut dice);
    let mut setup = draw_setup(workers, Trial::Disks, limits, &mut dice);
    (setup.job.mode, setup.job.regime) =
        (Mode::Ranks(workers), Regime::OutliveWorkers(setup.job.on_failure()));
    tracing::info!("{setup:?}");
    let mut program = RandomProgram::draw(setup.job.mode, workers, &mut dice);
    program.begin_with_marks();
    let program = Rc::new(program);
    let platters = (0..setup.job.slots()).map(|_| Platter::default()).collect();
    let (oracle, archive, spare, is_spoiled, intact, tally) = Default::default();
    let mut saga = Saga { setup, program, dice, platters, oracle, archive, spare, is_spoiled, intact, tally };
    for _ in 0..saga.dice.roll(1..=5) {
        let disk_tasks = saga.dice.pick(&[6, 6, 40, 150, 600]) * u64::from(saga.setup.job.slots());
        let fuse = saga.dice.roll(1..=disk_tasks);
        saga.next_run(fuse);
    }
    saga.next_run(u64::MAX) + saga.tally
}

impl Saga {
    fn contents(&self) -> Vec<Contents> {
        self.platters.iter().map(|platter| platter.contents.borrow().clone()).collect()
    }

    fn changes(&self) -> u64 {
        self.platters.iter().map(|platter| platter.changes.get()).sum()
    }

    /// Runs a job for at most so many disk tasks, and gives the verdict on its ending.
    fn next_run(&mut self, fuse: u64) -> Tally {
        // Every third run is the first of a new release.
        if !self.is_spoiled && self.archive.len() % 3 == 1 {
            self.platters.iter().for_each(|platter| platter.contents.borrow_mut().backdate());
        }
        self.spoil();
        let mut world = self.start(fuse);
        if let Some(refusal) = refusal(&world) {
            let intact = self.intact.take().unwrap_or_else(|| panic!("the job was not resumed: {refusal}"));
            self.tally.refusals += 1;
            self.oracle = Some(world.into_oracle());
            self.platters.iter().zip(intact).for_each(|(platter, old)| drop(platter.contents.replace(old)));
            world = self.start(fuse);
            assert_eq!(self::refusal(&world), None, "the job was not resumed when its disks were put back");
        }
        assert!(self.is_spoiled || world.tally().damaged_disks == 0, "a torn write was taken for damage");
        let has_begun = world.workers().next().is_some();
        let trial = self.dice.pick(&[Trial::Noise, Trial::Faults]);
        let verdict = play(&mut world, &self.program, trial, self.dice.fork());
        self.tally = self.tally + world.tally();
        self.tally.resumes += u64::from(has_begun && !self.archive.is_empty());
        self.is_spoiled &= !has_begun;
        self.intact.take_if(|_| has_begun);
        let (job, is_steady) = (world.job(), world.tally().views == 0);
        let most = if is_steady { (u16::from(job.copies) - 1).min((job.machines - 1) / 2) } else { 1 };
        self.spare =
            if world.blackout().unwrap_or(is_steady && verdict.finished > 0) { most.into() } else { 0 };
        self.oracle = Some(world.into_oracle());
        if has_begun || !self.archive.is_empty() {
            self.archive.push(self.contents());
        } else {
            // Nothing was ever saved, and there may be nothing to resume.
            self.oracle = None;
            self.platters.iter().for_each(|platter| drop(platter.contents.take()));
        }
        verdict
    }

    /// Runs a job until it has a worker, or has ended.
    fn start(&mut self, fuse: u64) -> World {
        let data = Data {
            platters: self.platters.clone(),
            earlier: self.oracle.take(),
            repairs: false,
            slack: self.dice.pick(&[500, 8000, 200_000]),
            latency: Duration::from_micros(self.dice.pick(&[20, 500, 5000])),
            fuse,
        };
        let (before, program) = (self.changes(), self.program.clone());
        program.begin_run();
        let main = Box::new(move |thread| Some(program.clone().task(thread)));
        let mut world = World::with_data(self.setup.clone(), self.dice.fork(), main, Some(data));
        let is_settled = |world: &World| world.workers().next().is_some() || world.ending().is_some();
        assert!(run_while_alive(&mut world, is_settled), "the job does not start{}", world.describe());
        if refusal(&world).is_some() {
            world.run_for(self.setup.job.failure_timeout / 10);
            assert_eq!(self.changes(), before, "a job that was refused changed a disk");
        }
        world
    }

    /// Harms the disks of some machines.
    fn spoil(&mut self) {
        if self.archive.is_empty() || self.is_spoiled || self.dice.chance(30) {
            return;
        }
        self.is_spoiled = true;
        let job = &self.setup.job;
        let is_bearable = self.spare > 0 && self.dice.chance(90);
        self.intact = (!is_bearable).then(|| self.contents());
        let victims = if is_bearable { self.spare } else { self.dice.roll(1..=job.copies.into()) };
        let mut machines: Vec<_> = self.platters.chunks(job.nodes_per_host.into()).enumerate().collect();
        self.dice.shuffle(&mut machines);
        for (machine, platters) in machines.into_iter().take(victims as usize) {
            // An old disk cannot always be told from a good one, so it takes the place of no other harm.
            let harm = if is_bearable { self.dice.roll(0..=3) } else { 0 };
            tracing::info!("the disks of machine {machine} come to harm {harm}");
            for (slot, platter) in (machine * platters.len()..).zip(platters) {
                let mut contents = platter.contents.borrow_mut();
                match harm {
                    0 => *contents = Contents::default(),
                    1 => contents.clone_from(&self.archive[self.dice.index(self.archive.len())][slot]),
                    _ => contents.corrupt(&mut self.dice),
                }
            }
        }
    }
}

/// Why a job ended before it had begun, unless it was stopped.
fn refusal(world: &World) -> Option<String> {
    if world.workers().next().is_some() {
        return None;
    }
    world.ending()?.reason.clone()
}
