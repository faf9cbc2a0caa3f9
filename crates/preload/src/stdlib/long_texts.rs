//! A rank's `printf` of a long string that may lie in a region.
//!
//! libc hands what does not fit its buffer straight to the kernel, and no trap gives that a private copy, as in a threads program.
//! The page may have been closed since libc looked for the string's end. So a long text is composed in private memory first.

use crate::base::context::in_program;
use crate::base::errors::last_error;
use crate::base::interposers::variadic;
use libc::{FILE, c_char, c_int, c_void};
use lockclock::interpose::rebind::StandIn;
use lockclock::interpose::{fail, in_libc};
use lockclock::runtime;
use std::ffi::CStr;

type Text = *const c_char;

/// A terminal's buffer, which is the smallest that libc makes.
const LONG_BYTES: usize = 1024;

/// A `va_list`, which may be copied as it is.
type List = [usize; 3];

unsafe extern "C" {
    fn vsnprintf(text: *mut c_char, room: usize, format: Text, values: *mut List) -> c_int;
}

/// What a format gives, if that is such a text.
///
/// # Safety
/// The arguments must be those of `vprintf`. They stay unused.
pub unsafe fn compose(format: Text, values: *mut c_void) -> Option<Vec<u8>> {
    if in_program() || !runtime::joined() || runtime::inside() || format.is_null() {
        return None;
    }
    // SAFETY: the caller's promise, and each pass has a list of its own.
    unsafe {
        if !runtime::is_shared(format.addr()) && !CStr::from_ptr(format).to_bytes().contains(&b's') {
            return None;
        }
        let (list, error) = (values.cast::<List>().read(), last_error());
        let print = |text: &mut [u8]| {
            let length = vsnprintf(text.as_mut_ptr().cast(), text.len(), format, &mut list.clone());
            // `%m` prints it.
            fail(error);
            usize::try_from(length).ok()
        };
        let length = print(&mut [0]).filter(|&length| length >= LONG_BYTES)?;
        let mut text = vec![0; length + 1];
        let length = print(&mut text)?.min(length);
        text.truncate(length);
        Some(text)
    }
}

/// Gives what `fprintf` would.
///
/// # Safety
/// The stream must be open.
pub unsafe fn print(text: &[u8], stream: *mut FILE) -> c_int {
    // SAFETY: the caller's promise.
    unsafe {
        // When a line is flushed and that fails, `fwrite` only marks the stream.
        let had_failed = libc::ferror(stream) != 0;
        let is_whole = libc::fwrite(text.as_ptr().cast(), 1, text.len(), stream) == text.len();
        if is_whole && (had_failed || libc::ferror(stream) == 0) { text.len() as c_int } else { -1 }
    }
}

/// Gives what `dprintf` would.
pub fn write(text: &[u8], descriptor: c_int) -> c_int {
    let mut rest = text;
    while !rest.is_empty() {
        // SAFETY: it is given that many bytes.
        let write = || unsafe { libc::write(descriptor, rest.as_ptr().cast(), rest.len()) };
        match usize::try_from(crate::base::own_calls::for_program(write)) {
            Ok(count) => rest = &rest[count..],
            Err(_) => return -1,
        }
    }
    text.len() as c_int
}

/// The stand-in for `dprintf`. It is not exported, since older libraries have functions of their own with that name.
pub fn stand_in() -> (&'static CStr, StandIn) {
    unsafe extern "C" fn listed(file: c_int, format: Text, values: *mut c_void) -> c_int {
        let real = lockclock::next!(fn __vdprintf_chk(c_int, c_int, Text, *mut c_void) -> c_int);
        // SAFETY: they are the arguments of `dprintf`, and level 0 checks nothing.
        unsafe {
            compose(format, values).map_or_else(|| real(file, 0, format, values), |text| write(&text, file))
        }
    }
    variadic! { hidden fn dprintf = listed, 2, "rdx"; }
    (c"dprintf", StandIn { real: in_libc(c"dprintf").addr(), ours: (dprintf as *const ()).addr() })
}
