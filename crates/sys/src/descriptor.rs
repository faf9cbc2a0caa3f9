//! The runtime's own file descriptors, in a process that belongs to someone else.

use rustix::io::{FdFlags, fcntl_dupfd_cloexec, fcntl_setfd};
use std::os::fd::{OwnedFd, RawFd};

/// Where the runtime keeps its descriptors: above those of most programs, below the usual limit of 1,024.
pub const FIRST_PRIVATE: RawFd = 1000;

/// Renumbers a descriptor, so that the program's own are numbered as they would be without lockclock.
pub fn out_of_the_way(file: OwnedFd) -> OwnedFd {
    fcntl_dupfd_cloexec(&file, FIRST_PRIVATE).unwrap_or_else(|_| {
        fcntl_setfd(&file, FdFlags::CLOEXEC).expect("it is open");
        file
    })
}
