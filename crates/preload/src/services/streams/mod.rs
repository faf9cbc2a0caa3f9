//! A `FILE` works from any thread. It stays in the process that opened it, and others use a *proxy*.
//!
//! Each `FILE` has a page of its own in its worker's arena, so another thread's first touch of it faults. That thread
//! then builds a stream of libc's at the same address, whose reads, writes and seeks are RPCs to the real one. So
//! every function of libc works on it, and so do the macros that reach into a `FILE`.
//!
//! Why it is safe. A write is in the real stream before its call returns, and has that stream's result. A proxy knows
//! only the flags and what was pushed back, and lasts only until its thread next synchronises or is told something. It
//! reads ahead only while its deputy holds the real stream's lock.
//!
//! Nobody watches over the process of a thread that has ended, so its streams [keep nothing](retire) in their buffers.

mod buffers;
mod folders;
mod functions;
mod proxy;
mod retired;
mod seeks;
mod visit;

pub use buffers::set_own_buffer;
pub use functions::{
    close, flush, gathering, is_opening, lock, lock_now, open_by_descriptors_name, opening, read_foreign,
    reopening, set_buffering, unlock,
};
pub use proxy::{build_at, discard_all, discard_if_told, is_foreign, note_news, read_input, start};
pub use retired::retire;
pub use seeks::{before_seek, note_jobs_files};

use crate::base::stream_fields::*;
use crate::heap::pages;
use libc::{FILE, c_int};
use lockclock::next;

unsafe extern "C" {
    static mut _IO_2_1_stdin_: [u8; 0];
    fn getc_unlocked(stream: *mut FILE) -> c_int;
}

/// libc's own. The program's `flockfile` also passes its writes on.
unsafe fn flockfile(stream: *mut FILE) {
    // SAFETY: the caller has it open.
    unsafe { next!(fn flockfile(*mut FILE))(stream) }
}

unsafe fn ftrylockfile(stream: *mut FILE) -> c_int {
    // SAFETY: as above.
    unsafe { next!(fn ftrylockfile(*mut FILE) -> c_int)(stream) }
}

unsafe fn funlockfile(stream: *mut FILE) {
    // SAFETY: as above.
    unsafe { next!(fn funlockfile(*mut FILE))(stream) }
}

/// It is looked up before the program runs: at the job's end, a thread may have been halted within the loader.
pub fn libcs_fcloseall() -> unsafe extern "C" fn() -> c_int {
    next!(fn fcloseall() -> c_int)
}

/// Every process has its standard input's stream at this address. Only `main`'s is real.
pub fn standard_input() -> usize {
    (&raw const _IO_2_1_stdin_).addr()
}
