//! The calls of a child's that use names, and what each does with them.

use super::{Call, Rule};
use crate::warden::Name;
use libc::*;
use rustix::io::Errno;
use std::os::fd::RawFd;

/// What a call does with a name.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    /// With these flags.
    Opens(c_int),
    /// As `execve` does.
    Runs,
    /// It fails if the name is taken.
    Makes,
    /// It gives what is there a second name, which is the call's next.
    Links,
    /// As `unlink` does.
    Removes,
    /// It moves what is there to the call's next name.
    Moves,
    /// And that loses what it had.
    Receives,
    /// It sets the times.
    Touches,
    /// As `stat` does.
    Looks,
}

/// Where a call has a name: the index of its path, and whether a directory's descriptor comes just before that.
type Spot = (usize, bool);
const PLAIN: Spot = (0, false);
const AT: Spot = (1, true);

/// The flags of an `open` are filled in from its arguments.
const NAMES: [(i64, Spot, Use); 40] = [
    (SYS_open, PLAIN, Use::Opens(0)),
    (SYS_openat, AT, Use::Opens(0)),
    (SYS_openat2, AT, Use::Opens(0)),
    (SYS_creat, PLAIN, Use::Opens(O_WRONLY | O_CREAT | O_TRUNC)),
    (SYS_truncate, PLAIN, Use::Opens(O_WRONLY)),
    (SYS_chdir, PLAIN, Use::Opens(O_DIRECTORY)),
    (SYS_execve, PLAIN, Use::Runs),
    (SYS_execveat, AT, Use::Runs),
    (SYS_mkdir, PLAIN, Use::Makes),
    (SYS_mkdirat, AT, Use::Makes),
    (SYS_mknod, PLAIN, Use::Makes),
    (SYS_mknodat, AT, Use::Makes),
    (SYS_symlink, (1, false), Use::Makes),
    (SYS_symlinkat, (2, true), Use::Makes),
    (SYS_link, PLAIN, Use::Links),
    (SYS_link, (1, false), Use::Makes),
    (SYS_linkat, AT, Use::Links),
    (SYS_linkat, (3, true), Use::Makes),
    (SYS_unlink, PLAIN, Use::Removes),
    (SYS_unlinkat, AT, Use::Removes),
    (SYS_rmdir, PLAIN, Use::Removes),
    (SYS_rename, PLAIN, Use::Moves),
    (SYS_rename, (1, false), Use::Receives),
    (SYS_renameat, AT, Use::Moves),
    (SYS_renameat, (3, true), Use::Receives),
    (SYS_renameat2, AT, Use::Moves),
    (SYS_renameat2, (3, true), Use::Receives),
    (SYS_utime, PLAIN, Use::Touches),
    (SYS_utimes, PLAIN, Use::Touches),
    (SYS_futimesat, AT, Use::Touches),
    (SYS_utimensat, AT, Use::Touches),
    (SYS_readlink, PLAIN, Use::Looks),
    (SYS_readlinkat, AT, Use::Looks),
    (SYS_access, PLAIN, Use::Looks),
    (SYS_faccessat, AT, Use::Looks),
    (SYS_faccessat2, AT, Use::Looks),
    (SYS_statx, AT, Use::Looks),
    (SYS_stat, PLAIN, Use::Looks),
    (SYS_lstat, PLAIN, Use::Looks),
    (SYS_newfstatat, AT, Use::Looks),
];

/// The calls that use a name in a way that `is_wanted`.
pub fn rules_for(is_wanted: impl Fn(Use) -> bool) -> impl Iterator<Item = Rule> {
    NAMES.iter().filter(move |it| is_wanted(it.2)).map(|it| Rule::Always(it.0))
}

/// The names that a call uses.
pub fn names(call: &Call) -> Result<Vec<(Name, Use)>, Errno> {
    let decode = |&(number, (index, is_at), how): &(i64, Spot, Use)| {
        let how = match number {
            libc::SYS_open | libc::SYS_openat => Use::Opens(call.arguments[index + 1] as c_int),
            libc::SYS_openat2 => {
                let mut flags = [0; size_of::<c_int>()];
                call.read(call.arguments[index + 1], &mut flags)?;
                Use::Opens(c_int::from_ne_bytes(flags))
            }
            _ => how,
        };
        let follows = match how {
            Use::Opens(flags) => flags & O_NOFOLLOW == 0 && flags & (O_CREAT | O_EXCL) != O_CREAT | O_EXCL,
            other => matches!(other, Use::Runs | Use::Looks | Use::Links),
        };
        let (directory, path) =
            (if is_at { call.arguments[index - 1] as RawFd } else { AT_FDCWD }, call.path(index)?);
        if how == Use::Runs && path.is_empty() {
            // As `fexecve` does it.
            let path = format!("/proc/{}/fd/{directory}", call.thread).into();
            return Ok((Name { directory: AT_FDCWD, path, follows }, how));
        }
        Ok((Name { directory, path, follows }, how))
    };
    NAMES.iter().filter(|it| Some(it.0) == call.number).map(decode).collect()
}
