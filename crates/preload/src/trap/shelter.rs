//! Keeps the interrupts of other ranks' atomics out of a rank's system calls. Any signal would end a sleep, and cut a long `write` short.
//!
//! Why it is safe. The thread that takes them has the signal blocked for the length of such a call, and so serves them before its
//! program's next step. A handler of the program's that runs meanwhile has it [reopened]. If the rank has other threads, those need
//! the news at once, so a [stand-in](runtime::interrupts::stand_in) serves them too. Without one, nothing is blocked.

use super::channels::may_be_cut_short;
use crate::atomics;
use crate::base::context::{Flag, is_rank};
use crate::base::program::Routine;
use crate::base::signal_set::Signals;
use crate::base::signals;
use crate::base::system_call::SystemCall;
use libc::*;
use lockclock::{next, runtime};
use lockclock_sys::channel::INTERRUPT_SIGNAL;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, AtomicU32, AtomicUsize};

const INTERRUPTS: Signals = Signals(1 << (INTERRUPT_SIGNAL - 1));
const SYS_IO_PGETEVENTS: i64 = 333;
/// The flag by which `io_uring_enter` is given its set of signals within a structure.
const IORING_ENTER_EXT_ARG: usize = 8;

/// libc's name for the thread that is sheltered, and the kernel's.
static THREAD: AtomicUsize = AtomicUsize::new(0);
static THREAD_ID: AtomicI32 = AtomicI32::new(0);
/// libc cancels a thread by the same signal, which must then get through.
static IS_CANCELLED: AtomicBool = AtomicBool::new(false);
static HAS_STAND_IN: Flag = Flag::new();
/// libc's count of the threads, the last of which ends the process. Before glibc 2.34 it cannot be found.
static THREAD_COUNT: AtomicPtr<AtomicU32> = AtomicPtr::new(std::ptr::null_mut());

/// To be called by that thread, once its calls are trapped. In a job that restarts, no other may use a region.
pub fn begin() {
    // SAFETY: it takes no pointer.
    THREAD.store(unsafe { pthread_self() } as usize, SeqCst);
    THREAD_ID.store(signals::own_thread(), SeqCst);
    if is_rank() {
        return;
    }
    // SAFETY: the name is a C string.
    THREAD_COUNT.store(unsafe { dlsym(RTLD_DEFAULT, c"__nptl_nthreads".as_ptr()) }.cast(), SeqCst);
    if runtime::may_be_several() {
        start_stand_in();
    }
}

/// To be called before a thread of the rank's creates another.
pub fn before_thread() {
    if atomics::ranks::is_listener() {
        start_stand_in();
    }
}

/// libc is made to forget the stand-in, so that the rank ends with the last of
/// the program's threads.
fn start_stand_in() {
    unsafe extern "C" fn run(_: *mut c_void) -> *mut c_void {
        // `setuid` waits until every thread has taken this.
        Signals(0).with(atomics::unblocking::SIGSETXID).change_mask(SIG_UNBLOCK);
        runtime::interrupts::stand_in()
    }
    // SAFETY: it is null, or a word of libc's that lasts.
    let Some(count) = (unsafe { THREAD_COUNT.load(SeqCst).as_ref() }) else { return };
    if HAS_STAND_IN.replace(true) {
        return;
    }
    let create =
        next!(fn pthread_create(*mut pthread_t, *const pthread_attr_t, Routine, *mut c_void) -> c_int);
    // SAFETY: the routine ignores its argument.
    let create = || unsafe { create(&mut 0, std::ptr::null(), run, std::ptr::null_mut()) };
    // It begins with its creator's mask.
    if runtime::privately(|| Signals::ALL_BUT_TRAPS.during(SIG_BLOCK, create)) == 0 {
        count.fetch_sub(1, SeqCst);
        runtime::interrupts::set_stand_in(true);
    } else {
        HAS_STAND_IN.set(false);
    }
}

