//! The inside of a `FILE`.

use super::context::Flag;
use libc::{FILE, c_int};
use lockclock::next;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

unsafe extern "C" {
    pub static mut stdin: *mut FILE;
    pub static mut stdout: *mut FILE;
    pub static mut stderr: *mut FILE;
    /// What `stdout` points to, unless the program has assigned to that.
    pub static mut _IO_2_1_stdout_: FILE;
    static mut _IO_list_all: *mut FILE;
    fn __fbufsize(stream: *mut FILE) -> usize;
    fn __flbf(stream: *mut FILE) -> c_int;
}

/// The bits of a `FILE`'s flags that say what it allows and what has happened to it.
pub const UNBUFFERED: c_int = 0x2;
pub const NO_READS: c_int = 0x4;
pub const NO_WRITES: c_int = 0x8;
pub const AT_END: c_int = 0x10;
pub const FAILED: c_int = 0x20;
pub const HAS_PUSHBACK: c_int = 0x100;
pub const LINE_BUFFERED: c_int = 0x200;
const IS_PUTTING: c_int = 0x800;

/// A `FILE`, as glibc's headers declare it.
#[repr(C)]
pub struct Fields {
    pub flags: c_int,
    pub next_unread: *const u8,
    pub end_of_unread: *const u8,
    _start_of_read: usize,
    start_of_unwritten: *const u8,
    next_unwritten: usize,
    /// `putc_unlocked` stores to the buffer up to here, and calls `__overflow` beyond.
    end_of_room: usize,
    _start_of_buffer: usize,
    end_of_buffer: usize,
    _pointers: [usize; 4],
    /// The next in libc's list of all open streams.
    chain: *mut FILE,
    pub descriptor: c_int,
    _old_position: [usize; 2],
    /// Its first word is zero while the stream is free.
    pub lock: *const c_int,
    /// Where libc takes the descriptor to be in its file.
    pub offset: i64,
    _conversion: usize,
    pub wide_data: usize,
    _links: [usize; 3],
    /// Negative for bytes, positive for wide characters, and 0 until the first use.
    pub orientation: c_int,
    _unused: [u8; 20],
}

/// Whether the program has put another file in the place of its standard output, and of its standard error.
pub static ARE_REDIRECTED: [Flag; 2] = [const { Flag::new() }; 2];

pub const UNKNOWN_OFFSET: i64 = -1;

const _: () = assert!(size_of::<Fields>() == 216);

/// # Safety
/// It must be a stream that is open, and libc must not use it while the result is in use.
pub unsafe fn fields<'a>(stream: usize) -> &'a mut Fields {
    // SAFETY: the caller's promise.
    unsafe { &mut *(stream as *mut Fields) }
}

fn libcs_fpending() -> unsafe extern "C" fn(*mut FILE) -> usize {
    next!(fn __fpending(*mut FILE) -> usize)
}

fn libcs_fpurge() -> unsafe extern "C" fn(*mut FILE) {
    next!(fn __fpurge(*mut FILE))
}

/// They are looked up at the start: at the job's end, a thread may have been halted within the loader.
#[used]
#[unsafe(link_section = ".init_array")]
static LOOK_UP: extern "C" fn() = {
    extern "C" fn look_up() {
        _ = (libcs_fpending(), libcs_fpurge());
    }
    look_up
};

/// How many characters libc has yet to write. Unlike the program's `__fpending`, it asks no other process.
///
/// # Safety
/// It must be an open stream.
pub unsafe fn count_pending(stream: *mut FILE) -> usize {
    // SAFETY: the caller's promise.
    unsafe { libcs_fpending()(stream) }
}

/// Drops what libc has buffered in this process.
///
/// # Safety
/// It must be an open stream.
pub unsafe fn drop_buffered(stream: *mut FILE) {
    // SAFETY: the caller's promise.
    unsafe { libcs_fpurge()(stream) }
}

/// The output that libc has yet to write.
///
/// # Safety
/// It must be an open stream, and libc must not use it while the result is in use.
pub unsafe fn buffered<'a>(stream: *mut FILE) -> &'a [u8] {
    // SAFETY: the caller's promise.
    unsafe {
        let Fields { start_of_unwritten, orientation, .. } = *fields(stream.addr());
        match count_pending(stream) {
            count @ 1.. if orientation < 0 => std::slice::from_raw_parts(start_of_unwritten, count),
            _ => &[],
        }
    }
}

/// Says whether bytes can be put in a stream's buffer without a call. They never can if it is not fully buffered.
///
/// # Safety
/// It must be an open stream, which libc is not using.
pub unsafe fn set_room(stream: *mut FILE, has_room: bool) {
    // SAFETY: the caller's promise.
    let it = unsafe { fields(stream.addr()) };
    if it.flags & (IS_PUTTING | LINE_BUFFERED | UNBUFFERED) == IS_PUTTING && it.orientation <= 0 {
        it.end_of_room = if has_room { it.end_of_buffer } else { it.next_unwritten };
    }
}

/// Marks a standard stream as `ferror` would find it after a failed write.
pub fn note_failure(stream: *mut FILE) {
    // SAFETY: it lasts as long as the process, and begins with its flags. A deputy may do this while the program runs.
    unsafe { AtomicI32::from_ptr(stream.cast()) }.fetch_or(FAILED, Relaxed);
}

/// The streams of this process that have output to write. Like `exit`, it waits for no lock.
pub fn unflushed() -> impl Iterator<Item = *mut FILE> {
    let open = |stream: *mut FILE| (!stream.is_null()).then_some(stream);
    // SAFETY: the list holds only open streams.
    unsafe {
        std::iter::successors(open(_IO_list_all), move |stream| open(fields(stream.addr()).chain))
            .filter(|&stream| count_pending(stream) > 0)
    }
}

/// # Safety
/// It must be an open stream.
pub unsafe fn is_locked(stream: *mut FILE) -> bool {
    // SAFETY: the caller's promise.
    unsafe { fields(stream.addr()).lock.as_ref().is_some_and(|&word| word != 0) }
}

/// How a stream is buffered, as `setvbuf` names that.
///
/// # Safety
/// The stream must exist.
pub unsafe fn buffering(stream: *mut FILE) -> c_int {
    // SAFETY: as above. An unbuffered one has a buffer of one byte.
    match unsafe { (__flbf(stream), __fbufsize(stream)) } {
        (0, 1) => libc::_IONBF,
        (0, _) => libc::_IOFBF,
        _ => libc::_IOLBF,
    }
}
