//! Standard output and error, in the order that the program's synchronisation gives them.
//!
//! `main`'s process writes them for all threads. libc empties its buffer whenever that is full, so what it writes in the
//! middle of a call on either stream is held back: no other thread's output may come between the parts of one `printf`.
//! An unfinished line is held back too, unless the program is about to let another thread go on from it. Threads that take
//! turns may well be printing one line together.
//!
//! In a program that polls, any plain store may let another thread go on. So there nothing stays in libc's buffer beyond its call,
//! and the buffer has no room between calls, so that `putc_unlocked` makes one too.
//!
//! What is held back is sent however the program ends. If it cannot be written, no call is there to fail, so the error
//! is *owed*: it marks the stream, and the program's next `fflush` or `fclose` gives it. So does the next call that prints and has yet to return.
//!
//! A rank in a job that restarts holds back its unfinished line too, so that it is part of the checkpoint.

pub mod by_name;
mod held;
pub mod loan;
pub mod parked;
pub mod real_file;
mod reserved;
pub mod stand_ins;
pub mod turns;

use crate::base::context::{Flag, MAIN, ProcessWide, in_program, is_alone, is_deputy, is_rank, me};
use crate::base::errors::last_error;
use crate::base::neighbours::neighbours;
use crate::base::stream_fields::{
    ARE_REDIRECTED, UNKNOWN_OFFSET, buffered, count_pending, drop_buffered, fields, note_failure, stderr,
    stdout,
};
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::base::system_calls::Deed;
use crate::base::{image, iostreams, signals, stop, stream_fields};
use crate::remote::descriptors::regular;
use crate::remote::identity::status;
use crate::remote::mapped::Written;
use crate::restart::files;
use crate::{remote, synchronisation};
use held::Held;
use libc::{FILE, c_int};
use lockclock::interpose::fail;
use lockclock::{next, runtime};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::Call;
use lockclock_sys::spool::is_spool;
use rustix::fs::{fcntl_get_seals, tell};
use rustix::io::Errno;
use serde_bytes::ByteBuf;
use std::ffi::CStr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicUsize};
use std::sync::{Mutex, OnceLock};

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
/// Where the bytes of the write in progress come from, or 0. A buffer still has them, though they have been taken.
static SENDING_FROM: AtomicUsize = AtomicUsize::new(0);
/// Whether this thread is printing, which takes as long as the reader of the job's output likes.
pub static IS_AWAITING_READER: Flag = Flag::new();
/// Whether it is emptying a buffer only because, in a strict job, any store may hand over what was printed. That write is not the program's, and waits for no thread.
pub static IS_PRINTING_EARLY: Flag = Flag::new();
/// Whether it is emptying one [before its stores are shown](before_showing), when it can make no call.
static IS_SHOWING: Flag = Flag::new();
/// Whether what it sends of standard output is to be [parked].
static IS_PARKING: Flag = Flag::new();
static PRINTS_UNLOCKED: Flag = Flag::new();
static IS_PAST_MAIN: Flag = Flag::new();
/// The error that is owed on each stream, or 0.
static OWED: [AtomicI32; 2] = [const { AtomicI32::new(0) }; 2];
/// The same, until a call that prints has given it.
static UNTOLD: [AtomicI32; 2] = [const { AtomicI32::new(0) }; 2];
/// How many calls on each stream this thread is in, and how many of those are `flockfile`s.
static CALLS: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
static LOCKINGS: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
/// For writing to each. The kernel splits a long write, and another could come between its parts.
static TURNS: [Mutex<()>; 2] = [const { Mutex::new(()) }; 2];

fn streams() -> &'static Streams {
    STREAMS.get().expect("they are found before the program runs")
}

/// Whether this worker writes to the descriptors itself.
fn is_printer() -> bool {
    me() == MAIN || is_rank()
}

fn is_spools(file: BorrowedFd) -> bool {
    // Only a file in memory has seals, and to ask for them costs less.
    fcntl_get_seals(file).is_ok() && runtime::on_private_stack(move || runtime::privately(|| is_spool(file)))
}

