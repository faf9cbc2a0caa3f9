//! `omp_capture_affinity`, `omp_display_affinity` and `OMP_DISPLAY_AFFINITY`, which tell where each thread runs.

use super::exports::{exports, is_llvms};
use super::queries::{
    omp_get_ancestor_thread_num, omp_get_level, omp_get_num_teams, omp_get_num_threads, omp_get_team_num,
    omp_get_thread_num,
};
use crate::base::commons::{Place, Record};
use crate::base::context::Solo;
use crate::heap;
use libc::{c_char, c_int};
use rustix::thread::{CpuSet, sched_getaffinity};
use std::ffi::{CStr, CString};
use std::os::unix::ffi::OsStringExt;

type Text = *const c_char;

unsafe extern "C" {
    static stdout: *mut libc::FILE;
    static stderr: *mut libc::FILE;
}

/// The format that the program has last set, in the shared heap.
// SAFETY: null means that it has set none.
static FORMAT: Record<Text> = unsafe { Record::at(Place::AffinityFormat) };
/// The level and the size of the team that this thread has last displayed, and its number there.
static DISPLAYED: Solo<[c_int; 3]> = Solo::new();

fn format() -> Vec<u8> {
    let usual = || match is_llvms() {
        true => "OMP: pid %P tid %i thread %n bound to OS proc set {%A}".into(),
        false => "level %L thread %i affinity %A".into(),
    };
    // SAFETY: a format is never freed.
    match unsafe { FORMAT.pointer().read().as_ref().map(|set| CStr::from_ptr(set)) } {
        Some(set) => set.to_bytes().into(),
        None => std::env::var_os("OMP_AFFINITY_FORMAT").unwrap_or_else(usual).into_vec(),
    }
}

fn set(format: &[u8]) {
    // SAFETY: the program orders its uses, as it must natively.
    unsafe { FORMAT.pointer().write(heap::copy_of(&[format, b"\0"].concat()).cast()) }
}

/// Such as `0-3,8`.
fn cores() -> String {
    let set = sched_getaffinity(None).unwrap_or_default();
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)));
    let run = |run: &[usize]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    Vec::from_iter(cores.chunk_by(|one, next| one + 1 == *next).map(run)).join(",")
}

fn value_of(field: &[u8]) -> String {
    match field {
        b"n" | b"{thread_num}" => omp_get_thread_num().to_string(),
        b"N" | b"{num_threads}" => omp_get_num_threads().to_string(),
        b"L" | b"{nesting_level}" => omp_get_level().to_string(),
        b"a" | b"{ancestor_tnum}" => omp_get_ancestor_thread_num(omp_get_level() - 1).to_string(),
        b"t" | b"{team_num}" => omp_get_team_num().to_string(),
        b"T" | b"{num_teams}" => omp_get_num_teams().to_string(),
        b"H" | b"{host}" => rustix::system::uname().nodename().to_string_lossy().into(),
        b"P" | b"{process_id}" => as_program::<c_int>(c"getpid").to_string(),
        b"i" | b"{native_thread_id}" if is_llvms() => as_program::<c_int>(c"gettid").to_string(),
        b"i" | b"{native_thread_id}" => format!("{:#x}", as_program::<usize>(c"pthread_self")),
        b"A" | b"{thread_affinity}" => cores(),
        b"%" => "%".into(),
        _ => "undefined".into(),
    }
}

/// The function of libc's that the program has under this name.
fn programs(name: &CStr) -> *mut libc::c_void {
    // SAFETY: the name is a C string.
    unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }
}

/// Calls one that takes no argument.
fn as_program<R>(name: &CStr) -> R {
    // SAFETY: each that is named here has that type.
    unsafe { std::mem::transmute::<*mut _, extern "C" fn() -> R>(programs(name))() }
}

/// Fills a format's fields in, or those of the program's if it is empty. A field is `%`, perhaps `0` and `.` and a width, and then a letter
/// or a name in braces.
fn fill_in(given: &[u8]) -> Vec<u8> {
    let whole = if given.is_empty() { format() } else { given.into() };
    let (mut format, mut filled) = (&whole[..], Vec::new());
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
        let value = value_of(field);
        filled.extend(
            match value.parse::<i64>() {
                Ok(number) if style.starts_with(b"0.") => format!("{number:0width$}"),
                _ if style.contains(&b'.') => format!("{value:>width$}"),
                _ => format!("{value:<width$}"),
            }
            .bytes(),
        );
        format = &rest[field.len()..];
    }
    filled.extend(format);
    filled
}

