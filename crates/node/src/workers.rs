//! A node's worker processes: their births, their lines and their deaths.

use crate::activity::{Activity, Tally};
use crate::clock;
use crate::figures::Figures;
use crate::program::{NICENESS, Program};
use crate::reserve::Reserve;
use crate::room::{Computing, CoreShare};
use crate::snapshot::{LockUse, WorkerState};
use crate::source::Source;
use crate::trace::{Recorder, Sample};
use crate::turns::Turns;
use crate::wrapped::Wrapped;
use lockclock_protocol::job::{Exit, Welcome};
use lockclock_protocol::node::Traffic;
use lockclock_protocol::request::{Done, Reply, Request, WOKEN_AHEAD};
use lockclock_protocol::worker::Seat;
use lockclock_protocol::{Time, WorkerId};
use lockclock_sys::channel::{Garbled, LineId, Plug, State, Switchboard, Taker, Wanted};
use lockclock_sys::corner::Corner;
use lockclock_sys::descendants::reap_orphans;
use lockclock_sys::image::ImageFile;
use lockclock_sys::process::{Preamble, Process};
use lockclock_sys::spin::{Manner, Spinner};
use lockclock_sys::tasks;
use lockclock_sys::user_signal::{Mark, UserSignal};
use lockclock_sys::warden::since_boot;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Waker};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;
use rustix::process::{
    Signal, WaitId, WaitIdOptions, WaitOptions, getpriority_process, kill_process, setpriority_process,
    test_kill_process, waitid, waitpid,
};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

/// How often every line is looked at, called or not. Renewing its lease wakes even an idle node for this.
const SWEEP_GAP: Duration = Duration::from_secs(1);
/// How long the node and its other workers stand back for a section that another node waits for.
const SHORT_SECTION: Duration = Duration::from_millis(1);
/// How much further a team stands back for each turn that comes before its own. This halves its share of a core.
const TURN_NICENESS: i32 = 3;
/// Beyond this a signal for a worker replaces the last, as the kernel keeps only one of those that are pending.
const MAX_WAITING_SIGNALS: usize = 64;

struct Worker {
    line: LineId,
    /// Absent while it is being started.
    process: Option<Process>,
    activity: Activity,
    /// It has been given its place among the teams that share the cores.
    is_ranked: bool,
    wrapped: Wrapped,
    /// Its process is a script that the node has killed, since the program had died.
    is_given_up: bool,
    /// It has been told to stand still.
    is_held: bool,
    /// It has been woken on a core of its own, for a turn that has not come yet.
    is_pinned: bool,
    /// Those that are to be forwarded to it, and when each came.
    signals: Vec<(UserSignal, Duration)>,
}

impl Worker {
    fn kill(&self) {
        if let Some(process) = &self.process {
            // The id is still this child's, since it has not been reaped.
            let _ = kill_process(process.pid, Signal::KILL);
        }
    }

    /// One that has left may finish its exit.
    fn stop(&self, how: Stop) {
        match (&self.process, how) {
            (Some(process), Stop::AfterFlush) => process.tell_job_ended(),
            _ if self.activity.has_left() => {}
            _ => self.kill(),
        }
    }
}

/// How workers are ended.
#[derive(Clone, Copy)]
pub enum Stop {
    AtOnce,
    /// A threads program's workers flush their output first, as `exit` would have done in one process.
    AfterFlush,
}

/// What is left of a worker whose process has ended.
pub struct Exited {
    pub exit: Exit,
    /// The requests that the node had not yet read.
    pub requests: Vec<Request>,
    /// Whether it ended without meaning to, and not because the job did.
    pub died: bool,
    /// Whether it was a script that has failed after its program had left.
    pub has_script_failed: bool,
}

