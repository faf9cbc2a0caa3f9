//! A system call as a value, and the instruction that makes it.

use libc::{c_int, iovec};
use lockclock::interpose::Use;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::arch::asm;
use std::ffi::CStr;

/// The most that Linux moves in one call.
const MAX_TRANSFER: usize = 0x7FFF_F000;

/// A system call that is about to be made.
#[derive(Clone, Copy, Serialize, Deserialize)]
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

/// The memory that a pointer stands for.
///
/// # Safety
/// It must be good for that use, for as long as the result is.
pub unsafe fn places(pointer: usize, usage: Use) -> Vec<&'static mut [u8]> {
    let bytes = |start: usize, length: usize| match length {
        0 => &mut [],
        // SAFETY: the caller's promise.
        _ => unsafe { std::slice::from_raw_parts_mut(start as *mut u8, length.min(MAX_TRANSFER)) },
    };
    // SAFETY: as above.
    unsafe {
        match usage {
            Use::Text => vec![bytes(pointer, CStr::from_ptr(pointer as _).count_bytes() + 1)],
            Use::Reads(length) | Use::Fills(length) | Use::Updates(length) => vec![bytes(pointer, length)],
            Use::Gathers(count) | Use::Scatters(count) => {
                vectors(pointer, count).map(|piece| bytes(piece.iov_base.addr(), piece.iov_len)).collect()
            }
        }
    }
}
