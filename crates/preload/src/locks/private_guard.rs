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

pub struct PrivateGuard<'a>(&'a AtomicU32);

impl PrivateGuard<'_> {
    /// # Safety
    /// `guard` points at a guard variable, which outlives the result.
    pub unsafe fn at(guard: *mut u64) -> Self {
        // SAFETY: the caller's promise.
        Self(unsafe { AtomicU32::from_ptr(guard.cast()) })
    }

    /// Whether the caller is to run the initialiser. It waits while another thread of this process does.
    pub fn acquire(&self) -> bool {
        loop {
            match self.0.compare_exchange(NOT_BEGUN, RUNNING, SeqCst, SeqCst) {
                Ok(_) => return true,
                Err(RUNNING) => _ = self.0.compare_exchange(RUNNING, AWAITED, SeqCst, SeqCst),
                Err(AWAITED) => _ = futex::wait(self.0, futex::Flags::PRIVATE, AWAITED, None),
                Err(_) => return false,
            }
        }
    }

    pub fn release(&self) {
        self.leave(DONE);
    }

    /// The initialiser has thrown, so the next caller runs it again.
    pub fn abort(&self) {
        self.leave(NOT_BEGUN);
    }

    fn leave(&self, state: u32) {
        if self.0.swap(state, SeqCst) == AWAITED {
            _ = futex::wake(self.0, futex::Flags::PRIVATE, i32::MAX as u32);
        }
    }
}
