//! A lock that a child of `fork` can take though another thread of its parent held it.

use std::cell::UnsafeCell;
use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard};

pub(super) struct ForkSafe<T> {
    lock: UnsafeCell<Mutex<()>>,
    value: UnsafeCell<T>,
}

// SAFETY: the value is used only under the lock, which is replaced only while there is one thread.
unsafe impl<T: Send> Sync for ForkSafe<T> {}

pub(super) struct Guard<'a, T> {
    value: &'a mut T,
    _held: MutexGuard<'a, ()>,
}

impl<T> ForkSafe<T> {
    pub const fn new(value: T) -> Self {
        Self { lock: UnsafeCell::new(Mutex::new(())), value: UnsafeCell::new(value) }
    }

    pub fn lock(&self) -> Guard<'_, T> {
        self.guard(self.mutex().lock().expect("never poisoned"))
    }

    pub fn try_lock(&self) -> Option<Guard<'_, T>> {
        self.mutex().try_lock().ok().map(|held| self.guard(held))
    }

    /// Forgets the holder, if there is one.
    ///
    /// # Safety
    /// The caller must be the process's only thread, and not that holder. The value must be of use however far a change had got.
    pub unsafe fn free(&self) {
        // SAFETY: the caller's promise.
        unsafe { self.lock.get().write(Mutex::new(())) }
    }

    fn mutex(&self) -> &Mutex<()> {
        // SAFETY: as for `Sync`.
        unsafe { &*self.lock.get() }
    }

    fn guard<'a>(&'a self, held: MutexGuard<'a, ()>) -> Guard<'a, T> {
        // SAFETY: the lock is held.
        Guard { value: unsafe { &mut *self.value.get() }, _held: held }
    }
}

impl<T> Deref for Guard<'_, T> {
    type Target = T;
    fn deref(&self) -> &T {
        self.value
    }
}

impl<T> DerefMut for Guard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        self.value
    }
}
