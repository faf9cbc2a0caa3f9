//! A system call as a value, and the instruction that makes it.

use libc::*;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::arch::asm;
use std::ops::Deref;
use std::os::fd::BorrowedFd;

/// A system call that is sound to make: its pointers are null or good, and its effects are wanted. So whoever is given one may
/// follow those pointers, or make it.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct SystemCall(Operands);

#[derive(Clone, Copy, Serialize, Deserialize)]
#[repr(C)]
pub struct Operands {
    pub number: i64,
    pub arguments: [usize; 6],
}

impl Deref for SystemCall {
    type Target = Operands;

    fn deref(&self) -> &Operands {
        &self.0
    }
}

/// What a system call gives, if it was done here and the kernel is not to see it.
pub type Emulated = Option<Result<usize, Errno>>;

impl SystemCall {
    /// The arguments that are not given are zero.
    ///
    /// # Safety
    /// It must be sound to make, for as long as it is used.
    pub unsafe fn new<const N: usize>(number: i64, given: [usize; N]) -> Self {
        Self(Operands {
            number,
            arguments: std::array::from_fn(|index| given.get(index).copied().unwrap_or(0)),
        })
    }

    /// The same call with one argument replaced.
    ///
    /// # Safety
    /// As for [`Self::new`].
    pub unsafe fn with(mut self, index: usize, value: usize) -> Self {
        self.0.arguments[index] = value;
        self
    }

    /// What a new process or thread is to share, if it makes one.
    pub fn clone_flags(self) -> Option<c_int> {
        match self.number {
            SYS_fork => Some(0),
            SYS_vfork => Some(CLONE_VM | CLONE_VFORK),
            SYS_clone => Some(self.arguments[0] as c_int),
            // SAFETY: the flags are the first word of its arguments.
            SYS_clone3 => Some(unsafe { *(self.arguments[0] as *const c_int) }),
            _ => None,
        }
    }

    /// Makes it from where it is trapped, if the thread's calls are. `errno` is kept.
    pub fn make_by_libc(self) -> Result<usize, Errno> {
        let [a, b, c, d, e, f] = self.arguments;
        // SAFETY: it is sound to make, and libc gives every thread an `errno`.
        unsafe {
            let kept = *__errno_location();
            let result = lockclock::next!(fn syscall(i64, usize, usize, usize, usize, usize, usize) -> isize)(
                self.number,
                a,
                b,
                c,
                d,
                e,
                f,
            );
            let error = __errno_location().replace(kept);
            usize::try_from(result).map_err(|_| Errno::from_raw_os_error(error))
        }
    }

    /// Makes it without a word to the warden of a job that restarts.
    pub fn make_raw(self) -> Result<usize, Errno> {
        let [a, b, c, d, e, f] = self.arguments;
        let result: isize;
        // SAFETY: it is sound to make.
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

/// A descriptor to make calls on. Any number will do, since a call on one that is not open only fails.
pub fn borrow(descriptor: c_int) -> BorrowedFd<'static> {
    // SAFETY: as above. No descriptor has the largest number.
    unsafe { BorrowedFd::borrow_raw(if descriptor < 0 { c_int::MAX } else { descriptor }) }
}
