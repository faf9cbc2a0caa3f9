//! The runtime's own use of files, which is never taken for the program's.
//!
//! A system call that libc makes on the program's thread is the program's, unless the thread is [inside](runtime::inside) the runtime. So
//! its descriptors are the job's numbers, and may be another process's: a `close` is carried there. But Rust's standard library, and any
//! crate, may open and close a file at any moment, for instance at its first need of something. So this does not depend on each caller:
//! the functions that the standard library uses for files are bound, in this library alone, to wrappers that go inside first.
//! rustix needs none, since a call that is made from this library's own code is not trapped.
//!
//! Our stand-ins for these functions are never inlined, so that every call goes by way of the library's table, which this changes.

use super::errors::last_error;
use super::{clock, image};
use lockclock::runtime;
use std::cell::Cell;
use std::ffi::CStr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// None of the functions here has more arguments, or any outside these registers.
type Function = unsafe extern "C" fn(usize, ...) -> usize;

thread_local! {
    static IS_FOR_PROGRAM: Cell<bool> = const { Cell::new(false) };
}

/// Gives each function's name, its wrapper, and where that finds the function.
macro_rules! wrappers {
    ($($name:literal)+) => {
        [$({
            static INNER: AtomicUsize = AtomicUsize::new(0);
            unsafe extern "C" fn outer(a: usize, b: usize, c: usize, d: usize, e: usize) -> usize {
                // SAFETY: the function gets its caller's arguments, in the same registers, and ignores the rest.
                as_own(|| unsafe { std::mem::transmute::<usize, Function>(INNER.load(Relaxed))(a, b, c, d, e) })
            }
            ($name, (outer as *const ()).addr(), &INNER)
        }),+]
    };
}

/// To be called once, before any system call is trapped, while the process has only this thread.
pub fn keep_apart() {
    let wrappers: &[(&CStr, usize, &AtomicUsize)] = &wrappers! {
        c"open64" c"openat64" c"close" c"fcntl" c"read" c"readv" c"pread64" c"write" c"writev" c"pwrite64" c"lseek64" c"ftruncate64"
        c"stat64" c"lstat64" c"fstat64" c"fstatat64" c"statx" c"readlink" c"realpath" c"getcwd" c"opendir" c"readdir64" c"closedir"
    };
    let wrapper = |name: &CStr| wrappers.iter().find(|it| it.0 == name);
    let ours = image::around((keep_apart as *const ()).addr()).expect("this code is loaded");
    // SAFETY: the loader has filled each slot with its function, which the wrapper calls.
    unsafe {
        for (name, slot) in ours.named_slots() {
            wrapper(name).inspect(|(_, _, inner)| inner.store(*(slot as *const usize), Relaxed));
        }
        ours.rebind(|name| wrapper(name).map(|it| it.1));
    }
}

/// Runs `call`, in which the runtime calls one of those functions in the program's place, and with the program's descriptors.
pub fn for_program<T>(call: impl FnOnce() -> T) -> T {
    IS_FOR_PROGRAM.set(true);
    let result = call();
    IS_FOR_PROGRAM.set(false);
    result
}

fn as_own(call: impl FnOnce() -> usize) -> usize {
    // What the stand-in does meanwhile is its own again.
    if IS_FOR_PROGRAM.take() || !clock::is_programs() {
        return call();
    }
    let (result, error) = runtime::privately(|| (call(), last_error()));
    // SAFETY: libc gives every thread an `errno`.
    unsafe { *libc::__errno_location() = error };
    result
}
