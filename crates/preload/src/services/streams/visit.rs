//! What a deputy does with one of its process's streams, for a thread that has a proxy of it.

use super::*;
use crate::base::errors::last_error;
use crate::base::iostreams;
use crate::base::neighbours::neighbours;
use crate::base::system_call::borrow;
use crate::remote;
use crate::remote::descriptors;
use crate::remote::mapped::Written;
use lockclock::interpose::fail;
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::Errno;
use rustix::thread::futex;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::CString;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

unsafe extern "C" {
    /// Gives a stream its buffer, unless it has one. That is when libc sees that it is a terminal.
    fn _IO_doallocbuf(stream: *mut FILE);
}

/// One turn at a stream, under its lock. Its parts are done in the order of the fields, and what is written
/// comes before the operation.
#[derive(Serialize, Deserialize)]
pub struct Visit {
    pub stream: usize,
    /// The flags that the caller has cleared, and those that it has set.
    pub cleared: c_int,
    pub raised: c_int,
    /// Bytes that were read ahead or pushed back, and are to be read again.
    pub unread: ByteBuf,
    pub operation: Operation,
    /// Whether it may give `ERESTART`, and do nothing, if a signal ends its wait for the lock.
    pub may_be_repeated: bool,
    /// Whether to go on holding the lock.
    pub keeps_lock: bool,
    /// Whether the caller makes wide characters of what it reads, so that the stream must not become one of bytes.
    pub is_wide: bool,
    /// Whether its file is mapped, so that the caller must know what reaches that.
    pub is_mapped: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    Nothing,
    /// The same, but `EBUSY` if another thread has the lock.
    Try,
    /// The same as `Nothing`, but like a read it may give `ERESTART`, if a signal has ended its wait for the lock.
    Lock,
    /// Reads so many bytes, or up to the end.
    Read(usize),
    /// Reads a byte, and then as much of its line as is in the buffer.
    ReadAhead,
    Seek(i64, c_int),
    /// Gives the position. Unlike a seek by nothing, it neither ends a series of writes nor drops what was pushed back.
    Tell,
    /// `setvbuf`, with the size of the buffer if the program has offered one.
    Buffer(c_int, Option<usize>),
    /// `__fpending`.
    CountPending,
    /// `__fpurge`.
    Purge,
    Flush,
    Close,
    /// The same for a stream of `popen`.
    ClosePipe,
}

