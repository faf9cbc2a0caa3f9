//! `liblockclock.so`: the functions of `lockclock.h`, and stand-ins for those of libc that must know about
//! shared memory.
//!
//! Every stand-in asks of its caller what libc's function asks, and hands private memory on to that function.

mod allocator;
mod api;
mod barrier;
mod cond;
mod mutex;
mod stdio;
mod system;

use libc::{c_int, clockid_t, timespec};
use lockclock::runtime::{self, Deadline};
use lockclock_memory::Address;
use lockclock_protocol::call::Refusal;
use std::time::Duration;

/// The object's name in the job, if it lies in shared memory.
fn shared<T>(object: *const T) -> Option<Address> {
    runtime::is_shared(object.addr()).then_some(Address(object.addr() as u64))
}

/// Hands a call on to libc's own function, unless `$object` is shared. Else gives its [`Address`].
macro_rules! shared_or_libc {
    ($object:ident, $name:ident($($argument:ident: $type:ty),*)) => {
        match $crate::shared($object) {
            Some(address) => address,
            // SAFETY: our caller has promised what libc's function asks.
            None => return unsafe { lockclock::next!(fn $name($($type),*) -> libc::c_int)($($argument),*) },
        }
    };
}
use shared_or_libc;

/// The POSIX error for a refusal.
fn errno(refusal: Refusal) -> c_int {
    match refusal {
        Refusal::Busy => libc::EBUSY,
        Refusal::TimedOut => libc::ETIMEDOUT,
        Refusal::NotHeld => libc::EPERM,
        Refusal::Deadlock => libc::EDEADLK,
        Refusal::OwnerDead => libc::EOWNERDEAD,
        Refusal::NoSpace => libc::ENOMEM,
        Refusal::WrongSize => libc::EINVAL,
        Refusal::NoSuchWorker => libc::ESRCH,
    }
}

/// What a `pthread_` function returns for an outcome.
fn status<T>(outcome: Result<T, Refusal>) -> c_int {
    outcome.map_or_else(errno, |_| 0)
}

/// `None` is `EINVAL`.
fn deadline(clock: clockid_t, moment: timespec) -> Option<Deadline> {
    let nanoseconds = u32::try_from(moment.tv_nsec).ok().filter(|&count| count < 1_000_000_000)?;
    let moment = Duration::new(moment.tv_sec.max(0) as u64, nanoseconds);
    match clock {
        libc::CLOCK_MONOTONIC => Some(Deadline::Monotonic(moment)),
        libc::CLOCK_REALTIME => Some(Deadline::Realtime(moment)),
        _ => None,
    }
}

/// Stores `value` unless it is there already, so that setting up zeroed objects makes no page dirty.
///
/// # Safety
/// `place` must be good for reads and writes.
unsafe fn settle<T: PartialEq>(place: *mut T, value: T) {
    // SAFETY: the caller's promise.
    unsafe {
        if place.read() != value {
            place.write(value);
        }
    }
}
