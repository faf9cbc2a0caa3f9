//! Telling the warden how a call has left a file. That is looked at before the program goes on, and so before it gives up any lock.

use super::line::{Verdict, ask_for_lease, notify};
use crate::base::signals::own_thread;
use crate::base::system_call::{SystemCall, borrow};
use crate::restart::locks;
use libc::*;
use lockclock_sys::warden::{Change, FromWorker, Outcome, Writer};
use rustix::fs::{fstat, tell};
use rustix::io::Errno;
use std::os::fd::RawFd;
use std::time::{Duration, SystemTime};

/// A call that changes one file.
pub(super) struct Write {
    /// Unless it goes by name.
    file: Option<RawFd>,
    /// The descriptor's offset as it has been announced, if the call writes there.
    offset: Option<u64>,
    address: Option<u64>,
    is_to_be_flushed: bool,
}

impl Write {
    pub(super) fn of(call: SystemCall, change: &Change) -> Self {
        let (file, start) = match change {
            Change::Bytes(file, bytes) => (Some(*file), Some(bytes.start)),
            Change::Append(file, _) => (Some(*file), None),
            _ => (None, None),
        };
        let offset = start.filter(|_| call.target().is_some_and(|it| it.offset.is_none()));
        let has_buffer = file.is_some() && [SYS_write, SYS_pwrite64].contains(&call.number);
        Self {
            file,
            offset,
            address: has_buffer.then_some(call.arguments[1] as u64),
            is_to_be_flushed: false,
        }
    }

    pub(super) fn announce(&mut self, change: Change) -> Verdict {
        let writer =
            Writer { thread: own_thread(), address: self.address, may_have_locks: locks::requests() > 0 };
        let verdict = ask_for_lease(&FromWorker::Write(change, writer));
        self.is_to_be_flushed = matches!(verdict, Verdict::IsToBeFlushed);
        verdict
    }

    /// Gives the call's result, or the error of sending its bytes, which no later call would report.
    pub(super) fn conclude(self, result: Result<usize, Errno>) -> Result<usize, Errno> {
        let flushed = self.file.filter(|_| self.is_to_be_flushed && result.is_ok()).map_or(Ok(0), flush);
        let outcome = |file| {
            let status = fstat(borrow(file)).ok()?;
            let time = |seconds: i64, rest| {
                Some(SystemTime::UNIX_EPOCH + Duration::new(seconds.try_into().ok()?, rest as u32))
            };
            let end = self.offset.zip(result.ok()).map(|(start, count)| start + count as u64);
            let has_strayed = end.is_some_and(|end| tell(borrow(file)) != Ok(end));
            Some(Outcome {
                length: status.st_size as u64,
                modified: time(status.st_mtime, status.st_mtime_nsec)?,
                changed: time(status.st_ctime, status.st_ctime_nsec)?,
                has_strayed,
            })
        };
        notify(&FromWorker::Wrote(own_thread(), self.file.and_then(outcome)));
        flushed.and(result)
    }
}

/// Sends a file's server what this machine has written, and does not wait for its disk.
pub(super) fn flush(file: RawFd) -> Result<usize, Errno> {
    let flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes no pointer.
    unsafe { SystemCall::new(SYS_sync_file_range, [file as usize, 0, 0, flags as usize]) }.make_raw()
}
