//! Asynchronous I/O between a file and shared memory.
//!
//! libc's helper thread would hand that memory to the kernel, which cannot fault it in, and a threads program can have no such thread. So the
//! request is carried out as it is made. A pipe, a socket or a terminal is left to libc, since its transfer may wait for the caller.

use crate::base::context::{in_program, is_rank};
use crate::base::errors::last_error;
use crate::base::interposers::interposers;
use crate::base::system_call::{Emulated, SystemCall};
use libc::*;
use lockclock::interpose::fail;
use lockclock::{next, runtime};
use rustix::io::Errno;
use std::ptr::{null, null_mut};

/// Where glibc keeps what `aio_error` and `aio_return` give.
const ERROR_OFFSET: usize = 112;
const RESULT_OFFSET: usize = 120;
/// The `aio_reqprio` that comes after all others.
const LAST: c_int = 20;
/// The major number of `/dev/null`, `zero`, `full`, `random` and `urandom`, and their minor ones.
const MEMORY_DEVICES: c_uint = 1;
const PROMPT_DEVICES: [c_uint; 5] = [3, 5, 7, 8, 9];

interposers! {
    fn [aio_read, aio_read64](request: *mut aiocb) -> c_int where is_ours(request) => (carry_out(request, LIO_READ), 0).1;
    fn [aio_write, aio_write64](request: *mut aiocb) -> c_int where is_ours(request) => (carry_out(request, LIO_WRITE), 0).1;
    fn [aio_fsync, aio_fsync64](kind: c_int, request: *mut aiocb) -> c_int
        where in_program() && [O_SYNC, O_DSYNC].contains(&kind) && is_ours(request) => (carry_out(request, kind), 0).1;
    fn [lio_listio, lio_listio64](mode: c_int, list: *const *mut aiocb, count: c_int, event: *mut sigevent) -> c_int as real
        => match submit_list(mode, list, count, event) {
            Some(outcome) => outcome.map_or_else(|error| fail(error.raw_os_error()), |_| 0),
            None => real(mode, list, count, event),
        };
}

/// The other requests of the list go to libc, which also tells of the end of all.
fn submit_list(mode: c_int, list: *const *mut aiocb, count: c_int, event: *mut sigevent) -> Emulated {
    if ![LIO_WAIT, LIO_NOWAIT].contains(&mode) || count <= 0 {
        return None;
    }
    // SAFETY: the program owes libc so many requests, some of which may be null.
    unsafe {
        let list = std::slice::from_raw_parts(list, count as usize);
        let is_transfer = |request: *mut aiocb| {
            !request.is_null() && [LIO_READ, LIO_WRITE].contains(&(*request).aio_lio_opcode)
        };
        let (ours, others): (Vec<_>, Vec<_>) = list.iter().partition(|&&it| is_transfer(it) && is_ours(it));
        if ours.is_empty() {
            return None;
        }
        let failures =
            ours.into_iter().filter(|&it: &*mut aiocb| !carry_out(it, (*it).aio_lio_opcode)).count();
        Some(match by_libc(mode, &others, event) {
            0 if failures > 0 && mode == LIO_WAIT => Err(Errno::IO),
            0 => Ok(0),
            _ => Err(Errno::from_raw_os_error(last_error())),
        })
    }
}

/// With no request, it sends the event at once.
unsafe fn by_libc(mode: c_int, list: &[*mut aiocb], event: *mut sigevent) -> c_int {
    let real = next!(fn lio_listio(c_int, *const *mut aiocb, c_int, *mut sigevent) -> c_int);
    // SAFETY: the caller's promise.
    unsafe { real(mode, list.as_ptr(), list.len() as c_int, event) }
}

fn is_ours(request: *const aiocb) -> bool {
    // SAFETY: the program owes libc a request, and all zeroes is a status.
    unsafe {
        let (request, mut status) = (&*request, std::mem::zeroed::<stat>());
        (in_program() || !is_rank() && runtime::overlaps_shared(request.aio_buf.addr(), request.aio_nbytes))
            && (0..=LAST).contains(&request.aio_reqprio)
            && fstat(request.aio_fildes, &mut status) == 0
            && never_waits(&status)
    }
}

fn never_waits(status: &stat) -> bool {
    match status.st_mode & S_IFMT {
        S_IFCHR => major(status.st_rdev) == MEMORY_DEVICES && PROMPT_DEVICES.contains(&minor(status.st_rdev)),
        kind => [S_IFREG, S_IFBLK].contains(&kind),
    }
}

/// Tells whether it has succeeded.
unsafe fn carry_out(request: *mut aiocb, operation: c_int) -> bool {
    // SAFETY: the caller's promise covers the request and its buffer.
    unsafe {
        let aiocb { aio_fildes, aio_buf, aio_nbytes, aio_offset, mut aio_sigevent, .. } = *request;
        if !in_program() {
            await_earlier(aio_fildes);
        }
        let number = match operation {
            LIO_READ => SYS_pread64,
            LIO_WRITE => SYS_pwrite64,
            _ => SYS_fsync,
        };
        let result = if in_program() {
            // By way of libc, so that it is trapped like any call of the program's.
            let count = next!(fn syscall(i64, c_int, *mut c_void, usize, off_t) -> isize)(
                number, aio_fildes, aio_buf, aio_nbytes, aio_offset,
            );
            usize::try_from(count).map_err(|_| Errno::from_raw_os_error(last_error()))
        } else {
            SystemCall::new(
                number,
                [aio_fildes as usize, aio_buf.expose_provenance(), aio_nbytes, aio_offset as usize],
            )
            .make_staged()
        };
        request
            .byte_add(RESULT_OFFSET)
            .cast::<isize>()
            .write_volatile(result.map_or(-1, |count| count as isize));
        request
            .byte_add(ERROR_OFFSET)
            .cast::<c_int>()
            .write_volatile(result.map_or_else(Errno::raw_os_error, |_| 0));
        by_libc(LIO_NOWAIT, &[], &mut aio_sigevent);
        result.is_ok()
    }
}

/// libc carries out a descriptor's requests in turn, on which appends rely. So this waits for an empty one.
fn await_earlier(descriptor: c_int) {
    // SAFETY: all zeroes is a request to read nothing, and it outlives its turn.
    unsafe {
        let mut last: aiocb = std::mem::zeroed();
        (last.aio_fildes, last.aio_reqprio, last.aio_buf) = (descriptor, LAST, null_mut());
        last.aio_sigevent.sigev_notify = SIGEV_NONE;
        let last = &raw mut last;
        if next!(fn aio_read(*mut aiocb) -> c_int)(last) == 0 {
            while aio_error(last) == EINPROGRESS {
                aio_suspend(&last.cast_const(), 1, null());
            }
        }
    }
}
