//! `omp_capture_affinity` and `omp_display_affinity`. The program's own runtime knows nothing of teams here, so it is given a format in which their fields are
//! filled in already.

use super::exports::{self, exports};
use super::queries::{
    omp_get_ancestor_thread_num, omp_get_level, omp_get_num_teams, omp_get_num_threads, omp_get_team_num,
    omp_get_thread_num,
};
use crate::base::commons::{Place, Record};
use crate::heap;
use libc::{c_char, c_int, c_void};
use lockclock::interpose::Next;
use std::ffi::{CStr, CString};
use std::mem::transmute;

type Text = *const c_char;

/// A function of libgomp's, and the same of libomp's.
type Either = [Next; 2];

static CAPTURE: Either = [Next::new("omp_capture_affinity\0"), Next::new("ompc_capture_affinity\0")];
static DISPLAY: Either = [Next::new("omp_display_affinity\0"), Next::new("ompc_display_affinity\0")];
static GET_FORMAT: Either = [Next::new("omp_get_affinity_format\0"), Next::new("ompc_get_affinity_format\0")];
static GET_FORTRANS_FORMAT: Either = [const { Next::new("omp_get_affinity_format_\0") }; 2];
static SET_FORMAT: Either = [Next::new("omp_set_affinity_format\0"), Next::new("ompc_set_affinity_format\0")];

fn original(function: &Either) -> *mut c_void {
    exports::original(&function[usize::from(exports::is_llvms())])
}

/// The format that the program has last set, in the shared heap.
// SAFETY: null means that it has set none.
static FORMAT: Record<Text> = unsafe { Record::at(Place::AffinityFormat) };

/// Gives this process's runtime that format, and then calls one of its functions that get it.
unsafe fn get_by(function: &Either, buffer: *mut u8, room: usize) -> usize {
    // SAFETY: those are their types, a format is never freed, and the caller owes a buffer with that room.
    unsafe {
        if let Some(format) = Some(FORMAT.pointer().read()).filter(|it| !it.is_null()) {
            transmute::<*mut _, unsafe extern "C" fn(Text)>(original(&SET_FORMAT))(format);
        }
        transmute::<*mut _, unsafe extern "C" fn(*mut u8, usize) -> usize>(original(function))(buffer, room)
    }
}

unsafe extern "C" fn get_format(buffer: *mut u8, room: usize) -> usize {
    // SAFETY: our caller has promised what the runtime's function asks.
    unsafe { get_by(&GET_FORMAT, buffer, room) }
}

unsafe extern "C" fn get_format_for_fortran(buffer: *mut u8, room: usize) -> usize {
    // SAFETY: as above.
    unsafe { get_by(&GET_FORTRANS_FORMAT, buffer, room) }
}

unsafe extern "C" fn set_format(format: Text) {
    // SAFETY: as above.
    unsafe { FORMAT.pointer().write(heap::copy_of(CStr::from_ptr(format).to_bytes_with_nul()).cast()) }
}

unsafe extern "C" fn set_format_for_fortran(format: *const u8, length: usize) {
    // SAFETY: it has that length.
    unsafe { set_format(from_fortran(format, length).as_ptr()) }
}

fn value_of(field: &[u8]) -> Option<c_int> {
    Some(match field {
        b"n" | b"{thread_num}" => omp_get_thread_num(),
        b"N" | b"{num_threads}" => omp_get_num_threads(),
        b"L" | b"{nesting_level}" => omp_get_level(),
        b"a" | b"{ancestor_tnum}" => omp_get_ancestor_thread_num(omp_get_level() - 1),
        b"t" | b"{team_num}" => omp_get_team_num(),
        b"T" | b"{num_teams}" => omp_get_num_teams(),
        _ => return None,
    })
}

