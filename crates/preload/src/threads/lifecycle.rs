//! A thread's life: `pthread_create`, its run in a worker of its own, its end, and `pthread_join`.

use super::commons::{Place, Record};
use super::image::Identity;
use super::start::{adopt_thread, program};
use super::surroundings::{Signals, Surroundings};
use super::{
    MAIN, Solo, THREADED, exit, handles, heap, layout, me, output, program_or_libc, stack, stalled, stop,
    trap,
};
use crate::mutex::Patience;
use crate::{errno, synchronise};
use libc::{c_int, c_void, clockid_t, pthread_attr_t, pthread_t, timespec};
use lockclock::next;
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call, Question, Refusal};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use std::arch::naked_asm;
use std::collections::BTreeSet;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Added to every stack, for the thread-local data and the frames that are not the program's.
const STACK_EXTRA: usize = 1 << 20;
/// How often a join with a deadline looks whether the thread has ended.
const JOIN_POLL: Duration = Duration::from_millis(1);

type Routine = unsafe extern "C" fn(*mut c_void) -> *mut c_void;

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
}

/// What `main` gave to `pthread_exit`. Its worker stays, to end the job, so the registry cannot tell that.
#[derive(Clone, Copy)]
struct MainsResult {
    has_ended: bool,
    value: u64,
}

// SAFETY: zeroes mean that it has not ended.
static MAINS_RESULT: Record<MainsResult> = unsafe { Record::at(Place::MainsResult) };
/// The threads that this one knows to be detached, and those that it has joined.
static DETACHED: Solo<BTreeSet<WorkerId>> = Solo::new(BTreeSet::new());
static JOINED: Solo<BTreeSet<WorkerId>> = Solo::new(BTreeSet::new());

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
        }
    }

    pub fn of_main(routine: Routine, argument: *mut c_void) -> Self {
        let limit = getrlimit(Resource::Stack).current.map_or(usize::MAX, |bytes| bytes as usize);
        Self::new(routine, argument, limit.min(layout::stack_area(MAIN).len() - STACK_EXTRA))
    }
}

/// Runs the program's thread to its end. It is a real thread, so libc itself unwinds it for `pthread_exit`,
/// and destroys its thread-local data.
pub fn run(launch: Launch) -> ! {
    let stack = stack::make(launch.stack_bytes.saturating_add(STACK_EXTRA));
    Signals(!0).without(exit::JOB_ENDED).block();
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
    adopt_thread();
    handles::set_own(launch.handle);
    if let Some(surroundings) = &launch.surroundings {
        trap::descriptors::set_apart();
        surroundings.restore();
    }
    launch.blocked.block();
    entry.write(Entry {
        routine: launch.routine,
        argument: launch.argument,
        stack_top: stack::begin_frames(),
    });
}

fn leave(value: u64) -> ! {
    output::flush_all();
    stalled::note_held();
    heap::give_back();
    runtime::leave(value);
    runtime::at_once(0)
}

/// After `main`'s `pthread_exit`, the program exits once its last thread has ended.
fn outlive_threads(value: u64) -> ! {
    adopt_thread();
    synchronise(Call::Publish).expect("a publication is never refused");
    MAINS_RESULT.with(|result| *result = MainsResult { has_ended: true, value });
    MAINS_RESULT.announce();
    // Threads are numbered as they are created, so when all before a number have ended, none can take it.
    let join = |thread| synchronise(Call::Ask(Question::Join(WorkerId(thread))));
    (1..).find(|&thread| join(thread) == Err(Refusal::NoSuchWorker));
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
    program_or_libc!(pthread_create(
        thread: *mut pthread_t, attributes: *const pthread_attr_t, routine: Routine, argument: *mut c_void
    ) -> c_int);
    // SAFETY: the caller's pointer is null or good.
    let (stack_bytes, detached) = unsafe { read_attributes(attributes) };
    let handle = handles::next();
    // SAFETY: the caller's pointer is good.
    unsafe { thread.write(handle) };
    let launch = Launch {
        handle,
        surroundings: Some(Surroundings::capture()),
        lenders: stack::lend(),
        ..Launch::new(routine, argument, stack_bytes)
    };
    let start = postcard::to_stdvec(&launch).expect("a launch can be encoded");
    if !THREADED.swap(true, Relaxed) {
        program().warn_of_own_libraries();
    }
    let Ok(Answer::Spawned(worker)) = synchronise(Call::Ask(Question::Spawn { start })) else {
        return libc::EAGAIN;
    };
    handles::add_child(worker);
    if detached { pthread_detach(handle) } else { 0 }
}

