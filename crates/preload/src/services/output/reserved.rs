//! A thread that synchronises within `flockfile(stdout)` must send its text so far, since whoever hears from it may start a child. It first
//! *reserves* standard output in `main`'s process. Other threads then wait to send theirs, as they would natively for the stream's lock.
//!
//! Why it is safe. No text is kept for a thread that goes on, so none is overtaken or lost.

use crate::base::context::{Flag, MAIN, me};
use crate::base::signals::is_programs_thread;
use crate::base::{halting, stop};
use crate::remote;
use lockclock::runtime::{self, Deadline};
use lockclock_memory::Address;
use lockclock_protocol::call::Call;
use lockclock_protocol::{LockId, WorkerId};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const POLL: Duration = Duration::from_millis(2);
/// After so many polls the two may be waiting for each other, which a plain `write` natively could not.
const MOST_POLLS: u32 = 30_000;
/// The same for a program that is ending, whose last text then goes out all the same.
const LAST_POLLS: u32 = 1_000;

/// In `main`'s process.
static HOLDER: Mutex<Option<WorkerId>> = Mutex::new(None);
static IS_HOLDER: Flag = Flag::new();
/// The address of the lock that this thread's latest call has asked for, or 0.
static WANTED: AtomicU64 = AtomicU64::new(0);

/// To be told of each call by which the program synchronises.
pub(super) fn note_call(call: &Call) {
    WANTED.store(if let Call::Lock(LockId(Address(lock))) = *call { lock } else { 0 }, Relaxed);
}

fn with_holder<R>(work: impl FnOnce(&mut Option<WorkerId>) -> R) -> R {
    runtime::pause::forbidden(|| work(&mut HOLDER.lock().expect("never poisoned")))
}

pub(super) fn is_own() -> bool {
    IS_HOLDER.get()
}

/// Reserves it, or gives it up. The thread must have the job's lock of `stdout`.
pub(super) fn set(is_own: bool) {
    if IS_HOLDER.replace(is_own) != is_own {
        remote::try_ask(MAIN, |new: Option<WorkerId>| with_holder(|holder| *holder = new), is_own.then(me));
    }
}

/// The threads whose reservations do not concern a sender: itself, and one that is gone.
pub(super) type Pass = [WorkerId; 2];

/// In `main`'s process: runs `print`, or gives the thread that it must wait for.
pub(super) fn unless_barred<R>(pass: Pass, print: impl FnOnce() -> R) -> Result<R, WorkerId> {
    with_holder(|holder| holder.filter(|it| !pass.contains(it)).map_or_else(|| Ok(print()), Err))
}

/// Makes such an `attempt` until it is not barred.
pub(super) fn in_turn<R>(attempt: impl Fn(Pass) -> Result<R, WorkerId>) -> R {
    let (mut pass, mut polls) = ([me(); 2], 0);
    loop {
        let holder = match attempt(pass) {
            Ok(result) => return result,
            Err(holder) => holder,
        };
        polls += 1;
        let is_ending = halting::IS_WANTED.get() || halting::IS_HALTED.get();
        let wanted = remote::try_ask(holder, |()| WANTED.load(Relaxed), ());
        let holds =
            |lock| is_programs_thread() && runtime::inspect(move |it| it.holds(LockId(Address(lock))));
        if is_ending && polls > LAST_POLLS || wanted.is_none() {
            pass[1] = holder;
        } else if polls > MOST_POLLS || !is_ending && wanted.is_some_and(holds) {
            let deed = if polls > MOST_POLLS { "has taken a minute" } else { "waits for its mutex" };
            stop(format_args!(
                "cannot print, since {} has stdout locked with flockfile, and {deed}; print under a mutex instead",
                runtime::welcome().job.name_of(holder)
            ));
        }
        Deadline::after(POLL).sleep();
    }
}
