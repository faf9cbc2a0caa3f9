//! The command that starts every warden, here or over ssh. It keeps nothing but its place in the job's output.
//!
//! Each piece of output says where it belongs, so one that a new initiator sends again is shown only once.

mod attach;
mod bookmark;
mod changes;
mod connection;

use super::attachment::{self, Call};
use super::input;
use super::streams::{Down, Start, Up, tell};
use super::{outage, warden};
use anyhow::{Context, bail};
pub use attach::AttachOptions;
use attach::Inheritance;
use bookmark::Bookmark;
use changes::{Changes, Wardens};
use connection::Connection;
use lockclock_launch::cluster::Role;
use lockclock_launch::event::Interrupted;
use lockclock_launch::nodes::console::{
    Cut, outlives_reader, sync_output, write_output, write_output_in_steps,
};
use lockclock_launch::nodes::leftovers::{self, Farewell};
use lockclock_launch::nodes::local::{end_all_that_can_die, raise_descriptor_limit};
use lockclock_launch::nodes::logins::{self, Login};
use lockclock_launch::nodes::relay::GREETING;
use lockclock_launch::nodes::tether::BEAT_GAP;
use lockclock_launch::nodes::{self, ssh};
use lockclock_launch::report::{Outcome, Report};
use lockclock_launch::setting::Setting;
use lockclock_launch::signals::{self, Scope};
use lockclock_launch::status::picture::Picture;
use lockclock_launch::status::socket;
use lockclock_launch::stdin;
use lockclock_launch::steering::{self, Asker, Request};
use lockclock_launch::stopwatch::Stopwatch;
use lockclock_launch::surroundings::Surroundings;
use lockclock_launch::terminal::{Refused, say};
use lockclock_launch::threads;
use lockclock_node::control;
use lockclock_protocol::job::Ending;
use lockclock_protocol::restart::{Agreement, unshown};
use lockclock_sys::descendants::{adopt_orphans, children};
use lockclock_sys::warden::receive;
use rustix::io::FdFlags;
use rustix::process::Pid;
use signal_hook::consts::{SIGPIPE, SIGTERM};
use signal_hook::iterator::Signals;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::os::fd::{BorrowedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStderr, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{env, thread};
use tracing::info;

/// The hidden subcommand that is a warden.
pub const COMMAND: &str = "warden";
/// How long wardens that have nothing left to show get to leave, once one has reported the end.
const CLOSING_PATIENCE: Duration = Duration::from_millis(300);
/// How long they get to leave once they are told to quit.
const QUITTING_PATIENCE: Duration = Duration::from_secs(2);
/// How long a warden's errors may go on after its messages have ended, and the time between two looks at that.
const DETACHED_PATIENCE: Duration = Duration::from_secs(10);
const LOOK_GAP: Duration = Duration::from_millis(5);
/// The longest that the loop sleeps.
const TICK: Duration = Duration::from_millis(100);

/// The threads that wait for the reader of standard error. Their wardens cannot be expected to leave meanwhile.
static WRITERS: AtomicUsize = AtomicUsize::new(0);

enum Event {
    Up(u16, Up),
    /// A warden's messages have ended.
    Gone(u16),
    /// So have its errors, and they have all been shown.
    Closed(u16),
    /// Or else they have ended with this.
    Left(u16, Sequel),
    Query(UnixStream),
    Request(Request, Asker),
    Signal(i32),
}

/// What stays of a machine whose warden has left the program's children running.
struct Sequel {
    /// Those of this command's children that are to be spared.
    processes: Vec<Pid>,
    /// The connection, if their output follows on it.
    output: Option<ChildStdout>,
}

/// The head's loop.
struct Head<'a> {
    setting: &'a Setting,
    report: &'a Report,
    wardens: Wardens,
    /// What it takes to start another.
    surroundings: Surroundings,
    events: Sender<Event>,
    changes: Changes,
    /// The machines that the user has asked to leave.
    leavers: BTreeSet<u16>,
    /// The machines whose wardens have yet to speak, those whose wardens may speak again, and those that may yet show errors.
    unheard: BTreeSet<u16>,
    living: BTreeSet<u16>,
    open: BTreeSet<u16>,
    /// The machines that the job has started without, each with whether it has answered since.
    absent: BTreeMap<u16, bool>,
    /// Those of them that the wardens have yet to be told of.
    unshunned: Vec<u16>,
    /// Whether the job had an earlier head.
    is_heir: bool,
    /// The machines that ran the job at its end.
    members: Vec<u16>,
    /// Those that have children of the program's and have yet to leave them, and what the others have left.
    parents: BTreeSet<u16>,
    sequels: Vec<Sequel>,
    /// To be removed at the end, in case their wardens have died.
    stashes: Vec<std::path::PathBuf>,
    /// Bytes of output.
    shown: u64,
    /// Over ssh: where that count outlives this command.
    bookmark: Option<Bookmark>,
    /// Whether an earlier head has not left its count.
    lacks_count: bool,
    /// So many bytes may have been shown by both, and there they end.
    repeats: u64,
    doubted: u64,
    /// The latest incarnation to have changed what was shown.
    last_rewriter: u32,
    is_adjourning: bool,
    /// The same with `--data`, but set even while the loop waits for the reader of the output.
    has_sigterm: Arc<AtomicBool>,
    last_look_for_sigterm: Option<Instant>,
    /// That reader has been given up since.
    is_stalled: bool,
    /// Who wants a picture, and the warden that has been asked for it.
    query: Option<(Vec<UnixStream>, u16, Stopwatch)>,
    end: Option<Outcome>,
}

