//! Telling the warden what a call is to write to a file, and how it has left that. The file is looked at before the program goes on, and so before it gives up any lock.

use super::changes::{bytes, exists};
use super::line::{Verdict, ask_for_lease, hold_lease, notify};
use crate::base::signals::own_thread;
use crate::base::spans::{Span, TO_END};
use crate::base::system_call::{SystemCall, borrow};
use crate::base::system_calls::Deed;
use crate::restart::{is_active, locks};
use libc::*;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::restart::tally;
use lockclock_sys::warden::{Change, Ending, FromWorker, Outcome, Source, Writer};
use rustix::fs::{FileType, fstat, tell};
use rustix::io::Errno;
use rustix::mm::{Advice, madvise};
use rustix::time::{ClockId, clock_gettime};
use std::ops::Range;
use std::os::fd::RawFd;
use std::time::{Duration, SystemTime};

/// Fewer than these are left for the warden to read.
const MANY_BYTES: usize = 32 << 10;

/// A call that changes one file.
pub(super) struct Write {
    /// Unless it goes by name.
    file: Option<RawFd>,
    /// Where it has been announced, if another call may come first and move that place.
    start: Option<Start>,
    length: u64,
    /// It would cut a file by name, and that name was free.
    pub(super) finds_nothing: bool,
    is_to_be_flushed: bool,
}

#[derive(Clone, Copy)]
enum Start {
    Offset(u64),
    End(u64),
}

fn now() -> u64 {
    Duration::try_from(clock_gettime(ClockId::Realtime)).map_or(0, |it| it.as_nanos() as u64)
}

fn addresses(bytes: &[u8]) -> Range<u64> {
    let start = bytes.as_ptr().expose_provenance() as u64;
    start..start + bytes.len() as u64
}

/// Nothing if the bytes are few, or may not be readable. The call is then to fail, and not the process.
fn sums(start: u64, bytes: &[u8]) -> Option<Vec<u32>> {
    let (first, lead) =
        (bytes.as_ptr().map_addr(|it| it - it % PAGE_SIZE), bytes.as_ptr().addr() % PAGE_SIZE);
    // SAFETY: this advice changes no byte. Kernels before 5.14 refuse it.
    let is_readable =
        || unsafe { madvise(first.cast_mut().cast(), lead + bytes.len(), Advice::LinuxPopulateRead) }.is_ok();
    (bytes.len() >= MANY_BYTES && is_readable()).then(|| tally::sums(start, bytes).map(|it| it.1).collect())
}

fn source_of(call: SystemCall, change: &Change) -> Source {
    let [_, second, third, fourth, ..] = call.arguments.map(|it| it as u64);
    let copied = |Span { descriptor, offset, .. }| {
        FileType::from_raw_mode(fstat(borrow(descriptor)).ok()?.st_mode).is_file().then_some(())?;
        Some(Source::File(descriptor, offset.or_else(|| tell(borrow(descriptor)).ok())?))
    };
    let (end, mode) = (third.saturating_add(fourth), second as c_int);
    let may_grow = mode & FALLOC_FL_KEEP_SIZE == 0;
    match (change, call.deed()) {
        (Change::Removal(name), _) if exists(name) => {
            Source::Cut(call.named_truncation().map_or(0, |it| it.2))
        }
        (Change::Mode(_) | Change::Removal(_), _) => Source::Nothing,
        (Change::Bytes(_, bytes) | Change::Append(_, bytes), Deed::Write { .. }) => {
            let whole = call.places(1).next().filter(|it| it.len() as u64 == bytes.end - bytes.start);
            Source::Memory(
                call.places(1).map(|it| addresses(it)).collect(),
                whole.and_then(|it| sums(bytes.start, it)),
            )
        }
        (_, Deed::Copy) => call.source().and_then(copied).unwrap_or(Source::Unknown),
        _ if call.number == SYS_ftruncate => Source::Cut(second),
        _ if call.number == SYS_fallocate => match mode & !FALLOC_FL_KEEP_SIZE {
            0 | FALLOC_FL_UNSHARE_RANGE if may_grow => Source::Extend(end),
            0 | FALLOC_FL_UNSHARE_RANGE => Source::Nothing,
            FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE => Source::Zeroes { end, may_grow },
            _ => Source::Unknown,
        },
        _ => Source::Unknown,
    }
}

impl Write {
    /// Tells the warden of a call of the program's, and gives its answer too.
    pub(super) fn announce(call: SystemCall, change: Change) -> (Self, Verdict) {
        let source = source_of(call, &change);
        Self::new(change, call.target().is_some_and(|it| it.offset.is_none()), source)
    }

    fn new(change: Change, is_at_offset: bool, source: Source) -> (Self, Verdict) {
        let (file, start, bytes) = match &change {
            Change::Bytes(file, bytes) => {
                (Some(*file), is_at_offset.then_some(Start::Offset(bytes.start)), bytes)
            }
            Change::Append(file, bytes) => (Some(*file), Some(Start::End(bytes.start)), bytes),
            _ => (None, None, &(0..0)),
        };
        let length =
            if let Source::Memory(..) | Source::File(..) = source { bytes.end - bytes.start } else { 0 };
        let finds_nothing = matches!((&change, &source), (Change::Removal(_), Source::Nothing));
        let writer = Writer { thread: own_thread(), lock_requests: locks::requests(), time: now(), source };
        let verdict = ask_for_lease(&FromWorker::Write(change, writer));
        let is_to_be_flushed = matches!(verdict, Verdict::IsToBeFlushed);
        (Self { file, start, length, finds_nothing, is_to_be_flushed }, verdict)
    }

