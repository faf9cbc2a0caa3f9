//! The command that starts every warden, here or over ssh. It keeps nothing but the input, and its place in the job's output.
//!
//! Each piece of output says where it belongs, so one that a new initiator sends again is shown only once.
//! Over ssh the job outlives it, unless it has said [`Down::Quit`], and another command may [`attach`].

mod members;

use super::fallback::HeldOutput;
use super::pipes::{self, Downlink, News, Sequel};
use super::requests::{self, Asker};
use super::streams::{Down, Streams, Up, tell};
use super::ticket::{Detached, Ticket};
use super::warden;
use super::{attachment, input};
use crate::launch::cluster::{Host, Role};
use crate::launch::event::Interrupted;
use crate::launch::nodes::console::{Cut, is_full, sync_output, write_output, write_output_in_steps};
use crate::launch::nodes::leftovers;
use crate::launch::nodes::local::{end_all_that_can_die, raise_descriptor_limit};
use crate::launch::nodes::relay::GREETING;
use crate::launch::nodes::{self, ssh};
use crate::launch::report::{Outcome, Report};
use crate::launch::setting::Setting;
use crate::launch::stdin::{self, Appetite};
use crate::launch::stopwatch::Stopwatch;
use crate::launch::surroundings::Surroundings;
use crate::launch::{INTERRUPT_PATIENCE, signals};
use crate::status::picture::Picture;
use crate::status::socket;
use crate::terminal::say;
use anyhow::{Context, bail};
use lockclock_protocol::job::Ending;
use lockclock_protocol::restart::unshown;
use lockclock_sys::descendants::{adopt_orphans, children};
use lockclock_sys::warden::receive;
use members::Wardens;
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGHUP, SIGPIPE, SIGTERM};
use signal_hook::iterator::Signals;
use std::collections::BTreeSet;
use std::io::{self, IsTerminal, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{env, thread};

/// The hidden subcommand that is a warden.
pub const COMMAND: &str = "warden";
/// How long wardens that have nothing left to show get to leave, once one has reported the end.
const CLOSING_PATIENCE: Duration = Duration::from_millis(300);
/// The longest that the loop sleeps.
const TICK: Duration = Duration::from_millis(100);

/// The head's first message to a warden.
#[derive(Serialize, Deserialize)]
struct Start {
    setting: Setting,
    /// Without them, it is to be an usher to the warden that is there already.
    surroundings: Option<Surroundings>,
}

enum Event {
    Up(u16, Up),
    /// A warden's messages have ended.
    Gone(u16),
    /// So have its errors, and they have all been shown.
    Closed(u16),
    /// Or else they have ended with this.
    Left(u16, Sequel),
    Query(UnixStream),
    Signal(i32),
    Request(Asker),
}

/// The head's loop.
struct Head<'a> {
    setting: &'a Setting,
    /// Only the command that has started the job has one.
    report: Option<&'a Report>,
    /// If the job is to outlive this command.
    ticket: Option<Ticket>,
    /// The machines that are known to have no warden.
    absent: BTreeSet<u16>,
    wardens: Wardens,
    events: Sender<Event>,
    /// The host list, and then the machines that have been added.
    hosts: Vec<Host>,
    /// Who waits for which machine to go or come, and the machines whose wardens are about to exit for that.
    askers: Vec<(u16, Asker)>,
    drained: BTreeSet<u16>,
    /// The machines whose wardens have yet to speak, those whose wardens may speak again, and those that may yet show errors.
    unheard: BTreeSet<u16>,
    living: BTreeSet<u16>,
    open: BTreeSet<u16>,
    /// The machines that ran the job at its end.
    members: Vec<u16>,
    /// Those that have children of the program's and have yet to leave them, and what the others have left.
    parents: BTreeSet<u16>,
    sequels: Vec<Sequel>,
    /// Bytes of output.
    shown: u64,
    held: HeldOutput,
    stashes: Vec<std::path::PathBuf>,
    /// The latest incarnation to have changed what was shown.
    last_rewriter: u32,
    is_adjourning: bool,
    /// The same with `--data`, but set even while the loop waits for the reader of the output.
    has_sigterm: Arc<AtomicBool>,
    /// That reader has been given up since.
    is_stalled: bool,
    /// Who wants a picture, and the warden that has been asked for it.
    query: Option<(Vec<UnixStream>, u16, Stopwatch)>,
    end: Option<Outcome>,
}

