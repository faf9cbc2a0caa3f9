//! Streams. For large transfers libc hands the caller's buffer straight to the kernel, so these need staging.

use super::spawn_texts::running_shell;
use super::whole_calls::{flockfile, funlockfile, while_locked};
use crate::base::image::Constructor;
use crate::base::program::{Strings, strings};
use crate::services::streams;
use libc::{FILE, c_char, c_int, c_void};
use lockclock::interpose::{Stage, Use};
use lockclock::next;
use lockclock::runtime::{is_shared, overlaps_shared};

/// The most that a stream's transfer stages at a time.
const PIECE_BYTES: usize = 1 << 20;

type Transfer = unsafe extern "C" fn(*mut c_void, usize, usize, *mut FILE) -> usize;

/// Stands in for functions that open a stream by a path. Each has `$around` call libc's.
macro_rules! opens {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) by $around:path;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(path: *const c_char, mode: *const c_char, $($parameter: $type),*) -> *mut FILE {
            let real = next!(fn $name(*const c_char, *const c_char, $($type),*) -> *mut FILE);
            let mut stage = Stage::default();
            // SAFETY: our caller has promised what libc's function asks.
            unsafe {
                let path = stage.lend(path as _, Use::Text);
                let stream = $around($($parameter,)* || real(path.cast(), mode, $($parameter),*));
                stage.finish(0);
                stream
            }
        }
    )*};
}

fn piping(open: impl FnOnce() -> *mut FILE) -> *mut FILE {
    streams::opening(|| running_shell(open))
}

opens! {
    fn fopen() by streams::opening;
    fn fopen64() by streams::opening;
    fn popen() by piping;
    fn freopen(stream: *mut FILE) by streams::reopening;
    fn freopen64(stream: *mut FILE) by streams::reopening;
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
        if total > 0 && matches!(usage(0), Use::Fills(_)) && streams::is_foreign(stream) {
            return streams::read_foreign(stream, buffer.cast(), total) / size;
        } else if !overlaps_shared(buffer.addr(), total) {
            return real(buffer, size, count, stream);
        }
        let is_cut = total > PIECE_BYTES;
        if is_cut {
            flockfile(stream);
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
        if is_cut {
            funlockfile(stream);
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
            let work = || unsafe { transfer(real, Use::$usage, buffer, size, count, stream) };
            if matches!(Use::$usage(0), Use::Reads(_)) { while_locked(stream, work) } else { work() }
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
    static mut stdout: *mut FILE;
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
/// Another thread's stream keeps the buffering that it has.
#[unsafe(no_mangle)]
unsafe extern "C" fn setvbuf(stream: *mut FILE, buffer: *mut c_char, mode: c_int, size: usize) -> c_int {
    if streams::is_foreign(stream) {
        return 0;
    }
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
static BUFFER_BY_LINES: Constructor = {
    // This comes before libc's own constructor, so `getenv` would find nothing.
    unsafe extern "C" fn buffer_by_lines(_: c_int, _: Strings, environment: Strings) {
        // SAFETY: the loader passes a list of strings, no other thread runs yet, and libc's streams are static.
        unsafe {
            if strings(environment.cast()).any(|entry| entry == c"LOCKCLOCK_TERMINAL=1") {
                setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0);
            }
        }
    }
    buffer_by_lines
};
