//! A thread's life: its creation, its run in a worker of its own, and its end.

use super::{checkpoint, children, deputy, ending, timers, usage};
use crate::base::context::{IS_PROGRAMS, MAIN, in_program, is_rank, me};
use crate::base::interposers::interposers;
use crate::base::program::Routine;
use crate::base::signal_set::Signals;
use crate::base::{arenas, guards, signals, stack, stop};
use crate::locks::stalled;
use crate::remote::{coherence, descriptors, sleepers};
use crate::services::output::stand_ins;
use crate::services::{mappings, streams};
use crate::threads::creation::{self, Launch};
use crate::threads::{handles, join};
use crate::trap::{dispatch, strays};
use crate::trust::company::{self, Role};
use crate::{duties, heap, restart, synchronisation};
use libc::{c_int, c_void, pthread_attr_t, pthread_t};
use lockclock::interpose::IS_STAGED_BELOW;
use lockclock::{next, runtime};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Call, Question, Refusal};
use lockclock_sys::process::JOB_ENDED;
use lockclock_sys::warden::PAUSE_SIGNAL;
use std::arch::naked_asm;
use std::mem::MaybeUninit;
use std::ptr::null_mut;

interposers! {
    fn [pthread_create](thread: *mut pthread_t, attributes: *const pthread_attr_t, routine: Routine, argument: *mut c_void)
        -> c_int as real where in_program() || is_rank() && runtime::joined() => match is_rank() {
        true => checkpoint::rank::create_thread(routine, argument, |routine, argument| real(thread, attributes, routine, argument)),
        false => creation::create_for_program(thread, attributes, routine, argument),
    };
}

/// Runs the program's thread to its end. It is a real thread, so libc itself unwinds it for `pthread_exit`,
/// and destroys its thread-local data.
pub fn run(launch: Launch) -> ! {
    let stack = stack::make(launch.whole_stack_bytes());
    handles::note_stack(stack.clone());
    let blocked = Signals(!0).without(JOB_ENDED);
    if restart::is_active() { blocked.without(PAUSE_SIGNAL) } else { blocked }.block();
    let create =
        next!(fn pthread_create(*mut pthread_t, *const pthread_attr_t, Routine, *const Launch) -> c_int);
    let (mut attributes, mut thread, mut value) = (MaybeUninit::uninit(), 0, null_mut());
    // SAFETY: the stack is the thread's alone, and `launch` outlives it.
    unsafe {
        libc::pthread_attr_init(attributes.as_mut_ptr());
        libc::pthread_attr_setstack(attributes.as_mut_ptr(), stack.start as _, stack.len());
        let attempt = || match create(&mut thread, attributes.as_ptr(), enter, &launch) {
            0 => Ok(()),
            error => Err(std::io::Error::from_raw_os_error(error)),
        };
        deputy::insist(attempt).unwrap_or_else(|error| stop(format_args!("cannot start: {error}")));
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
    // SAFETY: the only such function is libc's `start_thread`, which ends with a system call.
    unsafe { guards::set_canary(launch.canary) };
    signals::start();
    company::set_role(launch.role);
    sleepers::TAKES_TURNS.set(launch.role == Role::Background);
    deputy::start();
    streams::start();
    adopt_thread();
    handles::set_own(launch.handle);
    if let Some(surroundings) = &launch.surroundings {
        surroundings.restore();
    }
    launch.blocked.block();
    strays::greet();
    checkpoint::start();
    launch.confinement.adopt();
    entry.write(Entry {
        routine: launch.routine,
        argument: launch.argument,
        stack_top: stack::begin_frames(),
    });
    crate::services::stacks::start();
}

/// Makes the calling thread the program's.
fn adopt_thread() {
    IS_PROGRAMS.set(true);
    IS_STAGED_BELOW.set(true);
    if let Err(error) = runtime::adopt_thread().and_then(|()| dispatch::start()) {
        stop(format_args!(
            "cannot watch its system calls ({error}); threads programs need Linux 5.11 or later, but ranks do not"
        ));
    }
}

/// Makes the calling thread the runtime's again.
fn disown_thread() {
    IS_PROGRAMS.set(false);
    IS_STAGED_BELOW.set(false);
    dispatch::stop_watching();
    dispatch::watch_thread();
}

/// The process stays for as long as other threads may use its files, or wait for its children.
fn leave(value: u64) -> ! {
    // What is left in the streams is written as the program would write it, since some of it must go to `main`.
    adopt_thread();
    crate::libraries::before_leaving();
    duties::before(&Call::Ask(Question::Leave { value }));
    streams::retire();
    stand_ins::before_leaving();
    timers::before_leaving();
    usage::before_leaving();
    disown_thread();
    company::set_role(Role::Idle);
    stalled::note_held();
    mappings::before_leaving();
    let (has_files, has_children) = (descriptors::give_back(), children::are_left());
    if has_files {
        arenas::keep();
    } else {
        // SAFETY: it takes no pointer, and no other thread can use these streams.
        unsafe { streams::libcs_fcloseall()() };
    }
    heap::give_back();
    stack::lent().into_iter().for_each(heap::discard_stack);
    checkpoint::leave();
    runtime::leave(value);
    ending::note_retired();
    if has_children {
        strays::note_orphans();
    }
    strays::note_ended();
    stand_ins::after_leaving();
    descriptors::await_all_closed();
    // A deputy that has just waited for the last child has yet to say how it ended.
    while has_children && children::are_left()
        || mappings::are_any_lent()
        || coherence::keeps_any()
        || stand_ins::are_any_used()
        || timers::are_any_armed()
        || deputy::is_any_busy()
    {
        runtime::Deadline::after(children::POLL).sleep();
    }
    strays::pass_on_all();
    runtime::at_once(0)
}

/// After `main`'s `pthread_exit`, the program exits once its last thread has ended.
fn outlive_threads(value: u64) -> ! {
    adopt_thread();
    ending::note_adopted();
    strays::note_ended();
    synchronisation::publish();
    stalled::note_held();
    join::announce_mains_end(value);
    checkpoint::outlive_main();
    // Threads are numbered as they are created, so when all before a number have ended, none can take it.
    (1..).find(|&thread| join::await_worker(WorkerId(thread)) == Err(Refusal::NoSuchWorker));
    // SAFETY: it takes no pointer.
    unsafe { libc::exit(0) }
}
