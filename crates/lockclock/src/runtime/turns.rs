//! The threads of a rank, which are all one worker. They take turns at its sections.
//!
//! Why it is safe. A worker's sections nest, so two threads' would be saved together, and each would take the other's lock for
//! its own. So a thread has the *turn* from its first lock to its last unlock, and for any barrier or publication. What other
//! threads store meanwhile counts as written in its sections, and is not lost: once there are several, a private copy is
//! closed to stores from its comparison to the end of that call.

use super::census;
use super::fatal::warn;
use super::state::{runtime, with_driver};
use lockclock_protocol::call::{Call, Outcome, Question, Refusal};
use lockclock_protocol::job::Mode;
use lockclock_sys::futex::{Deadline, Ticket};
use rustix::thread::futex;
use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

/// How long a thread waits for its turn before the user is told.
const PATIENCE: Duration = Duration::from_secs(10);

/// The number of the thread whose turn it is, or zero.
static TURN: AtomicU32 = AtomicU32::new(0);
static HAS_WARNED: AtomicBool = AtomicBool::new(false);
/// The number of the one that is ending the rank in the middle of a call, or zero.
static ENDER: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static NUMBER: Cell<u32> = const { Cell::new(0) };
}

/// The calling thread's number, from 1, if this worker is a rank.
pub(super) fn enrol() -> Option<u32> {
    if runtime().welcome.job.mode == Mode::Threads {
        return None;
    }
    if NUMBER.get() == 0 {
        NUMBER.set(census::add());
    }
    Some(NUMBER.get())
}

/// Whether the locks that this worker holds are those of another of its threads.
pub fn is_another_threads_turn() -> bool {
    ![0, NUMBER.get()].contains(&TURN.load(SeqCst))
}

/// Lets no other thread's call return any more, since the caller is ending the rank.
pub(super) fn keep_for_good() {
    ENDER.store(enrol().unwrap_or(0), SeqCst);
}

/// Never returns in a rank that another thread is ending.
pub(super) fn stand_aside() {
    while ![0, NUMBER.get()].contains(&ENDER.load(SeqCst)) {
        Deadline::after(PATIENCE).sleep();
    }
}

/// Has `make` make a call, once it is this thread's turn if the call needs that.
pub(super) fn in_turn(call: Call, deadline: Option<Deadline>, make: impl FnOnce(Call) -> Outcome) -> Outcome {
    let Some(me) = enrol() else { return make(call) };
    match call {
        Call::TryLock(lock) if is_another_threads_turn() && with_driver(|it| it.worker().holds(lock)) => {
            return Err(Refusal::Busy);
        }
        Call::Lock(_) | Call::TryLock(_) | Call::Publish | Call::Ask(Question::Barrier(_)) => {
            take(me, deadline)?
        }
        Call::Unlock(_) | Call::UnlockOwn(_) => {}
        _ => return make(call),
    }
    let (holder, outcome) = (TURN.load(SeqCst), make(call));
    // Another thread may end a section, but must not take the turn of one that is about to begin its own.
    if (holder == me || outcome.is_ok()) && with_driver(|driver| driver.worker().held().next().is_none()) {
        give_up();
    }
    outcome
}

fn take(me: u32, deadline: Option<Deadline>) -> Result<(), Refusal> {
    let mut complaint = None;
    while let Err(other) = TURN.compare_exchange(0, me, SeqCst, SeqCst)
        && other != me
    {
        if deadline.is_some_and(Deadline::has_passed) {
            return Err(Refusal::TimedOut);
        }
        let complaint = *complaint.get_or_insert_with(|| Deadline::after(PATIENCE));
        if complaint.has_passed() && !HAS_WARNED.swap(true, SeqCst) {
            warn(format_args!(
                "a thread of a rank waits for another's critical section to end, since only one at a time can be in any; if the \
                 job hangs, let no thread wait for another while it holds a lock in a region"
            ));
        }
        Ticket::on(&TURN, other).wait(deadline.or((!complaint.has_passed()).then_some(complaint)));
    }
    Ok(())
}

fn give_up() {
    TURN.store(0, SeqCst);
    if census::are_several() {
        futex::wake(&TURN, futex::Flags::empty(), i32::MAX as u32).expect("the word is mapped");
    }
}
