//! Counts the threads of a rank that have made a call or taken a fault. One that has not may still store to a page that is present.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU8, AtomicU32};

static THREADS: AtomicU32 = AtomicU32::new(0);
static IS_RANK: AtomicBool = AtomicBool::new(false);
/// libc's word on whether the process has only ever had one thread. Before glibc 2.32 there is none.
static IS_SINGLE: AtomicPtr<AtomicU8> = AtomicPtr::new(std::ptr::null_mut());

/// For a rank: gives [`may_be_several`], and makes it ready for use.
pub(super) fn test_for_threads() -> fn() -> bool {
    // SAFETY: the name is a C string.
    let word = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"__libc_single_threaded".as_ptr()) };
    IS_SINGLE.store(word.cast(), SeqCst);
    IS_RANK.store(true, SeqCst);
    may_be_several
}

/// Whether this is a rank that may have other threads, counted or not. A fault's handler may ask.
pub fn may_be_several() -> bool {
    // SAFETY: it is null, or a byte of libc's that lasts.
    let has_had_threads = || unsafe { IS_SINGLE.load(SeqCst).as_ref() }.is_none_or(|it| it.load(SeqCst) == 0);
    are_several() || IS_RANK.load(SeqCst) && has_had_threads()
}

/// Counts one more, and gives its number, from 1.
pub(super) fn add() -> u32 {
    THREADS.fetch_add(1, SeqCst) + 1
}

pub(super) fn are_several() -> bool {
    THREADS.load(SeqCst) > 1
}
