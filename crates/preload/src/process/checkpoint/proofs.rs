//! Telling that a file which a copy has opened again is the one that its original had open.

use super::file_locks::Locks;
use crate::base::system_call::borrow;
use crate::remote::identity::Identity;
use lockclock_sys::file_locks::FileLock;
use lockclock_sys::warden::is_installed;
use rustc_hash::FxBuildHasher;
use rustix::fs::{Dir, FileType, Mode, OFlags, SeekFrom, Stat, fcntl_getfl, fstat, seek, tell};
use std::ffi::{CStr, OsStr, OsString};
use std::hash::BuildHasher;
use std::io;
use std::os::fd::{BorrowedFd, RawFd};
use std::os::unix::ffi::OsStrExt;

/// What must be as it was, for the program to go on with a file that has been opened again.
pub enum Proof {
    Nothing,
    Length(i64),
    /// That of a file whose last bytes the program has appended, and whose end it has locked. It may be half way through a record.
    LockedEnd(i64),
    /// Of a file that is open only for reading, or locked: its length, and either its [`times`] or a [`sample`]. A copy may have
    /// any time.
    Input {
        length: i64,
        times: [(i64, u64); 2],
        sample: u64,
    },
    /// A mapping knows its file by this, and keeps a descriptor of it. A copy of this length will do if it has been put back, or if the
    /// job resumes and it has this second of modification.
    Identity(Identity, (i64, i64)),
    /// A hash of the names that a directory has yet to give. Those that were put back may have other places.
    Entries(u64),
}

/// Which other files may stand for those that a process had mapped.
pub struct KnownCopies {
    /// The job resumes, so the user may have copied any.
    pub is_resumed: bool,
    /// No worker has run since the checkpoint, so nothing is read or written again, and none had a file's lock there.
    pub is_lossless: bool,
    /// Those that going back has made anew, each with its old inode and its new.
    pub put_back: Vec<(OsString, [u64; 2])>,
}

impl KnownCopies {
    fn has(&self, path: &CStr, inode: u64) -> bool {
        self.put_back.iter().any(|(name, [_, new])| name.as_bytes() == path.to_bytes() && *new == inode)
    }
}

impl Proof {
    /// For one of the program's descriptors.
    pub fn of(number: RawFd, status: &Stat, path: &CStr, locks: &Locks) -> Self {
        match (FileType::from_raw_mode(status.st_mode), tell(borrow(number))) {
            (FileType::RegularFile, _) if is_input(number, path, locks) => {
                Self::of_input(borrow(number), status)
            }
            (FileType::RegularFile, Ok(offset @ 1..))
                if offset == status.st_size as u64 && locks.has(FileLock::keeps_appenders_out) =>
            {
                Self::LockedEnd(status.st_size)
            }
            (FileType::RegularFile, _) => Self::Length(status.st_size),
            (FileType::Directory, Ok(offset @ 1..)) => {
                entries_from(path, offset).map_or(Self::Nothing, Self::Entries)
            }
            _ => Self::Nothing,
        }
    }

    /// For the one that a mapping keeps.
    pub fn of_mapped(file: BorrowedFd, status: &Stat) -> Self {
        let proof = |identity| Self::Identity(identity, (status.st_size, status.st_mtime));
        Identity::of(file).map_or(Self::Length(status.st_size), proof)
    }

    fn of_input(file: BorrowedFd, status: &Stat) -> Self {
        Self::Input {
            length: status.st_size,
            times: times(status),
            sample: sample(file, status.st_size as u64),
        }
    }

    /// Takes in what has been written to the file since.
    pub fn refresh(&mut self, file: BorrowedFd) {
        let Ok(now) = fstat(file) else { return };
        match self {
            Self::Length(length) | Self::LockedEnd(length) => *length = now.st_size,
            Self::Input { length, times: old, .. } if (*length, *old) != (now.st_size, times(&now)) => {
                *self = Self::of_input(file, &now);
            }
            _ => {}
        }
    }

