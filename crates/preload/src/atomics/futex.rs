//! The `futex` system call on a shared word: a condition variable beside the word's lock.
//!
//! A wait compares the word and joins the queue under that lock, and a wake takes it too, so no wake-up is lost.
//! Every caller of `futex` must expect to be woken for nothing, which two things here rely on: a wake that picks among
//! the waiters wakes them all, and no wait lasts longer than [`LONGEST_WAIT`].

use super::with_word;
use crate::base::context::Solo;
use crate::base::patience::deadline;
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall};
use crate::synchronisation::{signal, synchronise_until};
use libc::{c_int, timespec};
use lockclock::runtime::{self, Deadline};
use lockclock_memory::Address;
use lockclock_protocol::CondId;
use lockclock_protocol::call::Call;
use rustix::io::Errno;
use std::time::Duration;

/// Libraries skip the wake if a plain load shows no waiters, and here such a load can be out of date.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// After so many of those in a row, no load of another thread's is out of date any more.
const MOST_VAIN_WAITS: u32 = 20;

/// The word of the last wait, and how many waits in a row on it have ended without a wake.
static VAIN_WAITS: Solo<(usize, u32)> = Solo::new();

/// Makes the call, if its word is shared.
pub fn emulate(call: SystemCall) -> Emulated {
    let [word, operation, value, ..] = call.arguments;
    let (operation, value) = (operation as c_int, value as u32);
    runtime::is_shared(word).then(|| match operation & libc::FUTEX_CMD_MASK {
        _ if !word.is_multiple_of(size_of::<u32>()) => Err(Errno::INVAL),
        libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET => {
            let time = call.words(3).map(|[seconds, part]| timespec { tv_sec: seconds as _, tv_nsec: part as _ });
            wait(word, value, time.map(|time| deadline_of(operation, time)).transpose()?)
        }
        libc::FUTEX_WAKE => wake(word, value > 1),
        libc::FUTEX_WAKE_BITSET | libc::FUTEX_REQUEUE | libc::FUTEX_CMP_REQUEUE => wake(word, true),
        other => stop(format_args!(
            "asked for futex operation {other} on shared memory, where only waits, wakes and requeues work; use a \
             mutex or a condition variable"
        )),
    })
}

/// A plain wait's time is a span, and the other's is a moment.
fn deadline_of(operation: c_int, time: timespec) -> Result<Deadline, Errno> {
    let is_span = operation & libc::FUTEX_CMD_MASK == libc::FUTEX_WAIT;
    let is_realtime = operation & libc::FUTEX_CLOCK_REALTIME != 0;
    // A span is on no clock, and must not be converted as a moment on the program's is.
    match deadline(if is_realtime || is_span { libc::CLOCK_REALTIME } else { libc::CLOCK_MONOTONIC }, time) {
        Some(Deadline::Realtime(span)) if is_span => Ok(Deadline::after(span)),
        moment => moment.ok_or(Errno::INVAL),
    }
}

fn queue_of(word: usize) -> CondId {
    CondId(Address(word as u64))
}

/// The word may be a lock whose holder has died. A wait without a deadline lets the job see that all are blocked, if they are.
fn is_hopeless(word: usize) -> bool {
    VAIN_WAITS.with(|vain| vain.0 == word && vain.1 >= MOST_VAIN_WAITS)
        && runtime::inspect(|worker| worker.has_orphans())
}

fn wait(word: usize, expected: u32, deadline: Option<Deadline>) -> Result<usize, Errno> {
    with_word(word, |lock| {
        // SAFETY: the word is the caller's.
        if unsafe { (word as *const u32).read_volatile() } != expected {
            return Err(Errno::AGAIN);
        }
        let until = deadline.filter(|it| it.left() < LONGEST_WAIT).unwrap_or(Deadline::after(LONGEST_WAIT));
        let wait = Call::Wait { cond: queue_of(word), lock, publishes: false };
        let is_for_good = deadline.is_none() && is_hopeless(word);
        let outcome = synchronise_until(wait, (!is_for_good).then_some(until));
        VAIN_WAITS.with(|vain| {
            *vain = if outcome.is_err() && vain.0 == word { (word, vain.1 + 1) } else { (word, 0) }
        });
        match outcome {
            Err(_) if deadline.is_some_and(Deadline::has_passed) => Err(Errno::TIMEDOUT),
            Err(_) if runtime::deferred().next().is_some() => Err(Errno::INTR),
            _ => Ok(0),
        }
    })
}

/// It does not learn how many woke, and says that none did. Callers that ask, as Rust's `RwLock` does, then wake more.
fn wake(word: usize, all: bool) -> Result<usize, Errno> {
    with_word(word, |_| signal(queue_of(word), all));
    Ok(0)
}
