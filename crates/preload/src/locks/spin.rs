//! `pthread_spinlock_t` in shared memory. It is a mutex like any other: there is nothing to spin on.

use super::mutex::acquire;
use super::{is_shared, name_of};
use crate::base::errors::status;
use crate::base::interposers::interposers;
use crate::base::patience::Patience;
use crate::synchronisation::synchronise;
use libc::{c_int, pthread_spinlock_t};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;

type Lock = *mut pthread_spinlock_t;

interposers! {
    fn [pthread_spin_lock](lock: Lock) -> c_int where is_shared(lock) => acquire(LockId(name_of(lock)), Patience::Endless).err().unwrap_or(0);
    fn [pthread_spin_trylock](lock: Lock) -> c_int where is_shared(lock) => acquire(LockId(name_of(lock)), Patience::None).err().unwrap_or(0);
    fn [pthread_spin_unlock](lock: Lock) -> c_int where is_shared(lock) => status(synchronise(Call::Unlock(LockId(name_of(lock)))));
}
