//! Starts a job, and stays with it to its end.
//!
//! The launcher is on the path of no lock and no page. It settles the job (`setting`), starts its `nodes`, gets
//! them listening (`startup`), answers `status` until the job ends (`supervisor`), and leaves a `report`,
//! and perhaps a `profile` and a `trace`.

pub mod cluster;
mod ends;
mod event;
mod names;
pub mod nodes;
mod preflight;
mod profile;
mod report;
pub mod restart;
pub mod setting;
mod slurm;
mod startup;
mod supervisor;
mod trace;

use crate::logging;
use crate::options::{OnFailure, RunOptions};
use crate::status::socket;
use crate::terminal::say;
use cluster::{Cluster, Role};
use event::{Event, Interrupted};
use lockclock_node::program::find_program;
use lockclock_protocol::job::Mode;
use report::Report;
use setting::Setting;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::ffi::OsString;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;
use std::{io, thread};
use supervisor::Supervisor;
use tracing::info;

/// How long an orderly end may take after Ctrl-C. Then the launcher just dies, which ends the job too.
const INTERRUPT_PATIENCE: Duration = Duration::from_secs(3);

/// Runs `program` (its path, then its arguments) as a job, and gives the job's exit status.
pub fn run(options: &RunOptions, program: &[OsString]) -> anyhow::Result<u8> {
    logging::start("launcher".into())?;
    let setting = Setting::new(options, Cluster::find(options)?, program)?;
    info!(name = setting.name, role = ?setting.cluster.role, job = ?setting.job, "starting a job");
    match &setting.cluster.role {
        Role::Emulating => drop(find_program(&program[0])?),
        Role::Task(step) if !step.is_first_task => return Ok(0),
        Role::Task(step) if step.machine == 0 && options.on_failure != OnFailure::Stop => {
            step.fragility().into_iter().for_each(say);
        }
        _ => {}
    }
    // A machine without the program says so itself, when its node starts.
    match find_program(&program[0]) {
        Ok(path) if setting.job.mode == Mode::Threads => {
            preflight::inspect(&path, setting.job.on_failure())?;
        }
        Ok(path) if setting.checkpoints.is_some() => drop(preflight::read_loadable(&path)?),
        _ => {}
    }
    let report = Arc::new(Report::prepare(options, &setting)?);
    if setting.checkpoints.is_some() {
        return restart::run(setting, report);
    }
    let (sender, events) = mpsc::channel();
    forward_signals(sender.clone())?;
    let queries = sender.clone();
    let socket = socket::listen(&setting.name, move |stream| drop(queries.send(Event::Query(stream))))?;
    let mut nodes = nodes::start(&setting, &socket, sender, report.clone())?;
    let plan = match startup::start(&setting, &mut *nodes, &events, options.quiet) {
        Ok(plan) => plan,
        Err(error) => return error.downcast().map(|signal: Interrupted| signal.status() as u8),
    };
    let (ending, picture) = Supervisor::new(&setting, plan.addresses, nodes).run(&events);
    info!(status = ending.status, "no process of the job is left here");
    report.deliver(&ending, Some(picture))?;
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
