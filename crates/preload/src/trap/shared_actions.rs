//! Signals' actions need no synchronisation, so the ones that count are in `main`'s process.
//!
//! Another thread asks for one once, and then *knows* it. Whoever changes the handler has those that know it forget, before it goes on.

use crate::base::commons;
use crate::base::context::{MAIN, ProcessWide, in_program, is_child, me};
use crate::base::dispositions::Disposition;
use crate::base::signal_set::{SIGNALS, Signals};
use crate::{remote, synchronisation};
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// The signals whose actions this thread knows.
static KNOWN: AtomicU64 = AtomicU64::new(0);
/// In `main`'s process: who knows which.
static KNOWERS: ProcessWide<BTreeSet<(c_int, WorkerId)>> = ProcessWide::new(BTreeSet::new());
/// How often this thread has asked. Most ask a few times, and are not worth an RPC at another's change.
static QUESTIONS: AtomicU64 = AtomicU64::new(0);
const FEW_QUESTIONS: u64 = 64;

/// Whether this is another thread than `main`, whose process has the action that counts for this signal.
fn defers_to_main(signal: c_int) -> bool {
    // The kernel sends these to the thread that has caused them, and libraries change their handlers around every call.
    const OWN: [c_int; 11] = {
        use libc::*;
        [SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS, SIGABRT, SIGPIPE, SIGXFSZ, SIGCHLD, SIGPROF]
    };
    in_program() && !is_child() && me() != MAIN && SIGNALS.contains(&signal) && !OWN.contains(&signal)
}

/// To be called before this thread is given a signal's action, which it may put back later.
///
/// A handler that installs itself again could not afford the RPC.
pub fn adopt_mains(signal: c_int) {
    if !defers_to_main(signal) || runtime::in_handler() || Signals(KNOWN.load(SeqCst)).has(signal) {
        return;
    }
    let answer = |(signal, knower): (c_int, Option<WorkerId>)| {
        KNOWERS.with(|all| all.extend(knower.map(|it| (signal, it))));
        Disposition::of(signal)
    };
    let knower = (QUESTIONS.fetch_add(1, SeqCst) >= FEW_QUESTIONS).then(me);
    // The word to forget it may overtake the answer.
    KNOWN.fetch_or(Signals(0).with(signal).0, SeqCst);
    remote::try_ask(MAIN, answer, (signal, knower)).into_iter().for_each(Disposition::adopt);
    // Such an action changes when its signal comes.
    if knower.is_none() || runtime::action_of(signal).sa_flags & libc::SA_RESETHAND != 0 {
        forget(signal);
    }
}

fn forget(signal: c_int) {
    KNOWN.fetch_and(Signals(!0).without(signal).0, SeqCst);
}

fn take_knowers(signal: c_int) -> Vec<WorkerId> {
    KNOWERS.with(|all| all.extract_if(.., |it| it.0 == signal).map(|it| it.1).collect())
}

/// To be told when this thread has changed a signal's handler. One from outside goes to `main`, which may not synchronise before it comes.
pub fn tell_of_handler(signal: c_int) {
    // A handler may be unable to find other threads. They then follow when they next synchronise.
    let can_tell = !runtime::in_handler();
    let knowers = if defers_to_main(signal) {
        forget(signal);
        if runtime::action_of(signal).sa_sigaction > libc::SIG_IGN && commons::may_publish() {
            synchronisation::publish_in_passing();
        }
        let adopt = |(disposition, can_tell): (Disposition, bool)| {
            disposition.adopt();
            runtime::handlers::expect_news();
            can_tell.then(|| take_knowers(disposition.signal()))
        };
        // If `main` is gone, so is the job.
        remote::try_ask(MAIN, adopt, (Disposition::of(signal), can_tell)).flatten()
    } else {
        (in_program() && !is_child() && me() == MAIN && can_tell).then(|| take_knowers(signal))
    };
    knowers.iter().flatten().for_each(|&knower| _ = remote::try_ask(knower, forget, signal));
    runtime::privately(|| drop(knowers));
}