/// Runs the job to its end.
pub fn run(setting: &Setting, report: &Report) -> anyhow::Result<Outcome> {
    let mut setting = setting.clone();
    let ticket = (setting.cluster.role == Role::Head).then(|| issue_ticket(&setting)).flatten();
    setting.outlives_head = ticket.is_some();
    lead(&setting, Some(report), ticket, 0)
}

/// Follows a job that has lost its head to its end.
pub fn attach(Detached { ticket, setting, shown }: Detached) -> anyhow::Result<Outcome> {
    lead(&setting, None, Some(ticket), shown)
}

fn issue_ticket(setting: &Setting) -> Option<Ticket> {
    for Detached { setting, .. } in Detached::all(Some(&setting.name)) {
        say(format_args!(
            "an earlier job of this name has lost its command, and may still run; {}",
            way_back(&setting)
        ));
    }
    let warn = |error: &_| {
        say(format_args!("the job will end with this command, since ~/.config cannot be written: {error}"))
    };
    Ticket::issue(setting).inspect_err(warn).ok()
}

fn way_back(setting: &Setting) -> String {
    format!("`lockclock attach --name {}` takes it over", setting.token())
}

fn lead(
    setting: &Setting,
    report: Option<&Report>,
    mut ticket: Option<Ticket>,
    shown: u64,
) -> anyhow::Result<Outcome> {
    adopt_orphans();
    raise_descriptor_limit();
    let (strangers, (sender, events)) = (children(), mpsc::channel());
    forward_signals(sender.clone(), setting.data.is_some(), ticket.is_some())?;
    let has_terminal = io::stdout().is_terminal();
    let (mut last_output, mut sequels, mut stashes) = (Vec::new(), Vec::new(), Vec::new());
    let outcome = Head::start(setting, report, &sender).and_then(|mut head| {
        (head.ticket, head.shown) = (ticket.take(), shown);
        let outcome = head.follow(&events);
        head.part(&outcome, has_terminal, &events);
        (last_output, sequels, stashes) = (head.held.after(head.shown).to_vec(), head.sequels, head.stashes);
        outcome
    });
    ticket.into_iter().for_each(Ticket::remove);
    let masters = if setting.cluster.role == Role::Head { ssh::masters_in_background() } else { Vec::new() };
    let spared = sequels.iter().flat_map(|it| it.processes.iter().copied()).chain(masters);
    end_all_that_can_die(&Vec::from_iter(strangers.into_iter().chain(spared)));
    super::files::stash::remove(&stashes);
    write_output(&last_output);
    sequels.into_iter().filter_map(|it| it.output).for_each(leftovers::leave_to_show);
    outcome
}

/// The loop takes no signal while it waits for the reader of the output. The command then dies of any but the one by which
/// the job `adjourns`. The wardens are told to end, unless the job `outlives` a hangup.
fn forward_signals(events: Sender<Event>, adjourns: bool, outlives: bool) -> io::Result<()> {
    let mut signals = Signals::new(signals::ending())?;
    thread::spawn(move || {
        for signal in signals.forever() {
            // The loop may have ended, and its last words be waiting for the reader.
            let _ = events.send(Event::Signal(signal));
            if signal == SIGTERM && adjourns {
                continue;
            } else if signal != SIGHUP && outlives {
                pipes::quit();
            }
            loop {
                thread::sleep(INTERRUPT_PATIENCE);
                if is_full() {
                    let _ = signal_hook::low_level::emulate_default_handler(signal);
                }
            }
        }
    });
    Ok(())
}

/// Whether this command's own signal is about to follow.
fn is_signalled(signal: i32, events: &Receiver<Event>) -> bool {
    let start = Instant::now();
    let next = || events.recv_timeout(CLOSING_PATIENCE.checked_sub(start.elapsed())?).ok();
    std::iter::from_fn(next).any(|event| matches!(event, Event::Signal(it) if it == signal))
}

