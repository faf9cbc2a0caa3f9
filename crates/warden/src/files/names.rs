//! From a worker's name for a file to the one that the log has.

use super::links::MAX_LINKS;
use super::sight;
use lockclock_protocol::restart::Place;
use lockclock_sys::file_systems::Kind;
use lockclock_sys::warden::{Name, is_systems};
use std::fs;
use std::path::{Path, PathBuf};

/// Where a name is, which need not exist, for a machine with these disks.
pub fn place_of(path: &Path, disks: u64) -> Place {
    Place { disks: (!kind_of(path).is_shared()).then_some(disks), path: path.into() }
}

/// Whether it is on a kind of file system that only this kernel uses.
pub fn is_local(path: &Path) -> bool {
    kind_of(path) == Kind::Local
}

/// As [`Kind::is_posix`].
pub fn is_posix(path: &Path) -> bool {
    kind_of(path).is_posix()
}

/// As [`Kind::takes_late_writes`].
pub fn takes_late_writes(path: &Path) -> bool {
    kind_of(path).takes_late_writes()
}

/// Whether it is on a kind that other machines may use while this one keeps writes in its cache: a shared one, or FUSE.
pub fn keeps_writes(path: &Path) -> bool {
    let kind = kind_of(path);
    kind.is_shared() || kind == Kind::Fuse
}

/// The kind of the file system that it is on.
fn kind_of(path: &Path) -> Kind {
    path.ancestors()
        .find_map(|it| rustix::fs::statfs(it).ok())
        .map_or(Kind::Unknown, |it| Kind::of(it.f_type))
}

/// The absolute form of a process's name, with its links still in it, unless it is the system's.
pub fn unresolved(pid: u32, name: &Name) -> Option<PathBuf> {
    let mut path = PathBuf::from(&name.path);
    if path.is_relative() {
        // A directory that has been removed leads to no file by a name that could be used again.
        path = sight::as_seen_by(pid, &Name { path: ".".into(), ..*name }).canonicalize().ok()?.join(path);
    }
    (!is_systems(&path)).then(|| PathBuf::from_iter(path.components()))
}

/// The one absolute form of a process's name for something, which need not exist.
pub fn resolve(pid: u32, name: &Name) -> Option<PathBuf> {
    let mut path = sight::as_seen_by(pid, name);
    for (own, its) in [("/proc/self", ""), ("/proc/thread-self", ""), ("/dev/fd", "fd")] {
        if let Ok(rest) = path.strip_prefix(own) {
            path = Path::new(&format!("/proc/{pid}")).join(its).join(rest);
        }
    }
    for _ in 0..MAX_LINKS {
        if path.ends_with("..") {
            return path.canonicalize().ok();
        }
        // With the dot, a file in the place of a directory fails as a missing one does.
        let mut parent = path.parent()?.join(".").canonicalize().ok()?;
        // By `/proc/self` the process means itself, and not its warden.
        if parent.starts_with(format!("/proc/{}", std::process::id())) {
            parent = parent.ends_with("fd").then(|| format!("/proc/{pid}/fd").into())?;
        }
        path = parent.join(path.file_name()?);
        match fs::read_link(&path) {
            Ok(target) if name.follows => path = parent.join(target),
            _ => return Some(path),
        }
    }
    None
}
