//! The thread's real signal mask, which is not always the one that the program sees.

use crate::next;
use libc::{SIGBUS, SIGSEGV, SIGSYS, SIGTRAP, c_int, c_long, sigset_t};
use std::mem::zeroed;

/// One more than the highest signal.
pub(crate) const SIGNALS: usize = 65;
pub(crate) const FAULTS: [c_int; 2] = [SIGSEGV, SIGBUS];
/// All signals but those by which the runtime traps an instruction, in the kernel's form.
pub(super) const AWAITABLE: u64 = !(bit(SIGSEGV) | bit(SIGBUS) | bit(SIGSYS) | bit(SIGTRAP));

const fn bit(signal: c_int) -> u64 {
    1 << (signal - 1)
}

pub(super) fn change_mask(how: c_int, signals: impl IntoIterator<Item = c_int>) -> sigset_t {
    // SAFETY: all zeroes is an empty set, and both are whole sets.
    unsafe {
        let (mut set, mut before) = (zeroed(), zeroed());
        signals.into_iter().for_each(|signal| _ = libc::sigaddset(&mut set, signal));
        real_sigmask()(how, &set, &mut before);
        before
    }
}

pub(crate) fn real_sigmask() -> unsafe extern "C" fn(c_int, *const sigset_t, *mut sigset_t) -> c_int {
    next!(fn pthread_sigmask(c_int, *const sigset_t, *mut sigset_t) -> c_int)
}

/// Sets the kernel's form of the mask.
pub(super) fn set_mask(mask: u64) {
    // SAFETY: it is a whole mask.
    unsafe { signal_call(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &mask, std::ptr::null_mut()) };
}

/// Blocks all signals but those of faults and of trapped system calls, and gives the kernel's form of the mask before.
pub(super) fn block_all_but_traps() -> u64 {
    let mut before = 0;
    // SAFETY: both are whole masks.
    unsafe {
        signal_call(libc::SYS_rt_sigprocmask, libc::SIG_BLOCK, &(AWAITABLE | bit(SIGTRAP)), &mut before)
    };
    before
}

/// Sets and reads a mask or an action without libc, whose system calls a threads program traps.
///
/// # Safety
/// The pointers must be null, or good for that call.
pub(super) unsafe fn signal_call<T>(number: c_long, what: c_int, new: *const T, old: *mut T) {
    let result: c_long;
    // SAFETY: the caller's promise.
    unsafe {
        std::arch::asm!(
            "syscall",
            inlateout("rax") number => result,
            in("rdi") c_long::from(what),
            in("rsi") new,
            in("rdx") old,
            in("r10") size_of::<u64>(),
            lateout("rcx") _,
            lateout("r11") _,
        );
    }
    assert_eq!(result, 0, "a thread may set its mask, and the action of a signal that can be caught");
}
