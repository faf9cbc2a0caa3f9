//! The part of a thread that does not end the program itself.
//!
//! A signal has it halt, at a place where the program's own handler could run. It flushes its streams there, as `exit`
//! would. The same signal from its node says that the job has ended.

use super::flushing;
use crate::base::context::{ACTIVE, Flag, IS_PROGRAMS, MAIN, ProcessWide, me};
use crate::base::halting::{IS_HALTED, IS_WANTED, STREAM_LOCKS};
use crate::base::interposers::interposers;
use crate::base::signal_set::Signals;
use crate::base::signals::{self, own_process, own_thread};
use crate::base::stream_fields::{is_locked, unflushed};
use crate::remote::descriptors;
use crate::services::{mappings, output, streams};
use crate::trap::dispatch;
use crate::{atomics, fortran};
use libc::{c_int, siginfo_t};
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::Call;
use lockclock_sys::process::JOB_ENDED;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// How long a thread that is found in the middle of using a stream runs on, to reach a better place.
const FINISHING_TIME: Duration = Duration::from_millis(200);
/// The longest that a deputy waits before it tells the conductor how things stand.
const REPORT_GAP: Duration = Duration::from_millis(100);
/// Its sleeps meanwhile double from the first of these to the second.
const SHORTEST_SLEEP: Duration = Duration::from_micros(50);
const LONGEST_SLEEP: Duration = Duration::from_millis(2);

/// What a thread is to do once it has halted.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Order {
    /// `None` if it is to wait for another order. Otherwise it sends on its output, and perhaps flushes its files.
    pub flushes_files: Option<bool>,
    pub publishes: bool,
    /// Whether it must wait for its turn to flush files, since other threads may have streams on the same.
    pub takes_turns: bool,
    /// It is to conduct the end for this thread.
    pub stands_in_for: Option<WorkerId>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Progress {
    Running,
    Halted,
    /// It waits for the reader of the job's output.
    Printing,
    /// It has done all but flush the files with these inodes.
    AwaitsTurn(BTreeSet<u64>),
    Done,
    /// It can neither stand in nor use a mapping. So it has flushed all but its [regular files](flush_regular_files).
    AtBarrier,
}

struct State {
    order: Option<Order>,
    progress: Progress,
}

static STATE: ProcessWide<State> = ProcessWide::new(State { order: None, progress: Progress::Running });
/// Whether a signal is on its way to the thread, or waits for it to leave the runtime.
static IS_SIGNALLED: Flag = Flag::new();
/// Until when it may run on, once such a signal has reached it.
static RUNS_UNTIL: OnceLock<Deadline> = OnceLock::new();
static IS_ADOPTED: Flag = Flag::new();
static CONDUCT: OnceLock<fn(Order, WorkerId)> = OnceLock::new();

pub fn start(conduct: fn(Order, WorkerId)) {
    CONDUCT.get_or_init(|| conduct);
    runtime::reserve_signal(JOB_ENDED, handle);
}

/// Says that the process's first thread runs the program from now on, as it does after `main`'s `pthread_exit`.
pub fn note_adopted() {
    IS_ADOPTED.set(true);
}

/// Says that this process's thread has ended, published and flushed.
pub fn note_retired() {
    STATE.with(|state| state.progress = Progress::Done);
}

/// For a deputy: passes an order on to the thread.
pub fn tell(order: Order) {
    let is_running = STATE.with(|state| {
        state.order = Some(order);
        if !order.takes_turns && matches!(state.progress, Progress::AwaitsTurn(_)) {
            state.progress = Progress::Halted;
        }
        state.progress == Progress::Running
    });
    if is_running {
        IS_WANTED.set(true);
        signal_thread();
    }
}

fn signal_thread() {
    IS_SIGNALLED.set(true);
    signals::send_here(if IS_ADOPTED.get() { own_process() } else { signals::programs_thread() }, JOB_ENDED);
}

/// The same, and waits a little for it to be carried out.
pub fn attend(order: Order) -> Progress {
    tell(order);
    let (deadline, mut sleep) = (Deadline::after(REPORT_GAP), SHORTEST_SLEEP);
    loop {
        match STATE.with(|state| state.progress.clone()) {
            progress @ (Progress::Done | Progress::AtBarrier | Progress::AwaitsTurn(_)) => return progress,
            _ if deadline.has_passed() && output::IS_AWAITING_READER.get() => return Progress::Printing,
            progress if deadline.has_passed() => return progress,
            Progress::Running if !IS_SIGNALLED.get() => signal_thread(),
            _ => {}
        }
        Deadline::after(sleep).sleep();
        sleep = LONGEST_SLEEP.min(2 * sleep);
    }
}