fn display(format: &[u8]) {
    let line = CString::new([&fill_in(format)[..], b"\n"].concat()).unwrap_or_default();
    // SAFETY: that is the function's type, and the streams are libc's.
    unsafe {
        let put =
            std::mem::transmute::<*mut _, unsafe extern "C" fn(Text, *mut libc::FILE)>(programs(c"fputs"));
        put(line.as_ptr(), if is_llvms() { stdout } else { stderr });
    }
}

/// For a thread that begins a region under `OMP_DISPLAY_AFFINITY`.
pub fn display_if_changed() {
    let place = [omp_get_level(), omp_get_num_threads(), omp_get_thread_num()];
    if DISPLAYED.with(|displayed| std::mem::replace(displayed, place)) != place {
        display(&[]);
    }
}

/// # Safety
/// It must be null or a C string.
unsafe fn from_c<'a>(text: Text) -> &'a [u8] {
    // SAFETY: the caller's promise.
    if text.is_null() { &[] } else { unsafe { CStr::from_ptr(text) }.to_bytes() }
}

/// # Safety
/// It must have that length.
unsafe fn from_fortran<'a>(text: *const u8, length: usize) -> &'a [u8] {
    // SAFETY: the caller's promise.
    if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(text, length) } }
}

/// Gives the text's length. C's text ends with a zero, and Fortran's is padded with blanks.
///
/// # Safety
/// The buffer must be null, or have that room.
unsafe fn give<const IN_C: bool>(text: &[u8], buffer: *mut u8, room: usize) -> usize {
    if room > 0 && !buffer.is_null() {
        let length = text.len().min(room - usize::from(IN_C));
        // SAFETY: the caller's promise.
        unsafe {
            buffer.copy_from_nonoverlapping(text.as_ptr(), length);
            if IN_C {
                buffer.add(length).write(0)
            } else {
                buffer.add(length).write_bytes(b' ', room - length)
            }
        }
    }
    text.len()
}

unsafe extern "C" fn get_format<const IN_C: bool>(buffer: *mut u8, room: usize) -> usize {
    // SAFETY: our caller has promised what the runtime's function asks.
    unsafe { give::<IN_C>(&format(), buffer, room) }
}

unsafe extern "C" fn set_format(format: Text) {
    // SAFETY: as above.
    set(unsafe { from_c(format) })
}

unsafe extern "C" fn set_format_for_fortran(format: *const u8, length: usize) {
    // SAFETY: as above.
    set(unsafe { from_fortran(format, length) })
}

unsafe extern "C" fn capture(buffer: *mut u8, room: usize, format: Text) -> usize {
    // SAFETY: as above.
    unsafe { give::<true>(&fill_in(from_c(format)), buffer, room) }
}

unsafe extern "C" fn capture_for_fortran(
    buffer: *mut u8,
    format: *const u8,
    room: usize,
    length: usize,
) -> usize {
    // SAFETY: as above.
    unsafe { give::<false>(&fill_in(from_fortran(format, length)), buffer, room) }
}

unsafe extern "C" fn display_for_c(format: Text) {
    // SAFETY: as above.
    display(unsafe { from_c(format) })
}

unsafe extern "C" fn display_for_fortran(format: *const u8, length: usize) {
    // SAFETY: as above.
    display(unsafe { from_fortran(format, length) })
}

exports! {
    get_format::<true>: omp_get_affinity_format, ompc_get_affinity_format;
    set_format: omp_set_affinity_format, ompc_set_affinity_format;
    get_format::<false>: omp_get_affinity_format_;
    set_format_for_fortran: omp_set_affinity_format_;
    capture: omp_capture_affinity, ompc_capture_affinity;
    display_for_c: omp_display_affinity, ompc_display_affinity;
    capture_for_fortran: omp_capture_affinity_;
    display_for_fortran: omp_display_affinity_;
}
