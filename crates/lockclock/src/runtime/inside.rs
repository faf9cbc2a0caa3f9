//! Whether this thread is running the runtime's code or the program's.

use super::signals;
use std::cell::Cell;
use std::sync::atomic::{Ordering::SeqCst, compiler_fence};

thread_local! {
    static INSIDE: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread is inside the runtime. If so, what it asks of libc must go to libc's own functions.
pub fn inside() -> bool {
    INSIDE.get()
}

/// Runs `work` [`inside`] the runtime: the program's signal handlers wait until it ends, and `errno` is kept.
///
/// If `work` holds a lock that the runtime needs too, such as its allocator's, it must not fault.
pub fn privately<T>(work: impl FnOnce() -> T) -> T {
    if inside() {
        return work();
    }
    // SAFETY: libc gives every thread an `errno` that lasts as long as the thread.
    let errno = unsafe { Cell::from_mut(&mut *libc::__errno_location()) };
    let kept = errno.get();
    set_inside(true);
    let result = work();
    set_inside(false);
    signals::deliver_deferred();
    errno.set(kept);
    result
}

fn set_inside(inside: bool) {
    compiler_fence(SeqCst);
    INSIDE.set(inside);
    compiler_fence(SeqCst);
}
