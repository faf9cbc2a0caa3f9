//! A child of `fork` has no shared memory, so libc's own functions serve its locks. But those that were shared have only the few words
//! set that ours look at, and libc would take what else lies there for owners and waiters.
//!
//! The child has one thread, which may never wait. So there are neither, and nobody is to be kept out.

use crate::base::context::is_child;
use crate::base::layout::ATTACHMENTS;
use crate::base::stores::settle;
use libc::{c_int, pthread_cond_t, pthread_mutex_t, pthread_rwlock_t, sem_t};

pub trait Object {
    /// Makes its words what libc expects. False if libc is not to see it: the child's stores may reach its parent, which needs those words.
    ///
    /// # Safety
    /// The pointer must be good.
    unsafe fn adapt(_words: *mut u32) -> bool {
        false
    }
}

impl Object for pthread_cond_t {}
impl Object for pthread_rwlock_t {}

impl Object for pthread_mutex_t {
    /// The lock is followed by its depth, its owner and the number of its users.
    unsafe fn adapt(words: *mut u32) -> bool {
        // SAFETY: the caller's promise.
        unsafe {
            if words.read() == 0 {
                (1..=3).for_each(|index| settle(words.add(index), 0));
            }
        }
        true
    }
}

impl Object for sem_t {
    /// The count is followed by the number of waiters, and the kind of futex.
    unsafe fn adapt(words: *mut u32) -> bool {
        // SAFETY: the caller's promise.
        (1..=2).for_each(|index| unsafe { settle(words.add(index), 0) });
        true
    }
}

/// Whether it may have been shared in the parent.
pub fn is_inherited<T>(object: *mut T) -> bool {
    is_child() && !ATTACHMENTS.contains(&object.addr())
}

/// Has libc's function work on an object that is not shared. What is attached may be in use by other processes.
///
/// # Safety
/// The pointer must be good.
pub unsafe fn by_libc<T: Object>(object: *mut T, real: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller's promise.
    if is_inherited(object) && !unsafe { T::adapt(object.cast()) } { 0 } else { real() }
}
