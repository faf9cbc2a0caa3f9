//! Generates race-free programs that check every read against a model, and runs them on real processes.
//!
//! A seed chooses a job and a program of one [`Kind`]. `docs/internals/TESTING.md` says what to do when one fails.

mod case;
mod combiners;
mod dice;
mod grid;
mod job;
mod lives;
mod running;
mod threads;
mod workshop;

use case::Case;
use clap::{Parser, ValueEnum};
use running::Outcome;
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};
use workshop::{Runner, Workshop};

/// Runs random programs under lockclock, and reports each that fails with its seed and its command
#[derive(Parser)]
struct Options {
    /// How many programs to run
    count: usize,
    /// The first seed [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Run each seed so many times, for a failure that depends on timing
    #[arg(long, default_value_t = 1)]
    repeat: usize,
    /// Skip the seeds of other kinds
    #[arg(long, value_delimiter = ',')]
    only: Vec<Kind>,
    /// Leave these out of every program or job; a seed then means another program
    #[arg(long, value_delimiter = ',')]
    without: Vec<Feature>,
    /// How many to run at once
    #[arg(long, default_value_t = 2)]
    jobs: usize,
    /// Stop after so many failures
    #[arg(long, default_value_t = 10)]
    failures: usize,
    /// Seconds after which a program counts as hanging
    #[arg(long, default_value_t = 240)]
    patience: u64,
    /// The command to test [default: the one beside this]
    #[arg(long)]
    lockclock: Option<PathBuf>,
    /// More options for every `lockclock run`
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    options: String,
    /// Test the programs instead: run them without lockclock, under ThreadSanitizer
    #[arg(long)]
    native: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Kind {
    /// Teams, locks, atomics and the heap, in a script
    Threads,
    /// A solver on a grid, with OpenMP
    Openmp,
    /// The same with POSIX threads, which also runs under `continue`
    Stencil,
    /// Blocks, mappings and local arrays that are used again, under plain mutexes
    Lives,
    /// A reduction with a combiner of its own, by GCC or clang
    Combiners,
}

impl Kind {
    fn is_openmp(self) -> bool {
        matches!(self, Self::Openmp | Self::Combiners)
    }
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Feature {
    /// Blocks that are freed and dealt again
    Free,
    /// Barriers of only some threads
    Teams,
    /// Flags that are stored and loaded
    AtomicStores,
    DynamicLoops,
    UserReductions,
    Clang,
    Restart,
    /// A node that is killed under `restart`
    Kills,
    Cache,
    ShrunkLimits,
}

#[derive(Default)]
struct Tally {
    passes: BTreeMap<String, usize>,
    failures: usize,
}

fn main() -> io::Result<ExitCode> {
    let options = Options::parse();
    let runner = match &options.lockclock {
        _ if options.native => Runner::Native,
        Some(path) => Runner::Lockclock(path.canonicalize()?, options.options.clone()),
        None => {
            Runner::Lockclock(std::env::current_exe()?.with_file_name("lockclock"), options.options.clone())
        }
    };
    let workshop = Workshop::new(runner, Duration::from_secs(options.patience))?;
    let (first, start) = (options.seed.unwrap_or_else(|| fastrand::u64(..1 << 40)), Instant::now());
    println!("from seed {first}");

    let is_wanted = |&seed: &u64| options.only.is_empty() || options.only.contains(&Case::kind(seed));
    let seeds = (first..).filter(is_wanted).take(options.count);
    let runs = Mutex::new(seeds.flat_map(|seed| std::iter::repeat_n(seed, options.repeat)).enumerate());
    let tally = Mutex::<Tally>::default();
    let next = || runs.lock().unwrap().next().filter(|_| tally.lock().unwrap().failures < options.failures);
    let work = || -> io::Result<()> {
        while let Some((number, seed)) = next() {
            let case = Case::new(seed, &options.without);
            let outcome = workshop.run(&format!("{seed}-{number}"), &case)?;
            let mut tally = tally.lock().unwrap();
            match outcome {
                Outcome::Wrong(failure) => {
                    println!("run {}, seed {seed}, failed: {failure}", number + 1);
                    tally.failures += 1;
                }
                Outcome::Right { lost_a_node } => {
                    let loss = if lost_a_node { " and a kill" } else { "" };
                    *tally
                        .passes
                        .entry(format!("{:?} with {:?}{loss}", case.kind, case.job.mode))
                        .or_default() += 1;
                }
            }
        }
        Ok(())
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..options.jobs).map(|_| scope.spawn(work)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().unwrap())
    })?;

    let Tally { passes, failures } = tally.into_inner().unwrap();
    let passed: usize = passes.values().sum();
    println!("{passed} passed and {failures} failed in {:.0?}: {passes:?}", start.elapsed());
    if failures > 0 {
        return Ok(ExitCode::FAILURE);
    }
    workshop.remove()?;
    Ok(ExitCode::SUCCESS)
}
