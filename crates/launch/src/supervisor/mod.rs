//! Stays with a running job: hears its nodes, answers `status`, and decides when the launcher is done.

mod diagnosis;
mod dismissals;
mod forming;
mod stuck;
mod summarizer;
mod survey;

use super::cluster::Role;
use super::event::{Event, Interrupted, News};
use super::nodes::{Nodes, ssh};
use super::report::Outcome;
use super::setting::Setting;
use super::signals;
use crate::status::picture::{Failure, Picture, Restarts};
use crate::status::socket;
use crate::stopwatch::Stopwatch;
use crate::terminal::say;
pub use diagnosis::listens;
use dismissals::Dismissals;
pub use forming::mismatch;
use forming::{Forming, Obstacle};
use lockclock_node::control::{Notice, Order};
use lockclock_node::sendings::Claim;
use lockclock_protocol::job::{Death, Ending, Exit, Mode, OnFailure};
use lockclock_protocol::types::view::Member;
use lockclock_protocol::{NodeId, Slot, WorkerId};
use lockclock_sys::user_signal::{ENDING, UserSignal};
use signal_hook::consts::SIGKILL;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};
use stuck::DeadlockDetector;
use summarizer::Summarizer;
use survey::Survey;
use tracing::{info, warn};

/// The longest that the loop sleeps.
const TICK: Duration = Duration::from_millis(50);
/// How often the launcher looks at its nodes unasked.
const CHECK_GAP: Duration = Duration::from_secs(1);
/// After the job's end, how long nodes that all know of it get to leave by themselves.
const LEAVING_PATIENCE: Duration = Duration::from_secs(1);
/// After the job's end, how long any node gets beyond the time for which it may be cut off.
const ENDING_PATIENCE: Duration = Duration::from_secs(12);
/// Different warnings that are shown. Further ones are not.
const MAX_WARNINGS: usize = 100;

/// What a supervisor has found that the warden of a job that restarts acts on.
pub enum Finding {
    /// These nodes, each the first of its machine, are not in reach while the job forms. There may be none.
    Unmet(Vec<Slot>),
    /// The job will not form, for this reason, unless it does without some machine.
    Cut(String),
    /// Whether every worker seems to be blocked for good. A checkpoint's messages would hide that.
    Still(bool),
    /// One of the launcher's own nodes has not answered for so long.
    Mute(Duration),
}

/// The launcher's loop.
pub struct Supervisor<'a> {
    setting: &'a Setting,
    nodes: Box<dyn Nodes>,
    survey: Survey,
    summarizer: Summarizer<'a>,
    started: Instant,
    checked: Instant,
    /// Whether one of the launcher's nodes has been a member.
    formed: bool,
    forming: Forming,
    dismissals: Dismissals<'a>,
    stillness: DeadlockDetector,
    /// Askers for the round in progress, and for the next.
    served: Vec<UnixStream>,
    queued: Vec<UnixStream>,
    warnings: BTreeSet<String>,
    /// Slots that the user has been told are lost.
    lost: BTreeSet<Slot>,
    /// Nodes whose going, and whose coming, has been reported.
    dropped: BTreeSet<NodeId>,
    admitted: BTreeSet<NodeId>,
    /// Whether a node has said that the first worker runs. That one's output may come sooner.
    has_first_started: bool,
    /// Where each rank has started.
    ranks_slots: BTreeMap<WorkerId, Slot>,
    /// Workers that the job has gone on without.
    dead: BTreeSet<WorkerId>,
    /// With the time since, less that for which the nodes could not be heard.
    ending: Option<(Ending, Stopwatch)>,
    /// What befell the first thread that was to flush its streams at the program's end, and could not.
    unflushed: Option<String>,
    /// Why the output is not what the program has written, if that was found after its end.
    spoilt: Option<String>,
    /// The ranks that have left, and whose scripts have not been heard to end.
    scripts: BTreeSet<WorkerId>,
    /// The first script to fail after its rank had left. Launchers that are apart agree on the lowest rank's.
    failed_script: Option<(WorkerId, Exit)>,
    /// Whether to leave without waiting for the nodes.
    hurried: bool,
    /// In one incarnation of a job that restarts: what to add to each picture. The warden says how the job ends.
    restarts: Option<&'a dyn Fn() -> Restarts>,
    /// There too: who is shown each second's picture, in case the job is interrupted.
    watcher: Option<&'a dyn Fn(Picture)>,
    /// And who acts on findings. It gives false if it has no remedy.
    warden: Option<&'a dyn Fn(Finding) -> bool>,
}

