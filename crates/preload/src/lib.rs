//! `liblockclock.so`: the functions of `lockclock.h`, and stand-ins for those of libc that must know about
//! shared memory.
//!
//! Every stand-in asks of its caller what libc's function asks, and hands private memory on to that function.

mod any_lock;
mod api;
mod barrier;
mod cond;
mod mutex;
#[cfg(target_arch = "x86_64")]
mod openmp;
mod owners;
mod patience;
mod rwlock;
mod semaphore;
mod spin;
mod stdio;
mod system;
#[cfg(target_arch = "x86_64")]
mod threads;

/// Threads mode exists only on x86-64. Elsewhere every worker is a rank, which these do not concern.
#[cfg(not(target_arch = "x86_64"))]
mod threads {
    pub fn before(_: &crate::Call) {}
    pub fn after() {}
    pub fn is_still_private(_: usize) -> bool {
        false
    }
    pub fn is_stalled(_: lockclock_protocol::LockId) -> bool {
        false
    }
    pub use is_stalled as revive;
    pub use is_still_private as reach;

    pub mod serial {
        pub fn enter(_: lockclock_protocol::LockId) {}
        pub fn leave() {}
        pub use {enter as resume, leave as before_signal};
        pub fn aside<T>(call: crate::Call, make_call: impl FnOnce(crate::Call) -> T) -> T {
            make_call(call)
        }
    }

    pub mod solitude {
        pub fn elide(_: &crate::Call) -> Option<crate::Outcome> {
            None
        }
        pub fn holds(lock: lockclock_protocol::LockId) -> bool {
            crate::runtime::inspect(move |worker| worker.holds(lock))
        }
    }

    pub mod streams {
        use libc::FILE;
        pub fn is_foreign(_: *mut FILE) -> bool {
            false
        }
        pub fn opening(open: impl FnOnce() -> *mut FILE) -> *mut FILE {
            open()
        }
        pub use opening as piping;
        pub fn while_locked<R>(_: *mut FILE, work: impl FnOnce() -> R) -> R {
            work()
        }
        pub fn reopening(_: *mut FILE, open: impl FnOnce() -> *mut FILE) -> *mut FILE {
            open()
        }
        pub unsafe fn read_foreign(_: *mut FILE, _: *mut u8, _: usize) -> usize {
            0
        }
    }
}

use libc::c_int;
use lockclock::runtime::{self, Deadline};
use lockclock_memory::{Address, Stamp};
use lockclock_protocol::call::{Answer, Call, Outcome, Refusal};
use std::ops::Range;

#[global_allocator]
static HEAP: lockclock::Heap = lockclock::Heap;

/// The object's name in the job, if it lies in shared memory.
fn shared<T>(object: *const T) -> Option<Address> {
    threads::reach(object.addr());
    runtime::is_shared(object.addr()).then_some(Address(object.addr() as u64))
}

/// Hands a call on to libc's own function, unless `$object` is shared. Else gives its [`Address`].
/// One that locks or unlocks names the function of [`owners`] that is to count it.
macro_rules! shared_or_libc {
    ($object:ident, $name:ident($($argument:ident: $type:ty),*), $around:ident) => {
        match $crate::shared($object) {
            Some(address) => address,
            None => {
                let real = lockclock::next!(fn $name($($type),*) -> libc::c_int);
                // SAFETY: our caller has promised what libc's function asks.
                return unsafe { $crate::owners::$around($object, || real($($argument),*)) };
            }
        }
    };
    ($object:ident, $name:ident($($argument:ident: $type:ty),*)) => {
        match $crate::shared($object) {
            Some(address) => address,
            // SAFETY: our caller has promised what libc's function asks.
            None => return unsafe { lockclock::next!(fn $name($($type),*) -> libc::c_int)($($argument),*) },
        }
    };
}
use shared_or_libc;

/// Makes a call by which the program synchronises.
fn synchronise(call: Call) -> Outcome {
    synchronise_until(call, None)
}

fn synchronise_until(call: Call, deadline: Option<Deadline>) -> Outcome {
    threads::serial::aside(call, |call| {
        threads::solitude::elide(&call).unwrap_or_else(|| {
            threads::before(&call);
            let outcome = runtime::call_until(call, deadline);
            threads::after();
            outcome
        })
    })
}

/// Counts shared bytes as written, even where they hold what this worker already saw there. It is refused only
/// for a page that is lost.
fn rewrite(range: Range<usize>) -> Outcome {
    if threads::is_still_private(range.start) {
        return Ok(Answer::Done);
    }
    let range = Address(range.start as u64)..Address(range.end as u64);
    runtime::call(Call::Rewrite { range, after: Stamp::ZERO })
}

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
        Refusal::Lost(_) => libc::ENOTRECOVERABLE,
    }
}

/// What a `pthread_` function returns for an outcome.
fn status<T>(outcome: Result<T, Refusal>) -> c_int {
    outcome.map_or_else(errno, |_| 0)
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