    /// Fails unless the program can go on with this file, at this offset. Others were free to change one that it had open and `unlocked`.
    pub fn check(
        &self,
        file: BorrowedFd,
        path: &CStr,
        offset: u64,
        unlocked: Option<Identity>,
        known: &KnownCopies,
    ) -> io::Result<()> {
        let (refusal, now) = (|why| Err(io::Error::other(why)), fstat(file)?);
        let is_same_unlocked = unlocked.is_some_and(|it| Identity::of(file) == Ok(it));
        match *self {
            _ if is_same_unlocked && known.is_lossless => {}
            // The warden has judged whether it may have grown.
            Self::Input { length, sample: then, .. }
                if is_same_unlocked && now.st_size > length && sample(file, length as u64) == then => {}
            Self::LockedEnd(length) if now.st_size != length => {
                return refusal(
                    "it was locked, and is not as long as it was; another program may have had that lock since",
                );
            }
            // Other programs may append to a log too.
            Self::Length(length) if fcntl_getfl(file)?.contains(OFlags::APPEND) && now.st_size >= length => {}
            Self::Length(length) | Self::Input { length, .. } if now.st_size != length => {
                return refusal("it is not as long as it was; every machine needs the same file");
            }
            Self::Input { length, times: old, sample: then }
                if times(&now) != old && sample(file, length as u64) != then =>
            {
                return refusal("it was being read or was locked, and has been changed or replaced since");
            }
            Self::Identity(_, likeness) if known.is_resumed && (now.st_size, now.st_mtime) == likeness => {}
            Self::Identity(_, (length, _)) if known.has(path, now.st_ino) && now.st_size == length => {}
            Self::Identity(identity, _) if Identity::of(file)? != identity => {
                return refusal(
                    "it is mapped, and is not the same file: it has been removed or replaced since, is on each machine's own disk, \
                 or has been copied without its time",
                );
            }
            Self::Entries(hash) if entries_from(path, offset)? != hash => {
                return refusal("it was being read, and its entries are not in the order that they had");
            }
            _ => {}
        }
        Ok(())
    }
}

/// Whether the program relies on what a file holds. Others may add to a log as soon as it is unlocked.
fn is_input(number: RawFd, path: &CStr, locks: &Locks) -> bool {
    let relies = |flags: OFlags| {
        flags & OFlags::RWMODE == OFlags::RDONLY
            || locks.has(FileLock::is_whole) && !flags.contains(OFlags::APPEND)
    };
    fcntl_getfl(borrow(number)).is_ok_and(relies)
        && !is_installed(OsStr::from_bytes(path.to_bytes()).as_ref())
}

/// Another file may have been given the first of these, but not the second.
fn times(status: &Stat) -> [(i64, u64); 2] {
    [(status.st_mtime, status.st_mtime_nsec), (status.st_ctime, status.st_ctime_nsec)]
}

/// A hash of a file's first `length` bytes, or of pieces from all over those if they are many. What cannot be read is left out.
fn sample(file: BorrowedFd, length: u64) -> u64 {
    const PIECES: u64 = 64;
    const PIECE_BYTES: u64 = 4096;
    // With `O_DIRECT`, whether a piece can be read must not depend on where the buffer happens to lie.
    let mut room = vec![0; 2 * PIECE_BYTES as usize];
    let start = room.as_ptr().align_offset(PIECE_BYTES as usize);
    let (piece, last) = (&mut room[start..][..PIECE_BYTES as usize], length.saturating_sub(PIECE_BYTES));
    let offsets = (0..last).step_by((last / PIECES).max(PIECE_BYTES) as usize).chain([last]);
    offsets.fold(0, |hash, offset| {
        let count = rustix::io::pread(file, &mut piece[..], offset).unwrap_or(0);
        // A short file may have grown within its only piece.
        FxBuildHasher.hash_one((hash, &piece[..count.min(length as usize)]))
    })
}

fn entries_from(path: &CStr, offset: u64) -> rustix::io::Result<u64> {
    let directory = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    seek(&directory, SeekFrom::Start(offset))?;
    Dir::new(directory)?.try_fold(0, |hash, entry| Ok(FxBuildHasher.hash_one((hash, entry?.file_name()))))
}
