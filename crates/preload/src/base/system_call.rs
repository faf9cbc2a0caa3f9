//! A system call as a value, and the instruction that makes it.

use libc::*;
use lockclock::interpose::Use;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::arch::asm;
use std::ffi::CStr;
use std::os::fd::BorrowedFd;

/// The most that Linux moves in one call.
const MAX_TRANSFER: usize = 0x7FFF_F000;

/// A system call that is about to be made.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[repr(C)]
pub struct SystemCall {
    pub number: i64,
    pub arguments: [usize; 6],
}

/// What a system call gives, if it was done here and the kernel is not to see it.
pub type Emulated = Option<Result<usize, Errno>>;

#[allow(non_upper_case_globals)]
impl SystemCall {
    /// The arguments that are not given are zero.
    pub fn new<const N: usize>(number: i64, given: [usize; N]) -> Self {
        Self { number, arguments: std::array::from_fn(|index| given.get(index).copied().unwrap_or(0)) }
    }

    /// Whether it waits for descriptors or for a signal. The kernel makes no such call again after a handler.
    pub fn awaits_event(self) -> bool {
        matches!(self.number, SYS_poll | SYS_ppoll | SYS_select | SYS_pselect6)
            || matches!(self.number, SYS_epoll_wait | SYS_epoll_pwait | SYS_epoll_pwait2)
            || matches!(self.number, SYS_pause | SYS_rt_sigsuspend | SYS_rt_sigtimedwait)
    }

    /// Whether it does that, or waits for a time or a futex.
    pub fn sleeps(self) -> bool {
        self.awaits_event() || matches!(self.number, SYS_nanosleep | SYS_clock_nanosleep | SYS_futex)
    }

    /// What a new process or thread is to share, if it makes one.
    ///
    /// # Safety
    /// The call's pointers must be good.
    pub unsafe fn clone_flags(self) -> Option<c_int> {
        match self.number {
            SYS_fork => Some(0),
            SYS_vfork => Some(CLONE_VM | CLONE_VFORK),
            SYS_clone => Some(self.arguments[0] as c_int),
            // SAFETY: the flags are the first word of its arguments.
            SYS_clone3 => Some(unsafe { *(self.arguments[0] as *const c_int) }),
            _ => None,
        }
    }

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

/// The entries of a list of `iovec`s. One that the kernel would refuse unread has none.
///
/// # Safety
/// There must be such a list, when the result is used.
pub unsafe fn vectors(list: usize, count: usize) -> impl Iterator<Item = iovec> {
    let count =
        if list == 0 || count as c_uint > UIO_MAXIOV as c_uint { 0 } else { count as c_uint as usize };
    // SAFETY: the caller's promise.
    (0..count).map(move |index| unsafe { *(list as *const iovec).add(index) })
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

/// A descriptor to make calls on. Any number will do, since a call on one that is not open only fails.
pub fn borrow(descriptor: c_int) -> BorrowedFd<'static> {
    // SAFETY: as above. No descriptor has the largest number.
    unsafe { BorrowedFd::borrow_raw(if descriptor < 0 { c_int::MAX } else { descriptor }) }
}
