//! What a seed stands for.

use crate::program::RandomProgram;
use crate::trial::{Trial, draw_setup, draw_workers, play};
use crate::{Dice, Tally, World, restart, resume, trace};
use lockclock_protocol::Limits;
use lockclock_protocol::job::{Consistency, Regime};
use std::rc::Rc;
use std::time::Duration;

/// The limits that a seed's job runs with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scale {
    /// Those of real jobs, but that a seed's few locks are spread over the shards as a large program's are.
    Usual,
    /// So small that a seed's few pages take the paths meant for large programs.
    Shrunk,
}

impl Scale {
    fn limits(self) -> Limits {
        match self {
            Self::Usual => Limits { neighbourhood_bits: 0, ..Limits::USUAL },
            Self::Shrunk => Limits::SHRUNK,
        }
    }
}

/// Another seed with the same job and program, but other timing and faults. With disks or restarts, all is different.
pub fn variation(seed: u64, number: u64) -> u64 {
    number << 32 | seed & u64::from(u32::MAX)
}

/// Runs the job that a seed stands for.
///
/// # Panics
/// If the job breaks a promise, hangs, or stops without a reason that the memory model allows.
pub fn run(seed: u64, trial: Trial, scale: Scale) -> Tally {
    trace::set_time(Duration::ZERO);
    trace::set_actor(trace::Actor::Fate);
    match trial {
        Trial::Disks => return resume::run(scale.limits(), Dice::new(seed)),
        Trial::Restarts => return restart::run(scale.limits(), signals_of(seed), trial, Dice::new(seed)),
        Trial::Reductions | Trial::Depots if seed % 3 == 2 => {
            return restart::run(scale.limits(), signals_of(seed), trial, Dice::new(seed));
        }
        Trial::Reductions | Trial::Depots => {}
        Trial::Noise | Trial::Faults | Trial::Halos | Trial::Teams | Trial::Stacks | Trial::Ledgers => {}
    }
    let mut dice = Dice::new(variation(seed, 0));
    let (has_teams, has_stacks) = (trial == Trial::Teams, trial == Trial::Stacks);
    let (has_ledgers, has_reductions) = (trial == Trial::Ledgers, trial == Trial::Reductions);
    let has_depots = trial == Trial::Depots;
    let may_be_calm = has_teams || has_stacks || has_ledgers || has_reductions || has_depots;
    let trial = if may_be_calm { dice.pick(&[Trial::Noise, Trial::Faults]) } else { trial };
    let workers = draw_workers(&mut dice);
    let mut setup = draw_setup(workers, trial, scale.limits(), &mut dice);
    setup.signals = signals_of(seed);
    let mut program = if has_teams {
        let per_node = dice.pick(&[1u16, 2, 2, 3]);
        (setup.job.workers_per_node, setup.job.count_main) =
            (per_node.try_into().expect("none is zero"), true);
        RandomProgram::draw_teams(setup.job.mode, workers, per_node.into(), &mut dice)
    } else {
        RandomProgram::draw(setup.job.mode, workers, &mut dice).with_discards()
    };
    if trial == Trial::Halos {
        (setup.job.copies, setup.job.cache) = (2, None);
        program.begin_with_steps(&mut dice);
    }
    if has_stacks {
        (setup.job.regime, setup.job.cache) = (Regime::RunAhead, None);
        program.begin_with_stacks(&setup.job.limits, &mut dice);
    }
    if has_ledgers {
        setup.job.consistency = Consistency::Release;
        program.begin_with_ledgers(&mut dice);
    }
    if has_depots {
        (setup.job.regime, setup.job.consistency) = (Regime::RunAhead, Consistency::Release);
        program.begin_with_depots();
    }
    if has_reductions {
        setup.job.regime = dice.pick(&[Regime::Stop, Regime::RunAhead]);
        program.begin_with_reductions(setup.job.limits, true);
    }
    let outlives_workers = setup.job.outlives_workers();
    if outlives_workers {
        program.begin_with_marks();
    }
    let program = Rc::new(program);
    setup.unshareable = program.draw_pages(&mut dice);
    tracing::info!("{setup:?}");
    if seed != variation(seed, 0) {
        dice = Dice::new(seed);
    }
    let main = program.clone();
    let mut world = World::new(setup, dice.fork(), Box::new(move |thread| Some(main.clone().task(thread))));
    let played = play(&mut world, &program, trial, dice) + world.tally();
    Tally { outliving: outlives_workers.into(), ..played }
}

/// From this seed on, signals' handlers interrupt calls.
pub const FIRST_SIGNALLED_SEED: u64 = 1_000_000_000;

fn signals_of(seed: u64) -> u32 {
    variation(seed, 0).checked_sub(FIRST_SIGNALLED_SEED).map_or(0, |index| [5, 30, 70][index as usize % 3])
}