    /// Gives the call's result, or the error of sending its bytes, which no later call would report.
    pub(super) fn conclude(self, result: Result<usize, Errno>) -> Result<usize, Errno> {
        let flushed = self.file.filter(|_| self.is_to_be_flushed && result.is_ok()).map_or(Ok(0), flush);
        let count = result.ok().map(|it| it as u64);
        let outcome = self.file.and_then(|file| {
            let status = fstat(borrow(file)).ok()?;
            let time = |seconds: i64, rest| {
                Some(SystemTime::UNIX_EPOCH + Duration::new(seconds.try_into().ok()?, rest as u32))
            };
            Some(Outcome {
                length: status.st_size as u64,
                modified: time(status.st_mtime, status.st_mtime_nsec)?,
                changed: time(status.st_ctime, status.st_ctime_nsec)?,
            })
        });
        let length = outcome.map_or(u64::MAX, |it| it.length);
        let is_displaced = match (self.file, self.start, count) {
            (Some(file), Some(Start::Offset(start)), Some(count)) => tell(borrow(file)) != Ok(start + count),
            (_, Some(Start::End(start)), Some(count)) => length != start + count,
            _ => false,
        };
        let displaced = self.file.filter(|_| is_displaced).map(|it| [length, tell(borrow(it)).unwrap_or(0)]);
        let ending = Ending { time: now(), count, displaced };
        notify(&FromWorker::Wrote(own_thread(), ending, outcome));
        if is_displaced || count.is_some_and(|it| (1..self.length).contains(&it)) {
            // The warden reads what it has written before it answers this.
            ask_for_lease(&FromWorker::Renew);
        }
        flushed.and(result)
    }
}

/// Runs `make`, a call of the runtime's own on these bytes, and tells the warden of it if that must hear. No pause may come meanwhile.
fn own(
    span: Span,
    source: impl FnOnce() -> Source,
    make: impl FnOnce() -> Result<usize, Errno>,
) -> Result<usize, Errno> {
    let announce = move || {
        let (change, source) = (bytes(span, 0)?, source());
        // A mapping's stores go to their places, though its file is open for appending.
        let change = match (change, &source, span.offset) {
            (Change::Append(..), Source::Stores(_), Some(start)) => {
                Change::Bytes(span.descriptor, start..start + span.length)
            }
            (change, ..) => change,
        };
        Some(Write::new(change, span.offset.is_none(), source).0)
    };
    let write = is_active().then(|| runtime::on_private_stack(move || runtime::privately(announce)));
    let Some(write) = write.flatten() else { return make() };
    hold_lease();
    let result = make();
    runtime::on_private_stack(move || runtime::privately(|| write.conclude(result)))
}

/// Writes a text for the runtime itself, at the file's offset.
pub fn write_own(file: RawFd, text: &[u8]) -> Result<usize, Errno> {
    if !is_active() {
        return rustix::io::write(borrow(file), text);
    }
    // A warden must not be kept waiting for a page.
    let is_shared = runtime::is_shared(text.as_ptr().addr());
    let mut copy = runtime::privately(|| Vec::with_capacity(if is_shared { text.len() } else { 0 }));
    copy.extend_from_slice(if is_shared { text } else { &[] });
    let text = if is_shared { &copy } else { text };
    let (span, place) = (Span { descriptor: file, offset: None, length: text.len() as u64 }, addresses(text));
    let result =
        own(span, move || Source::Memory(vec![place], None), || rustix::io::write(borrow(file), text));
    runtime::privately(|| drop(copy));
    result
}

/// Cuts a file that another thread has made since a call was announced that [found nothing](Write::finds_nothing).
pub(super) fn cut(file: RawFd, length: u64) -> Result<(), Errno> {
    let span = Span { descriptor: file, offset: Some(length), length: TO_END };
    own(span, move || Source::Cut(length), || rustix::fs::ftruncate(borrow(file), length).map(|()| 0))
        .map(drop)
}

/// A page's offset in its file, and some places in it, in order, each with its new byte.
pub type Stores = (u64, Vec<(u16, u8)>);

/// Has `store` make these stores, some neighbouring pages at a time and in order, through a mapping. The file must be open for reading.
pub fn storing(
    file: RawFd,
    pages: &[Stores],
    mut store: impl FnMut(&[Stores]) -> Result<(), Errno>,
) -> Result<(), Errno> {
    let are_next = |one: &Stores, other: &Stores| {
        one.0 + PAGE_SIZE as u64 == other.0 && !one.1.is_empty() && !other.1.is_empty()
    };
    for run in pages.chunk_by(are_next) {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        let Some((low, high)) = first.1.first().zip(last.1.last()) else { continue };
        let (start, end) = (first.0 + u64::from(low.0), last.0 + u64::from(high.0) + 1);
        let source = move || {
            let (mut old, mut changes) = (vec![0; (end - start) as usize], vec![0; (end - start) as usize]);
            let mut filled = 0;
            while filled < old.len() {
                match rustix::io::pread(borrow(file), &mut old[filled..], start + filled as u64) {
                    Ok(0) => break,
                    Ok(count) => filled += count,
                    Err(_) => return Source::Unknown,
                }
            }
            for (offset, stores) in run {
                for &(at, byte) in stores {
                    let at = (offset + u64::from(at) - start) as usize;
                    changes[at] = old[at] ^ byte;
                }
            }
            Source::Stores(changes)
        };
        own(Span { descriptor: file, offset: Some(start), length: end - start }, source, || {
            store(run).map(|()| 0)
        })?;
    }
    Ok(())
}

/// Sends a file's server what this machine has written, and does not wait for its disk.
pub(super) fn flush(file: RawFd) -> Result<usize, Errno> {
    let flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes no pointer.
    unsafe { SystemCall::new(SYS_sync_file_range, [file as usize, 0, 0, flags as usize]) }.make_raw()
}
