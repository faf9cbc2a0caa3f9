//! What a system call would change or read, in the terms in which the warden hears of it.

use crate::base::context::is_deputy;
use crate::base::spans::{Span, TO_END};
use crate::base::system_call::{SystemCall, borrow};
use crate::base::system_calls::Deed;
use crate::restart::{effects, inherited, untouched};
use libc::*;
use lockclock_sys::warden::{self, Change, Name};
use rustix::fs::{Access, AtFlags, FileType, OFlags, accessat, fcntl_getfl, fstat, statat, tell};
use rustix::io::Errno;
use std::ffi::OsStr;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

/// The descriptors whose offsets or streams a call moves on.
pub(super) fn moved_by(call: SystemCall) -> impl Iterator<Item = RawFd> {
    let sought = (call.deed() == Deed::Seek).then_some(call.arguments[0] as RawFd);
    [call.outlet(), call.inlet(), sought].into_iter().flatten()
}

/// What a call does to a file, pipe or socket that the job's command was given besides its three streams.
pub(super) fn use_of_extras(call: SystemCall) -> impl Iterator<Item = Change> {
    moved_by(call).filter_map(|file| {
        Some(match inherited::kind_of_extra(file)? {
            FileType::RegularFile if untouched::has_all_of(file) => return None,
            FileType::RegularFile => Change::InheritedOffset(file),
            _ => Change::Irreversible("used a pipe or socket that it inherited".into()),
        })
    })
}

/// A call that finds nothing changes nothing, and another program may be about to put a file there.
pub(super) fn exists(name: &Name) -> bool {
    let directory = if name.directory < 0 { rustix::fs::CWD } else { borrow(name.directory) };
    statat(directory, &name.path, AtFlags::empty()).err() != Some(Errno::NOENT)
}

/// The change that writing these bytes makes, if the descriptor is that of a file. A checkpoint has all of one without a name.
/// The `flags` are those of `pwritev2`.
pub(super) fn bytes(Span { descriptor: file, offset, length }: Span, flags: c_int) -> Option<Change> {
    let status = fstat(borrow(file)).ok()?;
    if FileType::from_raw_mode(status.st_mode) != FileType::RegularFile {
        return None;
    } else if status.st_nlink == 0 {
        let is_inherited = inherited::kind_of_extra(file).is_some();
        return is_inherited
            .then(|| Change::Irreversible("changed an inherited file that has no name".into()));
    }
    let appends = fcntl_getfl(borrow(file)).ok()?.contains(OFlags::APPEND) || flags & RWF_APPEND != 0;
    if appends && flags & RWF_NOAPPEND == 0 && ![0, TO_END].contains(&length) {
        let end = status.st_size as u64;
        return Some(Change::Append(file, end..end.saturating_add(length)));
    }
    let start = offset.or_else(|| tell(borrow(file)).ok())?;
    Some(Change::Bytes(file, start..start.saturating_add(length)))
}

/// The name that a call has at this index.
fn name_in(call: SystemCall, directory: usize, path: usize, follows: bool) -> Option<Name> {
    let mut path = PathBuf::from(OsStr::from_bytes(call.text(path)?.to_bytes()));
    // A deputy may be in its caller's directory, and the warden looks in the process's. One that is gone has no file to change.
    if is_deputy() && directory as RawFd == AT_FDCWD && path.is_relative() {
        path = std::env::current_dir().ok()?.join(path);
    }
    Some(Name { directory: directory as RawFd, path: path.into(), follows })
}

/// Whether it is a rename that must not replace what is there. To record that would have another program's file put back.
pub(super) fn is_refused_rename(call: SystemCall) -> bool {
    let is_there = |index: usize| {
        let directory = call.arguments[index - 1] as RawFd;
        let directory = if directory < 0 { rustix::fs::CWD } else { borrow(directory) };
        call.text(index).is_some_and(|path| statat(directory, path, AtFlags::SYMLINK_NOFOLLOW).is_ok())
    };
    call.number == SYS_renameat2
        && call.arguments[4] as c_uint == RENAME_NOREPLACE
        && is_there(1)
        && is_there(3)
}

