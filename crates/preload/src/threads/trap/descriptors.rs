//! File descriptors are each worker's own. This notices when a thread uses one that another has opened.
//!
//! A number alone does not tell whose it is, so workers are made to use different ones: `main` has the low
//! numbers, and each thread keeps those below its own first number occupied.

use super::SystemCall;
use crate::threads::{MAIN, is_alone, me, output, stop};
use libc::c_int;
use rustix::io::{fcntl_dupfd_cloexec, fcntl_getfd};
use std::os::fd::{AsRawFd, BorrowedFd};

/// Threads' first numbers start here, and lie this far apart. `select` takes none above 1,023.
const THREADS_FIRST: c_int = 256;
const SPACING: c_int = 16;
const PLACES: u32 = 40;

fn own_first() -> c_int {
    if me() == MAIN { 0 } else { THREADS_FIRST + (me().0 % PLACES) as c_int * SPACING }
}

/// Occupies the numbers that this thread is not to use.
pub fn set_apart() {
    let copies = std::iter::from_fn(|| fcntl_dupfd_cloexec(std::io::stdin(), 0).ok());
    copies.take_while(|copy| copy.as_raw_fd() < own_first()).for_each(std::mem::forget);
}

/// Stops the job if the call uses another thread's descriptor.
pub fn check(call: SystemCall) {
    use libc::*;
    let [first, second, ..] = call.arguments.map(|argument| argument as c_int);
    #[allow(non_upper_case_globals)]
    match call.number {
        SYS_close if first <= STDERR_FILENO => output::redirect(first),
        SYS_dup2 | SYS_dup3 if first != second => output::redirect(second),
        SYS_read | SYS_readv if first == STDIN_FILENO && me() != MAIN => stop(format_args!(
            "read the standard input, which only main has; read it there, and pass the data on in memory"
        )),
        SYS_read | SYS_write | SYS_readv | SYS_writev | SYS_pread64 | SYS_pwrite64 | SYS_preadv
        | SYS_pwritev | SYS_lseek | SYS_fstat | SYS_newfstatat | SYS_fsync | SYS_fdatasync
        | SYS_ftruncate | SYS_fallocate | SYS_flock | SYS_fcntl | SYS_ioctl | SYS_dup | SYS_openat
        | SYS_getdents64 | SYS_sendfile | SYS_accept | SYS_accept4 | SYS_sendto | SYS_recvfrom
        | SYS_sendmsg | SYS_recvmsg | SYS_shutdown | SYS_epoll_ctl | SYS_epoll_wait | SYS_epoll_pwait => {
            check_one(first)
        }
        SYS_poll | SYS_ppoll => {
            (0..second as usize).for_each(|index| {
                // SAFETY: the program owes the kernel that many entries.
                check_one(unsafe { (*(call.arguments[0] as *const pollfd).add(index)).fd })
            });
        }
        _ => {}
    }
}

/// Stops the job if this is another thread's descriptor.
pub fn check_one(descriptor: c_int) {
    // SAFETY: asking about a descriptor that is closed only fails.
    let is_closed = || fcntl_getfd(unsafe { BorrowedFd::borrow_raw(descriptor) }).is_err();
    let is_others = (libc::STDERR_FILENO + 1..own_first()).contains(&descriptor)
        || (THREADS_FIRST..THREADS_FIRST + PLACES as c_int * SPACING).contains(&descriptor)
            && !is_alone()
            && is_closed();
    if is_others {
        stop(format_args!(
            "used descriptor {descriptor}, which it has not opened. A file opened by one thread cannot be used by \
             another; open it in the thread that uses it, or map it with mmap"
        ));
    }
}
