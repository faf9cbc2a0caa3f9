//! Places and affinity. No thread is bound, so there are no places, and a thread's cores are those of its node.

use super::exports::{exports, nothing};
use super::queries::{
    omp_get_ancestor_thread_num, omp_get_level, omp_get_num_teams, omp_get_num_threads, omp_get_team_num,
    omp_get_thread_num,
};
use crate::base::commons::{List, Place, Record};
use libc::{c_char, c_int};
use rustix::thread::{CpuSet, sched_getaffinity};
use std::ffi::CStr;
use std::os::unix::ffi::OsStringExt;

type Text = *const c_char;

const DEFAULT_FORMAT: &[u8] = b"level %L thread %i affinity %A";
/// A longer format is cut short.
const FORMAT_BYTES: usize = 4000;

// SAFETY: zeroes are an empty list, which stands for the environment's format.
static FORMAT: Record<List<u8, FORMAT_BYTES>> = unsafe { Record::at(Place::AffinityFormat) };

fn programs_format() -> Vec<u8> {
    let set = Some(FORMAT.with(|format| format.to_vec())).filter(|it| !it.is_empty());
    set.or_else(|| Some(std::env::var_os("OMP_AFFINITY_FORMAT")?.into_vec())).unwrap_or(DEFAULT_FORMAT.into())
}

/// Such as `0-3,8`.
fn cores() -> String {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    let describe = |run: &[usize]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    Vec::from_iter(cores.chunk_by(|core, next| core + 1 == *next).map(describe)).join(",")
}

fn host() -> String {
    let mut name = [0; 256];
    // SAFETY: it has that room, and a zero after it.
    unsafe {
        libc::gethostname(name.as_mut_ptr(), name.len() - 1);
        CStr::from_ptr(name.as_ptr()).to_string_lossy().into()
    }
}

fn value_of(field: &[u8]) -> Option<String> {
    let number = match field {
        b"n" | b"{thread_num}" => omp_get_thread_num(),
        b"N" | b"{num_threads}" => omp_get_num_threads(),
        b"L" | b"{nesting_level}" => omp_get_level(),
        b"a" | b"{ancestor_tnum}" => omp_get_ancestor_thread_num(omp_get_level() - 1),
        b"t" | b"{team_num}" => omp_get_team_num(),
        b"T" | b"{num_teams}" => omp_get_num_teams(),
        b"P" | b"{process_id}" => std::process::id() as c_int,
        // SAFETY: it has no conditions.
        b"i" | b"{native_thread_id}" => unsafe { libc::gettid() },
        b"H" | b"{host}" => return Some(host()),
        b"A" | b"{thread_affinity}" => return Some(cores()),
        b"%" => return Some("%".into()),
        _ => return None,
    };
    Some(number.to_string())
}

/// Fills in a format, or the program's if it is empty. A field is `%`, perhaps `0` and `.` and a width, and then a letter or a name in braces.
fn fill_in(given: &[u8]) -> Vec<u8> {
    let whole = if given.is_empty() { programs_format() } else { given.into() };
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
        match value_of(field).map(|value| (value.parse::<c_int>(), value)) {
            Some((Ok(number), _)) if style.starts_with(b"0.") => {
                filled.extend(format!("{number:0width$}").bytes())
            }
            Some((_, value)) if style.contains(&b'.') => filled.extend(format!("{value:>width$}").bytes()),
            Some((_, value)) => filled.extend(format!("{value:<width$}").bytes()),
            None => filled.extend([b"%", style, field].concat()),
        }
        format = &rest[field.len()..];
    }
    filled.extend(format);
    filled
}

/// # Safety
/// It must be null or a C string.
unsafe fn from_c(text: Text) -> Vec<u8> {
    // SAFETY: the caller's promise.
    if text.is_null() { Vec::new() } else { unsafe { CStr::from_ptr(text) }.to_bytes().into() }
}

/// # Safety
/// It must have that length.
unsafe fn from_fortran(text: *const u8, length: usize) -> Vec<u8> {
    // SAFETY: the caller's promise.
    Vec::from_iter((0..length).map(|index| unsafe { *text.add(index) }))
}

/// Stores as much as fits, and gives the whole length.
///
/// # Safety
/// The buffer must have that much room.
unsafe fn to_c(text: &[u8], buffer: *mut u8, room: usize) -> usize {
    let stored = text.iter().take(room.saturating_sub(1)).chain(&[0]).take(room);
    // SAFETY: the caller's promise.
    stored.enumerate().for_each(|(index, &byte)| unsafe { buffer.add(index).write(byte) });
    text.len()
}

/// The same for a string that is padded with blanks.
unsafe fn to_fortran(text: &[u8], buffer: *mut u8, room: usize) -> c_int {
    // SAFETY: the caller's promise.
    (0..room).for_each(|index| unsafe { buffer.add(index).write(*text.get(index).unwrap_or(&b' ')) });
    text.len() as c_int
}

fn set_format(format: Vec<u8>) {
    FORMAT.with(|kept| *kept = format.into_iter().take(FORMAT_BYTES).collect());
}

fn display(format: Vec<u8>) {
    let line = [fill_in(&format), vec![b'\n']].concat();
    // SAFETY: it has that length.
    unsafe { libc::write(libc::STDERR_FILENO, line.as_ptr().cast(), line.len()) };
}

exports! {
    as omp_capture_affinity, ompc_capture_affinity = |buffer: *mut u8, room: usize, format: Text| -> usize {
        to_c(&fill_in(&from_c(format)), buffer, room)
    }
    as omp_capture_affinity_ = |buffer: *mut u8, format: *const u8, room: usize, length: usize| -> c_int {
        to_fortran(&fill_in(&from_fortran(format, length)), buffer, room)
    }
    as omp_get_affinity_format, ompc_get_affinity_format = |buffer: *mut u8, room: usize| -> usize {
        to_c(&programs_format(), buffer, room)
    }
    as omp_get_affinity_format_ = |buffer: *mut u8, room: usize| -> c_int { to_fortran(&programs_format(), buffer, room) }
    as omp_set_affinity_format, ompc_set_affinity_format = |format: Text| -> () { set_format(from_c(format)) }
    as omp_set_affinity_format_ = |format: *const u8, length: usize| -> () { set_format(from_fortran(format, length)) }
    as omp_display_affinity, ompc_display_affinity = |format: Text| -> () { display(from_c(format)) }
    as omp_display_affinity_ = |format: *const u8, length: usize| -> () { display(from_fortran(format, length)) }
}

exports! {
    nothing: omp_get_proc_bind, omp_get_proc_bind_, omp_get_num_places, omp_get_num_places_, omp_get_place_num_procs,
        omp_get_place_num_procs_, omp_get_place_num_procs_8_, omp_get_place_proc_ids, omp_get_place_proc_ids_,
        omp_get_place_proc_ids_8_, omp_get_partition_num_places, omp_get_partition_num_places_, omp_get_partition_place_nums,
        omp_get_partition_place_nums_, omp_get_partition_place_nums_8_;
}
