//! A rank's `sigwait` and its kin, which go on waiting if they take a [duplicate](user_signals) of a signal.

use crate::base::context::in_program;
use crate::base::errors::last_error;
use crate::base::interposers::interposers;
use libc::{c_int, siginfo_t, sigset_t, timespec};
use lockclock::runtime::user_signals;
use std::ptr::{null, null_mut};

interposers! {
    fn [sigtimedwait](set: *const sigset_t, place: *mut siginfo_t, timeout: *const timespec) -> c_int
        where !in_program() => wait(set, place, timeout);
    fn [sigwaitinfo](set: *const sigset_t, place: *mut siginfo_t) -> c_int where !in_program() => wait(set, place, null());
    fn [sigwait](set: *const sigset_t, place: *mut c_int) -> c_int where !in_program() => loop {
        match wait(set, null_mut(), null()) {
            -1 if last_error() == libc::EINTR => {}
            -1 => break last_error(),
            signal => {
                place.write(signal);
                break 0;
            }
        }
    };
}

/// # Safety
/// As for `sigtimedwait`.
unsafe fn wait(set: *const sigset_t, place: *mut siginfo_t, timeout: *const timespec) -> c_int {
    let real = lockclock::next!(fn sigtimedwait(*const sigset_t, *mut siginfo_t, *const timespec) -> c_int);
    // SAFETY: the caller's promise. All zeroes is valid information.
    unsafe {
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
