//! A `FILE` works from any thread. It stays in the process that opened it, and others use a *proxy*.
//!
//! Each `FILE` has a page of its own in its worker's plot, so another thread's first touch of it faults. That thread
//! then builds a stream of libc's at the same address, whose reads, writes and seeks are errands to the real one. So
//! every function of libc works on it, and so do the macros that reach into a `FILE`.
//!
//! Why it is safe. A proxy lasts only until its thread next synchronises. Until then it may hold writes back, since
//! no other thread can know that they were made. It reads ahead only while its deputy holds the real stream's lock.

mod folders;
mod functions;
mod proxy;
mod seeks;
mod visit;

pub use functions::{opening, piping, read_foreign, reopening, while_locked};
pub use proxy::{build_at, discard_all, is_foreign, read_input, send_held_back, start};
pub use seeks::{before_seek, note_jobs_files};

use crate::heap::pages;
use libc::{FILE, c_int};

/// The bits of a `FILE`'s flags that say what it allows and what has happened to it.
const UNBUFFERED: c_int = 0x2;
const NO_READS: c_int = 0x4;
const NO_WRITES: c_int = 0x8;
const AT_END: c_int = 0x10;
const FAILED: c_int = 0x20;
const HAS_PUSHBACK: c_int = 0x100;
const LINE_BUFFERED: c_int = 0x200;

/// A `FILE`, as glibc's headers declare it.
#[repr(C)]
struct Fields {
    flags: c_int,
    next_unread: *const u8,
    end_of_unread: *const u8,
    _start_of_read: usize,
    start_of_unwritten: *const u8,
    _pointers: [usize; 9],
    descriptor: c_int,
    _positions: [usize; 5],
    wide_data: usize,
    _links: [usize; 3],
    /// Negative for bytes, positive for wide characters, and 0 until the first use.
    orientation: c_int,
    _unused: [u8; 20],
}

const _: () = assert!(size_of::<Fields>() == 216);

/// # Safety
/// It must be a stream that is open, and libc must not use it while the result is in use.
unsafe fn fields<'a>(stream: usize) -> &'a mut Fields {
    // SAFETY: the caller's promise.
    unsafe { &mut *(stream as *mut Fields) }
}

unsafe extern "C" {
    static mut _IO_2_1_stdin_: [u8; 0];
    fn flockfile(stream: *mut FILE);
    fn ftrylockfile(stream: *mut FILE) -> c_int;
    fn funlockfile(stream: *mut FILE);
    fn getc_unlocked(stream: *mut FILE) -> c_int;
    fn __fpending(stream: *mut FILE) -> usize;
}

/// Every process has its standard input's stream at this address. Only `main`'s is real.
fn standard_input() -> usize {
    (&raw const _IO_2_1_stdin_).addr()
}

/// The output that libc has yet to write.
///
/// # Safety
/// It must be an open stream, and libc must not use it while the result is in use.
pub unsafe fn buffered<'a>(stream: *mut FILE) -> &'a [u8] {
    // SAFETY: the caller's promise.
    unsafe {
        let Fields { start_of_unwritten, orientation, .. } = *fields(stream.addr());
        match __fpending(stream) {
            count @ 1.. if orientation < 0 => std::slice::from_raw_parts(start_of_unwritten, count),
            _ => &[],
        }
    }
}

/// Marks one of this thread's streams as `ferror` would find it after a failed write.
pub fn note_failure(stream: *mut FILE) {
    // SAFETY: the program has just used it, and is not using it now.
    unsafe { fields(stream.addr()).flags |= FAILED };
}

/// Flushes the streams that this process has opened, but for those that some thread is using.
pub fn flush_own() {
    pages::for_each(|stream| {
        // SAFETY: it is open for as long as it has its page.
        unsafe {
            if ftrylockfile(stream) == 0 {
                if __fpending(stream) > 0 {
                    libc::fflush(stream);
                }
                funlockfile(stream);
            }
        }
    });
}
