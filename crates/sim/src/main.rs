//! `lockclock-sim`: runs many seeds, replays one, or hunts the planted bugs.

mod case;
#[cfg(feature = "planted-bugs")]
mod hunt;

use case::Case;
use clap::{Parser, Subcommand};
use lockclock_sim::{Scale, Tally, Trial, trace};
use std::io::Write;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;
use tracing::Level;

/// Runs the protocol on simulated machines, and checks it against the memory model.
#[derive(Parser)]
struct Options {
    /// Also kill, crash, restart, pause and cut off.
    #[arg(long, global = true)]
    faults: bool,
    /// Also keep disks, stop all machines, spoil disks and resume.
    #[arg(long, global = true)]
    disks: bool,
    /// Run under wardens, which take checkpoints and go back to them while machines fail.
    #[arg(long, global = true)]
    restarts: bool,
    /// Make machines fail in a job that does little but step.
    #[arg(long, global = true)]
    halos: bool,
    /// Have teams keep to a node each, and hear of each other only through locks.
    #[arg(long, global = true)]
    teams: bool,
    /// Large sections, where unlocks run ahead. Half the seeds have faults.
    #[arg(long, global = true)]
    stacks: bool,
    /// Records under `release` that are sometimes used without their locks. Half the seeds have faults.
    #[arg(long, global = true)]
    ledgers: bool,
    /// Nested locks over packed cells, whose tokens carry debts. A third of the seeds have faults, and a third restarts.
    #[arg(long, global = true)]
    depots: bool,
    /// Posted updates and reductions. A third of the seeds have faults, and a third restarts.
    #[arg(long, global = true)]
    reductions: bool,
    /// The protocol's limits.
    #[arg(long, global = true, value_enum, default_value_t = Scale::Usual)]
    limits: Scale,
    /// Switch this planted bug on.
    #[cfg(feature = "planted-bugs")]
    #[arg(long, global = true, value_enum)]
    bug: Option<planted::Bug>,
    /// How many seeds to run at once [default: one for each core].
    #[arg(long, global = true)]
    threads: Option<usize>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a range of seeds, and names those that fail.
    Run {
        /// How many.
        seeds: u64,
        /// The first.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// Gives up after this many have failed. More than one needs `--profile sim`.
        #[arg(long, default_value_t = 1)]
        failures: u64,
    },
    /// Runs one seed, and prints all that happens.
    Replay {
        /// Which.
        seed: u64,
        /// `info` for programs, faults and views, `debug` for rings and decisions too, `trace` for messages too.
        #[arg(long, default_value = "trace")]
        level: Level,
    },
    /// Switches each planted bug on in turn, or only `--bug`, and fails unless some seed catches it.
    #[cfg(feature = "planted-bugs")]
    Bugs {
        /// Gives a bug up after this many seeds of each kind.
        #[arg(long, default_value_t = 20_000)]
        seeds: u64,
        /// Writes the cases that caught them to `catches.txt`, which the next hunt tries first.
        #[arg(long)]
        remember: bool,
    },
}

impl Options {
    fn case(&self, seed: u64) -> Case {
        let trial = match (self.restarts, self.disks, self.faults) {
            _ if self.halos => Trial::Halos,
            _ if self.teams => Trial::Teams,
            _ if self.stacks => Trial::Stacks,
            _ if self.reductions => Trial::Reductions,
            _ if self.ledgers => Trial::Ledgers,
            _ if self.depots => Trial::Depots,
            (true, ..) => Trial::Restarts,
            (_, true, _) => Trial::Disks,
            (.., true) => Trial::Faults,
            _ => Trial::Noise,
        };
        Case {
            seed,
            trial,
            scale: self.limits,
            #[cfg(feature = "planted-bugs")]
            bug: self.bug,
        }
    }

    /// Does the same work on each thread.
    fn in_parallel<T: Send>(&self, work: impl Fn() -> T + Sync) -> Vec<T> {
        let count =
            self.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..count).map(|_| scope.spawn(&work)).collect();
            threads.into_iter().map(|thread| thread.join().expect("panics are caught")).collect()
        })
    }
}

fn main() -> ExitCode {
    let options = Options::parse();
    case::report_failures();
    let is_well = match options.command {
        Command::Run { seeds, from, failures } => run_many(from..from + seeds, failures, &options),
        Command::Replay { seed, level } => replay(options.case(seed), level),
        #[cfg(feature = "planted-bugs")]
        Command::Bugs { seeds, remember } => hunt::catches_all(seeds, remember, &options),
    };
    if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(case: Case, level: Level) -> bool {
    trace::follow(move |line| {
        if line.level <= level && writeln!(std::io::stdout(), "{line}").is_err() {
            std::process::exit(0);
        }
    });
    case.run().inspect(|tally| println!("{tally:?}")).is_ok()
}

fn run_many(seeds: Range<u64>, most_failures: u64, options: &Options) -> bool {
    let (start, next, failed) = (Instant::now(), AtomicU64::new(seeds.start), AtomicU64::new(0));
    let totals = options.in_parallel(|| {
        let wanted = |seed: &u64| seeds.contains(seed) && failed.load(Relaxed) < most_failures;
        let mut total = Tally::default();
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(wanted) {
            match options.case(seed).run() {
                Ok(tally) => total = total + tally,
                Err(_) => _ = failed.fetch_add(1, Relaxed),
            }
        }
        total
    });
    let total = totals.into_iter().fold(Tally::default(), |sum, total| sum + total);
    let (passed, failed) = (total.finished + total.stopped + total.blocked, failed.into_inner());
    println!("{passed} seeds passed and {failed} failed in {:.1?}\n{total:?}", start.elapsed());
    failed == 0
}
