//! What a command, a warden or a relay does with the signals that are sent to it.
//!
//! They are meant for the program, so each is passed on. Three of them, SIGHUP, SIGINT and SIGTERM, also ask for an end.
//! Where no program is there to answer one, it *interrupts* this process, which kills all that it has started:
//!
//! - The program has not begun, or has ended, or is not brought back soon.
//! - This process serves one machine, and the rest of the job has had no such signal. That machine is shutting down.
//! - It is a second Ctrl-C, or SIGQUIT.

use super::event::Interrupted;
use super::step_reports::{self, Report};
use crate::terminal::say;
use crate::threads;
use lockclock_sys::descriptor::{is_output_full, widen_output};
use lockclock_sys::user_signal::{self, DELAY, UserSignal, is_ignored};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};
use signal_hook::low_level::emulate_default_handler;
use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

/// How long an orderly end may take, and how long one machine waits to hear that a signal is for the whole job.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// The news that the program has begun may come so much later than its first output.
const NEWS_DELAY: Duration = Duration::from_secs(1);
/// A scheduler's signals to different machines may be so far apart.
const SPREAD: Duration = Duration::from_secs(10);
/// How long a program counts as answering a signal. Another SIGINT within that time is a second Ctrl-C.
const ANSWERING: Duration = Duration::from_secs(60);
/// How long one waits for the job to go back. Slurm kills after 30 s.
const ABSENCE: Duration = Duration::from_secs(20);

/// How far the program has come.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    NotBegun,
    Running,
    /// The job is going back, or waits until it can.
    Absent,
    /// With this status.
    Ended(i32),
}

/// For whom this process speaks.
#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    Job,
    /// It must be [told](note_for_job) that a signal which asks for an end is the program's.
    Machine,
}

/// What is done with signals while there is a job.
struct Actions {
    scope: Scope,
    pass_on: Box<dyn Fn(UserSignal) + Send + Sync>,
    interrupt: Box<dyn Fn(i32) + Send + Sync>,
}

type Notice = Arc<dyn Fn(&dyn Fn()) + Send + Sync>;

#[derive(Default)]
struct State {
    stage: Stage,
    actions: Option<Arc<Actions>>,
    on_notice: Option<Notice>,
    /// The last of each signal that asks for an end, and when it came to this process.
    received: BTreeMap<i32, (UserSignal, Instant)>,
    /// When each was last known to be for the whole job.
    for_job: BTreeMap<i32, Instant>,
    has_given_up: bool,
    /// How many may yet interrupt this process, or have.
    undecided: usize,
}

/// Signals are sent to the process, before it has a job and after.
static STATE: LazyLock<Mutex<State>> = LazyLock::new(Mutex::default);
static CHANGED: Condvar = Condvar::new();

fn state() -> MutexGuard<'static, State> {
    STATE.lock().expect("a panic aborts")
}

fn change(work: impl FnOnce(&mut State)) {
    work(&mut state());
    CHANGED.notify_all();
}

/// Whether this comes to hold in time.
fn comes_true(patience: Duration, holds: impl Fn(&State) -> bool) -> bool {
    !CHANGED
        .wait_timeout_while(state(), patience, |state| !holds(state))
        .expect("a panic aborts")
        .1
        .timed_out()
}

/// Lets a program answer a signal, and the command end with it, though nobody reads their output. Natively the program could not
/// have written what is on its way, so that is left to the kernel. A thread's handler runs only once its write is done.
fn make_room() {
    const FOR_ANSWER: usize = 256 << 10;
    /// The most that Linux allows by default.
    const FOR_END: usize = 1 << 20;
    while !comes_true(PATIENCE, |state| matches!(state.stage, Stage::Ended(_))) {
        if !is_asked_to_end() {
            return;
        } else if is_output_full() {
            widen_output(FOR_ANSWER);
        }
    }
    widen_output(FOR_END);
}

