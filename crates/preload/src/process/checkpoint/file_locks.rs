//! A worker's locks on its open files, which a copy of it takes again before any worker goes on.
//!
//! The wardens have waited for them to be free before the files were put back, but another program may have come since.

use crate::base::system_call::borrow;
use lockclock::runtime::Deadline;
use lockclock_sys::file_locks::{self, FileLock, PATIENCE, POLL};
use lockclock_sys::warden::since_boot;
use std::io;
use std::os::fd::RawFd;

/// Those that are held through one descriptor.
pub struct Locks(Vec<FileLock>);

impl Locks {
    /// Nothing, if it has a lease.
    pub fn capture(descriptor: RawFd) -> Option<Self> {
        file_locks::held("self", descriptor).map(Self)
    }

    pub fn has(&self, is_meant: impl Fn(FileLock) -> bool) -> bool {
        self.0.iter().copied().any(is_meant)
    }

    /// No descriptor of the file may be closed after this, since that drops the process's record locks.
    ///
    /// An open file that the job's command `was_given` is one for all workers and the shell, and so are its locks. If a copy has
    /// had to open it for itself, one of those others has them.
    pub fn take_again(&self, descriptor: RawFd, was_given: bool) -> io::Result<()> {
        let start = since_boot();
        for lock in &self.0 {
            while !lock.try_take(borrow(descriptor))? && (lock.is_posix || !was_given) {
                if since_boot() - start > PATIENCE {
                    return Err(io::Error::other(
                        "it was locked, and another program has had that lock since",
                    ));
                }
                Deadline::after(POLL).sleep();
            }
        }
        Ok(())
    }
}
