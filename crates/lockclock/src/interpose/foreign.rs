//! C code within a Rust rank. Only `liblockclock.so` has POSIX's locks, and libc's would keep no other rank out of a region.

use super::Next;
use super::rebind::{self, StandIn, StandIns};
use crate::runtime;
use libc::{c_int, c_void};
use lockclock_protocol::job::Mode;

/// Gives a [`StandIn`] for each function, whose first argument is the lock. None has more than four.
macro_rules! guards {
    ($($name:ident),+ $(,)?) => {
        [$({
            static REAL: Next = Next::new(concat!(stringify!($name), "\0"));
            unsafe extern "C-unwind" fn guard(lock: usize, second: usize, third: usize, fourth: usize) -> c_int {
                refuse_in_region(stringify!($name), lock);
                type Function = unsafe extern "C-unwind" fn(usize, usize, usize, usize) -> c_int;
                // SAFETY: the function gets its caller's arguments, in the same registers, and ignores the rest.
                unsafe { std::mem::transmute::<*mut c_void, Function>(REAL.address())(lock, second, third, fourth) }
            }
            (REAL.name(), StandIn { real: REAL.address().addr(), ours: (guard as *const ()).addr() })
        }),+]
    };
}

fn refuse_in_region(function: &str, lock: usize) {
    if runtime::is_shared(lock) {
        runtime::fatal(format_args!(
            "a Rust rank called {function} in a region, where it would keep no other rank out; use the locks of the crate \
             `lockclock` there"
        ));
    }
}

fn stand_ins() -> StandIns {
    StandIns::from(guards![
        pthread_mutex_lock,
        pthread_mutex_trylock,
        pthread_mutex_timedlock,
        pthread_mutex_clocklock,
        pthread_rwlock_rdlock,
        pthread_rwlock_tryrdlock,
        pthread_rwlock_timedrdlock,
        pthread_rwlock_clockrdlock,
        pthread_rwlock_wrlock,
        pthread_rwlock_trywrlock,
        pthread_rwlock_timedwrlock,
        pthread_rwlock_clockwrlock,
        pthread_spin_lock,
        pthread_spin_trylock,
        pthread_cond_wait,
        pthread_cond_timedwait,
        pthread_cond_clockwait,
        pthread_barrier_wait,
        pthread_once,
        sem_wait,
        sem_trywait,
        sem_timedwait,
        sem_clockwait,
        sem_post,
        mtx_lock,
        mtx_trylock,
        mtx_timedlock,
        cnd_wait,
        cnd_timedwait,
        call_once,
    ])
}

/// To be called before the program is given a region. In the library it does nothing, since that has chosen already.
pub(crate) fn guard_locks() {
    if runtime::joined() && runtime::welcome().job.mode != Mode::Threads {
        rebind::install(|| super::hand_overs::with_stand_ins(stand_ins()));
    }
}
