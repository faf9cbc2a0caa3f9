//! Streams. For large transfers libc hands the caller's buffer straight to the kernel, so these need staging.

use libc::{FILE, c_char, c_int, c_void};
use lockclock::interpose::{Stage, Use};
use lockclock::runtime::{is_shared, overlaps_shared};
use lockclock::{next, staged};

/// The most that a stream's transfer stages at a time.
const PIECE_BYTES: usize = 1 << 20;

type Transfer = unsafe extern "C" fn(*mut c_void, usize, usize, *mut FILE) -> usize;

staged! {
    fn [puts](text: *const c_char => Text) -> c_int;
    fn [fputs, fputs_unlocked](text: *const c_char => Text, stream: *mut FILE) -> c_int;
    fn [fopen, fopen64](path: *const c_char => Text, mode: *const c_char) -> *mut FILE;
    fn [freopen, freopen64](path: *const c_char => Text, mode: *const c_char, stream: *mut FILE) -> *mut FILE;
}

/// # Safety
/// As for `real`, which is `fread` or `fwrite` as `usage` says.
unsafe fn transfer(
    real: Transfer,
    usage: fn(usize) -> Use,
    buffer: *mut c_void,
    size: usize,
    count: usize,
    stream: *mut FILE,
) -> usize {
    let total = size.wrapping_mul(count);
    // SAFETY: the caller's promise.
    unsafe {
        if !overlaps_shared(buffer.addr(), total) {
            return real(buffer, size, count, stream);
        }
        // By the byte, since programs use what was read of a last, incomplete item.
        let mut done = 0;
        while done < total {
            let (mut stage, piece) = (Stage::default(), PIECE_BYTES.min(total - done));
            let moved = real(stage.lend(buffer.byte_add(done).cast(), usage(piece)).cast(), 1, piece, stream);
            stage.finish(moved as isize);
            done += moved;
            if moved < piece {
                break;
            }
        }
        done / size
    }
}

macro_rules! transfers {
    ($($name:ident => $usage:ident $(, checked as $checked:ident)?;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(buffer: *mut c_void, size: usize, count: usize, stream: *mut FILE) -> usize {
            let real = next!(fn $name(*mut c_void, usize, usize, *mut FILE) -> usize);
            // SAFETY: our caller has promised what libc's function asks.
            unsafe { transfer(real, Use::$usage, buffer, size, count, stream) }
        }

        $(#[unsafe(no_mangle)]
        unsafe extern "C" fn $checked(buffer: *mut c_void, room: usize, size: usize, count: usize, stream: *mut FILE) -> usize {
            if size.checked_mul(count).is_none_or(|total| total > room) {
                __chk_fail();
            }
            // SAFETY: as above.
            unsafe { $name(buffer, size, count, stream) }
        })?
    )*};
}

unsafe extern "C" {
    /// Reports a buffer overflow that `_FORTIFY_SOURCE` has caught.
    safe fn __chk_fail() -> !;
}

transfers! {
    fread => Fills, checked as __fread_chk;
    fread_unlocked => Fills, checked as __fread_unlocked_chk;
    fwrite => Reads;
    fwrite_unlocked => Reads;
}

/// A stream's buffer must be private. C lets the library use one of its own instead of the one offered.
#[unsafe(no_mangle)]
unsafe extern "C" fn setvbuf(stream: *mut FILE, buffer: *mut c_char, mode: c_int, size: usize) -> c_int {
    let buffer = if is_shared(buffer.addr()) { std::ptr::null_mut() } else { buffer };
    // SAFETY: our caller has promised what libc's function asks.
    unsafe { next!(fn setvbuf(*mut FILE, *mut c_char, c_int, usize) -> c_int)(stream, buffer, mode, size) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn setbuffer(stream: *mut FILE, buffer: *mut c_char, size: usize) {
    // SAFETY: it asks the same of its caller.
    unsafe { setvbuf(stream, buffer, if buffer.is_null() { libc::_IONBF } else { libc::_IOFBF }, size) };
}

#[unsafe(no_mangle)]
unsafe extern "C" fn setbuf(stream: *mut FILE, buffer: *mut c_char) {
    // SAFETY: it asks the same of its caller.
    unsafe { setbuffer(stream, buffer, libc::BUFSIZ as usize) };
}

/// Run by the loader. A worker's output is a socket, so libc cannot see that a person is watching it.
#[used]
#[unsafe(link_section = ".init_array")]
static BUFFER_BY_LINES: extern "C" fn() = {
    unsafe extern "C" {
        static stdout: *mut FILE;
    }
    extern "C" fn buffer_by_lines() {
        // SAFETY: the name ends in a zero, no other thread runs yet, and libc has set up its streams.
        unsafe {
            if !libc::getenv(c"LOCKCLOCK_TERMINAL".as_ptr()).is_null() {
                setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0);
            }
        }
    }
    buffer_by_lines
};
