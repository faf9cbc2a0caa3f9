//! A worker's open files, as a copy of it opens them again. Their contents have been put back by then.

use crate::threads::restart::borrow;
use lockclock_sys::warden::NODES_FILES;
use rustix::fs::{FileType, Mode, OFlags, SeekFrom, Stat, fcntl_getfl, fstat, seek, tell};
use rustix::io::{DupFlags, FdFlags, dup3, fcntl_dupfd_cloexec, fcntl_getfd};
use std::ffi::CString;
use std::mem::ManuallyDrop;
use std::os::fd::{FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::{fs, io};

/// Devices that are the same whenever they are opened.
const STATELESS: [&str; 5] = ["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];

/// The job's three streams, and any pipes and sockets of its launcher's, as the process had them from the start. A copy has its own in their place.
static INHERITED: std::sync::Mutex<Vec<(RawFd, Identity)>> = std::sync::Mutex::new(Vec::new());

type Identity = (u64, u64);

enum Source {
    Inherited(RawFd),
    /// Another of the program's descriptors, with which it has one offset.
    SameAs(RawFd),
    Path {
        path: CString,
        flags: OFlags,
        offset: u64,
        length: Option<i64>,
    },
}

pub struct Descriptors(Vec<(RawFd, FdFlags, Source)>);

fn open_files() -> Vec<(RawFd, Stat)> {
    let numbers = lockclock_sys::descendants::numbered(c"/proc/self/fd");
    numbers.into_iter().filter_map(|number| Some((number, fstat(borrow(number)).ok()?))).collect()
}

fn identity(status: &Stat) -> Identity {
    (status.st_dev, status.st_ino)
}

pub fn note_inherited() {
    let is_stream =
        |status: &Stat| matches!(FileType::from_raw_mode(status.st_mode), FileType::Fifo | FileType::Socket);
    let files = open_files()
        .into_iter()
        .filter(|(number, status)| *number <= libc::STDERR_FILENO || is_stream(status));
    *INHERITED.lock().expect("never poisoned") =
        files.map(|(number, status)| (number, identity(&status))).collect();
}

/// Whether moving one descriptor's offset moves the other's.
fn share_offset(one: RawFd, other: RawFd) -> bool {
    let Some(offset) = tell(borrow(one)).ok().filter(|&offset| tell(borrow(other)) == Ok(offset)) else {
        return false;
    };
    let is_shared =
        seek(borrow(one), SeekFrom::Start(offset + 1)).is_ok() && tell(borrow(other)) == Ok(offset + 1);
    seek(borrow(one), SeekFrom::Start(offset)).is_ok() && is_shared
}

impl Descriptors {
    /// All but the runtime's `own`. An error says what the worker has that cannot be opened again.
    pub fn capture(own: &[RawFd]) -> Result<Self, String> {
        let (files, inherited, mut kept) =
            (open_files(), INHERITED.lock().expect("never poisoned").clone(), Vec::new());
        for (index, &(number, status)) in files.iter().enumerate().filter(|(_, file)| !own.contains(&file.0))
        {
            let path =
                rustix::fs::readlink(format!("/proc/self/fd/{number}"), Vec::new()).unwrap_or_default();
            let (name, kind) = (path.to_string_lossy().into_owned(), FileType::from_raw_mode(status.st_mode));
            let is_twin = |(other, its): &&(RawFd, Stat)| {
                identity(its) == identity(&status) && share_offset(*other, number)
            };
            let is_locked = || {
                fs::read_to_string(format!("/proc/self/fdinfo/{number}")).is_ok_and(|it| it.contains("lock:"))
            };
            let source = match (kind, inherited.iter().find(|it| it.1 == identity(&status))) {
                _ if name.starts_with(NODES_FILES) || name == "anon_inode:[userfaultfd]" => continue,
                (_, Some(&(original, _))) if original == number && number > libc::STDERR_FILENO => continue,
                (_, Some(&(original @ 0..=2, _))) if !STATELESS.contains(&&*name) => {
                    Source::Inherited(original)
                }
                (FileType::RegularFile, _) if status.st_nlink == 0 => return Err(format!("has {name} open")),
                (FileType::RegularFile, _) if is_locked() => return Err(format!("has locked {name}")),
                _ if !matches!(kind, FileType::RegularFile | FileType::Directory)
                    && !STATELESS.contains(&&*name) =>
                {
                    return Err(format!(
                        "has a {} open, as descriptor {number}",
                        name.split(':').next().unwrap_or_default()
                    ));
                }
                _ => files[..index].iter().find(is_twin).map(|twin| Source::SameAs(twin.0)).unwrap_or(
                    Source::Path {
                        path,
                        flags: fcntl_getfl(borrow(number)).unwrap_or(OFlags::RDONLY),
                        offset: tell(borrow(number)).unwrap_or(0),
                        length: (kind == FileType::RegularFile).then_some(status.st_size),
                    },
                ),
            };
            kept.push((number, fcntl_getfd(borrow(number)).unwrap_or(FdFlags::empty()), source));
        }
        Ok(Self(kept))
    }

    /// Opens them all. The runtime's `own` descriptors are moved out of their way.
    pub fn restore(&self, own: &mut [RawFd]) -> io::Result<()> {
        note_inherited();
        let above =
            self.0.iter().map(|it| it.0).max().unwrap_or(0).max(lockclock_sys::descriptor::FIRST_PRIVATE) + 1;
        // SAFETY: these were left for this process, and nothing else owns them.
        let lift = |number| fcntl_dupfd_cloexec(unsafe { OwnedFd::from_raw_fd(number) }, above);
        for number in own {
            *number = lift(*number)?.into_raw_fd();
        }
        let streams = [lift(0)?, lift(1)?, lift(2)?];
        for (number, flags, source) in &self.0 {
            let file = match source {
                Source::Inherited(original) => fcntl_dupfd_cloexec(&streams[*original as usize], above)?,
                Source::SameAs(other) => fcntl_dupfd_cloexec(borrow(*other), above)?,
                Source::Path { path, flags, offset, length } => {
                    let explain = |error| io::Error::other(format!("{}: {error}", path.to_string_lossy()));
                    let reopened = reopen(path, *flags, *offset, *length).map_err(explain);
                    fcntl_dupfd_cloexec(
                        reopened.inspect_err(|_| _ = rustix::stdio::dup2_stderr(&streams[2]))?,
                        above,
                    )?
                }
            };
            let flags = if flags.contains(FdFlags::CLOEXEC) { DupFlags::CLOEXEC } else { DupFlags::empty() };
            // SAFETY: the number is the program's, and it is not closed here.
            dup3(file, &mut ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(*number) }), flags)?;
        }
        Ok(())
    }
}

fn reopen(path: &CString, flags: OFlags, offset: u64, length: Option<i64>) -> io::Result<OwnedFd> {
    let file = rustix::fs::open(path, flags, Mode::empty())?;
    if length.is_some_and(|length| fstat(&file).is_ok_and(|status| status.st_size != length)) {
        return Err(io::Error::other("it is not as long as it was; every machine needs the same file"));
    } else if offset > 0 {
        seek(&file, SeekFrom::Start(offset))?;
    }
    Ok(file)
}
