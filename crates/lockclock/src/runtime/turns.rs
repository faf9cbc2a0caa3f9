//! The threads of a rank, which are all one worker. They take turns at its sections.
//!
//! Why it is safe. A worker's sections nest, so two threads' would be saved together, and each would take the other's lock for
//! its own. So a thread has the *turn* from its first lock to its last unlock, and for any barrier or publication. What other
//! threads store meanwhile counts as written in its sections, and is not lost: once there are several, a private copy is
//! closed to stores from its comparison to the end of that call.
//!
//! A try must not wait for the turn. If the job ends with any of its workers, no section need stay whole, and the thread takes
//! its lock as a *guest*. A call that waits would keep the other thread from unlocking, since a worker makes one call at a time.
//! So it is put off until its thread is alone in holding any, and meanwhile no new guest is let in. In a job that outlives its workers there are no guests.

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
/// The time between two looks at the other threads.
const POLL: Duration = Duration::from_millis(1);
/// How long a thread stays in a lock's queue while another holds a lock, and so cannot unlock.
const SLICE: Duration = Duration::from_millis(50);
/// How long two holders keep each other from waiting, before that is taken for a deadlock.
const STALEMATE: Duration = Duration::from_secs(1);

/// The number of the thread whose turn it is, or zero.
static TURN: AtomicU32 = AtomicU32::new(0);
static HAS_WARNED: AtomicBool = AtomicBool::new(false);
/// The number of the one that is ending the rank in the middle of a call, or zero.
static ENDER: AtomicU32 = AtomicU32::new(0);
static HOLDERS: Mutex<Holders> =
    Mutex::new(Holders { locks: Vec::new(), entering: Vec::new(), waiting: Vec::new(), put_off: Vec::new() });

struct Holders {
    /// Each lock, with its thread.
    locks: Vec<(LockId, u32)>,
    /// The threads that are trying a lock, and those in calls that may wait. None does the one while another does the other.
    entering: Vec<u32>,
    waiting: Vec<u32>,
    put_off: Vec<PutOff>,
}

/// A call that would wait, and cannot be made yet.
#[derive(Clone, Copy)]
struct PutOff {
    thread: u32,
    wanted: Option<LockId>,
    stalemate: Deadline,
}

impl Holders {
    fn has(&self, thread: u32) -> bool {
        self.locks.iter().any(|&(_, holder)| holder == thread)
    }
}

fn remove<T>(list: &mut Vec<T>, is_it: impl FnMut(&T) -> bool) {
    list.iter().rposition(is_it).inspect(|&index| _ = list.remove(index));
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
        Call::TryLock(lock) => {
            with_turn(me, deadline, || make(call, deadline).inspect(|_| note_lock(me, lock)))
        }
        Call::Lock(lock) if is_guest() => await_lock(me, lock, deadline, make),
        Call::Lock(lock) => with_turn(me, deadline, || await_lock(me, lock, deadline, make)),
        Call::Publish if is_guest() => make(call, deadline),
        Call::Publish => with_turn(me, deadline, || make(call, deadline)),
        Call::Ask(Question::Barrier(_)) => {
            with_turn(me, deadline, || once_alone(me, None, || make(call.clone(), deadline), || None))
        }
        Call::Wait { lock, publishes, .. } if is_own(lock) => {
            // The runtime's own waits look again anyway, and their locks must not be kept.
            let is_hopeless =
                || !publishes || deadline.is_some_and(Deadline::has_passed) || is_in_the_way(me, lock);
            let waited =
                once_alone(me, None, || Some(make(call.clone(), deadline)), || is_hopeless().then_some(None));
            waited.unwrap_or_else(|| wake_spuriously(lock, publishes, deadline, make))
        }
        Call::Unlock(lock) | Call::UnlockOwn(lock) => {
            // Its last holder may have yet to take itself off the list.
            let holder = holders(|it| it.locks.iter().rfind(|(held, _)| *held == lock).copied());
            let outcome = make(call, deadline);
            // It may have been another thread's, and may be a third's by now.
            if let Some((_, thread)) = holder.filter(|_| outcome.is_ok()) {
                holders(|it| remove(&mut it.locks, |&it| it == (lock, thread)));
                give_up_if_idle(thread);
            }
            outcome
        }
        _ => make(call, deadline),
    }
}

