//! Closing any descriptor of a file drops all the record locks that its process has on that. So the runtime's own descriptors
//! of a file that may be locked here are *parked*: used again, and closed only when the program closes that file.

use super::identity::Identity;
use crate::base::context::{Flag, ProcessWide};
use rustix::fs::{OFlags, fcntl_getfl};
use std::os::fd::{AsFd, OwnedFd};

/// The files that may be locked, each with its parked descriptors.
static FILES: ProcessWide<Vec<(Identity, Vec<OwnedFd>)>> = ProcessWide::new(Vec::new());
/// False only if there is none.
static MAY_HAVE_ANY: Flag = Flag::new();

pub fn may_have_any() -> bool {
    MAY_HAVE_ANY.get()
}

/// To be called before this process locks a file.
pub fn note_locked(file: Identity) {
    MAY_HAVE_ANY.set(true);
    FILES.with(|files| {
        if files.iter().all(|(other, _)| *other != file) {
            files.push((file, Vec::new()));
        }
    });
}

/// To be called when the program closes it.
pub fn note_closed(file: Identity) {
    FILES.with(|files| {
        files.retain(|(other, _)| *other != file);
        MAY_HAVE_ANY.set(!files.is_empty());
    });
}

/// Closes a descriptor of the runtime's, or parks it.
pub fn close(descriptor: OwnedFd) {
    FILES.with(|files| {
        let drops_locks =
            !files.is_empty() && fcntl_getfl(&descriptor).is_ok_and(|it| !it.contains(OFlags::PATH));
        let identity = drops_locks.then(|| Identity::of(descriptor.as_fd()).ok()).flatten();
        match files.iter_mut().find(|(file, _)| Some(*file) == identity) {
            Some((_, parked)) => parked.push(descriptor),
            None => drop(descriptor),
        }
    });
}

/// A parked descriptor of this file, with this access.
pub fn take(file: Identity, access: OFlags) -> Option<OwnedFd> {
    FILES.with(|files| {
        let (_, parked) = files.iter_mut().find(|(other, _)| *other == file)?;
        let index =
            parked.iter().position(|it| fcntl_getfl(it).is_ok_and(|it| it & OFlags::RWMODE == access))?;
        Some(parked.swap_remove(index))
    })
}