impl<'a> Supervisor<'a> {
    pub fn new(setting: &'a Setting, addresses: Vec<SocketAddr>, nodes: Box<dyn Nodes>) -> Self {
        Self {
            setting,
            nodes,
            survey: Survey::new(setting.job.slots(), setting.own_slots()),
            summarizer: Summarizer::new(setting, addresses),
            started: Instant::now(),
            checked: Instant::now(),
            formed: false,
            forming: Forming::new(),
            dismissals: Dismissals::new(setting),
            stillness: DeadlockDetector::default(),
            served: Vec::new(),
            queued: Vec::new(),
            warnings: BTreeSet::new(),
            lost: BTreeSet::new(),
            dropped: BTreeSet::new(),
            admitted: BTreeSet::new(),
            has_first_started: false,
            ranks_slots: BTreeMap::new(),
            dead: BTreeSet::new(),
            ending: None,
            unflushed: None,
            spoilt: None,
            scripts: BTreeSet::new(),
            failed_script: None,
            hurried: false,
            restarts: None,
            watcher: None,
            warden: None,
        }
    }

    /// For one incarnation of a job that restarts.
    #[must_use]
    pub fn restarting(
        self,
        restarts: &'a dyn Fn() -> Restarts,
        watcher: &'a dyn Fn(Picture),
        warden: &'a dyn Fn(Finding) -> bool,
    ) -> Self {
        Self { restarts: Some(restarts), watcher: Some(watcher), warden: Some(warden), ..self }
    }

    fn tell_warden(&self, finding: Finding) -> bool {
        self.warden.is_some_and(|warden| warden(finding))
    }

    fn paint(&self) -> Picture {
        Picture { restart: self.restarts.map(|restarts| restarts()), ..self.summarizer.paint(&self.survey) }
    }

