//! The guard of a C++ local static that is not shared, such as a library's.
//!
//! These cannot be left to the C++ library. If a C program has loaded it with `dlopen`, our functions come first
//! for all its code, while its own are in no scope that we can search.

use rustix::thread::futex;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

const NOT_BEGUN: u32 = 0;
/// Compiled code tests the first byte for this.
const DONE: u32 = u32::from_ne_bytes([1, 0, 0, 0]);
const RUNNING: u32 = u32::from_ne_bytes([0, 1, 0, 0]);
const AWAITED: u32 = u32::from_ne_bytes([0, 1, 1, 0]);

/// Whether the caller is to run the initialiser. It waits while another thread of this process does.
pub fn acquire(guard: &AtomicU32) -> bool {
    loop {
        match guard.compare_exchange(NOT_BEGUN, RUNNING, SeqCst, SeqCst) {
            Ok(_) => return true,
            Err(RUNNING) => _ = guard.compare_exchange(RUNNING, AWAITED, SeqCst, SeqCst),
            Err(AWAITED) => _ = futex::wait(guard, futex::Flags::PRIVATE, AWAITED, None),
            Err(_) => return false,
        }
    }
}

/// Unless the initialiser `is_done`, it has thrown, so the next caller runs it again.
pub fn leave(guard: &AtomicU32, is_done: bool) {
    if guard.swap(if is_done { DONE } else { NOT_BEGUN }, SeqCst) == AWAITED {
        _ = futex::wake(guard, futex::Flags::PRIVATE, i32::MAX as u32);
    }
}
