//! What one thread can do about another's end: wait for it, or give up the right to.

use super::handles;
use crate::base::commons::{Place, Record};
use crate::base::context::{MAIN, Solo, in_program, me};
use crate::base::errors::errno;
use crate::base::interposers::interposers;
use crate::base::patience::Patience;
use crate::base::stop;
use crate::synchronisation;
use crate::synchronisation::{synchronise, synchronise_until};
use crate::trap::shelter;
use libc::{c_int, c_void, clockid_t, pthread_t, timespec};
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call, Outcome, Question, Refusal};
use std::collections::BTreeSet;
use std::time::Duration;

/// How often a join of `main` looks whether the thread has ended.
const JOIN_POLL: Duration = Duration::from_millis(1);

/// Whether `main` has called `pthread_exit`, and with what. Its worker stays, to end the job, so the registry cannot tell that.
// SAFETY: zeroes mean that it has not ended.
static MAINS_RESULT: Record<(bool, u64)> = unsafe { Record::at(Place::MainsResult) };
/// The threads that this one knows to be detached, and those that it has joined.
static DETACHED: Solo<BTreeSet<pthread_t>> = Solo::new();
static JOINED: Solo<BTreeSet<pthread_t>> = Solo::new();

/// Lets others join `main`, which has called `pthread_exit`.
pub fn announce_mains_end(value: u64) {
    MAINS_RESULT.with(|result| *result = (true, value));
}

/// An error, if it is known that the thread can be neither joined nor detached.
fn check_joinable(thread: pthread_t) -> Result<(), c_int> {
    if JOINED.with(|joined| joined.contains(&thread)) || !handles::exists(thread) {
        return Err(libc::ESRCH);
    }
    if DETACHED.with(|detached| detached.contains(&thread)) { Err(libc::EINVAL) } else { Ok(()) }
}

/// Whether a thread has yet to end.
fn is_running(worker: WorkerId) -> bool {
    if worker == MAIN {
        return !MAINS_RESULT.with(|&mut (has_ended, _)| has_ended);
    }
    runtime::call(Call::Alive(worker)) == Ok(Answer::Alive(true))
}

/// The thread may be waiting for what was just written, and its barriers must show what this one has saved.
fn publish_before_waiting() {
    crate::atomics::finish();
    if runtime::inspect(|worker| worker.held().next().is_none()) {
        synchronisation::publish();
    } else {
        synchronisation::insist(Call::PublishAroundSections);
    }
}

/// Waits until a worker has left or died. A signal handler that needs shared memory ends the wait for a while.
pub fn await_worker(worker: WorkerId) -> Outcome {
    loop {
        match synchronise(Call::Ask(Question::Join(worker))) {
            Err(Refusal::Busy) => publish_before_waiting(),
            outcome => return outcome,
        }
    }
}

fn await_end(worker: WorkerId, patience: Patience) -> Result<u64, c_int> {
    if worker == MAIN || is_running(worker) {
        publish_before_waiting();
    }
    // The registry must know of a long wait, since a barrier may be waiting for a thread that has died.
    if let Patience::Until(deadline) = patience {
        let join = Call::Ask(Question::Join(worker));
        while worker != MAIN && !deadline.has_passed() {
            if runtime::welcome().job.outlives_workers() {
                runtime::call(Call::Ask(Question::TimesJoin(worker))).expect("it is never refused");
            }
            if synchronise_until(join.clone(), Some(deadline)) != Err(Refusal::Busy) {
                break;
            }
            publish_before_waiting();
        }
    }
    let polls = worker == MAIN || !matches!(patience, Patience::Endless);
    while worker != me() && polls && is_running(worker) {
        match patience {
            Patience::Until(deadline) if deadline.has_passed() => return Err(libc::ETIMEDOUT),
            Patience::Until(_) | Patience::Endless => Deadline::after(JOIN_POLL).sleep(),
            Patience::Invalid => return Err(libc::EINVAL),
            Patience::None => return Err(libc::EBUSY),
        }
    }
    if worker == MAIN && me() != MAIN {
        return Ok(MAINS_RESULT.with(|&mut (_, value)| value));
    }
    match await_worker(worker).map_err(errno)? {
        Answer::Joined(value) => Ok(value),
        other => unreachable!("a join was answered with {other:?}"),
    }
}

unsafe fn join(thread: pthread_t, result: *mut *mut c_void, patience: Patience) -> c_int {
    let end = check_joinable(thread)
        .and_then(|()| await_end(handles::worker(thread).ok_or(libc::ESRCH)?, patience));
    let Ok(value) = end else { return end.unwrap_err() };
    JOINED.with(|joined| joined.insert(thread));
    // SAFETY: the caller's pointer is null or good.
    if let Some(result) = unsafe { result.as_mut() } {
        *result = value as _;
    }
    0
}

pub fn detach(thread: pthread_t) -> c_int {
    check_joinable(thread).map(|()| DETACHED.with(|detached| detached.insert(thread))).err().unwrap_or(0)
}

fn cancel(thread: pthread_t) -> c_int {
    if handles::worker(thread).is_some_and(|worker| !is_running(worker)) {
        return 0;
    }
    stop(format_args!(
        "called pthread_cancel, but cancellation does not work across machines; have the thread check a flag \
         under a mutex, and return"
    ))
}

interposers! {
    fn [pthread_detach](thread: pthread_t) -> c_int where in_program() => detach(thread);
    fn [pthread_cancel](thread: pthread_t) -> c_int as real
        => if in_program() { cancel(thread) } else {
            let error = shelter::cancelling(thread, || real(thread));
            lockclock::runtime::cancellation::note(thread);
            error
        };
    fn [pthread_join](thread: pthread_t, result: *mut *mut c_void) -> c_int where in_program()
        => join(thread, result, Patience::Endless);
    fn [pthread_tryjoin_np](thread: pthread_t, result: *mut *mut c_void) -> c_int where in_program()
        => join(thread, result, Patience::None);
    fn [pthread_timedjoin_np](thread: pthread_t, result: *mut *mut c_void, moment: *const timespec) -> c_int
        => pthread_clockjoin_np(thread, result, libc::CLOCK_REALTIME, moment);
    fn [pthread_clockjoin_np](thread: pthread_t, result: *mut *mut c_void, clock: clockid_t, moment: *const timespec) -> c_int
        where in_program()
        => join(thread, result, if moment.is_null() { Patience::Endless } else { Patience::until(clock, moment) });
}