fn inodes() -> [Option<u64>; 2] {
    [rustix::fs::fstat(std::io::stdout()), rustix::fs::fstat(std::io::stderr())]
        .map(|status| Some(status.ok()?.st_ino))
}

/// Those of the job's own streams. A process that is brought back from a checkpoint has been given others.
pub fn jobs_inodes() -> [Option<u64>; 2] {
    if !crate::restart::is_active() {
        return streams().inodes;
    }
    let given = crate::restart::inherited::streams();
    [libc::STDOUT_FILENO, libc::STDERR_FILENO].map(|number| Some(given.iter().find(|it| it.0 == number)?.1.1))
}

pub fn start() {
    iostreams::start();
    real_file::start();
    let is_tagged = std::env::var_os("LOCKCLOCK_TAGGED").is_some();
    // SAFETY: the process has only this thread.
    let files = unsafe { [stdout.addr(), stderr.addr()] };
    STREAMS.get_or_init(|| Streams { files, inodes: inodes(), is_tagged });
}

fn buffering() -> c_int {
    // SAFETY: the standard streams last as long as the process.
    unsafe { stream_fields::buffering(streams().files[0] as _) }
}

/// Whether `stdout` sends each line at once. Otherwise it waits for a full buffer or the next synchronisation.
fn sends_lines() -> bool {
    buffering() != libc::_IOFBF
}

/// Sends on what must come before anything that another thread prints after `call`.
pub fn before(call: &Call) {
    if is_alone() {
        return;
    }
    // A handler that posts a semaphore may have interrupted a function that is using those buffers.
    if !runtime::in_handler() {
        stand_ins::attend_to(me());
        flush_streams();
        leave_no_room();
        // Other threads may move the offset that libc remembers after a seek.
        // SAFETY: the standard streams last as long as the process.
        streams().files.iter().for_each(|&stream| unsafe { fields(stream).offset = UNKNOWN_OFFSET });
    }
    reserved::note_call(call);
    let is_cut = |line: &mut Held| line.owed_before(call, true) > 0;
    let is_locked = is_locked();
    if is_locked && !runtime::in_handler() && LINES.with(|lines| is_cut(&mut lines[0])) {
        // Such text does not all pass `main`, and a strict job's threads would wait with the pages that this one needs.
        if runtime::ordering::has_begun() || may_wait_for_a_thread() || streams().is_tagged {
            stop(format_args!(
                "synchronised, or used an atomic or a volatile, while it had stdout locked with flockfile, so another thread's \
                 output could come between the parts of its own; print under a mutex instead"
            ));
        }
        reserved::set(true);
    }
    if LINES.with(|[line, _]| line.owed_before(call, is_locked) > 0) {
        release_parked();
    }
    for index in 0..2 {
        send_unasked(index, |line| line.owed_before(call, is_locked && index == 0));
    }
}

/// In a strict job, sees to it that nothing more is printed without a call. The program must not be using a stream.
pub fn leave_no_room() {
    if runtime::ordering::has_begun() {
        iostreams::unbuffer_own();
        (0..2).for_each(|index| set_room(index, false));
    }
}

fn set_room(index: usize, has_room: bool) {
    // SAFETY: the standard streams last as long as the process, and libc is not using this one.
    unsafe { stream_fields::set_room(streams().files[index] as _, has_room) }
}

/// Notes whether any loaded file puts bytes into a stream's buffer without its lock.
pub fn note_libraries() {
    const UNLOCKED: [&CStr; 7] = [
        c"__overflow",
        c"putc_unlocked",
        c"fputc_unlocked",
        c"putchar_unlocked",
        c"fputwc_unlocked",
        c"fputws_unlocked",
        c"__fsetlocking",
    ];
    let is_such =
        |file: &image::Object| !file.is_this_library() && UNLOCKED.iter().any(|name| file.imports(name));
    PRINTS_UNLOCKED.set(runtime::privately(|| image::objects().iter().any(is_such)));
}

