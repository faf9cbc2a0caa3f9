//! Sleeps that a request to pause would end early.

use crate::base::system_call::{Emulated, SystemCall};
use crate::restart::REQUESTS;
use libc::*;
use lockclock::runtime;
use lockclock_sys::clock;
use rustix::io::Errno;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Has `make` make a sleep again for as long as only a pause or an interrupt ends it, with what is left of its time.
pub fn outlast_pauses(mut call: SystemCall, make: impl Fn(SystemCall) -> Emulated) -> Emulated {
    let mut left = [0_u64; 2];
    let left = &raw mut left;
    let length = match call.number {
        SYS_nanosleep => Some(0),
        SYS_clock_nanosleep if call.arguments[1] == 0 => Some(2),
        _ => None,
    };
    if let Some(index) = length.filter(|index| call.arguments[index + 1] == 0) {
        // SAFETY: it has the form of a `timespec`, and outlives the call.
        call = unsafe { call.with(index + 1, left.addr()) };
    }
    loop {
        let before = (REQUESTS.load(Relaxed), runtime::signals_relayed(), clock::now());
        let result = make(call);
        if result != Some(Err(Errno::INTR))
            || REQUESTS.load(Relaxed) == before.0
            || runtime::signals_relayed() != before.1
        {
            return result;
        }
        // SAFETY: as above, and the kernel has written what is left of a sleep's length.
        call = unsafe {
            match length {
                Some(index) => call.with(index, call.arguments[index + 1]),
                None => shortened(call, clock::now().saturating_sub(before.2), left),
            }
        };
    }
}

/// Takes the time that has been `spent` off a timeout that the kernel does not count down.
///
/// # Safety
/// `left` must be good for as long as the result is used, since the new timeout may lie there.
unsafe fn shortened(call: SystemCall, spent: Duration, left: *mut [u64; 2]) -> SystemCall {
    let index = match call.number {
        SYS_poll | SYS_rt_sigtimedwait => 2,
        SYS_epoll_wait | SYS_epoll_pwait | SYS_epoll_pwait2 => 3,
        SYS_futex if call.arguments[1] as c_int & FUTEX_CMD_MASK == FUTEX_WAIT => 3,
        _ => return call,
    };
    // SAFETY: the caller's promise.
    unsafe {
        match (call.words(index), call.arguments[index] as c_int) {
            (Some([seconds, part]), _) => {
                let rest = Duration::new(seconds, part as u32).saturating_sub(spent);
                left.write([rest.as_secs(), rest.subsec_nanos().into()]);
                call.with(index, left.addr())
            }
            (None, milliseconds @ 1..) => {
                call.with(index, (milliseconds as usize).saturating_sub(spent.as_millis() as usize))
            }
            (None, _) => call,
        }
    }
}
