//! What the user can ask of a fault test, and the job's command line that follows from it.

use super::fault::Kind;
use super::network::MOST_MACHINES;
use clap::value_parser;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Keeps the records of a job that is resumed small enough to check in memory.
const MOST_BLACKOUTS: i64 = 100;
/// Fewer machines could not outvote the one that is struck.
const FEWEST_MACHINES: i64 = 3;

/// The options of a fault test.
#[derive(Clone, Debug, clap::Args)]
pub struct Chaos {
    /// Machines to emulate
    #[arg(long, value_name = "N", default_value_t = 5)]
    #[arg(value_parser = value_parser!(u8).range(FEWEST_MACHINES..=MOST_MACHINES as i64))]
    pub(super) machines: u8,
    /// Workers in each job [default: 4 for each machine]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(6..))]
    pub(super) workers: Option<u32>,
    /// Consecutive workers that stay together on one node
    #[arg(long, value_name = "K", default_value_t = 2, value_parser = value_parser!(u16).range(1..))]
    pub(super) workers_per_node: u16,
    /// How many faults to cause
    #[arg(long, value_name = "N", default_value_t = 26)]
    pub(super) faults: u32,
    /// Which faults, with commas; each comes once before any comes again [default: all]
    #[arg(long, value_name = "LIST", value_enum, value_delimiter = ',')]
    pub(super) kinds: Vec<Kind>,
    /// Decides the faults and what each worker does [default: a fresh one]
    #[arg(long)]
    pub(super) seed: Option<u64>,
    /// The job's failure timeout, to which pauses and cuts are scaled
    #[arg(long, value_name = "T", default_value = "1s", value_parser = humantime::parse_duration)]
    pub(super) failure_timeout: Duration,
    /// Faults between one repair and the next; the job needs more copies than this
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u8).range(1..))]
    pub(super) at_once: u8,
    /// Run with --data, and this many times kill all machines, perhaps spoil one's disk, and resume
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "threads")]
    #[arg(value_parser = value_parser!(u16).range(..=MOST_BLACKOUTS))]
    pub(super) blackouts: u16,
    /// Leave dead machines dead
    #[arg(long)]
    pub(super) no_rejoin: bool,
    /// Run `PROGRAM RECORDS SEED WORKERS`, a threads program that keeps the same records, and spare main's machine
    #[arg(long, value_name = "PROGRAM")]
    pub(super) threads: Option<PathBuf>,
    /// Keep all records and logs in this new folder [default: only those of a job that fails]
    #[arg(long, value_name = "DIR")]
    pub(super) keep: Option<PathBuf>,
    /// More options for `lockclock run`, such as --copies 3
    #[arg(last = true, value_name = "RUN OPTIONS")]
    pub(super) run_options: Vec<OsString>,
}

impl Chaos {
    /// The arguments of `lockclock run`, for a job that has been resumed `run` times.
    pub(super) fn arguments(&self, lockclock: &Path, records: &Path, seed: u64, run: u16) -> Vec<OsString> {
        let timeout = format!("{}ms", self.failure_timeout.as_millis());
        let workers = self.workers.unwrap_or(4 * u32::from(self.machines)).to_string();
        let mut arguments: Vec<OsString> = vec!["--on-failure=continue".into(), "--failure-timeout".into()];
        arguments.push(timeout.into());
        arguments.push(format!("--workers-per-node={}", self.workers_per_node).into());
        arguments.extend_from_slice(&self.run_options);
        arguments.extend((run > 0).then(|| "--resume".into()));
        let (seed, run) = (seed.to_string(), run.to_string());
        match &self.threads {
            Some(program) => {
                arguments.extend(["--count-main".into(), "--".into()]);
                arguments.extend([program.into(), records.into(), seed.into(), workers.into()]);
            }
            None => {
                // The workload makes no atomic of a region, so no rank need search this large file for one.
                arguments.push("--trust=rust-code".into());
                arguments.extend(["--ranks".into(), workers.into(), "--".into(), lockclock.into()]);
                arguments.extend(
                    ["chaos", "worker", "--seed", &seed, "--run", &run, "--records"].map(OsString::from),
                );
                arguments.extend([records.into(), format!("--crew={}", self.workers_per_node).into()]);
            }
        }
        arguments
    }
}