/// All the workers of one node.
pub struct Workers {
    switchboard: Switchboard,
    registry: Registry,
    workers: FxHashMap<WorkerId, Worker>,
    lines: FxHashMap<LineId, WorkerId>,
    /// To and from the thread that starts processes, so that a slow `exec` never holds up the node.
    to_start: Sender<(WorkerId, Plug, Option<Preamble>)>,
    started: Receiver<(WorkerId, io::Result<Process>)>,
    /// Has that thread wait no longer for a free process.
    stops_starter: Arc<AtomicBool>,
    room: CoreShare,
    has_ranks: bool,
    /// That of the node's process id.
    namespace: u64,
    /// Workers that have just been granted a lock which another node waits for, and share this node's core.
    awaited: Vec<LineId>,
    /// Workers that are about to be woken ahead of their turns, each with its core.
    to_pin: Vec<(WorkerId, usize)>,
    /// The workers that wait for an answer, and when the last request came.
    waiting: FxHashSet<WorkerId>,
    last_heard: Time,
    computing: Computing,
    /// The team that was last ranked, and how many turns come before its own.
    last_ranked: Option<(Seat, usize)>,
    spinner: Spinner,
    stopping: Option<Stop>,
    next_sweep: Time,
    /// Whether any worker may have a signal waiting.
    has_signals: bool,
    /// Those that have come before any worker has been started here. `None` once one has been.
    early_signals: Option<Vec<(UserSignal, Duration)>>,
    tally: Tally,
    /// With `--trace` or `--profile`.
    pub recorder: Option<Recorder>,
}

impl Workers {
    pub fn new(
        program: Program,
        image: &ImageFile,
        room: CoreShare,
        registry: &Registry,
        waker: Arc<Waker>,
    ) -> io::Result<Self> {
        let mut switchboard = Switchboard::new(image)?;
        let (has_wake_thread, has_ranks) = (room.fits(3), program.is_rank);
        if has_wake_thread {
            switchboard.start_wake_thread()?;
        }
        let bell = switchboard.as_fd().as_raw_fd();
        registry.register(&mut SourceFd(&bell), Source::Bell.into(), Interest::READABLE)?;
        let (to_start, requests) = mpsc::channel::<(WorkerId, Plug, Option<Preamble>)>();
        let (results, started) = mpsc::channel();
        let stops_starter = Arc::<AtomicBool>::default();
        let is_stopping = stops_starter.clone();
        tasks::spawn("starter", move || {
            if has_wake_thread {
                // A worker that took the core of the node or its wake thread would hold up all the others.
                lockclock_sys::process::never_preempt();
            }
            let mut has_waited_in_vain = false;
            for (worker, plug, preamble) in requests {
                let start = || program.start(worker, &plug, preamble);
                let start_unless_stopping = || match start() {
                    Err(error) if !is_stopping.load(Relaxed) => Err(error),
                    last => Ok(last),
                };
                let started =
                    if has_waited_in_vain { start() } else { tasks::insist(start_unless_stopping).flatten() };
                has_waited_in_vain = started.as_ref().is_err_and(tasks::is_shortage);
                let _ = results.send((worker, started));
                let _ = waker.wake();
            }
        })?;
        let (workers, lines, tally) = Default::default();
        let registry = registry.try_clone()?;
        Ok(Self {
            switchboard,
            registry,
            workers,
            lines,
            has_ranks,
            namespace: lockclock_sys::process::namespace_of_ids(),
            to_start,
            started,
            stops_starter,
            room,
            awaited: Vec::new(),
            to_pin: Vec::new(),
            waiting: FxHashSet::default(),
            last_heard: Time(0),
            computing: Computing::default(),
            last_ranked: None,
            spinner: Spinner::default(),
            stopping: None,
            next_sweep: Time(0),
            has_signals: false,
            early_signals: Some(Vec::new()),
            tally,
            recorder: None,
        })
    }

    /// Records what all later workers do, for [`Self::sample`].
    pub fn record(&mut self, wanted: Wanted, gap: Duration) {
        self.switchboard.ask_for_marks(wanted);
        self.recorder = Some(Recorder::new(gap));
    }

    /// Counts bytes that the node has sent or received, for the workers' marks.
    pub fn count_bytes(&mut self, sent: usize, received: usize) {
        if let Some(recorder) = &mut self.recorder {
            recorder.flow.sent += sent as u64;
            recorder.flow.received += received as u64;
            self.switchboard.show_flow(recorder.flow);
        }
    }

    /// What the workers have done since the last sample, if they are traced.
    pub fn sample(&mut self, traffic: Traffic) -> Option<Sample> {
        let recorder = self.recorder.as_mut()?;
        for (&id, worker) in &self.workers {
            if !recorder.is_full() {
                recorder.add_own(id, self.switchboard.take_marks(worker.line));
            }
        }
        Some(recorder.take_sample(traffic))
    }

