//! The directories that the job has worked in. Its checkpoint and its log know them by name, so no other may have taken that.

use super::own::Own;
use lockclock_protocol::restart::{Peer, Record, UndoLog};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::LazyLock;

/// The name that this warden's working directory had at first.
pub static FIRST_DIRECTORY: LazyLock<Option<PathBuf>> = LazyLock::new(|| std::env::current_dir().ok());

/// Fails if another program has put a new directory in the place of one, as for the next job.
pub fn check_workplaces(log: &UndoLog, me: Peer, founder: Peer) -> Result<(), String> {
    let own = Own::of(log);
    // A job that has been resumed may have been restored from a backup, so earlier inodes say nothing.
    for record in log.records_under(founder.boot) {
        let Record::Workplace(path, inode, seen) = record else { continue };
        let (path, Ok(now)) = (PathBuf::from(path), fs::metadata(path)) else { continue };
        // Inodes are not compared between machines. But a warden still stands in the directory where the job began.
        let then = match fs::metadata(".") {
            _ if seen.disks == me.disks => *inode,
            Ok(first) if FIRST_DIRECTORY.as_ref() == Some(&path) => first.ino(),
            _ => continue,
        };
        if now.ino() != then && !own.has_name(&path) && !path.ancestors().any(|it| own.has_logged(it)) {
            return Err(format!(
                "{} is no longer the directory that the program has worked in; the files are left as they are",
                path.display()
            ));
        }
    }
    Ok(())
}
