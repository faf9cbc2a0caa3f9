//! Starts a job, and stays with it to its end.
//!
//! The launcher is on the path of no lock and no page. It starts nodes (`local`, or `ssh` and `relay`),
//! shows their workers' output, answers `status`, and exits as the job does (`supervisor`).

pub mod cluster;
mod console;
mod diagnosis;
mod event;
mod forming;
pub mod local;
mod output;
pub mod relay;
pub mod setting;
mod slurm;
pub mod ssh;
mod startup;
mod stuck;
mod supervisor;
pub mod survey;

pub use console::say;

use crate::options::RunOptions;
use crate::report::Report;
use crate::status::socket;
use cluster::{Cluster, Role};
use console::Console;
use event::{Event, News};
use local::{Audience, Local};
use lockclock_node::control::Order;
use lockclock_node::program::find_program;
use lockclock_protocol::Slot;
use lockclock_protocol::job::{Mode, OnFailure};
use lockclock_sys::process::MACHINES_VARIABLE;
use output::{Stream, Style};
use setting::Setting;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;
use std::{env, thread};
use supervisor::Supervisor;

/// How long an orderly end may take after Ctrl-C. Then the launcher just dies, which ends the job too.
const INTERRUPT_PATIENCE: Duration = Duration::from_secs(3);

/// Tells workers, whose output is a socket, that it ends on a terminal and should come line by line.
const TERMINAL_VARIABLE: &str = "LOCKCLOCK_TERMINAL";

/// The nodes that a launcher has started. Dropping this kills them, and waits for their last output.
trait Nodes {
    /// Sends an order without waiting. A node that is gone, or has long been stopped, misses it.
    fn order(&mut self, slot: Slot, order: &Order);
    /// Reaps processes that have ended.
    fn tidy(&mut self);
}

/// The job was ended by this signal to the launcher.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by signal {0}")]
struct Interrupted(i32);

impl Interrupted {
    /// The exit status by which a shell reports that signal.
    fn status(&self) -> i32 {
        128 + self.0
    }
}

/// Runs `program` (its path, then its arguments) as a job, and gives the job's exit status.
pub fn run(options: &RunOptions, program: &[OsString]) -> anyhow::Result<u8> {
    let setting = Setting::new(options, Cluster::find(options)?, program)?;
    match &setting.cluster.role {
        Role::Posing => drop(find_program(&program[0])?),
        Role::Task(step) if !step.is_first_task => return Ok(0),
        Role::Task(step) if step.machine == 0 && setting.job.on_failure == OnFailure::Continue => {
            step.fragility().into_iter().for_each(say);
        }
        _ => {}
    }
    // A machine without the program says so itself, when its node starts.
    if setting.job.mode == Mode::Threads
        && let Ok(path) = find_program(&program[0])
    {
        crate::preflight::inspect(&path)?.into_iter().for_each(say);
    }
    let report = Report::prepare(options, &setting)?;
    let (sender, events) = mpsc::channel();
    forward_signals(sender.clone())?;
    let queries = sender.clone();
    let socket = socket::listen(&setting.name, move |stream| drop(queries.send(Event::Query(stream))))?;
    let mut nodes = start_nodes(options, &setting, &socket, sender)?;
    let plan = match startup::start(&setting, &mut *nodes, &events, options.quiet) {
        Ok(plan) => plan,
        Err(error) => return error.downcast().map(|signal: Interrupted| signal.status() as u8),
    };
    let (ending, picture) = Supervisor::new(&setting, plan.addresses, nodes).run(&events);
    ending.reason.iter().for_each(say);
    report.deliver(&ending, picture)?;
    Ok(ending.status as u8)
}

fn forward_signals(events: Sender<Event>) -> io::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    thread::spawn(move || {
        if let Some(signal) = signals.forever().next() {
            let _ = events.send(Event::Signal(signal));
            thread::sleep(INTERRUPT_PATIENCE);
            let _ = signal_hook::low_level::emulate_default_handler(signal);
        }
    });
    Ok(())
}

fn start_nodes(
    options: &RunOptions,
    setting: &Setting,
    socket: &str,
    events: Sender<Event>,
) -> anyhow::Result<Box<dyn Nodes>> {
    let style = Style {
        whole_lines: matches!(setting.job.mode, Mode::Ranks(2..)),
        tagged: options.tag_output,
        merged: console::is_one_place(),
    };
    let console = Arc::new(Console::new(events.clone()));
    let machines = if setting.cluster.role == Role::Posing { 1 } else { setting.job.machines };
    let added = [(socket::VARIABLE, socket.to_owned()), (MACHINES_VARIABLE, machines.to_string())];
    let mut environment: Vec<_> =
        env::vars_os().chain(added.map(|(name, value)| (name.into(), value.into()))).collect();
    environment.extend(io::stdout().is_terminal().then(|| (TERMINAL_VARIABLE.into(), "1".into())));
    Ok(if setting.cluster.role == Role::Head {
        Box::new(ssh::Remote::start(setting, &environment, style, &events, console)?)
    } else {
        let audience = Arc::new(Here { events, console });
        Box::new(Local::start(
            setting.own_slots(),
            &setting.program,
            environment,
            style,
            Stdio::inherit(),
            audience,
        )?)
    })
}

/// The audience of nodes that are this launcher's own children.
struct Here {
    events: Sender<Event>,
    console: Arc<Console>,
}

impl Audience for Here {
    fn hear(&self, slot: Slot, news: News) {
        let _ = self.events.send(Event::News(slot, news));
    }

    fn show(&self, stream: Stream, bytes: &[u8]) {
        self.console.write(stream, bytes);
    }
}
