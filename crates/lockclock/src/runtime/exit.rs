//! A worker's end. A rank that exits with status 0 leaves the job in good order; any other end is a death.

use super::fatal::{at_once, fatal};
use super::inside::inside;
use super::state::{joined, on_private_stack, runtime, with_driver};
use super::{barred, calls, handlers, interrupts, signals, turns};
use crate::next;
use libc::{c_int, c_void};
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::Mode;
use lockclock_protocol::worker::Stance;
use lockclock_sys::futex::Deadline;
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// How often a call that is being given up is looked at.
const GIVING_UP_PACE: Duration = Duration::from_millis(1);

static ON_END: OnceLock<fn(i32, bool)> = OnceLock::new();
static FAREWELL: OnceLock<fn(i32)> = OnceLock::new();
static AT_BARRIER: OnceLock<[fn(); 2]> = OnceLock::new();

thread_local! {
    /// Whether this thread of a rank has only the system call left to make, for which the runtime stands in too.
    static HAS_PARTED: Cell<bool> = const { Cell::new(false) };
}

/// Has `farewell` called with the exit status when a rank exits, instead of leaving.
///
/// By then the program's own exit handlers and destructors have run, and its output is flushed. A rank that exits at a barrier
/// cannot leave, and calls `end_pauses`. It then calls `sign_off`, unless a checkpoint without it would lack a lock of its.
pub fn at_exit(farewell: fn(i32), end_pauses: fn(), sign_off: fn()) {
    AT_BARRIER.get_or_init(|| [end_pauses, sign_off]);
    FAREWELL.get_or_init(|| farewell);
}

pub(super) fn leave(value: u64) {
    barred::bar_open_sections();
    if runtime().welcome.job.mode != Mode::Threads {
        interrupts::serve_no_more();
    }
    calls::make(Call::Ask(Question::Leave { value }), None).expect("leaving is never refused");
}

/// Has `end` do all that must precede the process's exit, instead of what a rank does. It is given the status, and
/// whether `exit` has run the last destructor. It may be called again, and from a signal's handler in the middle of a call.
pub fn on_end(end: fn(i32, bool)) {
    ON_END.get_or_init(|| end);
}

/// Whether the program has a call in progress, which a signal's handler has interrupted.
pub fn is_in_call() -> bool {
    on_private_stack(|| with_driver(|driver| driver.is_in_call() || driver.has_set_aside()))
}

/// Ends such a call, for a handler that will never return to it. False for a barrier, which cannot be left.
pub fn give_up_call() -> bool {
    on_private_stack(|| {
        loop {
            let ticket = runtime().news().ticket();
            match with_driver(|driver| driver.give_up()) {
                Some(is_over) => return is_over,
                None => ticket.wait(Some(Deadline::after(GIVING_UP_PACE))),
            }
        }
    })
}

/// The program's handlers and every library's destructors may still use shared memory, write results or crash. So the worker
/// must not leave before them. The loader runs all destructors from one exit handler, and a handler that is registered
/// meanwhile runs after that.
#[used]
#[unsafe(link_section = ".fini_array")]
static DESTRUCTOR: extern "C" fn() = {
    unsafe extern "C" {
        /// Flushes as `exit` is about to. `fflush` would wait for a stream that another thread is blocked in reading.
        safe fn fcloseall() -> c_int;
    }
    extern "C" fn after_destructors(status: c_int, _: *mut c_void) {
        match ON_END.get() {
            _ if !is_worker() => {}
            Some(end) => end(status & 0xFF, true),
            None => {
                fcloseall();
                part(status);
            }
        }
    }
    extern "C" fn register() {
        let on_exit = next!(fn on_exit(extern "C" fn(c_int, *mut c_void), *mut c_void) -> c_int);
        // SAFETY: the handler ignores its argument, and this file is never unloaded.
        let refusal = unsafe { on_exit(after_destructors, std::ptr::null_mut()) };
        assert_eq!(refusal, 0, "`exit` has freed a place");
    }
    register
};

/// The first handler of `quick_exit` to be registered is the last to run.
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = {
    extern "C" fn last_handler(_: *mut c_void, status: c_int) {
        if status & 0xFF == 0 {
            hand_in();
            if is_worker()
                && (ON_END.get().is_none() && is_in_call()
                    || barred::is_due()
                    || turns::unentered_section().is_some())
            {
                part(status);
            }
        }
    }
    extern "C" fn register() {
        let at_quick_exit = next!(fn __cxa_at_quick_exit(extern "C" fn(*mut c_void, c_int), usize) -> c_int);
        // SAFETY: as above.
        assert_eq!(unsafe { at_quick_exit(last_handler, 0) }, 0, "libc has room for its first handlers");
    }
    register
};

