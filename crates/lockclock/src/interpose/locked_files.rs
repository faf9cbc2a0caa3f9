//! The files that this process has ever locked, by whichever descriptor. It takes no lock, since a handler may close a file.
//!
//! None is removed: a lock of `flock`'s lasts until the last duplicate is closed, and duplicates are not counted.

use libc::c_int;
use rustix::fs::{AtFlags, FileType, Statx, StatxFlags, statx};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Once so many have been locked, every regular file counts as one of them.
const MAX_FILES: usize = 4096;
const FREE: u64 = 0;

/// Their [keys](key_of), and then the free places.
static KEYS: [AtomicU64; MAX_FILES] = [const { AtomicU64::new(FREE) }; _];

pub(super) fn insert(descriptor: c_int) {
    let Some(key) = status_of(descriptor).as_ref().map(key_of) else { return };
    for place in &KEYS {
        if place.compare_exchange(FREE, key, Relaxed, Relaxed).err().is_none_or(|found| found == key) {
            return;
        }
    }
}

pub(super) fn is_empty() -> bool {
    KEYS[0].load(Relaxed) == FREE
}

pub(super) fn may_contain(descriptor: c_int) -> bool {
    let Some(status) = status_of(descriptor) else { return false };
    let (key, is_full) = (key_of(&status), KEYS[MAX_FILES - 1].load(Relaxed) != FREE);
    is_full && FileType::from_raw_mode(status.stx_mode.into()).is_file()
        || KEYS.iter().map(|place| place.load(Relaxed)).take_while(|&it| it != FREE).any(|it| it == key)
}

/// Nothing if the descriptor is not open, which the program's own call will report. No file server is asked.
fn status_of(descriptor: c_int) -> Option<Statx> {
    // SAFETY: asking about one that is not open only fails.
    let file = (descriptor >= 0).then(|| unsafe { BorrowedFd::borrow_raw(descriptor) })?;
    statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO | StatxFlags::BTIME).ok()
}

/// The time of birth tells a file from a deleted one whose inode it has been given. A collision only adds a publication.
fn key_of(status: &Statx) -> u64 {
    let inode = (status.stx_dev_major, status.stx_dev_minor, status.stx_ino);
    let birth = (status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
    BuildHasherDefault::<DefaultHasher>::new().hash_one((inode, birth)).max(FREE + 1)
}