    /// Begins to start a worker. [`Self::poll_started`] tells the outcome.
    pub fn start(&mut self, welcome: &Welcome) -> io::Result<()> {
        let (line, plug) = self.switchboard.connect(welcome)?;
        let is_receiver = self.has_ranks || welcome.worker == WorkerId(0);
        let signals = self.early_signals.clone().filter(|_| is_receiver).unwrap_or_default();
        self.has_signals |= !signals.is_empty();
        self.lines.insert(line, welcome.worker);
        self.recorder.iter_mut().for_each(|recorder| recorder.mark(welcome.worker, State::Starting));
        self.workers.insert(
            welcome.worker,
            Worker {
                line,
                process: None,
                activity: Activity::new(clock::now()),
                is_ranked: false,
                wrapped: Wrapped::default(),
                is_given_up: false,
                is_held: false,
                is_pinned: false,
                signals,
            },
        );
        self.show_manner();
        let preamble = postcard::from_bytes(&welcome.start).ok();
        self.to_start.send((welcome.worker, plug, preamble)).map_err(io::Error::other)
    }

    /// A worker that now runs, with its process id, or that could not be started and is forgotten.
    pub fn poll_started(&mut self) -> Option<(WorkerId, io::Result<u32>)> {
        let (id, result) = self.started.try_recv().ok()?;
        self.early_signals = None;
        let watched = result.and_then(|process| {
            let (handle, pid) = (process.handle.as_raw_fd(), process.pid.as_raw_pid() as u32);
            let worker = self.workers.get_mut(&id).expect("a worker stays until its process has ended");
            worker.process = Some(process);
            let watched =
                self.registry.register(&mut SourceFd(&handle), Source::Exit(id).into(), Interest::READABLE);
            if watched.is_err() {
                worker.kill();
            } else if let Some(how) = self.stopping {
                // It may have run for a good while, if the thread that started it had to wait for a core.
                worker.stop(how);
            }
            watched.map(|()| pid)
        });
        if watched.is_err() {
            self.remove(id);
        }
        Some((id, watched))
    }

    /// Buries a worker if its process has ended.
    pub fn reap(&mut self, id: WorkerId) -> Option<Exited> {
        let pid = self.workers.get(&id)?.process.as_ref()?.pid;
        let (_, status) = waitpid(Some(pid), WaitOptions::NOHANG).ok()??;
        let exit =
            status.exit_status().map(Exit::Status).or(status.terminating_signal().map(Exit::Signal))?;
        let has_vanished =
            self.unannounced(&self.workers[&id]).is_some_and(|it| it.process != pid || it.may_have_stores);
        let has_script_failed = exit != Exit::Status(0) && self.is_script_running_on(&self.workers[&id]);
        let (worker, requests) = self.remove(id);
        let is_untold = exit == Exit::Status(0) || worker.is_given_up;
        let exit = if has_vanished && is_untold { Exit::Vanished } else { exit };
        Some(Exited {
            exit,
            requests,
            died: self.stopping.is_none() && !worker.activity.leaving && exit != Exit::Status(0),
            has_script_failed,
        })
    }

    /// Whether the node's child is a script whose program is a rank that has asked to leave.
    fn is_script_running_on(&self, worker: &Worker) -> bool {
        let pids = worker.process.as_ref().zip(self.switchboard.taker(worker.line));
        self.has_ranks && worker.activity.leaving && pids.is_some_and(|(child, it)| it.process != child.pid)
    }

    /// Those scripts, each with whether its program waits for nothing more from the node.
    pub fn scripts(&self) -> impl Iterator<Item = (WorkerId, bool)> {
        // Another thread of the rank may have made a call that will never be answered.
        let is_gone =
            |it: Taker| it.namespace == self.namespace && test_kill_process(it.process) == Err(Errno::SRCH);
        let is_done =
            move |it: &Worker| it.activity.has_left() || self.switchboard.taker(it.line).is_some_and(is_gone);
        let scripts = self.workers.iter().filter(|(_, worker)| self.is_script_running_on(worker));
        scripts.map(move |(&id, worker)| (id, is_done(worker)))
    }

