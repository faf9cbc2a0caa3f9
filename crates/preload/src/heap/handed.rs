//! The functions of libc that allocate memory for the program to keep. While one runs, libc's allocations
//! come from the shared heap.

use crate::base::context::{Flag, in_program};
use crate::base::interposers::{interposers, variadic};
use libc::{c_char, c_int, c_void};

type Text = *const c_char;
type Pointer = *mut c_void;

pub static IS_HANDING: Flag = Flag::new();

fn handing<R>(work: impl FnOnce() -> R) -> R {
    if in_program() { IS_HANDING.during(work) } else { work() }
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
    fn [tsearch](key: Pointer, root: Pointer, order: Pointer) -> Pointer as real => handing(|| real(key, root, order));
    fn [setenv](name: Text, value: Text, overwrite: c_int) -> c_int as real => handing(|| real(name, value, overwrite));
    fn [putenv](entry: Text) -> c_int as real => handing(|| real(entry));
}

variadic! {
    fn asprintf = vasprintf, 2, "rdx";
    fn __asprintf_chk = __vasprintf_chk, 3, "rcx";
}
