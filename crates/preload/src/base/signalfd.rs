//! Reads and waits in a process of a threads program that has made a `signalfd` for a signal that the command passes on.
//!
//! The kernel shows every copy of such a signal there. A read is [filtered](signalfd::filter). A `poll` or `select` that a duplicate
//! has woken is made again, so that the read which follows it does not block. An `epoll_wait` cannot be made again, since that
//! would lose its edge-triggered events.

use super::context::{Flag, is_child};
use super::signal_set::Signals;
use super::system_call::SystemCall;
use libc::*;
use lockclock::runtime::signalfd::{self, Readiness};
use lockclock::runtime::{self, Deadline, user_signals};
use lockclock_sys::user_signal::PASSED;
use rustix::io::Errno;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Those that any `signalfd` here has been for.
static READ_HERE: AtomicU64 = AtomicU64::new(0);
static USES_EPOLL: Flag = Flag::new();

/// To be told before the program makes a `signalfd` for these.
pub fn note_set(signals: Signals) {
    READ_HERE.fetch_or(signals.0 & PASSED.into_iter().fold(Signals(0), Signals::with).0, Relaxed);
}

/// Whether a call must be made by [`make`].
pub fn concerns(call: SystemCall) -> bool {
    READ_HERE.load(Relaxed) != 0
        && (matches!(call.number, SYS_read | SYS_readv | SYS_poll | SYS_ppoll | SYS_select | SYS_pselect6)
            || matches!(call.number, SYS_epoll_wait | SYS_epoll_pwait | SYS_epoll_pwait2))
        && !is_child()
}

pub fn make(call: SystemCall, make: impl Fn(SystemCall) -> Result<usize, Errno>) -> Result<usize, Errno> {
    match call.number {
        SYS_read | SYS_readv => read(call, make),
        SYS_poll | SYS_ppoll | SYS_select | SYS_pselect6 => wait(call, make),
        _ => {
            USES_EPOLL.set(true);
            make(call)
        }
    }
}

fn read(call: SystemCall, make: impl Fn(SystemCall) -> Result<usize, Errno>) -> Result<usize, Errno> {
    loop {
        let length = make(call)?;
        let readiness = if USES_EPOLL.get() { Readiness::MayBeFalse } else { Readiness::True };
        let filter = |filled: &mut [u8]| signalfd::filter(call.arguments[0] as c_int, filled, readiness);
        let kept = match call.places(1).next().and_then(|first| first.get_mut(..length)) {
            Some(filled) => filter(filled),
            None => runtime::privately(|| {
                let mut filled = Vec::from_iter(call.places(1).flatten().take(length).map(|byte| *byte));
                let kept = filter(&mut filled);
                call.places(1).flatten().zip(filled).for_each(|(place, byte)| *place = byte);
                kept
            }),
        };
        if kept != Err(Errno::INTR) {
            return kept;
        }
    }
}

fn wait(mut call: SystemCall, make: impl Fn(SystemCall) -> Result<usize, Errno>) -> Result<usize, Errno> {
    // The kernel overwrites the sets of a `select`. It leaves the time that remains in the arguments of all but `poll`.
    let is_select = matches!(call.number, SYS_select | SYS_pselect6);
    let sets = move || (1..=3).filter(move |_| is_select).flat_map(move |index| call.places(index)).flatten();
    let asked = runtime::privately(|| Vec::from_iter(sets().map(|byte| *byte)));
    let timeout = u64::try_from(call.arguments[2] as c_int).ok().filter(|_| call.number == SYS_poll);
    let end = timeout.map(Duration::from_millis).map(Deadline::after);
    loop {
        let ready = make(call)?;
        let read_here = PASSED.into_iter().filter(|&it| Signals(READ_HERE.load(Relaxed)).has(it));
        if ready == 0 || read_here.filter(|&it| user_signals::drop_duplicate(it)).count() == 0 {
            return Ok(ready);
        }
        sets().zip(&asked).for_each(|(place, &byte)| *place = byte);
        if let Some(end) = end {
            // SAFETY: it is only a number.
            call = unsafe { call.with(2, end.left().as_micros().div_ceil(1000) as usize) };
        }
    }
}
