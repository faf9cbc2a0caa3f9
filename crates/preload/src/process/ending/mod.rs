//! The one sequence by which a threads program ends: by `exit` in any thread, `_exit`, `quick_exit` or a fatal signal.
//!
//! The thread that ends the program *conducts* it, while the job still runs:
//!
//! 1. It tells `main`'s process, which lets only the first such thread go on.
//! 2. All other threads [halt] where they are, publish what they have stored to mappings, and flush. Only those that have
//!    something buffered for one file take turns, the latest thread first.
//! 3. `main` does so last, since all output passes through it and all Fortran's units are its.
//! 4. It flushes its own files, to which the others may have written until then. The mappings are written back, as of every saved write.
//!    Threads that halted at a barrier flush their files only now.
//! 5. Its process ends, and that gives the job its status.
//!
//! Why it is safe. The status does not exist until the last step. So a thread that crashes or is killed before it has
//! flushed is an ordinary death, which every machine hears of. Only `exit` flushes files, as in one process.

mod flushing;
mod halt;

pub use halt::{note_adopted, note_retired};

use crate::base::context::{Flag, MAIN, in_program, is_alone, is_child, me};
use crate::base::signal_set::Signals;
use crate::base::stop;
use crate::remote::descriptors;
use crate::services::{mappings, output};
use crate::trap::{dying, shared_actions};
use crate::{atomics, fortran, remote, restart};
use halt::{Order, Progress};
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Call, Question, Refusal};
use lockclock_protocol::job::{Ending, OnFailure};
use lockclock_sys::clock;
use lockclock_sys::warden::FromWorker;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::time::Duration;

/// How long a process may leave a request unanswered. It has then been stopped, or its machine is lost.
const ANSWER_PATIENCE: Duration = Duration::from_secs(10);
/// How long a thread may take to halt, and then to flush. After that it is left to flush once the job has ended, as one
/// must that waits for a lock which a halted thread holds.
const HALT_PATIENCE: Duration = Duration::from_secs(2);
const FLUSH_PATIENCE: Duration = Duration::from_secs(60);
/// How long a thread is given to answer at a place that has only been guessed, and how long such guesses go on.
const GUESS_PATIENCE: Duration = Duration::from_millis(500);
const SEARCH_PATIENCE: Duration = Duration::from_secs(3);

static HAS_BEGUN: Flag = Flag::new();
/// In `main`'s process: who ends the program.
static CONDUCTOR: OnceLock<WorkerId> = OnceLock::new();

/// A deputy ends when its caller's process does. If the job outlasts that, it has gone on without its conductor, as it does
/// after a death under `continue`. Nobody would ever release the threads that have halted.
struct Watch;

impl Drop for Watch {
    fn drop(&mut self) {
        let job = &runtime::welcome().job;
        if job.on_failure() == OnFailure::Continue {
            Deadline::after(2 * job.failure_timeout + ANSWER_PATIENCE).sleep();
            runtime::fatal(format_args!(
                "a thread died as it ended the program, so what others had buffered may be lost"
            ));
        }
    }
}

thread_local! {
    static WATCH: Watch = const { Watch };
}

/// How the program ends.
#[derive(Clone, Copy)]
pub struct Manner {
    /// `None` for a signal.
    pub status: Option<i32>,
    pub flushes_files: bool,
}

pub fn start() {
    runtime::around_actions(shared_actions::adopt_mains, shared_actions::tell_of_handler);
    halt::start(|order, absent| conduct(order, absent, false));
    runtime::on_crash(|| finish(Manner { status: None, flushes_files: false }));
}

/// To be called by `exit` before [`finish`]. A pipe's reader, or a stream of the program's own making, may need other threads.
pub fn flush_all_but_files() {
    output::flush_streams();
    flushing::flush(|descriptor| descriptors::regular(descriptor).is_none());
}

