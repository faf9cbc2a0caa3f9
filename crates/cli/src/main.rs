//! The `lockclock` command.

mod bench;
mod chaos;
mod compiler;
mod doctor;
mod launch;
mod manual;
mod top;

use clap::{CommandFactory, Parser, Subcommand};
use lockclock_launch::options::RunOptions;
use lockclock_launch::{allocation, nodes, signals, status, steering, terminal};
use lockclock_node::version::Version;
use std::ffi::OsString;
use std::process::ExitCode;
use std::sync::LazyLock;

const EXAMPLES: &str = "\
Examples:
  lockclock run --nodes 4 -- ./solver              four nodes on this machine
  lockclock run --hosts n01,n02,n03 -- ./solver    over ssh
  srun --no-kill -N 4 lockclock run -- ./solver    under Slurm
  lockclock top                                    watch it

LOCKCLOCK_SSH names another remote shell, with its options.
LOCKCLOCK_TRUST lists names for --trust, with commas.
LOCKCLOCK_LOG=info, debug or trace makes the launcher and the nodes log to standard error.";

static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} ({})", env!("CARGO_PKG_VERSION"), Version::own()));

/// Shared memory for a cluster, which can survive the loss of a machine.
///
/// Runs an unmodified POSIX threads program with its threads on many machines, or a program of ranks that
/// share named regions. Writes made under a mutex travel with it. Nothing needs root.
///
/// By default a threads program that loses a machine goes back to a checkpoint, and an unlock waits for no copy.
/// With --on-failure stop, the default for ranks, those writes are on two machines before the unlock returns, but
/// the job ends if it loses a worker. With --on-failure continue the other workers go on, with every saved write.
#[derive(Parser)]
#[command(name = "lockclock", version = VERSION.as_str(), max_term_width = 110, after_long_help = EXAMPLES)]
struct Cli {
    /// The version of the launcher that started this process over ssh
    #[arg(long, hide = true)]
    started_by: Option<String>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a program on a cluster, and exit as it does
    Run {
        #[command(flatten)]
        options: RunOptions,
        /// The program and its arguments
        #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
        program: Vec<OsString>,
    },
    #[command(flatten)]
    Compiler(compiler::CompilerCommand),
    /// Show a running job's nodes, and who holds and who waits for what
    Status(status::StatusOptions),
    /// Watch a running job: rates, waits, traffic, nodes and the busiest locks
    Top(status::Choice),
    /// Take a machine out of a job that restarts, and lose no work
    Drain(steering::SteeringOptions),
    /// Bring a machine into a job that restarts, in the place of one that has left or been lost
    Add(steering::SteeringOptions),
    /// Take over a job that restarts over ssh and has lost its command: show the rest of its output, and exit as it does
    Attach(lockclock_warden::head::AttachOptions),
    /// Give a running job's figures to Prometheus
    Metrics(status::metrics::MetricsOptions),
    /// Check that machines and the network between them are fit for lockclock
    Doctor(doctor::DoctorOptions),
    #[command(hide = true)]
    Examine,
    #[command(hide = true)]
    Manual { share: std::path::PathBuf },
    #[command(hide = true)]
    Node(nodes::local::NodeOptions),
    #[command(hide = true)]
    Relay,
    #[command(name = lockclock_warden::head::COMMAND, hide = true)]
    Warden,
    #[command(name = lockclock_warden::REACH_COMMAND, hide = true)]
    ReachWarden,
    #[command(name = nodes::leftovers::SEND_COMMAND, hide = true)]
    SendRest,
    #[command(name = nodes::leftovers::SHOW_COMMAND, hide = true)]
    ShowRest,
    #[command(name = nodes::leftovers::HOLD_COMMAND, hide = true)]
    HoldInput,
    #[command(name = nodes::leftovers::ANSWER_COMMAND, hide = true)]
    AnswerCalls,
    /// Measure a workload on a cluster, checking every answer
    Bench {
        #[command(flatten)]
        bench: bench::BenchOptions,
        #[command(flatten, next_help_heading = "Job options")]
        options: RunOptions,
    },
    #[command(name = bench::RANK_COMMAND, hide = true)]
    BenchRank {
        settings: String,
        #[arg(long)]
        json: bool,
    },
    /// Kill, pause and cut off machines under a workload, and check the five promises
    Chaos(chaos::ChaosCommand),
}

impl Command {
    /// Gives the exit status.
    fn execute(self) -> anyhow::Result<u8> {
        match self {
            Self::Run { options, program } => allocation::run(options, |it| launch::run(&it, &program)),
            Self::Compiler(command) => command.execute(),
            Self::Status(options) => options.show(),
            Self::Top(choice) => top::watch(&choice),
            Self::Drain(options) => options.drain(),
            Self::Add(options) => options.add(),
            Self::Attach(options) => lockclock_warden::attach(&options),
            Self::ReachWarden => lockclock_warden::reach(),
            Self::Metrics(options) => options.serve(),
            Self::Doctor(options) => options.examine(),
            Self::Examine => doctor::serve(),
            Self::Manual { share } => manual::write(Cli::command(), &share),
            Self::Node(options) => options.serve(),
            Self::Relay => nodes::relay::serve(),
            Self::Warden => lockclock_warden::head::serve(),
            Self::SendRest => nodes::leftovers::send(),
            Self::ShowRest => nodes::leftovers::show(),
            Self::HoldInput => nodes::leftovers::hold(),
            Self::AnswerCalls => nodes::leftovers::answer(),
            Self::Bench { bench, options } => allocation::run(options, |it| bench::launch(&bench, it)),
            Self::BenchRank { settings, json } => bench::run_rank(&settings, json),
            Self::Chaos(command) => command.execute(),
        }
    }
}

fn main() -> ExitCode {
    signals::await_children();
    lockclock_sys::address_space::lift_limits();
    let Cli { started_by, command } = Cli::parse();
    let checked = started_by.as_deref().map_or(Ok(()), nodes::ssh::check_version);
    ExitCode::from(checked.and_then(|()| command.execute()).unwrap_or_else(|error| {
        terminal::say(format_args!("{error:#}"));
        terminal::status_for(&error)
    }))
}