/// Sends on what this thread has printed, before its [ordered stores](runtime::ordering) are shown. One of them may pass the turn
/// to print. A buffer that could be in use is left alone, and before a lock an unfinished line still waits.
pub fn before_showing(may_be_anywhere: bool) {
    let send = || send_before_showing(may_be_anywhere);
    if parked::is_in_use() && may_park() { IS_PARKING.during(send) } else { send() }
}

/// Whether what this thread prints to standard output would natively stay in a buffer, and goes by way of `main`.
fn may_park() -> bool {
    !(sends_lines() || may_wait_for_a_thread() || streams().is_tagged)
}

/// Has all output written that any thread has parked. Mapped files get their stores first.
fn release_parked() {
    parked::look_for_copies();
    if parked::is_in_use() && !runtime::ordering::is_withholding() && !IS_PAST_MAIN.get() {
        parked::release(write_parked);
    } else if me() == MAIN && !parked::is_in_use() && runtime::ordering::has_begun() {
        write_parked(usize::MAX);
    }
}

fn write_parked(end: usize) {
    let write = || remote::try_ask(MAIN, |end| print_after(end, 0, &[], false).map(drop), end);
    if let Some(Err(error)) = IS_AWAITING_READER.during(write) {
        if error == libc::EPIPE && !is_printer() {
            signals::raise(libc::SIGPIPE);
        }
        owe(0, error);
    }
}

fn send_before_showing(may_be_anywhere: bool) {
    if !is_sending() && !may_wait_for_a_thread() {
        send_finished();
    }
    let is_in_use = || is_sending() || is_in_call();
    if !in_program() || runtime::in_handler() || is_in_use() || may_wait_for_a_thread() {
        return;
    }
    // SAFETY: the standard streams last as long as the process.
    let are_free = streams().files.iter().all(|&file| !unsafe { stream_fields::is_locked(file as _) });
    if are_free && !may_be_anywhere {
        IS_SHOWING.during(flush_streams);
    } else if are_free && !PRINTS_UNLOCKED.get() {
        IS_SHOWING.during(|| (0..2).for_each(flush_stream));
    }
    let is_synchronising = synchronisation::PRESENT_CALL.load(Relaxed) != 0;
    for index in 0..2 {
        send_unasked(index, |line| if is_synchronising { line.whole_lines(line.len()) } else { line.len() });
    }
}

/// Whether the program has put something in the place of the job's streams that another thread could be reading.
fn may_wait_for_a_thread() -> bool {
    ARE_REDIRECTED.iter().any(Flag::get)
}

/// Whether this is a write to the job's output. That must be out before the thread's later stores are seen.
pub fn comes_before_stores(call: SystemCall) -> bool {
    matches!(call.number, libc::SYS_write | libc::SYS_writev)
        && index_of(call.arguments[0] as c_int).is_some()
        && !may_wait_for_a_thread()
}

/// Empties libc's and C++'s buffers for the two descriptors.
pub fn flush_streams() {
    iostreams::flush_own_buffers();
    (0..2).for_each(flush_stream);
}

fn flush_stream(index: usize) {
    let stream = streams().files[index] as *mut FILE;
    // SAFETY: the standard streams last as long as the process.
    if unsafe { count_pending(stream) > 0 && next!(fn fflush(*mut FILE) -> c_int)(stream) != 0 } {
        owe(index, last_error());
    }
}

/// Notes the error of a write that the program has not asked for, or was told had been made: here, and in `main`.
fn owe(index: usize, error: c_int) {
    let note = |(index, error): (usize, c_int)| {
        OWED[index].store(error, Relaxed);
        UNTOLD[index].store(error, Relaxed);
        mark_failed(index);
    };
    note((index, error));
    if !is_printer() && !IS_PAST_MAIN.get() {
        // If `main` is gone, so is the job.
        remote::try_ask(MAIN, note, (index, error));
    }
}

fn mark_failed(index: usize) {
    STREAMS.get().inspect(|streams| note_failure(streams.files[index] as _));
}

