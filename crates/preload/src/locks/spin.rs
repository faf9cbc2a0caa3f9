//! `pthread_spinlock_t` in shared memory. It is a mutex like any other: there is nothing to spin on.

use super::mutex::acquire;
use super::shared_or_libc;
use crate::base::errors::status;
use crate::base::patience::Patience;
use crate::synchronisation::synchronise;
use libc::{c_int, pthread_spinlock_t};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_spin_lock(lock: *mut pthread_spinlock_t) -> c_int {
    acquire(
        LockId(shared_or_libc!(lock, pthread_spin_lock(lock: *mut pthread_spinlock_t))),
        Patience::Endless,
    )
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_spin_trylock(lock: *mut pthread_spinlock_t) -> c_int {
    acquire(
        LockId(shared_or_libc!(lock, pthread_spin_trylock(lock: *mut pthread_spinlock_t))),
        Patience::None,
    )
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_spin_unlock(lock: *mut pthread_spinlock_t) -> c_int {
    let address = shared_or_libc!(lock, pthread_spin_unlock(lock: *mut pthread_spinlock_t));
    status(synchronise(Call::Unlock(LockId(address))))
}
