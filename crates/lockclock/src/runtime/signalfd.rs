//! Takes [duplicates](super::user_signals) of signals out of what has been read from a `signalfd`.

use super::user_signals::admit;
use libc::{c_int, signalfd_siginfo};
use lockclock_sys::user_signal::{Header, Mark, PASSED};
use rustix::fs::{CWD, OFlags, fcntl_getfl, readlinkat_raw};
use rustix::io::Errno;
use std::io::Write;
use std::os::fd::BorrowedFd;

const RECORD: usize = size_of::<signalfd_siginfo>();

/// What a wait for descriptors may have told the reader.
#[derive(Clone, Copy, PartialEq)]
pub enum Readiness {
    /// No wait has called the descriptor readable because of a duplicate. So the reader is prepared to block.
    True,
    /// One may have. To block would then keep the reader from all its other descriptors.
    MayBeFalse,
}

/// `filled` is what a read of `descriptor` has given. Moves what the program is to get to its start, and gives the length of that.
///
/// If nothing is left, the error is `EAGAIN` for a descriptor that does not block. For any other it is `EINTR`, and the
/// read is to be made again. But a reader that must not block is shown the duplicate: to stop it would lose what it is saving.
pub fn filter(descriptor: c_int, filled: &mut [u8], readiness: Readiness) -> Result<usize, Errno> {
    let (records, rest) = filled.as_chunks_mut::<RECORD>();
    let starts_with_signal = records.first().is_some_and(|it| (1..=64).contains(&decode(it).ssi_signo));
    if !rest.is_empty() || !starts_with_signal || !is_signalfd(descriptor) {
        return Ok(filled.len());
    }
    let mut kept = 0;
    for index in 0..records.len() {
        let mut record = decode(&records[index]);
        let is_new = admit_record(&mut record);
        // SAFETY: it has no implicit padding.
        records[kept] = unsafe { std::mem::transmute::<signalfd_siginfo, [u8; RECORD]>(record) };
        kept += usize::from(is_new);
    }
    // SAFETY: it has just been read.
    let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
    match readiness {
        _ if kept > 0 => Ok(kept * RECORD),
        _ if fcntl_getfl(descriptor)?.contains(OFlags::NONBLOCK) => Err(Errno::AGAIN),
        Readiness::True => Err(Errno::INTR),
        Readiness::MayBeFalse => Ok(RECORD),
    }
}

fn decode(record: &[u8; RECORD]) -> signalfd_siginfo {
    // SAFETY: it is all integers.
    unsafe { std::mem::transmute(*record) }
}

/// It allocates nothing, since a handler may read.
fn is_signalfd(descriptor: c_int) -> bool {
    let (mut path, mut target) = ([0; 32], [0; 32]);
    write!(&mut path[..], "/proc/self/fd/{descriptor}").expect("it fits");
    let path = std::ffi::CStr::from_bytes_until_nul(&path).expect("it leaves room");
    readlinkat_raw(CWD, path, &mut target[..]).is_ok() && target.starts_with(b"anon_inode:[signalfd]")
}

/// Whether it is no duplicate. Either way the runtime's marks are taken out.
fn admit_record(record: &mut signalfd_siginfo) -> bool {
    if !PASSED.contains(&(record.ssi_signo as c_int)) {
        return true;
    }
    // SAFETY: all zeroes is valid information.
    let mut info = unsafe { std::mem::zeroed() };
    let header = Header::of(&mut info);
    (header.number, header.mark, header.code) =
        (record.ssi_signo as c_int, record.ssi_errno, record.ssi_code);
    (header.sender, header.second) = (record.ssi_pid as c_int, record.ssi_ptr);
    let is_new = admit(&mut info);
    if Header::of(&mut info).is(Mark::Admitted) {
        (record.ssi_errno, record.ssi_code, record.ssi_int, record.ssi_ptr) = (0, info.si_code, 0, 0);
    }
    is_new
}
