//! Reads and writes of files and sockets, straight to and from shared memory.

use super::{Stage, Use};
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
unsafe extern "C" fn sendmsg(fd: c_int, message: *const msghdr, flags: c_int) -> isize {
    let real = next!(fn sendmsg(c_int, *const msghdr, c_int) -> isize);
    // SAFETY: the caller owes libc a whole message.
    unsafe {
        if !runtime::joined() || message.is_null() {
            return real(fd, message, flags);
        }
        with_private_message(*message, Use::Gathers, Use::Reads, |message| real(fd, message, flags)).0
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recvmsg(fd: c_int, message: *mut msghdr, flags: c_int) -> isize {
    let real = next!(fn recvmsg(c_int, *mut msghdr, c_int) -> isize);
    // SAFETY: the caller owes libc a whole message.
    unsafe {
        if !runtime::joined() || message.is_null() {
            return real(fd, message, flags);
        }
        let (result, after) =
            with_private_message(*message, Use::Scatters, Use::Updates, |message| real(fd, message, flags));
        let msghdr { msg_namelen, msg_controllen, msg_flags, .. } = after;
        *message = msghdr { msg_namelen, msg_controllen, msg_flags, ..*message };
        result
    }
}

/// Gives the result of `transfer`, and the header as it left it.
unsafe fn with_private_message(
    mut message: msghdr,
    data: fn(usize) -> Use,
    rest: fn(usize) -> Use,
    transfer: impl FnOnce(*mut msghdr) -> isize,
) -> (isize, msghdr) {
    let mut stage = Stage::default();
    // SAFETY: the caller's promise covers all that the message points to.
    unsafe {
        message.msg_iov = stage.lend(message.msg_iov.cast(), data(message.msg_iovlen)).cast();
        message.msg_name = stage.lend(message.msg_name.cast(), rest(message.msg_namelen as usize)).cast();
        message.msg_control = stage.lend(message.msg_control.cast(), rest(message.msg_controllen)).cast();
        let result =
            transfer(stage.lend((&raw mut message).cast(), Use::Updates(size_of::<msghdr>())).cast());
        stage.finish(result);
        (result, message)
    }
}
