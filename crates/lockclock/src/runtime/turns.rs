//! The threads of a rank, which are all one worker. They take turns at its sections.
//!
//! Why it is safe. A worker's sections nest, so two threads' would be saved together, and each would take the other's lock for
//! its own. So a thread has the *turn* from its first lock to its last unlock, and for any barrier or publication. What other
//! threads store meanwhile counts as written in its sections, and is not lost: once there are several, a private copy is
//! closed to stores from its comparison to the end of that call.
//!
//! A try must not wait for the turn. If the job ends with any of its workers, no section need stay whole, and the thread takes
//! its lock as a *guest*. A call that waits would keep the other thread from unlocking, since a worker makes one call at a time.
//! So while two threads hold locks, each only tries, again and again. In a job that outlives its workers there are no guests.

use super::census;
use super::fatal::warn;
use super::inside::privately;
use super::state::{runtime, with_driver};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Answer, Call, Outcome, Question, Refusal};
use lockclock_protocol::job::Mode;
use lockclock_sys::futex::{Deadline, Ticket};
use rustix::thread::futex;
use std::cell::Cell;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

/// How long a thread waits for its turn before the user is told.
const PATIENCE: Duration = Duration::from_secs(10);
/// The time between two tries.
const POLL: Duration = Duration::from_millis(1);

/// The number of the thread whose turn it is, or zero.
static TURN: AtomicU32 = AtomicU32::new(0);
static HAS_WARNED: AtomicBool = AtomicBool::new(false);
/// The number of the one that is ending the rank in the middle of a call, or zero.
static ENDER: AtomicU32 = AtomicU32::new(0);
static HOLDERS: Mutex<Holders> = Mutex::new(Holders { locks: Vec::new(), entering: 0, waiting: 0 });

struct Holders {
    /// Each lock, with its thread.
    locks: Vec<(LockId, u32)>,
    /// The tries that guests are making, and the calls in progress that may wait. One of the two is zero.
    entering: u32,
    waiting: u32,
}

fn holders<T>(work: impl FnOnce(&mut Holders) -> T) -> T {
    privately(|| work(&mut HOLDERS.lock().expect("never poisoned")))
}

