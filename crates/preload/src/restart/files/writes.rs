//! Telling the warden how a call has left a file. That is looked at before the program goes on, and so before it gives up any lock.

use super::changes::bytes;
use super::line::{Verdict, ask_for_lease, hold_lease, notify};
use crate::base::signals::own_thread;
use crate::base::spans::Span;
use crate::base::system_call::{SystemCall, borrow};
use crate::restart::{is_active, locks};
use libc::*;
use lockclock::runtime;
use lockclock_sys::warden::{Change, FromWorker, Outcome, Writer};
use rustix::fs::{fstat, tell};
use rustix::io::Errno;
use std::ops::Range;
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
        let address = [SYS_write, SYS_pwrite64].contains(&call.number).then_some(call.arguments[1] as u64);
        Self::new(change, call.target().is_some_and(|it| it.offset.is_none()), address)
    }

    fn new(change: &Change, is_at_offset: bool, address: Option<u64>) -> Self {
        let (file, start) = match change {
            Change::Bytes(file, bytes) => (Some(*file), Some(bytes.start)),
            Change::Append(file, _) => (Some(*file), None),
            _ => (None, None),
        };
        Self { file, offset: start.filter(|_| is_at_offset), address, is_to_be_flushed: false }
    }

    pub(super) fn announce(&mut self, change: Change) -> Verdict {
        let writer = Writer { thread: own_thread(), address: self.address, lock_requests: locks::requests() };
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

/// Announces a write of the runtime's own, if the warden must hear of it.
fn begin(span: Span, address: Option<u64>) -> Option<Write> {
    let announce = move || {
        let change = bytes(span, 0)?;
        let mut write = Write::new(&change, span.offset.is_none(), address);
        write.announce(change);
        Some(write)
    };
    is_active()
        .then(|| runtime::on_private_stack(move || runtime::privately(announce)))?
        .inspect(|_| hold_lease())
}

fn end(write: Option<Write>, result: Result<usize, Errno>) -> Result<usize, Errno> {
    write.map_or(result, |it| runtime::on_private_stack(move || runtime::privately(|| it.conclude(result))))
}

/// Writes a text for the runtime itself, at the file's offset. No pause may come meanwhile.
pub fn write_own(file: RawFd, text: &[u8]) -> Result<usize, Errno> {
    let address = text.as_ptr().addr();
    // A warden must not be kept waiting for a page.
    let address = (!runtime::is_shared(address)).then_some(address as u64);
    let write = begin(Span { descriptor: file, offset: None, length: text.len() as u64 }, address);
    end(write, rustix::io::write(borrow(file), text))
}

/// Runs `store`, which changes these parts of a file through a mapping that it makes and removes. No pause may come meanwhile.
///
/// Each part but the last is told of as a call that has changed nothing. The last one's burst is then open while the file's time moves.
pub fn storing(
    file: RawFd,
    parts: impl Iterator<Item = Range<u64>>,
    store: impl FnOnce() -> Result<(), Errno>,
) -> Result<(), Errno> {
    let (mut parts, mut write) = (parts.take_while(|_| is_active()).peekable(), None);
    while let Some(mut run) = parts.next() {
        while let Some(next) = parts.next_if(|it| it.start == run.end) {
            run.end = next.end;
        }
        end(write, Ok(0))?;
        write = begin(Span { descriptor: file, offset: Some(run.start), length: run.end - run.start }, None);
    }
    end(write, store().map(|()| 0)).map(drop)
}

/// Sends a file's server what this machine has written, and does not wait for its disk.
pub(super) fn flush(file: RawFd) -> Result<usize, Errno> {
    let flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes no pointer.
    unsafe { SystemCall::new(SYS_sync_file_range, [file as usize, 0, 0, flags as usize]) }.make_raw()
}