/// False if the signal is the program's own.
fn handle(info: &siginfo_t) -> bool {
    // SAFETY: a signal to one thread has a sender.
    let sender = (info.si_code == libc::SI_TKILL).then(|| unsafe { info.si_pid() });
    if sender.is_some_and(|sender| sender != own_process()) && own_thread() == own_process() {
        flush_and_exit();
    }
    let (Some(_), progress) = STATE.with(|state| (state.order, state.progress.clone())) else {
        return false;
    };
    // SAFETY: they are open.
    let is_writing = || unflushed().any(|stream| unsafe { is_locked(stream) });
    let is_amid_call = || output::is_sending() || STREAM_LOCKS.load(Relaxed) > 0 || is_writing();
    if progress == Progress::Running
        && IS_PROGRAMS.get()
        && (RUNS_UNTIL.get_or_init(|| Deadline::after(FINISHING_TIME)).has_passed() || !is_amid_call())
    {
        runtime::pause::forbidden(obey);
    }
    IS_SIGNALLED.set(false);
    true
}

/// Saves what the calling thread has stored, but for sections that must stay whole.
pub fn publish() {
    let keeps_sections = runtime::welcome().job.outlives_workers();
    let call = if keeps_sections { Call::PublishAroundSections } else { Call::Publish };
    runtime::call(call).expect("a publication is never refused");
}

/// Halts the calling thread for good, and has it carry out its order once that has come.
pub fn obey() -> ! {
    Signals::ALL_BUT_TRAPS.block_exactly();
    IS_WANTED.set(false);
    IS_HALTED.set(true);
    STATE.with(|state| state.progress = Progress::Halted);
    // Other threads would wait for that lock where they cannot halt.
    if !runtime::is_in_call() {
        atomics::finish_quietly();
    }
    runtime::ordering::retire();
    let (order, flushes_files) = loop {
        match STATE.with(|state| state.order) {
            Some(order @ Order { flushes_files: Some(flushes_files), .. }) => {
                break (order, flushes_files);
            }
            _ => Deadline::after(LONGEST_SLEEP / 4).sleep(),
        }
    };
    // One that is at a barrier has published.
    let needs_calls = order.publishes || order.stands_in_for.is_some();
    let can_call = needs_calls && runtime::give_up_call();
    let is_at_barrier = needs_calls && !can_call;
    if can_call {
        publish();
        mappings::note_names();
    }
    output::stand_ins::before_end();
    output::flush_for_good();
    if flushes_files {
        if me() == MAIN {
            fortran::close_units();
        }
        // A pipe or a socket is left until the job has ended, since its reader may be a thread that has halted.
        let is_left = |descriptor| {
            descriptors::is_channel(descriptor) || is_at_barrier && descriptors::regular(descriptor).is_some()
        };
        await_turn(flushing::inodes(|descriptor| !is_left(descriptor)));
        let flush = || flushing::flush(|descriptor| !is_left(descriptor));
        if can_call && unflushed().any(|stream| output::index_of_stream(stream).is_none()) {
            // The trap must see these writes, or older stores to a mapping would be written back over them.
            mappings::transfers::gather_saved_stores();
            flush();
        } else {
            runtime::privately(flush);
        }
    }
    let has_regular_files =
        || !flushing::inodes(|descriptor| descriptors::regular(descriptor).is_some()).is_empty();
    let progress = match order.stands_in_for {
        _ if is_at_barrier && (order.stands_in_for.is_some() || has_regular_files()) => Progress::AtBarrier,
        Some(absent) => (CONDUCT.get().expect("it is set first")(order, absent), Progress::Done).1,
        None => Progress::Done,
    };
    STATE.with(|state| state.progress = progress);
    Signals::ALL_BUT_TRAPS.without(JOB_ENDED).block_exactly();
    loop {
        Deadline::after(Duration::from_secs(1 << 20)).sleep();
    }
}

fn await_turn(inodes: BTreeSet<u64>) {
    let must_wait = |state: &mut State| {
        let must_wait = state.order.is_some_and(|order| order.takes_turns);
        if must_wait && state.progress == Progress::Halted {
            state.progress = Progress::AwaitsTurn(inodes.clone());
        }
        must_wait
    };
    while !inodes.is_empty() && runtime::privately(|| STATE.with(must_wait)) {
        Deadline::after(LONGEST_SLEEP).sleep();
    }
}

/// For a deputy, once the mappings have been written back. No mapping would see these writes, so its older stores would be put
/// over them if they came sooner.
pub fn flush_regular_files((): ()) {
    flushing::flush(|descriptor| descriptors::regular(descriptor).is_some());
}

/// For the process's first thread, once the job has ended. There is much to do only if nobody has conducted that.
fn flush_and_exit() -> ! {
    IS_PROGRAMS.set(false);
    crate::remote::coherence::note_jobs_end();
    dispatch::stop_watching();
    dispatch::watch_thread();
    output::flush_without_main();
    let (order, progress) = STATE.with(|state| (state.order, state.progress.clone()));
    if order.is_none_or(|order| order.flushes_files != Some(false)) {
        flushing::make_room_in_channels();
        // SAFETY: it takes no pointer.
        unsafe { streams::libcs_fcloseall()() };
        if me() == MAIN && progress == Progress::Running {
            fortran::flush_units();
        }
    }
    runtime::at_once(0)
}

interposers! {
    /// `SIGRTMAX`. The last signal cannot be blocked, so the program is not told of it.
    fn [__libc_current_sigrtmax]() -> c_int as real where ACTIVE.get() => real().min(JOB_ENDED - 1);
}
