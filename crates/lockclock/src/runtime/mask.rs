//! The thread's real signal mask, which is not always the one that the program sees.

use crate::next;
use libc::{SIGBUS, SIGSEGV, c_int, sigset_t};
use std::mem::zeroed;

/// One more than the highest signal.
pub(crate) const SIGNALS: usize = 65;
pub(crate) const FAULTS: [c_int; 2] = [SIGSEGV, SIGBUS];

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
