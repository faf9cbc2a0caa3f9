//! A rank's calls that need the [hidden file](lockclock_sys::hidden_file) behind its standard output.
//!
//! Each fails on the socket first, and is then made on the borrowed file. The command writes later output at the offset that it leaves.
//! If a change cannot be made, the job stops, since programs seldom check a seek.

use super::{fail, keeping_dlerror, rebind};
use crate::{runtime, staged};
use libc::{FILE, SEEK_CUR, SEEK_END, c_int, off_t};
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::{Ending, Mode};
use lockclock_sys::hidden_file::{self, Loan, Purpose, Reach};
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};

static IS_HIDDEN: AtomicBool = AtomicBool::new(false);
/// Whether any stream has learnt an offset from the borrowed file.
static HAS_TOLD: AtomicBool = AtomicBool::new(false);
/// libc's methods behind `fseek` and `ftell`, for streams of bytes and of wide characters.
static REAL_SEEKOFFS: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = {
    extern "C" fn await_joining() {
        runtime::after_joining(start);
    }
    await_joining
};

fn start() {
    if runtime::welcome().job.mode == Mode::Threads || Reach::behind(rustix::stdio::stdout()).is_none() {
        return;
    }
    IS_HIDDEN.store(true, Relaxed);
    keeping_dlerror(|| {
        let reals =
            [c"_IO_file_seekoff", c"_IO_wfile_seekoff", c"_IO_file_seek"].map(|it| super::in_libc(it).addr());
        REAL_SEEKOFFS.iter().zip(reals).for_each(|(place, real)| place.store(real, SeqCst));
        for (real, ours) in reals.into_iter().zip([seekoff::<0> as *const (), seekoff::<1> as _, seek as _]) {
            rebind::replace_streams_method(real, ours.addr());
        }
    });
}

/// Has a stream forget its offset first, since other ranks move that. libc would turn a mere `tellp` into a seek back to it.
unsafe extern "C" fn seekoff<const KIND: usize>(
    stream: *mut FILE,
    offset: off_t,
    from: c_int,
    mode: c_int,
) -> off_t {
    type Method = unsafe extern "C" fn(*mut FILE, off_t, c_int, c_int) -> off_t;
    /// Where glibc's streams have it.
    const OFFSET_AT: usize = 144;
    // SAFETY: it is one of those, and libc's method gets its own arguments.
    unsafe {
        if HAS_TOLD.load(Relaxed)
            && let fd @ 0.. = libc::fileno(stream)
            && Reach::behind(BorrowedFd::borrow_raw(fd)).is_some()
        {
            stream.byte_add(OFFSET_AT).cast::<off_t>().write(-1);
        }
        std::mem::transmute::<usize, Method>(REAL_SEEKOFFS[KIND].load(SeqCst))(stream, offset, from, mode)
    }
}

/// The method by which that makes its system call.
unsafe extern "C" fn seek(stream: *mut FILE, offset: off_t, from: c_int) -> off_t {
    // SAFETY: it is a stream, and the system call takes only numbers.
    let (fd, result) = unsafe {
        let fd = libc::fileno(stream);
        (fd, libc::syscall(libc::SYS_lseek, fd, offset, from))
    };
    let amended = after_seek(result, fd, offset, from);
    if amended != result {
        HAS_TOLD.store(true, Relaxed);
    }
    amended
}

staged! { () =>
    fn [lseek, lseek64](fd: c_int, offset: off_t, from: c_int) -> off_t = |result| after_seek(result, fd, offset, from);
    fn [ftruncate, ftruncate64](fd: c_int, length: off_t) -> c_int = |result| after_change(result, fd, |fd| ftruncate(fd, length));
    fn [fsync, fdatasync](fd: c_int) -> c_int = |result| after_sync(result, fd);
}

fn after_seek(result: off_t, fd: c_int, offset: off_t, from: c_int) -> off_t {
    let purpose =
        if offset == 0 && [SEEK_CUR, SEEK_END].contains(&from) { Purpose::Look } else { Purpose::Change };
    // SAFETY: it takes only numbers.
    let seek = |fd: c_int, held_bytes| match unsafe { libc::syscall(libc::SYS_lseek, fd, offset, from) } {
        -1 => -1,
        place => place + held_bytes,
    };
    if result < 0 { on_file(fd, purpose, seek).unwrap_or(result) } else { result }
}

/// It still fails while a line is unfinished, since that is not in the file.
fn after_sync(result: c_int, fd: c_int) -> c_int {
    // SAFETY: it takes only a number.
    let sync = |fd, held_bytes| if held_bytes == 0 { unsafe { fsync(fd) } } else { fail(libc::EINVAL) };
    if result < 0 { on_file(fd, Purpose::Look, sync).unwrap_or(result) } else { result }
}

/// What to give in the place of the `result` of a call that changes a file.
pub(super) fn after_change<R: PartialOrd + Default>(
    result: R,
    fd: c_int,
    call: impl FnOnce(c_int) -> R,
) -> R {
    if result < R::default() {
        on_file(fd, Purpose::Change, |fd, _| call(fd)).unwrap_or(result)
    } else {
        result
    }
}

/// The same for `fstat`. A duplicate stays a socket: it may stand for `/dev/stdout`, and a library would count its offsets from zero.
///
/// # Safety
/// `found` must be what `fstat` has just been given.
pub unsafe fn after_fstat(result: c_int, fd: c_int, found: *mut libc::stat) -> c_int {
    // SAFETY: all zeroes is a status, which the kernel fills, and the caller has room for one.
    let describe = |fd: c_int, held_bytes| unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        let result = libc::syscall(libc::SYS_fstat, fd, &raw mut status);
        status.st_size += held_bytes;
        found.write_unaligned(status);
        result as c_int
    };
    if result == 0 && fd == libc::STDOUT_FILENO {
        on_file(fd, Purpose::Look, describe).unwrap_or(result)
    } else {
        result
    }
}

/// If `fd` hides a file that can be borrowed, gives `call` that, and the bytes that it still lacks. Only `call` changes `errno`.
fn on_file<R>(fd: c_int, purpose: Purpose, call: impl FnOnce(c_int, off_t) -> R) -> Option<R> {
    if !IS_HIDDEN.load(Relaxed) || fd < 0 || !runtime::joined() || runtime::inside() {
        return None;
    }
    let last_error = || io::Error::last_os_error().raw_os_error().expect("it is the system's");
    // SAFETY: if it is not open, the first call on it fails.
    let (socket, error) = (unsafe { BorrowedFd::borrow_raw(fd) }, last_error());
    let loan =
        if Reach::behind(socket)? == Reach::Near { hidden_file::borrow(socket, purpose) } else { Ok(None) };
    fail(error);
    match loan {
        Ok(Some(Loan { file, held_bytes })) => {
            let (result, error) = (call(file.as_raw_fd(), held_bytes as off_t), last_error());
            drop(file);
            fail(error);
            Some(result)
        }
        // The program is told what the socket has said.
        _ if purpose == Purpose::Look => None,
        outcome => refuse(outcome.err()),
    }
}

fn refuse(error: Option<io::Error>) -> ! {
    let reason = runtime::privately(|| {
        format!(
            "{} tried to seek in standard output, which reaches its file through a socket{}; open the file by name",
            runtime::welcome().job.name_of(runtime::welcome().worker),
            error.map(|it| format!(" ({it})")).unwrap_or_default()
        )
    });
    let _ = runtime::call(Call::Ask(Question::End { status: Ending::FAILED, reason: Some(reason) }));
    unreachable!("the end of the job is never answered")
}
