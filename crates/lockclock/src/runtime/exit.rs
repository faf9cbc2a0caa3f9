//! A worker's end. A rank that exits with status 0 leaves the job in good order; any other end is a death.

use super::calls;
use super::fatal::at_once;
use super::inside::inside;
use super::state::{joined, on_private_stack, runtime, with_driver};
use libc::{c_int, c_void};
use lockclock_protocol::call::{Call, Question};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

/// What `exit` was called with.
static STATUS: AtomicI32 = AtomicI32::new(0);
static FAREWELL: OnceLock<fn(i32)> = OnceLock::new();

/// Has `farewell` called with the exit status when the program exits, instead of leaving as a rank does.
///
/// By then the program's own exit handlers and destructors have run, and its output is flushed.
pub fn at_exit(farewell: fn(i32)) {
    FAREWELL.get_or_init(|| farewell);
}

pub(super) fn leave(value: u64) {
    calls::make(Call::Ask(Question::Leave { value }), None).expect("leaving is never refused");
}

pub(super) fn watch() {
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    extern "C" fn note(status: c_int, _: *mut c_void) {
        STATUS.store(status, Relaxed);
    }
    // SAFETY: the handler ignores its argument.
    unsafe { on_exit(note, std::ptr::null_mut()) };
}

/// An exit handler would run before those that the program registered earlier, which may still use shared
/// memory. The destructor with the lowest priority runs after them all.
#[used]
#[unsafe(link_section = ".fini_array.00000")]
static LAST_DESTRUCTOR: extern "C" fn() = {
    unsafe extern "C" {
        /// Flushes as `exit` is about to. `fflush` would wait for a stream that another thread is blocked in reading.
        safe fn fcloseall() -> c_int;
    }
    extern "C" fn flush_and_part() {
        if joined() {
            fcloseall();
            part(STATUS.load(Relaxed));
        }
    }
    flush_and_part
};

/// What the worker does when its process is about to exit with this status.
pub fn part(status: c_int) {
    if !joined() || inside() || rustix::process::getpid().as_raw_pid() != runtime().process.load(Relaxed) {
        return;
    }
    // A signal handler may exit in the middle of a call that never ends.
    if on_private_stack(|| with_driver(|driver| driver.is_in_call())) {
        return;
    }
    match FAREWELL.get() {
        Some(farewell) => farewell(status & 0xFF),
        None if status & 0xFF == 0 => leave(0),
        None => {}
    }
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
