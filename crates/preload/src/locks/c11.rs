//! C11's mutexes and condition variables in a region. They are POSIX's within, but glibc does not call those by name.

use super::cond::{pthread_cond_broadcast, pthread_cond_signal, pthread_cond_timedwait, pthread_cond_wait};
use super::is_shared;
use super::mutex::{
    pthread_mutex_lock, pthread_mutex_timedlock, pthread_mutex_trylock, pthread_mutex_unlock,
};
use crate::base::interposers::interposers;
use libc::{c_int, pthread_cond_t, pthread_mutex_t, timespec};

type Mutex = *mut pthread_mutex_t;
type Cond = *mut pthread_cond_t;

/// `thrd_success`, `thrd_busy`, `thrd_timedout` or `thrd_error`.
fn result_of(error: c_int) -> c_int {
    match error {
        0 => 0,
        libc::EBUSY => 1,
        libc::ETIMEDOUT => 4,
        _ => 2,
    }
}

interposers! {
    fn [mtx_lock](mutex: Mutex) -> c_int where is_shared(mutex) => result_of(pthread_mutex_lock(mutex));
    fn [mtx_trylock](mutex: Mutex) -> c_int where is_shared(mutex) => result_of(pthread_mutex_trylock(mutex));
    fn [mtx_timedlock](mutex: Mutex, moment: *const timespec) -> c_int where is_shared(mutex)
        => result_of(pthread_mutex_timedlock(mutex, moment));
    fn [mtx_unlock](mutex: Mutex) -> c_int where is_shared(mutex) => result_of(pthread_mutex_unlock(mutex));
    fn [cnd_wait](cond: Cond, mutex: Mutex) -> c_int where is_shared(cond) || is_shared(mutex)
        => result_of(pthread_cond_wait(cond, mutex));
    fn [cnd_timedwait](cond: Cond, mutex: Mutex, moment: *const timespec) -> c_int where is_shared(cond) || is_shared(mutex)
        => result_of(pthread_cond_timedwait(cond, mutex, moment));
    fn [cnd_signal](cond: Cond) -> c_int where is_shared(cond) => result_of(pthread_cond_signal(cond));
    fn [cnd_broadcast](cond: Cond) -> c_int where is_shared(cond) => result_of(pthread_cond_broadcast(cond));
    fn [call_once](once: *mut libc::pthread_once_t, initialiser: extern "C" fn()) where is_shared(once) => {
        libc::pthread_once(once, initialiser);
    };
}
