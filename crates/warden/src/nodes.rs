//! This machine's nodes in one incarnation, which are those of an ordinary job that a failure would end.
//!
//! The usual supervisor answers `status` for them, and finds deadlocks. It is not told of failures: at the first sign
//! of one, the incarnation is over.

use super::run::{Phase, Run};
use super::state::{State, Term, Warden};
use super::streams::{Streams, Up, is_backed_up, tell};
use super::workers::Door;
use super::{beginnings, input};
use lockclock_launch::event::{Event, News};
use lockclock_launch::nodes::console::write_output;
use lockclock_launch::nodes::leftovers::Leftovers;
use lockclock_launch::nodes::local::Local;
use lockclock_launch::nodes::output::Stream;
use lockclock_launch::nodes::sink::Sink;
use lockclock_launch::nodes::{self, Nodes};
use lockclock_launch::report::{Outcome, Progress};
use lockclock_launch::setting::Setting;
use lockclock_launch::signals::{self, Stage};
use lockclock_launch::startup;
use lockclock_launch::status::picture::{Picture, Restarts};
use lockclock_launch::status::socket;
use lockclock_launch::supervisor::{Finding, Supervisor};
use lockclock_launch::threads;
use lockclock_launch::trace::Group;
use lockclock_node::control::{Notice, Order};
use lockclock_protocol::Slot;
use lockclock_protocol::job::{Ending, Exit, Mode};
use lockclock_protocol::restart::{Chore, Driver, Findings, Note, Over, Peer, Rewrite, Which};
use lockclock_sys::user_signal::PASSED;
use lockclock_sys::warden;
use signal_hook::consts::{SIGKILL, SIGTERM};
use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

/// The running nodes.
pub struct Running {
    term: Term,
    setting: Setting,
    local: Arc<Mutex<Option<Local>>>,
    events: Sender<Event>,
    supervisor: Option<JoinHandle<Option<Picture>>>,
    _door: Door,
    _status: socket::Lasting,
}

/// Has `status` answered by the supervisor of the moment, and gives the socket's name.
pub fn listen_for_status(warden: &Arc<Warden>) -> io::Result<()> {
    let asked = warden.clone();
    socket::listen(&warden.setting.name, move |asker| asked.with(|state| pass_query(state, asker))).map(drop)
}

/// Has the supervisor answer. If there is none just now, the asker's connection is closed.
pub fn pass_query(state: &State, asker: UnixStream) {
    drop(state.run.nodes.supervisor.as_ref().map(|it| it.send(Event::Query(asker))));
}

