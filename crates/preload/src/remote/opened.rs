//! A file that another thread has open. To map it, a thread must open it again for itself.

use super::identity::Identity;
use super::{coherence, descriptors, parked};
use crate::base::context::me;
use crate::base::system_call::borrow;
use crate::base::{rights, stop};
use crate::remote;
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use rustix::fs::{Mode, OFlags, fcntl_getfl, readlink, stat, tell};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::ffi::CString;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

/// The ways by which a thread on any machine may find a file.
#[derive(Serialize, Deserialize)]
pub struct Trail {
    pub identity: Identity,
    /// The name of a descriptor, for workers on its machine, and the file's own.
    link: CString,
    pub path: CString,
}

/// A regular file, as a descriptor of it was.
#[derive(Serialize, Deserialize)]
pub struct Opened {
    pub trail: Trail,
    pub offset: u64,
    pub appends: bool,
    mode: u32,
    holder: Holder,
}

/// A descriptor of a file, and the worker in whose process it is open.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Holder {
    pub worker: WorkerId,
    pub descriptor: c_int,
    pub identity: Identity,
}

/// A descriptor of the runtime's. Its number is not this worker's, so the trap must not see it closed.
pub struct Reopened(Option<OwnedFd>);

impl Reopened {
    pub fn new(file: OwnedFd) -> Self {
        Self(Some(file))
    }

    pub fn number(&self) -> c_int {
        self.0.as_ref().map_or(-1, AsRawFd::as_raw_fd)
    }
}

impl Drop for Reopened {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(parked::close);
    }
}

impl Opened {
    /// `None` unless it is another thread's descriptor of a regular file.
    pub fn of(descriptor: c_int) -> Option<Self> {
        let describe = |descriptor| descriptors::is_own(descriptor).then(|| Self::here(descriptor));
        descriptors::with_owners(|| remote::ask(descriptors::owner_of(descriptor)?, describe, descriptor)?)?
    }

    /// The same for any thread's.
    pub fn anywhere(descriptor: c_int) -> Option<Self> {
        if descriptors::is_own(descriptor) {
            runtime::privately(|| Self::here(descriptor))
        } else {
            Self::of(descriptor)
        }
    }

    /// Whether it is for reading, writing or both.
    pub fn access(&self) -> OFlags {
        OFlags::from_bits_retain(self.mode)
    }

    /// The same for one of this process's.
    pub fn here(descriptor: c_int) -> Option<Self> {
        descriptors::regular(descriptor)?;
        let file = borrow(descriptor);
        let flags = fcntl_getfl(file).ok()?;
        let (mode, appends) = ((flags & OFlags::RWMODE).bits(), flags.contains(OFlags::APPEND));
        let trail = Trail::of(file).ok()?;
        let holder = Holder { worker: me(), descriptor, identity: trail.identity };
        Some(Self { trail, offset: tell(file).ok()?, appends, mode, holder })
    }

    /// Gives who has it open instead, if the program may have given up the right to open it.
    pub fn reopen(self) -> Result<Reopened, Holder> {
        match self.trail.follow(self.access()) {
            Some(file) => Ok(Reopened(Some(file))),
            None if rights::has_changed_user() => Err(self.holder),
            None => stop(format_args!(
                "needs to map {:?}, which another thread opened, and cannot find it or may not open it; \
                 every machine needs that file, and the program the right to open it",
                self.trail.path
            )),
        }
    }
}

impl Trail {
    pub fn of(file: BorrowedFd) -> Result<Self, Errno> {
        // On the program's thread, libc's `getpid` gives `main`'s.
        let process = rustix::process::getpid().as_raw_pid();
        let link = CString::new(format!("/proc/{process}/fd/{}", file.as_raw_fd())).expect("it has no zero");
        let path = runtime::on_private_stack(|| readlink(&link, Vec::new())).unwrap_or_default();
        Ok(Self { identity: Identity::of(file)?, link, path })
    }

    pub fn by_name(identity: Identity, path: CString) -> Self {
        Self { identity, link: CString::default(), path }
    }

    /// Whether the file had no name any more.
    pub fn is_of_removed(&self) -> bool {
        self.path.to_bytes().ends_with(b" (deleted)")
    }

    /// Opens the file by a name that is still its own.
    pub fn follow(&self, flags: OFlags) -> Option<OwnedFd> {
        let identity = self.identity;
        if let parked @ Some(_) = parked::take(identity, flags) {
            return parked;
        }
        coherence::look_up(&self.path);
        [self.link.clone(), self.path.clone()].into_iter().find_map(|name| {
            let open = move || {
                stat(&name).ok().filter(|found| found.st_ino == identity.inode)?;
                rustix::fs::open(&name, flags | OFlags::CLOEXEC, Mode::empty()).ok()
            };
            runtime::on_private_stack(open).filter(|file| Identity::of(file.as_fd()) == Ok(identity))
        })
    }
}
