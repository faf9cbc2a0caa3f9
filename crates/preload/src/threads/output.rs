//! Standard output and error: whole lines, in the order that the program's synchronisation gives them.
//!
//! All workers of a machine write to one stream. Each holds back its unfinished line, unless the program is
//! about to let another thread go on from it: threads that take turns may well be printing one line together.

use super::{is_alone, stop};
use libc::{FILE, c_int, c_void};
use lockclock::runtime;
use lockclock_protocol::call::Call;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::os::fd::BorrowedFd;
use std::sync::{Mutex, OnceLock};

/// An unfinished line is held back only up to this length.
const MAX_LINE: usize = 1 << 20;
/// A write of this much is never split by another's, so longer ones are cut between lines.
const ATOMIC_BYTES: usize = 16 << 10;
/// Where `std::cout` keeps its precision, its width and its flags.
const COUT_FORMAT_OFFSET: usize = 16;

type CoutFormat = [u32; 5];
type Method = unsafe extern "C" fn(*mut c_void);

unsafe extern "C" {
    static stdout: *mut FILE;
    static stderr: *mut FILE;
    fn __fpending(stream: *mut FILE) -> usize;
    fn __fbufsize(stream: *mut FILE) -> usize;
    fn __flbf(stream: *mut FILE) -> c_int;
    safe fn fcloseall() -> c_int;
}

/// The buffers in front of the two descriptors, by address.
struct Streams {
    files: [usize; 2],
    /// `std::cout` and its `flush`, in a C++ program.
    cout: Option<(usize, Method)>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Target {
    /// The job's stream.
    Job,
    /// A file that this thread has put in its place.
    OwnFile,
    /// A file that the thread's creator had put in its place.
    OthersFile,
}

struct Line {
    target: Target,
    text: Vec<u8>,
    /// Whether some of it was written since the last lock was taken.
    is_recent: bool,
}

static STREAMS: OnceLock<Streams> = OnceLock::new();
static LINES: Mutex<[Line; 2]> =
    Mutex::new([const { Line { target: Target::Job, text: Vec::new(), is_recent: false } }; 2]);

fn streams() -> &'static Streams {
    STREAMS.get().expect("they are found before the program runs")
}

fn with_lines<R>(work: impl FnOnce(&mut [Line; 2]) -> R) -> R {
    runtime::privately(|| work(&mut LINES.lock().expect("never poisoned")))
}

/// C++'s streams are set up by the executable's constructors, which run only in `main`; so it is done here.
pub fn start() {
    // SAFETY: the names are those of C++'s library, where these are their types.
    unsafe {
        let find = |name: &std::ffi::CStr| libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        let method = |name| std::mem::transmute::<*mut c_void, Option<Method>>(find(name));
        let cout = method(c"_ZNSt8ios_base4InitC1Ev").zip(method(c"_ZNSo5flushEv")).map(|(set_up, flush)| {
            set_up(std::ptr::dangling_mut());
            (find(c"_ZSt4cout").addr(), flush)
        });
        STREAMS.get_or_init(|| Streams { files: [stdout.addr(), stderr.addr()], cout });
    }
}

/// What a thread inherits of its creator's output.
#[derive(Serialize, Deserialize)]
pub struct Settings {
    targets: [Target; 2],
    cout_format: Option<CoutFormat>,
    /// Whether `stdout` sends each line at once. Otherwise it waits for a full buffer or the next synchronisation.
    sends_lines: bool,
}

fn cout_format() -> Option<*mut CoutFormat> {
    streams().cout.map(|(cout, _)| (cout + COUT_FORMAT_OFFSET) as *mut CoutFormat)
}

impl Settings {
    pub fn capture() -> Self {
        let inherited =
            |line: &Line| if line.target == Target::Job { Target::Job } else { Target::OthersFile };
        // SAFETY: the stream is set up.
        let cout_format = cout_format().map(|format| unsafe { format.read() });
        // SAFETY: the standard streams last as long as the process. An unbuffered one has a buffer of one byte.
        let sends_lines = unsafe { __flbf(stdout) != 0 || __fbufsize(stdout) == 1 };
        Self { targets: with_lines(|lines| lines.each_ref().map(inherited)), cout_format, sends_lines }
    }

