//! What a seed stands for.

use crate::program::RandomProgram;
use crate::trial::{Trial, draw_setup, draw_workers, play};
use crate::{Dice, Tally, World, resume, trace};
use std::rc::Rc;
use std::time::Duration;

/// Runs the job that a seed stands for.
///
/// # Panics
/// If the job breaks a promise, hangs, or stops without a reason that the memory model allows.
pub fn run(seed: u64, trial: Trial) -> Tally {
    trace::set_time(Duration::ZERO);
    trace::set_actor(trace::Actor::Fate);
    let mut dice = Dice::new(seed);
    if trial == Trial::Disks {
        return resume::run(dice);
    }
    let workers = draw_workers(&mut dice);
    let setup = draw_setup(workers, trial, &mut dice);
    log::info!("{setup:?}");
    let program = Rc::new(RandomProgram::draw(setup.job.mode, workers, &mut dice));
    let main = program.clone();
    let mut world = World::new(setup, dice.fork(), Box::new(move |thread| Some(main.clone().task(thread))));
    play(&mut world, &program, trial, dice) + world.tally()
}
