//! Keeps the runtime's calls out of the executable.
//!
//! An executable that is not position-independent, such as Debian's Python, has a stub for each function whose address
//! it takes, and the loader gives that address to every library. The stub jumps by way of a table that shares a page with
//! the program's globals. So the runtime, which must never fault, would do so in `memcpy`, in libc's call of `free`, or in
//! the loader's call of `calloc` for a new thread.

use super::{Object, around, loaders_code, objects};
use std::ffi::CStr;

/// The loader has looked these up by itself, and keeps their addresses in variables that have no symbols.
pub const ALLOCATOR: [&CStr; 4] = [c"malloc", c"calloc", c"realloc", c"free"];

/// Has this library, libc and the loader call such functions directly. The process must have only this thread.
pub fn bypass_stubs() {
    let objects = objects();
    let (executable, ours) = (&objects[0], own(&objects));
    objects
        .iter()
        .filter(|object| object.link_name() == b"libc.so.6")
        .chain([ours])
        .for_each(bypass_stubs_of);
    let stubbed =
        ALLOCATOR.into_iter().filter_map(|name| Some((executable.stub(name)?, definition(name, ours))));
    let (stubs, functions): (Vec<_>, Vec<_>) = stubbed.unzip();
    if let Some(loader) = around(loaders_code().start).filter(|_| !stubs.is_empty()) {
        // SAFETY: each function does what its stub did, and the loader keeps those addresses only to call them.
        unsafe { loader.replace_pointers(&stubs, &functions) };
    }
}

/// Has one library do so, whose code the runtime's threads run.
pub fn bypass_stubs_of(library: &Object) {
    let objects = objects();
    let (executable, code) = (&objects[0], objects[0].span(libc::PF_X));
    for (name, slot) in library.address_slots() {
        // SAFETY: the slot is a word of the library's, and the function does what its stub did.
        unsafe {
            if code.contains(&*slot) && executable.symbol(name).is_none() {
                let function = definition(name, own(&objects));
                library.unsealed(|| slot.write_volatile(function));
            }
        }
    }
}

fn own(objects: &[Object]) -> &Object {
    objects.iter().find(|object| object.is_this_library()).expect("this code is loaded")
}

/// Where a stub leads. This library comes next after the executable.
pub(super) fn definition(name: &CStr, ours: &Object) -> usize {
    ours.symbol(name).unwrap_or_else(|| lockclock::interpose::next_definition(name).addr())
}
