//! The options that describe a job, shared by every subcommand that starts one.

use crate::units::{parse_duration, parse_link, parse_size, parse_size_or_zero};
use anyhow::ensure;
use clap::{Args, ValueEnum, value_parser};
use lockclock_marking::policy::Policy;
use lockclock_memory::{BLOCK_PAGES, PAGE_SIZE};
use lockclock_node::emulation::LinkSpeed;
use lockclock_protocol::Limits;
use lockclock_protocol::job::{self, Job, Mode, Regime};
use lockclock_protocol::race::OnRace;
use std::io::IsTerminal;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::Duration;

/// The most nodes in a job.
const MAX_SLOTS: usize = 4096;
/// The most ranks in a job: as many as a stamp can tell apart.
pub const MAX_RANKS: i64 = 1 << 14;
/// The most shared address space that fits between its base and the libraries.
const MAX_MEMORY: u64 = 32 << 40;
/// Below this, the scheduler's own delays would look like failures.
const MIN_FAILURE_TIMEOUT: Duration = Duration::from_millis(50);
/// The default failure timeout of a job that a failure ends.
const STOP_TIMEOUT: Duration = Duration::from_secs(60);

/// Where and how to run a job.
#[derive(Args, Clone, Debug)]
pub struct RunOptions {
    /// Machines to emulate on this one, each on a loopback address [default: 3]
    #[arg(long, value_name = "N", conflicts_with = "hosts", value_parser = value_parser!(u16).range(1..))]
    pub nodes: Option<u16>,
    /// The emulated machines are this round trip apart, and each sends and receives at most RATE bytes a second,
    /// as in 2ms,200M
    #[arg(long, value_name = "RTT[,RATE]", conflicts_with = "hosts", value_parser = parse_link)]
    pub link: Option<LinkSpeed>,
    /// Real machines, started over ssh: a list with commas, or @FILE with one on each line
    #[arg(long, value_name = "LIST")]
    pub hosts: Option<String>,
    /// This is machine I of --hosts, and something else starts the others
    #[arg(long, value_name = "I", requires_all = ["hosts", "key_file"])]
    pub host_index: Option<u16>,
    /// With --host-index: join the job if it is running, as a second try does; without it, wait for that job's end
    #[arg(long, requires = "host_index")]
    pub rejoin: bool,
    /// The hosts, in their order, lie in N racks of equal size, each of which may fail as one [default: as the host
    /// file or Slurm's topology says; otherwise copies are far apart in the list]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(3..))]
    pub racks: Option<u16>,
    /// Nodes on each machine; they fail together
    #[arg(long, value_name = "K", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    pub nodes_per_host: u16,
    /// Consecutive ranks or threads that stay together on one node [default: each node's own cores, or
    /// 1 if the machines are emulated]
    #[arg(long, value_name = "K", overrides_with = "workers_per_node")]
    pub workers_per_node: Option<NonZeroU16>,
    /// Count main as the first node's first worker, for programs in which it does a thread's share of the work
    // It spares the first node one thread too many. Off, since most programs' main only waits (journal 95).
    #[arg(long)]
    pub count_main: bool,
    /// Run N copies of main, which share named regions, instead of spreading one main's threads
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=MAX_RANKS))]
    pub ranks: Option<u32>,
    /// What an unlock passes on to the mutex's next holder [default: release]
    #[arg(long, value_enum, overrides_with = "consistency")]
    pub consistency: Option<Consistency>,
    /// This executable, library or Python package hands nothing between threads by atomic loads and stores;
    /// `jit` for generated code, or `all`. It may be repeated, and adds to LOCKCLOCK_TRUST
    #[arg(long, value_name = "NAME")]
    pub trust: Vec<String>,
    /// Run marked code as if it were not, which is slower, and forgives the races that one machine forgives
    // Off, since a page then has one writer at a time; use it for a program with data races (journal 1320).
    #[arg(long)]
    pub strict: bool,
    /// What to do when two threads or ranks are found to have stored different values to one byte, with nothing
    /// to order their stores
    #[arg(long, value_enum, default_value_t = Races::Stop, overrides_with = "races")]
    pub races: Races,
    /// What a worker's death does to the job [default: restart for as long as the job can go back; stop for ranks]
    #[arg(
        long,
        value_enum,
        overrides_with = "on_failure",
        env = "LOCKCLOCK_ON_FAILURE",
        hide_env_values = true
    )]
    pub on_failure: Option<OnFailure>,
    /// Keep no second copies, and let an unlock return at once; any machine's death then ends the job
    // A section then waits for no round trip. Off, since promise 1 is the default; use it for a job that is short
    // enough to run again (journal 110).
    #[arg(long)]
    pub run_ahead: bool,
    /// Silence after which a machine is given up [default: 1s with continue, 5s with restart, 60s with stop; with no
    /// mode named, 5s while the job can go back and otherwise 60s]
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    pub failure_timeout: Option<Duration>,
    /// With restart: the time between checkpoints [default: so that they cost about 3%]
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    pub checkpoint_every: Option<Duration>,
    /// With restart: programs that this one has started may be run again, as a compiler may; what they did is not undone
    #[arg(long)]
    pub rerun_children: bool,
    /// The shared address space, reserved and not allocated
    #[arg(long, value_name = "SIZE", default_value = "64G", value_parser = parse_size)]
    pub memory: u64,
    /// The most that a node and its workers keep of pages stored elsewhere, apart from those that they are
    /// writing or have just used
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub cache: Option<u64>,
    /// With less of a machine's memory free, its node passes pages on to others [default: a sixteenth; more with restart or continue]
    #[arg(long, value_name = "SIZE", value_parser = parse_size_or_zero)]
    pub keep_free: Option<u64>,
    /// Machines that hold each saved write; with restart, each checkpoint [default: 2]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..))]
    pub copies: Option<u8>,
    /// Saved also means on disk, in one folder of DIR for each node; with restart, checkpoints go there
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Start the ranks on the regions that an earlier job saved in --data; with restart, go on from its last checkpoint
    #[arg(long, requires = "data", value_enum, value_name = "WHICH", num_args = 0..=1, require_equals = true, default_missing_value = "last")]
    pub resume: Option<Resume>,
    /// With --resume and restart: the output's reader has so many bytes of all that the job has printed; a job that cannot tell asks
    #[arg(long, requires = "resume", value_name = "BYTE")]
    pub print_from: Option<u64>,
    /// Resume ranks even if their data has a part of a critical section, or may lack the last writes
    #[arg(long, requires = "resume")]
    pub repair: bool,
    /// A file that holds the job's secret: 16 bytes or more, and closed to other users [default: a fresh secret]
    #[arg(long, value_name = "F")]
    pub key_file: Option<PathBuf>,
    /// The first port, UDP and TCP; each further node of a machine takes the next [default: a free one;
    /// with --host-index, one that follows from the name and the hosts]
    #[arg(long, value_name = "P", value_parser = value_parser!(u16).range(1..))]
    pub port: Option<u16>,
    /// The job's name for status and top [default: the program's]
    #[arg(long, value_name = "JOB")]
    pub name: Option<String>,
    /// At exit, write sections, waits, bytes by purpose and failures to FILE, as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// At exit, show which lines of the program the time went to, and why
    // It names the line to mend in a slow job. Off, since it takes up to 2.5% more processor time (journal 281).
    #[arg(long)]
    pub profile: bool,
    /// Write a timeline of every worker and node to FILE, which Perfetto opens; FILE.I where machine I has a
    /// launcher of its own
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Start each line of output with its rank or thread, as in "[3] "
    #[allow(rustdoc::broken_intra_doc_links, reason = "this is the help text")]
    #[arg(long)]
    pub tag_output: bool,
    /// At exit, say where time and bytes went [default: when standard error is a terminal]
    #[arg(long, overrides_with = "quiet")]
    pub summary: bool,
    /// Show neither progress nor the summary
    #[arg(long, short)]
    pub quiet: bool,
    /// Let a job stand whose workers are all blocked: for a debugger, or for a signal to wake them
    #[arg(long)]
    pub allow_deadlock: bool,
    /// The largest IP packet to send [default: what the routes allow, and by UDP up to 9000]
    #[arg(long, value_name = "BYTES", value_parser = value_parser!(u16).range(1280..=9000))]
    pub mtu: Option<u16>,
    /// Keep each node and its workers to their own share of a machine's cores [default: if there is one
    /// core for each node, and more ranks than nodes]
    #[arg(long, value_name = "true|false", hide_possible_values = true)]
    pub bind: Option<bool>,
    /// Keep address randomisation for ranks that outnumber the cores, which makes them slower; not with restart
    // It hardens a job that reads untrusted input. Off, since ranks that share a core then spoil each other's
    // branch predictions (journal 57).
    #[arg(long)]
    pub random_addresses: bool,
    /// For tests: shrink every limit, so that a small program takes the paths of a large one
    #[arg(long, hide = true)]
    pub shrunk_limits: bool,
    /// For tests: have nodes reserve cores and use their send threads most of the time, whatever the load
    #[arg(long, hide = true)]
    pub busy_nodes: bool,
}