    pub fn restore(&self) {
        with_lines(|lines| {
            lines.iter_mut().zip(self.targets).for_each(|(line, target)| line.target = target)
        });
        // SAFETY: both streams are set up, and have not been used.
        unsafe {
            cout_format().zip(self.cout_format).inspect(|(place, format)| place.write(*format));
            if self.targets[0] == Target::OthersFile {
                // The first write stops the job. Anything left in a buffer would be flushed to the wrong file.
                libc::setvbuf(stdout, std::ptr::null_mut(), libc::_IONBF, 0);
            } else if self.sends_lines {
                libc::setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0);
            }
        }
    }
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
    with_lines(|lines| {
        for (descriptor, line) in (libc::STDOUT_FILENO..).zip(lines) {
            match call {
                Call::Lock(_) | Call::TryLock(_) => line.is_recent = false,
                Call::Unlock(_) | Call::UnlockOwn(_) if !line.is_recent => {}
                _ => _ = line.send(descriptor, line.text.len()),
            }
        }
    });
}

/// Empties libc's and C++'s buffers for the two descriptors.
pub fn flush_streams() {
    // SAFETY: the standard streams last as long as the process.
    unsafe {
        streams().cout.inspect(|&(cout, flush)| flush(cout as _));
        for file in streams().files.map(|file| file as *mut FILE) {
            if __fpending(file) > 0 {
                libc::fflush(file);
            }
        }
    }
}

/// Sends on the unfinished lines.
pub fn flush_own() {
    with_lines(|lines| {
        (libc::STDOUT_FILENO..)
            .zip(lines)
            .for_each(|(descriptor, line)| _ = line.send(descriptor, line.text.len()));
    });
}

/// Flushes every file as `exit` does, without waiting for a lock. For the process's first thread.
pub fn flush_all() {
    flush_own();
    fcloseall();
}

/// Notes that the program is about to close or replace a descriptor.
pub fn redirect(descriptor: c_int) {
    if let Some(index) = index_of(descriptor) {
        flush_own();
        with_lines(|lines| lines[index].target = Target::OwnFile);
    }
}

fn index_of(descriptor: c_int) -> Option<usize> {
    [libc::STDOUT_FILENO, libc::STDERR_FILENO].iter().position(|&standard| standard == descriptor)
}

/// Does the program's `write`, if it is to the job's output and other threads may be writing too.
pub fn write<'a>(descriptor: c_int, pieces: impl Iterator<Item = &'a [u8]>) -> Option<Result<usize, Errno>> {
    let index = index_of(descriptor).filter(|_| !is_alone())?;
    match with_lines(|lines| lines[index].target) {
        Target::Job => {}
        Target::OwnFile => return None,
        Target::OthersFile => stop(format_args!(
            "wrote to descriptor {descriptor}, which its creator had redirected. A file opened by one thread \
             cannot be used by another; redirect the output of `lockclock run` instead"
        )),
    }
    // Reading the pieces may fault, which must not happen under the lock that the job's end needs.
    let bytes = pieces.collect::<Vec<_>>().concat();
    Some(with_lines(|lines| {
        let line = &mut lines[index];
        line.text.extend_from_slice(&bytes);
        line.is_recent = true;
        let whole = match bytes.iter().rev().position(|&byte| byte == b'\n') {
            _ if line.text.len() > MAX_LINE => line.text.len(),
            Some(unfinished) => line.text.len() - unfinished,
            None => 0,
        };
        line.send(descriptor, whole).map(|()| bytes.len())
    }))
}

impl Line {
    /// Writes the first `length` bytes. They are dropped if that fails, as libc drops them.
    fn send(&mut self, descriptor: c_int, length: usize) -> Result<(), Errno> {
        // SAFETY: a write to a descriptor that is closed only fails.
        let stream = unsafe { BorrowedFd::borrow_raw(descriptor) };
        let sent = self.text.drain(..length);
        let mut rest = sent.as_slice();
        while !rest.is_empty() {
            let last_end =
                rest.get(..ATOMIC_BYTES).and_then(|most| most.iter().rposition(|&byte| byte == b'\n'));
            match rustix::io::write(stream, last_end.map_or(rest, |end| &rest[..=end])) {
                Ok(count) => rest = &rest[count..],
                Err(Errno::INTR) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
