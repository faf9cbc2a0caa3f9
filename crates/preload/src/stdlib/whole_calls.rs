//! A call on a stream is one step: no other thread's use of the stream comes between its parts.
//!
//! libc's own lock sees to that within a process. Here another thread's stream is locked where it lies, and the parts of
//! a call on `stdout` are sent together.

use crate::base::variadic::variadic;
use crate::services::output;
use crate::services::streams::{self, is_foreign, standard_input};
use libc::{FILE, c_char, c_int, c_void};
use lockclock::interpose::{Stage, Use};
use lockclock::next;

/// The size that `getline` gives a buffer at first.
const FIRST_LINE_BYTES: usize = 120;

type Text = *const c_char;

unsafe extern "C" {
    static mut stdout: *mut FILE;
}

/// Runs `work` as one step against other threads' use of a stream.
pub fn while_locked<R>(stream: *mut FILE, work: impl FnOnce() -> R) -> R {
    if !is_foreign(stream) {
        return output::keeping_whole(stream, work);
    }
    streams::lock(stream);
    let result = work();
    streams::unlock(stream);
    result
}

/// Stands in for the functions by which the program makes several calls into one step.
macro_rules! lockings {
    ($(fn $name:ident = $foreign:path, else $own:path;)*) => {$(
        #[unsafe(no_mangle)]
        pub unsafe extern "C" fn $name(stream: *mut FILE) -> c_int {
            if is_foreign(stream) {
                $foreign(stream);
                return 0;
            }
            $own(stream);
            // SAFETY: our caller has promised what libc's function asks.
            unsafe { next!(fn $name(*mut FILE) -> c_int)(stream) }
        }
    )*};
}

lockings! {
    fn flockfile = streams::lock, else output::note_locked;
    fn ftrylockfile = streams::lock, else output::note_locked;
    fn funlockfile = streams::unlock, else output::note_unlocked;
}

fn standard_output() -> *mut FILE {
    // SAFETY: libc has set it, and only the program changes it.
    unsafe { stdout }
}

/// Stands in for functions that write a string to a stream.
macro_rules! puts {
    ($(fn $name:ident($($parameter:ident: $type:ty)?) on $stream:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(text: *const c_char $(, $parameter: $type)?) -> c_int {
            let real = next!(fn $name(*const c_char $(, $type)?) -> c_int);
            let mut stage = Stage::default();
            // SAFETY: our caller has promised what libc's function asks.
            unsafe {
                let text = stage.lend(text as _, Use::Text);
                let result = while_locked($stream, || real(text.cast() $(, $parameter)?));
                stage.finish(0);
                result
            }
        }
    )*};
}

puts! {
    fn puts() on standard_output();
    fn fputs(stream: *mut FILE) on stream;
    fn fputs_unlocked(stream: *mut FILE) on stream;
}

macro_rules! locked {
    ($(fn [$($name:ident),+] $parameters:tt -> $result:ty, on $stream:expr;)*) => {
        $($(locked!(@one $name $parameters $result, $stream);)+)*
    };
    (@one $name:ident ($($parameter:ident: $type:ty),*) $result:ty, $stream:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($parameter: $type),*) -> $result {
            let real = next!(fn $name($($type),*) -> $result);
            // SAFETY: our caller has promised what libc's function asks.
            while_locked($stream, || unsafe { real($($parameter),*) })
        }
    };
}

locked! {
    fn [fgets, fgets_unlocked](line: Text, room: c_int, stream: *mut FILE) -> Text, on stream;
    fn [__fgets_chk, __fgets_unlocked_chk](line: Text, size: usize, room: c_int, stream: *mut FILE) -> Text, on stream;
    fn [vfscanf, __isoc99_vfscanf, __isoc23_vfscanf](stream: *mut FILE, format: Text, places: *mut c_void) -> c_int, on stream;
    fn [vscanf, __isoc99_vscanf, __isoc23_vscanf](format: Text, places: *mut c_void) -> c_int, on standard_input() as _;
    fn [vfprintf](stream: *mut FILE, format: Text, values: *mut c_void) -> c_int, on stream;
    fn [__vfprintf_chk](stream: *mut FILE, level: c_int, format: Text, values: *mut c_void) -> c_int, on stream;
    fn [vprintf](format: Text, values: *mut c_void) -> c_int, on standard_output();
    fn [__vprintf_chk](level: c_int, format: Text, values: *mut c_void) -> c_int, on standard_output();
    fn [fputc, putc](byte: c_int, stream: *mut FILE) -> c_int, on stream;
    fn [putchar](byte: c_int) -> c_int, on standard_output();
}

variadic! {
    fn fprintf = vfprintf, 2, "rdx";
    fn __fprintf_chk = __vfprintf_chk, 3, "rcx";
    fn printf = vprintf, 1, "rsi";
    fn __printf_chk = __vprintf_chk, 2, "rdx";
    fn fscanf = vfscanf, 2, "rdx";
    fn __isoc99_fscanf = __isoc99_vfscanf, 2, "rdx";
    fn __isoc23_fscanf = __isoc23_vfscanf, 2, "rdx";
    fn scanf = vscanf, 1, "rsi";
    fn __isoc99_scanf = __isoc99_vscanf, 1, "rsi";
    fn __isoc23_scanf = __isoc23_vscanf, 1, "rsi";
}

/// Only the line is the program's, not the stream's buffer. libc's `realloc` leaves it shared.
#[unsafe(no_mangle)]
unsafe extern "C" fn __getdelim(
    line: *mut *mut c_void,
    room: *mut usize,
    end: c_int,
    stream: *mut FILE,
) -> isize {
    // SAFETY: our caller has promised what libc's function asks.
    unsafe {
        if let Some((line, room)) = line.as_mut().zip(room.as_mut())
            && (line.is_null() || *room == 0)
        {
            (*line, *room) = (libc::malloc(FIRST_LINE_BYTES), FIRST_LINE_BYTES);
        }
        let real = next!(fn __getdelim(*mut *mut c_void, *mut usize, c_int, *mut FILE) -> isize);
        while_locked(stream, || real(line, room, end, stream))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getdelim(
    line: *mut *mut c_void,
    room: *mut usize,
    end: c_int,
    stream: *mut FILE,
) -> isize {
    // SAFETY: it asks the same of its caller.
    unsafe { __getdelim(line, room, end, stream) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getline(line: *mut *mut c_void, room: *mut usize, stream: *mut FILE) -> isize {
    // SAFETY: it asks the same of its caller.
    unsafe { __getdelim(line, room, b'\n'.into(), stream) }
}
