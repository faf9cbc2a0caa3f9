//! The ways by which a program reaches a function of libc's without passing the one that stands in for it here. It would get
//! private memory, or a mutex that excludes nobody.
//!
//! Wrappers call `__libc_malloc`, or look for the next definition of a name, perhaps of one version. An allocator such as tcmalloc
//! has an `operator new` that does not call `malloc`.

use crate::base::image::{self, Definition, Object};
use crate::base::program::program;
use lockclock::interpose::{beyond_namesakes, fail};
use lockclock::runtime;
use std::ffi::CStr;

/// The second names of libc's allocator. This library cannot define them, since it reaches that allocator by them.
const ALIASES: [(&CStr, &CStr); 7] = [
    (c"__libc_malloc", c"malloc"),
    (c"__libc_calloc", c"calloc"),
    (c"__libc_realloc", c"realloc"),
    (c"__libc_free", c"free"),
    (c"__libc_memalign", c"memalign"),
    (c"__libc_valloc", c"valloc"),
    (c"__libc_pvalloc", c"pvalloc"),
];
/// How the names of `operator new` and `operator delete` begin, for objects and for arrays.
const OPERATORS: [&[u8]; 4] = [b"_Znw", b"_Zna", b"_Zdl", b"_Zda"];

fn first_name(alias: &CStr) -> Option<&'static CStr> {
    ALIASES.iter().find(|(second, _)| *second == alias).map(|&(_, first)| first)
}

/// What this library has in the place of libc's function of that name.
pub fn interposer(name: &CStr) -> Option<usize> {
    let ours = runtime::privately(image::objects).into_iter().find(Object::is_this_library)?;
    ours.symbol(first_name(name).unwrap_or(name))
}

/// Whether a search of all files, or of those after the caller's if it `is_next`, should find an interposer and would not. Ours have no
/// versions, and come before every library. One that has a namesake is found in libc's place. Any other library that
/// defines the name itself, as an allocator does, is called by ours, and must find the original.
pub fn would_pass_us_by(name: &CStr, is_next: bool, is_versioned: bool, caller: usize) -> bool {
    let is_executables = program().executable.extent().contains(&caller);
    let is_defined_by_library = || {
        let libraries = runtime::privately(image::objects).into_iter().skip(1);
        libraries.filter(|it| super::is_programs(it.extent().start)).any(|it| it.symbol(name).is_some())
    };
    first_name(name).is_some()
        || (is_versioned || is_next && !is_executables)
            && beyond_namesakes(name).is_none()
            && interposer(name).is_some()
            && (is_executables || !is_defined_by_library())
}

/// Has a file of the program's call this library where it would call the second names of libc's allocator.
pub fn bind_aliases(file: &Object) {
    if file.names().any(|(name, kind)| kind == Definition::None && first_name(name).is_some()) {
        // SAFETY: an interposer does what the function of its name does.
        unsafe { file.rebind(|name| first_name(name).and_then(interposer)) };
    }
}

/// Binds a file's calls of OpenMP's constructs now, to what the loader would find. A lazy call stores to the page of the first globals. If the
/// thread has posted an update of one, as of a counter at the end of its first chunk, that store settles it, and so publishes everything.
pub fn bind_openmp(file: &Object) {
    let is_construct =
        |name: &CStr| name.to_bytes().starts_with(b"GOMP_") || name.to_bytes().starts_with(b"__kmpc_");
    if file.names().any(|(name, kind)| kind == Definition::None && is_construct(name)) {
        let files = image::objects();
        let ours = |name: &CStr| {
            let (first, address) = files.iter().find_map(|it| Some((it, it.symbol(name)?)))?;
            (first.is_this_library() && files[0].stub(name).is_none()).then_some(address)
        };
        // SAFETY: each is the first definition of its name.
        unsafe { file.rebind(|name| is_construct(name).then(|| ours(name))?) };
    }
}

/// Takes a library that replaces both `malloc` and `operator new` out of use. Our `malloc` comes before its own anyway, and C++'s
/// library has operators that call ours. The process must have only this thread, and have allocated nothing that it will free.
pub fn set_allocator_aside() {
    let files = image::objects();
    let is_allocator =
        |it: &&Object| !it.name.is_empty() && it.symbol(c"_Znwm").is_some() && it.symbol(c"malloc").is_some();
    if !files.iter().any(|it| is_allocator(&it)) {
        return;
    }
    let [libc, standard] =
        [&b"libc"[..], b"libstdc++"].map(|stem| files.iter().find(|it| image::stem(it.file_name()) == stem));
    let is_replaced = |name: &CStr| {
        OPERATORS.iter().any(|start| name.to_bytes().starts_with(start))
            && files.iter().find(|it| it.symbol(name).is_some()).filter(is_allocator).is_some()
    };
    for file in &files {
        let find = |name: &CStr| match name {
            _ if file.is_this_library() => first_name(name).and(libc)?.symbol(name),
            _ if name == c"sbrk" && is_allocator(&file) => Some((no_break as *const ()).addr()),
            _ if is_replaced(name) => standard?.symbol(name),
            _ => None,
        };
        // SAFETY: each does what the allocator's function of that name does.
        unsafe { file.rebind(find) };
    }
}

/// An allocator's `sbrk`. What it still allocates then comes from `mmap`, and so is shared.
extern "C" fn no_break(_: isize) -> isize {
    fail(libc::ENOMEM) as isize
}
