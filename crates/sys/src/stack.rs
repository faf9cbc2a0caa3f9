//! Stacks of the runtime's own, for when the program's is shared memory or has overflowed.

use lockclock_memory::PAGE_SIZE;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use std::io;

/// A stack with a guard page below it. It costs memory only as deep as it is used.
#[derive(Clone, Copy, Debug)]
pub struct Stack {
    bottom: usize,
}

impl Stack {
    /// Its size: that of a usual `main`, since the program's signal handlers run on it too.
    pub const BYTES: usize = 8 << 20;

    /// Maps one.
    pub fn new() -> io::Result<Self> {
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::STACK;
        // SAFETY: the kernel picks a free address, and only that mapping is changed.
        unsafe {
            let guard =
                mmap_anonymous(std::ptr::null_mut(), PAGE_SIZE + Self::BYTES, ProtFlags::empty(), flags)?;
            let bottom = guard.byte_add(PAGE_SIZE);
            mprotect(bottom, Self::BYTES, MprotectFlags::READ | MprotectFlags::WRITE)?;
            Ok(Self { bottom: bottom as usize })
        }
    }

    /// Unmaps it.
    ///
    /// # Safety
    /// Nothing may use it any more.
    pub unsafe fn free(self) {
        // SAFETY: the caller's promise.
        _ = unsafe { rustix::mm::munmap((self.bottom - PAGE_SIZE) as _, PAGE_SIZE + Self::BYTES) };
    }

    /// Its lowest address.
    pub fn bottom(self) -> *mut u8 {
        self.bottom as *mut u8
    }

    /// Runs `work` on this stack. It is moved there before it starts, and its result back after it ends.
    ///
    /// # Safety
    /// Nothing else may be running on the stack, and `work` must not unwind.
    pub unsafe fn run<T>(self, work: impl FnOnce() -> T) -> T {
        // SAFETY: mapped for good and aligned; the rest is the caller's promise.
        unsafe { psm::on_stack(self.bottom(), Self::BYTES, work) }
    }
}

/// About where the caller's stack frame is.
#[inline(always)]
pub fn pointer() -> usize {
    psm::stack_pointer() as usize
}
