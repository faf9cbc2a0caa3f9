//! The files, pipes and sockets that the job's command was given besides its three streams, as a child has them.

use crate::files::sight::{identity_of, is_apart};
use lockclock_sys::descriptor::passed_on;
use lockclock_sys::warden::Change;
use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat};
use std::os::fd::{AsRawFd, RawFd};

/// One of the warden's descriptors.
pub struct Given {
    pub number: RawFd,
    identity: (u64, u64),
    pub is_file: bool,
    is_read_only: bool,
}

/// Those whose use matters. To append to a file is the same by its descriptor as by its name.
pub fn all() -> Vec<Given> {
    let describe = |file| {
        let (status, flags) = (fstat(file).ok()?, fcntl_getfl(file).ok()?);
        let (kind, mode) = (FileType::from_raw_mode(status.st_mode), flags & OFlags::RWMODE);
        let only_appends = mode == OFlags::WRONLY && flags.contains(OFlags::APPEND);
        (kind.is_file() && !only_appends || kind.is_fifo() || kind.is_socket()).then(|| Given {
            number: AsRawFd::as_raw_fd(&file),
            identity: (status.st_dev, status.st_ino),
            is_file: kind.is_file(),
            is_read_only: mode == OFlags::RDONLY,
        })
    };
    passed_on().filter_map(describe).collect()
}

/// The one that a thread has open under this number. A file that has been opened again has an offset of its own.
pub fn find(all: &[Given], thread: u32, number: RawFd) -> Option<&Given> {
    let identity = identity_of(thread, number)?;
    let is_reopened = |it: &Given| it.is_file && is_apart((std::process::id(), it.number), (thread, number));
    all.iter().find(|it| it.identity == identity && !is_reopened(it))
}

impl Given {
    /// What it means that a child uses it under that number. Only an offset can be put back.
    pub fn change(&self, number: RawFd) -> Change {
        match self.is_file && self.is_read_only {
            true => Change::InheritedOffset(number),
            false => Change::Irreversible(format!(
                "ran a child that used its inherited descriptor {}",
                self.number
            )),
        }
    }
}