    /// A rank's program, if the node's child has started it, and its end would now be a death.
    fn wrapped_program(&self, worker: &Worker) -> Option<Taker> {
        let child = worker.process.as_ref()?.pid;
        self.unannounced(worker).filter(|it| it.process != child)
    }

    /// A rank's program, if it has not said that it is about to end.
    fn unannounced(&self, worker: &Worker) -> Option<Taker> {
        let is_in_job = self.has_ranks && self.stopping.is_none() && !worker.activity.leaving;
        self.switchboard.taker(worker.line).filter(|it| is_in_job && !it.is_parting)
    }

    /// Ends the scripts whose programs have died.
    fn look_at_wrapped_programs(&mut self, now: Time) {
        let programs = self.workers.iter().filter_map(|(&id, it)| Some((id, self.wrapped_program(it)?)));
        // In another namespace the id means another process. There the script's end must do.
        let is_known = |it: &Taker| it.namespace != 0 && it.namespace == self.namespace;
        for (id, program) in Vec::from_iter(programs.filter(|(_, it)| is_known(it))) {
            let worker = self.workers.get_mut(&id).expect("it has just been listed");
            if worker.wrapped.is_long_gone(program.process, now) {
                worker.is_given_up = true;
                worker.kill();
            }
        }
    }

    fn remove(&mut self, id: WorkerId) -> (Worker, Vec<Request>) {
        let worker = self.workers.remove(&id).expect("a worker is removed once");
        self.lines.remove(&worker.line);
        self.waiting.remove(&id);
        self.show_manner();
        self.tally.handle_exit(&worker.activity, clock::now());
        if let Some(recorder) = &mut self.recorder {
            recorder.add_own(id, self.switchboard.take_marks(worker.line));
            recorder.mark(id, State::Ended);
        }
        let requests = self.switchboard.disconnect(worker.line);
        (worker, requests)
    }

    /// The next request of any worker. One that has garbled its line is killed.
    pub fn receive(&mut self) -> Option<(WorkerId, Result<Request, Garbled>)> {
        let (line, request) = self.switchboard.receive::<Request>()?;
        let id = self.lines[&line];
        let worker = self.workers.get_mut(&id).expect("every line has its worker");
        match &request {
            Ok(request) => {
                self.last_heard = clock::now();
                if request.is_answered() {
                    self.waiting.insert(id);
                }
                self.room.turns.note_request(id, matches!(request, Request::Acquire { .. }), self.last_heard);
                worker.is_pinned = false;
                worker.activity.handle_request(request, self.last_heard);
                self.tally.handle_request(&mut worker.activity, request, self.last_heard);
                let running = self.workers.len() - self.waiting.len();
                self.computing.note(running, self.last_heard);
                self.room.reserve.note_running(running, self.last_heard);
                if let Request::Acquire { .. } = request {
                    self.room.reserve.note_acquire();
                    self.room.huddle.note_acquire();
                }
            }
            Err(Garbled) => worker.kill(),
        }
        Some((id, request))
    }

    /// When the latest request had been read.
    pub fn last_heard(&self) -> Time {
        self.last_heard
    }

    /// Has [`Self::receive`] give what a worker has left on its line without calling.
    pub fn collect(&mut self, id: WorkerId) {
        self.workers.get(&id).inspect(|worker| self.switchboard.look_at(worker.line));
    }

    /// Has a worker ask for its stale pages before its program goes on, and perhaps stand still first.
    pub fn interrupt(&mut self, id: WorkerId, is_held: bool) {
        if let Some(worker) = self.workers.get_mut(&id) {
            worker.is_held = is_held && self.stopping.is_none();
            self.switchboard.interrupt(worker.line, worker.is_held);
        }
    }

    /// The interrupts that stand-ins have yet to serve, by worker and number.
    pub fn owed_interrupts(&self) -> Vec<(WorkerId, u32)> {
        let ranks = self.workers.iter().filter(|_| self.has_ranks);
        let latest = ranks.map(|(&id, it)| (id, self.switchboard.latest_interrupt(it.line)));
        latest.filter(|&owed| self.is_owed(owed)).collect()
    }

    /// Whether one of those still is.
    pub fn is_owed(&self, (id, number): (WorkerId, u32)) -> bool {
        self.workers.get(&id).is_some_and(|worker| self.switchboard.owes_interrupt(worker.line, number))
    }

