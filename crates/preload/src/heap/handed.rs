//! The functions of libc that allocate memory for the program to keep. While one runs, libc's allocations
//! come from the shared heap.

use crate::base::commons::{Place, Record};
use crate::base::context::{Flag, in_program};
use crate::base::interposers::{interposers, variadic};
use crate::synchronisation;
use libc::{c_char, c_int, c_void};

type Text = *const c_char;
type Pointer = *mut c_void;

pub static IS_HANDING: Flag = Flag::new();

/// The `struct hsearch_data` of `hsearch`. The program keeps its threads from using it at once.
// SAFETY: zeroes are a table that has not been made.
static TABLE: Record<[usize; 2]> = unsafe { Record::at(Place::HashTable) };

unsafe extern "C" {
    /// The first two arguments are an `ENTRY`, which is passed in two registers.
    fn hsearch_r(key: Text, data: Pointer, action: c_int, found: *mut Pointer, table: Pointer) -> c_int;
    fn hdestroy_r(table: Pointer);
}

/// Runs such a function.
pub fn handing<R>(work: impl FnOnce() -> R) -> R {
    if in_program() { IS_HANDING.during(work) } else { work() }
}

fn changing_environment(change: impl FnOnce() -> c_int) -> c_int {
    synchronisation::before_environment();
    let result = handing(change);
    synchronisation::pass_on_if_ordered();
    result
}

interposers! {
    fn [strdup, __strdup, wcsdup, canonicalize_file_name](text: Text) -> Pointer as real => handing(|| real(text));
    fn [strndup, __strndup, getcwd](text: Text, length: usize) -> Pointer as real => handing(|| real(text, length));
    fn [realpath, tempnam](path: Text, other: Pointer) -> Pointer as real => handing(|| real(path, other));
    fn [get_current_dir_name]() -> Pointer as real => handing(|| real());
    fn [vasprintf](result: Pointer, format: Text, values: Pointer) -> c_int as real => handing(|| real(result, format, values));
    fn [__vasprintf_chk](result: Pointer, flag: c_int, format: Text, values: Pointer) -> c_int as real
        => handing(|| real(result, flag, format, values));
    fn [scandir, scandir64](path: Text, entries: Pointer, filter: Pointer, order: Pointer) -> c_int as real
        => handing(|| real(path, entries, filter, order));
    fn [glob, glob64](pattern: Text, flags: c_int, on_error: Pointer, found: Pointer) -> c_int as real
        => handing(|| real(pattern, flags, on_error, found));
    fn [scandirat, scandirat64](folder: c_int, path: Text, entries: Pointer, filter: Pointer, order: Pointer) -> c_int as real
        => handing(|| real(folder, path, entries, filter, order));
    fn [_obstack_begin](pool: Pointer, size: c_int, alignment: c_int, allocate: Pointer, free: Pointer) -> c_int as real
        => handing(|| real(pool, size, alignment, allocate, free));
    fn [_obstack_newchunk](pool: Pointer, length: c_int) as real => handing(|| real(pool, length));
    fn [backtrace_symbols](frames: Pointer, count: c_int) -> Pointer as real => handing(|| real(frames, count));
    fn [tsearch](key: Pointer, root: Pointer, order: Pointer) -> Pointer as real => handing(|| real(key, root, order));
    fn [hcreate_r](entries: usize, table: Pointer) -> c_int as real => handing(|| real(entries, table));
    fn [
        posix_spawn_file_actions_addopen, posix_spawn_file_actions_addclose, posix_spawn_file_actions_addchdir_np,
        posix_spawn_file_actions_addfchdir_np
    ](actions: Pointer, second: usize, third: usize, fourth: usize, fifth: usize) -> c_int as real
        => handing(|| real(actions, second, third, fourth, fifth));
    /// libc's own table is among its private globals.
    fn [hcreate](entries: usize) -> c_int where in_program() => hcreate_r(entries, TABLE.pointer().cast());
    fn [hsearch](key: Text, data: Pointer, action: c_int) -> Pointer where in_program() => {
        let mut entry = std::ptr::null_mut();
        hsearch_r(key, data, action, &mut entry, TABLE.pointer().cast());
        entry
    };
    fn [hdestroy]() where in_program() => hdestroy_r(TABLE.pointer().cast());
    fn [setenv](name: Text, value: Text, overwrite: c_int) -> c_int as real => changing_environment(|| real(name, value, overwrite));
    fn [putenv](entry: Text) -> c_int as real => changing_environment(|| real(entry));
}

variadic! {
    fn asprintf = vasprintf, 2, "rdx";
    fn __asprintf_chk = __vasprintf_chk, 3, "rcx";
}
