//! Counts libc's own locks that bear their holder's id, while they are held or waited for.
//!
//! A thread that is brought back from a checkpoint has another id, and libc would not let it unlock those. So no
//! checkpoint is taken meanwhile.

use libc::{c_int, pthread_mutex_t, pthread_rwlock_t, sem_t};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicIsize};

/// Where glibc keeps a mutex's type, and so where its static initialisers put it.
const KIND_OFFSET: usize = 16;
/// The bits of a mutex's kind that are all zero in one that does not look at its holder.
const PARTICULAR: c_int = 0x7F;

static IS_COUNTING: AtomicBool = AtomicBool::new(false);
static COUNT: AtomicIsize = AtomicIsize::new(0);

/// Something that libc can lock.
pub(crate) trait Lock {
    /// # Safety
    /// The pointer must be good for reads.
    unsafe fn knows_holder(_: *mut Self) -> bool {
        false
    }
}

impl Lock for sem_t {}

impl Lock for pthread_rwlock_t {
    unsafe fn knows_holder(_: *mut Self) -> bool {
        true
    }
}

impl Lock for pthread_mutex_t {
    unsafe fn knows_holder(mutex: *mut Self) -> bool {
        // SAFETY: the caller's promise.
        unsafe { kind_of(mutex).read() & PARTICULAR != 0 }
    }
}

pub(crate) fn kind_of(mutex: *mut pthread_mutex_t) -> *mut c_int {
    mutex.wrapping_byte_add(KIND_OFFSET).cast()
}

pub(crate) fn start_counting() {
    IS_COUNTING.store(true, Relaxed);
}

pub(crate) fn is_any_held() -> bool {
    COUNT.load(SeqCst) > 0
}

/// Has libc take a lock, which must be good for reads.
pub(crate) unsafe fn taking(lock: *mut impl Lock, take: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller's promise.
    if !(IS_COUNTING.load(Relaxed) && unsafe { Lock::knows_holder(lock) }) {
        return take();
    }
    COUNT.fetch_add(1, SeqCst);
    let error = take();
    COUNT.fetch_sub((error != 0 && error != libc::EOWNERDEAD).into(), SeqCst);
    error
}

/// Has libc unlock one.
pub(crate) unsafe fn leaving(lock: *mut impl Lock, leave: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: as above.
    let (is_counted, error) = (IS_COUNTING.load(Relaxed) && unsafe { Lock::knows_holder(lock) }, leave());
    if is_counted && error == 0 {
        COUNT.fetch_sub(1, SeqCst);
    }
    error
}
