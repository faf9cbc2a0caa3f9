//! Counts the threads of a rank that have made a call or taken a fault.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicU8, AtomicU32};

static THREADS: AtomicU32 = AtomicU32::new(0);
/// libc's word on whether the process has only ever had one thread. Before glibc 2.32 there is none.
static IS_SINGLE: AtomicPtr<AtomicU8> = AtomicPtr::new(std::ptr::null_mut());

/// Gives [`may_be_several`], and makes it ready for use.
pub(super) fn test_for_threads() -> fn() -> bool {
    // SAFETY: the name is a C string.
    let word = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"__libc_single_threaded".as_ptr()) };
    IS_SINGLE.store(word.cast(), SeqCst);
    may_be_several
}

/// Whether a rank may have other threads, counted or not. A fault's handler may ask.
pub(super) fn may_be_several() -> bool {
    // SAFETY: it is null, or a byte of libc's that lasts.
    are_several() || unsafe { IS_SINGLE.load(SeqCst).as_ref() }.is_none_or(|it| it.load(SeqCst) == 0)
}

/// Counts one more, and gives its number, from 1.
pub(super) fn add() -> u32 {
    THREADS.fetch_add(1, SeqCst) + 1
}

pub(super) fn are_several() -> bool {
    THREADS.load(SeqCst) > 1
}
