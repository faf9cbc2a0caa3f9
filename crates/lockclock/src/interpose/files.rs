//! Reads and writes of files and sockets, straight to and from shared memory.

use super::Messages;
use crate::{next, runtime, staged};
use libc::{c_int, c_void, iovec, msghdr, off_t, sockaddr, socklen_t};

staged! {
    fn [read](fd: c_int, buffer: *mut c_void => Fills(count), count: usize) -> isize;
    fn [write](fd: c_int, buffer: *const c_void => Reads(count), count: usize) -> isize;
    fn [pread, pread64](fd: c_int, buffer: *mut c_void => Fills(count), count: usize, at: off_t) -> isize;
    fn [pwrite, pwrite64](fd: c_int, buffer: *const c_void => Reads(count), count: usize, at: off_t) -> isize;

    fn [readv](fd: c_int, vectors: *const iovec => Scatters(count as usize), count: c_int) -> isize;
    fn [writev](fd: c_int, vectors: *const iovec => Gathers(count as usize), count: c_int) -> isize;
    fn [preadv, preadv64](fd: c_int, vectors: *const iovec => Scatters(count as usize), count: c_int, at: off_t) -> isize;
    fn [pwritev, pwritev64](fd: c_int, vectors: *const iovec => Gathers(count as usize), count: c_int, at: off_t) -> isize;
    fn [preadv2, preadv64v2](
        fd: c_int, vectors: *const iovec => Scatters(count as usize), count: c_int, at: off_t, flags: c_int,
    ) -> isize;
    fn [pwritev2, pwritev64v2](
        fd: c_int, vectors: *const iovec => Gathers(count as usize), count: c_int, at: off_t, flags: c_int,
    ) -> isize;

    fn [recv](fd: c_int, buffer: *mut c_void => Fills(count), count: usize, flags: c_int) -> isize;
    fn [send](fd: c_int, buffer: *const c_void => Reads(count), count: usize, flags: c_int) -> isize;
    fn [recvfrom](
        fd: c_int, buffer: *mut c_void => Fills(count), count: usize, flags: c_int,
        from: *mut sockaddr => Updates(length.as_ref().map_or(0, |&length| length as usize)),
        length: *mut socklen_t => Updates(size_of::<socklen_t>()),
    ) -> isize;
    fn [sendto](
        fd: c_int, buffer: *const c_void => Reads(count), count: usize, flags: c_int,
        to: *const sockaddr => Reads(length as usize), length: socklen_t,
    ) -> isize;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sendmsg(fd: c_int, message: *mut msghdr, flags: c_int) -> isize {
    let real = next!(fn sendmsg(c_int, *mut msghdr, c_int) -> isize);
    // SAFETY: the caller owes libc a whole message.
    unsafe { with_private_message(message, false, |message| real(fd, message, flags)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recvmsg(fd: c_int, message: *mut msghdr, flags: c_int) -> isize {
    let real = next!(fn recvmsg(c_int, *mut msghdr, c_int) -> isize);
    // SAFETY: the caller owes libc a whole message.
    unsafe { with_private_message(message, true, |message| real(fd, message, flags)) }
}

unsafe fn with_private_message(
    message: *mut msghdr,
    receives: bool,
    transfer: impl FnOnce(*mut msghdr) -> isize,
) -> isize {
    if !runtime::joined() || message.is_null() {
        return transfer(message);
    }
    // SAFETY: the caller's promise covers all that the message points to.
    unsafe {
        let mut copy = runtime::privately(|| Messages::lend(message, None, receives));
        let result = transfer(copy.pointer());
        runtime::privately(|| copy.finish(result));
        result
    }
}