/// The result of the program's `fflush` or `fclose`, given that of libc's. Null stands for all streams.
pub fn with_owed(stream: *mut FILE, result: c_int) -> c_int {
    let Some(streams) = STREAMS.get().filter(|_| in_program()) else { return result };
    if [0, streams.files[0]].contains(&stream.addr()) {
        release_parked();
        send_finished();
    }
    (neighbours().show_unseen_writes)();
    let meant = (0..2).filter(|&index| [0, streams.files[index]].contains(&stream.addr()));
    meant.map(collect_owed).max().filter(|&error| error != 0).map_or(result, fail)
}

/// The error that is owed on a stream, or 0. The program is about to be given it, so `main` no longer owes it either.
fn collect_owed(index: usize) -> c_int {
    let take = |index: usize| {
        UNTOLD[index].store(0, Relaxed);
        OWED[index].swap(0, Relaxed)
    };
    let error = take(index);
    if error != 0 && !is_printer() && !IS_PAST_MAIN.get() {
        remote::try_ask(MAIN, take, index);
    }
    error
}

/// Whether a call that has just printed to this stream is to fail, since its bytes or earlier ones were lost. That sets `errno`.
pub fn has_lost(stream: *mut FILE) -> bool {
    let Some(untold) = shared_index(stream).map(|index| &UNTOLD[index]) else { return false };
    untold.load(Relaxed) != 0 && fail(untold.swap(0, Relaxed)) < 0
}

/// Which of the two a stream is, if other threads may be writing to theirs.
pub fn shared_index(stream: *mut FILE) -> Option<usize> {
    if in_program() && !is_alone() { index_of_stream(stream) } else { None }
}

/// Runs a call on one of this thread's streams. If that is one of the two, no other thread's output comes between its parts.
pub fn keeping_whole<R>(stream: *mut FILE, work: impl FnOnce() -> R) -> R {
    let Some(index) = shared_index(stream) else { return work() };
    begin_call(index);
    if runtime::ordering::has_begun() {
        set_room(index, true);
    }
    let result = work();
    end_call(index);
    result
}

/// To be told of each `flockfile`. All up to its `funlockfile` counts as one call.
pub fn note_locked(stream: *mut FILE) {
    if let Some(index) = shared_index(stream) {
        begin_call(index);
        LOCKINGS[index].fetch_add(1, Relaxed);
    }
}

pub fn note_unlocked(stream: *mut FILE) {
    if let Some(index) = shared_index(stream).filter(|&index| LOCKINGS[index].load(Relaxed) > 0) {
        LOCKINGS[index].fetch_sub(1, Relaxed);
        end_call(index);
        if reserved::is_own() && !is_locked() {
            flush_stream(0);
            send_unasked(0, |line| line.len());
            reserved::set(false);
        }
    }
}

/// All that is written to standard output (0) or error (1) is to stay together, until [`end_call`].
pub fn begin_call(index: usize) {
    // In a strict job what it prints leaves without a write, at a moment when no mapping can be written back.
    if runtime::ordering::has_begun() && !is_in_call() {
        parked::look_for_copies();
        if index != 0 || !may_park() || parked::is_full() {
            release_parked();
        }
    }
    CALLS[index].fetch_add(1, Relaxed);
}

fn is_in_call() -> bool {
    CALLS.iter().any(|calls| calls.load(Relaxed) > 0)
}

/// To be told of a write that [comes before stores](comes_before_stores), before those are withheld.
pub fn before_printing() {
    if !runtime::ordering::has_begun() {
        (neighbours().before_sign)();
    } else if !IS_SHOWING.get() && !is_in_call() {
        release_parked();
    }
}

