//! The program's end. Any thread may call `exit`, so the program's exit handlers are kept for all to run.
//!
//! The job ends when that thread's process does. Every other worker is then told, and flushes its output.

use super::lifecycle;
use crate::base::commons::{List, Place, Record};
use crate::base::context::in_program;
use crate::base::interposers::interposers;
use crate::base::layout::{self, Arena};
use crate::base::{arenas, stop, trampolines};
use crate::services::{mappings, output, streams};
use crate::trap::series;
use crate::{fortran, libraries};
use libc::{c_int, c_void};
use lockclock::{next, runtime};
use lockclock_sys::process::JOB_ENDED;

/// The most exit handlers, destructors of C++'s globals included, that can wait to be run.
const MAX_HANDLERS: usize = 1 << 24;

type Destructor = unsafe extern "C" fn(*mut c_void);
type StatusHandler = unsafe extern "C" fn(c_int, *mut c_void);

#[derive(Clone, Copy)]
enum Handler {
    Plain(Destructor, *mut c_void),
    WithStatus(StatusHandler, *mut c_void),
}

// SAFETY: zeroes are an empty list.
static HANDLERS: Record<List<Handler, MAX_HANDLERS>> = unsafe { Record::at(Place::ExitHandlers) };

pub fn start() {
    extern "C" fn flush_and_end(_: c_int) {
        lifecycle::disown_thread();
        output::flush_all();
        fortran::flush_units();
        runtime::at_once(0);
    }
    runtime::at_exit(|_| {
        streams::send_held_back();
        series::end();
        mappings::transfers::before_exit();
        output::flush_own();
    });
    runtime::on_real_fault(serve_fault);
    // SAFETY: neither handler takes a pointer.
    unsafe {
        next!(fn on_exit(StatusHandler, *mut c_void) -> c_int)(run_handlers, std::ptr::null_mut());
        libc::signal(JOB_ENDED, flush_and_end as extern "C" fn(c_int) as usize);
    }
}

/// Whether a fault outside shared memory has been served, so that the program can go on.
fn serve_fault(address: usize, context: &mut libc::ucontext_t) -> bool {
    let is_served = libraries::reach(address)
        || in_program()
            && (trampolines::follow(address, context)
                || streams::build_at(address)
                || crate::openmp::borrow_leaders(address));
    if !is_served {
        explain_fault(address);
    }
    is_served
}

/// Stops the job if a fault came of using something that is not shared. Any other is left to be a crash.
fn explain_fault(address: usize) {
    if !in_program() {
        return;
    }
    match layout::arena_use(address) {
        Some(Arena::Libc) => stop(format_args!(
            "used something that the C library made for another thread, at {address:#x}. A regex_t, a FILE of \
             wide characters and one of fmemopen or fopencookie work only in the thread that made them"
        )),
        Some(Arena::Stack) if !arenas::own().stack_area().contains(&address) => stop(format_args!(
            "used another thread's stack or thread-local data, at {address:#x}. A stack is shared only with its \
             thread's descendants; put the data in the heap"
        )),
        Some(Arena::Stack) => crate::openmp::explain_overflow(),
        None if runtime::is_shared(address) && in_program() => stop(format_args!(
            "jumped to {address:#x}, in memory that threads share, where no code can run. If that is code which a just-in-time \
             compiler has made, compile it ahead of time into a library"
        )),
        None if layout::ATTACHMENTS.contains(&address) => stop(format_args!(
            "used another thread's named semaphore, System V segment, device or executable mapping at {address:#x}, or \
             its thread-local data in a library that was loaded with dlopen. Those exist in one process only; use \
             sem_init, and malloc or mmap, or link the program with that library"
        )),
        _ => {}
    }
}

unsafe extern "C" fn run_handlers(status: c_int, _: *mut c_void) {
    if !in_program() {
        return;
    }
    // The loader runs the destructors of those libraries that it knows.
    libraries::load_all();
    while let Some(handler) = HANDLERS.with(List::pop) {
        // SAFETY: the program gave the function with this argument.
        unsafe {
            match handler {
                Handler::Plain(destructor, argument) => destructor(argument),
                Handler::WithStatus(handler, argument) => handler(status, argument),
            }
        }
    }
    output::flush_streams();
}

/// Adds a handler that any thread can run. It gives 0, or -1 if there is no room.
fn add(handler: Handler) -> c_int {
    HANDLERS.with(|handlers| handlers.try_push(handler)).map_or(-1, |()| 0)
}

interposers! {
    /// `atexit` comes here too. The handlers of private libraries stay with their globals, in each worker.
    fn [__cxa_atexit](destructor: Destructor, argument: *mut c_void, owner: usize) -> c_int
        where in_program() && (owner == 0 || libraries::is_programs(owner)) => add(Handler::Plain(destructor, argument));
    fn [on_exit](handler: StatusHandler, argument: *mut c_void) -> c_int where in_program()
        => add(Handler::WithStatus(handler, argument));
}
