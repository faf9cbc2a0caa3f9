//! Keeps a word's lock after a compare-and-swap has failed, for the attempt that nearly always follows.
//!
//! Otherwise, of the threads that swap one word at once, each success makes all the others fail again, and a reduction
//! takes a time that grows with the square of their number.
//!
//! Nobody waits long for a thread that does not try again. The lock goes at its next atomic instruction, call or
//! system call, or else at the next tick of its timer.

use super::{publish, spinning};
use crate::synchronise;
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const NONE: u64 = 0;

/// The name of the lock that is kept.
static KEPT: AtomicU64 = AtomicU64::new(NONE);

/// Keeps a lock that is held, if that is allowed. What the thread writes meanwhile is bound to it and saved with it,
/// which a job that outlives its workers must never do unasked.
pub fn keep(LockId(Address(name)): LockId) -> bool {
    let is_allowed = spinning::is_watched() && !runtime::welcome().outlives_workers;
    if is_allowed {
        KEPT.store(name, Relaxed);
    }
    is_allowed
}

/// Whether this lock was kept. If so, it is now the caller's to unlock.
pub fn take(LockId(Address(name)): LockId) -> bool {
    KEPT.compare_exchange(name, NONE, Relaxed, Relaxed).is_ok()
}

/// Gives up the lock that is kept, if there is one.
pub fn give_up() {
    if KEPT.load(Relaxed) == NONE {
        return;
    }
    runtime::holding_handlers(|| {
        if let name @ 1.. = KEPT.swap(NONE, Relaxed) {
            synchronise(Call::UnlockOwn(LockId(Address(name)))).expect("a kept lock is held");
            publish();
        }
    });
}
