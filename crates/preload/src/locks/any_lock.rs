//! `std::condition_variable_any`, which waits and signals under a mutex of its own.
//!
//! The program's mutex so never meets a condition variable, and under `auto` would never publish. It is the one that
//! was unlocked last: a wait unlocks it once the inner mutex is held, and a signal usually follows its section. A signal
//! from within the section needs no help.

use crate::base::context::ProcessWide;
use crate::base::single_thread::holds;
use crate::synchronisation::synchronise;
use libc::pthread_cond_t;
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::Consistency;
use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static LAST_LOCKED: AtomicU64 = AtomicU64::new(0);
static LAST_UNLOCKED: AtomicU64 = AtomicU64::new(0);
/// The mutexes that this worker has made publish.
static PUBLISHING: ProcessWide<BTreeSet<LockId>> = ProcessWide::new(BTreeSet::new());

pub(crate) fn note_lock(LockId(Address(mutex)): LockId) {
    LAST_LOCKED.store(mutex, Relaxed);
}

pub(crate) fn note_unlock(LockId(Address(mutex)): LockId) {
    LAST_UNLOCKED.store(mutex, Relaxed);
}

/// To be told of each wait and signal. Makes the program's mutex publish, if `cond` is part of such an object.
pub(crate) fn before_using(cond: Address) {
    let [inner, outer] = [&LAST_LOCKED, &LAST_UNLOCKED].map(|mutex| LockId(Address(mutex.load(Relaxed))));
    if runtime::welcome().job.consistency == Consistency::Auto
        && ![inner, LockId(Address(0))].contains(&outer)
        && holds(inner)
        && has_own_mutex(cond, inner)
        && PUBLISHING.with(|publishing| publishing.insert(outer))
    {
        synchronise(Call::Ask(Question::Publishing(outer))).expect("any lock may publish");
    }
}

/// The object is a condition variable, and then a pointer to its mutex. Nothing need be mapped after a plain variable,
/// so one that ends its page is given the benefit of the doubt.
fn has_own_mutex(cond: Address, LockId(Address(mutex)): LockId) -> bool {
    let pointer = cond.0 as usize + size_of::<pthread_cond_t>();
    // SAFETY: it is aligned as the variable is, and lies on the same page as its last byte.
    pointer.is_multiple_of(PAGE_SIZE) || unsafe { (pointer as *const u64).read_volatile() } == mutex
}