/// The values of `--consistency`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Consistency {
    /// Only what was written under that mutex
    Entry,
    /// Everything, as POSIX says. `auto` is another name for it
    #[value(alias = "auto")]
    Release,
}

/// The values of `--resume`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Resume {
    /// What was saved last
    Last,
    /// The same, but start afresh if nothing has been saved
    IfAny,
    /// With restart: the checkpoint from before the program had SIGINT, SIGHUP, SIGUSR1 or SIGUSR2
    BeforeSignal,
}

/// The values of `--races`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Races {
    /// Name the data, and stop if that leaves a word which nobody stored, or once more than 64 bytes have raced
    Stop,
    /// Name the data, and go on
    Warn,
}

/// The values of `--on-failure`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum OnFailure {
    /// It ends the job
    Stop,
    /// The others go on, if the program handles deaths; a threads program still ends with main
    Continue,
    /// The whole job goes back to its last checkpoint, and the program sees no error
    Restart,
}

/// What the user says of a job's code, by these options and by `LOCKCLOCK_TRUST`.
pub fn policy(is_strict: bool, trusted: &[String]) -> Policy {
    let variable = std::env::var_os("LOCKCLOCK_TRUST").unwrap_or_default();
    Policy::new(is_strict, trusted.iter().map(String::as_str).chain([&*variable.to_string_lossy()]))
}

