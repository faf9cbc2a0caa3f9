//! A `FILE` works from any thread. It stays in the process that opened it, and others use a *proxy*.
//!
//! Each `FILE` has a page of its own in its worker's arena, so another thread's first touch of it faults. That thread
//! then builds a stream of libc's at the same address, whose reads, writes and seeks are RPCs to the real one. So
//! every function of libc works on it, and so do the macros that reach into a `FILE`.
//!
//! Why it is safe. A proxy lasts only until its thread next synchronises. Until then it may hold writes back, since
//! no other thread can know that they were made. It reads ahead only while its deputy holds the real stream's lock.

mod folders;
mod functions;
mod proxy;
mod seeks;
mod visit;

pub use functions::{lock, opening, read_foreign, reopening, unlock};
pub use proxy::{build_at, discard_all, is_foreign, read_input, send_held_back, start};
pub use seeks::{before_seek, note_jobs_files};

use crate::base::stream_fields::*;
use crate::heap::pages;
use libc::{FILE, c_int};

unsafe extern "C" {
    static mut _IO_2_1_stdin_: [u8; 0];
    fn flockfile(stream: *mut FILE);
    fn ftrylockfile(stream: *mut FILE) -> c_int;
    fn funlockfile(stream: *mut FILE);
    fn getc_unlocked(stream: *mut FILE) -> c_int;
}

/// Every process has its standard input's stream at this address. Only `main`'s is real.
pub fn standard_input() -> usize {
    (&raw const _IO_2_1_stdin_).addr()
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
