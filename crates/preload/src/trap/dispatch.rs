//! Linux's *syscall user dispatch*, which turns each of a thread's system calls from outside this library into a `SIGSYS`.

use crate::base::actions::{change_action, keep_signal, restorer};
use crate::base::context::is_deputy;
use crate::base::image;
use crate::base::signal_set::Signals;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::system_calls::Deed;
use crate::remote::coherence;
use crate::restart::{files, is_active};
use libc::{REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RSI, c_int, siginfo_t, ucontext_t};
use lockclock_sys::platform::PR_SET_SYSCALL_USER_DISPATCH;
use rustix::io::Errno;
use std::cell::Cell;
use std::io;
use std::sync::OnceLock;

const PR_SYS_DISPATCH_ON: usize = 1;
/// The `si_code` of such a signal.
pub const SYS_USER_DISPATCH: c_int = 2;

type Handler = extern "C" fn(c_int, &siginfo_t, &mut ucontext_t);

static HANDLER: OnceLock<Handler> = OnceLock::new();
static OWN_CODE: OnceLock<std::ops::Range<usize>> = OnceLock::new();

/// Says what is to see the calls that are trapped.
pub fn choose(handler: Handler) {
    HANDLER.get_or_init(|| handler);
}

/// Traps the calling thread's system calls from now on.
pub fn start() -> io::Result<()> {
    let own_code = OWN_CODE.get_or_init(|| image::code_around((restorer as *const ()).addr()));
    keep_signal(libc::SIGSYS, *HANDLER.get().expect("it is chosen first"), libc::SA_NODEFER);
    // Returning from a fault is a system call too, and need not be seen.
    change_action(libc::SIGBUS, |_| ());
    change_action(libc::SIGSEGV, |_| ());
    Signals::blocked().without(libc::SIGSYS).block();
    let arguments = [PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, own_code.start, own_code.len()];
    // SAFETY: the handler is in place.
    unsafe { SystemCall::new(libc::SYS_prctl, arguments).make() }?;
    IS_TRAPPED.set(true);
    Ok(())
}

/// For the handler of a `SIGSYS` that was sent to a deputy. The kernel drops the signal of a trap while that is pending, and the call
/// would give its own number. So the thread makes it again.
///
/// Only such a call leaves it in another's code with its own address in `rcx` and its flags in `r11`, since [`mark_served`] and the stubs clear that.
pub fn repeat_if_swallowed(context: &mut ucontext_t) {
    const SYSCALL: [u8; 2] = [0x0f, 0x05];
    let registers = &mut context.uc_mcontext.gregs;
    let next = registers[libc::REG_RIP as usize];
    let call = next - SYSCALL.len() as i64;
    if IS_TRAPPED.get()
        && registers[libc::REG_RCX as usize] == next
&& registers[libc::REG_R11 as usize] as u8 != 0
        && OWN_CODE.get().is_some_and(|own| !own.contains(&(next as usize)))
        // SAFETY: it is code.
        && unsafe { *(call as *const [u8; 2]) } == SYSCALL
    {
        registers[libc::REG_RIP as usize] = call;
    }
}

/// For the handler of a deputy's trap. A system call spoils that register anyway.
pub fn mark_served(context: &mut ucontext_t) {
    context.uc_mcontext.gregs[libc::REG_R11 as usize] = 0;
}

/// For the handler: the call that has been trapped.
pub fn trapped_call(context: &ucontext_t) -> SystemCall {
    let registers = &context.uc_mcontext.gregs;
    let arguments =
        [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9].map(|name| registers[name as usize] as usize);
    // SAFETY: the program was about to make it.
    unsafe { SystemCall::new(registers[REG_RAX as usize], arguments) }
}

/// For the handler: makes this the call's result.
pub fn give(result: Result<usize, Errno>, context: &mut ucontext_t) {
    context.uc_mcontext.gregs[REG_RAX as usize] =
        result.map_or_else(|error| -i64::from(error.raw_os_error()), |value| value as i64);
}

/// Lets the calling thread's system calls through again.
pub fn stop_watching() {
    IS_TRAPPED.set(false);
    // SAFETY: it takes no pointer.
    _ = unsafe { SystemCall::new(libc::SYS_prctl, [PR_SET_SYSCALL_USER_DISPATCH]).make() };
}

thread_local! {
    static IS_TRAPPED: Cell<bool> = const { Cell::new(false) };
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
}

/// Traps the calls of a thread that is not the program's, if the job restarts or its files have [tokens](coherence).
pub fn watch_thread() {
    IS_WATCHED.set(is_active() || coherence::is_in_use());
    watch_again();
}

pub fn watch_again() {
    if IS_WATCHED.get() {
        start().expect("the program's thread could be watched");
    }
}

/// Whether the calling thread's calls are trapped only for what they do to files.
pub fn is_watched() -> bool {
    IS_WATCHED.get()
}

/// Makes a call of such a thread, unless a stub will do.
pub fn serve_watched(call: SystemCall) -> Emulated {
    // A deputy's interrupts are the signal that traps its calls, so it cannot block them. None is meant for a write.
    let writes = is_deputy() && matches!(call.deed(), Deed::Write { .. });
    (writes || files::concerns(call) || coherence::concerns(call)).then(|| {
        let mut results = std::iter::repeat_with(|| coherence::make(call, SystemCall::make));
        results.find(|result| !writes || *result != Err(Errno::INTR)).expect("there is always another")
    })
}
