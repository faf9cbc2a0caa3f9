//! How a program learns about an output that is [behind a socket](output_file), and how it tries to seek there.

use crate::base::image;
use crate::base::interposers::with_caller;
use libc::{c_int, off_t};
use lockclock::interpose::output_file;
use lockclock::{next, runtime};
use lockclock_marking::note;

/// Passes on the result of an `fstat`, and has it describe the file.
///
/// # Safety
/// `found` must be what that has just been given.
pub unsafe fn after_status(descriptor: c_int, found: *mut libc::stat, result: c_int) -> c_int {
    // SAFETY: the call has filled it in.
    if let Some(found) = (result == 0).then(|| unsafe { &mut *found })
        && found.st_mode & libc::S_IFMT == libc::S_IFSOCK
        && !runtime::inside()
        && output_file::is_behind_socket(descriptor)
    {
        found.st_mode = libc::S_IFREG | libc::S_IRUSR | libc::S_IWUSR;
    }
    result
}

with_caller! {
    fn lseek(c_int, off_t, c_int) -> off_t = seek, "rcx";
    fn lseek64(c_int, off_t, c_int) -> off_t = seek, "rcx";
}

/// Interpreters and runtimes ask for the offset of every stream that they are given, and expect that this may fail. Only in marked
/// code is that question the program's own.
unsafe extern "C" fn seek(descriptor: c_int, offset: off_t, from: c_int, caller: usize) -> off_t {
    // SAFETY: it takes no pointer.
    let result = unsafe { next!(fn lseek(c_int, off_t, c_int) -> off_t)(descriptor, offset, from) };
    let is_marked =
        || image::around(caller).is_some_and(|it| note::verdict_in_segments(it.notes()).is_some());
    if result < 0
        && output_file::has_hindered(descriptor)
        && (offset != 0 || from == libc::SEEK_SET || runtime::privately(is_marked))
    {
        output_file::refuse();
    }
    result
}
