//! What the program itself does at its end. Any thread may call `exit`, so the handlers are kept for all to run.
//!
//! They run in libc's order. Those that linked libraries' constructors have registered wait for the loader's destructors.
//! Then the runtime's own [`ending`] follows.

use super::ending::{self, Manner};
use crate::base::commons::{List, Place, Record};
use crate::base::context::{Flag, in_program, is_child};
use crate::base::interposers::interposers;
use crate::base::layout::{self, Arena};
use crate::base::provisos::Proviso;
use crate::base::single_thread;
use crate::base::{arenas, iostreams, locales, stack, stop, trampolines};
use crate::remote::sleepers;
use crate::services::stacks;
use crate::services::streams;
use crate::{fortran, libraries, trust};
use libc::{c_int, c_void};
use lockclock::{next, runtime};
use std::iter::from_fn;

/// The most exit handlers, destructors of C++'s globals included, that can wait to be run.
const MAX_HANDLERS: usize = 1 << 24;

type Destructor = unsafe extern "C" fn(*mut c_void);
type StatusHandler = unsafe extern "C" fn(c_int, *mut c_void);

#[derive(Clone, Copy)]
enum Handler {
    /// With the address by which its file names itself to `__cxa_finalize`.
    Plain(Destructor, *mut c_void, usize),
    WithStatus(StatusHandler, *mut c_void),
}

#[repr(C)]
struct Handlers {
    /// How many of the first were registered before the executable's constructors ran.
    early: usize,
    all: List<(Handler, Proviso), MAX_HANDLERS>,
}

// SAFETY: zeroes are empty lists.
static HANDLERS: Record<Handlers> = unsafe { Record::at(Place::ExitHandlers) };
// SAFETY: as above.
static QUICK_HANDLERS: Record<List<(Destructor, Proviso), MAX_HANDLERS>> =
    unsafe { Record::at(Place::QuickExitHandlers) };
static HAS_MAIN_RETURNED: Flag = Flag::new();
/// Whether this thread has called `exit`, which a handler may call again.
static IS_EXITING: Flag = Flag::new();

pub fn start() {
    runtime::on_end(end);
    runtime::on_real_fault(serve_fault);
    runtime::on_private_store(crate::services::mappings::note_store);
    // SAFETY: neither handler takes a pointer.
    unsafe {
        next!(fn on_exit(StatusHandler, *mut c_void) -> c_int)(run_handlers, std::ptr::null_mut());
        next!(fn __cxa_at_quick_exit(Destructor, usize) -> c_int)(run_quick_handlers, 0);
    }
}

pub fn note_libraries_constructed() {
    HANDLERS.with(|handlers| handlers.early = handlers.all.len());
}

pub fn note_main_returned() {
    HAS_MAIN_RETURNED.set(true);
}

/// The process is about to exit: after the last destructor if that `is_by_exit`, and otherwise at once.
fn end(status: c_int, is_by_exit: bool) {
    if is_by_exit && in_program() {
        run_each(status, |handlers| handlers.all.pop());
        ending::flush_all_but_files();
    }
    ending::finish(Manner { status: Some(status), flushes_files: IS_EXITING.get() });
}

/// Whether a fault outside shared memory has been served, so that the program can go on.
fn serve_fault(address: usize, context: &mut libc::ucontext_t) -> bool {
    let is_served = stacks::recover(address)
        || trust::serve(address, context)
        || libraries::reach(address)
        || crate::services::mappings::reach(address)
        || runtime::may_fault() && trampolines::follow(address, context)
        || in_program()
            && (stack::grow_to(address)
                || streams::build_at(address)
                || locales::build_at(address)
                || crate::openmp::borrow_leaders(address))
        || stacks::reach(address);
    if !is_served {
        explain_fault(address, context.uc_mcontext.gregs[libc::REG_RSP as usize] as usize);
    }
    is_served
}

/// Stops the job if a fault came of using something that is not shared. Any other is left to be a crash.
fn explain_fault(address: usize, stack_pointer: usize) {
    if runtime::is_withdrawn(address) {
        stop(format_args!(
            "has a library's own thread that uses its stack, which other threads use too; put their data in the heap"
        ));
    }
    if !in_program() {
        return;
    }
    let has_overshot = matches!(layout::arena_use(stack_pointer), Some(Arena::Stack))
        && !arenas::own().stack_area().contains(&stack_pointer);
    match layout::arena_use(address) {
        Some(_) if has_overshot => stop(format_args!(
            "had a stack overflow, with a frame larger than its stack; make large arrays allocatable"
        )),
        Some(Arena::Libc) => stop(format_args!(
            "used something that the C library made for another thread, at {address:#x}. A regex_t, a FILE of \
             wide characters and one of fmemopen or fopencookie work only in the thread that made them"
        )),
        Some(Arena::Stack) if !arenas::own().stack_area().contains(&address) => stop(format_args!(
            "used another thread's stack or thread-local data, at {address:#x}. With `continue`, or after its thread has \
             forked or used an atomic there, a stack is shared only once that thread creates another; put the data in the heap"
        )),
        Some(Arena::Stack) if stack::is_beyond_mains_room(address) => stop(format_args!(
            "had a stack overflow: its stack holds no more than --memory, and at most 1 TB; raise that, or make large arrays allocatable"
        )),
        Some(Arena::Stack) => crate::openmp::explain_overflow(),
        None if runtime::is_shared(address) && in_program() => stop(format_args!(
            "jumped to {address:#x}, in memory that threads share, where no code can run. If that is code which a just-in-time \
             compiler has made, compile it ahead of time into a library"
        )),
        None if layout::ATTACHMENTS.contains(&address) => stop(format_args!(
            "used another thread's named semaphore, System V segment, device, MAP_STACK or executable mapping at {address:#x}, \
             memory that it mapped by a raw system call, \
             a large block that the C library made for it, or its thread-local data in a library that was loaded with dlopen. Those exist in one process only; use \
             sem_init, and malloc or mmap, or link the program with that library"
        )),
        _ => {}
    }
}