/// If `SIGCHLD` were left ignored, the kernel would reap nodes and workers, and nobody would learn how they ended.
pub fn await_children() {
    // SAFETY: the default disposition runs no code of ours.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

/// Keeps the signals from killing this process, or any helper that it starts, and has a thread take them. The process must have no
/// other thread yet. If the job `adjourns`, SIGTERM asks for a last checkpoint, and is left alone here.
pub fn start(adjourns: bool) {
    let is_taken = |&signal: &i32| signal != SIGTERM || !adjourns;
    let taken = Vec::from_iter(user_signal::PASSED.into_iter().chain([SIGQUIT]).filter(is_taken));
    user_signal::block_only(&taken);
    step_reports::note_attending(adjourns);
    threads::spawn(move || {
        loop {
            take(UserSignal::wait(&taken));
        }
    });
}

/// Says what to do with them from now on. The process dies of its signal when `interrupt` returns.
pub fn attend(
    scope: Scope,
    pass_on: impl Fn(UserSignal) + Send + Sync + 'static,
    interrupt: impl Fn(i32) + Send + Sync + 'static,
) {
    let actions = Actions { scope, pass_on: Box::new(pass_on), interrupt: Box::new(interrupt) };
    change(|state| state.actions = Some(Arc::new(actions)));
}

/// Says what to do before this machine dies of a SIGTERM that the rest of the job has not had. `leave` is given a way to let those
/// go on who [await the verdict](await_verdict).
pub fn on_notice(leave: impl Fn(&dyn Fn()) + Send + Sync + 'static) {
    change(|state| state.on_notice = Some(Arc::new(leave)));
}

fn give_notice() {
    let (leave, is_released) = (state().on_notice.clone(), std::cell::Cell::new(false));
    leave.inspect(|leave| {
        leave(&|| change(|state| state.undecided -= usize::from(!is_released.replace(true))))
    });
    change(|state| state.undecided += usize::from(is_released.get()));
}

/// For the far end of a head's connections. The head passes signals on, and one that it has not had kills this process.
pub fn follow_head() {
    note_stage(Stage::Running);
    attend(Scope::Machine, drop, drop);
}

/// Says how far the program has come in an incarnation, unless a later one has been heard of.
pub fn note_stage_in(incarnation: u32, stage: Stage) {
    static LATEST: Mutex<u32> = Mutex::new(0);
    let mut latest = LATEST.lock().expect("a panic aborts");
    if incarnation >= *latest {
        *latest = incarnation;
        note_stage(stage);
    }
}

/// Says how far the program has come.
pub fn note_stage(stage: Stage) {
    let before = std::mem::replace(&mut state().stage, stage);
    CHANGED.notify_all();
    if let Stage::Ended(status) = stage
        && before != stage
        && let Some(signal) = cause_of(status)
    {
        // Natively a program that a signal has killed does not wait for the reader of its output.
        threads::spawn(move || {
            while !comes_true(PATIENCE, |state| state.stage != stage) {
                if is_output_full() {
                    return interrupt(signal);
                }
            }
        });
    }
}

/// Says that a signal has killed a worker whose death ends the job. If it was sent here too, nobody is to wait long for that end,
/// which a machine that has frozen would hold up.
pub fn note_killed(signal: i32) {
    threads::spawn(move || {
        thread::sleep(PATIENCE);
        if state().received.contains_key(&signal) {
            interrupt(signal);
        }
    });
}

/// Says that the program has begun, unless more is known already.
pub fn note_begun() {
    change(|state| {
        if state.stage == Stage::NotBegun {
            state.stage = Stage::Running;
        }
    });
}

/// Says that the whole job has been sent this signal.
pub fn note_for_job(signal: i32) {
    change(|state| _ = state.for_job.insert(signal, Instant::now()));
}

/// To be told of the first SIGTERM that asks for a last checkpoint. No absent program can give one, and the one before is on the disks.
pub fn note_adjourning() {
    step_reports::report(&Report::Signalled(SIGTERM));
    // Without a free thread it waits as long as the job does.
    let _ = threads::spawn_within(Duration::ZERO, || {
        loop {
            drop(CHANGED.wait_while(state(), |state| state.stage != Stage::Absent));
            if !comes_true(ABSENCE, |state| state.stage != Stage::Absent) {
                change(|state| state.has_given_up = true);
                say("stopped while the job could not go on; run the same command with --resume");
                return interrupt(SIGTERM);
            }
        }
    });
}

/// Whether that SIGTERM is to end this process at once.
pub fn has_given_up() -> bool {
    state().has_given_up
}

/// Waits while this machine may be shutting down, and for ever if it is. What its workers make of that must not be committed.
pub fn await_verdict() {
    drop(CHANGED.wait_while(state(), |state| state.undecided > 0));
}

/// The signal that gives this status, if it has asked this process for an end. Whoever sent it needs no explanation.
pub fn cause_of(status: i32) -> Option<i32> {
    state().received.keys().copied().find(|&signal| Interrupted(signal).status() == status)
}

/// Whether the program may be answering a signal that has asked for an end.
pub fn is_asked_to_end() -> bool {
    state().received.iter().any(|(&signal, (_, came))| came.elapsed() < ANSWERING && !is_idle_hangup(signal))
}

/// Whether a signal is SIGHUP under `nohup`.
fn is_idle_hangup(signal: i32) -> bool {
    signal == SIGHUP && is_ignored(signal)
}

/// Interrupts this process if the program stays absent while it should be answering a signal. Nobody waits for the answer to a hangup.
fn await_answer(signal: i32) {
    while signal != SIGHUP && is_asked_to_end() && comes_true(ANSWERING, |state| state.stage == Stage::Absent)
    {
        if !comes_true(ABSENCE, |state| state.stage != Stage::Absent) {
            interrupt(signal);
        }
    }
}

/// To be called when the job's input has ended. A signal for its producer too must reach the program first, as it does natively.
pub fn let_overtake() {
    thread::sleep(DELAY);
    if is_asked_to_end() {
        thread::sleep(PATIENCE);
    }
}

fn take(signal: UserSignal) {
    let (number, actions) = (signal.number, state().actions.clone());
    step_reports::report(&Report::Signalled(number));
    let signal = if step_reports::is_command(signal.sender()) { signal.for_job() } else { signal };
    if number == SIGQUIT {
        return interrupt(number);
    } else if !signal.asks_for_end() {
        return actions.map_or_else(|| interrupt(number), |it| (it.pass_on)(signal));
    }
    let earlier = state().received.insert(number, (signal, Instant::now()));
    match earlier.map(|(earlier, came)| (earlier, came.elapsed())) {
        // `timeout` signals its child and then their group. Natively the second would find the first still pending.
        Some((earlier, since)) if earlier.is_like(signal) && since < DELAY => {}
        Some((_, since)) if number == SIGINT && since < ANSWERING => interrupt(number),
        _ => {
            change(|state| state.undecided += 1);
            let has_ended = matches!(state().stage, Stage::Ended(_));
            // Natively such a program would still be waiting for its reader, and die of the signal.
            if !has_ended {
                let _ = threads::spawn_within(Duration::ZERO, make_room);
            }
            let _ = threads::spawn_within(Duration::ZERO, move || await_answer(number));
            let decide = move || {
                if !reaches_job(signal) {
                    if number == SIGTERM && state().stage != Stage::NotBegun {
                        give_notice();
                    }
                    interrupt(number);
                }
                change(|state| state.undecided -= 1);
                // The command is about to end by itself, unless it waits for a reader or for the program's children.
                if has_ended && !comes_true(PATIENCE, |state| state.stage == Stage::Running) {
                    interrupt(number);
                }
            };
            // The job may be waiting for a free process, and must still be able to end.
            if threads::spawn_within(Duration::ZERO, decide).is_err() {
                decide();
            }
        }
    }
}

/// Passes on a signal that asks for an end, and tells whether the whole job has it. Other machines must hear of it even if the program
/// has ended, since that may be its answer to a copy that came sooner.
fn reaches_job(signal: UserSignal) -> bool {
    let Some(actions) = state().actions.clone() else { return false };
    if !comes_true(NEWS_DELAY, |state| state.stage != Stage::NotBegun) {
        return false;
    }
    (actions.pass_on)(signal);
    let is_for_job =
        |state: &State| state.for_job.get(&signal.number).is_some_and(|it| it.elapsed() < SPREAD);
    actions.scope == Scope::Job || comes_true(PATIENCE, is_for_job)
}

/// `nohup` ignores `SIGHUP`, and a shell `SIGQUIT` for what it starts in the background. Those interrupt nothing.
fn interrupt(signal: i32) {
    if [SIGHUP, SIGQUIT].contains(&signal) && is_ignored(signal) {
        return;
    }
    let actions = state().actions.clone();
    actions.inspect(|it| (it.interrupt)(signal));
    emulate_default_handler(signal).expect("it is a known signal");
}