    /// Tells a worker that another waits for one of its pages.
    pub fn remind(&self, id: WorkerId, is_urgent: bool) {
        self.workers.get(&id).inspect(|worker| self.switchboard.remind(worker.line, is_urgent));
    }

    /// Queues a reply until [`Self::flush`].
    pub fn send(&mut self, id: WorkerId, reply: &Reply, now: Time) {
        // In a huddle, those that have had their turns must run too, or the line would be empty after one round.
        let shares_core = !self.leave_room() && !self.room.huddle.is_on();
        if let Reply::Done(Done { seats, .. }) = reply
            && let Some(&(_, seat)) = seats.first()
        {
            self.rank_team(id, seat);
        }
        if let Reply::Next = reply {
            self.room.huddle.note_next(now - self.last_heard);
        }
        if matches!(reply, Reply::Next) && self.may_pin() {
            let core = self.room.turns.give_core(self.workers.len() - self.waiting.len(), now);
            self.to_pin.extend(core.map(|core| (id, core)));
        }
        let Some(worker) = self.workers.get_mut(&id) else { return };
        if matches!(reply, Reply::Next) && !self.room.fits(2) {
            return;
        }
        if let Reply::Done(done) = reply {
            self.waiting.remove(&id);
            if std::mem::take(&mut worker.is_pinned) {
                self.room.turns.note_grant(id, now);
            }
            let site = self.switchboard.hints(worker.line).site;
            self.tally.handle_answer(&mut worker.activity, done.outcome, site, now);
            if done.awaited && shares_core {
                self.awaited.push(worker.line);
            }
        }
        self.switchboard.send(worker.line, reply);
        if reply.is_urgent() {
            self.switchboard.make_urgent(worker.line);
        }
        self.room.reserve.note_running(self.workers.len() - self.waiting.len(), now);
    }

    /// Teams that share cores equally finish their steps together, and then all wait for the network together. So
    /// each stands back for those that were ranked before it, and computes while they wait.
    fn rank_team(&mut self, id: WorkerId, seat: Seat) {
        let Some(Worker { is_ranked: false, process: Some(Process { pid, .. }), .. }) = self.workers.get(&id)
        else {
            return;
        };
        let turn = match self.last_ranked {
            Some((team, turn)) if team == seat => turn,
            _ => self.room.turn_after(self.workers.values().filter(|other| other.is_ranked).count()),
        };
        // Where this is not allowed, the job is only slower.
        let niceness = getpriority_process(None).unwrap_or(0) + NICENESS + TURN_NICENESS * turn as i32;
        let _ = setpriority_process(Some(*pid), niceness);
        self.last_ranked = Some((seat, turn));
        self.workers.entry(id).and_modify(|worker| worker.is_ranked = true);
    }

    /// Shows the queued replies to the workers that are awake.
    pub fn post(&mut self) {
        self.switchboard.post();
    }

    /// Gives the core to the workers that other nodes wait for, before any others are woken. True if a
    /// request has come.
    pub fn make_way(&mut self) -> bool {
        if self.awaited.is_empty() {
            return false;
        }
        self.awaited.drain(..).for_each(|line| self.switchboard.wake(line));
        self.spinner.stand_back(SHORT_SECTION, || !self.switchboard.is_quiet())
    }

    fn show_manner(&mut self) {
        let manner = self.room.manner(self.workers.len());
        self.switchboard.set_manner(manner);
        self.switchboard.set_turn_cores(if self.may_pin() { self.room.turns.cores() } else { Corner::NONE });
    }

    /// Workers that wait without sleeping have their cores already.
    fn may_pin(&self) -> bool {
        self.room.manner(self.workers.len()) == Manner::Sleep && self.room.fits(WOKEN_AHEAD)
    }

    /// The cores on which they take turns at a busy lock.
    pub fn turns(&self) -> &Turns {
        &self.room.turns
    }

    /// Nobody spins while other programs crowd the machine.
    pub fn adapt_to_load(&mut self, send_thread: Option<rustix::process::Pid>, now: Time) {
        self.room.turns.end_if_due(now);
        if self.room.look_around(self.workers.len(), now) {
            self.show_manner();
        }
        if self.room.reserve.decide_if_due(
            self.room.is_filled_by(self.workers.len()),
            self.workers.len(),
            now,
        ) {
            self.switchboard.set_corner(self.room.reserve.apply(send_thread));
        }
        if self.room.huddle.is_due() {
            self.decide_on_huddle(now);
        }
    }