/// Fills the fields of teams in. A field is `%`, perhaps `0` and `.` and a width, and then a letter or a name in braces.
fn fill_in(mut format: &[u8]) -> CString {
    let mut filled = Vec::new();
    while let Some(start) = format.iter().position(|&byte| byte == b'%') {
        filled.extend(&format[..start]);
        let rest = &format[start + 1..];
        let (style, rest) = rest.split_at(rest.iter().take_while(|it| b"0123456789.".contains(it)).count());
        let end = if rest.starts_with(b"{") { rest.iter().position(|&byte| byte == b'}') } else { Some(0) };
        let field = end.and_then(|end| rest.get(..=end)).unwrap_or(rest);
        let width = style
            .iter()
            .filter(|it| it.is_ascii_digit())
            .fold(0, |high, it| 10 * high + usize::from(it - b'0'));
        match value_of(field) {
            Some(value) if style.starts_with(b"0.") => filled.extend(format!("{value:0width$}").bytes()),
            Some(value) if style.starts_with(b".") => filled.extend(format!("{value:>width$}").bytes()),
            Some(value) => filled.extend(format!("{value:<width$}").bytes()),
            None => filled.extend([b"%", style, field].concat()),
        }
        format = &rest[field.len()..];
    }
    filled.extend(format);
    CString::new(filled).unwrap_or_default()
}

/// The format that the runtime is to use for the one given. An empty one stands for the program's.
fn prepare(given: &[u8]) -> CString {
    if !given.is_empty() {
        return fill_in(given);
    }
    // SAFETY: the buffer has that length.
    unsafe {
        let mut format = vec![0; get_format(std::ptr::null_mut(), 0) + 1];
        let length = get_format(format.as_mut_ptr(), format.len()).min(format.len() - 1);
        fill_in(&format[..length])
    }
}

/// # Safety
/// It must be null or a C string.
unsafe fn bytes<'a>(text: Text) -> &'a [u8] {
    // SAFETY: the caller's promise.
    if text.is_null() { &[] } else { unsafe { CStr::from_ptr(text) }.to_bytes() }
}

unsafe extern "C" fn capture(buffer: *mut u8, room: usize, format: Text) -> usize {
    // SAFETY: our caller has promised what the runtime's function asks.
    unsafe {
        let real =
            transmute::<*mut _, unsafe extern "C" fn(*mut u8, usize, Text) -> usize>(original(&CAPTURE));
        real(buffer, room, prepare(bytes(format)).as_ptr())
    }
}

unsafe extern "C" fn display(format: Text) {
    // SAFETY: as above.
    unsafe {
        transmute::<*mut _, unsafe extern "C" fn(Text)>(original(&DISPLAY))(prepare(bytes(format)).as_ptr())
    }
}

/// Fortran's strings have lengths, and are padded with blanks.
unsafe extern "C" fn capture_for_fortran(
    buffer: *mut u8,
    format: *const u8,
    room: usize,
    length: usize,
) -> c_int {
    let mut text = vec![0; room + 1];
    // SAFETY: both have those lengths.
    unsafe {
        let needed = capture(text.as_mut_ptr(), text.len(), from_fortran(format, length).as_ptr());
        text[needed.min(room)..].fill(b' ');
        buffer.copy_from_nonoverlapping(text.as_ptr(), room);
        needed as c_int
    }
}

unsafe extern "C" fn display_for_fortran(format: *const u8, length: usize) {
    // SAFETY: it has that length.
    unsafe { display(from_fortran(format, length).as_ptr()) }
}

/// # Safety
/// It must have that length.
unsafe fn from_fortran(text: *const u8, length: usize) -> CString {
    // SAFETY: the caller's promise.
    CString::new(Vec::from_iter((0..length).map(|index| unsafe { *text.add(index) }))).unwrap_or_default()
}

exports! {
    get_format: omp_get_affinity_format, ompc_get_affinity_format;
    set_format: omp_set_affinity_format, ompc_set_affinity_format;
    get_format_for_fortran: omp_get_affinity_format_;
    set_format_for_fortran: omp_set_affinity_format_;
    capture: omp_capture_affinity, ompc_capture_affinity;
    display: omp_display_affinity, ompc_display_affinity;
    capture_for_fortran: omp_capture_affinity_;
    display_for_fortran: omp_display_affinity_;
}
