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
//!
//! A thread that waits for another rank must not hold up its own, for which that rank may be waiting. So a wait on a condition variable
//! is made [in steps](wait_in_steps), and a thread that has long been at a barrier [gives the turn up](leave_to_others).

use super::fatal::{fatal, warn};
use super::inside::{deferred, holding_handlers, holds_handlers, privately};
use super::state::{runtime, with_driver};
use super::thread_end::AtThreadEnd;
use super::{cancellation, census};
use lockclock_protocol::call::{Call, Outcome, Question, Refusal};
use lockclock_protocol::job::Mode;
use lockclock_protocol::{CondId, LockId, WaitId};
use lockclock_sys::futex::{Deadline, Ticket};
use rustix::thread::futex;
use std::cell::Cell;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

/// How long a thread waits for its turn before the user is told.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long an exit waits for a section in which no other thread is known to have stored. One that stores to a page which the section has
/// used takes no fault.
const PARTING_PATIENCE: Duration = Duration::from_secs(3);
/// The time between two looks at the other threads.
const POLL: Duration = Duration::from_millis(1);
/// How long a thread stays in a lock's queue while another holds a lock, and so cannot unlock.
const SLICE: Duration = Duration::from_millis(50);
/// A wait that has made way for another call stays away for this part of the time that it has lasted, within these bounds.
const WAIT_PER_ABSENCE: u32 = 8;
const SHORTEST_ABSENCE: Duration = Duration::from_micros(100);
const LONGEST_ABSENCE: Duration = Duration::from_millis(10);

/// The number of the thread whose turn it is, or zero.
static TURN: AtomicU32 = AtomicU32::new(0);
/// Whether a thread that holds no lock has been seen to store in this turn.
static HAS_OTHERS_STORES: AtomicBool = AtomicBool::new(false);
static HAS_WARNED: AtomicBool = AtomicBool::new(false);
/// How many threads are within [`to_its_end`].
static UNSTOPPABLE: AtomicU32 = AtomicU32::new(0);
/// The number of the one that is ending the rank, or zero.
static ENDER: AtomicU32 = AtomicU32::new(0);
/// The same from the moment that it begins to wait for the open sections.
static CLOSER: AtomicU32 = AtomicU32::new(0);
/// How many waits have been made in steps.
static WAITS: AtomicU64 = AtomicU64::new(0);
static HOLDERS: Mutex<Holders> = Mutex::new(Holders {
    locks: Vec::new(),
    entering: Vec::new(),
    waiting: Vec::new(),
    put_off: Vec::new(),
    owed: Vec::new(),
    ended: Vec::new(),
});

