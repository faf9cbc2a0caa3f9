//! Telling that a file has neither a name nor any other user. Nobody can then ever look at what is stored to its mapping.
//!
//! The kernel grants a lease for writing only to the one open file that an inode has.

use super::access::File;
use crate::base::system_call::SystemCall;
use crate::remote::identity::status;
use crate::remote::parked;
use lockclock::runtime;
use lockclock_sys::descendants::numbered;
use rustix::fs::{Mode, OFlags};
use rustix::io::{DupFlags, dup3};
use std::ffi::CString;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

fn is_only_opening(file: BorrowedFd) -> bool {
    let lease = |kind: libc::c_int| {
        let arguments = [file.as_raw_fd(), libc::F_SETLEASE, kind].map(|it| it as usize);
        // SAFETY: it takes no pointer.
        unsafe { SystemCall::new(libc::SYS_fcntl, arguments) }.make_raw().is_ok()
    };
    lease(libc::F_WRLCK) && lease(libc::F_UNLCK)
}

/// Whether no other program has a file that has no name, unless this one has handed it over. False if in doubt.
pub fn is_unshared(file: BorrowedFd) -> bool {
    runtime::on_private_stack(move || {
        let name_at = |link: String| rustix::fs::readlink(link, Vec::new());
        let (Ok(name), Ok(facts)) = (name_at(format!("/proc/self/fd/{}", file.as_raw_fd())), status(file))
        else {
            return false;
        };
        let was_never_named = name.to_bytes().starts_with(b"/memfd:")
            || name.to_bytes().ends_with(format!("/#{} (deleted)", facts.st_ino).as_bytes());
        // Whoever has started the job may share this very opening. The node then has it too.
        let nodes = format!("/proc/{}/fd", rustix::process::Pid::as_raw(rustix::process::getppid()));
        let mut numbers = numbered(&CString::new(&*nodes).expect("it has no zero byte")).into_iter();
        let is_inherited = numbers.any(|it| name_at(format!("{nodes}/{it}")).is_ok_and(|it| it == name));
        facts.st_nlink == 0 && !is_inherited && (was_never_named || is_only_opening(file))
    })
}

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
    let is_nameless = || status(kept.as_fd()).is_ok_and(|it| it.st_nlink == 0);
    // Its last user may have linked it just before closing it.
    is_nameless() && is_only_opening(kept.as_fd()) && is_nameless()
}
