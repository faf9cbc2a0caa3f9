//! Telling that a file has neither a name nor any other user. Nobody can then ever look at what is stored to its mapping.
//!
//! The kernel grants a lease for writing only to the one open file that an inode has.

use super::access::File;
use crate::base::system_call::SystemCall;
use crate::remote::identity::status;
use crate::remote::parked;
use rustix::fs::{Mode, OFlags};
use rustix::io::{DupFlags, dup3};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

/// False if in doubt. `kept` may be a duplicate of a descriptor of the program's, so it is opened anew under the same number.
pub fn is_last_use(kept: &mut OwnedFd) -> bool {
    let link = format!("/proc/self/fd/{}", kept.as_raw_fd());
    // The kernel does not count the descriptor that `memfd_create` gives.
    let is_counted =
        rustix::fs::readlink(&link, Vec::new()).is_ok_and(|it| !it.to_bytes().starts_with(b"/memfd:"));
    let is_local = File::Here(kept.as_fd()).is_local();
    if !is_counted || !is_local || parked::would_drop_locks(kept) {
        return false;
    }
    let anew = rustix::fs::open(&link, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty());
    if anew.and_then(|anew| dup3(anew, kept, DupFlags::CLOEXEC)).is_err() {
        return false;
    }
    let lease = |kind: libc::c_int| {
        let arguments = [kept.as_raw_fd(), libc::F_SETLEASE, kind].map(|it| it as usize);
        // SAFETY: it takes no pointer.
        unsafe { SystemCall::new(libc::SYS_fcntl, arguments) }.make_raw().is_ok()
    };
    let is_nameless = || status(kept.as_fd()).is_ok_and(|it| it.st_nlink == 0);
    // Its last user may have linked it just before closing it.
    is_nameless() && lease(libc::F_WRLCK) && lease(libc::F_UNLCK) && is_nameless()
}
