//! `pthread_barrier_t` in shared memory.

use super::{is_shared, name_of};
use crate::base::errors::errno;
use crate::base::interposers::interposers;
use crate::synchronisation::synchronise;
use libc::{c_int, c_uint, pthread_barrier_t, pthread_barrierattr_t};
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::call::{Answer, Barrier, Call, Question};
use lockclock_protocol::job::Mode;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// What a barrier's bytes hold.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Settings {
    instance: u64,
    /// Zero if it is not set up.
    count: u32,
}

const _: () = assert!(size_of::<Settings>() <= size_of::<pthread_barrier_t>());

/// A number for a barrier that takes the place of `previous`, so that it is not broken by an old death.
fn next_instance(previous: u64) -> u64 {
    match runtime::welcome().job.mode {
        // Ranks run the same code, so several may set up one barrier at once. They must agree.
        Mode::Ranks(_) => previous.wrapping_add(1),
        // A thread's barrier may lie in memory that has been cleared since the last one.
        Mode::Threads => new_instance(),
    }
}

/// A number that no other barrier of a threads program has.
pub fn new_instance() -> u64 {
    static MADE: AtomicU32 = AtomicU32::new(0);
    u64::from(runtime::welcome().worker.0) << 32 | u64::from(MADE.fetch_add(1, Relaxed))
}

impl Settings {
    fn set_up(&mut self, count: c_uint) -> c_int {
        if count == 0 || count > c_int::MAX as c_uint {
            return libc::EINVAL;
        }
        (self.instance, self.count) = (next_instance(self.instance), count);
        if runtime::welcome().job.outlives_workers() {
            let barrier = Barrier::At { address: name_of(self), count, instance: self.instance };
            runtime::call(Call::Ask(Question::NewBarrier(barrier))).expect("any barrier may be set up");
        }
        0
    }

    fn wait(self, address: Address) -> c_int {
        let Self { instance, count } = self;
        if count == 0 {
            runtime::warn(format_args!(
                "the barrier at {:#x} is not set up; call pthread_barrier_init, then lockclock_barrier",
                address.0
            ));
            return libc::EINVAL;
        }
        super::once::before_ranks_handover();
        match synchronise(Call::Ask(Question::Barrier(Barrier::At { address, count, instance }))) {
            Ok(Answer::Passed { serial: true }) => libc::PTHREAD_BARRIER_SERIAL_THREAD,
            Ok(_) => 0,
            Err(refusal) => errno(refusal),
        }
    }
}

interposers! {
    fn [pthread_barrier_init](barrier: *mut Settings, attributes: *const pthread_barrierattr_t, count: c_uint) -> c_int
        where is_shared(barrier) => (*barrier).set_up(count);
    fn [pthread_barrier_destroy](barrier: *mut Settings) -> c_int where is_shared(barrier) => 0;
    fn [pthread_barrier_wait](barrier: *mut Settings) -> c_int where is_shared(barrier) => (*barrier).wait(name_of(barrier));
}
