//! A file that another thread has open. To map it, a thread must open it again for itself.

use super::descriptors;
use super::identity::{Identity, status};
use crate::base::stop;
use crate::remote;
use libc::c_int;
use lockclock::runtime;
use rustix::fs::{FileType, Mode, OFlags, fcntl_getfl, readlink, stat, tell};
use serde::{Deserialize, Serialize};
use std::ffi::CString;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

/// A regular file, as a descriptor of it was.
#[derive(Serialize, Deserialize)]
pub struct Opened {
    pub identity: Identity,
    pub offset: u64,
    mode: u32,
    /// The name of the descriptor, for workers on its machine, and the file's own.
    names: [CString; 2],
}

/// A descriptor of the runtime's. Its number is not this worker's, so the trap must not see it closed.
pub struct Reopened(Option<OwnedFd>);

impl Reopened {
    pub fn number(&self) -> c_int {
        self.0.as_ref().map_or(-1, AsRawFd::as_raw_fd)
    }
}

impl Drop for Reopened {
    fn drop(&mut self) {
        runtime::privately(|| self.0 = None);
    }
}

impl Opened {
    /// `None` unless it is another thread's descriptor of a regular file.
    pub fn of(descriptor: c_int) -> Option<Self> {
        let describe = |descriptor| descriptors::is_own(descriptor).then(|| Self::here(descriptor));
        descriptors::with_owners(|| remote::ask(descriptors::owner_of(descriptor)?, describe, descriptor)?)?
    }

    fn here(descriptor: c_int) -> Option<Self> {
        // SAFETY: a descriptor that is closed only makes the calls fail.
        let file = unsafe { BorrowedFd::borrow_raw(descriptor) };
        status(file).ok().filter(|status| FileType::from_raw_mode(status.st_mode).is_file())?;
        let link = CString::new(format!("/proc/{}/fd/{descriptor}", std::process::id())).ok()?;
        let (path, mode) =
            (readlink(&link, Vec::new()).ok()?, (fcntl_getfl(file).ok()? & OFlags::RWMODE).bits());
        Some(Self { identity: Identity::of(file).ok()?, offset: tell(file).ok()?, mode, names: [link, path] })
    }

    pub fn reopen(self) -> Reopened {
        let flags = OFlags::from_bits_retain(self.mode) | OFlags::CLOEXEC;
        let found = self.names.iter().find_map(|name| find(name.clone(), self.identity, flags));
        found.map(|file| Reopened(Some(file))).unwrap_or_else(|| {
            stop(format_args!(
                "needs to map {:?}, which another thread opened, and cannot find it; every machine needs that file",
                self.names[1]
            ))
        })
    }
}

/// Opens a file by a name, and makes sure that this is still the file's.
pub fn find(name: CString, identity: Identity, flags: OFlags) -> Option<OwnedFd> {
    let open = move || {
        stat(&name).ok().filter(|found| found.st_ino == identity.inode)?;
        rustix::fs::open(&name, flags, Mode::empty()).ok()
    };
    runtime::on_private_stack(open).filter(|file| Identity::of(file.as_fd()) == Ok(identity))
}
