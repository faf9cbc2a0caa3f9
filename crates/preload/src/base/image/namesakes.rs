//! Keeps the runtime's calls away from a program's own functions and variables that have the names of libc's functions.
//!
//! ISO C leaves names such as `read` and `close` to the program. The linker exports them since libc has them too, and the loader then
//! gives them to every library. libc never calls them, and no more must the runtime.

use super::objects;
use super::stubs::definition;
use std::ffi::CStr;

/// An executable's allocator is libc's too, so a block that libc has made must be given back to that.
fn is_allocators(name: &CStr) -> bool {
    [c"malloc", c"calloc", c"realloc", c"free", c"posix_memalign"].contains(&name)
        || name.to_bytes().starts_with(b"__libc_")
}

/// Has this library call what it would have called without those. None of its code may be running in another thread.
pub fn avoid_namesakes() {
    let objects = objects();
    let executable = &objects[0];
    // A sanitizer, or a copy of the runtime in a Rust program, stands in for libc on purpose, and must see what is done here.
    if executable.symbol(c"sigaction").is_some() {
        return;
    }
    let ours = objects.iter().find(|object| object.is_this_library()).expect("this code is loaded");
    // libc itself uses the executable's variable of a name such as `environ`.
    let is_function =
        |address: &usize| objects.iter().flat_map(|it| it.code()).any(|code| code.contains(address));
    let find = |name: &CStr| {
        executable
            .symbol(name)
            .filter(|_| !is_allocators(name))
            .map(|_| definition(name, ours))
            .filter(is_function)
    };
    // SAFETY: each is the function that this library was linked with.
    unsafe { ours.rebind(find) };
}