unsafe extern "C" fn run_handlers(status: c_int, _: *mut c_void) {
    if is_child() {
        libraries::renewal::before_exit();
    }
    if !in_program() {
        return;
    }
    IS_EXITING.set(true);
    trust::note_exit();
    // The loader runs the destructors of those libraries that it knows.
    libraries::load_all();
    fortran::keep_units_open();
    run_each(status, |Handlers { early, all }| if all.len() > *early { all.pop() } else { None });
    libraries::renewal::before_exit();
    // Many programs leave `std::cout` with the buffer of a variable of `main`'s, and get away with that.
    let is_on_stack = |buffer| matches!(layout::arena_use(buffer), Some(Arena::Stack));
    iostreams::flush_at_exit(|buffer| HAS_MAIN_RETURNED.get() && is_on_stack(buffer));
}

/// Runs each handler that `take` gives.
fn run_each(status: c_int, take: impl Fn(&mut Handlers) -> Option<(Handler, Proviso)>) {
    // C++'s libraries leave thousands. Only the program's threads use the list, so `main` needs its lock but once while it stays single.
    let mut has_locked = false;
    let next = || {
        runtime::holding_handlers(|| {
            if std::mem::replace(&mut has_locked, true) && single_thread::WAS_FOUND_SINGLE.get() {
                // SAFETY: no other thread can run, and the lock has shown this one the list.
                return runtime::privately(|| take(unsafe { &mut *HANDLERS.pointer() }));
            }
            single_thread::note_if_single();
            let handler = HANDLERS.with(&take);
            sleepers::after_update();
            handler
        })
    };
    for (handler, _) in from_fn(next).filter(|(_, proviso)| proviso.holds()) {
        // SAFETY: the program gave the function with this argument.
        unsafe {
            match handler {
                Handler::Plain(destructor, argument, _) => destructor(argument),
                Handler::WithStatus(handler, argument) => handler(status, argument),
            }
        }
    }
}

/// Runs the handlers that a file has left, as its destructors end.
fn finalize(file: usize) {
    run_each(0, |Handlers { early, all }| {
        let index = all.iter().rposition(|it| matches!(it.0, Handler::Plain(.., owner) if owner == file))?;
        *early -= usize::from(index < *early);
        Some(all.remove(index))
    });
}

unsafe extern "C" fn run_quick_handlers(_: *mut c_void) {
    let take = || in_program().then(|| QUICK_HANDLERS.with(List::pop)).flatten();
    for (handler, _) in from_fn(take).filter(|(_, proviso)| proviso.holds()) {
        // SAFETY: the program gave the function, which takes no argument.
        unsafe { handler(std::ptr::null_mut()) };
    }
}

/// Adds a handler that any thread can run. It gives 0, or -1 if there is no room.
fn add(handler: Handler) -> c_int {
    let entry = (handler, Proviso::now());
    HANDLERS.with(|handlers| handlers.all.try_push(entry)).map_or(-1, |()| 0)
}

fn is_shared_file(owner: usize) -> bool {
    in_program() && (owner == 0 || libraries::is_programs(owner))
}

interposers! {
    /// `atexit` comes here too. The handlers of private libraries stay with their globals, in each worker.
    fn [__cxa_atexit](destructor: Destructor, argument: *mut c_void, owner: usize) -> c_int
        where is_shared_file(owner) => add(Handler::Plain(destructor, argument, owner));
    fn [on_exit](handler: StatusHandler, argument: *mut c_void) -> c_int where in_program()
        => add(Handler::WithStatus(handler, argument));
    fn [__cxa_finalize](owner: usize) as real where owner != 0 && is_shared_file(owner) => {
        finalize(owner);
        if !IS_EXITING.get() {
            super::fork_handlers::forget(owner);
        }
        real(owner);
    };
    /// And `at_quick_exit` here.
    fn [__cxa_at_quick_exit](handler: Destructor, owner: usize) -> c_int where is_shared_file(owner) => {
        let entry = (handler, Proviso::now());
        QUICK_HANDLERS.with(|handlers| handlers.try_push(entry)).map_or(-1, |()| 0)
    };
}