/// Runs the job to its end: from its start, or from where an earlier head has left it.
pub(crate) fn run(
    setting: &Setting,
    report: &Report,
    inheritance: Option<Inheritance>,
) -> anyhow::Result<Outcome> {
    adopt_orphans();
    raise_descriptor_limit();
    let (strangers, (sender, events)) = (children(), mpsc::channel());
    if setting.data.is_some() {
        forward_sigterm(sender.clone())?;
    }
    let (mut sequels, mut stashes) = (Vec::new(), Vec::new());
    let outcome = Head::start(setting, report, &sender, inheritance).and_then(|mut head| {
        let outcome = head.follow(&events);
        let (may_run_on, is_replaced) = (head.dismiss(&events, outcome.is_ok()), head.is_replaced());
        sequels = head.sequels;
        let advice =
            format!("if the job runs on, `lockclock attach --name {}` reaches it again", setting.name);
        match (may_run_on, &outcome) {
            (false, _) => stashes = head.stashes,
            (true, Ok(None)) => {
                return Ok(failure(format!("the connections to all machines are lost; {advice}")));
            }
            (true, _) if !is_replaced => say(advice),
            (true, _) => {}
        }
        let remedy = match setting.data {
            Some(_) => "run the same command with --resume to go on",
            None => "its checkpoint is lost",
        };
        Ok(outcome?.unwrap_or_else(|| failure(format!("every machine is gone from the job; {remedy}"))))
    });
    let masters = if setting.cluster.role == Role::Head { ssh::masters_in_background() } else { Vec::new() };
    let spared = sequels.iter().flat_map(|it| it.processes.iter().copied()).chain(masters);
    end_all_that_can_die(&Vec::from_iter(strangers.into_iter().chain(spared)));
    super::files::stash::remove(&stashes);
    sequels.into_iter().filter_map(|it| it.output).for_each(leftovers::leave_to_show);
    outcome
}

fn failure(reason: String) -> Outcome {
    Outcome { ending: Ending::failed(reason), picture: None, has_left: false }
}

/// Has the loop hear of the SIGTERM by which a job with `--data` adjourns.
fn forward_sigterm(events: Sender<Event>) -> io::Result<()> {
    let mut signals = Signals::new([SIGTERM])?;
    // The loop may have ended, and its last words be waiting for the reader.
    threads::spawn(move || signals.forever().for_each(|signal| drop(events.send(Event::Signal(signal)))));
    Ok(())
}

/// The loop takes no signal while it waits for the reader of the output. The command then dies.
fn interrupt(events: &Sender<Event>, wardens: &Wardens, signal: i32) {
    let _ = events.send(Event::Signal(signal));
    wardens.tell_all(&Down::Quit);
    thread::sleep(signals::PATIENCE);
    while !lockclock_sys::descriptor::is_output_full() {
        thread::sleep(signals::PATIENCE);
    }
}

