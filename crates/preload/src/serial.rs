//! Serial sections: one thread at a time runs code under mutexes, whichever they are.
//!
//! That serves a program which writes a word under one mutex and reads it under another. On one machine, whoever sees
//! the word also sees what was stored before it. Here pages travel apart, so the word could come first.
//!
//! `--consistency serial` asks for this from the start. Loads are not followed, so `auto` cannot see such a race. It goes by
//! the way in which work is handed from one mutex to another: a thread holds both, and signals under a third. From
//! then on the sections of publishing mutexes are serial, and a signal makes all three publish.
//!
//! Why it is safe. A thread holds one more lock, the *turn*, whenever it runs in such a section. So any two accesses
//! there are ordered by the turn, whose unlock publishes. A thread gives up the turn before it waits, for us or in the
//! kernel, and when it is found spinning. So the turn closes no cycle of waits.

use crate::base::commons::{Place, Record};
use crate::base::context::in_program;
use crate::base::solitude;
use crate::heap;
use lockclock::runtime;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Outcome, Question};
use lockclock_protocol::job::Consistency;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// The mutexes that a thread holds as it hands work on: the giver's, the taker's and the condition variable's.
const HANDOVER_DEPTH: usize = 3;

// SAFETY: zero is false.
static HAS_HANDED_OVER: Record<bool> = unsafe { Record::at(Place::Turn) };
/// How many mutexes this thread holds. Only the program's thread changes this and the next.
static HELD: AtomicUsize = AtomicUsize::new(0);
static HAS_TURN: AtomicBool = AtomicBool::new(false);

/// The thread has taken a mutex.
pub fn enter(mutex: LockId) {
    if in_program() {
        HELD.store(HELD.load(Relaxed) + 1, Relaxed);
        resume(mutex);
    }
}

/// The thread has a mutex again, after a condition wait.
pub fn resume(mutex: LockId) {
    if in_program() && !HAS_TURN.load(Relaxed) && is_serial(mutex) {
        take_turn(make);
    }
}

/// The thread has given up a mutex.
pub fn leave() {
    if in_program() {
        HELD.store(HELD.load(Relaxed).saturating_sub(1), Relaxed);
        if HELD.load(Relaxed) == 0 && HAS_TURN.load(Relaxed) {
            give_up_turn(make);
        }
    }
}

/// The thread is about to signal a condition variable.
pub fn before_signal() {
    let is_handover = in_program() && HELD.load(Relaxed) >= HANDOVER_DEPTH;
    if is_handover && may_become_serial() && !HAS_TURN.load(Relaxed) && !solitude::is_solitary() {
        if !HAS_HANDED_OVER.glance() {
            make(Call::Ask(Question::Publishing(Place::Turn.lock())));
        }
        take_turn(make);
        HAS_HANDED_OVER.set_under_another_lock(true);
    }
}

/// Makes a call, and lets others have the turn meanwhile if it may wait for them.
pub fn aside(call: Call, make_call: impl FnOnce(Call) -> Outcome) -> Outcome {
    let may_wait = || matches!(call, Call::Lock(_) | Call::TryLock(_) | Call::Wait { .. } | Call::Ask(_));
    if !(HAS_TURN.load(Relaxed) && may_wait() && in_program()) {
        return make_call(call);
    }
    give_up_turn(make);
    let outcome = make_call(call);
    take_turn(make);
    outcome
}

/// Whether the thread could be keeping others from their sections, and can [rest](resting).
pub fn holds_others_up() -> bool {
    HAS_TURN.load(Relaxed)
        && !runtime::in_handler()
        && runtime::inspect(|worker| worker.holds(Place::Turn.lock()))
}

/// Lets others have the turn during a wait that is not ours. The thread may be in the middle of using a stream, which
/// must then not be flushed.
pub fn resting<T>(wait: impl FnOnce() -> T) -> T {
    let make_quietly = |call| {
        heap::before(&call);
        runtime::call(call).expect("the turn is taken and given up alternately");
    };
    give_up_turn(make_quietly);
    let result = wait();
    take_turn(make_quietly);
    result
}

/// The turn saves a section in pieces, which a job that outlives its workers must never do.
fn may_become_serial() -> bool {
    runtime::welcome().job.consistency == Consistency::Auto && !runtime::welcome().outlives_workers
}

fn is_serial(mutex: LockId) -> bool {
    let publishes = || runtime::inspect(move |worker| worker.holds_publishing(mutex));
    runtime::welcome().job.consistency == Consistency::Serial
        || may_become_serial() && publishes() && HAS_HANDED_OVER.glance()
}

/// A signal handler that locked a mutex during a wait has taken it already.
fn take_turn(make: impl Fn(Call)) {
    if !HAS_TURN.load(Relaxed) {
        make(Call::Lock(Place::Turn.lock()));
        HAS_TURN.store(true, Relaxed);
    }
}

fn give_up_turn(make: impl Fn(Call)) {
    HAS_TURN.store(false, Relaxed);
    make(Call::UnlockOwn(Place::Turn.lock()));
}

fn make(call: Call) {
    crate::synchronisation::synchronise(call).expect("the turn is taken and given up alternately");
}
