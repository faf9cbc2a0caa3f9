//! Reads and writes of files and sockets, straight to and from shared memory.

use super::hand_overs::{hear, tell_by};
use super::{IS_STAGED_BELOW, Messages, Stage, Use, fail};
use crate::runtime::signalfd::{self, Readiness};
use crate::{next, runtime, staged};
use libc::{c_int, c_void, iovec, msghdr, off_t, sockaddr, socklen_t};
use lockclock_protocol::job::Mode;

staged! { tell_by(fd), () =>
    fn [write](fd: c_int, buffer: *const c_void => Reads(count), count: usize) -> isize;
    fn [pwrite, pwrite64](fd: c_int, buffer: *const c_void => Reads(count), count: usize, at: off_t) -> isize;
    fn [writev](fd: c_int, vectors: *const iovec => Gathers(count as usize), count: c_int) -> isize;
    fn [pwritev, pwritev64](fd: c_int, vectors: *const iovec => Gathers(count as usize), count: c_int, at: off_t) -> isize;
    fn [pwritev2, pwritev64v2](
        fd: c_int, vectors: *const iovec => Gathers(count as usize), count: c_int, at: off_t, flags: c_int,
    ) -> isize;
    fn [send](fd: c_int, buffer: *const c_void => Reads(count), count: usize, flags: c_int) -> isize;
    fn [sendto](
        fd: c_int, buffer: *const c_void => Reads(count), count: usize, flags: c_int,
        to: *const sockaddr => Reads(length as usize), length: socklen_t,
    ) -> isize;
}

staged! { (), hear() =>
    fn [pread, pread64](fd: c_int, buffer: *mut c_void => Fills(count), count: usize, at: off_t) -> isize;
    fn [readv](fd: c_int, vectors: *const iovec => Scatters(count as usize), count: c_int) -> isize;
    fn [preadv, preadv64](fd: c_int, vectors: *const iovec => Scatters(count as usize), count: c_int, at: off_t) -> isize;
    fn [preadv2, preadv64v2](
        fd: c_int, vectors: *const iovec => Scatters(count as usize), count: c_int, at: off_t, flags: c_int,
    ) -> isize;
    fn [recv](fd: c_int, buffer: *mut c_void => Fills(count), count: usize, flags: c_int) -> isize;
    fn [recvfrom](
        fd: c_int, buffer: *mut c_void => Fills(count), count: usize, flags: c_int,
        from: *mut sockaddr => Updates(length.as_ref().map_or(0, |&length| length as usize), Measured(length)),
        length: *mut socklen_t => Updates(size_of::<socklen_t>(), Whole),
    ) -> isize;
}

/// What a rank reads from a `signalfd` is filtered too. Its waits for descriptors are not seen.
#[unsafe(no_mangle)]
#[inline(never)]
unsafe extern "C" fn read(fd: c_int, buffer: *mut c_void, count: usize) -> isize {
    let real = next!(fn read(c_int, *mut c_void, usize) -> isize);
    // SAFETY: the caller owes libc a buffer of that length.
    unsafe {
        if IS_STAGED_BELOW.get() {
            return real(fd, buffer, count);
        }
        let mut stage = Stage::default();
        let lent = stage.lend(buffer.cast(), Use::Fills(count));
        let mut result = real(fd, lent.cast(), count);
        if result > 0
            && runtime::joined()
            && !runtime::inside()
            && runtime::welcome().job.mode != Mode::Threads
        {
            let kept = signalfd::filter(
                fd,
                std::slice::from_raw_parts_mut(lent, result as usize),
                Readiness::MayBeFalse,
            );
            result = kept.map_or_else(|error| fail(error.raw_os_error()) as isize, |kept| kept as isize);
        }
        stage.finish(result);
        hear();
        result
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sendmsg(fd: c_int, message: *mut msghdr, flags: c_int) -> isize {
    let real = next!(fn sendmsg(c_int, *mut msghdr, c_int) -> isize);
    tell_by(fd);
    // SAFETY: the caller owes libc a whole message.
    unsafe { with_private_message(message, false, |message| real(fd, message, flags)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recvmsg(fd: c_int, message: *mut msghdr, flags: c_int) -> isize {
    let real = next!(fn recvmsg(c_int, *mut msghdr, c_int) -> isize);
    // SAFETY: the caller owes libc a whole message.
    let result = unsafe { with_private_message(message, true, |message| real(fd, message, flags)) };
    hear();
    result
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
