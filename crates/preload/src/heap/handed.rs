//! The functions of libc that allocate memory for the program to keep. While one runs, libc's allocations
//! come from the shared heap.

use crate::base::variadic::variadic;
use libc::{c_char, c_int, c_void};
use lockclock::next;
use std::cell::Cell;

type Text = *const c_char;
type Pointer = *mut c_void;

thread_local! {
    static HANDING: Cell<bool> = const { Cell::new(false) };
}

pub fn is_handing() -> bool {
    HANDING.get()
}

fn handing<R>(work: impl FnOnce() -> R) -> R {
    let before = HANDING.replace(true);
    let result = work();
    HANDING.set(before);
    result
}

macro_rules! handed {
    ($(fn [$($name:ident),+] $parameters:tt -> $result:ty;)*) => {
        $($(handed!(@one $name $parameters $result);)+)*
    };
    (@one $name:ident ($($parameter:ident: $type:ty),*) $result:ty) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($parameter: $type),*) -> $result {
            let real = next!(fn $name($($type),*) -> $result);
            // SAFETY: our caller has promised what libc's function asks.
            handing(|| unsafe { real($($parameter),*) })
        }
    };
}

handed! {
    fn [strdup, __strdup, wcsdup, canonicalize_file_name](text: Text) -> Pointer;
    fn [strndup, __strndup, getcwd](text: Text, length: usize) -> Pointer;
    fn [realpath, tempnam](path: Text, other: Pointer) -> Pointer;
    fn [get_current_dir_name]() -> Pointer;
    fn [vasprintf](result: Pointer, format: Text, arguments: Pointer) -> c_int;
    fn [__vasprintf_chk](result: Pointer, flag: c_int, format: Text, arguments: Pointer) -> c_int;
    fn [scandir, scandir64](path: Text, entries: Pointer, filter: Pointer, order: Pointer) -> c_int;
    fn [glob, glob64](pattern: Text, flags: c_int, on_error: Pointer, found: Pointer) -> c_int;
    fn [tsearch](key: Pointer, root: Pointer, order: Pointer) -> Pointer;
    fn [setenv](name: Text, value: Text, overwrite: c_int) -> c_int;
    fn [putenv](entry: Text) -> c_int;
}

variadic! {
    fn asprintf = vasprintf, 2, "rdx";
    fn __asprintf_chk = __vasprintf_chk, 3, "rcx";
}
