//! What threads programs need of the kernel and of libc.

use std::ffi::CStr;
use std::io;

/// The `prctl` for syscall user dispatch, which came with Linux 5.11.
pub const PR_SET_SYSCALL_USER_DISPATCH: usize = 59;

/// Fails unless the kernel has that. The calling thread must not be using it.
pub fn try_dispatch() -> io::Result<()> {
    // SAFETY: it turns off what is off, and takes no pointer.
    match unsafe {
        libc::syscall(libc::SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, 0usize, 0usize, 0usize, 0usize)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Such as "2.36".
pub fn libc_version() -> String {
    // SAFETY: it gives a constant string.
    unsafe { CStr::from_ptr(libc::gnu_get_libc_version()) }.to_string_lossy().into()
}