/// The file that a call opens in order to read it, or else the name whose links it uses, unless that is the system's.
pub(super) fn reading(call: SystemCall) -> Option<Change> {
    let a = call.arguments[0];
    let link = |directory, path| {
        name_in(call, directory, path, true).filter(|it| !warden::is_systems(it.path.as_ref()) && is_link(it))
    };
    let (directory, path, flags) = match call.number {
        SYS_open | SYS_creat => (AT_FDCWD as usize, 0, call.open_flags()?),
        _ if call.deed() == Deed::Open => (a, 1, call.open_flags()?),
        SYS_chdir => (AT_FDCWD as usize, 0, O_DIRECTORY),
        SYS_readlink => return link(AT_FDCWD as usize, 0).map(Change::Follow),
        SYS_readlinkat => return link(a, 1).map(Change::Follow),
        _ => return None,
    };
    let is_read = flags & O_ACCMODE != O_WRONLY && flags & (O_TRUNC | O_EXCL | O_PATH | O_DIRECTORY) == 0;
    // These are announced as changes.
    if !is_read && flags & (O_CREAT | O_TRUNC) != 0 {
        return None;
    }
    let name = name_in(call, directory, path, true)
        .filter(|it| !warden::is_systems(it.path.as_ref()) && exists(it))?;
    Some(if is_read { Change::Read(name) } else { Change::Follow(name) })
}

/// What the symbolic link says that a call makes.
pub(super) fn pointing(call: SystemCall) -> Option<Change> {
    let text = matches!(call.number, SYS_symlink | SYS_symlinkat).then(|| call.text(0))??;
    Some(Change::Pointing(OsStr::from_bytes(text.to_bytes()).into()))
}

fn is_link(Name { directory, path, .. }: &Name) -> bool {
    let directory = if *directory < 0 { rustix::fs::CWD } else { borrow(*directory) };
    statat(directory, path, AtFlags::SYMLINK_NOFOLLOW)
        .is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_symlink())
}

/// The error of a call that would remove or rename what is not there. It must then not be made, since another program may put a file
/// there first, of which the log would have nothing. Nor may the log take `remove`'s vain `unlink` of a directory for its `rmdir`.
pub(super) fn takes_nothing(call: SystemCall) -> Option<Errno> {
    let name = match call.number {
        SYS_unlink | SYS_rmdir | SYS_rename => name_in(call, AT_FDCWD as usize, 0, false),
        SYS_unlinkat | SYS_renameat | SYS_renameat2 => name_in(call, call.arguments[0], 1, false),
        _ => None,
    };
    let Name { directory, path, .. } = name?;
    let directory = if directory < 0 { rustix::fs::CWD } else { borrow(directory) };
    let is_unlink =
        call.number == SYS_unlink || call.number == SYS_unlinkat && call.arguments[2] as c_int == 0;
    match statat(directory, &path, AtFlags::SYMLINK_NOFOLLOW) {
        // With a slash at its end, the name may be a link's.
        Ok(it)
            if is_unlink
                && FileType::from_raw_mode(it.st_mode).is_dir()
                && !path.as_bytes().ends_with(b"/") =>
        {
            let above = PathBuf::from(path).join("..");
            accessat(directory, above, Access::WRITE_OK, AtFlags::empty()).ok().map(|()| Errno::ISDIR)
        }
        Err(Errno::NOENT) => Some(error_on_the_way(call).unwrap_or(Errno::NOENT)),
        _ => None,
    }
}

