//! A temporary file that has no name. Nothing could put it back, so a checkpoint has all but its holes, in its worker's memory.

use crate::restart::ask_control;
use lockclock_sys::file_locks::is_open_elsewhere;
use lockclock_sys::file_systems::Kind;
use lockclock_sys::warden::{FromWorker, ToWorker};
use rustix::fs::{
    MemfdFlags, Mode, OFlags, SeekFrom, Stat, fchmod, fcntl_getfl, fcntl_setfl, fstat, ftruncate,
    memfd_create, seek, tell,
};
use rustix::io::{Errno, pread, pwrite};
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

/// A larger one puts the checkpoint off, unless the warden allows it.
const MAX_BYTES: u64 = 256 << 20;
/// How the last names begin of files that no other worker can have opened, and so would share: those of `O_TMPFILE`, and
/// those that `tmpfile` and Fortran's scratch units remove as they make them.
const UNSHARED: [&str; 3] = ["#", "tmpf", "gfortrantmp"];

pub struct Removed {
    directory: String,
    length: u64,
    /// Each with its offset. Holes lie between them.
    parts: Vec<(u64, Vec<u8>)>,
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
        if status.st_nlink > 0 || !UNSHARED.iter().any(|it| last.starts_with(it)) {
            return None;
        }
        // A program may give its own file such a name. The kernel counts no `open` of one that it has made without any.
        let had_name = !last.starts_with('#') && !directory.starts_with("/memfd:");
        if had_name && is_local(file) && is_open_elsewhere(file, false) == Some(true) {
            return None;
        }
        let extents = extents_of(file, status.st_size as u64)?;
        let bytes = extents.iter().map(|it| it.end - it.start).sum();
        if bytes > MAX_BYTES && !matches!(ask_control(&FromWorker::AskRoom(bytes)), ToWorker::Room(true)) {
            return None;
        }
        // One that never had a name is open for writing, unless it has been made anew for an input.
        Self::read(file, directory, &status, extents)
            .map(|it| Self { is_input: it.is_input && !had_name, ..it })
    }

    /// The same for one that the job has inherited.
    pub fn capture_inherited(file: BorrowedFd, name: &str) -> Option<Self> {
        let status = fstat(file).ok().filter(|it| it.st_size as u64 <= MAX_BYTES)?;
        Self::read(file, name.rsplit_once('/')?.0, &status, std::iter::once(0..status.st_size as u64))
    }

    fn read(
        file: BorrowedFd,
        directory: &str,
        status: &Stat,
        extents: impl IntoIterator<Item = Range<u64>>,
    ) -> Option<Self> {
        let parts =
            extents.into_iter().map(|it| Some((it.start, read_extent(file, it)?))).collect::<Option<_>>()?;
        let (flags, mode) = (fcntl_getfl(file).ok()?, Mode::from_raw_mode(status.st_mode));
        let (offset, is_input) = (tell(file).ok()?, flags & OFlags::RWMODE == OFlags::RDONLY);
        Some(Self {
            directory: format!("{directory}/"),
            length: status.st_size as u64,
            parts,
            flags,
            mode,
            offset,
            is_input,
        })
    }

    /// Whether it is an input, and this file has other bytes.
    pub fn is_input_unlike(&self, file: BorrowedFd) -> bool {
        let has = |(offset, bytes): &(u64, Vec<u8>)| {
            read_extent(file, *offset..offset + bytes.len() as u64).is_some_and(|it| it == *bytes)
        };
        self.is_input
            && !(fstat(file).is_ok_and(|it| it.st_size as u64 == self.length) && self.parts.iter().all(has))
    }

    pub fn restore(&self) -> io::Result<OwnedFd> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        // Its name must say, at the next checkpoint too, that it is not shared.
        let mut file = rustix::fs::open(&self.directory, flags, self.mode)
            .or_else(|_| memfd_create("/tmpfile", MemfdFlags::CLOEXEC))?;
        ftruncate(&file, self.length)?;
        for (offset, bytes) in &self.parts {
            let mut written = 0;
            while written < bytes.len() {
                written += pwrite(&file, &bytes[written..], offset + written as u64)?;
            }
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

/// The parts of a file of this length that may have data. A short one counts whole, as an input must. The search moves its offset, so no
/// other process may share that.
fn extents_of(file: BorrowedFd, length: u64) -> Option<Vec<Range<u64>>> {
    if length <= MAX_BYTES {
        return Some(std::iter::once(0..length).collect());
    }
    let (offset, mut extents) = (tell(file).ok()?, Vec::<Range<u64>>::new());
    let outcome = loop {
        let start = seek(file, SeekFrom::Data(extents.last().map_or(0, |it| it.end)));
        match start.and_then(|start| Ok(start..seek(file, SeekFrom::Hole(start))?)) {
            Ok(extent) => extents.push(extent),
            Err(Errno::NXIO) => break extents,
            Err(_) => break std::iter::once(0..length).collect(),
        }
    };
    seek(file, SeekFrom::Start(offset)).expect("it has had that offset");
    Some(outcome)
}

fn read_extent(file: BorrowedFd, extent: Range<u64>) -> Option<Vec<u8>> {
    let (mut bytes, mut filled) = (vec![0; (extent.end - extent.start) as usize], 0);
    while filled < bytes.len() {
        filled += pread(file, &mut bytes[filled..], extent.start + filled as u64)
            .ok()
            .filter(|&count| count > 0)?;
    }
    Some(bytes)
}

/// NFS refuses a lease to anyone who has no delegation.
fn is_local(file: BorrowedFd) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|it| Kind::of(it.f_type) == Kind::Local)
}