impl<'a> Head<'a> {
    fn start(
        setting: &'a Setting,
        report: &'a Report,
        events: &Sender<Event>,
        inheritance: Option<Inheritance>,
    ) -> anyhow::Result<Self> {
        let has_sigterm = Arc::<AtomicBool>::default();
        if setting.data.is_some() {
            signal_hook::flag::register(SIGTERM, has_sigterm.clone())?;
        }
        // Emulated machines' wardens answer `status` here themselves.
        if setting.cluster.role == Role::Head {
            let events = events.clone();
            socket::listen(&setting.name, move |asker| drop(events.send(Event::Query(asker))))?;
        }
        let (all, is_heir) = (0..setting.job.machines, inheritance.is_some());
        let Inheritance { surroundings, members, drained, shown, counts } = match inheritance {
            Some(inheritance) => inheritance,
            None => Inheritance {
                surroundings: Surroundings::own(nodes::environment(setting))?,
                members: all.clone().collect(),
                drained: Vec::new(),
                shown: 0,
                counts: Some([0, 0]),
            },
        };
        let (machines, [known, offered]) = (BTreeSet::from_iter(members), counts.unwrap_or([shown; 2]));
        let (shown, offered) = (shown.max(known), shown.max(offered));
        let bookmark = setting.is_remote.then(|| Bookmark::create(setting, [shown, offered]));
        let bookmark =
            bookmark.and_then(|it| it.inspect_err(|error| info!("attach will need --host: {error}")).ok());
        let (wardens, asked, own) = (Wardens::default(), events.clone(), events.clone());
        steering::listen(&setting.name, move |request, asker| {
            drop(asked.send(Event::Request(request, asker)))
        })?;
        let mut changes = Changes::default();
        if setting.cluster.role == Role::Head {
            logins::expect(&Vec::from_iter(machines.iter().map(|&it| &*setting.machine(it).name)));
        }
        for &machine in &machines {
            let login = logins::begin(machine, &setting.machine(machine).name);
            let surroundings = Some(&surroundings).filter(|_| !is_heir);
            let (sender, connection) = start(setting, surroundings, machine, events.clone(), false, login)?;
            wardens.add(machine, sender);
            changes.connected.insert(machine, connection);
        }
        if is_heir {
            changes.note_inherited(&machines);
        }
        drained.into_iter().for_each(|it| changes.note_dismissed(it));
        all.filter(|it| !machines.contains(it)).for_each(|it| changes.note_closed(it));
        let (readers, signalled, interrupted) = (wardens.clone(), wardens.clone(), wardens.clone());
        let (pass_on, events) = (move |signal| signalled.tell_all(&Down::Signal(signal)), events.clone());
        signals::attend(Scope::Job, pass_on, move |signal| interrupt(&events, &interrupted, signal));
        if !is_heir {
            input::read(
                setting.ends.input.as_ref(),
                input::appetite(setting),
                setting.data.is_some(),
                move |offset, bytes, rest| {
                    readers.tell_all(&Down::Input(offset, bytes.to_vec().into(), rest))
                },
            );
        }
        let mut head = Self {
            setting,
            report,
            wardens,
            surroundings,
            events: own,
            changes,
            leavers: BTreeSet::new(),
            unheard: machines.clone(),
            living: machines.clone(),
            open: machines,
            absent: BTreeMap::new(),
            unshunned: Vec::new(),
            is_heir,
            members: Vec::new(),
            parents: BTreeSet::new(),
            sequels: Vec::new(),
            stashes: Vec::new(),
            shown,
            bookmark,
            lacks_count: counts.is_none(),
            repeats: 0,
            doubted: 0,
            last_rewriter: 0,
            is_adjourning: false,
            has_sigterm,
            last_look_for_sigterm: None,
            is_stalled: false,
            query: None,
            end: None,
        };
        head.note_offered(offered);
        Ok(head)
    }

