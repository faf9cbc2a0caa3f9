//! Whether another program uses a file that the job has made. If going back removed that, the other would write to a file without a
//! name, or hold a lock that keeps nobody out.
//!
//! A file that the job has made without `O_EXCL` stays, empty, as if the other had come first. For any other the job stops.
//!
//! On a machine's own disk the kernel knows who has a file open, and tells by refusing a lease. A file server knows only of locks.
//! There a writer on another machine gets an error once the file is gone.

use super::locks::{is_refused, lost_with_machines};
use super::names::is_local;
use super::sight::{descriptors_on, flags_of};
use lockclock_protocol::restart::{Lock, UndoLog};
use lockclock_sys::file_locks::is_open_elsewhere;
use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::os::fd::{AsFd, RawFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

pub struct Users<'a> {
    /// The inodes on which a lost machine may have left a lock.
    stale: BTreeSet<u64>,
    /// Whether a process is the job's, as on a machine that shares this kernel and is frozen.
    is_own: &'a dyn Fn(u32) -> bool,
}

fn is_open(path: &Path, is_writing: bool) -> Option<bool> {
    let file =
        File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW).open(path).ok()?;
    is_open_elsewhere(file.as_fd(), is_writing)
}

impl<'a> Users<'a> {
    pub fn new(log: &UndoLog, is_own: &'a dyn Fn(u32) -> bool) -> Self {
        Self { stale: lost_with_machines(log).into_iter().map(|it| it.inode).collect(), is_own }
    }

    /// Whether another program has this file locked, or open for writing. If it `may_be_awaited`, any who has it open counts.
    pub fn has_other(&self, path: &Path, now: &Metadata, may_be_awaited: bool) -> bool {
        let is_locked = || {
            let lock = |bytes| Lock {
                holder: (0, 0),
                path: path.into(),
                inode: now.ino(),
                bytes,
                is_exclusive: true,
            };
            [None, Some([0, u64::MAX])].into_iter().any(|bytes| is_refused(&lock(bytes), true))
        };
        let is_used = match is_local(path).then(|| is_open(path, false)).flatten() {
            Some(false) => false,
            Some(true) => may_be_awaited || is_open(path, true) == Some(true) || is_locked(),
            None if !self.stale.contains(&now.ino()) && is_locked() => true,
            None => return may_be_awaited && self.has_only_own(now) == Some(false),
        };
        is_used && self.has_only_own(now) != Some(true)
    }

    /// Whether any process of this kernel's may have it open for writing.
    pub fn may_have_writer(&self, path: &Path) -> bool {
        !is_local(path) || is_open(path, true) != Some(false)
    }

    /// Whether the job's command has been given it, or another program can be seen to have it open for writing.
    pub fn is_kept_open(&self, file: &Metadata) -> bool {
        let writes =
            |pid, number| flags_of(pid, number).is_some_and(|it| it & libc::O_ACCMODE != libc::O_RDONLY);
        openings(file)
            .any(|(pid, number)| pid == std::process::id() || writes(pid, number) && !(self.is_own)(pid))
    }

    /// If some processes can be seen to have it open, whether all those are the job's.
    fn has_only_own(&self, file: &Metadata) -> Option<bool> {
        openings(file).map(|(pid, _)| (self.is_own)(pid)).min()
    }
}

/// The processes that can be seen to have a file open, each with its descriptor.
fn openings(file: &Metadata) -> impl Iterator<Item = (u32, RawFd)> {
    let all = fs::read_dir("/proc").into_iter().flatten().flatten();
    let all = all.filter_map(|it| it.file_name().to_str()?.parse().ok());
    all.flat_map(|pid| descriptors_on(pid, file).map(move |number| (pid, number)))
}
