//! Keeps the signal of traps unblocked in all a rank's threads, since the kernel kills a process that traps while it is blocked.
//!
//! The stand-in for `pthread_sigmask` sees neither the threads that are older than the rank's part in the job, nor those that
//! libc starts. They are reached by the one signal that libc lets no thread block, which it uses for `setuid`.

use super::thread_status::ThreadStatus;
use crate::base::actions::{change_action, keep_signal};
use crate::base::context::{ACTIVE, Flag, in_program, is_rank};
use crate::base::signals::own_process;
use crate::base::system_call::SystemCall;
use libc::{
    SIGBUS, SIGSEGV, c_int, clockid_t, pthread_attr_t, sigevent, siginfo_t, sigset_t, timer_t, ucontext_t,
};
use lockclock::{next, runtime};
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

type Handler = extern "C" fn(c_int, &siginfo_t, &mut ucontext_t);

/// The signal by which libc has all threads do a `setuid`.
pub const SIGSETXID: c_int = 33;
/// The signals of traps and faults, as a mask.
pub const FAULTS: u64 = 1 << (SIGSEGV - 1) | 1 << (SIGBUS - 1);

static HAS_TRAPS: Flag = Flag::new();
/// libc's handler of that signal.
static LIBCS: AtomicUsize = AtomicUsize::new(libc::SIG_DFL);

/// Each thread that needs it takes the signal before it runs any more of the program's code.
pub fn in_all_threads() {
    // In a job that restarts, the system calls that set masks are trapped.
    if is_rank() {
        return;
    }
    HAS_TRAPS.set(true);
    runtime::privately(|| {
        ThreadStatus::folders().filter_map(|it| number_if_blocking(&it)).for_each(|thread| ask(thread, 0));
    });
}

/// A thread's number in its own namespace, unless it is known not to block faults, or has ended.
fn number_if_blocking(thread: &Path) -> Option<usize> {
    let status = ThreadStatus::of(thread)?;
    let blocked = status.signals("SigBlk:")?;
    // In `sigwait`, what it waits for is shown as unblocked.
    let is_waiting = || match std::fs::read_to_string(thread.join("syscall")) {
        Ok(call) => call.starts_with(&format!("{} ", libc::SYS_rt_sigtimedwait)),
        Err(_) => true,
    };
    (blocked & FAULTS != 0 || is_waiting()).then(|| status.number())?
}

/// Has a thread unblock faults, and these signals too.
pub fn ask(thread: usize, others: u32) {
    let mut handler = libc::SIG_DFL;
    change_action(SIGSETXID, |action| handler = action.handler);
    if handler != unblock as Handler as usize {
        LIBCS.store(handler, SeqCst);
        keep_signal(SIGSETXID, unblock, libc::SA_RESTART);
    }
    // SAFETY: all zeroes is valid information.
    let mut info: siginfo_t = unsafe { std::mem::zeroed() };
    (info.si_signo, info.si_code, info.si_errno) = (SIGSETXID, libc::SI_QUEUE, others as c_int);
    let arguments = [own_process() as usize, thread, SIGSETXID as usize, (&raw const info).addr()];
    // SAFETY: the information is whole. The call fails if the thread has ended meanwhile.
    _ = unsafe { SystemCall::new(libc::SYS_rt_tgsigqueueinfo, arguments) }.make_raw();
}

extern "C" fn unblock(signal: c_int, info: &siginfo_t, context: &mut ucontext_t) {
    let opened = FAULTS | u64::from(info.si_errno as u32);
    // SAFETY: the kernel's mask is the first word of libc's.
    unsafe { *(&raw mut context.uc_sigmask).cast::<u64>() &= !opened };
    let libcs = LIBCS.load(SeqCst);
    if info.si_code != libc::SI_QUEUE && ![libc::SIG_DFL, libc::SIG_IGN].contains(&libcs) {
        // SAFETY: libc has installed it, with `SA_SIGINFO`.
        unsafe { std::mem::transmute::<usize, Handler>(libcs)(signal, info, context) };
    }
}

