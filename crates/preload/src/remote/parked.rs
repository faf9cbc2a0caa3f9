//! Closing any descriptor of a file drops all the record locks that its process has on that. So the runtime's own descriptors
//! of a file that may be locked here are *parked*: used again, and closed only when the program closes that file.
//!
//! A mapping's descriptor is a duplicate of the program's, and so keeps its `flock`. Such a one is parked only while a record lock is held.

use super::identity::Identity;
use super::identity::status;
use crate::base::context::{Flag, ProcessWide, is_deputy};
use crate::base::system_call::borrow;
use lockclock::runtime;
use lockclock_sys::descendants::numbered;
use lockclock_sys::descriptor::FIRST_PRIVATE;
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::fcntl_dupfd_cloexec;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::RwLock;

/// The files that may be locked, each with its parked descriptors.
static FILES: ProcessWide<Vec<(Identity, Vec<OwnedFd>)>> = ProcessWide::new(Vec::new());
/// False only if there is none.
static MAY_HAVE_ANY: Flag = Flag::new();
/// False only if no parked descriptor keeps a lock of its own.
static MAY_KEEP_LOCKS: Flag = Flag::new();
/// Shared by the deputies that are taking record locks.
static LOCKING: RwLock<()> = RwLock::new(());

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
            Some((_, parked)) => {
                MAY_KEEP_LOCKS.set(MAY_KEEP_LOCKS.get() || keeps_lock(&descriptor));
                parked.push(descriptor)
            }
            None => drop(descriptor),
        }
    });
    free_kept_locks();
}

/// Whether closing a descriptor of the runtime's could give up a lock of any kind.
pub fn would_drop_locks(descriptor: &OwnedFd) -> bool {
    Identity::of(descriptor.as_fd()).is_ok_and(may_be_locked) || keeps_lock(descriptor)
}

/// Whether closing it would give up a `flock` or the like, and no record lock.
pub fn keeps_only_own_lock(descriptor: &OwnedFd) -> bool {
    !Identity::of(descriptor.as_fd()).is_ok_and(may_be_locked) && keeps_lock(descriptor)
}

fn may_be_locked(file: Identity) -> bool {
    FILES.with(|files| files.iter().any(|(other, _)| *other == file))
}

pub fn may_keep_locks() -> bool {
    MAY_KEEP_LOCKS.get()
}

/// For a deputy: makes a call that may take a record lock.
pub fn locking<R>(call: impl FnOnce() -> R) -> R {
    let _locking = LOCKING.read().expect("never poisoned");
    call()
}

/// Closes the parked descriptors that keep locks of their own, where that drops no record lock. Only the program's thread can
/// know that it is not just taking one.
pub fn free_kept_locks() {
    if !MAY_KEEP_LOCKS.get() || is_deputy() {
        return;
    }
    FILES.with(|files| {
        let Ok(_alone) = LOCKING.try_write() else { return };
        for (file, parked) in files.iter_mut() {
            parked.retain(|descriptor| !keeps_lock(descriptor) || may_have_record_lock(file.inode));
        }
        MAY_KEEP_LOCKS.set(files.iter().flat_map(|(_, parked)| parked).any(keeps_lock));
    });
}

/// Whether a lock of one of these kinds is held through a descriptor, if the kernel will say.
fn has_lock(descriptor: RawFd, kinds: &'static [&str]) -> Option<bool> {
    runtime::on_private_stack(move || {
        let facts = std::fs::read_to_string(format!("/proc/self/fdinfo/{descriptor}")).ok()?;
        Some(kinds.iter().any(|kind| facts.contains(kind)))
    })
}

/// Whether a `flock` or the like is held through it.
fn keeps_lock(descriptor: &impl AsRawFd) -> bool {
    has_lock(descriptor.as_raw_fd(), &["FLOCK", "OFDLCK"]) == Some(true)
}

fn may_have_record_lock(inode: u64) -> bool {
    let open = runtime::on_private_stack(|| numbered(c"/proc/self/fd"));
    let is_its = |&number: &RawFd| status(borrow(number)).is_ok_and(|it| it.st_ino == inode);
    open.is_empty() || open.into_iter().filter(is_its).any(|it| has_lock(it, &["POSIX"]) != Some(false))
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

/// A descriptor for `pread` of a file that may be locked here, if one is open already. To open another would park it at the
/// lowest free number. The program may close that or put a file there, and would so drop its locks.
pub fn take_readable(file: Identity) -> Option<OwnedFd> {
    if !may_have_any() || !may_be_locked(file) {
        return None;
    }
    let will_do = |it: BorrowedFd| {
        status(it).is_ok_and(|it| it.st_ino == file.inode)
            && fcntl_getfl(it).is_ok_and(|it| !it.intersects(OFlags::WRONLY | OFlags::PATH | OFlags::DIRECT))
            && Identity::of(it) == Ok(file)
    };
    let parked = FILES.with(|files| {
        let (_, parked) = files.iter_mut().find(|(other, _)| *other == file)?;
        let index = parked.iter().position(|it| will_do(it.as_fd()))?;
        Some(parked.swap_remove(index))
    });
    parked.or_else(|| {
        let open = runtime::on_private_stack(|| numbered(c"/proc/self/fd"));
        let copy =
            fcntl_dupfd_cloexec(open.into_iter().map(borrow).find(|&it| will_do(it))?, FIRST_PRIVATE).ok()?;
        // A deputy may have closed it meanwhile.
        if will_do(copy.as_fd()) { Some(copy) } else { (close(copy), None).1 }
    })
}