    /// An earlier head may have shown the output up to there.
    fn note_offered(&mut self, end: u64) {
        if let bytes @ 1.. = end.saturating_sub(self.shown.max(self.doubted)) {
            (self.repeats, self.doubted) = (self.repeats + bytes, end);
            say(format_args!(
                "the command that was lost may have shown the next {bytes} bytes of output already, so this will not end with 0"
            ));
        }
    }

    /// Keeps the bookmark true, or else removes it.
    fn mark(&mut self, offered: u64) {
        if let Some(bookmark) = self.bookmark.take_if(|it| it.note([self.shown, offered]).is_err()) {
            bookmark.remove().unwrap_or_else(|error| say(format_args!("attach may repeat output: {error}")));
        }
    }

    /// Fails if another head has taken over while this one was paused. What has waited in its connections is that one's to show.
    fn check_in_charge(&self) -> anyhow::Result<()> {
        anyhow::ensure!(!self.is_replaced(), Refused("`lockclock attach` has taken this job over".into()));
        Ok(())
    }

    fn is_replaced(&self) -> bool {
        self.bookmark.as_ref().is_some_and(Bookmark::is_taken)
    }

    /// Ends what is left of the job. Wardens over ssh would otherwise go on without this command. Tells whether they may: if it has
    /// `followed` the job and has lost them, or has failed to take the job over.
    fn dismiss(&mut self, events: &Receiver<Event>, followed: bool) -> bool {
        if self.is_replaced() || self.is_heir && !followed {
            return true;
        }
        if self.setting.is_remote && self.end.is_none() {
            let (is_lost, start) = (followed && self.living.is_empty(), Instant::now());
            self.wardens.tell_all(&Down::Quit);
            self.living.retain(|it| !self.unheard.contains(it));
            while !self.living.is_empty()
                && let Ok(event) = events.recv_timeout(QUITTING_PATIENCE.saturating_sub(start.elapsed()))
            {
                if let Event::Gone(machine) = event {
                    self.living.remove(&machine);
                }
            }
            if is_lost || 2 * self.living.len() > self.setting.job.machines.into() {
                return true;
            }
        }
        self.bookmark
            .iter()
            .for_each(|it| it.remove().unwrap_or_else(|error| info!("a bookmark stays: {error}")));
        false
    }

    /// Whether this command's own SIGTERM has come, or is about to.
    fn is_terminated(&mut self) -> bool {
        // Many logins may fail at once.
        if self.last_look_for_sigterm.is_none_or(|it| it.elapsed() > CLOSING_PATIENCE) {
            thread::sleep(CLOSING_PATIENCE);
            self.last_look_for_sigterm = Some(Instant::now());
        }
        self.has_sigterm.load(Relaxed)
    }

    fn host(&self, machine: u16) -> &str {
        &self.setting.machine(machine).name
    }

    /// Gives nothing if it has lost all wardens before the job's end.
    fn follow(&mut self, events: &Receiver<Event>) -> anyhow::Result<Option<Outcome>> {
        let mut quiet = Stopwatch::start();
        while !self.open.is_subset(&self.changes.newcomers) && !self.is_out_of_patience(quiet.elapsed())? {
            let event = events.recv_timeout(TICK).ok();
            match event {
                Some(Event::Closed(machine)) => self.changes.note_closed(machine),
                Some(Event::Up(machine, _)) => self.changes.note_heard(machine),
                _ => {}
            }
            let is_progress = match &event {
                Some(Event::Up(machine, _)) if self.end.is_none() => {
                    self.admit_if_late(*machine);
                    self.unheard.remove(machine) || self.unheard.is_empty()
                }
                None | Some(Event::Up(_, Up::Beat) | Event::Query(_) | Event::Request(..)) => false,
                Some(_) => true,
            };
            if let Some(event) = event
                && let Some(signal) = self.handle(event)?
            {
                return Ok(Some(Outcome::interrupted(Interrupted(signal))));
            }
            self.shun_absent();
            self.try_lost_machines();
            self.fetch_old_input();
            self.take_up_deferred();
            if is_progress || WRITERS.load(Relaxed) > 0 {
                quiet = Stopwatch::start();
            }
            if self.query.as_mut().is_some_and(|(.., waited)| waited.elapsed() > socket::PATIENCE / 4) {
                self.ask_next();
            }
        }
        self.check_in_charge()?;
        let Some(end) = &mut self.end else { return Ok(None) };
        let ending = match self.repeats {
            bytes @ 1.. if end.ending.status == 0 => Ending::failed(format!(
                "the program has ended with 0, but up to {bytes} bytes of its output may have come twice"
            )),
            _ => end.ending.clone(),
        };
        Ok(Some(Outcome { ending, picture: end.picture.take(), has_left: false }))
    }