    fn decide_on_huddle(&mut self, now: Time) {
        let is_allowed = self.room.may_huddle(self.workers.len(), now);
        let in_line = || self.workers.values().filter(|worker| worker.activity.awaits_lock()).count();
        let are_in_line = is_allowed && 2 * in_line() > self.workers.len();
        if let Some(corner) = self.room.huddle.decide(is_allowed, are_in_line, now) {
            tracing::debug!(?corner, "the workers have another place to wait in line");
            self.switchboard.set_corner(corner);
            self.show_manner();
        }
    }

    /// Whether they and the node share one core.
    pub fn are_huddled(&self) -> bool {
        self.room.huddle.is_on()
    }

    /// The cores that they leave to the node while it is busy.
    pub fn reserve(&self) -> &Reserve {
        &self.room.reserve
    }

    /// Whether the node has a core to spin on.
    pub fn leave_room(&self) -> bool {
        self.room.fits(1)
    }

    /// Whether the workers have gone off to compute on every core. A node that spun then would hold up one of
    /// them, and with it that one's whole team.
    pub fn fill_the_cores(&self) -> bool {
        !self.room.fits(self.workers.len() - self.waiting.len())
            && clock::now() > self.last_heard + SHORT_SECTION
    }

    /// Whether that leaves one for each worker, and two to spare.
    pub fn leave_plenty(&self) -> bool {
        self.room.fits(self.workers.len() + 2)
    }

    /// Whether the workers take turns on the spare cores while they wait, so that no core is idle.
    pub fn take_turns(&self) -> bool {
        self.room.manner(self.workers.len()) == Manner::Yield
    }

    /// Whether no request waits.
    pub fn are_quiet(&self) -> bool {
        self.switchboard.is_quiet()
    }

    /// The wake thread spins, so it is used only if that leaves a core to each worker that computes, and one to spare. Turns leave it none.
    pub fn flush(&mut self) {
        for (id, core) in self.to_pin.drain(..) {
            if let Some(worker) = self.workers.get_mut(&id) {
                worker.is_pinned = self.switchboard.pin(worker.line, core, self.namespace);
            }
        }
        self.switchboard.flush(!self.room.turns.is_on() && self.room.fits(self.computing.count() + 2));
    }

    /// Whether no request waits. If so, the next one wakes the node.
    pub fn may_sleep(&mut self) -> bool {
        self.switchboard.may_sleep()
    }

    /// Spares the workers the system call that wakes the node.
    pub fn woke(&mut self) {
        self.switchboard.woke();
    }

    /// Now and then, looks at every line. Tells whether it has, and orphans are to be buried too.
    pub fn sweep_if_due(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_sweep;
        if is_due {
            self.next_sweep = now + SWEEP_GAP;
            self.switchboard.sweep();
            self.look_at_wrapped_programs(now);
        }
        is_due
    }

    /// Tells whether any may have left its work undone.
    pub fn bury_orphans(&self) -> bool {
        // A worker that is being started could be any child.
        let may_be = |pid, worker: &Worker| worker.process.as_ref().is_none_or(|process| process.pid == pid);
        reap_orphans(|child| self.workers.values().any(|worker| may_be(child, worker)))
    }

    /// Ends every worker, also those that are still being started.
    pub fn stop(&mut self, how: Stop) {
        self.stopping = Some(how);
        self.stops_starter.store(true, Relaxed);
        // A holder may have died, and those that stand still for it have yet to flush.
        for id in Vec::from_iter(self.workers.iter().filter(|(_, it)| it.is_held).map(|(&id, _)| id)) {
            self.interrupt(id, false);
        }
        self.workers.values().filter(|it| !self.is_script_running_on(it)).for_each(|worker| worker.stop(how));
    }

    /// Has a signal passed on to `main`, or to each rank.
    pub fn forward(&mut self, signal: UserSignal) {
        let receivers = self.workers.iter_mut().filter(|(id, _)| self.has_ranks || **id == WorkerId(0));
        for signals in receivers.map(|(_, it)| &mut it.signals).chain(&mut self.early_signals) {
            signals.truncate(MAX_WAITING_SIGNALS - 1);
            signals.push((signal, since_boot()));
            self.has_signals = true;
        }
    }

