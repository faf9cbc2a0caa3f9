//! The worker's runtime: drives [`Worker`] with real faults and a real line to the node.
//!
//! Programs do not need this module. It is what the rest of this crate and `liblockclock.so` are made of.
//!
//! Three things can enter the runtime: the program's calls, its faults, and a service thread that answers
//! the node while the program computes. They take turns at one lock, and none holds it while asleep.
//! Whoever holds it is on a private stack and touches no absent page, and the program's signals wait.
//!
//! The first call `join`s the job, which installs the handlers of `fault`s and of `exit`; those make calls in turn.

mod driver;
mod exit;
mod fatal;
mod fault;
mod holes;
mod inside;
mod join;
pub(crate) mod mask;
mod memory;
mod service;
pub(crate) mod signals;
mod site;
mod space;

pub use exit::{at_exit, leave};
pub use fatal::{at_once, fatal, warn};
pub use fault::explain_faults;
pub use inside::{inside, privately};
pub use join::{joined, welcome};
pub use lockclock_sys::futex::Deadline;
pub use signals::{action_of, adopt_thread};
pub use site::called_from;
pub use space::{is_shared, overlaps_shared};

use driver::{Driver, Progress, Turn};
use join::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Answer, Call, Outcome, Question, Refusal};
use lockclock_protocol::worker::Worker;
use lockclock_sys::stack;
use std::cell::Cell;
use std::hint::black_box;
use std::ops::Range;
use std::time::Duration;

/// The least time that a timed lock allows for learning whether its mutex is free.
const REACH_TIME: Duration = Duration::from_secs(1);

thread_local! {
    /// Whether this thread has the driver, and so could not serve a fault of its own.
    static DRIVING: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread could serve a fault now. If not, it is running code that uses no shared memory.
pub fn may_fault() -> bool {
    !DRIVING.get()
}

/// Makes a call, and sleeps until it is done. Keeps `errno`.
pub fn call(call: Call) -> Outcome {
    call_until(call, None)
}

/// Like [`call`], for a [`Call::Lock`] or a [`Call::Wait`] that is to give up at `deadline`.
pub fn call_until(call: Call, deadline: Option<Deadline>) -> Outcome {
    on_private_stack(move || {
        let size = match call {
            Call::Ask(Question::Region { bytes, .. } | Question::Scratch { bytes, .. }) => bytes,
            _ => 0,
        };
        let outcome = match (call, deadline) {
            (Call::Lock(lock), Some(deadline)) if deadline.left() < REACH_TIME => lock_soon(lock, deadline),
            (call, _) => see_through(Turn::Waiting(call, deadline)),
        };
        if let Ok(Answer::Address(start)) = outcome {
            fault::note_dealt(Address(start.0 + size));
        }
        outcome
    })
}

/// A free mutex must be taken however near the deadline is, though that may take a few messages.
fn lock_soon(lock: LockId, deadline: Deadline) -> Outcome {
    match see_through(Turn::Waiting(Call::TryLock(lock), Some(Deadline::after(REACH_TIME)))) {
        Err(Refusal::Busy) => see_through(Turn::Waiting(Call::Lock(lock), Some(deadline))),
        outcome => outcome,
    }
}

fn see_through(mut turn: Turn) -> Outcome {
    loop {
        match with_driver(|driver| driver.advance(&mut turn)) {
            Progress::Done(outcome) => return outcome,
            Progress::Sleep(ticket, deadline) => ticket.wait(deadline),
        }
    }
}

/// Looks at the page logic. `look` runs [`inside`], so it must own what it uses: make it a `move` closure.
pub fn inspect<T>(look: impl FnOnce(&Worker) -> T) -> T {
    on_private_stack(move || with_driver(move |driver| look(driver.worker())))
}

/// Adds whole pages to the shared address space, in place of what is mapped there. They start absent.
///
/// # Safety
/// What the range held is lost, and the caller must not be running on it.
pub unsafe fn share(range: Range<usize>) {
    assert!(range.start.is_multiple_of(PAGE_SIZE) && range.end.is_multiple_of(PAGE_SIZE));
    on_private_stack(move || {
        // SAFETY: the caller's promise.
        if let Err(error) = with_driver(|driver| unsafe { driver.memory().share(&range) }) {
            fatal(format_args!("cannot share the memory at {range:#x?}: {error}"));
        }
    });
}

/// Counts a range as shared ahead of its [`share`]: locks there are the job's, and its pages stay as they are.
pub fn claim(range: Range<usize>) {
    with_driver(|_| space::add(&range));
}

/// Has these bytes stay this worker's own, though the pages around them are about to be shared.
///
/// # Safety
/// They must be readable.
pub unsafe fn keep_private(ranges: &[Range<usize>]) {
    // SAFETY: the caller's promise.
    with_driver(|driver| ranges.iter().for_each(|range| unsafe { driver.memory().holes.add(range) }));
}

/// Runs `work` on a stack that is not shared: the caller's own, if that will do.
pub fn on_private_stack<T>(work: impl FnOnce() -> T) -> T {
    if !is_shared(stack::pointer()) {
        return work();
    }
    // SAFETY: only the one user thread can have a shared stack, and it is on that stack, not on ours.
    // Panics abort wherever stacks are shared.
    // The two black boxes keep the compiler from using the closure and its result where they lie.
    unsafe { runtime().stack.run(|| black_box(black_box(work)())) }
}

/// The address of something that must lie in shared memory, since that is its name in the job.
pub(crate) fn address_of<T>(object: &T) -> Address {
    let address = std::ptr::from_ref(object).addr();
    assert!(is_shared(address), "a {} works only in a region", std::any::type_name::<T>());
    Address(address as u64)
}

fn with_driver<T>(work: impl FnOnce(&mut Driver) -> T) -> T {
    let driver = &runtime().driver;
    privately(|| {
        DRIVING.set(true);
        let result = work(&mut driver.lock().expect("a panic in the runtime aborts"));
        DRIVING.set(false);
        result
    })
}