impl Running {
    /// Starts them. `main` is to read standard input from `input_read` on.
    pub fn start(term: &Term, input_read: usize) -> anyhow::Result<Self> {
        let mut setting = term
            .warden
            .setting
            .for_incarnation(&term.incarnation, term.place())?
            .with_earlier(beginnings::earlier(term));
        setting.is_undersized = term.with(|state| state.logic.run.is_undersized).unwrap_or(false);
        let (door, (sender, events)) = (Door::open(term)?, mpsc::channel());
        let asked = term.warden.clone();
        let lasting = socket::Lasting::listen(term.incarnation.origin, move |asker| {
            asked.with(|state| pass_query(state, asker))
        })?;
        let mut environment = nodes::environment(&term.warden.setting);
        environment.extend(
            [(socket::VARIABLE, &lasting.name), (warden::VARIABLE, &door.name)]
                .map(|it| (it.0.into(), it.1.into())),
        );
        environment
            .extend(term.warden.folder.as_ref().map(|_| (warden::ADJOURNS_VARIABLE.into(), "1".into())));
        let (command, founder) = term.command();
        let hides =
            term.warden.with(|state| state.logic.heritage.iter().any(|it| it.undo.any_spared().is_some()));
        environment.extend(hides.then(|| (warden::HIDES_VARIABLE.into(), "1".into())));
        environment.push((warden::COMMAND_VARIABLE.into(), format!("{command} {founder}").into()));
        let input = if term.place() == 0 { input::open(term, input_read)?.into() } else { Stdio::null() };
        let tap = Arc::new(Tap { term: term.clone(), setting: setting.clone(), events: sender.clone() });
        let style = nodes::style(&term.warden.setting);
        let mut local = Local::start(setting.own_slots(), &setting.program, environment, style, input, tap)?;
        let _ = term.with(|state| state.run.nodes.spool = local.spool());
        let plan = startup::start(&setting, &mut local, &events, true).inspect_err(|_| {
            // They are about to be killed, which is no failure to go back from.
            let _ = term.with(|state| state.run.nodes.finished.extend(setting.own_slots().map(Slot)));
        })?;
        let _ = term.with(|state| state.run.nodes.supervisor = Some(sender.clone()));
        let local = Arc::new(Mutex::new(Some(local)));
        let (own, borrowed, watched) = (setting.clone(), Borrowed(local.clone()), term.clone());
        let supervisor = Some(threads::spawn(move || {
            let supervisor = Supervisor::new(&own, plan.addresses, Box::new(borrowed));
            let watch = |picture| {
                let json = serde_json::to_string(&picture).expect("a picture can be encoded");
                (watched.warden.report)(Progress::Picture(json));
            };
            let Outcome { ending, picture, .. } =
                supervisor.restarting(&|| restarts(&watched), &watch, &|it| heed(&watched, it)).run(&events);
            let reported = if watched.place() == 0 { input::report_use(&watched) } else { Ok(()) };
            // If the incarnation is over, the next has its own end.
            let _ = reported.and_then(|()| {
                watched.with(|state| {
                    state.logic.run.ending.get_or_insert(ending);
                    state.run.nodes.is_gone = true;
                })
            });
            picture
        }));
        Ok(Self {
            term: term.clone(),
            setting,
            local,
            events: sender,
            supervisor,
            _door: door,
            _status: lasting,
        })
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> + use<> {
        self.setting.own_slots().map(Slot)
    }

    /// Waits for something that may never come if the job ends. It gives nothing then.
    pub fn wait<T>(&self, mut look: impl FnMut(&mut Run) -> Option<T>) -> Result<Option<T>, Over> {
        self.term
            .wait(|state| look(&mut state.run).map(Some).or(state.logic.run.ending.as_ref().map(|_| None)))
    }

    /// Has nodes do a chore, and gives what each has found and where its image is, unless the job ends.
    pub fn send(&self, nodes: Which, chore: Chore) -> Result<Option<Vec<(Findings, PathBuf)>>, Over> {
        signals::await_verdict();
        let count = if nodes == Which::All { self.slots().count() } else { 1 };
        let order = Order::Chore(chore);
        self.slots()
            .take(count)
            .for_each(|slot| Borrowed::with(&self.local, |local| local.insist(slot, &order)));
        self.wait(|run| {
            (run.nodes.chores_done.len() == count).then(|| std::mem::take(&mut run.nodes.chores_done))
        })
    }

    pub fn claim(&self, claim: lockclock_protocol::restart::Claim) {
        let order = Order::Claim(claim);
        self.slots().for_each(|slot| Borrowed::with(&self.local, |local| local.insist(slot, &order)));
    }

    /// Returns once all that the workers have written has been passed to the initiator.
    pub fn flush_output(&self) -> Result<(), Over> {
        Borrowed::with(&self.local, |local| local.flush_output());
        self.wait(|run| std::mem::take(&mut run.nodes.is_flushed).then_some(())).map(drop)
    }

    /// Whether any process runs whose parent has ended, and which a node has adopted.
    pub fn has_orphans(&self) -> Result<bool, Over> {
        let mut children = Vec::new();
        Borrowed::with(&self.local, |local| children = local.grandchildren());
        self.term.with(|state| children.iter().any(|pid| !state.run.nodes.workers.contains_key(pid)))
    }

    /// Returns once the job has ended here, and the same is true.
    pub fn await_end(&self) -> Result<(), Over> {
        self.term.wait(|state| state.run.nodes.is_gone.then_some(()))?;
        signals::await_verdict();
        Ok(())
    }

    /// Kills the nodes and their workers, and gives the last picture of them.
    pub fn kill(mut self) -> Option<Picture> {
        let _ = self.events.send(Event::Signal(SIGTERM));
        self.supervisor.take()?.join().ok()?
    }
}

fn member_with(term: &Term, Slot(slot): Slot) -> Peer {
    term.incarnation.members[usize::from(slot / term.warden.setting.job.nodes_per_host)]
}

/// A job that has never formed has nothing to lose, and its user had better mend the network.
fn heed(term: &Term, finding: Finding) -> bool {
    let member = |slot| member_with(term, slot);
    // Once the incarnation is over, its supervisor's findings no longer matter.
    match finding {
        Finding::Unmet(slots) => drop(
            term.with(|state| state.logic.agreement.note_unreached(slots.into_iter().map(member).collect())),
        ),
        Finding::Still(is_so) => drop(term.with(|state| state.logic.run.is_still = is_so)),
        // The nodes themselves are as patient as the job ever is.
        Finding::Mute(time) => {
            let setting = &term.warden.setting;
            if (setting.job.failure_timeout..setting.patience()).contains(&time)
                && term.with(|state| state.logic.can_go_back(term.now())).is_ok_and(|can| can)
            {
                term.fail(format!("a node on {} went silent", term.host(term.me())));
            }
        }
        Finding::Cut(_) if term.incarnation.number == 0 => return false,
        Finding::Cut(cause) => term.fail(cause),
    }
    true
}

fn restarts(term: &Term) -> Restarts {
    let cost = term
        .warden
        .with(|state| state.logic.heritage.as_ref().map(|it| it.manifest.cost))
        .unwrap_or_default();
    Restarts {
        restarts: term.incarnation.number,
        checkpoints: cost.count,
        checkpoint_age_s: cost.taken.map(|taken| taken.elapsed().unwrap_or_default().as_secs_f64()),
        checkpoint_pause_s: cost.pause.as_secs_f64(),
        checkpoint_sent_bytes: cost.bytes_sent,
        checkpoint_bytes: cost.bytes_kept,
    }
}

/// The nodes, as the supervisor has them. It kills them by dropping this.
struct Borrowed(Arc<Mutex<Option<Local>>>);

impl Borrowed {
    fn with(local: &Mutex<Option<Local>>, work: impl FnOnce(&mut Local)) {
        local.lock().expect("a panic aborts").as_mut().map(work);
    }
}

impl Nodes for Borrowed {
    fn order(&mut self, slot: Slot, order: &Order) {
        // While a member insists on an order to a node that is stopped, the supervisor must still get to kill it.
        self.0
            .try_lock()
            .iter_mut()
            .flat_map(|local| local.as_mut())
            .for_each(|local| local.order(slot, order));
    }

