//! Named semaphores between the ranks of one machine. They are libc's, but [pass a region's unlocked writes on](kernel_locks), as any semaphore must.

use crate::base::context::{ACTIVE, Flag, ProcessWide, in_program};
use crate::base::interposers::interposers;
use libc::{c_char, c_int, c_uint, sem_t};
use lockclock::interpose::kernel_locks;
use std::collections::BTreeSet;

/// The addresses at which the rank has had one. Each begins a page of its own.
static OPENED: ProcessWide<BTreeSet<usize>> = ProcessWide::new(BTreeSet::new());
static HAS_ANY: Flag = Flag::new();

fn orders_memory(object: usize) -> bool {
    HAS_ANY.get() && kernel_locks::order_memory() && OPENED.with(|opened| opened.contains(&object))
}

/// To be called before the post of a private semaphore.
pub(super) fn before_post(semaphore: usize) {
    if orders_memory(semaphore) {
        kernel_locks::before_giving();
    }
}

/// To be called after a private object has been taken.
pub(super) fn after_wait(object: usize) {
    if orders_memory(object) {
        kernel_locks::after_taking();
    }
}

interposers! {
    /// Its last two arguments may be missing, and their registers are then passed on as they are.
    fn [sem_open](name: *const c_char, flags: c_int, mode: c_uint, value: c_uint) -> *mut sem_t as real => {
        if in_program() {
            return super::unlinked::open(std::ffi::CStr::from_ptr(name), flags, || real(name, flags, mode, value));
        }
        let semaphore = real(name, flags, mode, value);
        if !ACTIVE.get() && semaphore != libc::SEM_FAILED {
            OPENED.with(|opened| opened.insert(semaphore.addr()));
            HAS_ANY.set(true);
        }
        semaphore
    };
}
