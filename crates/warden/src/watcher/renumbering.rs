//! The inodes that a child is shown once going back has made files anew: those that [the program](crate::files::inodes) is.
//!
//! The watcher makes each `stat` and each listing for itself first. It answers only one that has such a file, and leaves the rest to the kernel.

use crate::files::{resolve, sight};
use libc::*;
use lockclock_sys::warden::Name;
use lockclock_sys::watcher::{Call, Rule};
use rustix::fs::{SeekFrom, fstat, seek, tell};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use std::collections::BTreeMap;
use std::ffi::CString;
use std::mem::offset_of;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStringExt;

const CALLS: [i64; 6] = [SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_getdents64];
/// The most that one call lists.
const LISTING_BYTES: usize = 32 << 10;

/// By device and real inode.
pub struct Renumbering(pub BTreeMap<(u64, u64), u64>);

pub fn rules() -> impl Iterator<Item = Rule> {
    CALLS.into_iter().map(Rule::Always)
}

impl Renumbering {
    /// The result of a call that it has made in the kernel's place.
    pub fn answer(&self, call: &Call) -> Option<i64> {
        match call.number.filter(|it| !self.0.is_empty() && CALLS.contains(it))? {
            libc::SYS_getdents64 => self.list(call),
            _ => self.describe(call).map(|()| 0),
        }
    }

    fn describe(&self, call: &Call) -> Option<()> {
        let [first, second, third, fourth, fifth, _] = call.arguments;
        let (directory, path, flags, address) = match call.number? {
            libc::SYS_stat => (AT_FDCWD, call.path(0).ok()?, 0, second),
            libc::SYS_lstat => (AT_FDCWD, call.path(0).ok()?, AT_SYMLINK_NOFOLLOW, second),
            libc::SYS_fstat => (first as RawFd, "".into(), AT_EMPTY_PATH, second),
            libc::SYS_newfstatat => {
                (first as RawFd, call.path(1).unwrap_or_default(), fourth as c_int, third)
            }
            _ => (first as RawFd, call.path(1).unwrap_or_default(), third as c_int, fifth),
        };
        let name = Name { directory, path, follows: flags & AT_SYMLINK_NOFOLLOW == 0 };
        let (path, flags) = match name.path.is_empty() {
            true => (
                sight::as_seen_by(call.thread, &name).components().collect(),
                (flags & AT_EMPTY_PATH != 0).then_some(0)?,
            ),
            false => (resolve(call.thread, &name)?, AT_SYMLINK_NOFOLLOW),
        };
        let path = CString::new(path.into_os_string().into_vec()).ok()?;
        let shown = |device, inode| self.0.get(&(device, inode)).copied();
        // SAFETY: all zeroes are good values of both structures, the kernel fills them, and neither has gaps between its fields.
        unsafe {
            if call.number == Some(SYS_statx) {
                let mut it: statx = std::mem::zeroed();
                (syscall(SYS_statx, AT_FDCWD, path.as_ptr(), flags, fourth, &raw mut it) == 0)
                    .then_some(())?;
                it.stx_ino = shown(makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino)?;
                call.write(address, std::slice::from_raw_parts((&raw const it).cast(), size_of_val(&it))).ok()
            } else {
                let mut it: stat = std::mem::zeroed();
                (fstatat(AT_FDCWD, path.as_ptr(), &raw mut it, flags) == 0).then_some(())?;
                it.st_ino = shown(it.st_dev, it.st_ino)?;
                call.write(address, std::slice::from_raw_parts((&raw const it).cast(), size_of_val(&it))).ok()
            }
        }
    }

    /// Reads on by the child's own descriptor, and goes back if the kernel is to do that.
    fn list(&self, call: &Call) -> Option<i64> {
        let folder = descriptor_of(call.thread, call.arguments[0] as RawFd)?;
        let (device, offset) = (fstat(&folder).ok()?.st_dev, tell(&folder).ok()?);
        self.0.range((device, 0)..=(device, u64::MAX)).next()?;
        let mut bytes = vec![0; LISTING_BYTES.min(call.arguments[2] as u32 as usize)];
        // SAFETY: the kernel fills no more than those bytes.
        let count = unsafe { syscall(SYS_getdents64, folder.as_raw_fd(), bytes.as_mut_ptr(), bytes.len()) };
        bytes.truncate(count.try_into().ok()?);
        if self.renumber(device, &mut bytes) && call.write(call.arguments[1], &bytes).is_ok() {
            return Some(count);
        }
        seek(&folder, SeekFrom::Start(offset)).is_err().then_some(-i64::from(EIO))
    }

    /// Tells whether any of these entries has changed.
    fn renumber(&self, device: u64, mut entries: &mut [u8]) -> bool {
        let mut has_changed = false;
        while let Some(length) = entries.get(offset_of!(dirent64, d_reclen)..).and_then(<[u8]>::first_chunk) {
            let length = u16::from_ne_bytes(*length).into();
            let (entry, others) = entries.split_at_mut(length);
            let inode = entry.first_chunk_mut().expect("an entry begins with its inode");
            if let Some(shown) = self.0.get(&(device, u64::from_ne_bytes(*inode))) {
                (*inode, has_changed) = (shown.to_ne_bytes(), true);
            }
            entries = others;
        }
        has_changed
    }
}

/// A duplicate of a thread's descriptor, unless a container forbids that.
fn descriptor_of(thread: u32, number: RawFd) -> Option<OwnedFd> {
    let process = pidfd_open(Pid::from_raw(sight::process_of(thread)? as i32)?, PidfdFlags::empty()).ok()?;
    pidfd_getfd(process, number, PidfdGetfdFlags::empty()).ok()
}
