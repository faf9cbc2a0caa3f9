//! A call on a stream is one step: no other thread's use of the stream comes between its parts.
//!
//! libc's own lock sees to that within a process. Here another thread's stream is locked where it lies, and the parts of
//! a call on `stdout` are sent together.

use super::long_texts;
use crate::base::halting;
use crate::base::interposers::{interposers, variadic};
use crate::base::stream_fields::stdout;
use crate::heap::results::scanning;
use crate::services::output;
use crate::services::streams::{self, is_foreign, standard_input};
use libc::{FILE, c_char, c_int, c_void};
use lockclock::interpose::{Stage, Use};

/// The size that `getline` gives a buffer at first.
const FIRST_LINE_BYTES: usize = 120;

pub type Text = *const c_char;
pub type Stream = *mut FILE;
type Values = *mut c_void;

/// Runs `work` as one step against other threads' use of a stream.
fn while_locked<R>(stream: *mut FILE, work: impl FnOnce() -> R) -> R {
    if !is_foreign(stream) {
        return on_own(stream, work);
    }
    streams::discard_if_told();
    streams::lock(stream);
    let result = work();
    streams::unlock(stream);
    result
}

/// The same for a call that prints, and gives -1 if it fails.
fn printing(stream: *mut FILE, call: impl FnOnce() -> c_int) -> c_int {
    if is_foreign(stream) {
        return streams::gathering(stream, call);
    }
    let result = on_own(stream, call);
    if output::has_lost(stream) { -1 } else { result }
}

/// The same for one that has a format.
///
/// # Safety
/// The arguments must be those of `vfprintf`.
unsafe fn formatting(stream: Stream, format: Text, values: Values, call: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller's promise.
    unsafe {
        long_texts::compose(format, values)
            .map_or_else(|| printing(stream, call), |text| long_texts::print(&text, stream))
    }
}

/// Runs a call on one of this thread's own streams. Its end is a safe place to halt, if the program is ending.
pub fn on_own<R>(stream: *mut FILE, call: impl FnOnce() -> R) -> R {
    let result = output::keeping_whole(stream, call);
    halting::take_chance();
    result
}

/// Whether any store may hand over what is printed to this stream.
fn is_strict_output(stream: *mut FILE) -> bool {
    lockclock::runtime::ordering::has_begun() && output::shared_index(stream).is_some()
}

/// Runs `work` with a string that the kernel can read.
///
/// # Safety
/// `text` must be null or a C string.
pub unsafe fn with_private<R>(text: Text, work: impl FnOnce(Text) -> R) -> R {
    let mut stage = Stage::default();
    // SAFETY: the caller's promise.
    unsafe {
        let result = work(stage.lend(text as _, Use::Text).cast());
        stage.finish(0);
        result
    }
}

interposers! {
    fn [puts](text: Text) -> c_int as real => with_private(text, |text| printing(stdout, || real(text)));
    fn [fputs, fputs_unlocked](text: Text, stream: Stream) -> c_int as real
        => with_private(text, |text| printing(stream, || real(text, stream)));
    fn [fputc, putc](byte: c_int, stream: Stream) -> c_int as real => printing(stream, || real(byte, stream));
    fn [putchar](byte: c_int) -> c_int as real => printing(stdout, || real(byte));
    /// Elsewhere these are spared the cost, since a thread's buffer is emptied when it synchronises.
    fn [fputc_unlocked, putc_unlocked](byte: c_int, stream: Stream) -> c_int as real where is_strict_output(stream)
        => printing(stream, || real(byte, stream));
    fn [putchar_unlocked](byte: c_int) -> c_int as real where is_strict_output(stdout) => printing(stdout, || real(byte));
    fn [__overflow](stream: Stream, byte: c_int) -> c_int as real where is_strict_output(stream)
        => printing(stream, || real(stream, byte));
    fn [vfprintf](stream: Stream, format: Text, values: Values) -> c_int as real
        => formatting(stream, format, values, || real(stream, format, values));
    fn [__vfprintf_chk](stream: Stream, level: c_int, format: Text, values: Values) -> c_int as real
        => formatting(stream, format, values, || real(stream, level, format, values));
    fn [vprintf](format: Text, values: Values) -> c_int as real => formatting(stdout, format, values, || real(format, values));
    fn [__vprintf_chk](level: c_int, format: Text, values: Values) -> c_int as real
        => formatting(stdout, format, values, || real(level, format, values));
    fn [vdprintf](file: c_int, format: Text, values: Values) -> c_int as real
        => long_texts::compose(format, values).map_or_else(|| real(file, format, values), |text| long_texts::write(&text, file));
    fn [__vdprintf_chk](file: c_int, level: c_int, format: Text, values: Values) -> c_int as real
        => long_texts::compose(format, values).map_or_else(|| real(file, level, format, values), |text| long_texts::write(&text, file));
    fn [vfscanf, __isoc99_vfscanf, __isoc23_vfscanf](stream: Stream, format: Text, values: Values) -> c_int as real
        => scanning(format, values.cast(), || while_locked(stream, || real(stream, format, values)));
    fn [vscanf, __isoc99_vscanf, __isoc23_vscanf](format: Text, values: Values) -> c_int as real
        => scanning(format, values.cast(), || while_locked(standard_input() as _, || real(format, values)));
    fn [fgets, fgets_unlocked](line: Text, room: c_int, stream: Stream) -> Text as real
        => while_locked(stream, || real(line, room, stream));
    fn [__fgets_chk, __fgets_unlocked_chk](line: Text, size: usize, room: c_int, stream: Stream) -> Text as real
        => while_locked(stream, || real(line, size, room, stream));

    /// Only the line is the program's, not the stream's buffer. libc's `realloc` leaves it shared.
    fn [__getdelim, getdelim](line: *mut *mut c_void, room: *mut usize, end: c_int, stream: Stream) -> isize as real => {
        if let Some((line, room)) = line.as_mut().zip(room.as_mut())
            && (line.is_null() || *room == 0)
        {
            (*line, *room) = (libc::malloc(FIRST_LINE_BYTES), FIRST_LINE_BYTES);
        }
        while_locked(stream, || real(line, room, end, stream))
    };
    fn [getline](line: *mut *mut c_void, room: *mut usize, stream: Stream) -> isize => __getdelim(line, room, b'\n'.into(), stream);
}

variadic! {
    fn fprintf = vfprintf, 2, "rdx";
    fn __fprintf_chk = __vfprintf_chk, 3, "rcx";
    fn printf = vprintf, 1, "rsi";
    fn __printf_chk = __vprintf_chk, 2, "rdx";
    fn __dprintf_chk = __vdprintf_chk, 3, "rcx";
    fn fscanf = vfscanf, 2, "rdx";
    fn __isoc99_fscanf = __isoc99_vfscanf, 2, "rdx";
    fn __isoc23_fscanf = __isoc23_vfscanf, 2, "rdx";
    fn scanf = vscanf, 1, "rsi";
    fn __isoc99_scanf = __isoc99_vscanf, 1, "rsi";
    fn __isoc23_scanf = __isoc23_vscanf, 1, "rsi";
}
