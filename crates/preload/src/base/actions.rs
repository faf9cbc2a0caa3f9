//! Signals' actions as the kernel has them, beneath the handlers that the program sees.

use super::system_call::SystemCall;
use libc::{c_int, ucontext_t};
use std::arch::naked_asm;

const SA_RESTORER: c_int = 0x0400_0000;

/// The kernel's form of a signal's action.
#[derive(Default)]
#[repr(C)]
pub struct Action {
    pub handler: usize,
    flags: usize,
    restorer: usize,
    pub blocked: u64,
}

impl Action {
    /// Whether a system call that the signal has interrupted fails with `EINTR`.
    pub fn ends_calls(&self) -> bool {
        self.handler > libc::SIG_IGN && self.flags & libc::SA_RESTART as usize == 0
    }
}

/// Has the kernel itself call `handler` for a signal that is not the program's.
pub fn keep_signal(
    signal: c_int,
    handler: extern "C" fn(c_int, &libc::siginfo_t, &mut ucontext_t),
    flags: c_int,
) {
    let flags = (flags | libc::SA_SIGINFO | libc::SA_ONSTACK | SA_RESTORER) as usize;
    change_action(signal, |action| *action = Action { handler: handler as usize, flags, ..*action });
}

/// Makes a signal wait `during` the handler of another.
pub fn hold_off(signal: c_int, during: c_int) {
    change_action(during, |action| action.blocked |= 1 << (signal - 1));
}

/// Has the kernel do with a signal what it would by itself.
pub fn restore_default(signal: c_int) {
    change_action(signal, |action| action.handler = libc::SIG_DFL);
}

/// What the kernel does with a signal.
pub fn action_of(signal: c_int) -> Action {
    let mut action = Action::default();
    exchange(signal, std::ptr::null(), &mut action);
    action
}

fn exchange(signal: c_int, new: *const Action, old: *mut Action) {
    let arguments = [signal as usize, new as usize, old as usize, size_of::<u64>()];
    // SAFETY: each pointer is null or good.
    unsafe { SystemCall::new(libc::SYS_rt_sigaction, arguments) }.make_raw().expect("it is a signal");
}

/// Changes what the kernel does with a signal. Its handler then returns through [`restorer`].
pub fn change_action(signal: c_int, change: impl FnOnce(&mut Action)) {
    let mut action = action_of(signal);
    change(&mut action);
    action.restorer = (restorer as *const ()).addr() + 1;
    exchange(signal, &action, std::ptr::null_mut());
}

/// The same bytes as libc's, by which debuggers and unwinders know a signal's frame. They follow a `nop`, since
/// an unwinder looks up the byte before a return address, and would take the frame for one of the function that ends there.
///
/// # Safety
/// Only the return of a signal's handler may come here, to the second byte.
#[unsafe(naked)]
pub unsafe extern "C" fn restorer() {
    naked_asm!("nop", "mov rax, {number}", "syscall", "ud2", number = const libc::SYS_rt_sigreturn)
}