impl RunOptions {
    /// The mode that has been named, or else `restart` for threads, unless another option rules that out.
    pub fn on_failure(&self) -> OnFailure {
        let stops = self.ranks.is_some() || self.run_ahead || self.random_addresses;
        self.on_failure.unwrap_or(if stops { OnFailure::Stop } else { OnFailure::Restart })
    }

    /// Whether the job restarts only by default, so that it would rather give up going back than be held up or stopped by that.
    pub fn is_best_effort(&self) -> bool {
        self.on_failure.is_none() && self.data.is_none()
    }

    /// For how long a job that restarts waits for a silent machine while it cannot go back, if that is longer than usual.
    pub fn patience(&self) -> Option<Duration> {
        (self.is_best_effort() && self.failure_timeout.is_none()).then_some(STOP_TIMEOUT)
    }

    /// How many machines hold each saved write or checkpoint.
    pub fn copies(&self, machines: usize) -> u8 {
        let is_alone = machines == 1 && self.on_failure.is_none() && self.ranks.is_none();
        self.copies.unwrap_or(if is_alone { 1 } else { 2 })
    }

    /// Whether a summary is to be shown at exit.
    pub fn wants_summary(&self) -> bool {
        self.summary || (!self.quiet && std::io::stderr().is_terminal())
    }

    /// What the job does about data races.
    pub fn on_race(&self) -> OnRace {
        match self.races {
            _ if self.strict => OnRace::Forgive,
            Races::Stop => OnRace::Stop,
            Races::Warn => OnRace::Warn,
        }
    }

    fn limits(&self) -> Limits {
        /// What is fetched ahead of a fault may take one part in this many of `--cache`, or it would evict itself.
        const AHEAD_SHARE: u64 = 8;
        let limits = if self.shrunk_limits { Limits::SHRUNK } else { Limits::USUAL };
        let room = self
            .cache
            .map_or(u64::MAX, |cache| (cache / AHEAD_SHARE / PAGE_SIZE as u64).max(4 * BLOCK_PAGES));
        Limits { read_ahead_pages: limits.read_ahead_pages.min(room), ..limits }
    }

