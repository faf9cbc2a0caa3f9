//! Removing or renaming for a worker. Its warden makes the real call, so that a folder's watcher sees that, and the outcome outlives the worker.
//!
//! Why it is safe. If the warden is lost too, a *receipt* in its [bin](super::stash) tells how far the call has come. That name is made
//! before the call, by a step which fails if going back has [closed](close) it first. So a call with a closed receipt is never made.
//! On a file server, the step that removes a file is to rename it to its receipt, which leaves no moment of doubt.
//!
//! The call's names lead through the bin, which going back removes. So a warden that wakes at the entry of its call finds nothing.

use super::caches;
use rustix::fs::{AtFlags, CWD, RenameFlags, renameat_with, unlinkat};
use rustix::io::Errno;
use std::ffi::OsString;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};

/// What a receipt says.
#[derive(Debug, PartialEq)]
pub enum Receipt {
    /// The call has not been made, and will not be.
    Closed,
    /// It had not been begun when this was looked at.
    Missing,
    Begun,
    Made,
}

/// An `unlinkat`, or a `renameat2`.
pub struct Call {
    pub from: PathBuf,
    pub to: Option<PathBuf>,
    pub flags: u32,
    pub way: Option<OsString>,
    pub receipt: Option<PathBuf>,
    /// Whether the file may be removed by a rename to that.
    pub may_be_binned: bool,
    /// Whether it is to be freed only after the call. That can take long, and the outcome would be in doubt meanwhile.
    pub is_held: bool,
}

/// Whether a call with this outcome may have changed something.
pub fn stands(outcome: Result<(), Errno>) -> bool {
    matches!(outcome, Ok(()) | Err(Errno::IO | Errno::STALE | Errno::TIMEDOUT | Errno::NOTCONN))
}

fn made(receipt: &Path) -> PathBuf {
    receipt.with_extension("made")
}

impl Call {
    /// Nothing, if its receipt cannot be made. Then the call has not been either.
    pub fn make_with_receipt(&self) -> Option<Result<(), Errno>> {
        let receipt = self.receipt.as_ref()?;
        if self.may_be_binned && fs::rename(&self.from, receipt).is_ok() {
            return Some(Ok(()));
        }
        let hold =
            || fs::File::options().read(true).custom_flags(libc::O_PATH | libc::O_NOFOLLOW).open(&self.from);
        let (_held, made) = (self.is_held.then(hold), made(receipt));
        symlink("begun", receipt).ok()?;
        let outcome = self.make(self.way.as_ref());
        let noted = if stands(outcome) { fs::rename(receipt, made) } else { fs::remove_file(receipt) };
        noted.unwrap_or_else(|error| tracing::debug!(?receipt, "only the log will tell: {error}"));
        Some(outcome)
    }

    pub fn make(&self, way: Option<&OsString>) -> Result<(), Errno> {
        let name =
            |path: &Path| OsString::from_iter(way.map(|it| &**it).into_iter().chain([path.as_os_str()]));
        match &self.to {
            Some(to) => {
                renameat_with(CWD, name(&self.from), CWD, name(to), RenameFlags::from_bits_retain(self.flags))
            }
            None => unlinkat(CWD, name(&self.from), AtFlags::from_bits_retain(self.flags)),
        }
    }

    /// Whether it may have failed for its way alone. A bin is removed early if the job cannot go back.
    pub fn has_lost_way(&self, outcome: Result<(), Errno>) -> bool {
        let is_closed = |way: &OsString| !Path::new(way).exists();
        outcome.is_err_and(|error| {
            self.way.as_ref().is_some_and(|it| error == Errno::NAMETOOLONG || is_closed(it))
        })
    }

    /// To be called once the log has the outcome. What this fails to remove goes with the bin.
    pub fn drop_receipt(&self) {
        if let Some(receipt) = &self.receipt
            && let Err(error) = fs::remove_file(made(receipt)).or_else(|_| fs::remove_file(receipt))
        {
            tracing::debug!(?receipt, "it was not removed: {error}");
        }
    }
}

/// Keeps a call from being begun, and tells how far it has come. It fails where the bin is not to be seen.
pub fn close(receipt: &Path) -> io::Result<Receipt> {
    let closing = fs::create_dir(receipt);
    caches::renew([receipt, &made(receipt)]);
    // A receipt is renamed to that, so it is looked at first.
    let found = receipt.symlink_metadata();
    match (found, closing) {
        _ if made(receipt).symlink_metadata().is_ok() => Ok(Receipt::Made),
        (Ok(it), _) if it.is_dir() => Ok(Receipt::Closed),
        (Ok(it), _) => Ok(if it.is_symlink() { Receipt::Begun } else { Receipt::Made }),
        // As on a full disk.
        (Err(error), Err(_))
            if error.kind() == ErrorKind::NotFound && receipt.parent().is_some_and(Path::is_dir) =>
        {
            Ok(Receipt::Missing)
        }
        (Err(error), _) => Err(error),
    }
}

/// Whether a bin has the receipt of a call that is under way.
pub fn has_begun(bin: &Path) -> bool {
    caches::renew([bin]);
    let is_begun =
        |it: fs::DirEntry| it.file_type().is_ok_and(|it| it.is_symlink()) && it.path().extension().is_none();
    fs::read_dir(bin).into_iter().flatten().flatten().any(is_begun)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn removal(folder: &Path, may_be_binned: bool) -> (Call, PathBuf) {
        let (from, receipt) = (folder.join("task"), folder.join("1"));
        fs::write(&from, "").unwrap();
        (
            Call {
                from,
                to: None,
                flags: 0,
                way: None,
                receipt: Some(receipt.clone()),
                may_be_binned,
                is_held: true,
            },
            receipt,
        )
    }

    #[test]
    fn a_call_whose_receipt_has_been_closed_is_never_made() {
        for may_be_binned in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let (call, receipt) = removal(folder.path(), may_be_binned);
            assert_eq!(close(&receipt).unwrap(), Receipt::Closed);
            assert!(call.make_with_receipt().is_none() && call.from.exists());
            assert_eq!(close(&receipt).unwrap(), Receipt::Closed);
        }
    }

    #[test]
    fn a_receipt_tells_the_jobs_removal_from_a_rivals() {
        for (may_be_binned, has_rival) in [(false, false), (false, true), (true, false), (true, true)] {
            let folder = tempfile::tempdir().unwrap();
            let (call, receipt) = removal(folder.path(), may_be_binned);
            if has_rival {
                fs::remove_file(&call.from).unwrap();
            }
            assert_eq!(call.make_with_receipt(), Some(if has_rival { Err(Errno::NOENT) } else { Ok(()) }));
            assert_eq!(close(&receipt).unwrap(), if has_rival { Receipt::Closed } else { Receipt::Made });
            assert!(!has_begun(folder.path()));
        }
    }
}
