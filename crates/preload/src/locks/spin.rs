//! `pthread_spinlock_t` in shared memory. It is a mutex like any other: there is nothing to spin on.

use super::mutex::acquire_as;
use super::stalled::{self, Kind};
use super::{is_shared, name_of};
use crate::base::errors::status;
use crate::base::interposers::interposers;
use crate::base::patience::Patience;
use crate::base::single_thread::holds;
use crate::synchronisation::synchronise;
use libc::{c_int, pthread_spinlock_t};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;

type Lock = *mut pthread_spinlock_t;

fn take(lock: LockId, patience: Patience) -> c_int {
    acquire_as(Kind::Small, lock, patience)
        .map(|()| stalled::note_kind(lock, Some(Kind::Small)))
        .err()
        .unwrap_or(0)
}

fn give_up(lock: LockId) -> c_int {
    stalled::note_kind(lock, None);
    match synchronise(Call::Unlock(lock)) {
        Err(_) if stalled::is_barred(lock, Kind::Small) && stalled::revive(lock) => 0,
        outcome => status(outcome),
    }
}

interposers! {
    fn [pthread_spin_init](lock: Lock, sharing: c_int) -> c_int as real where is_shared(lock) => {
        stalled::revive(LockId(name_of(lock)));
        // The memory has been used again without an unlock.
        if holds(LockId(name_of(lock))) {
            give_up(LockId(name_of(lock)));
        }
        real(lock, sharing)
    };
    fn [pthread_spin_lock](lock: Lock) -> c_int where is_shared(lock) => take(LockId(name_of(lock)), Patience::Endless);
    fn [pthread_spin_trylock](lock: Lock) -> c_int where is_shared(lock) => take(LockId(name_of(lock)), Patience::None);
    fn [pthread_spin_unlock](lock: Lock) -> c_int where is_shared(lock) => give_up(LockId(name_of(lock)));
}