    fn check_restart(&self) -> anyhow::Result<()> {
        let restarts = self.on_failure() == OnFailure::Restart;
        ensure!(restarts || self.checkpoint_every.is_none(), "--checkpoint-every needs --on-failure restart");
        ensure!(restarts || !self.rerun_children, "--rerun-children needs --on-failure restart");
        ensure!(restarts || self.print_from.is_none(), "--print-from needs --on-failure restart");
        ensure!(
            restarts || self.resume != Some(Resume::BeforeSignal),
            "--resume=before-signal needs --on-failure restart"
        );
        Ok(())
    }

    /// Refuses the combinations of options that belong to none of the regimes.
    fn regime(&self) -> anyhow::Result<Regime> {
        ensure!(
            !(self.repair && matches!(self.on_failure(), OnFailure::Restart)),
            "--repair is for the regions of ranks, and not for the checkpoints of --on-failure restart"
        );
        let on_failure = match self.on_failure() {
            OnFailure::Stop => job::OnFailure::Stop,
            OnFailure::Continue => job::OnFailure::Continue,
            // A death ends the incarnation that it happens in, and `--data` is only for checkpoints.
            OnFailure::Restart => return Ok(Regime::RunAhead),
        };
        ensure!(
            self.data.is_none() || self.ranks.is_some(),
            "--data needs --ranks: a threads program cannot be resumed, since its threads' stacks are not saved, unless it runs with --on-failure restart"
        );
        if on_failure == job::OnFailure::Stop && self.data.is_none() {
            return Ok(if self.run_ahead { Regime::RunAhead } else { Regime::Stop });
        }
        ensure!(
            !self.run_ahead,
            "--run-ahead lets an unlock return before it is saved, so it cannot go with --on-failure continue, or \
             with --ranks and --data, which rely on what was saved; leave one of them out"
        );
        Ok(Regime::OutliveWorkers(on_failure))
    }

    /// Anything less than POSIX's rule can lose a race-free program's stores, so the user must ask for it.
    fn consistency(&self) -> job::Consistency {
        match self.consistency {
            Some(Consistency::Entry) => job::Consistency::Entry,
            Some(Consistency::Release) | None => job::Consistency::Release,
        }
    }

    /// The settings of a job on this many machines.
    pub fn job(&self, machines: usize) -> anyhow::Result<Job> {
        let patience = match self.on_failure() {
            OnFailure::Stop => STOP_TIMEOUT,
            OnFailure::Continue => Duration::from_secs(1),
            OnFailure::Restart => Duration::from_secs(5),
        };
        self.check_restart()?;
        ensure!(
            !self.strict || self.ranks.is_none() && self.on_failure() != OnFailure::Continue,
            "--strict cannot go with --ranks or --on-failure continue, whose code must be marked or trusted; leave it out"
        );
        let failure_timeout = self.failure_timeout.unwrap_or(patience);
        let copies = self.copies(machines);
        let slots = machines * usize::from(self.nodes_per_host);
        ensure!(slots <= MAX_SLOTS, "a job has at most {MAX_SLOTS} nodes, and this one would have {slots}");
        ensure!(
            machines >= usize::from(copies) || (self.run_ahead && self.on_failure() == OnFailure::Stop),
            "{copies} copies of each write need {copies} machines, and the job has {machines}; \
             add machines, or use --copies {machines}"
        );
        ensure!(self.memory <= MAX_MEMORY, "--memory can be at most {}T", MAX_MEMORY >> 40);
        ensure!(
            failure_timeout >= MIN_FAILURE_TIMEOUT,
            "--failure-timeout must be at least {MIN_FAILURE_TIMEOUT:?}"
        );
        Ok(Job {
            machines: machines as u16,
            nodes_per_host: self.nodes_per_host,
            workers_per_node: self.workers_per_node.unwrap_or(NonZeroU16::MIN),
            count_main: self.count_main,
            copies,
            mode: self.ranks.map_or(Mode::Threads, Mode::Ranks),
            consistency: self.consistency(),
            regime: self.regime()?,
            failure_timeout,
            memory: self.memory.next_multiple_of(4096),
            cache: self.cache,
            limits: self.limits(),
            racks: Default::default(),
            crews: Default::default(),
        })
    }
}
