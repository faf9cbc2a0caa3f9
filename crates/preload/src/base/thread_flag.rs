//! `__libc_single_threaded`, by which libc says that the process has never had a second thread.
//!
//! libstdc++'s inline code reads it, so an executable with a `shared_ptr` has the loader move it among its own globals, whose pages are
//! shared. Before glibc 2.36, libc reads that copy in each `pthread_create` and `fork`, also for the runtime's threads, which must not fault.

use super::image;
use std::ffi::CStr;

const NAME: &CStr = c"__libc_single_threaded";

/// Has libc use its own byte again, and tells the program that it has threads, as each worker's process is about to. The process must
/// have only this thread, and no shared memory yet.
pub fn keep_libcs_private() {
    let objects = image::objects();
    let Some(copy) = objects[0].symbol(NAME) else { return };
    let libc = objects.iter().find(|it| it.link_name() == b"libc.so.6").expect("this library needs it");
    let own = libc.symbol(NAME).expect("glibc 2.32 and later have it");
    // SAFETY: both are bytes of writable data, and libc's own serves as well once it has the copy's value.
    unsafe {
        (own as *mut u8).write_volatile((copy as *mut u8).replace(0));
        libc.rebind(|name| (name == NAME).then_some(own));
    }
}