/// If the first part of some call is held back, the rest is in libc's buffer. They go together.
pub fn end_call(index: usize) {
    // SAFETY: the standard streams last as long as the process, and libc is not using this one.
    let buffered = unsafe { buffered(streams().files[index] as _) };
    // Each call of a thread's would otherwise be a message to `main`.
    let holds_unfinished = index == 1 || !is_printer() && buffering() == libc::_IONBF;
    let sends_all = || !holds_unfinished && sends_lines() || ARE_REDIRECTED[index].get();
    let is_due = |line: &Held| line.len() > 0 && (sends_all() || line.is_due(buffered));
    if CALLS[index].load(Relaxed) == 1 {
        if runtime::ordering::has_begun() && index == 0 && !sends_lines() && !may_wait_for_a_thread() {
            take_finished(buffered);
        } else if runtime::ordering::has_begun() {
            IS_PRINTING_EARLY.during(|| flush_stream(index));
            send_unasked(index, |line| line.len());
        } else if LINES.with(|lines| is_due(&lines[index])) {
            flush_stream(index);
            send_unasked(index, |line| line.len());
        } else if holds_unfinished {
            // A message is wanted at once, and only its unfinished line can wait.
            send_unasked(index, |line| line.whole_lines(line.len()));
        }
        if runtime::ordering::has_begun() {
            set_room(index, false);
        }
    }
    CALLS[index].fetch_sub(1, Relaxed);
}

/// Takes what standard output has `buffered` from libc, so that it can be sent at any moment.
fn take_finished(buffered: &[u8]) {
    let is_full = LINES.with(|[line, _]| {
        line.add(buffered);
        line.finished = line.len();
        // SAFETY: the standard streams last as long as the process, and libc is not using this one.
        unsafe {
            drop_buffered(streams().files[0] as _);
            // The offset that it remembers after a seek would not count these bytes.
            fields(streams().files[0]).offset = UNKNOWN_OFFSET;
        }
        line.len() >= libc::BUFSIZ as usize && line.is_due(&[])
    });
    if is_full {
        release_parked();
        send_finished();
    }
}

fn send_finished() {
    if runtime::ordering::has_begun() && LINES.with(|[line, _]| line.finished > 0) {
        send_unasked(0, |line| line.finished);
    }
}

/// Sends on the unfinished lines.
pub fn flush_own() {
    release_parked();
    (0..2).for_each(|index| send_unasked(index, |line| line.len()));
}

/// Whether this thread is in the middle of a write to either descriptor.
pub fn is_sending() -> bool {
    SENDING_FROM.load(Relaxed) != 0
}

/// Which of the two a stream is, if either.
pub fn index_of_stream(stream: *mut FILE) -> Option<usize> {
    streams().files.iter().position(|&file| file == stream.addr())
}

/// Whether this thread is within `flockfile(stdout)`.
pub fn is_locked() -> bool {
    LOCKINGS[0].load(Relaxed) > 0
}

/// Sends on all that this thread has printed. It will print no more, so it may be in the middle of a call.
pub fn flush_for_good() {
    if !is_sending() {
        iostreams::flush_own_buffers();
    }
    for (index, stream) in streams().files.map(|file| file as *mut FILE).into_iter().enumerate() {
        // SAFETY: the standard streams last as long as the process.
        unsafe {
            if buffered(stream).as_ptr_range().contains(&(SENDING_FROM.load(Relaxed) as _)) {
                drop_buffered(stream);
            }
        }
        flush_stream(index);
    }
    if !IS_PAST_MAIN.get() {
        flush_own();
        reserved::set(false);
    }
}

/// The same once the job has ended, and `main` may be gone. For the process's first thread, whose writes are not trapped.
pub fn flush_without_main() {
    _ = write_all(0, &parked::take(usize::MAX));
    LINES.with(|lines| {
        for (index, line) in lines.iter_mut().enumerate() {
            // No program is left to be told, and `exit` tells of no such error either.
            _ = write_all(index, &line.take(line.len()));
        }
    });
    IS_PAST_MAIN.set(true);
    flush_for_good();
}

/// Notes that this thread is about to close or replace a descriptor.
pub fn before_redirect(descriptor: c_int) {
    let Some(index) = index_of(descriptor) else { return };
    flush_own();
    ARE_REDIRECTED[index].set(true);
    if is_printer() {
        LINES.with(|lines| lines[index].note_redirected());
    }
}