/// Does all that must come before the end of the calling thread's process.
pub fn finish(manner: Manner) {
    if !in_program() || is_child() || HAS_BEGUN.replace(true) {
        return;
    }
    // No handler may run, and none could tell: in one process the program would be gone by now.
    Signals::ALL_BUT_TRAPS.block_exactly();
    remote::sleepers::before_ending();
    dying::IS_SUDDEN.set(!manner.flushes_files);
    runtime::pause::forbidden(|| {
        runtime::ordering::retire();
        output::flush_own();
        output::stand_ins::before_end();
        let may_go_on = runtime::welcome().job.on_failure() == OnFailure::Continue && me() != MAIN;
        if manner.status.is_none() && may_go_on {
            return;
        }
        if restart::is_active() {
            runtime::privately(|| restart::ask_control(&FromWorker::Ending));
        }
        let can_call = runtime::give_up_call();
        if !can_call && !mappings::transfers::were_any_at_barrier() {
            // The others will flush once the job has ended.
            return;
        }
        let order = Order {
            flushes_files: Some(manner.flushes_files),
            publishes: false,
            takes_turns: false,
            stands_in_for: None,
        };
        if !is_alone() && !claim() {
            halt::obey();
        } else if can_call {
            atomics::finish_quietly();
            conduct(order, me(), manner.status == Some(0));
        } else {
            find_stand_in(order, manner);
        }
    });
}

/// False if another thread has begun to end the program.
fn claim() -> bool {
    let claim = |claimant| {
        let is_first = *CONDUCTOR.get_or_init(|| claimant) == claimant;
        if is_first && claimant != MAIN {
            WATCH.with(|_| ());
            halt::tell(Order {
                flushes_files: None,
                publishes: false,
                takes_turns: false,
                stands_in_for: None,
            });
        }
        is_first
    };
    remote::ask_until(MAIN, claim, me(), Deadline::after(ANSWER_PATIENCE)) != Some(false)
}

/// Steps 2 to 4. The thread that is `absent` has done its part. If the program `has_succeeded`, it fails for any thread
/// that could not flush.
fn conduct(order: Order, absent: WorkerId, has_succeeded: bool) {
    let mut at_barriers = Vec::new();
    let note_unflushed = |thread, how| {
        // The warden of a job that restarts goes back instead.
        if has_succeeded && !restart::is_active() {
            stop(format_args!(
                "found that {} {how} as the program ended, so what it had buffered may be lost",
                runtime::welcome().job.name_of(thread)
            ));
        }
    };
    if !is_alone() {
        let order =
            Order { publishes: mappings::transfers::are_any_writable(), stands_in_for: None, ..order };
        if order.publishes {
            // What the others flush comes after this thread's stores to the same bytes.
            halt::publish();
        }
        let mut threads = remote::others();
        threads.remove(&absent);
        let main = threads.take(&MAIN);
        let mut outcomes = see_through(threads, Order { takes_turns: true, ..order }, HALT_PATIENCE);
        while let Some(turn) = next_turn(&outcomes) {
            outcomes.extend(see_through(turn, order, HALT_PATIENCE));
        }
        let is_any_stuck = outcomes.values().any(|it| *it == Ok(Progress::Running));
        let patience = if is_any_stuck { Duration::ZERO } else { HALT_PATIENCE };
        let mains = see_through(main.into_iter().collect(), order, patience);
        for (thread, outcome) in outcomes.into_iter().rev().chain(mains) {
            match outcome {
                Ok(Progress::AtBarrier) => at_barriers.push(thread),
                Ok(_) => {}
                Err(how) => note_unflushed(thread, how),
            }
        }
    }
    if order.flushes_files == Some(true) && absent == me() {
        if me() == MAIN {
            fortran::close_units();
        }
        flushing::flush(|descriptor| !descriptors::is_channel(descriptor));
        flushing::purge(descriptors::is_channel);
    }
    mappings::transfers::before_exit();
    if order.flushes_files == Some(true) {
        let flush = |thread| {
            remote::ask_until(thread, halt::flush_regular_files, (), Deadline::after(FLUSH_PATIENCE))
        };
        at_barriers
            .into_iter()
            .filter(|&thread| flush(thread).is_none())
            .for_each(|it| note_unflushed(it, "did not answer"));
    }
}

/// How far each of some threads has come, or what has befallen it.
type Outcomes = BTreeMap<WorkerId, Result<Progress, &'static str>>;