    /// Returns when no process of the job is left here, and all its output, and how it ended, has been shown.
    pub fn run(mut self, events: &Receiver<Event>) -> Outcome {
        while !self.is_done() {
            let mut batch: Vec<_> = events.recv_timeout(TICK).into_iter().chain(events.try_iter()).collect();
            let is_gone = |event: &Event| matches!(event, Event::News(_, News::Gone(_)));
            let has_ended = |event: &Event| matches!(event, Event::News(_, News::Notice(Notice::Ended(_))));
            let mut before_the_end = batch.iter().take_while(|event| !has_ended(event));
            if self.ending.is_none() && before_the_end.any(is_gone) {
                // A second Ctrl-C kills relays too, and their deaths may be heard of before the signal is.
                std::thread::sleep(TICK);
                batch.extend(events.try_iter());
                batch.sort_by_key(|event| !matches!(event, Event::Signal(_)));
            }
            batch.into_iter().for_each(|event| self.handle(event));
            self.nodes.tidy();
            self.advance_survey();
        }
        let has_left = self.has_left();
        // Only the first machine that is left gets the others' last words.
        if !self.hurried && self.ending.iter().any(|it| it.0.reason.is_none()) && self.is_teller(None) {
            let is_silent = |it: &Slot| {
                self.survey.slots[it.index()].snapshot.as_ref().is_none_or(|it| it.round.is_some())
            };
            (0..self.setting.job.slots())
                .map(Slot)
                .filter(is_silent)
                .for_each(|it| self.dismissals.announce(it));
        }
        let ending = self.ending.take().map_or_else(|| self.bereaved(), |(ending, _)| ending);
        let ending = self.unless_unflushed(ending);
        if ending.reason.is_none() && !self.hurried {
            self.nodes.spare_children();
        }
        let ending = self.unless_cut_short(ending);
        if ending.reason.is_none() && !self.hurried && self.restarts.is_none() {
            for worker in std::mem::take(&mut self.scripts) {
                self.handle_script_failure(worker, Exit::MachineLost);
            }
        }
        let picture = self.paint();
        let caveat = self.caveat();
        drop(self.nodes);
        self.dismissals.finish();
        // Output that was still on its way may have found its reader gone, or the disk full.
        let mut late = None;
        for event in events.try_iter().filter(|_| ending.status == 0) {
            match event {
                Event::Signal(signal) => _ = late.get_or_insert(Interrupted(signal).status()),
                Event::Spoilt(reason) => _ = self.spoilt.get_or_insert(reason),
                _ => {}
            }
        }
        let ending = self.spoilt.filter(|_| ending.status == 0).map_or(ending, Ending::failed);
        if self.restarts.is_none()
            && signals::cause_of(ending.status).is_none()
            && let Some(reason) = &ending.reason
        {
            say(reason);
        }
        caveat.filter(|_| signals::cause_of(ending.status).is_none()).into_iter().for_each(say);
        let scripts = self.failed_script.filter(|_| ending.status == 0).map(|(_, exit)| match exit {
            Exit::Status(status) => status,
            Exit::Signal(signal) => Interrupted(signal).status(),
            Exit::MachineLost | Exit::Vanished => Ending::FAILED,
        });
        let ending = Ending { status: late.or(scripts).unwrap_or(ending.status), ..ending };
        Outcome { ending, picture: Some(picture), has_left }
    }

    /// A program that ends well has failed if one of its threads could not flush. The warden of a job that restarts
    /// goes back instead.
    fn unless_unflushed(&mut self, ending: Ending) -> Ending {
        let left = self.survey.own().filter_map(|(slot, known)| Some((slot, *known.workers.first()?)));
        for (slot, worker) in left.collect::<Vec<_>>() {
            self.note_unflushed(slot, worker, "did not finish");
        }
        let counts = ending.status == 0 && self.setting.job.mode == Mode::Threads && self.restarts.is_none();
        let failure = |what| Ending {
            status: Ending::FAILED,
            reason: Some(format!("{what} as the program ended, so what it had buffered may be lost")),
        };
        match self.unflushed.take() {
            Some(what) if counts => failure(what),
            _ => ending,
        }
    }

    /// The program knows already of workers that the job has gone on without.
    fn note_unflushed(&mut self, slot: Slot, worker: WorkerId, how: impl Display) {
        if !self.lost.contains(&slot) && !self.dead.contains(&worker) {
            let (name, host) = (self.setting.worker(worker), self.setting.host(slot));
            self.unflushed.get_or_insert(format!("{name} on {host} {how}"));
        }
    }

    /// The last words of a job that went on after deaths. An ordinary program does not notice them.
    fn caveat(&self) -> Option<String> {
        let deaths = match self.dead.len() {
            0 => return None,
            1 => "a worker".to_owned(),
            count => format!("{count} workers"),
        };
        self.is_teller(None)
            .then(|| format!("{deaths} died, so the answer is right only if the program handles deaths"))
    }

    fn is_done(&mut self) -> bool {
        let since_end = self.ending.as_mut().map_or(Duration::ZERO, |(_, since)| {
            if self.nodes.is_held_up() {
                since.skip();
            }
            since.elapsed()
        });
        let mut living = self.survey.own().filter(|(_, known)| known.gone.is_none()).peekable();
        self.hurried
            || living.peek().is_none()
            || since_end >= self.longest_cut() + ENDING_PATIENCE
            || (since_end >= LEAVING_PATIENCE
                && !self.setting.is_apart()
                && living.all(|(slot, known)| {
                    self.lost.contains(&slot) || (known.ended && known.workers.is_empty())
                }))
    }