/// The thread, unless it is known that it can be neither joined nor detached.
fn joinable(thread: pthread_t) -> Result<WorkerId, c_int> {
    let worker = handles::worker(thread).filter(|worker| !JOINED.with(|joined| joined.contains(worker)));
    let worker = worker.ok_or(libc::ESRCH)?;
    if DETACHED.with(|detached| detached.contains(&worker)) { Err(libc::EINVAL) } else { Ok(worker) }
}

/// Whether a thread has yet to end.
pub fn is_running(worker: WorkerId) -> bool {
    if worker == MAIN {
        return !MAINS_RESULT.with(|result| result.has_ended);
    }
    runtime::call(Call::Alive(worker)) == Ok(Answer::Alive(true))
}

fn await_end(worker: WorkerId, patience: Patience) -> Result<u64, c_int> {
    // The thread may be waiting for what was just written. A publication would save open sections early.
    if runtime::inspect(|worker| worker.held().next().is_none()) {
        synchronise(Call::Publish).expect("a publication is never refused");
    }
    while worker != me() && !matches!(patience, Patience::Endless) && is_running(worker) {
        match patience {
            Patience::Until(deadline) if deadline.has_passed() => return Err(libc::ETIMEDOUT),
            Patience::Until(_) => Deadline::after(JOIN_POLL).sleep(),
            Patience::Invalid => return Err(libc::EINVAL),
            _ => return Err(libc::EBUSY),
        }
    }
    if worker == MAIN && me() != MAIN {
        return Ok(MAINS_RESULT.wait_for(|result| result.has_ended.then_some(result.value)));
    }
    match synchronise(Call::Ask(Question::Join(worker))).map_err(errno)? {
        Answer::Joined(value) => Ok(value),
        other => unreachable!("a join was answered with {other:?}"),
    }
}

unsafe fn join(thread: pthread_t, result: *mut *mut c_void, patience: Patience) -> c_int {
    let joined = joinable(thread).and_then(|worker| {
        let value = await_end(worker, patience)?;
        JOINED.with(|joined| joined.insert(worker));
        // SAFETY: the caller's pointer is null or good.
        if let Some(result) = unsafe { result.as_mut() } {
            *result = value as _;
        }
        Ok(())
    });
    joined.err().unwrap_or(0)
}

#[unsafe(no_mangle)]
extern "C" fn pthread_detach(thread: pthread_t) -> c_int {
    program_or_libc!(pthread_detach(thread: pthread_t) -> c_int);
    joinable(thread).map(|worker| DETACHED.with(|detached| detached.insert(worker))).err().unwrap_or(0)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_join(thread: pthread_t, result: *mut *mut c_void) -> c_int {
    program_or_libc!(pthread_join(thread: pthread_t, result: *mut *mut c_void) -> c_int);
    // SAFETY: the caller's pointer is null or good.
    unsafe { join(thread, result, Patience::Endless) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_tryjoin_np(thread: pthread_t, result: *mut *mut c_void) -> c_int {
    program_or_libc!(pthread_tryjoin_np(thread: pthread_t, result: *mut *mut c_void) -> c_int);
    // SAFETY: the caller's pointer is null or good.
    unsafe { join(thread, result, Patience::None) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_timedjoin_np(
    thread: pthread_t,
    result: *mut *mut c_void,
    moment: *const timespec,
) -> c_int {
    // SAFETY: it asks the same of its caller.
    unsafe { pthread_clockjoin_np(thread, result, libc::CLOCK_REALTIME, moment) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_clockjoin_np(
    thread: pthread_t,
    result: *mut *mut c_void,
    clock: clockid_t,
    moment: *const timespec,
) -> c_int {
    program_or_libc!(pthread_clockjoin_np(
        thread: pthread_t, result: *mut *mut c_void, clock: clockid_t, moment: *const timespec
    ) -> c_int);
    // SAFETY: the caller's pointers are null or good.
    unsafe {
        join(
            thread,
            result,
            if moment.is_null() { Patience::Endless } else { Patience::until(clock, moment) },
        )
    }
}