/// Sends on the unfinished lines, before a call that may depend on what has been written to this descriptor.
pub fn before_use(descriptor: c_int) {
    if index_of(descriptor).is_some() {
        flush_own();
    }
}

/// The same before any call of a printer's that is not [its own](write_output), and that may put bytes where those lines belong.
pub fn before_other_write(call: SystemCall) {
    let first = call.arguments[0] as c_int;
    let descriptor = match call.deed() {
        Deed::Write { is_positioned: false } if index_of(first).is_some() => return,
        Deed::Write { .. } | Deed::Send | Deed::Shutdown | Deed::Sync | Deed::Seek => Some(first),
        _ => call.target().map(|span| span.descriptor),
    };
    let Some(descriptor) = descriptor else { return };
    parked::look_for_copies();
    if !is_printer()
        || STREAMS.get().is_none()
        || !parked::is_in_use() && LINES.with(|lines| lines.iter().all(|line| line.len() == 0))
    {
        return;
    }
    if is_duplicate(descriptor) {
        flush_own();
    }
}

/// Whether a descriptor of this process leads where its standard output or error does.
pub fn is_duplicate(descriptor: c_int) -> bool {
    let inode = status(borrow(descriptor)).ok().map(|status| status.st_ino);
    inode.is_some() && runtime::on_private_stack(|| runtime::privately(inodes)).contains(&inode)
}

/// To be called before another program is started.
pub fn before_spawn() {
    files::before(lockclock_sys::warden::Change::Spawn);
    flush_own();
    files::gather_output(lockclock_sys::warden::Occasion::Spawn);
    real_file::before_spawn();
    turns::before_spawn(me());
}

fn index_of(descriptor: c_int) -> Option<usize> {
    [libc::STDOUT_FILENO, libc::STDERR_FILENO].iter().position(|&standard| standard == descriptor)
}

/// Does the program's `write` or `writev`, if it is to the job's output and other threads may be writing too.
pub fn write_output(call: SystemCall) -> Emulated {
    let index = index_of(call.arguments[0] as c_int)?;
    let is_in_call = CALLS[index].load(Relaxed) > 0;
    let goes_to_file = || LINES.with(|lines| lines[index].may_be_passed());
    if is_alone() && !is_rank() || !is_in_call && goes_to_file() {
        return None;
    }
    // Reading them may fault, which must not happen under the lock that the job's end needs.
    let bytes = call.places(1).collect::<Vec<_>>().concat();
    if STREAMS.get().is_some_and(|streams| streams.inodes[0] == streams.inodes[1])
        && CALLS[1 - index].load(Relaxed) == 0
    {
        // Both lead to one place, where what this thread wrote to the other must come first.
        send_unasked(1 - index, |line| line.len());
    }
    let earlier = SENDING_FROM.swap(call.arguments[1], Relaxed);
    let sent = send(index, |line| {
        line.add(&bytes);
        if !is_in_call && !is_rank() && (ARE_REDIRECTED[index].get() || runtime::ordering::has_begun()) {
            // The program may go on to read that file, or to hand over by a store.
            line.len()
        } else if index != 0 && !is_in_call || is_rank() {
            line.whole_lines(bytes.len())
        } else if !is_in_call && line.is_due(&[]) {
            line.len()
        } else {
            0
        }
    });
    SENDING_FROM.store(earlier, Relaxed);
    if !is_in_call && !IS_PRINTING_EARLY.get() {
        (neighbours().show_unseen_writes)();
    }
    Some(sent.map(|()| bytes.len()))
}

/// A [`send`] that is no part of a write of the program's.
fn send_unasked(index: usize, choose: impl FnOnce(&mut Held) -> usize) {
    let send = || send(index, choose);
    if let Err(error) = if may_wait_for_a_thread() { send() } else { runtime::ordering::withholding(send) } {
        owe(index, error.raw_os_error());
    }
}