impl<'a> Head<'a> {
    fn start(
        setting: &'a Setting,
        report: Option<&'a Report>,
        events: &Sender<Event>,
    ) -> anyhow::Result<Self> {
        // Emulated machines' wardens answer `status` here themselves.
        if setting.cluster.role == Role::Head {
            let events = events.clone();
            socket::listen(&setting.name, move |asker| drop(events.send(Event::Query(asker))))?;
        }
        let added = setting.added.iter().map(|(_, host)| host);
        let hosts = Vec::from_iter(setting.cluster.hosts.iter().chain(added).cloned());
        let machines = BTreeSet::from_iter(0..hosts.len() as u16);
        let surroundings = report.map(|_| Surroundings::own(nodes::environment(setting))).transpose()?;
        let wardens = machines.iter().map(|&machine| start(setting, &surroundings, machine, events.clone()));
        let wardens = Wardens::new(wardens.collect::<anyhow::Result<_>>()?);
        let asked = events.clone();
        requests::listen(&setting.name, "", move |asker| drop(asked.send(Event::Request(asker))))?;
        let (readers, signalled) = (wardens.clone(), wardens.clone());
        signals::forward_user_signals(move |signal| signalled.tell_all(&Down::Signal(signal)));
        // A job that resumes must compare its input with the checkpoint's before the program can ask for any.
        let resumes = setting.data.as_ref().is_some_and(|it| it.resume);
        if report.is_some() {
            input::read(
                if resumes { Appetite::Eager } else { Appetite::Sparing },
                setting.data.is_some(),
                move |offset, bytes, rest| {
                    readers.tell_all(&Down::Input(offset, bytes.to_vec().into(), rest))
                },
            );
        }
        let has_sigterm = Arc::<AtomicBool>::default();
        if setting.data.is_some() {
            signal_hook::flag::register(SIGTERM, has_sigterm.clone())?;
        }
        Ok(Self {
            setting,
            report,
            ticket: None,
            absent: BTreeSet::new(),
            wardens,
            events: events.clone(),
            hosts,
            askers: Vec::new(),
            drained: BTreeSet::new(),
            unheard: machines.clone(),
            living: machines.clone(),
            open: machines,
            members: Vec::new(),
            parents: BTreeSet::new(),
            sequels: Vec::new(),
            shown: 0,
            held: HeldOutput::default(),
            stashes: Vec::new(),
            last_rewriter: 0,
            is_adjourning: false,
            has_sigterm,
            is_stalled: false,
            query: None,
            end: None,
        })
    }

    fn host(&self, machine: u16) -> &str {
        &self.hosts[usize::from(machine)].name
    }

    fn follow(&mut self, events: &Receiver<Event>) -> anyhow::Result<Outcome> {
        let mut quiet = Stopwatch::start();
        while !self.open.is_empty() && !self.is_out_of_patience(quiet.elapsed())? {
            let event = events.recv_timeout(TICK).ok();
            let is_progress = match &event {
                Some(Event::Up(machine, _)) if self.end.is_none() => {
                    self.unheard.remove(machine) || self.unheard.is_empty()
                }
                None | Some(Event::Up(_, Up::Beat) | Event::Query(_)) => false,
                Some(_) => true,
            };
            if let Some(event) = event
                && let Some(signal) = self.handle(event, events)?
            {
                return Ok(Outcome::interrupted(Interrupted(signal)));
            }
            if is_progress || pipes::are_held_up() {
                quiet = Stopwatch::start();
            }
            if self.query.as_mut().is_some_and(|(.., waited)| waited.elapsed() > socket::PATIENCE / 4) {
                self.ask_next();
            }
        }
        let remedy = match self.setting.data {
            Some(_) => "run the same command with --resume to go on",
            None => "its checkpoint is lost",
        };
        let ending = Ending::failed(match self.ticket.is_some() && self.absent.len() < self.hosts.len() {
            true => "the connection to every machine is lost".into(),
            false => format!("every machine is gone from the job; {remedy}"),
        });
        Ok(self.end.take().unwrap_or(Outcome { ending, picture: None, has_left: false }))
    }

