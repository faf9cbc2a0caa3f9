//! Reads and writes of files and sockets, straight to and from shared memory.

use super::channels::{before_reading, before_sending, before_writing, note_descriptor};
use super::output_file::checked;
use super::{Messages, fail, upkeep};
use crate::runtime::signalfd;
use crate::{next, runtime, staged};
use libc::{c_int, c_void, iovec, msghdr, off_t, sockaddr, socklen_t};

staged! {
    fn [read](fd: c_int, buffer: *mut c_void => Fills(count), count: usize) -> isize, first before_reading(fd)
        => |result| without_duplicate_signals(fd, buffer, result);
    fn [write](fd: c_int, buffer: *const c_void => Reads(count), count: usize) -> isize, first before_writing(fd);
    fn [pread, pread64](fd: c_int, buffer: *mut c_void => Fills(count), count: usize, at: off_t) -> isize;
    fn [pwrite, pwrite64](fd: c_int, buffer: *const c_void => Reads(count), count: usize, at: off_t) -> isize
        => |result| checked(fd, result);

    fn [readv](fd: c_int, vectors: *const iovec => Scatters(count as usize), count: c_int) -> isize, first before_reading(fd);
    fn [writev](fd: c_int, vectors: *const iovec => Gathers(count as usize), count: c_int) -> isize, first before_writing(fd);
    fn [preadv, preadv64](fd: c_int, vectors: *const iovec => Scatters(count as usize), count: c_int, at: off_t) -> isize;
    fn [pwritev, pwritev64](fd: c_int, vectors: *const iovec => Gathers(count as usize), count: c_int, at: off_t) -> isize
        => |result| checked(fd, result);
    fn [preadv2, preadv64v2](
        fd: c_int, vectors: *const iovec => Scatters(count as usize), count: c_int, at: off_t, flags: c_int,
    ) -> isize, first before_reading(fd);
    fn [pwritev2, pwritev64v2](
        fd: c_int, vectors: *const iovec => Gathers(count as usize), count: c_int, at: off_t, flags: c_int,
    ) -> isize, first before_writing(fd) => |result| checked(fd, result);

    fn [recv](fd: c_int, buffer: *mut c_void => Fills(count), count: usize, flags: c_int) -> isize, first before_reading(fd);
    fn [send](fd: c_int, buffer: *const c_void => Reads(count), count: usize, flags: c_int) -> isize, first before_writing(fd);
    fn [recvfrom](
        fd: c_int, buffer: *mut c_void => Fills(count), count: usize, flags: c_int,
        from: *mut sockaddr => Updates(length.as_ref().map_or(0, |&length| length as usize)),
        length: *mut socklen_t => Updates(size_of::<socklen_t>()),
    ) -> isize, first before_reading(fd);
    fn [sendto](
        fd: c_int, buffer: *const c_void => Reads(count), count: usize, flags: c_int,
        to: *const sockaddr => Reads(length as usize), length: socklen_t,
    ) -> isize, first before_sending(fd, to, length);
}

/// Filters what a rank has read, if that was from a `signalfd`. A rank's waits for descriptors are not seen.
///
/// # Safety
/// `result` must be that of a read into `buffer`.
unsafe fn without_duplicate_signals(fd: c_int, buffer: *mut c_void, result: isize) -> isize {
    if result <= 0 || !upkeep::is_ranks_own() {
        return result;
    }
    // SAFETY: the read has filled so much.
    let filled = unsafe { std::slice::from_raw_parts_mut(buffer.cast(), result as usize) };
    let kept = signalfd::filter(fd, filled, signalfd::Readiness::MayBeFalse);
    kept.map_or_else(|error| fail(error.raw_os_error()) as isize, |kept| kept as isize)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sendmsg(fd: c_int, message: *mut msghdr, flags: c_int) -> isize {
    let real = next!(fn sendmsg(c_int, *mut msghdr, c_int) -> isize);
    // SAFETY: the caller owes libc a whole message.
    unsafe {
        message.as_ref().inspect(|it| before_sending(fd, it.msg_name.cast(), it.msg_namelen));
        with_private_message(message, false, |message| real(fd, message, flags))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recvmsg(fd: c_int, message: *mut msghdr, flags: c_int) -> isize {
    let real = next!(fn recvmsg(c_int, *mut msghdr, c_int) -> isize);
    before_reading(fd);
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

#[unsafe(no_mangle)]
unsafe extern "C" fn shutdown(socket: c_int, how: c_int) -> c_int {
    note_descriptor(socket);
    // SAFETY: it takes no pointer.
    unsafe { crate::next!(fn shutdown(c_int, c_int) -> c_int)(socket, how) }
}