    fn spare_children(&mut self) {
        Self::with(&self.0, Local::spare_children);
    }

    fn tidy(&mut self) {
        self.0.try_lock().iter_mut().flat_map(|local| local.as_mut()).for_each(Local::tidy);
    }
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        let local = self.0.lock().expect("a panic aborts").take();
        drop(local);
    }
}

/// Tells the command how far the program has come in this term.
pub fn note_stage(term: &Term, stage: Stage) {
    match term.warden.streams {
        Streams::Heads => {
            if stage == Stage::Running && term.place() == 0 {
                let members = term.incarnation.members.iter().map(|it| it.machine);
                tell(&Up::Runs(term.incarnation.number, members.collect()));
            }
            tell(&Up::Stage(term.incarnation.number, stage));
        }
        Streams::Own => signals::note_stage_in(term.incarnation.number, stage),
    }
}

/// Hears the nodes before the supervisor does.
struct Tap {
    term: Term,
    setting: Setting,
    events: Sender<Event>,
}

impl Tap {
    /// Has the initiator hold output back until its checkpoint. While the last one's is waiting for its reader, the program
    /// must wait too, as it would natively. The next checkpoint must not.
    fn hold(&self, bytes: &[u8]) -> Result<(), Over> {
        self.term.wait(|state| {
            let manifest =
                state.logic.heritage.as_ref().map(|it| &it.manifest).filter(|it| !it.due_output().is_empty());
            let end = manifest.map_or(0, |it| it.output_offset + it.due_output().len() as u64);
            let run = &state.logic.run;
            let is_put_by = state.logic.outlet.may_keep(manifest.map_or(0, |it| it.output.len()));
            let may_go = state.logic.agreement.shown() >= end || run.is_output_wanted || is_put_by;
            (may_go && !run.is_output_backed_up() || state.logic.outlet.is_cut()).then_some(())
        })?;
        self.term.send(self.term.initiator(), Note::Output(bytes.to_vec().into()))
    }