    /// Ends a job that could outlive this command, unless its user has only lost sight of it.
    fn part(&mut self, outcome: &anyhow::Result<Outcome>, has_terminal: bool, events: &Receiver<Event>) {
        let Some(ticket) = self.ticket.take() else { return };
        let is_by =
            |signal| outcome.as_ref().is_ok_and(|it| it.ending.status == Interrupted(signal).status());
        let is_hung_up = || is_by(SIGHUP) || is_by(SIGPIPE) && (has_terminal || is_signalled(SIGHUP, events));
        let is_over = self.absent.len() == self.hosts.len();
        if !is_over && (self.open.is_empty() || outcome.is_err() && self.report.is_none() || is_hung_up()) {
            self.held = HeldOutput::default();
        } else if self.quit(events) || is_over {
            return ticket.remove();
        }
        self.stashes.clear();
        say(format_args!("the job goes on for as long as its machines do; {}", way_back(self.setting)));
    }

    /// Tells the wardens to end. Says whether so many have that the rest cannot go on.
    fn quit(&mut self, events: &Receiver<Event>) -> bool {
        pipes::quit();
        let mut waited = Stopwatch::start();
        // No job forms without every machine.
        let has_begun = self.unheard.is_empty() || self.report.is_none();
        while has_begun && !self.living.is_empty() && waited.elapsed() < INTERRUPT_PATIENCE {
            if let Ok(Event::Gone(machine)) = events.recv_timeout(TICK) {
                self.living.remove(&machine);
            }
        }
        !has_begun || 2 * self.living.len() <= self.hosts.len()
    }

    /// Whether to wait no longer for wardens to leave, when nothing has moved for so long.
    fn is_out_of_patience(&self, quiet: Duration) -> anyhow::Result<bool> {
        let is_remote = self.setting.cluster.role == Role::Head;
        if self.end.is_none() {
            if let Some(host) = self.unheard.first().map(|&machine| self.host(machine))
                && is_remote
                && self.report.is_some()
                && quiet > ssh::PATIENCE
            {
                bail!(ssh::no_answer(host));
            }
            return Ok(false);
        }
        // Emulated machines write their errors themselves, before the job can end.
        let is_awaited = |it: &&u16| (is_remote || self.parents.contains(it)) && self.open.contains(it);
        let Some(&awaited) = self.members.iter().find(is_awaited) else {
            return Ok(quiet > CLOSING_PATIENCE);
        };
        let is_late = quiet > ssh::patience(self.setting.job.failure_timeout);
        if is_late {
            say(format_args!("{} was lost as the job ended, with any last errors", self.host(awaited)));
        }
        Ok(is_late)
    }