thread_local! {
    static NUMBER: Cell<u32> = const { Cell::new(0) };
    /// Whether it is in a call that has taken the turn. A signal's handler then leaves it to that call to give it up.
    static NEEDS_TURN: Cell<bool> = const { Cell::new(false) };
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

/// Tells a rank's threads apart. It is zero in a threads program.
pub fn thread_number() -> u32 {
    enrol().unwrap_or(0)
}

/// Whether a lock that this worker holds is the calling thread's.
pub fn is_own(lock: LockId) -> bool {
    runtime().welcome.job.mode == Mode::Threads || holders(|it| it.locks.contains(&(lock, NUMBER.get())))
}

/// Whether another of this worker's threads has the turn.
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

/// What makes a call.
type Maker = fn(Call, Option<Deadline>) -> Outcome;

/// Has `make` make a call, once it is this thread's turn if the call needs that.
pub(super) fn in_turn(call: Call, deadline: Option<Deadline>, make: Maker) -> Outcome {
    let Some(me) = enrol() else { return make(call, deadline) };
    let is_guest = || TURN.load(SeqCst) != me && holds_any(me);
    match call {
        Call::TryLock(lock) if is_another_threads_turn() && with_driver(|it| it.worker().holds(lock)) => {
            Err(Refusal::Busy)
        }
        Call::TryLock(lock) if !runtime().welcome.job.outlives_workers() => {
            try_at_once(me, lock, deadline, make)
        }
        Call::Lock(lock) if is_guest() => keep_trying(lock, deadline, || try_at_once(me, lock, None, make)),
        Call::Lock(lock) => with_turn(me, deadline, || {
            let attempt = || {
                alone(me, || make(call.clone(), deadline)).unwrap_or_else(|| make(Call::TryLock(lock), None))
            };
            keep_trying(lock, deadline, attempt).inspect(|_| note_lock(me, lock))
        }),
        Call::TryLock(lock) => {
            with_turn(me, deadline, || make(call, deadline).inspect(|_| note_lock(me, lock)))
        }
        Call::Publish if is_guest() => make(call, deadline),
        Call::Publish => with_turn(me, deadline, || make(call, deadline)),
        Call::Ask(Question::Barrier(_)) => with_turn(me, deadline, || {
            let mut complaint = Complaint::default();
            loop {
                match alone(me, || make(call.clone(), deadline)) {
                    Some(outcome) => return outcome,
                    None => _ = complaint.due(),
                }
                Deadline::after(POLL).sleep();
            }
        }),
        Call::Wait { lock, publishes, .. } if is_own(lock) => {
            let waited = if is_guest() { None } else { alone(me, || make(call, deadline)) };
            waited.unwrap_or_else(|| wake_spuriously(lock, publishes, deadline, make))
        }
        Call::Unlock(lock) | Call::UnlockOwn(lock) => {
            // Its last holder may have yet to take itself off the list.
            let holder = holders(|it| it.locks.iter().rfind(|(held, _)| *held == lock).copied());
            let outcome = make(call, deadline);
            // It may have been another thread's, and may be a third's by now.
            if let Some((_, thread)) = holder.filter(|_| outcome.is_ok()) {
                holders(|it| {
                    it.locks.iter().position(|&it| it == (lock, thread)).map(|at| it.locks.remove(at))
                });
                give_up_if_idle(thread);
            }
            outcome
        }
        _ => make(call, deadline),
    }
}

fn holds_any(thread: u32) -> bool {
    holders(|it| it.locks.iter().any(|&(_, holder)| holder == thread))
}

fn note_lock(me: u32, lock: LockId) {
    holders(|it| it.locks.push((lock, me)));
}

fn with_turn(me: u32, deadline: Option<Deadline>, work: impl FnOnce() -> Outcome) -> Outcome {
    let needed = NEEDS_TURN.replace(true);
    let outcome = take(me, deadline).and_then(|()| work());
    NEEDS_TURN.set(needed);
    give_up_if_idle(me);
    outcome
}

/// Makes a call that may wait, unless there is a guest.
fn alone(me: u32, make: impl FnOnce() -> Outcome) -> Option<Outcome> {
    let is_alone = holders(|it| {
        let is_alone = it.entering == 0 && it.locks.iter().all(|&(_, holder)| holder == me);
        it.waiting += u32::from(is_alone);
        is_alone
    });
    is_alone.then(make).inspect(|_| holders(|it| it.waiting -= 1))
}

/// Tries a lock in this thread's turn, or else as a guest. It waits only for a call that the other thread is making.
fn try_at_once(me: u32, lock: LockId, deadline: Option<Deadline>, make: Maker) -> Outcome {
    let attempt = || make(Call::TryLock(lock), deadline).inspect(|_| note_lock(me, lock));
    loop {
        match with_turn(me, Some(Deadline::Monotonic(Duration::ZERO)), attempt) {
            Err(Refusal::TimedOut) if !deadline.is_some_and(Deadline::has_passed) => {}
            outcome => return outcome,
        }
        if holders(|it| (it.waiting == 0).then(|| it.entering += 1)).is_some() {
            let outcome = attempt();
            holders(|it| it.entering -= 1);
            return outcome;
        }
        Deadline::after(POLL).sleep();
    }
}

fn keep_trying(lock: LockId, deadline: Option<Deadline>, attempt: impl Fn() -> Outcome) -> Outcome {
    loop {
        match attempt() {
            Err(Refusal::Busy) if is_own(lock) => return Err(Refusal::Deadlock),
            Err(Refusal::Busy) if deadline.is_some_and(Deadline::has_passed) => {
                return Err(Refusal::TimedOut);
            }
            Err(Refusal::Busy) => Deadline::after(POLL).sleep(),
            outcome => return outcome,
        }
    }
}

/// Stands in for a wait on a condition variable, while two threads hold locks.
fn wake_spuriously(lock: LockId, is_programs: bool, deadline: Option<Deadline>, make: Maker) -> Outcome {
    in_turn(if is_programs { Call::Unlock(lock) } else { Call::UnlockOwn(lock) }, None, make)?;
    Deadline::after(POLL).sleep();
    in_turn(Call::Lock(lock), None, make)?;
    if deadline.is_some_and(Deadline::has_passed) { Err(Refusal::TimedOut) } else { Ok(Answer::Done) }
}

/// When the user is to be told of a wait for another thread's section.
#[derive(Default)]
struct Complaint(Option<Deadline>);

impl Complaint {
    /// Makes it if it is time, and else gives that time.
    fn due(&mut self) -> Option<Deadline> {
        let due = *self.0.get_or_insert_with(|| Deadline::after(PATIENCE));
        let is_due = due.has_passed();
        if is_due && !HAS_WARNED.swap(true, SeqCst) {
            warn(format_args!(
                "a thread of a rank waits for another's critical section to end, since only one at a time can be in any; if the \
                 job hangs, let no thread wait for another while it holds a lock in a region"
            ));
        }
        (!is_due).then_some(due)
    }
}

fn take(me: u32, deadline: Option<Deadline>) -> Result<(), Refusal> {
    let mut complaint = Complaint::default();
    while let Err(other) = TURN.compare_exchange(0, me, SeqCst, SeqCst)
        && other != me
    {
        if deadline.is_some_and(Deadline::has_passed) {
            return Err(Refusal::TimedOut);
        }
        let due = complaint.due();
        Ticket::on(&TURN, other).wait(deadline.or(due));
    }
    Ok(())
}

/// Ends a thread's turn, if it has that and holds no lock.
fn give_up_if_idle(thread: u32) {
    let is_needed = thread == NUMBER.get() && NEEDS_TURN.get() || holds_any(thread);
    if !is_needed && TURN.compare_exchange(thread, 0, SeqCst, SeqCst).is_ok() && census::are_several() {
        futex::wake(&TURN, futex::Flags::empty(), i32::MAX as u32).expect("the word is mapped");
    }
}
