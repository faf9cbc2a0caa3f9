//! Sleeps that a request to pause would end early.

use crate::base::system_call::{Emulated, SystemCall};
use crate::restart::REQUESTS;
use libc::*;
use lockclock::runtime;
use lockclock_sys::clock;
use rustix::io::Errno;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// How a call is given the length of its sleep, and in which argument.
#[derive(Clone, Copy)]
enum Timeout {
    Milliseconds(usize),
    /// A `timespec` that the kernel only reads.
    Constant(usize),
    /// Seconds and parts of so many nanoseconds, where the kernel leaves what is left for the program.
    CountedDown(usize, u32),
}

impl Timeout {
    /// `None` if the call has a deadline, or sleeps by a clock that a pause does not advance.
    fn of(call: SystemCall) -> Option<Self> {
        let [first, second, ..] = call.arguments.map(|it| it as c_int);
        let is_real = [CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_TAI].contains(&first);
        Some(match call.number {
            SYS_poll => Self::Milliseconds(2),
            SYS_epoll_wait | SYS_epoll_pwait => Self::Milliseconds(3),
            SYS_nanosleep => Self::Constant(0),
            SYS_clock_nanosleep if second & TIMER_ABSTIME == 0 && is_real => Self::Constant(2),
            SYS_rt_sigtimedwait => Self::Constant(2),
            SYS_epoll_pwait2 => Self::Constant(3),
            SYS_futex if second & FUTEX_CMD_MASK == FUTEX_WAIT => Self::Constant(3),
            SYS_select => Self::CountedDown(4, 1000),
            SYS_pselect6 => Self::CountedDown(4, 1),
            SYS_ppoll => Self::CountedDown(2, 1),
            _ => return None,
        })
    }

    /// `None` if it has no end, or the kernel will refuse it.
    fn length(self, call: SystemCall) -> Option<Duration> {
        let (index, unit) = match self {
            Self::Milliseconds(index) => {
                return u64::try_from(call.arguments[index] as c_int).ok().map(Duration::from_millis);
            }
            Self::Constant(index) => (index, 1),
            Self::CountedDown(index, unit) => (index, unit),
        };
        let [seconds, parts] = call.words(index)?;
        Duration::from_secs(seconds).checked_add(Duration::from_nanos(parts.checked_mul(unit.into())?))
    }

    /// The same call with another length.
    ///
    /// # Safety
    /// `room` must be good for as long as the result is used, and the call must have had a [length](Self::length).
    unsafe fn set(self, call: SystemCall, left: Duration, room: *mut [u64; 2]) -> SystemCall {
        let words = |unit: u32| [left.as_secs(), (left.subsec_nanos() / unit).into()];
        // SAFETY: the caller's promise, and the kernel has written to a timeout that it counts down.
        unsafe {
            match self {
                Self::Milliseconds(index) => call.with(index, left.as_nanos().div_ceil(1_000_000) as usize),
                Self::Constant(index) => {
                    room.write(words(1));
                    call.with(index, room.expose_provenance())
                }
                Self::CountedDown(index, unit) => {
                    call.places(index)
                        .for_each(|it| it.copy_from_slice(words(unit).map(u64::to_ne_bytes).as_flattened()));
                    call
                }
            }
        }
    }
}

/// Has `make` make a sleep again for as long as only a pause or an interrupt ends it. The time in a pause counts as slept.
pub fn outlast_pauses(mut call: SystemCall, make: impl Fn(SystemCall) -> Emulated) -> Emulated {
    let (mut room, start) = ([0_u64; 2], clock::now());
    let room = &raw mut room;
    let timeout = Timeout::of(call).and_then(|it| Some((it, it.length(call)?)));
    let is_by_processor = call.number == SYS_clock_nanosleep
        && timeout.is_none()
        && call.arguments[1] as c_int & TIMER_ABSTIME == 0;
    if is_by_processor && call.arguments[3] == 0 {
        // SAFETY: it has the form of a `timespec`, and outlives the call.
        call = unsafe { call.with(3, room.expose_provenance()) };
    }
    loop {
        let before = (REQUESTS.load(Relaxed), runtime::signals_relayed());
        let result = make(call);
        if result != Some(Err(Errno::INTR))
            || REQUESTS.load(Relaxed) == before.0
            || runtime::signals_relayed() != before.1
        {
            return result;
        }
        // SAFETY: as above, and the kernel has written what is left of a sleep by a processor's clock.
        call = unsafe {
            match timeout {
                Some((timeout, length)) => {
                    timeout.set(call, length.saturating_sub(clock::now().saturating_sub(start)), room)
                }
                None if is_by_processor => call.with(2, call.arguments[3]),
                None => call,
            }
        };
    }
}
