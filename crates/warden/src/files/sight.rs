//! Changes that a worker can make and its warden cannot see, and so could not put back.
//!
//! The recorder finds a worker's files through `/proc`, by their absolute names. It takes a name that it cannot look at for
//! one on which the worker's call will fail too, which is not always so.

use lockclock_sys::warden::{Change, Name};
use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A process that is dying, or a file that is being renamed, is out of sight for a moment. So it is looked for again.
const LOOKS: usize = 50;
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);

/// Why this change cannot be recorded, in words that follow "the program".
pub fn obstacle(pid: u32, change: &Change) -> Option<&'static str> {
    (1..LOOKS).try_fold(obstacle_now(pid, change)?, |_, _| {
        std::thread::sleep(BETWEEN_LOOKS);
        obstacle_now(pid, change)
    })
}

fn obstacle_now(pid: u32, change: &Change) -> Option<&'static str> {
    let is_hidden = match change {
        Change::Look(_) | Change::Read(_) | Change::Follow(_) | Change::Lock(..) => return None,
        Change::Spawn | Change::Mapping(..) | Change::Pointing(_) | Change::Irreversible(_) => return None,
        Change::InheritedOffset(..) => false,
        Change::Bytes(file, _) | Change::Append(file, _) => is_nameless(pid, *file),
        Change::Creation(name) | Change::Directory(name) | Change::Mode(name) | Change::Removal(name) => {
            is_out_of_reach(pid, name)
        }
        Change::Move(from, to) | Change::Link(from, to) => {
            is_out_of_reach(pid, from) || is_out_of_reach(pid, to)
        }
    };
    if is_hidden {
        Some("changed a file that cannot be reached by its full name")
    } else {
        is_closed(pid).then_some("changed a file while its process could not be looked into")
    }
}

/// Whether it lives, but has called `prctl(PR_SET_DUMPABLE, 0)` or has lost its first thread.
fn is_closed(pid: u32) -> bool {
    fs::read_link(format!("/proc/{pid}/root")).is_err() && lives(pid)
}

pub fn lives(pid: u32) -> bool {
    fs::read_dir(format!("/proc/{pid}/task")).is_ok_and(|all| all.flatten().any(|it| has_memory(&it.path())))
}

/// The process that a thread belongs to.
pub fn process_of(thread: u32) -> Option<u32> {
    let status = fs::read(format!("/proc/{thread}/status")).ok()?;
    String::from_utf8_lossy(&status).lines().find_map(|it| it.strip_prefix("Tgid:"))?.trim().parse().ok()
}

/// Takes a thread's folder in `/proc`.
pub fn has_memory(thread: &Path) -> bool {
    fs::read(thread.join("statm")).is_ok_and(|it| !it.starts_with(b"0 "))
}

/// Whether an open file has a name, but the one by which it was opened does not lead to it.
fn is_nameless(pid: u32, file: RawFd) -> bool {
    let link = format!("/proc/{pid}/fd/{file}");
    let Ok(open) = fs::metadata(&link) else { return false };
    let leads_to_it = |path: PathBuf| {
        path.starts_with("/proc")
            || fs::symlink_metadata(path).is_ok_and(|it| (it.dev(), it.ino()) == (open.dev(), open.ino()))
    };
    open.is_file() && open.nlink() > 0 && !fs::read_link(&link).is_ok_and(leads_to_it)
}

/// Whether a name works from where the worker starts, but its absolute form is too long or passes a closed directory.
fn is_out_of_reach(pid: u32, name: &Name) -> bool {
    let is_barred = |look: io::Result<fs::Metadata>| {
        look.is_err_and(|it| matches!(it.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidFilename))
    };
    let path = as_seen_by(pid, name);
    let Some((parent, last)) = path.parent().zip(path.file_name()) else { return false };
    is_barred(parent.canonicalize().and_then(|parent| fs::symlink_metadata(parent.join(last))))
        && !is_barred(fs::symlink_metadata(&path))
}