    /// How long the job's end may take to get round. A launcher that is apart cannot see who has yet to hear of it,
    /// so it lets its nodes stay as long as they mean to.
    fn longest_cut(&self) -> Duration {
        let timeout = self.setting.job.failure_timeout;
        match self.setting.cluster.role {
            Role::Emulating => timeout,
            Role::Head => ssh::patience(timeout),
            Role::Member(_) | Role::Task(_) => lockclock_protocol::node::linger(timeout),
        }
    }

    /// A job that has ended well has failed if some machine's last output cannot be had.
    fn unless_cut_short(&mut self, ending: Ending) -> Ending {
        let mut silent = self.lost.clone();
        // Once it is known where every rank has run, the other nodes can have had no output.
        if self.setting.job.mode == Mode::Ranks(self.ranks_slots.len() as u32) {
            let busy = BTreeSet::from_iter(self.ranks_slots.values().copied());
            silent.extend((0..self.setting.job.slots()).map(Slot).filter(|it| !busy.contains(it)));
        }
        match if self.hurried { None } else { self.nodes.close(&silent) } {
            Some(slot) if ending.status == 0 => Ending::failed(format!(
                "the ssh connection to {} was lost as the job ended, so output may be missing",
                self.setting.host(slot)
            )),
            _ => ending,
        }
    }

    /// Whether the nodes have all gone without learning of the job's end, which others may live to see.
    fn has_left(&self) -> bool {
        self.ending.is_none() && self.setting.is_apart()
    }

