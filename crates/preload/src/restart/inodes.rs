//! A file that going back has made anew has another inode, and its old one may be another file's now. Libraries such as HDF5 know their
//! open files by those numbers, in memory that all threads share. So every worker shows the program the old ones.

use super::aliases::Numbers;
use super::ask;
use crate::base::context::{is_child, is_deputy};
use crate::base::system_call::{SystemCall, borrow};
use libc::*;
use lockclock::runtime;
use lockclock_sys::warden::{FromWorker, ToWorker, encode};
use std::collections::BTreeMap;
use std::mem::offset_of;
use std::os::fd::RawFd;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::SeqCst;

/// The inodes to be shown, if there are any. It takes no lock, since a thread may be halted anywhere.
static SHOWN: AtomicPtr<BTreeMap<Numbers, u64>> = AtomicPtr::new(std::ptr::null_mut());

/// Asks the warden on this connection. To be called as a worker begins or is brought back.
pub fn learn(socket: RawFd) {
    let ToWorker::Inodes(shown) = ask(socket, &encode(&FromWorker::AskInodes)) else {
        unreachable!("there is no other answer")
    };
    SHOWN.store(if shown.is_empty() { std::ptr::null_mut() } else { Box::leak(Box::new(shown)) }, SeqCst);
}

/// Those that the program sees of a file with these.
pub fn shown(real @ (device, inode): Numbers) -> Numbers {
    // SAFETY: a table is never changed or freed.
    (device, unsafe { SHOWN.load(SeqCst).as_ref() }.and_then(|it| it.get(&real)).copied().unwrap_or(inode))
}

/// The argument that a call fills with a file's status.
pub fn status_in(call: SystemCall) -> Option<usize> {
    match call.number {
        SYS_stat | SYS_lstat | SYS_fstat => Some(call.arguments[1]),
        SYS_newfstatat => Some(call.arguments[2]),
        SYS_statx => Some(call.arguments[4]),
        _ => None,
    }
}

/// Whether a call's answer is to be [renumbered](renumber).
pub fn concerns(call: SystemCall) -> bool {
    !SHOWN.load(SeqCst).is_null()
        && (status_in(call).is_some() || call.number == SYS_getdents64)
        && (!runtime::inside() || is_deputy())
        && !is_child()
}

/// # Safety
/// The call must have succeeded, with this result.
pub unsafe fn renumber(call: SystemCall, result: usize) {
    if !concerns(call) {
        return;
    }
    let Some(address) = status_in(call) else { return renumber_entries(call, result) };
    // SAFETY: the kernel has filled that structure.
    unsafe {
        if call.number == SYS_statx {
            let mut it = (address as *const statx).read_unaligned();
            it.stx_ino = shown((makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino)).1;
            (address as *mut statx).write_unaligned(it);
        } else {
            let mut it = (address as *const stat).read_unaligned();
            it.st_ino = shown((it.st_dev, it.st_ino)).1;
            (address as *mut stat).write_unaligned(it);
        }
    }
}

/// The same for the first bytes that a `getdents64` has filled.
fn renumber_entries(call: SystemCall, filled: usize) {
    let folder = rustix::fs::fstat(borrow(call.arguments[0] as RawFd));
    let (Ok(folder), Some(buffer)) = (folder, call.places(1).next()) else { return };
    let mut rest = &mut buffer[..filled];
    while let Some(length) = rest.get(offset_of!(dirent64, d_reclen)..).and_then(<[u8]>::first_chunk) {
        let length = u16::from_ne_bytes(*length).into();
        let (entry, others) = rest.split_at_mut(length);
        let inode = entry.first_chunk_mut().expect("an entry begins with its inode");
        (*inode, rest) = (shown((folder.st_dev, u64::from_ne_bytes(*inode))).1.to_ne_bytes(), others);
    }
}