    /// Sends those that need wait no longer, and tells whether any are left. Where a script has started a rank's program, that
    /// program gets them.
    pub fn send_signals(&mut self) -> bool {
        if !std::mem::take(&mut self.has_signals) {
            return false;
        }
        let receiver = |worker: &Worker| {
            let wrapped = self.wrapped_program(worker).filter(|it| it.namespace == self.namespace);
            wrapped.map(|it| it.process).or(worker.process.as_ref().map(|it| it.pid))
        };
        let in_job = self.workers.iter().filter(|(_, it)| !self.is_script_running_on(it));
        for (id, pid) in Vec::from_iter(in_job.map(|(&id, worker)| (id, receiver(worker)))) {
            let signals = &mut self.workers.get_mut(&id).expect("it has just been listed").signals;
            signals.retain(|&(signal, came)| {
                !pid.is_some_and(|pid| signal.try_send(pid.as_raw_pid(), Mark::Forwarded, came))
            });
            self.has_signals |= !signals.is_empty();
        }
        self.has_signals
    }

    /// A worker that a signal has stopped.
    pub fn find_stopped(&self) -> Option<WorkerId> {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let is_stopped = |process: &Process| matches!(waitid(WaitId::Pid(process.pid), options), Ok(Some(_)));
        self.workers
            .iter()
            .find(|(_, worker)| worker.process.as_ref().is_some_and(is_stopped))
            .map(|it| *it.0)
    }

    pub fn count(&self) -> usize {
        self.workers.len()
    }

    /// The running workers, in order.
    pub fn states(&self) -> Vec<WorkerState> {
        let now = clock::now();
        let state = |(&id, worker): (&WorkerId, &Worker)| {
            let pid = worker.process.as_ref()?.pid.as_raw_pid() as u32;
            Some(worker.activity.state(id, pid, self.switchboard.hints(worker.line).has_deadline, now))
        };
        let mut states: Vec<_> = self.workers.iter().filter_map(state).collect();
        states.sort_unstable_by_key(|state| state.id);
        states
    }

    pub fn figures(&self) -> Figures {
        self.tally.figures(self.workers.values().map(|worker| &worker.activity), clock::now())
    }

    pub fn busiest(&self) -> Vec<LockUse> {
        self.tally.busiest()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_protocol::job::{Consistency, Job, Mode, OnFailure};
    use lockclock_sys::process::JOB_ENDED;

    fn await_some<T>(mut probe: impl FnMut() -> Option<T>) -> T {
        loop {
            match probe() {
                Some(found) => return found,
                None => std::thread::sleep(Duration::from_millis(1)),
            }
        }
    }

    #[test]
    fn a_worker_whose_start_is_reported_after_the_end_may_still_flush() {
        let job = Job {
            machines: 1,
            nodes_per_host: 1,
            workers_per_node: std::num::NonZeroU16::MIN,
            count_main: true,
            copies: 1,
            mode: Mode::Ranks(1),
            consistency: Consistency::Release,
            regime: OnFailure::Stop.into(),
            failure_timeout: Duration::from_secs(1),
            memory: 1 << 30,
            cache: None,
            limits: Default::default(),
            racks: Default::default(),
            crews: Default::default(),
        };
        let (poll, worker) = (mio::Poll::new().unwrap(), WorkerId(1));
        let waker = Arc::new(Waker::new(poll.registry(), Source::Thread.into()).unwrap());
        let program =
            Program::new(&["sleep".into(), "300".into()], job.mode, &Default::default(), &Default::default())
                .unwrap();
        let mut workers = Workers::new(
            program,
            &ImageFile::create().unwrap(),
            CoreShare::default(),
            poll.registry(),
            waker,
        )
        .unwrap();
        workers.start(&Welcome { worker, job, start: Vec::new(), run: 0, repairs: false }).unwrap();
        workers.stop(Stop::AfterFlush);
        await_some(|| workers.poll_started()).1.unwrap();
        assert_eq!(await_some(|| workers.reap(worker)).exit, Exit::Signal(JOB_ENDED));
    }
}