/// Whether the caller is the worker's program, and not the runtime or a child.
pub(super) fn is_worker() -> bool {
    joined() && !inside() && rustix::process::getpid().as_raw_pid() == runtime().process.load(Relaxed)
}

/// For a rank that may be about to end without leaving. Its node will publish what is in the image then, but its
/// latest unlocked writes may be in private copies.
pub fn hand_in() {
    if is_worker() && ON_END.get().is_none() {
        with_driver(|driver| driver.show_handing_in());
        turns::await_open_sections();
    }
    if is_worker() && ON_END.get().is_none() && FAREWELL.get().is_none() && !is_in_call() {
        calls::make(Call::PublishAroundSections, None).expect("a publication is never refused");
        with_driver(|driver| driver.show_parting());
    }
}

/// The same before `exec`. That may fail, so no lock can be [barred] beforehand, and afterwards nobody is left to do it.
pub(crate) fn before_exec() {
    hand_in();
    if is_worker() && ON_END.get().is_none() && is_in_call() && handlers::may_call() {
        handlers::pass_on();
    }
    if is_worker() && ON_END.get().is_none() && barred::is_due() {
        fatal(format_args!(
            "a rank called exec while it held a lock, and part of its section had been saved; unlock before the exec"
        ));
    }
    if is_worker() && turns::unentered_section().is_some() && with_driver(|it| it.has_private_stores()) {
        fatal(format_args!(
            "a signal's handler wrote to a region and called exec as its rank was granted a mutex, so those writes would be \
             discarded; let the handler set a flag"
        ));
    }
}

/// A barrier cannot be left, but has handed in all earlier writes. Those of a handler since then would be lost, unless it may make a call.
fn part_at_barrier() {
    AT_BARRIER.get().inspect(|[end_pauses, _]| end_pauses());
    let may_sign_off =
        with_driver(|it| it.worker().held().next().is_none() && it.worker().stance() != Stance::Busy);
    if handlers::may_call() && with_driver(|driver| driver.has_private_stores()) {
        handlers::pass_on();
    }
    if with_driver(|driver| driver.worker().held().next().is_none() && driver.has_private_stores()) {
        fatal(format_args!(
            "a rank wrote to a region and exited while it waited at a barrier, so those writes cannot be published; let the \
             handler set a flag, and exit after the barrier"
        ));
    }
    AT_BARRIER.get().filter(|_| may_sign_off).inspect(|[_, sign_off]| sign_off());
    with_driver(|driver| driver.show_parting());
}

/// Ends the call that a signal's handler has interrupted, or that another thread waits in. That thread never returns from it,
/// since it would go on without its lock. False for a barrier.
fn end_waits() -> bool {
    turns::keep_for_good();
    give_up_call()
}

/// What the worker does when its process is about to exit with this status.
pub fn part(status: c_int) {
    if HAS_PARTED.get() {
        return;
    }
    if status & 0xFF == 0 && is_worker() && ON_END.get().is_none() {
        with_driver(|driver| driver.show_handing_in());
        // The rest of a section that is discarded would count as unlocked writes, and so would a handler's stores in it.
        turns::close();
        signals::handle_no_more();
    }
    match (ON_END.get(), FAREWELL.get()) {
        _ if !is_worker() => {}
        (Some(end), _) => end(status & 0xFF, false),
        _ if is_in_call() && status & 0xFF != 0 => {}
        _ if is_in_call() && !end_waits() => part_at_barrier(),
        (_, farewell) if status & 0xFF == 0 => {
            if let Some(lock) = turns::unentered_section() {
                calls::make_from(None, Call::UnlockOwn(lock), None).expect("it is held");
            }
            farewell.map_or_else(|| leave(0), |farewell| farewell(0));
        }
        (_, Some(farewell)) => farewell(status & 0xFF),
        _ => {}
    }
    HAS_PARTED.set(is_worker() && ON_END.get().is_none());
}

#[unsafe(no_mangle)]
extern "C" fn _exit(status: c_int) -> ! {
    part(status);
    at_once(status)
}

#[unsafe(no_mangle)]
extern "C" fn _Exit(status: c_int) -> ! {
    _exit(status)
}