/// The threads that run a timer's function have the mask of one that libc starts here, with all signals blocked.
#[unsafe(no_mangle)]
unsafe extern "C" fn timer_create(clock: clockid_t, event: *mut sigevent, timer: *mut timer_t) -> c_int {
    // SAFETY: the caller owes libc pointers that are null or good.
    unsafe {
        let result =
            next!(fn timer_create(clockid_t, *mut sigevent, *mut timer_t) -> c_int)(clock, event, timer);
        if result == 0
            && HAS_TRAPS.get()
            && event.as_ref().is_some_and(|it| it.sigev_notify == libc::SIGEV_THREAD)
        {
            in_all_threads();
        }
        result
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_attr_setsigmask_np(
    attributes: *mut pthread_attr_t,
    set: *const sigset_t,
) -> c_int {
    // SAFETY: the caller owes libc pointers that are null or good.
    unsafe {
        let mut allowed = set.as_ref().copied();
        if let Some(set) = allowed.as_mut().filter(|_| runtime::joined() && !ACTIVE.get()) {
            *std::ptr::from_mut(set).cast::<u64>() &= !FAULTS;
        }
        let set = allowed.as_ref().map_or(std::ptr::null(), std::ptr::from_ref);
        next!(fn pthread_attr_setsigmask_np(*mut pthread_attr_t, *const sigset_t) -> c_int)(attributes, set)
    }
}

/// Defines a function that enters a context, whose mask libc sets by a system call of its own. It must leave no frame, since a
/// context that it saves may be entered twice.
macro_rules! enters_context {
    ($($name:ident($($parameter:ty),+), $register:literal;)*) => {$(
        #[unsafe(naked)]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($(_: $parameter),+) -> c_int {
            unsafe extern "C" fn prepare(first: *mut ucontext_t, context: *mut ucontext_t) -> usize {
                // SAFETY: the caller owes libc good contexts.
                unsafe {
                    allow_faults_in(context);
                    refuse_overwritten_handler(first, context);
                }
                next!(fn $name($($parameter),+) -> c_int) as usize
            }
            std::arch::naked_asm!(
                "push rdi", "push rsi", "push rax",
                concat!("mov rsi, ", $register), "call {prepare}",
                "pop rsi", "pop rsi", "pop rdi", "jmp rax",
                prepare = sym prepare,
            )
        }
    )*};
}

enters_context! {
    setcontext(*mut ucontext_t), "rdi";
    swapcontext(*mut ucontext_t, *mut ucontext_t), "rsi";
}

/// # Safety
/// `context` must be one that could be entered.
unsafe fn allow_faults_in(context: *mut ucontext_t) {
    // SAFETY: the caller's promise. The kernel's mask is the first word of libc's.
    unsafe {
        let mask = (&raw mut (*context).uc_sigmask).cast::<u64>();
        if runtime::keeps_faults() && !ACTIVE.get() && *mask & FAULTS != 0 {
            *mask &= !FAULTS;
        }
    }
}

/// A thread's handlers have one stack. So one that has switched away cannot go on once a signal, a fault or a trap has come.
///
/// # Safety
/// `to` must be a context that could be entered, and `from` the same or room for one.
unsafe fn refuse_overwritten_handler(from: *mut ucontext_t, to: *mut ucontext_t) {
    /// It marks a handler's context, in a field that libc leaves alone. The rest is the count of signals so far.
    const SUSPENDED: u64 = u64::from_be_bytes(*b"lc:h\0\0\0\0");
    if !in_program() {
        return;
    }
    let mark = SUSPENDED | u64::from(runtime::signals_relayed() as u32);
    // SAFETY: the caller's promise.
    unsafe {
        let is_handlers = (*to).uc_flags >> 32 == SUSPENDED >> 32
            && runtime::is_on_handlers_stack((*to).uc_mcontext.gregs[libc::REG_RSP as usize] as usize);
        if is_handlers && !((*to).uc_flags == mark && runtime::may_be_in_handler()) {
            crate::base::stop(format_args!(
                "went back into a signal handler that it had left by swapcontext; have the handler set a flag, and switch \
                 contexts outside it"
            ));
        } else if from != to && runtime::in_handler() {
            (*from).uc_flags = mark;
        }
    }
}
