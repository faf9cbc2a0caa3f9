//! Keeps the runtime's calls away from a program's own functions and variables that have the names of libc's functions.
//!
//! ISO C leaves names such as `read` and `close` to the program. The linker exports them since libc has them too, and the loader then
//! gives them to every library. libc never calls them, and no more must the runtime.

use super::stubs::definition;
use super::{Object, objects};
use lockclock::interpose::BEYOND_NAMESAKES;
use std::collections::BTreeMap;
use std::ffi::CStr;

/// The system calls with plain words for names that the runtime makes through libc. A library's function of any other name in libc is
/// taken to do what libc's does.
const WORDS: [&CStr; 7] = [c"close", c"kill", c"open", c"pause", c"read", c"stat", c"write"];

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
    avoid_libraries(&objects, ours);
}

/// This library comes before the program's, so it would also get the calls that are meant for their functions.
fn avoid_libraries(objects: &[Object], ours: &Object) {
    let Some(end) = objects.iter().position(|it| it.link_name() == b"libc.so.6") else { return };
    let (earlier, libc) = (&objects[..end], &objects[end]);
    if !earlier.iter().any(Object::is_this_library) {
        return;
    }
    let theirs = || earlier.iter().filter(|it| !it.is_this_library());
    let is_namesake = |file: &Object, name: &CStr| !file.name.is_empty() && !may_wrap(file, name);
    let mut namesakes = BTreeMap::new();
    for file in theirs() {
        for (name, _) in file.functions().filter(|(name, _)| WORDS.contains(name)) {
            namesakes.entry(name).or_insert(file);
        }
    }
    namesakes.retain(|name, file| is_namesake(file, name));
    if namesakes.is_empty() {
        return;
    }
    let in_libc = |&name| Some((name, libc.symbol(name)?));
    let libcs = BEYOND_NAMESAKES.get_or_init(|| namesakes.keys().filter_map(in_libc).collect());
    // SAFETY: each is the function that this library was linked with.
    unsafe { ours.rebind(|name| libcs.get(name).map(|&libcs| ours.symbol(name).unwrap_or(libcs))) };
    let uses_one = |file: &Object| file.relocated_names().any(|name| namesakes.contains_key(name));
    for file in objects.iter().filter(|it| !it.is_this_library() && uses_one(it)) {
        let meaning = |&name| {
            let (library, address) = theirs().find_map(|it| Some((it, it.function_for(file, name)?)))?;
            is_namesake(library, name).then_some((name, address))
        };
        let meant: BTreeMap<_, _> = namesakes.keys().filter_map(meaning).collect();
        let hidden = meant.iter().filter_map(|(name, &address)| Some((ours.symbol(name)?, address)));
        let (stand_ins, hidden): (Vec<_>, Vec<_>) = hidden.unzip();
        if !meant.is_empty() {
            // SAFETY: each is the function that the file would have been given without this library.
            unsafe {
                file.rebind(|name| meant.get(name).copied());
                file.replace_pointers(&stand_ins, &hidden);
            }
        }
    }
}

/// Whether a library has a way to do what libc's function of this name does, as by `__close`, `open64` or `openat`.
fn may_wrap(library: &Object, name: &CStr) -> bool {
    let is_variant = |other: &CStr| {
        let bare = other.to_bytes().strip_prefix(b"__").unwrap_or(other.to_bytes());
        other != name && matches!(bare.strip_prefix(name.to_bytes()), Some(b"" | b"64" | b"at" | b"v"))
    };
    library.names().any(|(other, _)| [c"dlsym", c"dlvsym", c"syscall"].contains(&other) || is_variant(other))
}