/// How a visit went.
#[derive(Serialize, Deserialize)]
pub struct Report {
    /// What the operation returned, or the first `errno`.
    pub result: Result<i64, c_int>,
    /// How many of the bytes that were to be written the stream has taken.
    pub taken: usize,
    /// The stream's flags afterwards.
    pub flags: c_int,
    /// What may have reached its file, if that is mapped.
    pub flushed: Option<Written>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Description {
    pub flags: c_int,
    pub descriptor: c_int,
    pub orientation: c_int,
    pub is_channel: bool,
    /// Whether it leads where the standard output or error does.
    pub is_output: bool,
    pub is_read_ahead_by_cin: bool,
}

/// The streams whose locks a deputy holds. It lets go of them if its caller dies.
struct Locked(BTreeSet<usize>);

impl Drop for Locked {
    fn drop(&mut self) {
        // SAFETY: a stream cannot be closed while this thread holds its lock.
        self.0.iter().for_each(|&stream| unsafe { funlockfile(stream as _) });
    }
}

thread_local! {
    static LOCKED: RefCell<Locked> = const { RefCell::new(Locked(BTreeSet::new())) };
}

fn exists(stream: usize) -> bool {
    stream == standard_input() || pages::is_open(stream)
}

/// `None` if there is no such stream.
pub fn describe(stream: usize) -> Option<Description> {
    // SAFETY: it is open, and these words are only read.
    let &mut Fields { flags, descriptor, orientation, .. } =
        exists(stream).then(|| unsafe { fields(stream) })?;
    let is_read_ahead_by_cin = stream == standard_input() && iostreams::is_input_private();
    let is_channel = descriptors::is_channel(descriptor);
    let is_output = (neighbours().is_output)(descriptor);
    Some(Description { flags, descriptor, orientation, is_channel, is_output, is_read_ahead_by_cin })
}

/// `fdopen`. `None` if the descriptor is not this worker's.
pub fn open((descriptor, mode): (c_int, CString)) -> Option<Result<usize, c_int>> {
    descriptors::is_own(descriptor).then_some(())?;
    // SAFETY: the mode is a C string.
    let stream = unsafe { libc::fdopen(descriptor, mode.as_ptr()) };
    Some(if stream.is_null() { Err(last_error()) } else { Ok(stream.addr()) })
}

impl Visit {
    /// `bulk` is what is to be written, and then what has been read.
    pub fn run(self, bulk: &mut Vec<u8>) -> Report {
        let (stream, written) = (self.stream as *mut FILE, std::mem::take(bulk));
        if !exists(self.stream) {
            return Report { result: Err(libc::EBADF), taken: 0, flags: FAILED, flushed: None };
        }
        // SAFETY: it is open, and the program does not close a stream that another thread is using.
        unsafe {
            if !LOCKED.with_borrow_mut(|locked| locked.0.remove(&self.stream)) {
                let refusal = match self.operation {
                    Operation::Try => (ftrylockfile(stream) != 0).then_some(libc::EBUSY),
                    _ if self.may_be_repeated => (!lock_interruptibly(stream)).then_some(libc::ERESTART),
                    _ => (flockfile(stream), None).1,
                };
                if let Some(error) = refusal {
                    return Report {
                        result: Err(error),
                        taken: 0,
                        flags: fields(self.stream).flags,
                        flushed: None,
                    };
                }
            }
            fields(self.stream).flags = fields(self.stream).flags & !self.cleared | self.raised;
            self.unread.iter().rev().for_each(|&byte| _ = libc::ungetc(byte.into(), stream));
            let due = count_pending(stream) + written.len();
            let place = (self.is_mapped && due > 0).then(|| place_of(stream, due as u64)).flatten();
            // When a line is flushed and that fails, `fwrite` only marks the stream, where `fputs` would fail.
            let failed_before = fields(self.stream).flags & FAILED;
            fields(self.stream).flags &= !FAILED;
            let taken = libc::fwrite(written.as_ptr().cast(), 1, written.len(), stream);
            let is_whole = taken == written.len() && fields(self.stream).flags & FAILED == 0;
            fields(self.stream).flags |= failed_before;
            let mut written = if is_whole { Ok(()) } else { Err(last_error()) };
            retired::write_through(stream);
            let closes = matches!(self.operation, Operation::Close | Operation::ClosePipe);
            if closes || matches!(self.operation, Operation::Flush | Operation::Seek(..)) {
                written = written.and(retired::take_owed(self.stream));
            }
            if closes {
                funlockfile(stream);
            }
            let stays_unoriented = self.is_wide && !closes && fields(self.stream).orientation == 0;
            if stays_unoriented {
                // libc could not make wide characters of bytes that it had read ahead.
                libc::setvbuf(stream, std::ptr::null_mut(), libc::_IONBF, 0);
            }
            let result = self.operation.apply(stream, bulk);
            if stays_unoriented {
                fields(self.stream).orientation = 0;
            }
            let flags = if closes { 0 } else { fields(self.stream).flags };
            let is_purged = self.operation == Operation::Purge;
            let flushed = place.filter(|_| closes || !is_purged && count_pending(stream) < due);
            if self.keeps_lock && !closes {
                LOCKED.with_borrow_mut(|locked| locked.0.insert(self.stream));
            } else if !closes {
                funlockfile(stream);
            }
            Report { result: written.and(result), taken, flags, flushed }
        }
    }
}

/// `flockfile`, but false if the caller has interrupted it. libc's word is 2 if somebody may be asleep on it.
unsafe fn lock_interruptibly(stream: *mut FILE) -> bool {
    const CONTENDED: u32 = 2;
    // SAFETY: the caller has it open, and libc changes the word only atomically.
    let (word, try_lock) =
        unsafe { (&*fields(stream.addr()).lock.cast::<AtomicU32>(), || ftrylockfile(stream) == 0) };
    if try_lock() {
        return true;
    }
    while !try_lock() {
        let sleep = || futex::wait(word, futex::Flags::PRIVATE, CONTENDED, None);
        if word.compare_exchange(1, CONTENDED, SeqCst, SeqCst) != Err(0)
            && remote::interruptibly(sleep) == Err(Errno::INTR)
        {
            return false;
        }
    }
    // It may have had the one wake-up that was for all sleepers.
    word.store(CONTENDED, SeqCst);
    true
}

/// Where the next `count` bytes that a locked stream writes to its file will go.
unsafe fn place_of(stream: *mut FILE, count: u64) -> Option<Written> {
    // SAFETY: the caller has it open.
    let (descriptor, position, pending) =
        unsafe { (fields(stream.addr()).descriptor, libc::ftello(stream), count_pending(stream)) };
    let status = descriptors::regular(descriptor)?;
    let appends = fcntl_getfl(borrow(descriptor)).ok()?.contains(OFlags::APPEND);
    let start = u64::try_from(if appends { status.st_size } else { position - pending as i64 }).ok()?;
    Some(Written { inode: status.st_ino, offsets: start..start + count })
}

impl Operation {
    unsafe fn apply(self, stream: *mut FILE, read: &mut Vec<u8>) -> Result<i64, c_int> {
        // SAFETY: the caller's promise.
        let result = unsafe {
            match self {
                Self::Nothing | Self::Try | Self::Lock => 0,
                Self::Read(count) => read_bytes(stream, count, read),
                Self::ReadAhead => {
                    let result = read_bytes(stream, 1, read);
                    let has_more = || fields(stream.addr()).next_unread < fields(stream.addr()).end_of_unread;
                    while read.last().is_some_and(|&byte| byte != b'\n') && has_more() {
                        read.push(getc_unlocked(stream) as u8);
                    }
                    result
                }
                Self::Tell => libc::ftello(stream),
                Self::Seek(offset, from) => libc::fseeko(stream, offset, from).into(),
                Self::Buffer(mode, size) => set_own_buffer(stream, mode, size).into(),
                Self::CountPending => count_pending(stream) as i64,
                Self::Purge => (drop_buffered(stream), 0).1,
                Self::Flush => libc::fflush(stream).into(),
                Self::Close => libc::fclose(stream).into(),
                Self::ClosePipe => libc::pclose(stream).into(),
            }
        };
        if result < 0 { Err(last_error()) } else { Ok(result) }
    }
}

/// Gives -1 for an error. An interruption leaves no mark on the stream, since the caller may read again.
unsafe fn read_bytes(stream: *mut FILE, count: usize, read: &mut Vec<u8>) -> i64 {
    read.resize(count, 0);
    // SAFETY: the caller's promise, and the buffer is as long.
    unsafe {
        // Before it fills such a stream, libc would look at the variable `stdout`, which may lie in a shared page.
        _IO_doallocbuf(stream);
        let kept = fields(stream.addr()).flags & (FAILED | UNBUFFERED | LINE_BUFFERED);
        fields(stream.addr()).flags &= !(AT_END | kept);
        let (count, error) =
            remote::interruptibly(|| (libc::fread(read.as_mut_ptr().cast(), 1, count, stream), last_error()));
        read.truncate(count);
        let flags = &mut fields(stream.addr()).flags;
        let has_failed = *flags & FAILED != 0;
        *flags = if error == libc::EINTR { *flags & !FAILED } else { *flags } | kept;
        if has_failed { fail(error).into() } else { 0 }
    }
}
