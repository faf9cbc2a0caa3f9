//! `pthread_cond_t` in shared memory. It is named by its address, and its bytes hold only its clock and its waiters' mutex.

use super::inherited::{by_libc, is_inherited};
use super::mutex::{after_lock, pthread_mutex_lock, pthread_mutex_unlock, refuses_stranger};
use super::stalled::{self, Kind};
use super::{is_shared, name_of};
use crate::base::errors::status;
use crate::base::interposers::interposers;
use crate::base::patience::{Patience, deadline};
use crate::base::stores::settle;
use crate::restart::{self, owners};
use crate::synchronisation::{publish, synchronise, synchronise_until};
use libc::{c_int, clockid_t, pthread_cond_t, pthread_condattr_t, pthread_mutex_t, timespec};
use lockclock::runtime::{self, Deadline, conds};
use lockclock_protocol::call::Call;
use lockclock_protocol::{CondId, LockId};

const _: () =
    assert!(libc::CLOCK_REALTIME == 0, "all zeroes must be a condition variable with the default clock");

type Cond = *mut pthread_cond_t;
type Mutex = *mut pthread_mutex_t;

fn clock_of(cond: Cond) -> *mut clockid_t {
    cond.cast()
}

fn mutex_of(cond: Cond) -> *mut u64 {
    cond.cast::<u64>().wrapping_add(1)
}

/// # Safety
/// `mutex` must be good for `pthread_mutex_lock`.
unsafe fn wait(cond: Cond, mutex: Mutex, deadline: Option<Deadline>) -> c_int {
    // SAFETY: the caller's promise, and it has nothing to drop.
    unsafe { runtime::cancellation::point(|| await_signal(cond, mutex, deadline)) }
}

/// # Safety
/// As above.
unsafe fn await_signal(variable: Cond, mutex: Mutex, deadline: Option<Deadline>) -> c_int {
    let cond = name_of(variable);
    let wait = |lock, publishes| {
        status(synchronise_until(Call::Wait { cond: CondId(cond), lock, publishes }, deadline))
    };
    if is_shared(mutex) && refuses_stranger(LockId(name_of(mutex))) {
        return libc::EPERM;
    } else if is_shared(mutex) {
        let lock = LockId(name_of(mutex));
        if is_shared(variable) {
            // SAFETY: the word is the caller's variable's.
            unsafe { conds::note_wait(mutex_of(variable), lock) };
        }
        return match wait(lock, true) {
            libc::EPERM => libc::EPERM,
            outcome => stalled::admit(lock, Kind::Mutex, Patience::Endless)
                .and_then(|()| after_lock(lock))
                .err()
                .unwrap_or(outcome),
        };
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

/// # Safety
/// `cond` must be a shared variable.
unsafe fn signal(cond: Cond, all: bool) -> c_int {
    // SAFETY: the caller's promise.
    status(unsafe { conds::signal((CondId(name_of(cond)), mutex_of(cond)), all, publish, synchronise) })
}

/// The clock of a variable that may be private, and so libc's.
unsafe fn read_clock(cond: Cond) -> clockid_t {
    /// The word in which glibc keeps a private variable's clock, and the bit that stands for the monotonic one.
    const GLIBC_CLOCK: (usize, u32) = (36, 2);
    // SAFETY: the caller's pointer is good.
    unsafe {
        if is_shared(cond) {
            clock_of(cond).read()
        } else if cond.byte_add(GLIBC_CLOCK.0).cast::<u32>().read() & GLIBC_CLOCK.1 != 0 {
            libc::CLOCK_MONOTONIC
        } else {
            libc::CLOCK_REALTIME
        }
    }
}

interposers! {
    fn [pthread_cond_init](cond: Cond, attributes: *const pthread_condattr_t) -> c_int where is_shared(cond) => {
        let mut clock = libc::CLOCK_REALTIME;
        if !attributes.is_null() {
            libc::pthread_condattr_getclock(attributes, &mut clock);
        }
        settle(clock_of(cond), clock);
        settle(mutex_of(cond), 0);
        0
    };
    fn [pthread_cond_destroy](cond: Cond) -> c_int as real => if is_shared(cond) { 0 } else { by_libc(cond, || real(cond)) };
    fn [pthread_cond_signal](cond: Cond) -> c_int as real
        => if is_shared(cond) { signal(cond, false) } else { by_libc(cond, || real(cond)) };
    fn [pthread_cond_broadcast](cond: Cond) -> c_int as real
        => if is_shared(cond) { signal(cond, true) } else { by_libc(cond, || real(cond)) };
    fn [pthread_cond_wait](cond: Cond, mutex: Mutex) -> c_int as real where is_seen(cond, mutex) => {
        if !is_shared(cond) && !is_shared(mutex) {
            return owners::waiting(mutex, || real(cond, mutex));
        } else if !is_shared(cond) {
            runtime::fatal(format_args!(
                "no other worker can signal the private condition variable at {cond:p}; put it beside its mutex"
            ));
        }
        wait(cond, mutex, None)
    };
    fn [pthread_cond_timedwait](cond: Cond, mutex: Mutex, moment: *const timespec) -> c_int as real
        where is_seen(cond, mutex) => match is_shared(cond) || is_shared(mutex) {
            true => pthread_cond_clockwait(cond, mutex, read_clock(cond), moment),
            false => owners::waiting(mutex, || real(cond, mutex, moment)),
        };
    /// With a private variable this is a sleep, since signals to it go to libc.
    fn [pthread_cond_clockwait](cond: Cond, mutex: Mutex, clock: clockid_t, moment: *const timespec) -> c_int as real
        where is_seen(cond, mutex) => match is_shared(cond) || is_shared(mutex) {
            true => deadline(clock, *moment).map_or(libc::EINVAL, |deadline| wait(cond, mutex, Some(deadline))),
            false => owners::waiting(mutex, || real(cond, mutex, clock, moment)),
        };
}

/// Whether a wait is ours to make, or a job that restarts must know of it.
///
/// # Safety
/// The pointers must be good.
unsafe fn is_seen(cond: Cond, mutex: Mutex) -> bool {
    if is_inherited(cond) {
        // SAFETY: the caller's pointer is good. libc would take the mutex's name for a count of past waiters, and never sleep.
        unsafe { settle(mutex_of(cond), 0) };
    }
    is_shared(cond) || is_shared(mutex) || restart::is_active()
}