    /// Gives the signal as if by which the job is to end at once, if any.
    fn handle(&mut self, event: Event, events: &Receiver<Event>) -> anyhow::Result<Option<i32>> {
        match event {
            Event::Up(_, Up::Output(..)) if self.is_stalled => {}
            Event::Up(_, Up::Output(offset, bytes)) => {
                let rest = unshown(&bytes, offset, self.shown);
                let start = self.shown.max(offset);
                let note = |count| self.ticket.iter().for_each(|it| it.note_shown(start + count as u64));
                match write_output_in_steps(rest, note, || self.has_sigterm.load(Relaxed)) {
                    Ok(()) => note(rest.len()),
                    Err(Cut::Stalled(count)) => {
                        self.is_stalled = true;
                        self.wardens.tell_all(&Down::Adjourn);
                        self.wardens.tell_all(&Down::OutputStalled(self.shown.max(offset) + count as u64));
                        return Ok(None);
                    }
                    Err(Cut::Broken) if self.is_adjourning => {
                        self.wardens.tell_all(&Down::OutputCut);
                        return Ok(None);
                    }
                    Err(Cut::Broken) => return Ok(Some(SIGPIPE)),
                }
                self.shown = self.shown.max(offset + bytes.len() as u64);
                self.held.trim(self.shown);
                match if self.setting.data.is_some() && !rest.is_empty() { sync_output() } else { Ok(()) } {
                    Ok(()) => self.wardens.tell_all(&Down::Shown(self.shown)),
                    Err(reason) => self.handle_end(Ending::failed(reason), None),
                }
            }
            Event::Up(_, Up::Held(number, offset, bytes)) => self.held.add(number, offset, &bytes),
            Event::Up(machine, Up::WantsInput(number)) => {
                let warden = self.wardens.of(machine);
                thread::spawn(move || drop(warden.send(Down::Overflow(input::overflow(number)))));
            }
            Event::Up(_, Up::Stash(path)) => self.stashes.push(path.into()),
            Event::Up(_, Up::Unheld(bytes)) => return Ok((!write_output(&bytes)).then_some(SIGPIPE)),
            // An initiator that has been replaced must not undo its successor's.
            Event::Up(_, Up::Rewrite(number, _)) if number < self.last_rewriter => {}
            Event::Up(_, Up::Rewrite(number, rewrite)) => {
                match nodes::rewrites::commit(&rewrite, self.setting.data.is_some()) {
                    Ok(()) => {
                        self.last_rewriter = number;
                        self.wardens.tell_all(&Down::Rewritten(number));
                    }
                    Err(reason) if self.report.is_none() => {
                        bail!("{reason}, or attach with >> to the job's own file")
                    }
                    Err(reason) => self.handle_end(Ending::failed(reason), None),
                }
            }
            Event::Up(_, Up::Progress(progress)) => _ = self.report.map(|it| it.hear(progress)),
            Event::Up(machine, Up::Absent) => _ = self.absent.insert(machine),
            Event::Up(_, Up::Beat) => {}
            Event::Up(_, Up::InputUsed(bytes)) => stdin::note_used(bytes),
            Event::Up(machine, Up::HasChildren) => _ = self.parents.insert(machine),
            Event::Up(_, Up::Left(_)) => unreachable!("it comes as an event of its own"),
            Event::Left(machine, sequel) => {
                self.living.remove(&machine);
                self.parents.remove(&machine);
                self.members.retain(|&it| it != machine);
                self.sequels.push(sequel);
            }
            Event::Up(machine, Up::Picture(json)) => self.handle_picture(machine, json.into_vec()),
            Event::Up(_, Up::Members(machines)) => self.members = machines,
            Event::Up(_, Up::Ended(ending, json)) => self.handle_end(ending, json),
            // Its warden may be well, and this command has only failed to attach to it.
            Event::Gone(machine) if self.report.is_none() && self.unheard.contains(&machine) => {
                self.living.remove(&machine);
                say(ssh::no_answer(self.host(machine)));
            }
            Event::Gone(machine) => {
                self.living.remove(&machine);
                // If only the connection is lost, that warden goes on, and would send its output into nothing.
                self.wardens.tell_all(&Down::Shun(machine));
            }
            Event::Closed(machine)
                if self.unheard.contains(&machine) && self.end.is_none() && self.report.is_some() =>
            {
                // A signal for every process may end a warden that has only just been started.
                if self.is_adjourning || self.setting.data.is_some() && is_signalled(SIGTERM, events) {
                    return Ok(Some(SIGTERM));
                }
                bail!("the job cannot start without {}", self.host(machine))
            }
            Event::Closed(machine) => self.handle_closed(machine),
            Event::Request(asker) => self.handle_request(asker),
            Event::Up(machine, Up::Answer(request, answer)) => self.handle_answer(machine, request, &answer),
            Event::Query(asker) => match &mut self.query {
                Some((askers, ..)) => askers.push(asker),
                None => self.ask(vec![asker], 0),
            },
            // `timeout` and batch scripts send it more than once.
            Event::Signal(SIGTERM) if self.setting.data.is_some() => {
                if !std::mem::replace(&mut self.is_adjourning, true) {
                    self.wardens.tell_all(&Down::Adjourn);
                }
            }
            Event::Signal(signal) => return Ok(Some(signal)),
        }
        Ok(None)
    }

