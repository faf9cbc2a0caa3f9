//! Standing still for a checkpoint.
//!
//! A pause begins between calls, or where the program's one call is about to look for its answer. No ticket for a sleep
//! is held there, so nothing refers to the line or to the image, and both can be replaced.
//!
//! None of the program's handlers runs within a pause. One that jumped out would leave it unfinished, and one that used shared memory
//! could not adjourn the call beneath it. So the thread's signals are blocked around all of [`during`].

use super::inside::{BENEATH_HANDLER, inside, serve_interrupts};
use super::notes::note;
use super::state::{on_private_stack, runtime, with_driver};
use super::{alarm, exempt};
use lockclock_sys::channel::Note;
use lockclock_sys::futex::Deadline;
use lockclock_sys::warden::{Standing, Tally};
use std::cell::Cell;
use std::os::fd::RawFd;
use std::sync::atomic::{Ordering::SeqCst, compiler_fence};
use std::sync::{OnceLock, RwLock};
use std::time::Duration;

/// The longest that a call which must first get further sleeps, since a seat does not wake the line.
const SETTLING_PACE: Duration = Duration::from_millis(1);

static ON_PAUSE: OnceLock<fn()> = OnceLock::new();
/// Locked for writing during a pause.
static PAUSED: RwLock<()> = RwLock::new(());

thread_local! {
    static IS_WANTED: Cell<bool> = const { Cell::new(false) };
    /// The calls that this thread is in, and two for each thing that a pause must not cut in two.
    static DEPTH: Cell<u32> = const { Cell::new(0) };
    /// What that was when the innermost handler began which has not returned.
    static AT_HANDLER: Cell<u32> = const { Cell::new(0) };
}

/// Has `pause` called on a private stack by the thread that was asked to. It must block the program's signals, and then call [`during`].
pub fn on_pause(pause: fn()) {
    ON_PAUSE.get_or_init(|| pause);
}

/// For a signal's handler: pauses now, or at the thread's next chance within a call. Ask again if there is none.
pub fn request() {
    IS_WANTED.set(true);
    if !is_busy() {
        take();
    } else {
        runtime().news().wake();
    }
}

/// Takes a pause that was asked for while the thread was busy. One that goes from RPC to RPC makes no call, and would
/// hardly ever be found in between.
pub fn catch_up() {
    if IS_WANTED.get() && !is_busy() {
        on_private_stack(take);
    }
}

/// Whether the calling thread is in the middle of something of the runtime's.
pub fn is_busy() -> bool {
    DEPTH.get() > 0 || inside()
}

/// The same, but for the calls that its handlers have interrupted, and can finish or adjourn.
pub(super) fn is_at_work() -> bool {
    DEPTH.get() > BENEATH_HANDLER.get() || inside()
}

/// Runs a handler. If it has interrupted a call and nothing else of the runtime's, it is not [at work](is_at_work), and is told so.
pub(super) fn over_call(handler: impl FnOnce(bool)) {
    let beneath = BENEATH_HANDLER.get();
    let is_over_call = DEPTH.get() == beneath + 1;
    BENEATH_HANDLER.set(beneath + u32::from(is_over_call));
    compiler_fence(SeqCst);
    handler(is_over_call);
    compiler_fence(SeqCst);
    BENEATH_HANDLER.set(beneath);
}

/// Runs any of the program's handlers, which may jump out of all that it has interrupted.
pub(super) fn noting_depth(handler: impl FnOnce()) {
    let outer = AT_HANDLER.replace(DEPTH.get());
    handler();
    AT_HANDLER.set(outer);
}

/// Whether the thread has begun something of the runtime's since that handler began.
pub(super) fn has_gone_deeper() -> bool {
    DEPTH.get() > AT_HANDLER.get() || inside()
}

/// Whether that handler had interrupted anything of the runtime's.
pub(super) fn was_interrupted() -> bool {
    AT_HANDLER.get() > 0
}

/// Forgets what it had interrupted, to which the thread will never return.
pub(super) fn forget_interrupted() {
    DEPTH.set(DEPTH.get().saturating_sub(AT_HANDLER.take()));
    BENEATH_HANDLER.set(0);
}

/// Runs `work` with no pause in it.
pub fn forbidden<T>(work: impl FnOnce() -> T) -> T {
    within(2, work)
}

/// The same for any thread of a rank. `None` if the first has paused: that waits for the others to be no longer busy, so they must not
/// wait for it here.
pub(super) fn forbidden_to_all<T>(work: impl FnOnce() -> T) -> Option<T> {
    forbidden(|| PAUSED.try_read().ok().map(|_unpaused| work()))
}

pub(super) fn within<T>(depth: u32, work: impl FnOnce() -> T) -> T {
    DEPTH.set(DEPTH.get() + depth);
    compiler_fence(SeqCst);
    let result = work();
    compiler_fence(SeqCst);
    DEPTH.set(DEPTH.get().saturating_sub(depth));
    serve_interrupts();
    result
}

pub(super) fn take_chance() {
    if IS_WANTED.get() && DEPTH.get() == 1 {
        take();
    }
}

fn take() {
    ON_PAUSE.get().inspect(|pause| pause());
}

/// Runs `stand_still` as the pause that was asked for, unless a signal's handler has taken that meanwhile.
pub fn during(stand_still: impl FnOnce()) {
    forbidden(|| {
        if IS_WANTED.get() {
            let _paused = PAUSED.write().expect("never poisoned");
            note(Note::Paused(true));
            alarm::without(|| exempt::during(stand_still));
            note(Note::Paused(false));
            IS_WANTED.set(false);
        }
    });
}

/// Takes the call in progress to its end, or to where it only waits for another worker. Before each wait it tells `is_settling`
/// whether it will get there although the others stand still.
pub fn settle(is_settling: &mut impl FnMut(bool)) -> Standing {
    loop {
        let ticket = runtime().news().ticket();
        if let Some(standing) = with_driver(|driver| driver.standing()) {
            return standing;
        }
        is_settling(!with_driver(|driver| driver.worker().may_await_another()));
        ticket.wait(Some(Deadline::after(SETTLING_PACE)));
    }
}

/// What the worker has done, for when it leaves.
pub fn tally() -> Tally {
    on_private_stack(|| with_driver(|driver| driver.last_tally()))
}

/// The descriptor by which the node is woken.
pub fn bell() -> RawFd {
    with_driver(|driver| driver.bell())
}
