//! A thread's life: `pthread_create`, its run in a worker of its own, and its end.

use super::image::Identity;
use super::program::program;
use super::signals::{self, Signals};
use super::surroundings::Surroundings;
use super::{
    IS_PROGRAMS, MAIN, THREADED, atomics, children, exit, handles, heap, join, layout, mappings, me, output,
    plots, program_or_libc, remote, restart, stack, stalled, stop, streams, trap,
};
use crate::synchronise;
use libc::{c_int, c_void, pthread_attr_t, pthread_t};
use lockclock::next;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Call, Question, Refusal, Start};
use lockclock_protocol::job::Place;
use lockclock_sys::warden::PAUSE_SIGNAL;
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use std::arch::naked_asm;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;

/// Added to every stack, for the thread-local data and the frames that are not the program's.
const STACK_EXTRA: usize = 1 << 20;

pub type Routine = unsafe extern "C" fn(*mut c_void) -> *mut c_void;

unsafe extern "C" {
    fn pthread_attr_getdetachstate(attributes: *const pthread_attr_t, state: *mut c_int) -> c_int;
}

/// All that a worker needs to become a thread.
#[derive(Serialize, Deserialize)]
pub struct Launch {
    routine: usize,
    argument: usize,
    handle: pthread_t,
    stack_bytes: usize,
    blocked: Signals,
    /// `main` has its own.
    surroundings: Option<Surroundings>,
    pub files: Vec<Identity>,
    /// The stacks of others that it can reach.
    pub lenders: Vec<Range<usize>>,
    atomics: Vec<atomics::Found>,
    atomics_have_one_lock: bool,
}

impl Launch {
    fn new(routine: Routine, argument: *mut c_void, stack_bytes: usize) -> Self {
        let (routine, argument, files) = (routine as usize, argument.addr(), program().files.clone());
        let (handle, blocked) = (handles::MAINS, Signals::blocked());
        Self {
            routine,
            argument,
            handle,
            stack_bytes,
            blocked,
            surroundings: None,
            files,
            lenders: Vec::new(),
            atomics: Vec::new(),
            atomics_have_one_lock: false,
        }
    }

    /// What the program asked for, and the runtime's share.
    pub fn whole_stack_bytes(&self) -> usize {
        self.stack_bytes.saturating_add(STACK_EXTRA)
    }

    pub fn of_main(routine: Routine, argument: *mut c_void) -> Self {
        let limit = getrlimit(Resource::Stack).current.map_or(usize::MAX, |bytes| bytes as usize);
        Self::new(routine, argument, limit.min(layout::Site::Main.stack_area().len() - STACK_EXTRA))
    }
}

/// Runs the program's thread to its end. It is a real thread, so libc itself unwinds it for `pthread_exit`,
/// and destroys its thread-local data.
pub fn run(launch: Launch) -> ! {
    let stack = stack::make(launch.whole_stack_bytes());
    let blocked = Signals(!0).without(exit::JOB_ENDED);
    if restart::is_active() { blocked.without(PAUSE_SIGNAL) } else { blocked }.block();
    let create =
        next!(fn pthread_create(*mut pthread_t, *const pthread_attr_t, Routine, *const Launch) -> c_int);
    let (mut attributes, mut thread, mut value) = (MaybeUninit::uninit(), 0, null_mut());
    // SAFETY: the stack is the thread's alone, and `launch` outlives it.
    unsafe {
        libc::pthread_attr_init(attributes.as_mut_ptr());
        libc::pthread_attr_setstack(attributes.as_mut_ptr(), stack.start as _, stack.len());
        if let error @ 1.. = create(&mut thread, attributes.as_ptr(), enter, &launch) {
            stop(format_args!("cannot start: {}", std::io::Error::from_raw_os_error(error)));
        }
        next!(fn pthread_join(pthread_t, *mut *mut c_void) -> c_int)(thread, &mut value);
    }
    crate::openmp::dismiss_all();
    if me() == MAIN { outlive_threads(value as u64) } else { leave(value as u64) }
}

/// What [`enter`] is to do.
#[repr(C)]
struct Entry {
    routine: usize,
    argument: usize,
    stack_top: usize,
}

/// Calls the routine from a page boundary on the stack. No frame of Rust's lies in the way of an unwinding.
#[unsafe(naked)]
unsafe extern "C" fn enter(launch: *mut c_void) -> *mut c_void {
    naked_asm!(
        ".cfi_startproc",
        "push rbp",
        ".cfi_def_cfa_offset 16",
        ".cfi_offset rbp, -16",
        "mov rbp, rsp",
        ".cfi_def_cfa_register rbp",
        "sub rsp, 32",
        "mov rsi, rsp",
        "call {prepare}",
        "mov rax, [rsp]",
        "mov rdi, [rsp + 8]",
        "mov rsp, [rsp + 16]",
        "call rax",
        "leave",
        ".cfi_def_cfa rsp, 8",
        "ret",
        ".cfi_endproc",
        prepare = sym prepare,
    )
}

extern "C" fn prepare(launch: &Launch, entry: &mut MaybeUninit<Entry>) {
    signals::start();
    remote::deputy::start();
    streams::start();
    adopt_thread();
    atomics::adopt(&launch.atomics);
    atomics::runs::adopt(launch.atomics_have_one_lock);
    handles::set_own(launch.handle);
    if let Some(surroundings) = &launch.surroundings {
        surroundings.restore();
    }
    launch.blocked.block();
    restart::start();
    entry.write(Entry {
        routine: launch.routine,
        argument: launch.argument,
        stack_top: stack::begin_frames(),
    });
}

