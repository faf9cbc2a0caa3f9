//! The job's input and output outlast the program's descriptors of them. So where they are files, `main` keeps descriptors of its
//! own, by which each checkpoint has their state.

use crate::base::context::MAIN;
use lockclock_sys::descriptor::out_of_the_way;
use lockclock_sys::spool::is_spool;
use rustix::fs::{FileType, fstat};
use rustix::stdio::{stdin, stdout};
use std::io;
use std::os::fd::{BorrowedFd, IntoRawFd, RawFd};
use std::sync::OnceLock;

static INPUT: OnceLock<RawFd> = OnceLock::new();
static OUTPUT: OnceLock<RawFd> = OnceLock::new();

/// To be called before the program runs.
pub fn keep() -> io::Result<()> {
    let keep = |file: BorrowedFd| file.try_clone_to_owned().map(|it| out_of_the_way(it).into_raw_fd());
    if lockclock::runtime::welcome().worker != MAIN {
        return Ok(());
    }
    if fstat(stdin()).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file()) {
        INPUT.set(keep(stdin())?).expect("a process starts once");
    }
    if is_spool(stdout()) {
        OUTPUT.set(keep(stdout())?).expect("a process starts once");
    }
    Ok(())
}

/// A descriptor that has the offset of the job's spool, and not one that the program has opened by name.
pub fn output() -> RawFd {
    OUTPUT.get().copied().unwrap_or(libc::STDOUT_FILENO)
}

/// The descriptor that is kept of the input.
pub fn input() -> Option<RawFd> {
    INPUT.get().copied()
}
