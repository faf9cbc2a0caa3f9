//! The command that starts every warden, here or over ssh. It keeps nothing but its place in the job's output.
//!
//! Each piece of output says where it belongs, so one that a new initiator sends again is shown only once.

use super::input;
use super::streams::{Down, Streams, Up, tell};
use super::warden;
use crate::launch::cluster::Role;
use crate::launch::event::Interrupted;
use crate::launch::nodes::console::write_output;
use crate::launch::nodes::relay::GREETING;
use crate::launch::nodes::{self, ssh};
use crate::launch::report::Report;
use crate::launch::setting::Setting;
use crate::status::picture::Picture;
use anyhow::{Context, bail};
use lockclock_node::control;
use lockclock_protocol::job::Ending;
use lockclock_protocol::restart::unshown;
use lockclock_sys::descendants::{adopt_orphans, children, end_descendants};
use lockclock_sys::warden::receive;
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGPIPE, SIGTERM};
use signal_hook::iterator::Signals;
use std::ffi::OsString;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;
use std::{env, thread};

/// The hidden subcommand that is a warden.
pub const COMMAND: &str = "warden";
/// How long the other wardens get to leave, once one has reported the end.
const CLOSING_PATIENCE: Duration = Duration::from_millis(300);

/// The head's first message to a warden.
#[derive(Serialize, Deserialize)]
struct Start {
    setting: Setting,
    directory: PathBuf,
    environment: Vec<(OsString, OsString)>,
}

enum Event {
    Up(Up),
    Gone { host: String, had_begun: bool },
    Signal(i32),
}

/// Runs the job to its end.
pub fn run(setting: &Setting, report: &Report) -> anyhow::Result<(Ending, Option<Picture>)> {
    adopt_orphans();
    let (strangers, (sender, events)) = (children(), mpsc::channel());
    let (mut signals, signalled) = (Signals::new([SIGINT, SIGTERM])?, sender.clone());
    thread::spawn(move || signals.forever().try_for_each(|signal| signalled.send(Event::Signal(signal))));
    let wardens = (0..setting.job.machines).map(|machine| start(setting, machine, sender.clone()));
    let outcome = wardens
        .collect::<anyhow::Result<Vec<_>>>()
        .and_then(|wardens| follow(wardens, &events, report, setting.data.is_some()));
    end_descendants(&strangers);
    outcome
}

fn follow(
    wardens: Vec<Sender<Down>>,
    events: &mpsc::Receiver<Event>,
    report: &Report,
    has_data: bool,
) -> anyhow::Result<(Ending, Option<Picture>)> {
    let (mut shown, mut living, wardens) = (0, wardens.len(), Arc::new(wardens));
    let tell_all =
        |wardens: &[Sender<Down>], down: Down| wardens.iter().for_each(|it| drop(it.send(down.clone())));
    let readers = wardens.clone();
    input::read(move |offset, bytes, rest| {
        tell_all(&readers, Down::Input(offset, bytes.to_vec().into(), rest))
    });
    let by_signal = |signal| (Ending { status: Interrupted(signal).status(), reason: None }, None);
    let mut may_adjourn = has_data;
    let mut end: Option<(Ending, Option<Picture>)> = None;
    while living > 0 {
        let Ok(event) = events.recv_timeout(if end.is_some() { CLOSING_PATIENCE } else { Duration::MAX })
        else {
            break;
        };
        match event {
            Event::Up(Up::Output(offset, bytes)) => {
                let rest = unshown(&bytes, offset, shown);
                if !write_output(rest) {
                    return Ok(by_signal(SIGPIPE));
                }
                shown = shown.max(offset + bytes.len() as u64);
                tell_all(&wardens, Down::Shown(shown));
            }
            Event::Up(Up::Progress(progress)) => report.hear(progress),
            Event::Up(Up::Unheld(bytes)) => _ = write_output(&bytes),
            Event::Up(Up::Ended(ending, json)) => {
                if end.is_none() {
                    tell_all(&wardens, Down::End(ending.clone()));
                }
                let pictures = json.and_then(|json| serde_json::from_str(&json).ok()).into_iter();
                let (ending, other) = end.take().unwrap_or((ending, None));
                end = Some((ending, pictures.chain(other).max_by_key(|it: &Picture| it.nodes_reporting)));
            }
            Event::Gone { host, had_begun: false } => bail!("the job cannot start without {host}"),
            Event::Gone { .. } => living -= 1,
            Event::Signal(SIGTERM) if std::mem::take(&mut may_adjourn) => tell_all(&wardens, Down::Adjourn),
            Event::Signal(signal) => return Ok(by_signal(signal)),
        }
    }
    let remedy =
        if has_data { "run the same command with --resume to go on" } else { "its checkpoint is lost" };
    let reason = Some(format!("every machine is gone from the job; {remedy}"));
    Ok(end.unwrap_or((Ending { status: Ending::FAILED, reason }, None)))
}

fn start(setting: &Setting, machine: u16, events: Sender<Event>) -> anyhow::Result<Sender<Down>> {
    let host = setting.cluster.hosts[usize::from(machine)].name.clone();
    let mut child = spawn(&host, &setting.cluster.role)?;
    let (mut stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
    child.stderr.take().map(|mut stderr| thread::spawn(move || io::copy(&mut stderr, &mut io::stderr())));
    let mut own = setting.clone();
    own.cluster.role = Role::Member(machine);
    let directory = env::current_dir().context("the working directory is gone")?;
    let start = Start { setting: own, directory, environment: nodes::environment(setting) };
    let (sender, downs) = mpsc::channel::<Down>();
    thread::spawn(move || {
        control::send(&mut stdin, &start)?;
        downs.iter().try_for_each(|down| control::send(&mut stdin, &down))
    });
    thread::spawn(move || {
        let heard = ssh::messages(stdout).try_fold(false, |_, up| events.send(Event::Up(up)).map(|()| true));
        events.send(Event::Gone { host, had_begun: heard? })
    });
    Ok(sender)
}

fn spawn(host: &str, role: &Role) -> anyhow::Result<Child> {
    if *role == Role::Head {
        return ssh::start(host, &[COMMAND.into()]);
    }
    let mut command = Command::new(env::current_exe()?);
    command.arg(COMMAND).stdin(Stdio::piped()).stdout(Stdio::piped());
    command.spawn().context("cannot start a machine's warden; check `ulimit -u` and `ulimit -n`")
}

/// Is a warden for the head at the other end of standard input and output.
pub fn serve() -> anyhow::Result<u8> {
    io::stdout().write_all(GREETING.as_bytes())?;
    let Start { setting, directory, environment } =
        receive(io::stdin()).context("a warden is started by `lockclock run`")?;
    env::set_current_dir(&directory).with_context(|| {
        format!("the working directory must exist on every machine, and {} does not", directory.display())
    })?;
    crate::logging::start(format!("warden {}", setting.cluster.own_machine().unwrap_or(0)))?;
    let report = Box::new(|progress| tell(&Up::Progress(progress)));
    let (ending, picture) = warden::run(setting.with_environment(environment), Streams::Heads, report)?;
    tell(&Up::Ended(ending, picture.map(|picture| serde_json::to_string(&picture)).transpose()?));
    Ok(0)
}