/// A path that starts where the process's name does.
pub fn as_seen_by(pid: u32, name: &Name) -> PathBuf {
    let start = if name.directory < 0 {
        format!("/proc/{pid}/cwd")
    } else {
        format!("/proc/{pid}/fd/{}", name.directory)
    };
    Path::new(&start).join(&name.path)
}

/// The numbers of a process's descriptors. One that cannot be looked into has none.
pub fn descriptors_of(pid: u32) -> impl Iterator<Item = RawFd> {
    let links = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    links.filter_map(|link| link.file_name().to_str()?.parse().ok())
}

/// Those by which it has this file open.
pub fn descriptors_on(pid: u32, file: &fs::Metadata) -> impl Iterator<Item = RawFd> {
    descriptors_of(pid).filter(move |number| {
        let (link, wanted) = (format!("/proc/{pid}/fd/{number}"), (file.dev(), file.ino()));
        cached_identity(&link).is_none_or(|it| it == wanted)
            && fs::metadata(&link).is_ok_and(|it| (it.dev(), it.ino()) == wanted)
    })
}

/// A file's device and inode. It asks no server, since that of another file system may never answer.
fn cached_identity(path: &str) -> Option<(u64, u64)> {
    let found = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    Some((makedev(found.stx_dev_major, found.stx_dev_minor), found.stx_ino))
}

/// Whether it has mapped the file of this name.
pub fn maps(pid: u32, path: &Path) -> bool {
    let line_end = [b" ", path.as_os_str().as_encoded_bytes(), b"\n"].concat();
    fs::read(format!("/proc/{pid}/maps")).is_ok_and(|all| memchr::memmem::find(&all, &line_end).is_some())
}

/// The flags with which a process has a file open.
pub fn flags_of(pid: u32, file: RawFd) -> Option<i32> {
    offset_and_flags(pid, file).map(|it| it.1)
}

pub fn offset_and_flags(pid: u32, file: RawFd) -> Option<(u64, i32)> {
    let about = fs::read_to_string(format!("/proc/{pid}/fdinfo/{file}")).ok()?;
    let field = |name| about.lines().find_map(|it| it.strip_prefix(name)).map(str::trim);
    Some((field("pos:")?.parse().ok()?, i32::from_str_radix(field("flags:")?, 8).ok()?))
}

/// The number of the call in which a thread sleeps, or -1 if it sleeps in none. And the ticks that it has spent outside the kernel.
pub fn whereabouts(thread: u32) -> (Option<i64>, Option<u64>) {
    const TICKS_AFTER_NAME: usize = 11;
    let read = |name| fs::read(format!("/proc/{thread}/task/{thread}/{name}")).unwrap_or_default();
    let (call, status) = (read("syscall"), read("stat"));
    let (call, status) = (String::from_utf8_lossy(&call), String::from_utf8_lossy(&status));
    let ticks = status.rsplit(')').next().and_then(|it| it.split_whitespace().nth(TICKS_AFTER_NAME));
    (call.split(' ').next().and_then(|it| it.parse().ok()), ticks.and_then(|it| it.parse().ok()))
}

/// The device and the inode of what a process has open under this number.
pub fn identity_of(pid: u32, file: RawFd) -> Option<(u64, u64)> {
    rustix::fs::stat(format!("/proc/{pid}/fd/{file}")).ok().map(|it| (it.st_dev, it.st_ino))
}

/// Whether two processes' descriptors each have an offset of their own. If the kernel will not say, they count as one.
pub fn is_apart(one: (u32, RawFd), other: (u32, RawFd)) -> bool {
    const KCMP_FILE: usize = 0;
    // SAFETY: it takes no pointer.
    unsafe { libc::syscall(libc::SYS_kcmp, one.0, other.0, KCMP_FILE, one.1 as usize, other.1 as usize) > 0 }
}