/// The threads that may flush now, since no later one waits to flush any of their files. `None` if none waits.
fn next_turn(outcomes: &Outcomes) -> Option<BTreeSet<WorkerId>> {
    let (mut turn, mut awaited) = (BTreeSet::new(), BTreeSet::new());
    for (&thread, outcome) in outcomes.iter().rev() {
        let Ok(Progress::AwaitsTurn(inodes)) = outcome else { continue };
        let is_known = !inodes.contains(&flushing::ANY) && !awaited.contains(&flushing::ANY);
        if awaited.is_empty() || is_known && awaited.is_disjoint(inodes) {
            turn.insert(thread);
        }
        awaited.extend(inodes);
    }
    (!turn.is_empty()).then_some(turn)
}

/// Has threads carry out an order, all at once.
fn see_through(threads: BTreeSet<WorkerId>, order: Order, halt_patience: Duration) -> Outcomes {
    let mut outcomes = Outcomes::new();
    let mut busy_since = BTreeMap::from_iter(threads.into_iter().map(|thread| (thread, clock::now())));
    while !busy_since.is_empty() {
        let deadline = Some(Deadline::after(ANSWER_PATIENCE));
        let mut answers =
            remote::ask_all(busy_since.keys().copied().collect(), halt::attend, order, deadline);
        busy_since.retain(|&thread, since| {
            let outcome = match answers.remove(&thread) {
                Some(Some(Progress::Printing)) => return (*since = clock::now(), true).1,
                Some(Some(Progress::Running)) if clock::now() < *since + halt_patience => return true,
                Some(Some(Progress::Halted)) if clock::now() < *since + FLUSH_PATIENCE => return true,
                Some(Some(progress)) => Ok(progress),
                None => Err("did not answer"),
                // If its death ends the job, this is never answered.
                Some(None) => match runtime::call(Call::Ask(Question::Join(thread))) {
                    Err(Refusal::OwnerDead) => Err("died"),
                    _ => Ok(Progress::Done),
                },
            };
            outcomes.insert(thread, outcome);
            false
        });
    }
    outcomes
}

/// For a signal's handler that ends the program while its thread waits at a barrier, which it cannot leave. It can make no
/// call, not even to ask where the other threads are. After those that it knows of, it tries the places to which they are
/// usually dealt.
fn find_stand_in(order: Order, manner: Manner) {
    let (job, order) = (&runtime::welcome().job, Order { stands_in_for: Some(me()), ..order });
    let known: BTreeSet<_> = remote::located().into_iter().chain([MAIN]).collect();
    let mut end = None;
    let is_in_time = |_: &WorkerId| !end.get_or_insert_with(|| Deadline::after(SEARCH_PATIENCE)).has_passed();
    let guesses = (1..).map(WorkerId).filter(|thread| !known.contains(thread)).take_while(is_in_time);
    for thread in known.iter().copied().chain(guesses).filter(|&thread| thread != me()) {
        let mut patience = if known.contains(&thread) { ANSWER_PATIENCE } else { GUESS_PATIENCE };
        if runtime::give_up_call() {
            return conduct(order, me(), manner.status == Some(0));
        }
        remote::suppose_at(thread, job.node_in(job.slot_of_place(job.place_of(thread)), 0));
        let halts_by = Deadline::after(HALT_PATIENCE);
        loop {
            let deadline = Deadline::after(std::mem::replace(&mut patience, ANSWER_PATIENCE));
            match remote::ask_until(thread, halt::attend, order, deadline) {
                Some(Progress::Done) => return,
                Some(Progress::Running) if !halts_by.has_passed() => {}
                Some(Progress::Halted | Progress::Printing | Progress::AwaitsTurn(_)) => {}
                Some(Progress::Running | Progress::AtBarrier) | None => break,
            }
        }
    }
    runtime::warn(format_args!(
        "the program ended while all its threads waited at barriers, so its mapped files lack what was not synced"
    ));
    if manner.status == Some(0) {
        runtime::privately(|| runtime::at_once(Ending::FAILED));
    }
}
