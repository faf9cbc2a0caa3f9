//! Telling whether a lost worker has made an `unlink` or an `rmdir`, though that was the real call, which a folder's watcher sees.
//!
//! The call goes by way of a *turnstile*: a new symbolic link in a bin, whose time of access is zero. The kernel sets that time in the very
//! call that follows the link. The worker makes the call only if the name is still there, and sets the time back at once if it fails.

use super::names::is_local;
use rustix::fs::{AtFlags, CWD, Timestamps, utimensat};
use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;
use std::sync::LazyLock;

/// The empty directory in a bin to which they lead, so that a program which follows links finds nothing there.
const TARGET: &str = "void";

/// Tells the running kernel from others. A time of access need not outlast a power cut.
pub static KERNEL: LazyLock<u32> =
    LazyLock::new(|| crc32fast::hash(&fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()));

/// Fits out a new bin, and tells whether they work there. They do not with `noatime`, and no file server hears of them.
pub fn work_in(bin: &Path) -> bool {
    let trial = bin.join("0");
    is_local(bin)
        && fs::create_dir(bin.join(TARGET)).and_then(|()| make(&trial)).is_ok()
        && is_unused(&trial)
        && trial.exists()
        && !is_unused(&trial)
}

pub fn make(path: &Path) -> io::Result<()> {
    symlink(TARGET, path)?;
    let never = Timestamps { last_access: Default::default(), last_modification: Default::default() };
    Ok(utimensat(CWD, path, &never, AtFlags::SYMLINK_NOFOLLOW)?)
}

/// Whether it is there, and no call that went that way has succeeded.
pub fn is_unused(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_symlink() && it.atime() == 0)
}
