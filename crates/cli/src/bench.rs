//! `lockclock bench`: starts a job whose ranks are this same binary, running a workload.

use crate::launch;
use anyhow::{Context, ensure};
use clap::{Args, ValueEnum, value_parser};
use lockclock_launch::options::{MAX_RANKS, RunOptions};
use lockclock_launch::units::parse_size;
use lockclock_workloads::bench::{self, Settings, Workload};
use std::ffi::OsString;

/// The subcommand that each rank runs.
pub const RANK_COMMAND: &str = "bench-rank";

const DEFAULT_LOCKS: u32 = 20_000;
const DEFAULT_SLAB_BYTES: u64 = 128 << 20;
const MAX_SECONDS: f64 = 86_400.0;

/// What to measure.
#[derive(Args)]
pub struct BenchOptions {
    /// What a critical section, or a step, does
    #[arg(value_enum)]
    workload: Kind,
    /// Workers in all [default: 500 for hot, 8 for stencil, otherwise 64]
    #[arg(long, value_name = "N", conflicts_with = "ranks", value_parser = value_parser!(u32).range(1..=MAX_RANKS))]
    workers: Option<u32>,
    /// How long to measure
    #[arg(long, value_name = "S", default_value_t = 10.0, value_parser = between(0.001, MAX_SECONDS))]
    seconds: f64,
    /// Seconds of work before the measurement starts
    #[arg(long, value_name = "S", default_value_t = 0.0, value_parser = between(0.0, MAX_SECONDS))]
    warmup: f64,
    /// Decides the workers' random choices
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Locks to choose from
    #[arg(long, value_name = "N", default_value_t = DEFAULT_LOCKS, value_parser = value_parser!(u32).range(1..))]
    locks: u32,
    /// The Zipf exponent of the choice of lock; 0 is uniform
    #[arg(long, value_name = "X", default_value_t = 0.0, value_parser = between(0.0, 10.0))]
    skew: f64,
    /// The share of each worker's sections that go to locks of its own
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = between(0.0, 1.0))]
    affinity: f64,
    /// Sections that arrive each second, in all; waits count from the intended start [default: no pauses;
    /// for stencil, no sections]
    #[arg(long, value_name = "N", value_parser = between(0.001, 1e9))]
    rate: Option<f64>,
    /// Divide the arrivals among equal groups of consecutive workers in these proportions, such as their machines'
    /// speeds [default: evenly]
    // For machines of unequal speeds, whose slowest would otherwise make the tail (journal 632). Off, since it needs those speeds.
    #[arg(long, value_name = "N,N,...", requires = "rate", value_delimiter = ',', value_parser = between(0.001, 1e9))]
    shares: Vec<f64>,
    /// Warm up without pauses, so that the arrivals begin with the measurement, and with no backlog
    // For a job so large that it is too slow for the rate until it is warm (journal 632). Off, since `--rate` alone never lets a worker off.
    #[arg(long, requires = "rate")]
    unpaced_warmup: bool,
    /// All workers meet at a barrier this often
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1..=86_400_000))]
    barrier_ms: Option<u64>,
    /// For records: where they lie [default: packed]
    #[arg(long, value_enum)]
    layout: Option<Layout>,
    /// For spread records: write all the memory between them first, and check it at the end
    #[arg(long, requires = "layout")]
    fill: bool,
    /// For hot: append each record to a ring of this size
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    ring: Option<u64>,
    /// For stencil: the size of each worker's slab [default: 128M]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    size: Option<u64>,
    /// Print the result as one line of JSON, with a timeline
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Kind {
    /// Check and rewrite the 320-byte record of one lock
    Records,
    /// Change 320 bytes at a random place in the 3.2 MB of one lock
    Scatter,
    /// Rewrite a 320-byte record under the only lock
    Hot,
    /// Step a 3-D wave on slabs, with a barrier after each step
    Stencil,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Layout {
    /// Side by side, about 13 to a page
    Packed,
    /// 3.2 MB apart
    Spread,
}

fn between(least: f64, most: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| (least..=most).contains(number));
        number.ok_or_else(|| format!("write a number from {least} to {most}"))
    }
}

impl BenchOptions {
    fn settings(&self) -> anyhow::Result<Settings> {
        let kind = self.workload;
        ensure!(self.layout.is_none() || kind == Kind::Records, "--layout is for the records workload");
        ensure!(self.ring.is_none() || kind == Kind::Hot, "--ring is for the hot workload");
        ensure!(self.size.is_none() || kind == Kind::Stencil, "--size is for the stencil workload");
        ensure!(
            self.barrier_ms.is_none() || kind != Kind::Stencil,
            "stencil has a barrier in every step; drop --barrier-ms"
        );
        let workload = match kind {
            Kind::Records => {
                Workload::Records { spread: self.layout == Some(Layout::Spread), filled: self.fill }
            }
            Kind::Scatter => Workload::Scatter,
            Kind::Hot => Workload::Hot { ring_bytes: self.ring },
            Kind::Stencil => Workload::Stencil { slab_bytes: self.size.unwrap_or(DEFAULT_SLAB_BYTES) },
        };
        Ok(Settings {
            workload,
            locks: if kind == Kind::Hot { 1 } else { self.locks },
            seconds: self.seconds,
            warmup_seconds: self.warmup,
            seed: self.seed,
            skew: self.skew,
            affinity: self.affinity,
            rate: self.rate,
            shares: self.shares.clone(),
            unpaced_warmup: self.unpaced_warmup,
            barrier_ms: self.barrier_ms,
        })
    }

    fn default_workers(&self) -> u32 {
        match self.workload {
            Kind::Records | Kind::Scatter => 64,
            Kind::Hot => 500,
            Kind::Stencil => 8,
        }
    }
}

/// Runs the job, and gives its exit status.
pub fn launch(bench: &BenchOptions, mut run: RunOptions) -> anyhow::Result<u8> {
    let settings = bench.settings()?;
    let workers = bench.workers.or(run.ranks).unwrap_or(bench.default_workers());
    let needed = settings.shared_bytes(workers);
    ensure!(needed <= run.memory, "this benchmark needs --memory {}G", needed.div_ceil(1 << 30));
    run.ranks = Some(workers);
    // The workloads make no atomic of a region, so no rank need search this large file for one.
    run.trust.push(lockclock_marking::class::RUST_CODE.into());
    run.name.get_or_insert_with(|| "bench".into());

    let binary = std::env::current_exe().context("cannot find this command's own file")?;
    let mut program: Vec<OsString> =
        vec![binary.into(), RANK_COMMAND.into(), serde_json::to_string(&settings)?.into()];
    program.extend(bench.json.then(|| "--json".into()));
    launch::run(&run, &program)
}

/// Does one rank's part, and gives its exit status.
pub fn run_rank(settings: &str, json: bool) -> anyhow::Result<u8> {
    let Some(report) = bench::run(&serde_json::from_str(settings)?)? else { return Ok(0) };
    println!("{}", if json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(u8::from(!report.ok))
}
