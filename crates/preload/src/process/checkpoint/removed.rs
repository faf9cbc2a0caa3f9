//! A temporary file that has no name. Nothing could put it back, so a checkpoint has all of it, in its worker's memory.

use crate::restart::ask_control;
use lockclock_sys::file_locks::is_open_elsewhere;
use lockclock_sys::file_systems::Kind;
use lockclock_sys::warden::{FromWorker, ToWorker};
use rustix::fs::{
    MemfdFlags, Mode, OFlags, SeekFrom, Stat, fchmod, fcntl_getfl, fcntl_setfl, fstat, memfd_create, seek,
    tell,
};
use rustix::io::{pread, pwrite};
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

/// A larger one puts the checkpoint off, unless the warden allows it.
const MAX_BYTES: usize = 256 << 20;
/// How the last names begin of files that no other worker can have opened, and so would share: those of `O_TMPFILE`, and
/// those that `tmpfile` and Fortran's scratch units remove as they make them.
const UNSHARED: [&str; 3] = ["#", "tmpf", "gfortrantmp"];

pub struct Removed {
    directory: String,
    contents: Vec<u8>,
    flags: OFlags,
    mode: Mode,
    offset: u64,
    /// Whether a command had given it to the job, only to be read.
    is_input: bool,
}

impl Removed {
    /// Nothing, unless it can be kept. The kernel gives it this `name`.
    pub fn capture(file: BorrowedFd, name: &str) -> Option<Self> {
        let ((directory, last), status) = (name.rsplit_once('/')?, fstat(file).ok()?);
        let length = usize::try_from(status.st_size).ok()?;
        if status.st_nlink > 0 || !UNSHARED.iter().any(|it| last.starts_with(it)) {
            return None;
        }
        // A program may give its own file such a name. The kernel counts no `open` of one that it has made without any.
        let had_name = !last.starts_with('#') && !directory.starts_with("/memfd:");
        if had_name && is_local(file) && is_open_elsewhere(file, false) == Some(true) {
            return None;
        }
        if length > MAX_BYTES
            && !matches!(ask_control(&FromWorker::AskRoom(length as u64)), ToWorker::Room(true))
        {
            return None;
        }
        // One that never had a name is open for writing, unless it has been made anew for an input.
        Self::read(file, directory, &status).map(|it| Self { is_input: it.is_input && !had_name, ..it })
    }

    /// The same for one that the job has inherited.
    pub fn capture_inherited(file: BorrowedFd, name: &str) -> Option<Self> {
        let status = fstat(file).ok().filter(|it| it.st_size as usize <= MAX_BYTES)?;
        Self::read(file, name.rsplit_once('/')?.0, &status)
    }

    fn read(file: BorrowedFd, directory: &str, status: &Stat) -> Option<Self> {
        let length = status.st_size as usize;
        let (mut contents, mut filled) = (vec![0; length], 0);
        while filled < length {
            filled += pread(file, &mut contents[filled..], filled as u64).ok().filter(|&count| count > 0)?;
        }
        let (flags, mode) = (fcntl_getfl(file).ok()?, Mode::from_raw_mode(status.st_mode));
        let (offset, is_input) = (tell(file).ok()?, flags & OFlags::RWMODE == OFlags::RDONLY);
        Some(Self { directory: format!("{directory}/"), contents, flags, mode, offset, is_input })
    }

    /// Whether it is an input, and this file has other bytes.
    pub fn is_input_unlike(&self, file: BorrowedFd) -> bool {
        let status = fstat(file).ok().filter(|it| it.st_size as usize == self.contents.len());
        self.is_input
            && status.and_then(|it| Self::read(file, "", &it)).is_none_or(|it| it.contents != self.contents)
    }

    pub fn restore(&self) -> io::Result<OwnedFd> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        // Its name must say, at the next checkpoint too, that it is not shared.
        let mut file = rustix::fs::open(&self.directory, flags, self.mode)
            .or_else(|_| memfd_create("/tmpfile", MemfdFlags::CLOEXEC))?;
        let mut written = 0;
        while written < self.contents.len() {
            written += pwrite(&file, &self.contents[written..], written as u64)?;
        }
        if self.is_input {
            fchmod(&file, self.mode | Mode::RUSR)?;
            file = rustix::fs::open(
                format!("/proc/self/fd/{}", file.as_raw_fd()),
                OFlags::RDONLY | OFlags::CLOEXEC,
                Mode::empty(),
            )?;
        }
        fcntl_setfl(&file, self.flags & OFlags::APPEND)?;
        seek(&file, SeekFrom::Start(self.offset))?;
        Ok(file)
    }
}

/// NFS refuses a lease to anyone who has no delegation.
fn is_local(file: BorrowedFd) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|it| Kind::of(it.f_type) == Kind::Local)
}