    /// An incarnation numbers its slots afresh, and a trace keeps the numbers that they have in the whole job.
    fn group(&self, Slot(slot): Slot) -> Group {
        let per_host = self.setting.job.nodes_per_host;
        let slot = Slot(self.term.warden.me.machine * per_host + slot % per_host);
        Group { restarts: self.term.incarnation.number, slot }
    }

    /// What has failed, if this is news of a failure. Only `SIGKILL` is never a program's own way to crash.
    ///
    /// The program's end excuses nothing: a node has yet to pass that on, and a thread has yet to flush its streams.
    fn failure(&self, slot: Slot, news: &News, state: &State) -> Option<String> {
        let (setting, host) = (&self.setting, self.setting.host(slot));
        // A node kills only ranks, and those only once the job has ended. One that has left may still hold others' writes.
        let is_by_node = state.logic.run.ending.is_some() && setting.job.mode != Mode::Threads;
        // Where going back is no help, a job that has named no mode ends as under `stop`, with its output and its status.
        let is_programs_end =
            setting.is_best_effort() && (state.logic.is_barred() || self.term.incarnation.is_last_try());
        match news {
            News::Notice(Notice::Changed { lost, .. }) => {
                Some(format!("a node on {} went silent", setting.host(lost.first()?.slot)))
            }
            _ if state.run.nodes.finished.contains(&slot) => None,
            News::Gone(how) | News::Notice(Notice::Left(how)) => Some(format!("the node on {host} {how}")),
            News::Notice(Notice::Exited { worker, exit: exit @ Exit::Signal(SIGKILL), died })
                if (*died || !is_by_node) && !is_programs_end =>
            {
                Some(format!("{} on {host} {exit}", setting.worker(*worker)))
            }
            // It was sent to every process, and this one had yet to get the program's handlers back.
            News::Notice(Notice::Exited { worker, exit: exit @ Exit::Signal(signal), .. })
                if PASSED.contains(signal)
                    && (*signal != SIGTERM || self.setting.data.is_none())
                    && state
                        .run
                        .workers
                        .all
                        .get(worker)
                        .is_some_and(|it| matches!(it.phase, Phase::Unborn(_))) =>
            {
                Some(format!("{} on {host} {exit} while it was brought back", setting.worker(*worker)))
            }
            _ => None,
        }
    }
}

