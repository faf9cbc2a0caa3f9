//! Stacks of the runtime's own, for when the program's is shared memory or has overflowed.

use lockclock_memory::PAGE_SIZE;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use std::io;
use std::ops::Range;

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

/// Runs `work` on a stack that lies at these addresses.
///
/// # Safety
/// It must be writable memory that nothing else uses meanwhile.
pub unsafe fn run_within<T>(stack: Range<usize>, work: impl FnOnce() -> T) -> T {
    const ALIGNMENT: usize = 16;
    let bottom = stack.start.next_multiple_of(ALIGNMENT);
    // SAFETY: it is aligned, and the rest is the caller's promise.
    unsafe { psm::on_stack(bottom as *mut u8, (stack.end - bottom) / ALIGNMENT * ALIGNMENT, work) }
}

/// Runs `work` with every signal blocked. It must neither fault nor make a system call through libc, which may be trapped.
pub fn without_signals<T>(work: impl FnOnce() -> T) -> T {
    let set_mask = |mask: u64| {
        let mut before = 0_u64;
        // SAFETY: both sets are whole.
        unsafe {
            std::arch::asm!(
                "syscall",
                inlateout("rax") libc::SYS_rt_sigprocmask => _,
                in("rdi") libc::SIG_SETMASK as usize,
                in("rsi") &raw const mask,
                in("rdx") &raw mut before,
                in("r10") size_of::<u64>(),
                lateout("rcx") _,
                lateout("r11") _,
            );
        }
        before
    };
    let mask = set_mask(u64::MAX);
    let result = work();
    set_mask(mask);
    result
}

/// Makes this the thread's alternate stack, even if the thread is on its present one.
///
/// # Safety
/// It must be run [`without_signals`], and the kernel must be free to put frames there.
pub unsafe fn give_kernel(stack: &libc::stack_t) {
    let result: i64;
    // SAFETY: the kernel goes by the stack pointer, which nothing uses meanwhile.
    unsafe {
        std::arch::asm!(
            "xchg rsp, rdx",
            "syscall",
            "xchg rsp, rdx",
            inlateout("rax") libc::SYS_sigaltstack => result,
            in("rdi") stack,
            in("rsi") 0_usize,
            inout("rdx") 0_usize => _,
            lateout("rcx") _,
            lateout("r11") _,
        );
    }
    assert_eq!(result, 0, "the stack for signals has room for one");
}

/// About where the caller's stack frame is.
#[inline(always)]
pub fn pointer() -> usize {
    psm::stack_pointer() as usize
}