    /// How the launcher ends when all its nodes have gone before the job's end.
    fn bereaved(&self) -> Ending {
        // `srun` exits with the worst status of its tasks, and it is for those still running to give that.
        let excused = matches!(self.setting.cluster.role, Role::Task(_))
            && (self.dismissals.is_dismissed()
                || diagnosis::others_go_on(self.setting, self.summarizer.addresses()));
        let reason = match self.setting.cluster.role {
            Role::Member(_) => {
                "this machine has left the job; run the same command with --rejoin to bring it back"
            }
            Role::Task(_) => "this machine has left the job",
            Role::Emulating | Role::Head => "every node is gone, and the job's memory is lost with them",
        };
        Ending { status: if excused { 0 } else { Ending::FAILED }, reason: Some(reason.into()) }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::News(slot, News::Notice(notice)) => self.handle_notice(slot, notice),
            Event::News(slot, News::Gone(how)) => self.handle_loss(slot, how),
            Event::Query(asker) => self.queued.push(asker),
            Event::Stop(reason) | Event::Spoilt(reason) if self.ending.is_none() => self.stop(reason),
            Event::Spoilt(reason) => _ = self.spoilt.get_or_insert(reason),
            Event::Disconnected(slot) if self.ending.is_none() => {
                self.survey.living().into_iter().for_each(|other| self.nodes.order(other, &Order::Shun(slot)))
            }
            Event::Forward(signal) if self.ending.is_none() => self.handle_signal(signal),
            Event::Forward(_) | Event::Stop(_) | Event::Disconnected(_) => {}
            Event::Signal(signal) => {
                // Whatever has not been shown by now never will be, so a good end no longer counts.
                self.ending.take_if(|(ending, _)| ending.status == 0 && self.restarts.is_none());
                self.end(Ending { status: Interrupted(signal).status(), reason: None });
                info!(signal, "interrupted");
                self.hurried = true;
            }
        }
    }

    /// If only this machine has been asked for an end, and the job can do without it, it is to leave. So others must be heard first.
    fn handle_signal(&mut self, signal: UserSignal) {
        let mut workers = self.survey.own().flat_map(|(_, known)| known.workers.iter().copied());
        let is_needed = workers.any(|worker| self.is_fatal(worker));
        drop(workers);
        let is_decisive = !self.setting.is_apart() || signal.is_decisive() || is_needed;
        if self.setting.is_apart() {
            let first = Slot(self.setting.own_slots().start);
            self.nodes.order(first, &Order::Announce(Claim { signal, is_decisive }));
        }
        if is_decisive {
            self.pass_on(signal);
        }
    }

    fn pass_on(&mut self, signal: UserSignal) {
        signals::note_for_job(signal.number);
        self.survey.living().into_iter().for_each(|slot| self.nodes.order(slot, &Order::Signal(signal)));
    }

    /// Whether the job ends with this worker's death.
    fn is_fatal(&self, worker: WorkerId) -> bool {
        let job = &self.setting.job;
        job.on_failure() == OnFailure::Stop || (job.mode, worker) == (Mode::Threads, WorkerId(0))
    }

    fn handle_notice(&mut self, slot: Slot, notice: Notice) {
        match notice {
            Notice::Started { worker, .. } => {
                self.has_first_started |= worker == WorkerId(0);
                if matches!(self.setting.job.mode, Mode::Ranks(_)) {
                    self.ranks_slots.insert(worker, slot);
                }
                self.survey.at(slot).workers.insert(worker);
            }
            Notice::Exited { worker, exit, died } => {
                self.survey.at(slot).workers.remove(&worker);
                self.scripts.remove(&worker);
                // Any other signal may be a crash of a thread that `exit` would have ended by now.
                let is_too_late =
                    self.ending.is_some() || died && self.setting.job.on_failure() == OnFailure::Stop;
                if exit == Exit::Signal(SIGKILL) && is_too_late {
                    self.note_unflushed(slot, worker, exit);
                }
                if let Exit::Signal(signal) = exit
                    && self.restarts.is_none()
                    && self.is_fatal(worker)
                    && ENDING.contains(&signal)
                {
                    signals::note_killed(signal);
                }
                if died {
                    self.handle_death(slot, worker, exit);
                }
            }
            Notice::Died(death) => self.announce_death(death),
            Notice::Changed { lost, joined } => self.handle_change(&lost, &joined),
            Notice::Busy => self.survey.excuse(slot),
            Notice::Snapshot(snapshot) => {
                if snapshot.slot == slot
                    && snapshot.status.id.is_some()
                    && !std::mem::replace(&mut self.formed, true)
                {
                    // A machine that rejoins is not told of those that were dropped before.
                    let is_vacant = |slot: &Slot| snapshot.status.nodes.iter().all(|node| node.slot != *slot);
                    let has_rejoined =
                        snapshot.status.id.is_some_and(|id| self.setting.job.generation_of(id) > 0);
                    self.lost.extend(
                        (0..self.setting.job.slots()).map(Slot).filter(|it| has_rejoined && is_vacant(it)),
                    );
                }
                self.survey.record(*snapshot);
            }
            Notice::Warning(text) => {
                let text = self.summarizer.races.within(&text);
                self.warn("", self.summarizer.names.within(&text))
            }
            Notice::Trouble(text) => self.warn(&format!("on {}: ", self.setting.host(slot)), text),
            Notice::Ended(ending) => {
                self.survey.at(slot).ended = true;
                let ending = self.summarizer.races.named(ending);
                self.end(ending);
            }
            Notice::AwaitsScript => self.ending.iter_mut().for_each(|(_, since)| *since = Stopwatch::start()),
            Notice::ScriptRunsOn(worker) => _ = self.scripts.insert(worker),
            Notice::ScriptFailed(worker, exit) => self.handle_script_failure(worker, exit),
            Notice::ScriptFailedElsewhere(worker, exit) => self.note_script_failure(worker, exit),
            Notice::Left(how) => self.handle_loss(slot, how),
            Notice::Signalled(signal) => self.pass_on(signal),
            Notice::Joined => super::record::note_formed(),
            Notice::Bound
            | Notice::Unbound { .. }
            | Notice::Finished
            | Notice::Exhausted
            | Notice::Crowded => {}
            Notice::Sample(_) | Notice::Profile(_) | Notice::ChoreDone(..) | Notice::OrphanFailed => {}
        }
    }

    fn handle_script_failure(&mut self, worker: WorkerId, exit: Exit) {
        self.warn("", format!("after {} had left the job, its script {exit}", self.setting.worker(worker)));
        self.note_script_failure(worker, exit);
    }

    fn note_script_failure(&mut self, worker: WorkerId, exit: Exit) {
        self.scripts.remove(&worker);
        if self.failed_script.is_none_or(|(other, _)| self.setting.is_apart() && worker < other) {
            self.failed_script = Some((worker, exit));
        }
    }

    fn handle_death(&mut self, slot: Slot, worker: WorkerId, exit: Exit) {
        self.record_failure(
            slot,
            Some(worker),
            format!("{} on {} {exit}", self.setting.worker(worker), self.setting.host(slot)),
        );
    }

    fn announce_death(&mut self, death: Death) {
        if self.dead.insert(death.worker) && self.is_teller(None) {
            say(death.describe(&self.setting.job));
        }
    }

    /// Each of the launcher's nodes reports each change, in its own time.
    fn handle_change(&mut self, lost: &[Member], joined: &[Member]) {
        for &Member { id, slot } in lost {
            if self.dropped.insert(id) && self.lost.insert(slot) && self.ending.is_none() {
                let what = format!("{} went silent, and was dropped from the job", self.setting.node(slot));
                self.announce(slot, &what);
                self.record_failure(slot, None, what);
            }
        }
        if self.is_teller(None) {
            lost.iter().for_each(|member| self.dismissals.announce(member.slot));
        }
        for &Member { id, slot } in joined {
            if self.admitted.insert(id) {
                self.lost.remove(&slot);
                self.announce(slot, &format!("{} has rejoined the job", self.setting.node(slot)));
            }
        }
    }

    fn announce(&self, subject: Slot, news: &str) {
        if self.is_teller(Some(subject)) {
            say(news);
        }
    }

    /// Whether this launcher is the one to tell the user what all of them learn. That falls to the first machine
    /// that is left. News of a node passes over its own machine, whose other nodes may be about to follow it.
    fn is_teller(&self, subject: Option<Slot>) -> bool {
        let job = &self.setting.job;
        let left = (0..job.slots()).map(Slot).filter(|slot| !self.lost.contains(slot));
        let teller =
            left.min_by_key(|&slot| Some(job.machine_of(slot)) == subject.map(|it| job.machine_of(it)));
        teller.is_some_and(|teller| self.setting.own_slots().contains(&teller.0))
    }

    fn handle_loss(&mut self, slot: Slot, how: String) {
        let what = format!("{} {how}", self.setting.node(slot));
        info!("{what}");
        let known = self.survey.at(slot);
        let (was_gone, workers) = (known.gone.replace(how).is_some(), std::mem::take(&mut known.workers));
        if let Some(&worker) = workers.first()
            && self.ending.is_some()
        {
            self.note_unflushed(slot, worker, "went down with its node");
        }
        if was_gone || self.ending.is_some() {
            return;
        }
        let is_news = self.lost.insert(slot);
        if is_news {
            self.record_failure(slot, None, what.clone());
        }
        // The others would come to the same end, but only after the failure timeout.
        let has_first = slot == Slot(0)
            && !self.has_first_started
            && self.setting.cluster.role == Role::Head
            && self.restarts.is_none();
        match workers.into_iter().chain(has_first.then_some(WorkerId(0))).find(|&it| self.is_fatal(it)) {
            Some(worker) => self.stop(format!("{} died with its node: {what}", self.setting.worker(worker))),
            None if is_news => say(what),
            None => {}
        }
    }

    fn record_failure(&mut self, slot: Slot, worker: Option<WorkerId>, what: String) {
        let (at_s, host) = (self.started.elapsed().as_secs_f64(), self.setting.host(slot).into());
        self.summarizer.failures.push(Failure {
            at_s,
            host,
            slot: slot.0,
            worker: worker.map(|id| id.0),
            what,
        });
    }

    /// Says each thing once, however many nodes report it.
    fn warn(&mut self, place: &str, text: String) {
        if self.warnings.len() < MAX_WARNINGS && !self.warnings.contains(&text) {
            say(format_args!("{place}{text}"));
            self.warnings.insert(text);
        }
    }

    /// Notes how the job ended. The first word counts.
    fn end(&mut self, ending: Ending) {
        self.ending.get_or_insert((ending, Stopwatch::start()));
    }

    /// Ends the job everywhere, for a reason that only the launcher can see.
    fn stop(&mut self, reason: String) {
        self.stop_by(Order::Stop, reason);
    }

    fn stop_by(&mut self, order: fn(Ending) -> Order, reason: String) {
        warn!(reason, "stopping the job");
        let ending = Ending { status: Ending::FAILED, reason: Some(reason) };
        let order = order(ending.clone());
        self.survey.living().into_iter().for_each(|slot| self.nodes.order(slot, &order));
        self.end(ending);
    }

    fn watches_all(&self) -> bool {
        self.setting.is_watched && self.setting.own_slots().start == 0
    }

    fn advance_survey(&mut self) {
        let mut orders = self.survey.poll_retry();
        if let Some(wide) = self.survey.poll_finished() {
            if !self.served.is_empty() {
                socket::answer(std::mem::take(&mut self.served), &self.paint());
            }
            if let Some(watcher) = self.watcher
                && self.watches_all()
            {
                watcher(self.paint());
            }
            if self.ending.is_none() {
                self.examine(wide);
            }
        }
        let due = self.ending.is_none() && self.checked.elapsed() >= CHECK_GAP;
        if !self.survey.is_asking() && (due || !self.queued.is_empty()) {
            self.checked = Instant::now();
            self.served = std::mem::take(&mut self.queued);
            let job = &self.setting.job;
            // In a large job that is slow to form, questions from all to all would make it slower.
            let may_ask = self.setting.own_slots().start == 0
                || usize::from(job.slots()) <= job.limits.acquainted_nodes;
            let worried =
                if self.formed { self.stillness.is_suspected() } else { self.forming.is_late() && may_ask };
            orders = self.survey.begin(worried || self.watches_all() || !self.served.is_empty());
        }
        orders.iter().for_each(|(slot, order)| self.nodes.order(*slot, order));
    }

    /// Looks, after each round, for a reason why the job can never finish.
    fn examine(&mut self, wide: bool) {
        let whole = wide || !self.setting.is_apart();
        if self.formed {
            let stuck = !self.setting.allow_deadlock && self.stillness.observe(&self.survey, whole);
            self.tell_warden(Finding::Unmet(Vec::new()));
            self.tell_warden(Finding::Still(self.stillness.is_counting()));
            for time in self.survey.mute() {
                self.tell_warden(Finding::Mute(time));
            }
            let verdict = stuck.then(|| self.summarizer.paint(&self.survey).deadlock());
            if let Some(reason) = verdict.or_else(|| diagnosis::lost_majority(self.setting, &self.survey)) {
                self.stop(reason);
            }
        } else {
            let obstacle = self.forming.observe(self.setting, self.summarizer.addresses(), &self.survey);
            self.tell_warden(Finding::Unmet(self.forming.unmet(self.setting, &self.survey)));
            match obstacle {
                Some(Obstacle::Cut(reason)) if self.tell_warden(Finding::Cut(reason.clone())) => {}
                Some(Obstacle::Lasting(reason) | Obstacle::Cut(reason)) => {
                    self.stop_by(Order::GiveUp, reason)
                }
                Some(Obstacle::Passing(remark)) => self.warn("", remark),
                None => {}
            }
        }
    }
}
