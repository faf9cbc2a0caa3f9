//! `--consistency serial`: one thread at a time runs code under mutexes, whichever they are.
//!
//! That serves a program which writes a word under one mutex and reads it under another. On one machine, whoever sees
//! the word also sees what was stored before it. Here pages travel apart, so the word could come first.
//!
//! Why it is safe. A thread holds one more lock, the *turn*, whenever it runs with a mutex held. So any two accesses
//! under mutexes are ordered by the turn, whose unlock publishes. A thread gives up the turn before it waits for anything
//! else of ours, so the turn closes no cycle of waits.

use super::commons::Place;
use super::{Solo, in_program, solitude};
use lockclock::runtime;
use lockclock_protocol::call::{Call, Outcome};
use lockclock_protocol::job::Consistency;

/// How many mutexes this thread holds.
static HELD: Solo<usize> = Solo::new(0);

fn applies() -> bool {
    in_program() && runtime::welcome().job.consistency == Consistency::Serial
}

/// The thread has taken a mutex.
pub fn enter() {
    if applies() && HELD.with(|held| std::mem::replace(held, *held + 1)) == 0 {
        make(Call::Lock(Place::Turn.lock()));
    }
}

/// The thread has given up a mutex.
pub fn leave() {
    if applies() && HELD.with(|held| std::mem::replace(held, held.saturating_sub(1))) == 1 {
        make(Call::UnlockOwn(Place::Turn.lock()));
    }
}

/// Makes a call, and lets others have the turn meanwhile if it may wait for them.
pub fn aside(call: Call, make_call: impl FnOnce(Call) -> Outcome) -> Outcome {
    let turn = Place::Turn.lock();
    let may_wait = || matches!(call, Call::Lock(_) | Call::TryLock(_) | Call::Wait { .. } | Call::Ask(_));
    if !(applies() && may_wait() && solitude::holds(turn)) {
        return make_call(call);
    }
    make(Call::UnlockOwn(turn));
    let outcome = make_call(call);
    make(Call::Lock(turn));
    outcome
}

fn make(call: Call) {
    crate::synchronise(call).expect("the turn is taken and given up alternately");
}
