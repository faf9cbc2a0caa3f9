//! Telling whether two workers mean the same file.
//!
//! A device's number differs between the machines that mount one file system, and machines that were cloned from
//! one image give the same inode numbers to different files. The kernel's handle of a file has neither fault.
//!
//! Some file systems, as overlayfs, have handles only to compare, from Linux 6.6 on. Those still tell a removed file from the next with its number.

use crate::base::system_call::SystemCall;
use lockclock::runtime;
use rustc_hash::FxBuildHasher;
use rustix::fs::{Stat, fstat};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::hash::BuildHasher;
use std::os::fd::{AsRawFd, BorrowedFd};

const MAX_HANDLE_BYTES: usize = 128;
const AT_HANDLE_FID: libc::c_int = 0x200;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub inode: u64,
    /// A hash of the handle. On a file system that has no real handles, of the device too.
    handle: u64,
}

#[derive(Hash)]
#[repr(C)]
struct Handle {
    length: u32,
    kind: i32,
    bytes: [u8; MAX_HANDLE_BYTES],
}

impl Identity {
    pub fn of(file: BorrowedFd) -> Result<Self, Errno> {
        let (status, file) = (status(file)?, file.as_raw_fd());
        let ask = move |flags: libc::c_int| {
            let mut handle = Handle { length: MAX_HANDLE_BYTES as u32, kind: 0, bytes: [0; _] };
            let mut mount: libc::c_int = 0;
            let (place, mount) = (&raw mut handle as usize, &raw mut mount as usize);
            let arguments =
                [file as usize, c"".as_ptr().addr(), place, mount, (libc::AT_EMPTY_PATH | flags) as usize];
            // SAFETY: both are private, and the handle says how much room it has.
            unsafe { SystemCall::new(libc::SYS_name_to_handle_at, arguments) }.make_raw().ok()?;
            Some(FxBuildHasher.hash_one(&handle))
        };
        let device = status.st_dev;
        let either = move || ask(0).unwrap_or_else(|| FxBuildHasher.hash_one((device, ask(AT_HANDLE_FID))));
        Ok(Self { inode: status.st_ino, handle: runtime::on_private_stack(either) })
    }
}

pub fn status(file: BorrowedFd) -> Result<Stat, Errno> {
    runtime::on_private_stack(move || fstat(file))
}
