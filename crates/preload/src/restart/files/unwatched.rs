//! The files that the job has made since its checkpoint. Going back removes them, so the warden need not hear of each write.
//!
//! Why it is safe. All are forgotten at each attempt at a checkpoint, and whenever this process opens, removes or renames a
//! file. So no descriptor comes to name an older file with the same inode.

use super::line::Verdict;
use crate::base::system_call::borrow;
use lockclock_sys::warden::Change;
use std::os::fd::RawFd;
use std::sync::{Mutex, MutexGuard};

/// Of more files that are written by turns, some are asked about again.
const SLOTS: usize = 16;

/// A descriptor, with its file's device and inode.
type Open = (RawFd, u64, u64);

static FILES: Mutex<[Option<Open>; SLOTS]> = Mutex::new([None; SLOTS]);

fn files() -> MutexGuard<'static, [Option<Open>; SLOTS]> {
    FILES.lock().expect("never poisoned")
}

fn identify(file: RawFd) -> Option<Open> {
    rustix::fs::fstat(borrow(file)).ok().map(|it| (file, it.st_dev, it.st_ino))
}

pub(super) fn add(file: RawFd) {
    files()[file as usize % SLOTS] = identify(file);
}

pub(super) fn forget_all() {
    files().fill(None);
}

/// Has a change announced, unless it is a write to such a file.
pub(super) fn unless_known(change: Change, announce: impl FnOnce(Change) -> Verdict) -> Verdict {
    let Change::Bytes(file, _) = change else {
        forget_all();
        return announce(change);
    };
    if identify(file).is_some_and(|open| files()[file as usize % SLOTS] == Some(open)) {
        return Verdict::IsUnwatched;
    }
    let verdict = announce(change);
    if let Verdict::IsUnwatched = verdict {
        add(file);
    }
    verdict
}