/// A rename finds the directories of both its names before it looks for its file.
fn error_on_the_way(call: SystemCall) -> Option<Errno> {
    let Change::Move(from, to) = change_of(call)? else { return None };
    [from, to].into_iter().find_map(|Name { directory, path, .. }| {
        let directory = if directory < 0 { rustix::fs::CWD } else { borrow(directory) };
        statat(directory, PathBuf::from(path).parent()?.join("."), AtFlags::empty()).err()
    })
}

pub(super) fn change_of(call: SystemCall) -> Option<Change> {
    if let Some(span) = call.target() {
        return bytes(span, if call.number == SYS_pwritev2 { call.arguments[5] as c_int } else { 0 });
    }
    let [a, b, c, d, e, _] = call.arguments;
    let name = |directory, path, follows| name_in(call, directory, path, follows);
    let open = |name: Option<Name>, flags: c_int| {
        let name = name?;
        effects::opening(&name, flags).or(match flags {
            // This never touches what is there, whatever else it asks for.
            _ if flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL => {
                Some(Change::Creation(Name { follows: false, ..name }))
            }
            _ if flags & O_TRUNC != 0 => {
                (flags & O_CREAT != 0 || exists(&name)).then_some(Change::Removal(name))
            }
            _ if flags & O_CREAT != 0 => Some(Change::Creation(name)),
            _ => None,
        })
    };
    let (here, own_link) = (AT_FDCWD as usize, || format!("/proc/self/fd/{}", a as RawFd).into());
    match call.number {
        SYS_fchmod => Some(Change::Mode(Name { directory: AT_FDCWD, path: own_link(), follows: true })),
        SYS_open | SYS_creat => open(name(here, 0, true), call.open_flags()?),
        _ if call.deed() == Deed::Open => open(name(a, 1, true), call.open_flags()?),
        SYS_truncate => name(here, 0, true).filter(exists).map(Change::Removal),
        SYS_unlink | SYS_rmdir => name(here, 0, false).map(Change::Removal),
        SYS_unlinkat => name(a, 1, false).map(Change::Removal),
        SYS_rename => Some(Change::Move(name(here, 0, false)?, name(here, 1, false)?)),
        SYS_renameat | SYS_renameat2 if call.number == SYS_renameat || e as c_uint & RENAME_EXCHANGE == 0 => {
            Some(Change::Move(name(a, 1, false)?, name(c, 3, false)?))
        }
        SYS_link => Some(Change::Link(name(here, 0, false)?, name(here, 1, false)?)),
        SYS_linkat => {
            Some(Change::Link(name(a, 1, e as c_int & AT_SYMLINK_FOLLOW != 0)?, name(c, 3, false)?))
        }
        SYS_mkdir => name(here, 0, false).map(Change::Directory),
        SYS_mkdirat => name(a, 1, false).map(Change::Directory),
        SYS_mknod => name(here, 0, false).map(Change::Creation),
        SYS_mknodat => name(a, 1, false).map(Change::Creation),
        SYS_utimensat | SYS_futimesat if b == 0 => {
            Some(Change::Mode(Name { directory: AT_FDCWD, path: own_link(), follows: true }))
        }
        SYS_utimensat => name(a, 1, d as c_int & AT_SYMLINK_NOFOLLOW == 0).map(Change::Mode),
        SYS_futimesat => name(a, 1, true).map(Change::Mode),
        SYS_chmod | SYS_utime | SYS_utimes => name(here, 0, true).map(Change::Mode),
        SYS_fchmodat2 if d as c_int & AT_EMPTY_PATH != 0 && call.text(1)?.is_empty() => {
            Some(Change::Mode(Name { directory: AT_FDCWD, path: own_link(), follows: true }))
        }
        SYS_fchmodat | SYS_fchmodat2 => name(a, 1, true).map(Change::Mode),
        SYS_symlink => name(here, 1, false).map(Change::Creation),
        SYS_symlinkat => name(b, 2, false).map(Change::Creation),
        SYS_renameat2 => Some(Change::Irreversible("exchanged two names".into())),
        _ => effects::change_of(call),
    }
}