    /// Whether to wait no longer for wardens to leave, when nothing has moved for so long.
    fn is_out_of_patience(&mut self, quiet: Duration) -> anyhow::Result<bool> {
        let is_remote = self.setting.cluster.role == Role::Head;
        if self.end.is_none() {
            logins::poll(|count| self.may_lack(count));
            if let Some(&machine) = self.unheard.iter().find(|&&it| logins::is_late(it, quiet)) {
                let reason = ssh::no_answer(self.host(machine));
                anyhow::ensure!(self.start_without(machine), reason);
                say(reason);
            }
            return Ok(false);
        }
        // Emulated machines write their errors themselves, before the job can end. After a last checkpoint all write to their folders.
        let is_awaited = |it: &&u16| {
            (is_remote || self.is_adjourning || self.parents.contains(it)) && self.open.contains(it)
        };
        let Some(&awaited) = self.members.iter().find(is_awaited) else {
            return Ok(quiet > CLOSING_PATIENCE);
        };
        let is_late = quiet > ssh::patience(self.setting.patience());
        if is_late {
            say(format_args!("{} was lost as the job ended, with any last errors", self.host(awaited)));
        }
        Ok(is_late)
    }

    /// Whether the job may form without so many more machines.
    fn may_lack(&self, count: usize) -> bool {
        let (job, is_resuming) = (&self.setting.job, self.setting.data.as_ref().is_some_and(|it| it.resume));
        self.setting.cluster.role == Role::Head
            && Agreement::may_form_without(self.absent.len() + count, job.machines, is_resuming)
    }

    /// Has the wardens form the job without a machine that has never answered, if they may.
    fn start_without(&mut self, machine: u16) -> bool {
        let may = self.may_lack(1);
        if may {
            say(format_args!("starting without {}", self.host(machine)));
            self.absent.insert(machine, false);
            for machines in [&mut self.unheard, &mut self.living, &mut self.open] {
                machines.remove(&machine);
            }
            self.unshunned.push(machine);
            self.shun_absent();
        }
        may
    }

    /// An heir that turns out to reach too few machines must leave the job as it has found it.
    fn shun_absent(&mut self) {
        if !self.is_heir || self.unheard.is_empty() {
            for machine in self.unshunned.drain(..).filter(|it| !self.living.contains(it)) {
                self.wardens.tell_all(&Down::Shun(machine));
            }
        }
    }

    fn admit_if_late(&mut self, machine: u16) {
        if let Some(has_answered @ false) = self.absent.get_mut(&machine) {
            *has_answered = true;
            self.living.insert(machine);
            self.open.insert(machine);
            self.wardens.tell_all(&Down::Admit(machine));
            if !self.changes.is_awaited(machine) {
                say(format_args!(
                    "{} has answered after all, and waits as a spare until it can be taken in",
                    self.host(machine)
                ));
            }
        }
    }

