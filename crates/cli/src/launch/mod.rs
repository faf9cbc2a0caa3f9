//! Starts a job, and stays with it to its end.

mod rejoining;

use lockclock_launch::cluster::{self, Cluster, Role};
use lockclock_launch::event::Event;
use lockclock_launch::options::{OnFailure, RunOptions};
use lockclock_launch::report::{Outcome, Report, ReportFile};
use lockclock_launch::setting::Setting;
use lockclock_launch::signals::{self, Scope};
use lockclock_launch::status::socket;
use lockclock_launch::supervisor::{self, Supervisor};
use lockclock_launch::terminal::{self, say};
use lockclock_launch::turns::Turn;
use lockclock_launch::{allocation, ends, idle, logging, nodes, preflight, record, startup, stdin};
use lockclock_node::program::find_program;
use lockclock_protocol::job::{Ending, Mode};
use std::ffi::OsString;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;
use tracing::info;

/// Runs `program` (its path, then its arguments) as a job, and gives the job's exit status.
pub fn run(options: &RunOptions, program: &[OsString]) -> anyhow::Result<u8> {
    signals::start(options.on_failure() == OnFailure::Restart && options.data.is_some());
    logging::start("launcher".into())?;
    let file = ReportFile::prepare(options)?;
    launch(options, program, file.clone()).inspect_err(|error| {
        let ending =
            Ending { status: terminal::status_for(error).into(), reason: Some(format!("{error:#}")) };
        let outcome = Outcome { ending, picture: None, has_left: false };
        file.iter().try_for_each(|file| file.write(&outcome, None)).unwrap_or_else(say);
    })
}

fn launch(options: &RunOptions, program: &[OsString], file: Option<ReportFile>) -> anyhow::Result<u8> {
    let turn = match cluster::step_of(options) {
        Some(step) if step.is_first_task => Turn::take(&step, &Setting::name_of(options, program)?),
        _ => Turn::default(),
    };
    let mut setting = Setting::new(options, Cluster::find(options)?, program)?.with_turn(turn.number);
    info!(name = setting.name, role = ?setting.cluster.role, job = ?setting.job, "starting a job");
    match &setting.cluster.role {
        Role::Emulating => drop(find_program(&program[0])?),
        Role::Task(step) if !step.is_first_task => return Ok(idle::stay().map(|()| 0)?),
        Role::Task(step) if step.machine == 0 && options.on_failure() != OnFailure::Stop => {
            step.fragility().into_iter().for_each(say);
        }
        _ => {}
    }
    // In a job that restarts, the wardens decide whose input counts.
    if matches!(&setting.cluster.role, Role::Task(step) if step.machine > 0) && setting.checkpoints.is_none()
    {
        stdin::drain();
    }
    // A machine without the program says so itself, when its node starts.
    match find_program(&program[0]) {
        Ok(path) if setting.job.mode == Mode::Threads => {
            preflight::inspect(&path, setting.job.on_failure())?;
            if preflight::is_wrapper(&path, &program[1..])? {
                let name = path.display();
                say(format_args!(
                    "warning: {name} makes no threads, and a program that it starts runs on one machine, outside the job; \
                     put it in front of `lockclock run`"
                ));
            }
        }
        Ok(path) if setting.checkpoints.is_some() => drop(preflight::read_loadable(&path)?),
        _ => {}
    }
    if let (Mode::Ranks(2..), Ok(path)) = (setting.job.mode, find_program(&program[0])) {
        preflight::refuse_unknown_ranks(&path, &setting.policy)?;
    }
    if turn.is_early {
        await_predecessor(&setting)?;
    }
    if let Role::Member(machine) = setting.cluster.role {
        setting.standing = rejoining::await_turn(&setting, machine, options.rejoin)?;
    }
    let report = Arc::new(Report::prepare(options, &setting, file)?);
    let mut outcome = if setting.checkpoints.is_some() {
        setting.ends = ends::Ends::own(setting.data.is_some());
        lockclock_warden::run(setting.clone(), &report)
    } else {
        supervise(&setting, &report, options.quiet)
    }?;
    rejoining::wait_if_early(&outcome.ending)?;
    nodes::console::admit_loss(&mut outcome.ending);
    if !outcome.has_left {
        turn.end();
        record::end();
    }
    // The command that has started a task does that once the job has ended.
    if !(outcome.has_left && setting.ends.are_commands) {
        stdin::leave_rest()
            .unwrap_or_else(|error| say(format_args!("cannot move on in standard input: {error}")));
    }
    let status = outcome.ending.status;
    allocation::task::note_end(&outcome, setting.checkpoints.is_some());
    report.deliver(outcome)?;
    // A refusal changes nothing.
    if ![0, Ending::FAILED].contains(&status) {
        lockclock_warden::note_last_length(&setting)
            .unwrap_or_else(|error| info!("the output's length is not noted: {error}"));
    }
    Ok(status as u8)
}

/// Waits while the job that this machine has left is running. The others cannot begin the next before its end.
fn await_predecessor(setting: &Setting) -> anyhow::Result<()> {
    const KNOCK_GAP: Duration = Duration::from_secs(1);
    let mut addresses = setting.predecessors_addresses()?;
    let mut has_explained = false;
    while let Some(place) = addresses.iter().position(|&address| supervisor::listens(address)) {
        if !std::mem::replace(&mut has_explained, true) {
            say("this machine has left the step's last job, and waits for its end to begin the next");
        }
        addresses.rotate_left(place);
        thread::sleep(KNOCK_GAP);
    }
    Ok(())
}

/// Runs a job that does not restart.
fn supervise(setting: &Setting, report: &Arc<Report>, quiet: bool) -> anyhow::Result<Outcome> {
    let (sender, events) = mpsc::channel();
    forward_signals(setting, sender.clone());
    let queries = sender.clone();
    let socket = socket::listen(&setting.name, move |stream| drop(queries.send(Event::Query(stream))))?;
    let mut nodes = nodes::start(setting, &socket, sender, report.clone())?;
    let plan = match startup::start(setting, &mut *nodes, &events, quiet) {
        Ok(plan) => plan,
        Err(error) => return error.downcast().map(Outcome::interrupted),
    };
    let outcome = Supervisor::new(setting, plan.addresses, nodes).run(&events);
    info!(status = outcome.ending.status, "no process of the job is left here");
    Ok(outcome)
}

fn forward_signals(setting: &Setting, events: Sender<Event>) {
    let (forwarded, scope) = (events.clone(), if setting.is_apart() { Scope::Machine } else { Scope::Job });
    // Nobody listens once the job has ended.
    let interrupt = move |signal| {
        let _ = events.send(Event::Signal(signal));
        // If that does not end the launcher it just dies, which ends the job too.
        thread::sleep(signals::PATIENCE);
    };
    signals::attend(scope, move |signal| drop(forwarded.send(Event::Forward(signal))), interrupt);
}
