//! Locks on files: those of `flock`, and the record locks of a process or of an open file.

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::time::Duration;
use std::{fs, io};

/// How long a job that goes back waits for a lock. File servers take some minutes to give a client up.
pub const PATIENCE: Duration = Duration::from_secs(600);
/// The time between two tries meanwhile.
pub const POLL: Duration = Duration::from_millis(100);

/// One lock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileLock {
    /// The first byte and the last, or none for `flock`.
    pub bytes: Option<[u64; 2]>,
    /// Whether it is a writer's.
    pub is_exclusive: bool,
    /// Whether it belongs to a process, and not to an open file.
    pub is_posix: bool,
}

/// The locks that a process has through a descriptor. One that is closed, or whose process has ended, has none.
/// `None` if it has a lease, which is no lock that could be taken again.
pub fn held(process: impl Display, descriptor: RawFd) -> Option<Vec<FileLock>> {
    let about = fs::read_to_string(format!("/proc/{process}/fdinfo/{descriptor}")).unwrap_or_default();
    about.lines().filter(|line| line.starts_with("lock:")).map(FileLock::parse).collect()
}

/// Whether a file is open by another `open` than this, in any process of this kernel's. With `is_writing`, only one for writing counts,
/// and this must be for reading. The kernel tells by refusing a lease. Nothing, if none can be asked for.
pub fn is_open_elsewhere(file: BorrowedFd, is_writing: bool) -> Option<bool> {
    /// Chooses the signal by which the holder of a lease hears of another's `open`.
    const F_SETSIG: i32 = 10;
    // SAFETY: these take only numbers.
    let set = |command, value: i32| unsafe { fcntl(file, command, value as usize) };
    // That one is ignored by default.
    set(F_SETSIG, libc::SIGURG).ok()?;
    let outcome = set(libc::F_SETLEASE, if is_writing { libc::F_RDLCK } else { libc::F_WRLCK });
    match outcome.and_then(|()| set(libc::F_SETLEASE, libc::F_UNLCK)).and(set(F_SETSIG, 0)) {
        Ok(()) => Some(false),
        Err(Errno::AGAIN) => Some(true),
        Err(_) => None,
    }
}

/// `errno` is the program's in a worker, and is put back.
///
/// # Safety
/// The argument must be what the command takes.
unsafe fn fcntl(file: BorrowedFd, command: i32, argument: usize) -> Result<(), Errno> {
    // SAFETY: the caller's promise.
    unsafe {
        let (errno, before) = (libc::__errno_location(), *libc::__errno_location());
        match libc::syscall(libc::SYS_fcntl, file.as_raw_fd(), command, argument) {
            0 => Ok(()),
            _ => Err(Errno::from_raw_os_error(errno.replace(before))),
        }
    }
}

impl FileLock {
    /// From a line like `lock: 1: POSIX ADVISORY WRITE 4021 08:01:77 10 EOF`.
    fn parse(line: &str) -> Option<Self> {
        let [_, _, kind @ ("FLOCK" | "POSIX" | "OFDLCK"), _, access, .., first, last] =
            Vec::from_iter(line.split_whitespace())[..]
        else {
            return None;
        };
        let bytes = [first.parse().ok()?, if last == "EOF" { u64::MAX } else { last.parse().ok()? }];
        Some(Self {
            bytes: (kind != "FLOCK").then_some(bytes),
            is_exclusive: access == "WRITE",
            is_posix: kind == "POSIX",
        })
    }

    /// Whether it is on all of its file.
    pub fn is_whole(self) -> bool {
        self.bytes.is_none_or(|bytes| bytes == [0, u64::MAX])
    }

    /// Whether it is a writer's, on all that its file may gain.
    pub fn keeps_appenders_out(self) -> bool {
        self.is_exclusive && self.bytes.is_none_or(|[_, last]| last == u64::MAX)
    }

    /// Takes it without waiting. False if another has one that conflicts with it.
    pub fn try_take(self, file: BorrowedFd) -> io::Result<bool> {
        let outcome = match self.bytes {
            None if self.is_exclusive => flock(file, FlockOperation::NonBlockingLockExclusive),
            None => flock(file, FlockOperation::NonBlockingLockShared),
            Some(bytes) => self
                .control(file, if self.is_posix { libc::F_SETLK } else { libc::F_OFD_SETLK }, bytes)
                .map(drop),
        };
        match outcome {
            Err(Errno::AGAIN | Errno::ACCESS) => Ok(false),
            outcome => Ok(outcome.map(|()| true)?),
        }
    }

    /// Takes it, and waits for that.
    pub fn take(self, file: BorrowedFd) -> io::Result<()> {
        let take = || match self.bytes {
            None if self.is_exclusive => flock(file, FlockOperation::LockExclusive),
            None => flock(file, FlockOperation::LockShared),
            Some(bytes) => self
                .control(file, if self.is_posix { libc::F_SETLKW } else { libc::F_OFD_SETLKW }, bytes)
                .map(drop),
        };
        Ok(rustix::io::retry_on_intr(take)?)
    }

    /// Whether another has one that conflicts with it. If not, `file` may have it afterwards.
    pub fn is_refused(self, file: BorrowedFd) -> io::Result<bool> {
        match self.bytes {
            None => Ok(!self.try_take(file)?),
            Some(bytes) => Ok(self.control(file, libc::F_OFD_GETLK, bytes)? != libc::F_UNLCK),
        }
    }

    /// Calls `fcntl`, and gives the type of lock that it answers with.
    fn control(self, file: BorrowedFd, command: i32, [first, last]: [u64; 2]) -> Result<i32, Errno> {
        let mut range = libc::flock {
            l_type: if self.is_exclusive { libc::F_WRLCK } else { libc::F_RDLCK } as _,
            l_whence: libc::SEEK_SET as _,
            l_start: first as i64,
            l_len: if last >= i64::MAX as u64 { 0 } else { (last - first + 1) as i64 },
            l_pid: 0,
        };
        // SAFETY: it uses that one structure.
        unsafe { fcntl(file, command, (&raw mut range).expose_provenance()) }.map(|()| range.l_type.into())
    }
}
