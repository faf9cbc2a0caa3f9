//! A system call as a value, and the instruction that makes it.

use libc::{c_int, iovec};
use rustix::io::Errno;
use std::arch::asm;

/// A system call that is about to be made.
#[derive(Clone, Copy)]
pub struct SystemCall {
    pub number: i64,
    pub arguments: [usize; 6],
}

/// What a system call gives, if it was done here and the kernel is not to see it.
pub type Emulated = Option<Result<usize, Errno>>;

impl SystemCall {
    /// Makes it without a word to the warden of a job that restarts.
    ///
    /// # Safety
    /// As the kernel asks.
    pub unsafe fn make_raw(self) -> Result<usize, Errno> {
        let ([a, b, c, d, e, f], result): (_, isize);
        [a, b, c, d, e, f] = self.arguments;
        // SAFETY: the caller's promise.
        unsafe {
            asm!(
                "syscall", inlateout("rax") self.number => result,
                in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e, in("r9") f,
                lateout("rcx") _, lateout("r11") _, options(nostack),
            );
        }
        usize::try_from(result).map_err(|_| Errno::from_raw_os_error(-result as c_int))
    }
}

/// The entries of a list of `iovec`s.
///
/// # Safety
/// There must be such a list, when the result is used.
pub unsafe fn vectors(list: usize, count: usize) -> impl Iterator<Item = iovec> {
    // SAFETY: the caller's promise.
    (0..count.min(libc::UIO_MAXIOV as usize)).map(move |index| unsafe { *(list as *const iovec).add(index) })
}