/// Whether a call must be made by way of [`whole`].
pub fn is_needed_for(call: SystemCall) -> bool {
    // To reach thread-local data may take `malloc`, which may be what is mapping memory.
    may_be_cut_short(call) && atomics::ranks::is_listener()
}

/// Has `make` make a call, which no interrupt then cuts short.
pub fn whole<R>(call: SystemCall, make: impl FnOnce(SystemCall) -> R) -> R {
    if !is_needed_for(call) {
        return make(call);
    }
    let may_block = !runtime::inside() && (is_rank() || HAS_STAND_IN.get() || !runtime::may_be_several());
    let has_blocked = may_block && !INTERRUPTS.change_mask(SIG_BLOCK).has(INTERRUPT_SIGNAL);
    let is_cancelled = IS_CANCELLED.load(SeqCst);
    if is_cancelled {
        INTERRUPTS.change_mask(SIG_UNBLOCK);
    }
    let more = if may_block && !is_cancelled { INTERRUPTS } else { Signals(0) };
    let result = runtime::handlers::waiting(|| with_own_mask(call, more, make));
    if has_blocked {
        INTERRUPTS.change_mask(SIG_UNBLOCK);
    }
    result
}

/// If a call brings a mask of its own for as long as it waits, adds `more` to that. A trap must stay possible under it.
fn with_own_mask<R>(call: SystemCall, more: Signals, make: impl FnOnce(SystemCall) -> R) -> R {
    // The argument, and the words in the structure that it points to, if the mask is one step further.
    let (index, words) = match call.number {
        SYS_rt_sigsuspend => (0, 0),
        SYS_ppoll => (3, 0),
        SYS_io_uring_enter if call.arguments[3] & IORING_ENTER_EXT_ARG != 0 && call.arguments[5] == 24 => {
            (4, 3)
        }
        SYS_io_uring_enter if call.arguments[5] != size_of::<u64>() => return make(call),
        SYS_epoll_pwait | SYS_epoll_pwait2 | SYS_io_uring_enter => (4, 0),
        SYS_pselect6 | SYS_IO_PGETEVENTS => (5, 2),
        _ => return make(call),
    };
    let (given, mut structure) = (call.arguments[index], [call.arguments[index], 0, 0]);
    // SAFETY: the call's pointers are null or good, and the copies outlive it.
    unsafe {
        if given != 0 {
            structure.as_mut_ptr().copy_from(given as *const usize, words);
        }
        if structure[0] == 0 {
            return make(call);
        }
        let mask = (structure[0] as *const u64).read_unaligned() & Signals::ALL_BUT_TRAPS.0 | more.0;
        structure[0] = (&raw const mask).expose_provenance();
        make(call.with(index, if words == 0 { structure[0] } else { structure.as_ptr().expose_provenance() }))
    }
}

/// What the mask becomes that a `sigprocmask` has asked for. Each of the program's handlers begins by unblocking some signals. Other
/// calls are left alone: libc blocks this signal too before it starts the thread that awaits its timers by it.
pub fn reopened(mask: Signals, call: SystemCall) -> Signals {
    let unblocks = call.arguments[0] as c_int == SIG_UNBLOCK && atomics::ranks::is_listener();
    if unblocks { mask.without(INTERRUPT_SIGNAL) } else { mask }
}

/// Has `cancel` do a `pthread_cancel` in a process that is no thread's.
pub fn cancelling(thread: pthread_t, cancel: impl FnOnce() -> c_int) -> c_int {
    let is_sheltered = thread as usize == THREAD.load(SeqCst) && runtime::joined();
    atomics::ranks::between_execs(|| {
        IS_CANCELLED.fetch_or(is_sheltered, SeqCst);
        let error = cancel();
        atomics::ranks::after_cancelling();
        if is_sheltered {
            let id = if is_rank() { signals::programs_thread() } else { THREAD_ID.load(SeqCst) };
            runtime::privately(|| atomics::unblocking::ask(id as usize, INTERRUPTS.0 as u32));
        }
        error
    })
}
