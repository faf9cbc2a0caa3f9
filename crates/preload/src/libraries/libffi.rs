//! libffi's closures, such as the callbacks of Python's `ctypes`, lie in shared memory, so that any thread can call or make one.
//!
//! An executable mapping would exist in one process only, while libffi's globals are shared. Shared memory cannot be executed, so each
//! call of a closure faults, and its [trampoline](crate::base::trampolines) is followed for it.

use crate::base::context::in_program;
use crate::base::image::{self, Object};
use libc::{c_int, c_void, off_t};

/// To be given each library whose globals are shared.
pub fn share_closures(library: &Object) {
    if image::stem(library.file_name()) == b"libffi" {
        let is_mmap = |name| [c"mmap", c"mmap64"].contains(&name);
        // SAFETY: that has the same type.
        unsafe { library.rebind(|name| is_mmap(name).then_some((map as *const ()).addr())) };
    }
}

/// Some builds first try to map a table of trampolines from a file, and do without if that fails.
unsafe extern "C" fn map(
    place: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    file: c_int,
    offset: off_t,
) -> *mut c_void {
    let unwanted = if in_program() { access & libc::PROT_EXEC } else { 0 };
    if unwanted != 0 && flags & libc::MAP_ANONYMOUS == 0 {
        lockclock::interpose::fail(libc::EPERM);
        return libc::MAP_FAILED;
    }
    // SAFETY: the caller's promise.
    unsafe { libc::mmap(place, length, access & !unwanted, flags, file, offset) }
}
