//! Counts libc's own locks that bear their holder's id, while they are held or waited for.
//!
//! A thread that is brought back from a checkpoint has another id, and libc would not let it unlock those. So no
//! checkpoint is taken meanwhile.

use libc::{c_int, pthread_mutex_t};
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::SeqCst;

/// Where glibc keeps a mutex's type, and so where its static initialisers put it.
const KIND_OFFSET: usize = 16;
/// The bits of a mutex's kind that are all zero in one that does not look at its holder.
const PARTICULAR: c_int = 0x7F;

static COUNT: AtomicIsize = AtomicIsize::new(0);

/// Whether a mutex bears its holder's id. A read-write lock always does, and a semaphore never.
///
/// # Safety
/// The pointer must be good for reads.
pub(crate) unsafe fn knows_holder(mutex: *mut pthread_mutex_t) -> bool {
    // SAFETY: the caller's promise.
    unsafe { kind_of(mutex).read() & PARTICULAR != 0 }
}

pub(crate) fn kind_of(mutex: *mut pthread_mutex_t) -> *mut c_int {
    mutex.wrapping_byte_add(KIND_OFFSET).cast()
}

pub(crate) fn is_any_held() -> bool {
    COUNT.load(SeqCst) > 0
}

/// Has libc take a lock.
pub(crate) fn taking(knows_holder: bool, take: impl FnOnce() -> c_int) -> c_int {
    if !(super::is_active() && knows_holder) {
        return take();
    }
    COUNT.fetch_add(1, SeqCst);
    let error = take();
    COUNT.fetch_sub((error != 0 && error != libc::EOWNERDEAD).into(), SeqCst);
    error
}

/// Has libc unlock one.
pub(crate) fn leaving(knows_holder: bool, leave: impl FnOnce() -> c_int) -> c_int {
    let error = leave();
    if super::is_active() && knows_holder && error == 0 {
        COUNT.fetch_sub(1, SeqCst);
    }
    error
}