struct Holders {
    /// Each lock, with its thread.
    locks: Vec<(LockId, u32)>,
    /// The threads that are trying a lock, and those in calls that may wait. None does the one while another does the other.
    entering: Vec<u32>,
    waiting: Vec<u32>,
    /// Those whose calls would wait, and cannot be made yet.
    put_off: Vec<u32>,
    /// The locks that must be released once before the rank may end.
    owed: Vec<LockId>,
    /// The threads that held locks when they ended.
    ended: Vec<u32>,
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
    static IS_UNSTOPPABLE: Cell<bool> = const { Cell::new(false) };
    static NUMBER: Cell<u32> = const { Cell::new(0) };
    /// Whether it is in a call that has taken the turn. A signal's handler then leaves it to that call to give it up.
    static NEEDS_TURN: Cell<bool> = const { Cell::new(false) };
    /// The lock with which its call is to return. The worker may be granted that long before, as while a handler runs.
    static AWAITED: Cell<Option<LockId>> = const { Cell::new(None) };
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

/// Runs `work`, which takes locks again that the threads believe they hold.
pub(super) fn keeping_holders(work: impl FnOnce()) {
    let locks = holders(|it| it.locks.clone());
    work();
    holders(|it| it.locks = locks);
}

/// Whether another of this worker's threads has the turn.
pub fn is_another_threads_turn() -> bool {
    ![0, NUMBER.get()].contains(&TURN.load(SeqCst))
}

/// Lets no other thread's call return any more, since the caller is ending the rank.
pub(super) fn keep_for_good() {
    ENDER.store(enrol().unwrap_or(0), SeqCst);
    while UNSTOPPABLE.load(SeqCst) > u32::from(IS_UNSTOPPABLE.get()) {
        Deadline::after(POLL).sleep();
    }
}

/// Runs `work`, during which other workers wait for this one. A thread that ends the rank lets it finish, or else not begin.
pub(super) fn to_its_end(work: impl FnOnce()) {
    UNSTOPPABLE.fetch_add(1, SeqCst);
    if is_ending() {
        UNSTOPPABLE.fetch_sub(1, SeqCst);
        stand_aside();
    }
    IS_UNSTOPPABLE.set(true);
    work();
    IS_UNSTOPPABLE.set(false);
    UNSTOPPABLE.fetch_sub(1, SeqCst);
}

/// Whether any thread is ending the rank, be that the caller.
pub(super) fn has_ender() -> bool {
    ENDER.load(SeqCst) != 0
}

fn is_ending() -> bool {
    ![0, NUMBER.get()].contains(&ENDER.load(SeqCst))
}

/// Never returns in a rank that another thread is ending.
pub(super) fn stand_aside() {
    while must_stand_aside() {
        Deadline::after(PATIENCE).sleep();
    }
}

pub(super) fn must_stand_aside() -> bool {
    is_ending() && !IS_UNSTOPPABLE.get()
}

/// What makes a call.
type Maker = fn(Call, Option<Deadline>) -> Outcome;

/// Has `make` make a call, once it is this thread's turn if the call needs that.
pub(super) fn in_turn(call: Call, deadline: Option<Deadline>, make: Maker) -> Outcome {
    let Some(me) = enrol() else { return make(call, deadline) };
    if matches!(call, Call::Lock(_) | Call::TryLock(_)) {
        stay_out_if_closed(me);
    }
    let awaited = match call {
        Call::Lock(lock) | Call::TryLock(lock) if !is_own(lock) => lock,
        Call::Wait { lock, .. } if is_own(lock) => lock,
        _ => return make_in_turn(me, call, deadline, make),
    };
    // A handler may have jumped out of an earlier call for the same.
    let interrupted = AWAITED.replace(Some(awaited)).filter(|&it| it != awaited);
    let outcome = make_in_turn(me, call, deadline, make);
    AWAITED.set(interrupted);
    outcome
}

/// The lock that has been granted to the call beneath a signal's handler. The handler's stores are bound to it, though the program is
/// in no section of that.
pub(super) fn unentered_section() -> Option<LockId> {
    let (lock, me) = (AWAITED.get()?, NUMBER.get());
    let is_alone = !is_another_threads_turn() && holders(|it| it.locks.iter().all(|&it| it == (lock, me)));
    (is_alone && with_driver(|it| it.worker().held().eq([lock]))).then_some(lock)
}

fn make_in_turn(me: u32, call: Call, deadline: Option<Deadline>, make: Maker) -> Outcome {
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
        Call::Lock(lock) => lock_in_turn(me, lock, deadline, make),
        Call::Publish | Call::Show if is_guest() => make(call, deadline),
        Call::Publish | Call::Show => with_turn(me, deadline, || make(call, deadline)),
        Call::Ask(Question::Barrier(_)) => {
            with_turn(me, deadline, || once_alone(me, || make(call.clone(), deadline), || None))
        }
        Call::Wait { cond, lock, publishes } if census::may_be_several() && is_own(lock) => {
            wait_in_steps(me, cond, lock, publishes, deadline, make)
        }
        Call::Unlock(lock) | Call::UnlockOwn(lock) => {
            // Its last holder may have yet to take itself off the list.
            let holder = holders(|it| it.locks.iter().rfind(|(held, _)| *held == lock).copied());
            let outcome = make(call, deadline);
            // It may have been another thread's, and may be a third's by now.
            if let Some((_, thread)) = holder.filter(|_| outcome.is_ok()) {
                note_unlock(thread, lock);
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
    static AT_END: AtThreadEnd = AtThreadEnd::new(note_end);
    holders(|it| it.locks.push((lock, me)));
    if census::may_be_several() {
        AT_END.arm();
    }
}

fn note_end() {
    holders(|it| {
        it.ended = it.ended.iter().copied().chain([NUMBER.get()]).filter(|&thread| it.has(thread)).collect()
    });
    futex::wake(&TURN, futex::Flags::empty(), i32::MAX as u32).expect("the word is mapped");
}

fn note_unlock(thread: u32, lock: LockId) {
    holders(|it| {
        remove(&mut it.locks, |&it| it == (lock, thread));
        it.owed.retain(|&owed| owed != lock);
    });
}

/// To be told of each store that faults.
pub(super) fn note_store() {
    if is_another_threads_turn() && !holds_any(NUMBER.get()) {
        HAS_OTHERS_STORES.store(true, SeqCst);
    }
}

/// For a thread that holds no lock, and is about to end the rank well. Its stores may be in the sections that other threads have open,
/// and would be discarded with those. So it waits until each has been saved once.
pub(super) fn await_open_sections() {
    if enrol().is_none_or(holds_any) || unentered_section().is_some() {
        return;
    }
    // A thread lists its lock only once it has woken.
    let held = with_driver(|it| it.worker().held().collect());
    holders(|it| it.owed = held);
    let is_safe = || {
        let owed = holders(|it| it.owed.clone());
        with_driver(|it| !owed.iter().any(|&lock| it.worker().holds(lock)) || !it.has_private_stores())
    };
    let would_lose = HAS_OTHERS_STORES.load(SeqCst);
    let deadline = Deadline::after(if would_lose { PATIENCE } else { PARTING_PATIENCE });
    while !is_safe() {
        match deadline.has_passed() {
            false => Deadline::after(POLL).sleep(),
            true if would_lose => fatal(format_args!(
                "a rank ended while another of its threads stayed in a critical section, with which the others' writes would be \
                 discarded; let that thread unlock first"
            )),
            true => {
                return warn(format_args!(
                    "a rank ended while another of its threads stayed in a critical section. What any of them has written to that \
                     section's pages is discarded with it"
                ));
            }
        }
    }
}

/// For a thread that is ending the rank well: lets the open sections end, and no other begin or go on.
pub(super) fn close() {
    let Some(me) = enrol() else { return };
    CLOSER.store(me, SeqCst);
    await_open_sections();
    // Once part of a section has been saved, the rest can no longer be discarded. A call that is under way may be saving it.
    let has_stopped_all = || {
        with_driver(|it| {
            let worker = it.worker();
            let may_cut = it.is_in_call() && !worker.may_await_another() && worker.held().next().is_some();
            let is_whole = worker.cut_sections().next().is_none() && !may_cut;
            is_whole.then(|| ENDER.store(me, SeqCst)).is_some()
        })
    };
    let deadline = Deadline::after(PATIENCE);
    while !holds_any(me) && !has_stopped_all() && !deadline.has_passed() {
        Deadline::after(POLL).sleep();
    }
    keep_for_good();
}

/// Never returns to a thread that would open a new section after that. One that a holder may be waiting for is let through.
fn stay_out_if_closed(me: u32) {
    while ![0, me].contains(&CLOSER.load(SeqCst)) && !holds_any(me) && !is_another_threads_turn() {
        Deadline::after(PATIENCE).sleep();
    }
}

fn with_turn(me: u32, deadline: Option<Deadline>, work: impl FnOnce() -> Outcome) -> Outcome {
    let needed = NEEDS_TURN.replace(true);
    let outcome = take(me, deadline).and_then(|()| work());
    NEEDS_TURN.set(needed);
    give_up_if_idle(me);
    outcome
}

/// Makes a call that may wait, once no other thread holds a lock. Until then `meanwhile` is asked for another outcome.
fn once_alone<T>(me: u32, make: impl Fn() -> T, meanwhile: impl Fn() -> Option<T>) -> T {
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
    holders(|it| it.put_off.push(me));
    let mut complaint = Complaint::default();
    let outcome = loop {
        if let Some(outcome) = if_alone().or_else(&meanwhile) {
            break outcome;
        }
        complaint.due();
        Deadline::after(POLL).sleep();
    };
    holders(|it| remove(&mut it.put_off, |&it| it == me));
    outcome
}

/// Makes a call that takes a lock or soon gives up, unless another thread is in one that may wait. If one has been put off,
/// a thread that holds nothing must have the turn.
///
/// Beside other threads, no handler runs meanwhile. It could wait for the turn of one who waits for this call to end. Or it could
/// adjourn the call, and another thread take the same lock before that asks again.
fn enter(me: u32, lock: LockId, make: impl FnOnce() -> Outcome) -> Option<Outcome> {
    let may_enter = |it: &Holders| {
        it.waiting.iter().all(|&it| it == me)
            && (it.put_off.is_empty() || it.has(me) || TURN.load(SeqCst) == me)
    };
    let attempt = || {
        holders(|it| may_enter(it).then(|| it.entering.push(me)))?;
        let outcome = make().inspect(|_| note_lock(me, lock));
        holders(|it| remove(&mut it.entering, |&it| it == me));
        Some(outcome)
    };
    if census::may_be_several() { holding_handlers(attempt) } else { attempt() }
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

/// A free lock must be taken even if the deadline comes before the turn, so it is then tried. That may be late, as any try may. The lock
/// of an atomic, whose name is odd, has a deadline only so that its thread can look at the others.
fn lock_in_turn(me: u32, lock: LockId, deadline: Option<Deadline>, make: Maker) -> Outcome {
    let mut has_asked = false;
    let outcome = with_turn(me, deadline, || {
        has_asked = true;
        await_lock(me, lock, deadline, make)
    });
    if has_asked || !lock.0.0.is_multiple_of(2) {
        return outcome;
    }
    make_in_turn(me, Call::TryLock(lock), None, make).or(outcome)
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
    once_alone(me, || make(Call::Lock(lock), deadline).inspect(|_| note_lock(me, lock)), slice)
}

/// Joins a condition variable's queue, and sleeps there whenever no other thread has a call to make.
fn wait_in_steps(
    me: u32,
    cond: CondId,
    lock: LockId,
    publishes: bool,
    mut deadline: Option<Deadline>,
    make: Maker,
) -> Outcome {
    let (wait, began) = (WaitId(WAITS.fetch_add(1, SeqCst) + 1), Instant::now());
    make(Call::Enqueue { cond, lock, publishes, wait }, None)?;
    note_unlock(me, lock);
    give_up_if_idle(me);
    let outcome = loop {
        match make(Call::Sleep(wait), deadline) {
            Err(Refusal::Busy) => {}
            outcome => break outcome,
        }
        Deadline::after((began.elapsed() / WAIT_PER_ABSENCE).clamp(SHORTEST_ABSENCE, LONGEST_ABSENCE))
            .sleep();
        if holds_handlers() && deferred().next().is_some() || cancellation::is_wanted() {
            deadline = Some(Deadline::after(Duration::ZERO));
        }
    };
    in_turn(Call::Lock(lock), None, make).and(outcome)
}

/// For a thread whose arrival at a barrier is counted: lets the others take locks meanwhile, unless it holds one.
pub(super) fn leave_to_others() {
    let me = NUMBER.get();
    if !holds_any(me) {
        holders(|it| remove(&mut it.waiting, |&it| it == me));
        NEEDS_TURN.set(false);
        give_up_if_idle(me);
    }
}

/// When the user is to be told of a wait for another thread's section.
#[derive(Default)]
struct Complaint(Option<Deadline>);

impl Complaint {
    /// Makes it if it is time, and else gives that time.
    fn due(&mut self) -> Option<Deadline> {
        let due = *self.0.get_or_insert_with(|| Deadline::after(PATIENCE));
        let is_due = due.has_passed();
        if is_due && holders(|it| it.ended.iter().any(|&thread| it.has(thread))) {
            fatal(format_args!(
                "a thread of a rank ended while it held a lock in a region, so no other of that rank's can take any; unlock it first"
            ));
        }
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
    if !is_needed && TURN.load(SeqCst) == thread {
        HAS_OTHERS_STORES.store(false, SeqCst);
    }
    if !is_needed && TURN.compare_exchange(thread, 0, SeqCst, SeqCst).is_ok() && census::are_several() {
        futex::wake(&TURN, futex::Flags::empty(), i32::MAX as u32).expect("the word is mapped");
    }
}