fn holds_any(thread: u32) -> bool {
    holders(|it| it.has(thread))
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

/// Makes a call that may wait, once no other thread holds a lock. Until then `meanwhile` is asked for another outcome.
fn once_alone<T>(
    me: u32,
    wanted: Option<LockId>,
    make: impl Fn() -> T,
    meanwhile: impl Fn() -> Option<T>,
) -> T {
    let if_alone = || {
        let is_alone =
            |it: &Holders| it.locks.iter().map(|(_, holder)| holder).chain(&it.entering).all(|&it| it == me);
        holders(|it| is_alone(it).then(|| it.waiting.push(me)))?;
        let outcome = make();
        holders(|it| remove(&mut it.waiting, |&it| it == me));
        Some(outcome)
    };
    if let Some(outcome) = if_alone() {
        return outcome;
    }
    holders(|it| it.put_off.push(PutOff { thread: me, wanted, stalemate: Deadline::after(STALEMATE) }));
    let mut complaint = Complaint::default();
    let outcome = loop {
        if let Some(outcome) = if_alone().or_else(&meanwhile) {
            break outcome;
        }
        complaint.due();
        Deadline::after(POLL).sleep();
    };
    holders(|it| remove(&mut it.put_off, |it| it.thread == me));
    outcome
}

/// Makes a call that takes a lock or soon gives up, unless another thread is in one that may wait. If one has been put off,
/// a thread that holds nothing must have the turn.
fn enter(me: u32, lock: LockId, make: impl FnOnce() -> Outcome) -> Option<Outcome> {
    let may_enter = |it: &Holders| {
        it.waiting.iter().all(|&it| it == me)
            && (it.put_off.is_empty() || it.has(me) || TURN.load(SeqCst) == me)
    };
    holders(|it| may_enter(it).then(|| it.entering.push(me)))?;
    let outcome = make().inspect(|_| note_lock(me, lock));
    holders(|it| remove(&mut it.entering, |&it| it == me));
    Some(outcome)
}

/// Tries a lock in this thread's turn, or else as a guest. It waits only for a call that another thread has to make.
fn try_at_once(me: u32, lock: LockId, deadline: Option<Deadline>, make: Maker) -> Outcome {
    let attempt = || enter(me, lock, || make(Call::TryLock(lock), deadline));
    loop {
        let now = Some(Deadline::Monotonic(Duration::ZERO));
        let outcome = match with_turn(me, now, || attempt().unwrap_or(Err(Refusal::TimedOut))) {
            Err(Refusal::TimedOut) => attempt(),
            outcome => Some(outcome),
        };
        if let Some(outcome) = outcome {
            return outcome;
        }
        Deadline::after(POLL).sleep();
    }
}

/// While another thread holds a lock, this one waits for its own in slices.
fn await_lock(me: u32, lock: LockId, deadline: Option<Deadline>, make: Maker) -> Outcome {
    let slice = || {
        let end = deadline.filter(|it| it.left() < SLICE).unwrap_or(Deadline::after(SLICE));
        match enter(me, lock, || make(Call::Lock(lock), Some(end))) {
            Some(Err(Refusal::Deadlock)) if is_own(lock) => Some(Err(Refusal::Deadlock)),
            // It is another thread's of this rank, if the worker would wait for itself.
            None | Some(Err(Refusal::Deadlock | Refusal::TimedOut)) => {
                deadline.is_some_and(Deadline::has_passed).then_some(Err(Refusal::TimedOut))
            }
            outcome => outcome,
        }
    };
    once_alone(me, Some(lock), || make(Call::Lock(lock), deadline).inspect(|_| note_lock(me, lock)), slice)
}

/// Whether another holder will never unlock while this thread keeps this mutex.
fn is_in_the_way(me: u32, mutex: LockId) -> bool {
    let is_stuck = |other: &PutOff| other.wanted == Some(mutex) || other.stalemate.has_passed();
    holders(|it| it.put_off.iter().any(|other| other.thread != me && it.has(other.thread) && is_stuck(other)))
}

/// Stands in for a wait on a condition variable that can never be made, since another holder needs its mutex.
fn wake_spuriously(lock: LockId, is_programs: bool, deadline: Option<Deadline>, make: Maker) -> Outcome {
    in_turn(if is_programs { Call::Unlock(lock) } else { Call::UnlockOwn(lock) }, None, make)?;
    Deadline::after(2 * POLL).sleep();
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
