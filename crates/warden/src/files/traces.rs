//! Whether the job's children may have written to a disk that has failed. Linux does not say whose pages it has lost.
//!
//! Why it is safe. A write sets its file's time of change, and a new name that of its directory. So a disk is none of the
//! job's if all of it can be searched, and nothing that this user may write has changed since the first child began.

use rustix::fs::Access;
use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

/// The workers stand still during a search.
const SEARCH_PATIENCE: Duration = Duration::from_secs(10);
/// A file's time comes from a coarser clock, and FAT keeps only even seconds.
const TIME_MARGIN: Duration = Duration::from_secs(2);

/// Whether anything on the file system at `top` may have been written since then. It fails if it cannot tell.
/// It does not enter other `mounts`.
pub fn has_traces(top: &Path, since: SystemTime, mounts: &BTreeSet<PathBuf>) -> io::Result<bool> {
    let (start, since) = (Instant::now(), since - TIME_MARGIN);
    let is_trace = |path: &Path, status: &Metadata| {
        let changed = Duration::new(status.ctime() as u64, status.ctime_nsec() as u32);
        let is_own = status.uid() == rustix::process::geteuid().as_raw();
        SystemTime::UNIX_EPOCH + changed >= since
            && (is_own || !status.is_symlink() && rustix::fs::access(path, Access::WRITE_OK).is_ok())
    };
    let mut folders = vec![top.to_owned()];
    while let Some(folder) = folders.pop() {
        let entries = match fs::read_dir(&folder) {
            Err(error) if is_closed_or_gone(&error) => continue,
            entries => entries?,
        };
        for entry in entries {
            let path = entry?.path();
            if start.elapsed() > SEARCH_PATIENCE {
                return Err(ErrorKind::TimedOut.into());
            } else if mounts.contains(&path) {
                continue;
            }
            let status = match fs::symlink_metadata(&path) {
                Err(error) if is_closed_or_gone(&error) => continue,
                status => status?,
            };
            if is_trace(&path, &status) {
                return Ok(true);
            }
            folders.extend(status.is_dir().then_some(path));
        }
    }
    Ok(false)
}

fn is_closed_or_gone(error: &io::Error) -> bool {
    [ErrorKind::PermissionDenied, ErrorKind::NotFound].contains(&error.kind())
}
