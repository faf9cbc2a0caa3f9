//! Mutexes in shared memory.

use crate::panics::Moment;
use crate::{Error, Shareable, runtime};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use lockclock_sys::futex::Deadline;
use std::cell::{Cell, UnsafeCell};
use std::ops::{Deref, DerefMut};
use std::time::Duration;

/// A mutex that guards whatever is written while it is held, wherever in shared memory that lies.
///
/// Only its address matters: locking it fetches no page.
///
/// A rank that exits while it holds one has its section discarded. If part of that has been saved, as by a barrier within it, the
/// mutex stays locked, and a rank that would wait for it for ever is stopped.
#[derive(Shareable)]
#[repr(C)]
pub struct RawMutex(Cell<u64>);

impl RawMutex {
    /// Waits for the mutex, and shows all that was saved under it.
    ///
    /// # Errors
    /// [`Error::Deadlock`] if this rank holds it already.
    pub fn lock(&self) -> Result<(), Error> {
        runtime::call(Call::Lock(self.id())).map(|_| self.insist())
    }

    /// Takes the mutex if it is free.
    ///
    /// # Errors
    /// [`Error::Busy`] if it is not.
    pub fn try_lock(&self) -> Result<(), Error> {
        runtime::call(Call::TryLock(self.id()))?;
        self.admit().then_some(()).ok_or(Error::Busy)
    }

    /// Like [`RawMutex::lock`], but gives up.
    ///
    /// # Errors
    /// [`Error::TimedOut`] if another rank held it for all of `patience`.
    pub fn lock_for(&self, patience: Duration) -> Result<(), Error> {
        let deadline = Deadline::after(patience);
        runtime::call_until(Call::Lock(self.id()), Some(deadline))?;
        if !self.admit() {
            deadline.sleep();
            return Err(Error::TimedOut);
        }
        Ok(())
    }

    /// Gives up a mutex that has just been taken, if it is [barred](runtime::barred). Tells whether it is still held.
    fn admit(&self) -> bool {
        // SAFETY: it lies in a region, and its bytes have no other use.
        let is_barred = unsafe { runtime::barred::is_barred(self.id()) };
        if is_barred {
            runtime::call(Call::UnlockOwn(self.id())).expect("it has just been taken");
        }
        !is_barred
    }

    /// The same for a caller that would wait for ever.
    pub(crate) fn insist(&self) {
        if !self.admit() {
            runtime::barred::refuse(self.id());
        }
    }

    /// Ends the critical section, and returns when its writes are saved.
    ///
    /// # Errors
    /// [`Error::NotHeld`] if this rank does not hold the mutex.
    pub fn unlock(&self) -> Result<(), Error> {
        runtime::call(Call::Unlock(self.id())).map(drop)
    }

    pub(crate) fn id(&self) -> LockId {
        LockId(runtime::address_of(self))
    }
}

/// A value in shared memory, and the mutex that guards it.
///
/// There is no poisoning. If a rank dies in its critical section, the next one finds the value as the last
/// finished section left it.
#[derive(Shareable)]
#[repr(C)]
pub struct Mutex<T> {
    pub(crate) raw: RawMutex,
    value: UnsafeCell<T>,
}

impl<T> Mutex<T> {
    /// Waits for the mutex.
    ///
    /// # Panics
    /// If this rank holds it already.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.guard(self.raw.lock()).expect("a lock without a deadline does not give up")
    }

    /// Takes the mutex if it is free.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.raw.try_lock().ok().map(|()| MutexGuard::new(self))
    }

    /// Like [`Mutex::lock`], but gives up after `patience`.
    pub fn lock_for(&self, patience: Duration) -> Option<MutexGuard<'_, T>> {
        self.guard(self.raw.lock_for(patience))
    }

    fn guard(&self, locked: Result<(), Error>) -> Option<MutexGuard<'_, T>> {
        match locked {
            Ok(()) => Some(MutexGuard::new(self)),
            Err(Error::TimedOut) => None,
            Err(error) => panic!("cannot lock a mutex: {error}"),
        }
    }
}

/// A critical section. Dropping it unlocks, and returns when the section is saved.
///
/// A panic that begins within it ends the rank instead, so that half a section is never saved.
#[must_use]
pub struct MutexGuard<'a, T> {
    pub(crate) mutex: &'a Mutex<T>,
    /// The section may be a destructor's, on the way of an earlier panic.
    began: Moment,
}

impl<'a, T> MutexGuard<'a, T> {
    fn new(mutex: &'a Mutex<T>) -> Self {
        Self { mutex, began: Moment::now() }
    }
}

impl<T> Deref for MutexGuard<'_, T> {
    type Target = T;
    fn deref(&self) -> &T {
        // SAFETY: a rank cannot lock what it holds, so this is the only guard.
        unsafe { &*self.mutex.value.get() }
    }
}

impl<T> DerefMut for MutexGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: as for `deref`.
        unsafe { &mut *self.mutex.value.get() }
    }
}

impl<T> Drop for MutexGuard<'_, T> {
    fn drop(&mut self) {
        if self.began.is_before_panic() {
            runtime::fatal(format_args!(
                "a panic in a critical section ends the rank; the section is discarded"
            ));
        }
        self.mutex.raw.unlock().expect("a guard's mutex is held");
    }
}
