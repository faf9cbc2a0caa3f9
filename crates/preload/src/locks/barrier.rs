//! `pthread_barrier_t` in shared memory.

use super::shared_or_libc;
use crate::base::errors::errno;
use crate::synchronisation::synchronise;
use libc::{c_int, c_uint, pthread_barrier_t, pthread_barrierattr_t};
use lockclock::runtime;
use lockclock_protocol::call::{Answer, Barrier, Call, Question};
use lockclock_protocol::job::Mode;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// What a barrier's bytes hold.
#[derive(Clone, Copy)]
#[repr(C)]
struct Settings {
    instance: u64,
    /// Zero if it is not set up.
    count: u32,
}

const _: () = assert!(size_of::<Settings>() <= size_of::<pthread_barrier_t>());

/// A number for a barrier that takes the place of `previous`, so that it is not broken by an old death.
fn next_instance(previous: u64) -> u64 {
    static MADE: AtomicU32 = AtomicU32::new(0);
    let welcome = runtime::welcome();
    match welcome.job.mode {
        // Ranks run the same code, so several may set up one barrier at once. They must agree.
        Mode::Ranks(_) => previous.wrapping_add(1),
        // A thread's barrier may lie in memory that has been cleared since the last one.
        Mode::Threads => u64::from(welcome.worker.0) << 32 | u64::from(MADE.fetch_add(1, Relaxed)),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_barrier_init(
    barrier: *mut pthread_barrier_t,
    attributes: *const pthread_barrierattr_t,
    count: c_uint,
) -> c_int {
    shared_or_libc!(
        barrier,
        pthread_barrier_init(barrier: *mut pthread_barrier_t, attributes: *const pthread_barrierattr_t, count: c_uint)
    );
    if count == 0 || count > c_int::MAX as c_uint {
        return libc::EINVAL;
    }
    // SAFETY: the caller's pointer is good, for more bytes than these.
    let settings = unsafe { &mut *barrier.cast::<Settings>() };
    settings.instance = next_instance(settings.instance);
    settings.count = count;
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_barrier_destroy(barrier: *mut pthread_barrier_t) -> c_int {
    shared_or_libc!(barrier, pthread_barrier_destroy(barrier: *mut pthread_barrier_t));
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_barrier_wait(barrier: *mut pthread_barrier_t) -> c_int {
    let address = shared_or_libc!(barrier, pthread_barrier_wait(barrier: *mut pthread_barrier_t));
    // SAFETY: the caller's pointer is good.
    let Settings { instance, count } = unsafe { *barrier.cast() };
    if count == 0 {
        runtime::warn(format_args!(
            "the barrier at {barrier:p} is not set up; call pthread_barrier_init, then lockclock_barrier"
        ));
        return libc::EINVAL;
    }
    match synchronise(Call::Ask(Question::Barrier(Barrier::At { address, count, instance }))) {
        Ok(Answer::Passed { serial: true }) => libc::PTHREAD_BARRIER_SERIAL_THREAD,
        Ok(_) => 0,
        Err(refusal) => errno(refusal),
    }
}