/// Writes as many bytes of a line as `choose` says. They are dropped if that fails, as libc drops them.
fn send(index: usize, choose: impl FnOnce(&mut Held) -> usize) -> Result<(), Errno> {
    runtime::privately(|| {
        let text = LINES.with(|lines| {
            let length = choose(&mut lines[index]);
            lines[index].take(length)
        });
        let is_tagged = || streams().is_tagged && !is_redirected();
        let may_be_mapped = ARE_REDIRECTED[index].get();
        let note = |written: Option<Written>| {
            written.into_iter().for_each(|it| (neighbours().note_unseen_write)(it.inode, it.offsets))
        };
        let request = |pass| (pass, (parked::is_in_use(), index, text.clone().into(), may_be_mapped));
        let was_waiting = IS_AWAITING_READER.replace(true);
        let outcome = if text.is_empty() || is_rank() {
            write_all(index, &text)
        } else if index == 0 && IS_PARKING.get() {
            parked::add(&text);
            Ok(())
        } else if is_printer() || is_tagged() {
            reserved::in_turn(|pass| print_in_turn(request(pass))).map(note)
        } else {
            let ask = |pass| remote::try_ask(MAIN, print_in_turn, request(pass)).unwrap_or(Ok(Ok(None)));
            let outcome = reserved::in_turn(ask).map(note);
            if outcome == Err(libc::EPIPE) {
                signals::raise(libc::SIGPIPE);
            }
            outcome
        };
        IS_AWAITING_READER.set(was_waiting);
        outcome.map_err(Errno::from_raw_os_error)
    })
}

type Printing = (bool, usize, ByteBuf, bool);

/// Does a [`print()`], unless another thread has [reserved] that stream.
fn print_in_turn(
    (pass, printing): (reserved::Pass, Printing),
) -> Result<Result<Option<Written>, c_int>, WorkerId> {
    if printing.1 == 0 { reserved::unless_barred(pass, || print(printing)) } else { Ok(print(printing)) }
}

/// Writes to this process's standard output or error. If that `may_be_mapped` and is a file, says where.
///
/// What is still parked does not come before the text of a thread that `has_released` it.
fn print((has_released, index, text, may_be_mapped): Printing) -> Result<Option<Written>, c_int> {
    print_after(if has_released { 0 } else { usize::MAX }, index, &text, may_be_mapped)
}

/// The same, after what is parked up to this `end`.
fn print_after(end: usize, index: usize, text: &[u8], may_be_mapped: bool) -> Result<Option<Written>, c_int> {
    // Deputies could not finish their RPCs while a thread stood still with the turn.
    runtime::pause::forbidden(|| {
        let _turn = TURNS[index].lock().expect("never poisoned");
        if index == 0 {
            write_all(index, &parked::take(end))?;
        }
        let stream = [rustix::stdio::stdout(), rustix::stdio::stderr()][index];
        let before = may_be_mapped.then(|| tell(stream).ok()).flatten();
        write_all(index, text)?;
        Ok(before.and_then(|before| {
            let (inode, end) = (regular(stream.as_raw_fd())?.st_ino, tell(stream).ok()?);
            Some(Written { inode, offsets: before.min(end.saturating_sub(text.len() as u64))..end })
        }))
    })
    .inspect_err(|_| {
        if is_deputy() {
            mark_failed(index);
        }
    })
}

fn write_all(index: usize, mut rest: &[u8]) -> Result<(), c_int> {
    let stream = [rustix::stdio::stdout(), rustix::stdio::stderr()][index];
    while !rest.is_empty() {
        real_file::await_room();
        match remote::coherence::writing(stream, move || files::write_own(stream.as_raw_fd(), rest)) {
            Ok(count) => rest = &rest[count..],
            Err(Errno::INTR) => {}
            Err(error) => return Err(error.raw_os_error()),
        }
    }
    Ok(())
}

/// Whether `main` has put something else in the place of either of the job's streams.
fn is_redirected() -> bool {
    remote::try_ask(MAIN, |()| inodes() != jobs_inodes(), ()) == Some(true)
}
