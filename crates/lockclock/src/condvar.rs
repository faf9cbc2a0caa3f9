//! Condition variables in shared memory.

use crate::{Error, MutexGuard, RawMutex, Shareable, runtime};
use lockclock_protocol::CondId;
use lockclock_protocol::call::Call;
use lockclock_sys::futex::Deadline;
use std::cell::Cell;
use std::time::Duration;

/// A condition variable. No wake-up is lost, and none is spurious unless a machine or a rank failed.
///
/// ```no_run
#[doc = include_str!("../examples/queue.rs")]
/// ```
#[derive(Shareable)]
#[repr(C)]
pub struct Condvar(Cell<u64>);

impl Condvar {
    /// Saves the section and waits for a notification, in one step; then locks again.
    pub fn wait<'a, T>(&self, guard: MutexGuard<'a, T>) -> MutexGuard<'a, T> {
        self.wait_raw(&guard.mutex.raw, None).expect("a guard's mutex is held");
        guard
    }

    /// Like [`Condvar::wait`], but also says, by `true`, that `patience` ran out first.
    pub fn wait_for<'a, T>(&self, guard: MutexGuard<'a, T>, patience: Duration) -> (MutexGuard<'a, T>, bool) {
        let timed_out = self.wait_raw(&guard.mutex.raw, Some(patience)) == Err(Error::TimedOut);
        (guard, timed_out)
    }

    /// Waits with a [`RawMutex`].
    ///
    /// # Errors
    /// [`Error::TimedOut`], with the mutex held again, or [`Error::NotHeld`].
    pub fn wait_raw(&self, mutex: &RawMutex, patience: Option<Duration>) -> Result<(), Error> {
        // SAFETY: the word has no other use.
        unsafe { runtime::conds::note_wait(self.0.as_ptr(), mutex.id()) };
        let wait = Call::Wait { cond: self.id(), lock: mutex.id(), publishes: true };
        let outcome = runtime::call_until(wait, patience.map(Deadline::after)).map(drop);
        if outcome != Err(Error::NotHeld) {
            mutex.insist();
        }
        outcome
    }

    /// Wakes one waiter, if there is any.
    pub fn notify_one(&self) {
        self.notify(false);
    }

    /// Wakes all waiters.
    pub fn notify_all(&self) {
        self.notify(true);
    }

    fn notify(&self, all: bool) {
        let publish = || _ = runtime::call(Call::Publish).expect("a publication is never refused");
        // SAFETY: the word has no other use.
        unsafe { runtime::conds::signal((self.id(), self.0.as_ptr()), all, publish, runtime::call) }
            .expect("a signal is never refused");
    }

    fn id(&self) -> CondId {
        CondId(runtime::address_of(self))
    }
}