impl Sink for Tap {
    fn hear(&self, slot: Slot, news: News) {
        let report = &self.term.warden.report;
        match news {
            News::Notice(Notice::Profile(update)) => return report(Progress::Profile(update)),
            News::Notice(Notice::Sample(sample)) => {
                return report(Progress::Sample(self.group(slot), sample));
            }
            News::Notice(Notice::Exhausted) => {
                let cause = format!("{} has too little memory for its part", self.setting.host(slot));
                // If the incarnation is over, the next finds that again.
                return drop(self.term.with(|state| state.logic.leave_at_once(cause)));
            }
            News::Notice(Notice::Crowded) => return drop(self.term.change(|state| state.handle_crowding())),
            // Their machines may be cut off from this one alone, which no monitor can see.
            News::Notice(Notice::Snapshot(ref own)) if own.slot == slot => {
                for member in own.status.out_of_reach.iter().map(|&it| member_with(&self.term, it)) {
                    self.term.warden.with(|state| state.logic.agreement.note_broken(member, self.term.now()));
                }
            }
            News::Notice(Notice::Joined) => note_stage(&self.term, Stage::Running),
            News::Notice(Notice::Ended(Ending { status, .. })) => {
                note_stage(&self.term, Stage::Ended(status))
            }
            _ => {}
        }
        let failure = self.term.with(|state| {
            let nodes = &mut state.run.nodes;
            match &news {
                News::Notice(Notice::Started { worker, pid }) => _ = nodes.workers.insert(*pid, *worker),
                News::Notice(Notice::Exited { worker, .. }) => nodes.workers.retain(|_, it| it != worker),
                News::Notice(Notice::ChoreDone(findings, image)) => {
                    nodes.chores_done.push((Findings::clone(findings), image.clone()))
                }
                News::Notice(Notice::Ended(ending)) => {
                    _ = state.logic.run.ending.get_or_insert(ending.clone())
                }
                // Its status is no answer to the program, and a handler may have made any out of SIGTERM.
                News::Notice(Notice::OrphanFailed) => {
                    state.run.failures.note(warden::Suspicion::Strong, warden::since_boot())
                }
                News::Notice(Notice::Finished) => _ = nodes.finished.insert(slot),
                _ => {}
            }
            self.failure(slot, &news, state)
        });
        match failure {
            Ok(None) => return drop(self.events.send(Event::News(slot, news))),
            Ok(Some(cause)) => self.term.fail(cause),
            Err(Over) => {}
        }
        let _ = self.events.send(Event::Signal(SIGTERM));
    }

    fn show(&self, stream: Stream, bytes: &[u8]) {
        if is_backed_up() {
            let is_free = |state: &mut State| !is_backed_up() || state.logic.run.is_output_wanted;
            let (Ok(()) | Err(Over)) = self.term.wait(|state| is_free(state).then_some(()));
        }
        match stream {
            Stream::Out if self.setting.ends.is_terminal => match self.term.warden.streams {
                Streams::Heads => tell(&Up::Unheld(bytes.to_vec().into())),
                Streams::Own => _ = write_output(bytes),
            },
            Stream::Out => _ = self.hold(bytes),
            Stream::Err
                if self.setting.ends.errors_are_file && self.term.warden.streams == Streams::Heads =>
            {
                tell(&Up::Errors(bytes.to_vec().into()))
            }
            Stream::Err => drop(io::stderr().write_all(bytes)),
        }
    }

    fn rewrite(&self, rewrite: Result<Rewrite, String>) {
        // If the incarnation is over, the program will do it again.
        match rewrite {
            Ok(rewrite) => drop(self.term.with(|state| state.logic.run.rewrites.push(rewrite))),
            Err(reason) => drop(self.term.with(|state| state.logic.agreement.end(Ending::failed(reason)))),
        }
    }

    fn revives_main(&self) -> bool {
        self.term.place() == 0 && !self.term.incarnation.shares.is_empty()
    }

    fn take_over(&self, leftovers: Leftovers) {
        if !leftovers.is_empty() {
            if self.term.warden.streams == Streams::Heads {
                tell(&Up::HasChildren);
            }
            self.term.warden.with(|state| state.leftovers = Some(leftovers));
        }
    }

    fn input_pipe(&self) -> Option<io::PipeReader> {
        // If the incarnation is over, its children are about to be killed.
        self.term.with(|state| state.run.workers.feed.pipe.as_ref()?.try_clone().ok()).ok()?
    }

    fn input_used(&self) -> u64 {
        self.term.with(|state| state.run.workers.feed.read() as u64).unwrap_or_default()
    }

    fn note_flushed(&self) {
        let _ = self.term.with(|state| state.run.nodes.is_flushed = true);
    }
}