    fn handle_end(&mut self, ending: Ending, json: Option<String>) {
        if self.end.is_none() {
            self.wardens.tell_all(&Down::End(ending.clone()));
            self.ticket.take().into_iter().for_each(Ticket::remove);
        }
        let end = self.end.get_or_insert(Outcome { ending, picture: None, has_left: false });
        let pictures = json.and_then(|json| serde_json::from_str(&json).ok()).into_iter();
        end.picture = pictures.chain(end.picture.take()).max_by_key(|it: &Picture| it.nodes_reporting);
    }

    /// Asks the first living warden from this machine on for a picture. If there is none, the askers get none.
    fn ask(&mut self, askers: Vec<UnixStream>, first: u16) {
        let mut living = self.living.range(first..).copied();
        let asked = living.find(|&machine| self.wardens.of(machine).send(Down::Query).is_ok());
        self.query = asked.map(|machine| (askers, machine, Stopwatch::start()));
    }

    fn ask_next(&mut self) {
        if let Some((askers, asked, _)) = self.query.take() {
            self.ask(askers, asked + 1);
        }
    }

    fn handle_picture(&mut self, machine: u16, json: Vec<u8>) {
        match self.query.take_if(|(_, asked, _)| *asked == machine) {
            Some((askers, ..)) if json.is_empty() => self.ask(askers, machine + 1),
            Some((askers, ..)) => socket::send(askers, json),
            None => {}
        }
    }
}

fn start(
    setting: &Setting,
    surroundings: &Option<Surroundings>,
    machine: u16,
    events: Sender<Event>,
) -> anyhow::Result<Downlink> {
    let mut own = setting.clone();
    own.cluster.role = Role::Member(machine);
    let start = Start { setting: own, surroundings: surroundings.clone() };
    let hear = move |news| {
        // The loop may have ended.
        let _ = events.send(match news {
            News::Up(up) => Event::Up(machine, up),
            News::Gone => Event::Gone(machine),
            News::Left(sequel) => Event::Left(machine, sequel),
            News::Closed => Event::Closed(machine),
        });
    };
    Ok(pipes::serve(spawn(setting, machine)?, &start, hear)?)
}

fn spawn(setting: &Setting, machine: u16) -> anyhow::Result<Child> {
    if setting.cluster.role == Role::Head {
        let mut hosts = setting.cluster.hosts.iter().chain(setting.added.iter().map(|(_, host)| host));
        let host = &hosts.nth(machine.into()).expect("a head numbers its machines in order").name;
        let start = if setting.data.is_some() { ssh::start_outliving_sigterm } else { ssh::start };
        return start(host, COMMAND, ssh::patience(setting.job.failure_timeout));
    }
    let mut command = Command::new(env::current_exe()?);
    command.arg(COMMAND).stdin(Stdio::piped()).stdout(Stdio::piped());
    command.spawn().context("cannot start a machine's warden; check `ulimit -u` and `ulimit -n`")
}

/// Is a warden for the head at the other end of standard input and output.
pub fn serve() -> anyhow::Result<u8> {
    signals::block_user_signals();
    io::stdout().write_all(GREETING.as_bytes())?;
    let Start { setting, surroundings } =
        receive(io::stdin()).context("a warden is started by `lockclock run`")?;
    let Some(surroundings) = surroundings else { return Ok(attachment::usher(&setting).map(|()| 0)?) };
    let environment = surroundings.enter()?;
    crate::logging::start(format!("warden {}", setting.cluster.own_machine().unwrap_or(0)))?;
    let terminate = Box::new(|| _ = signal_hook::low_level::emulate_default_handler(SIGTERM));
    let report = Box::new(|progress| tell(&Up::Progress(progress)));
    let (Outcome { ending, picture, has_left }, leftovers) =
        warden::run(setting.with_environment(environment), Streams::Heads, report, terminate)?;
    if has_left {
        return Ok(0);
    }
    tell(&Up::Ended(ending, picture.map(|picture| serde_json::to_string(&picture)).transpose()?));
    leftovers.map_or(Ok(()), |it| it.send_on(Up::Left))?;
    Ok(0)
}
