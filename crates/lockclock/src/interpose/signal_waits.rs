//! A rank's `sigwait` and its kin, which go on waiting if they take a [duplicate](user_signals) of SIGUSR1 or SIGUSR2.

use super::upkeep::is_ranks_own;
use crate::next;
use crate::runtime::user_signals;
use libc::{c_int, siginfo_t, sigset_t, timespec};
use std::ptr::{null, null_mut};

#[unsafe(no_mangle)]
unsafe extern "C" fn sigtimedwait(
    set: *const sigset_t,
    place: *mut siginfo_t,
    timeout: *const timespec,
) -> c_int {
    let real = next!(fn sigtimedwait(*const sigset_t, *mut siginfo_t, *const timespec) -> c_int);
    // SAFETY: the caller owes libc pointers that are null or good. All zeroes is valid information.
    unsafe {
        if !is_ranks_own() {
            return real(set, place, timeout);
        }
        let mut info = std::mem::zeroed();
        while real(set, &mut info, timeout) > 0 {
            if user_signals::admit(&mut info) {
                place.as_mut().into_iter().for_each(|place| *place = info);
                return info.si_signo;
            }
        }
    }
    -1
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sigwaitinfo(set: *const sigset_t, place: *mut siginfo_t) -> c_int {
    // SAFETY: the caller's promise is the same.
    unsafe { sigtimedwait(set, place, null()) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sigwait(set: *const sigset_t, place: *mut c_int) -> c_int {
    // SAFETY: the caller owes libc a set, and room for a number.
    unsafe {
        loop {
            match (sigtimedwait(set, null_mut(), null()), *libc::__errno_location()) {
                (-1, libc::EINTR) => {}
                (-1, error) => return error,
                (signal, _) => {
                    place.write(signal);
                    return 0;
                }
            }
        }
    }
}
