//! Standard output and error, in the order that the program's synchronisation gives them.
//!
//! `main`'s process writes them for all threads. libc empties its buffer whenever that is full, so what it writes in the
//! middle of a call on `stdout` is held back: no other thread's output may come between the parts of one `printf`.
//! An unfinished line is held back too, unless the program is about to let another thread go on from it. Threads that take
//! turns may well be printing one line together.
//!
//! A rank in a job that restarts holds back its unfinished line too, so that it is part of the checkpoint.

mod held;

use crate::base::context::{Flag, MAIN, ProcessWide, in_program, is_alone, is_rank, me};
use crate::base::stream_fields::{__fpending, buffered, note_failure, stderr, stdout};
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::{iostreams, signals, stop};
use crate::remote;
use crate::restart::files;
use held::Held;
use libc::{FILE, c_int};
use lockclock::runtime;
use lockclock_protocol::call::Call;
use rustix::io::Errno;
use serde_bytes::ByteBuf;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, OnceLock};

unsafe extern "C" {
    fn __fbufsize(stream: *mut FILE) -> usize;
    fn __flbf(stream: *mut FILE) -> c_int;
    fn __fpurge(stream: *mut FILE);
    safe fn fcloseall() -> c_int;
}

/// The buffers in front of the two descriptors, by address.
struct Streams {
    files: [usize; 2],
    /// What the descriptors led to at first.
    inodes: [Option<u64>; 2],
    /// With `--tag-output` a thread writes to its own stream, whose lines bear its number.
    is_tagged: bool,
}

static STREAMS: OnceLock<Streams> = OnceLock::new();
static LINES: ProcessWide<[Held; 2]> = ProcessWide::new([Held::EMPTY; 2]);
/// Whether some of what libc still has in its buffers may be on its way to `main`.
static IS_SENDING: Flag = Flag::new();
/// How many calls on `stdout` this thread is in, and how many of those are `flockfile`s.
static CALLS: AtomicUsize = AtomicUsize::new(0);
static LOCKINGS: AtomicUsize = AtomicUsize::new(0);

fn streams() -> &'static Streams {
    STREAMS.get().expect("they are found before the program runs")
}

/// Whether this worker writes to the descriptors itself.
fn is_printer() -> bool {
    me() == MAIN || is_rank()
}

fn inodes() -> [Option<u64>; 2] {
    [rustix::fs::fstat(std::io::stdout()), rustix::fs::fstat(std::io::stderr())]
        .map(|status| Some(status.ok()?.st_ino))
}

pub fn start() {
    iostreams::start();
    let is_tagged = std::env::var_os("LOCKCLOCK_TAGGED").is_some();
    // SAFETY: the process has only this thread.
    let files = unsafe { [stdout.addr(), stderr.addr()] };
    STREAMS.get_or_init(|| Streams { files, inodes: inodes(), is_tagged });
}

/// Whether `stdout` sends each line at once. Otherwise it waits for a full buffer or the next synchronisation.
pub fn sends_lines() -> bool {
    let stream = streams().files[0] as *mut FILE;
    // SAFETY: the standard streams last as long as the process. An unbuffered one has a buffer of one byte.
    unsafe { __flbf(stream) != 0 || __fbufsize(stream) == 1 }
}

/// Has it do so, before its first use.
pub fn send_lines() {
    // SAFETY: the standard streams last as long as the process.
    unsafe { libc::setvbuf(streams().files[0] as _, std::ptr::null_mut(), libc::_IOLBF, 0) };
}

/// Sends on what must come before anything that another thread prints after `call`.
pub fn before(call: &Call) {
    if is_alone() {
        return;
    }
    // A handler that posts a semaphore may have interrupted a function that is using those buffers.
    if !runtime::in_handler() {
        flush_streams();
    }
    let is_cut = |line: &mut Held| line.owed_before(call) > 0;
    if LOCKINGS.load(Relaxed) > 0 && !runtime::in_handler() && LINES.with(|lines| is_cut(&mut lines[0])) {
        stop(format_args!(
            "synchronised while it had stdout locked with flockfile, so another thread's output could come between the \
             parts of its own; print under a mutex instead"
        ));
    }
    for index in 0..2 {
        _ = send(index, |line| line.owed_before(call));
    }
}

/// Empties libc's and C++'s buffers for the two descriptors.
pub fn flush_streams() {
    iostreams::flush();
    // SAFETY: the standard streams last as long as the process.
    unsafe {
        for file in streams().files.map(|file| file as *mut FILE) {
            if __fpending(file) > 0 {
                libc::fflush(file);
            }
        }
    }
}

/// Whether a stream is `stdout`, and other threads may be writing to theirs.
fn is_shared_output(stream: *mut FILE) -> bool {
    in_program() && !is_alone() && stream.addr() == streams().files[0]
}

/// Runs a call on one of this thread's streams. If that is `stdout`, no other thread's output comes between its parts.
pub fn keeping_whole<R>(stream: *mut FILE, work: impl FnOnce() -> R) -> R {
    if !is_shared_output(stream) {
        return work();
    }
    CALLS.fetch_add(1, Relaxed);
    let result = work();
    end_call(stream);
    result
}

/// To be told of each `flockfile`. All up to its `funlockfile` counts as one call.
pub fn note_locked(stream: *mut FILE) {
    if is_shared_output(stream) {
        CALLS.fetch_add(1, Relaxed);
        LOCKINGS.fetch_add(1, Relaxed);
    }
}

pub fn note_unlocked(stream: *mut FILE) {
    if is_shared_output(stream) && LOCKINGS.load(Relaxed) > 0 {
        LOCKINGS.fetch_sub(1, Relaxed);
        end_call(stream);
    }
}

