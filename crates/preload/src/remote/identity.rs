//! Telling whether two workers mean the same file.
//!
//! A device's number differs between the machines that mount one file system, and machines that were cloned from
//! one image give the same inode numbers to different files. The kernel's handle of a file has neither fault.

use crate::base::system_call::SystemCall;
use lockclock::runtime;
use rustc_hash::FxBuildHasher;
use rustix::fs::{Stat, fstat};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::hash::BuildHasher;
use std::os::fd::{AsRawFd, BorrowedFd};

const MAX_HANDLE_BYTES: usize = 128;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub inode: u64,
    /// A hash of the handle, or the device on a file system that has no handles.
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
        let ask = move || {
            let mut handle = Handle { length: MAX_HANDLE_BYTES as u32, kind: 0, bytes: [0; _] };
            let mut mount: libc::c_int = 0;
            let (place, mount) = (&raw mut handle as usize, &raw mut mount as usize);
            let arguments = [file as usize, c"".as_ptr().addr(), place, mount, libc::AT_EMPTY_PATH as usize];
            // SAFETY: both are private, and the handle says how much room it has.
            unsafe { SystemCall::new(libc::SYS_name_to_handle_at, arguments) }.make_raw().ok()?;
            Some(FxBuildHasher.hash_one(&handle))
        };
        let handle = runtime::on_private_stack(ask);
        Ok(Self { inode: status.st_ino, handle: handle.unwrap_or(status.st_dev) })
    }
}

pub fn status(file: BorrowedFd) -> Result<Stat, Errno> {
    runtime::on_private_stack(move || fstat(file))
}