/// Makes the calling thread the program's.
fn adopt_thread() {
    IS_PROGRAMS.set(true);
    if let Err(error) = runtime::adopt_thread().and_then(|()| trap::start()) {
        stop(format_args!(
            "cannot watch its system calls ({error}); threads programs need Linux 5.11 or later, but ranks do not"
        ));
    }
}

/// Makes the calling thread the runtime's again.
pub fn disown_thread() {
    IS_PROGRAMS.set(false);
    trap::stop_watching();
    restart::files::watch_thread();
}

/// The process stays for as long as other threads may use its files, or wait for its children.
fn leave(value: u64) -> ! {
    // What is left in the streams is written as the program would write it, since some of it must go to `main`.
    adopt_thread();
    streams::discard_all();
    output::flush_streams();
    output::flush_own();
    streams::flush_own();
    disown_thread();
    stalled::note_held();
    mappings::before_leaving();
    let (has_files, has_children) = (trap::descriptors::give_back(), children::are_left());
    if has_files {
        plots::keep();
    } else {
        output::flush_all();
    }
    heap::give_back();
    restart::leave();
    runtime::leave(value);
    trap::descriptors::await_all_closed();
    // A deputy that has just waited for the last child has yet to say how it ended.
    while has_children && children::are_left() || super::remote::deputy::is_any_busy() {
        runtime::Deadline::after(children::POLL).sleep();
    }
    runtime::at_once(0)
}

/// After `main`'s `pthread_exit`, the program exits once its last thread has ended.
fn outlive_threads(value: u64) -> ! {
    adopt_thread();
    synchronise(Call::Publish).expect("a publication is never refused");
    join::announce_mains_end(value);
    // Threads are numbered as they are created, so when all before a number have ended, none can take it.
    (1..).find(|&thread| join::await_worker(WorkerId(thread)) == Err(Refusal::NoSuchWorker));
    // SAFETY: it takes no pointer.
    unsafe { libc::exit(0) }
}

/// The size of stack that is asked for, and whether the thread is to be detached.
unsafe fn read_attributes(attributes: *const pthread_attr_t) -> (usize, bool) {
    let (mut defaults, mut stack_bytes, mut state) = (MaybeUninit::uninit(), 0, 0);
    // SAFETY: the caller's pointer is null or good.
    unsafe {
        libc::pthread_attr_init(defaults.as_mut_ptr());
        let attributes = if attributes.is_null() { defaults.as_ptr() } else { attributes };
        libc::pthread_attr_getstacksize(attributes, &mut stack_bytes);
        pthread_attr_getdetachstate(attributes, &mut state);
    }
    (stack_bytes, state == libc::PTHREAD_CREATE_DETACHED)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    thread: *mut pthread_t,
    attributes: *const pthread_attr_t,
    routine: Routine,
    argument: *mut c_void,
) -> c_int {
    if restart::rank::is_rank() && runtime::joined() {
        let real =
            next!(fn pthread_create(*mut pthread_t, *const pthread_attr_t, Routine, *mut c_void) -> c_int);
        // SAFETY: our caller has promised what libc's function asks.
        let create = |routine, argument| unsafe { real(thread, attributes, routine, argument) };
        return restart::rank::create_thread(routine, argument, create);
    }
    program_or_libc!(pthread_create(
        thread: *mut pthread_t, attributes: *const pthread_attr_t, routine: Routine, argument: *mut c_void
    ) -> c_int);
    // SAFETY: the caller's pointer is null or good.
    let (stack_bytes, detached) = unsafe { read_attributes(attributes) };
    super::solitude::end();
    let handle = handles::next();
    // SAFETY: the caller's pointer is good.
    unsafe { thread.write(handle) };
    match create(handle, routine, argument, stack_bytes, None) {
        Err(_) => libc::EAGAIN,
        Ok(()) if detached => join::pthread_detach(handle),
        Ok(()) => 0,
    }
}

/// Starts a thread of the runtime's own, which nobody joins. By default its stack is as large as any other's.
pub fn spawn(routine: Routine, argument: *mut c_void, stack_bytes: Option<usize>, place: Option<Place>) {
    // SAFETY: null stands for the default attributes.
    let stack_bytes = stack_bytes.unwrap_or_else(|| unsafe { read_attributes(std::ptr::null()) }.0);
    if let Err(refusal) = create(handles::next(), routine, argument, stack_bytes, place) {
        stop(format_args!("cannot start a thread: {refusal}"));
    }
}

fn create(
    handle: pthread_t,
    routine: Routine,
    argument: *mut c_void,
    stack_bytes: usize,
    place: Option<Place>,
) -> Result<(), Refusal> {
    let launch = Launch {
        handle,
        surroundings: Some(Surroundings::capture()),
        lenders: stack::lend(),
        atomics: atomics::watch(),
        atomics_have_one_lock: atomics::runs::have_one_lock(),
        ..Launch::new(routine, argument, stack_bytes)
    };
    let start = Start { bytes: postcard::to_stdvec(&launch).expect("a launch can be encoded"), place };
    THREADED.store(true, Relaxed);
    synchronise(Call::Ask(Question::Spawn { start }))?;
    handles::add_child();
    Ok(())
}