/// If the first part of some call is held back, the rest is in libc's buffer. They go together.
fn end_call(stream: *mut FILE) {
    // SAFETY: the standard streams last as long as the process, and libc is not using this one.
    let buffered = unsafe { buffered(stream) };
    let is_due = |[line, _]: &mut [Held; 2]| line.len() > 0 && (sends_lines() || line.is_due(buffered));
    if CALLS.load(Relaxed) == 1 && LINES.with(is_due) {
        // SAFETY: as above.
        unsafe { libc::fflush(stream) };
        if send(0, |line| line.len()).is_err() {
            note_failure(stream);
        }
    }
    CALLS.fetch_sub(1, Relaxed);
}

/// Sends on the unfinished lines.
pub fn flush_own() {
    (0..2).for_each(|index| _ = send(index, |line| line.len()));
}

/// Flushes every file as `exit` does, without waiting for a lock or for `main`. For the process's first thread.
pub fn flush_all() {
    LINES.with(|lines| {
        for (index, line) in lines.iter_mut().enumerate() {
            _ = write_all(index, &line.take(line.len()));
        }
    });
    if IS_SENDING.get() {
        // SAFETY: the standard streams last as long as the process.
        unsafe { __fpurge(streams().files[0] as _) };
    }
    fcloseall();
}

/// Notes that `main` is about to close or replace a descriptor.
pub fn before_redirect(descriptor: c_int) {
    if let Some(index) = index_of(descriptor)
        && is_printer()
    {
        flush_own();
        LINES.with(|lines| lines[index].note_redirected());
    }
}

/// Sends on the unfinished lines, before a call that may depend on what has been written to this descriptor.
pub fn before_use(descriptor: c_int) {
    if index_of(descriptor).is_some() {
        flush_own();
    }
}

/// Another program that a thread starts writes to that thread's own stream. Says so, if that is not where `main` writes.
pub fn before_spawn() {
    files::before(lockclock_sys::warden::Change::Spawn);
    static HAS_WARNED: Flag = Flag::new();
    flush_own();
    remote::ahead::finish();
    if me() != MAIN && is_redirected() && !HAS_WARNED.replace(true) {
        runtime::warn(format_args!(
            "the program has redirected its output, but what a thread starts still writes to the job's; start it in main"
        ));
    }
}

fn index_of(descriptor: c_int) -> Option<usize> {
    [libc::STDOUT_FILENO, libc::STDERR_FILENO].iter().position(|&standard| standard == descriptor)
}

/// Does the program's `write` or `writev`, if it is to the job's output and other threads may be writing too.
pub fn write_output(call: SystemCall) -> Emulated {
    let index = index_of(call.arguments[0] as c_int)?;
    let is_in_call = index == 0 && CALLS.load(Relaxed) > 0;
    let goes_to_file = || LINES.with(|lines| lines[index].may_be_passed());
    if is_alone() && !is_rank() || !is_in_call && goes_to_file() {
        return None;
    }
    // Reading them may fault, which must not happen under the lock that the job's end needs.
    let bytes = call.places(1).collect::<Vec<_>>().concat();
    let sent = send(index, |line| {
        line.add(&bytes);
        if index != 0 || is_rank() {
            line.whole_lines(bytes.len())
        } else if !is_in_call && line.is_due(&[]) {
            line.len()
        } else {
            0
        }
    });
    Some(sent.map(|()| bytes.len()))
}

/// Writes as many bytes of a line as `choose` says. They are dropped if that fails, as libc drops them.
fn send(index: usize, choose: impl FnOnce(&mut Held) -> usize) -> Result<(), Errno> {
    runtime::privately(|| {
        let text = LINES.with(|lines| {
            let length = choose(&mut lines[index]);
            lines[index].take(length)
        });
        let is_tagged = || streams().is_tagged && !is_redirected();
        let outcome = if text.is_empty() || is_rank() {
            write_all(index, &text)
        } else if is_printer() || is_tagged() {
            print((index, text.into()))
        } else {
            IS_SENDING.set(index == 0);
            let outcome = remote::try_ask(MAIN, print, (index, text.into())).unwrap_or(Ok(()));
            IS_SENDING.set(false);
            if outcome == Err(libc::EPIPE) {
                signals::raise(libc::SIGPIPE);
            }
            outcome
        };
        outcome.map_err(Errno::from_raw_os_error)
    })
}

/// Writes to this process's standard output or error.
fn print((index, text): (usize, ByteBuf)) -> Result<(), c_int> {
    /// The kernel splits a long write, and another could come between its parts.
    static TURNS: [Mutex<()>; 2] = [const { Mutex::new(()) }; 2];
    // Deputies could not finish their RPCs while a thread stood still with the turn.
    runtime::pause::forbidden(|| {
        let _turn = TURNS[index].lock().expect("never poisoned");
        write_all(index, &text)
    })
}

fn write_all(index: usize, mut rest: &[u8]) -> Result<(), c_int> {
    let stream = [rustix::stdio::stdout(), rustix::stdio::stderr()][index];
    while !rest.is_empty() {
        files::before_write(stream.as_raw_fd(), None, rest.len());
        match rustix::io::write(stream, rest) {
            Ok(count) => rest = &rest[count..],
            Err(Errno::INTR) => {}
            Err(error) => return Err(error.raw_os_error()),
        }
    }
    Ok(())
}

/// Whether `main` has put something else in the place of either of the job's streams.
fn is_redirected() -> bool {
    remote::try_ask(MAIN, |()| inodes() != streams().inodes, ()) == Some(true)
}
