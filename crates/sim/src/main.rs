//! `lockclock-sim`: runs many seeds, or replays one.

use clap::{Parser, Subcommand};
use lockclock_sim::{Tally, Trial, run, trace};
use log::Level;
use std::cell::Cell;
use std::io::Write;
use std::panic;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// Runs the protocol on simulated machines, and checks it against the memory model.
#[derive(Parser)]
struct Options {
    /// Also kill, crash, restart, pause and cut off.
    #[arg(long, global = true)]
    faults: bool,
    /// Also keep disks, stop all machines, spoil disks and resume.
    #[arg(long, global = true)]
    disks: bool,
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
        /// How many to run at once [default: one for each core].
        #[arg(long)]
        threads: Option<usize>,
        /// Gives up after this many have failed. More than one needs `--profile sim`.
        #[arg(long, default_value_t = 1)]
        failures: u64,
    },
    /// Runs one seed, and prints all that happens.
    Replay {
        /// Which.
        seed: u64,
        /// `info` for programs and faults, `debug` for rings too, `trace` for messages between nodes too.
        #[arg(long, default_value = "trace")]
        level: Level,
    },
}

thread_local! {
    static SEED: Cell<u64> = const { Cell::new(0) };
}

fn main() -> ExitCode {
    let Options { faults, disks, command } = Options::parse();
    let (trial, flag) = match (disks, faults) {
        (true, _) => (Trial::Disks, " --disks"),
        (_, true) => (Trial::Faults, " --faults"),
        _ => (Trial::Noise, ""),
    };
    panic::set_hook(Box::new(move |panic| {
        let seed = SEED.get();
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        let what = panic.payload_as_str().unwrap_or_default();
        eprintln!("seed {seed} failed at {place}: {what}\n  to see why: lockclock-sim replay {seed}{flag}");
    }));
    match command {
        Command::Run { seeds, from, threads, failures } => {
            let threads =
                threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
            run_many(from..from + seeds, trial, threads, failures)
        }
        Command::Replay { seed, level } => {
            SEED.set(seed);
            trace::follow(move |line| {
                if line.level <= level && writeln!(std::io::stdout(), "{line}").is_err() {
                    std::process::exit(0);
                }
            });
            println!("{:?}", run(seed, trial));
            ExitCode::SUCCESS
        }
    }
}

fn run_many(seeds: std::ops::Range<u64>, trial: Trial, threads: usize, most_failures: u64) -> ExitCode {
    let (start, next, failed) = (Instant::now(), AtomicU64::new(seeds.start), AtomicU64::new(0));
    let work = || {
        let wanted = |seed: &u64| seeds.contains(seed) && failed.load(Relaxed) < most_failures;
        let mut total = Tally::default();
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(wanted) {
            SEED.set(seed);
            match panic::catch_unwind(|| run(seed, trial)) {
                Ok(tally) => total = total + tally,
                Err(_) => _ = failed.fetch_add(1, Relaxed),
            }
        }
        total
    };
    let total = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads
            .into_iter()
            .fold(Tally::default(), |sum, thread| sum + thread.join().expect("panics are caught"))
    });
    let (passed, failed) = (total.finished + total.stopped + total.blocked, failed.into_inner());
    println!("{passed} seeds passed and {failed} failed in {:.1?}\n{total:?}", start.elapsed());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
