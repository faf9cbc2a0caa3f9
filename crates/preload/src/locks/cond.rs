//! `pthread_cond_t` in shared memory. It is named by its address, and its bytes hold only its clock.

use super::mutex::{pthread_mutex_lock, pthread_mutex_unlock};
use super::{any_lock, shared, shared_or_libc};
use crate::base::errors::status;
use crate::base::patience::deadline;
use crate::base::stores::settle;
use crate::synchronisation::{synchronise, synchronise_until};
use libc::{c_int, clockid_t, pthread_cond_t, pthread_condattr_t, pthread_mutex_t, timespec};
use lockclock::next;
use lockclock::runtime::{self, Deadline};
use lockclock_memory::Address;
use lockclock_protocol::call::Call;
use lockclock_protocol::{CondId, LockId};

const _: () =
    assert!(libc::CLOCK_REALTIME == 0, "all zeroes must be a condition variable with the default clock");

fn clock_of(cond: *mut pthread_cond_t) -> *mut clockid_t {
    cond.cast()
}

/// # Safety
/// `mutex` must be good for `pthread_mutex_lock`.
unsafe fn wait(cond: Address, mutex: *mut pthread_mutex_t, deadline: Option<Deadline>) -> c_int {
    let wait = |lock, publishes| {
        status(synchronise_until(Call::Wait { cond: CondId(cond), lock, publishes }, deadline))
    };
    if let Some(mutex) = shared(mutex) {
        any_lock::before_using(cond);
        return wait(LockId(mutex), true);
    }
    // A private mutex keeps no other worker out, so the variable's own address stands in as the lock.
    let lock = LockId(cond);
    // SAFETY: the caller's promise.
    match unsafe { pthread_mutex_unlock(mutex) } {
        0 => synchronise(Call::Lock(lock)).expect("only this function takes that lock"),
        error => return error,
    };
    let result = wait(lock, false);
    synchronise(Call::Unlock(lock)).expect("a wait ends with the lock held");
    // SAFETY: the caller's promise.
    unsafe { pthread_mutex_lock(mutex) };
    result
}

fn signal(cond: Address, all: bool) -> c_int {
    any_lock::before_using(cond);
    status(synchronise(Call::Signal { cond: CondId(cond), all, publishes: true }))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_init(
    cond: *mut pthread_cond_t,
    attributes: *const pthread_condattr_t,
) -> c_int {
    shared_or_libc!(cond, pthread_cond_init(cond: *mut pthread_cond_t, attributes: *const pthread_condattr_t));
    let mut clock = libc::CLOCK_REALTIME;
    // SAFETY: the caller's pointers are good.
    unsafe {
        if !attributes.is_null() {
            libc::pthread_condattr_getclock(attributes, &mut clock);
        }
        settle(clock_of(cond), clock);
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_destroy(cond: *mut pthread_cond_t) -> c_int {
    shared_or_libc!(cond, pthread_cond_destroy(cond: *mut pthread_cond_t));
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_signal(cond: *mut pthread_cond_t) -> c_int {
    signal(shared_or_libc!(cond, pthread_cond_signal(cond: *mut pthread_cond_t)), false)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_broadcast(cond: *mut pthread_cond_t) -> c_int {
    signal(shared_or_libc!(cond, pthread_cond_broadcast(cond: *mut pthread_cond_t)), true)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_wait(cond: *mut pthread_cond_t, mutex: *mut pthread_mutex_t) -> c_int {
    // SAFETY: the caller's pointers are good.
    unsafe {
        match (shared(cond), shared(mutex)) {
            (Some(cond), _) => wait(cond, mutex, None),
            (None, Some(_)) => runtime::fatal(format_args!(
                "no other worker can signal the private condition variable at {cond:p}; put it beside its mutex"
            )),
            (None, None) => {
                next!(fn pthread_cond_wait(*mut pthread_cond_t, *mut pthread_mutex_t) -> c_int)(cond, mutex)
            }
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_timedwait(
    cond: *mut pthread_cond_t,
    mutex: *mut pthread_mutex_t,
    moment: *const timespec,
) -> c_int {
    /// The word in which glibc keeps a private variable's clock, and the bit that stands for the monotonic one.
    const GLIBC_CLOCK: (usize, u32) = (36, 2);
    let real =
        next!(fn pthread_cond_timedwait(*mut pthread_cond_t, *mut pthread_mutex_t, *const timespec) -> c_int);
    // SAFETY: the caller's pointers are good.
    unsafe {
        let clock = match (shared(cond), shared(mutex)) {
            (Some(_), _) => clock_of(cond).read(),
            (None, Some(_)) if cond.byte_add(GLIBC_CLOCK.0).cast::<u32>().read() & GLIBC_CLOCK.1 != 0 => {
                libc::CLOCK_MONOTONIC
            }
            (None, Some(_)) => libc::CLOCK_REALTIME,
            (None, None) => return real(cond, mutex, moment),
        };
        pthread_cond_clockwait(cond, mutex, clock, moment)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_clockwait(
    cond: *mut pthread_cond_t,
    mutex: *mut pthread_mutex_t,
    clock: clockid_t,
    moment: *const timespec,
) -> c_int {
    // SAFETY: the caller's pointers are good.
    unsafe {
        if shared(cond).is_none() && shared(mutex).is_none() {
            let real = next!(fn pthread_cond_clockwait(*mut pthread_cond_t, *mut pthread_mutex_t, clockid_t, *const timespec) -> c_int);
            return real(cond, mutex, clock, moment);
        }
        // With a private variable this is a sleep, since signals to it go to libc.
        deadline(clock, *moment)
            .map_or(libc::EINVAL, |deadline| wait(Address(cond.addr() as u64), mutex, Some(deadline)))
    }
}