    /// Gives the signal as if by which the job is to end at once, if any.
    fn handle(&mut self, event: Event) -> anyhow::Result<Option<i32>> {
        match event {
            Event::Up(_, Up::Output(..)) if self.is_stalled => {}
            Event::Up(_, Up::Output(offset, bytes)) => {
                let rest = unshown(&bytes, offset, self.shown);
                if !rest.is_empty() {
                    self.mark(offset + bytes.len() as u64);
                    self.check_in_charge()?;
                }
                let written = match self.setting.is_best_effort() {
                    true => nodes::backlog::write_or_keep(rest, drop),
                    false => write_output_in_steps(rest, drop, || self.has_sigterm.load(Relaxed)),
                };
                match written {
                    Ok(()) => {}
                    Err(Cut::Stalled(count)) => {
                        self.is_stalled = true;
                        self.wardens.tell_all(&Down::Adjourn);
                        self.wardens.tell_all(&Down::OutputStalled(self.shown.max(offset) + count as u64));
                        return Ok(None);
                    }
                    Err(Cut::Broken(count)) if self.is_adjourning || outlives_reader() => {
                        self.wardens.tell_all(&Down::OutputCut(count == 0));
                        return Ok(None);
                    }
                    Err(Cut::Broken(_)) => return Ok(Some(SIGPIPE)),
                }
                self.shown = self.shown.max(offset + bytes.len() as u64);
                if !rest.is_empty() {
                    self.mark(self.shown);
                }
                match if self.setting.syncs_output() && !rest.is_empty() {
                    sync_output().and_then(|()| self.setting.ends.sync_indirect_output())
                } else {
                    Ok(())
                } {
                    Ok(()) => self.wardens.tell_all(&Down::Shown(self.shown)),
                    Err(reason) => self.handle_end(Ending::failed(reason), None),
                }
            }
            Event::Up(_, Up::Offered(end)) if self.lacks_count => self.note_offered(end),
            Event::Up(_, Up::Offered(_)) => {}
            Event::Up(_, Up::Unheld(bytes)) => {
                self.check_in_charge()?;
                return Ok((!write_output(&bytes) && !outlives_reader()).then_some(SIGPIPE));
            }
            // An initiator that has been replaced must not undo its successor's.
            Event::Up(_, Up::Rewrite(number, _)) if number < self.last_rewriter => {}
            Event::Up(_, Up::Rewrite(number, rewrite)) => {
                self.check_in_charge()?;
                match nodes::rewrites::commit(&rewrite, self.setting.syncs_output()) {
                    Ok(()) => {
                        self.last_rewriter = number;
                        self.wardens.tell_all(&Down::Rewritten(number));
                    }
                    Err(reason) => self.handle_end(Ending::failed(reason), None),
                }
            }
            Event::Up(_, Up::Progress(progress)) => self.report.hear(progress),
            Event::Up(machine, Up::Stage(_, signals::Stage::Running)) => self.changes.note_member(machine),
            Event::Up(_, Up::Beat | Up::Stage(..) | Up::Errors(_)) => {}
            Event::Up(machine, Up::Leaving) => _ = self.changes.leaving.insert(machine),
            Event::Up(_, Up::Runs(number, members)) => self.changes.note_running(number, members),
            Event::Up(machine, Up::Input(offset, bytes, rest)) => {
                self.pass_old_input(machine, offset, bytes, rest)
            }
            Event::Up(_, Up::InputUsed(bytes)) => stdin::note_used(bytes),
            Event::Up(machine, Up::WantsInput(offset)) => {
                let wardens = self.wardens.clone();
                threads::spawn(move || wardens.tell(machine, Down::MoreInput(input::read_beyond(offset))));
            }
            Event::Up(machine, Up::HasChildren) => _ = self.parents.insert(machine),
            Event::Up(_, Up::Left(_)) => unreachable!("it comes as an event of its own"),
            Event::Left(machine, sequel) => {
                self.living.remove(&machine);
                self.parents.remove(&machine);
                self.members.retain(|&it| it != machine);
                self.sequels.push(sequel);
            }
            Event::Up(machine, Up::Picture(json)) => self.handle_picture(machine, json.into_vec()),
            Event::Request(request, asker) => self.handle_request(request, asker),
            Event::Up(machine, Up::Steered(answer)) => {
                self.changes.handle_answer(machine, answer, self.leavers.contains(&machine))
            }
            Event::Up(machine, Up::Dismissed) => self.changes.note_dismissed(machine),
            Event::Up(_, Up::Stash(path)) => self.stashes.push(path.into()),
            Event::Up(_, Up::Members(machines)) => self.members = machines,
            Event::Up(_, Up::Ended(ending, json)) => self.handle_end(ending, json),
            // The job may not be able to start without it, which is decided once its errors have been shown.
            Event::Gone(machine) if self.unheard.contains(&machine) => _ = self.living.remove(&machine),
            Event::Gone(machine) => {
                self.living.remove(&machine);
                // If only the connection is lost, that warden goes on, and would send its output into nothing.
                self.wardens.tell_all(&Down::Shun(machine));
            }
            Event::Closed(machine) if self.unheard.contains(&machine) && self.end.is_none() => {
                // A signal for every process may end a warden that has only just been started.
                if self.is_adjourning || self.setting.data.is_some() && self.is_terminated() {
                    return Ok(Some(SIGTERM));
                }
                if !self.start_without(machine) {
                    bail!("the job cannot start without {}", self.host(machine));
                }
            }
            Event::Closed(machine) => _ = self.open.remove(&machine),
            Event::Query(asker) => match &mut self.query {
                Some((askers, ..)) => askers.push(asker),
                None => self.ask(vec![asker], 0),
            },
            // `timeout` and batch scripts send it more than once.
            Event::Signal(SIGTERM)
                if self.setting.data.is_some() && !signals::has_given_up() && logins::are_over() =>
            {
                if !std::mem::replace(&mut self.is_adjourning, true) {
                    signals::note_adjourning();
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
        }
        let end = self.end.get_or_insert(Outcome { ending, picture: None, has_left: false });
        let pictures = json.and_then(|json| serde_json::from_str(&json).ok()).into_iter();
        end.picture = pictures.chain(end.picture.take()).max_by_key(|it: &Picture| it.nodes_reporting);
    }

    /// Asks the first living warden from this machine on for a picture. If there is none, the askers get none.
    fn ask(&mut self, askers: Vec<UnixStream>, first: u16) {
        let mut living = self.living.range(first..).copied();
        let asked = living.find(|&machine| self.wardens.tell(machine, Down::Query));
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

/// Starts a warden in these `surroundings`, or with none reaches one that runs. If it `is_quiet`, its errors are shown only once it has spoken.
fn start(
    setting: &Setting,
    surroundings: Option<&Surroundings>,
    machine: u16,
    events: Sender<Event>,
    is_quiet: bool,
    login: Option<Login>,
) -> anyhow::Result<(Sender<Down>, Connection)> {
    let mut child =
        spawn(setting, machine, if surroundings.is_some() { COMMAND } else { attachment::COMMAND })?;
    let pid = Pid::from_child(&child);
    let (mut stdin, mut stdout) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
    let is_muted = Arc::new(AtomicBool::new(is_quiet));
    let errors = child.stderr.take().zip(Some(is_muted.clone()));
    let errors = errors.map(|(stderr, is_muted)| threads::spawn(move || show_errors(stderr, &is_muted)));
    let connection = Connection::new(child);
    let (mut own, child) = (setting.clone(), connection.clone());
    own.cluster.role = Role::Member(machine);
    let start = surroundings.map(|it| Start { setting: own, surroundings: it.clone() });
    let call = Call { name: setting.name.clone(), job: Some(setting.id()), machine: Some(machine) };
    let (sender, downs) = mpsc::channel::<Down>();
    threads::spawn(move || {
        // A warden waits only so long for the others.
        logins::await_end();
        match start {
            Some(start) => control::send(&mut stdin, &start)?,
            None => control::send(&mut stdin, &call)?,
        }
        loop {
            match downs.recv_timeout(BEAT_GAP) {
                Ok(down) => control::send(&mut stdin, &down)?,
                Err(RecvTimeoutError::Timeout) => control::send(&mut stdin, &Down::Beat)?,
                Err(RecvTimeoutError::Disconnected) => return io::Result::Ok(()),
            }
        }
    });
    threads::spawn(move || {
        let (mut farewell, mut has_spoken) = (None, false);
        let said = ssh::messages(&mut stdout);
        drop(login);
        for up in said {
            has_spoken = true;
            is_muted.store(false, Relaxed);
            if let Up::Left(last) = up {
                farewell = Some(last);
                break;
            }
            // The loop may be waiting for the reader of the output.
            if let Up::Errors(bytes) = &up {
                write_errors(bytes);
                continue;
            }
            if let Up::Stage(incarnation, stage) = up {
                signals::note_stage_in(incarnation, stage);
            }
            events.send(Event::Up(machine, up))?;
        }
        let may_be_detached = has_spoken && farewell.is_none();
        events.send(farewell.map_or(Event::Gone(machine), |Farewell { processes, has_output }| {
            let processes = processes.into_iter().filter_map(Pid::from_raw).chain([pid]).collect();
            Event::Left(machine, Sequel { processes, output: has_output.then_some(stdout) })
        }))?;
        errors.into_iter().for_each(|errors| await_errors(errors, may_be_detached.then_some(&child)));
        let outcome = events.send(Event::Closed(machine));
        child.reap();
        outcome
    });
    Ok((sender, connection))
}

/// Waits until a warden whose messages have ended has no more errors to show. One that has given this command up runs on, and
/// so keeps its `connection` open.
fn await_errors(errors: JoinHandle<()>, connection: Option<&Connection>) {
    if let Some(connection) = connection {
        let mut quiet = Stopwatch::start();
        while !errors.is_finished() && quiet.elapsed() < DETACHED_PATIENCE {
            thread::sleep(LOOK_GAP);
            if WRITERS.load(Relaxed) > 0 {
                quiet = Stopwatch::start();
            }
        }
        if !errors.is_finished() {
            connection.hang_up();
        }
    }
    errors.join().expect("a panic aborts");
}

fn write_errors(bytes: &[u8]) {
    WRITERS.fetch_add(1, Relaxed);
    // There is nowhere to tell of a failure to write errors.
    let _ = io::stderr().write_all(bytes);
    WRITERS.fetch_sub(1, Relaxed);
}

fn show_errors(mut stderr: ChildStderr, is_muted: &AtomicBool) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(count @ 1..) = stderr.read(&mut buffer) {
        if !is_muted.load(Relaxed) {
            write_errors(&buffer[..count]);
        }
    }
}

fn spawn(setting: &Setting, machine: u16, subcommand: &str) -> anyhow::Result<Child> {
    if setting.cluster.role == Role::Head {
        let host = &setting.machine(machine).name;
        let start = if setting.data.is_some() { ssh::start_outliving_sigterm } else { ssh::start };
        return start(host, subcommand, ssh::patience(setting.job.failure_timeout) + outage::PATIENCE);
    }
    let mut command = Command::new(env::current_exe()?);
    command.arg(subcommand).stdin(Stdio::piped()).stdout(Stdio::piped());
    if let Some(output) = setting.ends.heads_output {
        // SAFETY: between fork and exec it only makes a system call.
        unsafe { command.pre_exec(move || pass_on(output, FdFlags::empty())) };
    }
    command.spawn().context("cannot start a machine's warden; check `ulimit -u` and `ulimit -n`")
}

/// Says whether programs that this process starts inherit its second descriptor of the head's output.
fn pass_on(output: RawFd, flags: FdFlags) -> io::Result<()> {
    // SAFETY: it stays open for as long as the job runs.
    Ok(rustix::io::fcntl_setfd(unsafe { BorrowedFd::borrow_raw(output) }, flags)?)
}

/// Is a warden for the head at the other end of standard input and output.
pub fn serve() -> anyhow::Result<u8> {
    io::stdout().write_all(GREETING.as_bytes())?;
    let start: Start = receive(io::stdin()).context("a warden is started by `lockclock run`")?;
    let Start { setting, surroundings } = start.clone();
    setting.ends.heads_output.map(|it| pass_on(it, FdFlags::CLOEXEC)).transpose()?;
    signals::start(setting.data.is_some());
    signals::follow_head();
    let environment = surroundings.enter()?;
    lockclock_launch::logging::start(format!("warden {}", setting.cluster.own_machine().unwrap_or(0)))?;
    let report = Box::new(|progress| tell(&Up::Progress(progress)));
    let (Outcome { ending, picture, .. }, leftovers) =
        warden::run(setting.with_environment(environment), Some(start), report)?;
    tell(&Up::Ended(ending, picture.map(|picture| serde_json::to_string(&picture)).transpose()?));
    leftovers.map_or(Ok(()), |it| it.send_on(Up::Left))?;
    Ok(0)
}
