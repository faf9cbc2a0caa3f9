//! The calls of a child's that its warden wants to see, and what each means.

use libc::*;
use lockclock_sys::warden::Name;
use lockclock_sys::watcher::{Call, Rule};
use rustix::io::Errno;
use std::os::fd::RawFd;

/// What a call does with a name.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    /// With these flags.
    Opens(c_int),
    Runs,
    /// It fails if the name is taken.
    Makes,
    Removes,
    /// It moves what is there to the call's next name.
    Moves,
    /// And that loses what it had.
    Receives,
    /// As `stat` does.
    Looks,
}

/// Where a call has a name: the index of its path, and whether a directory's descriptor comes just before that.
type Spot = (usize, bool);
const PLAIN: Spot = (0, false);
const AT: Spot = (1, true);

/// The flags of an `open` are filled in from its arguments.
const NAMES: [(i64, Spot, Use); 34] = [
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
    (SYS_link, (1, false), Use::Makes),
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

/// The calls that move a descriptor on, or give it a number that the filter does not know, each with the index of that argument.
const DESCRIPTORS: [(i64, usize); 25] = [
    (SYS_read, 0),
    (SYS_readv, 0),
    (SYS_preadv2, 0),
    (SYS_write, 0),
    (SYS_writev, 0),
    (SYS_pwrite64, 0),
    (SYS_pwritev2, 0),
    (SYS_lseek, 0),
    (SYS_ftruncate, 0),
    (SYS_sendfile, 0),
    (SYS_sendfile, 1),
    (SYS_splice, 0),
    (SYS_splice, 2),
    (SYS_copy_file_range, 0),
    (SYS_copy_file_range, 2),
    (SYS_recvfrom, 0),
    (SYS_recvmsg, 0),
    (SYS_recvmmsg, 0),
    (SYS_sendto, 0),
    (SYS_sendmsg, 0),
    (SYS_sendmmsg, 0),
    (SYS_dup, 0),
    (SYS_dup2, 0),
    (SYS_dup3, 0),
    (SYS_fcntl, 0),
];

/// After these a child may use files unseen, or find others than its warden does under the same names.
const BLINDING: [i64; 7] = [
    SYS_io_uring_setup,
    SYS_open_by_handle_at,
    SYS_chroot,
    SYS_pivot_root,
    SYS_setns,
    SYS_mount,
    SYS_move_mount,
];

/// The calls that tell what a child does to files, if the job's command was `given` these descriptors.
pub fn rules_for_files(given: &[RawFd]) -> impl Iterator<Item = Rule> {
    let names = NAMES.iter().filter(|it| it.2 != Use::Looks).map(|it| it.0);
    names.chain(BLINDING).map(Rule::Always).chain(rules_for_descriptors(given))
}

/// The calls that use one of these.
pub fn rules_for_descriptors(files: &[RawFd]) -> impl Iterator<Item = Rule> {
    files.iter().flat_map(|&file| DESCRIPTORS.map(|(call, index)| Rule::When(call, index, file as u32)))
}

/// Those that may find something in `/proc`.
pub fn rules_for_looks() -> impl Iterator<Item = Rule> {
    let finds = |it: &&(i64, Spot, Use)| matches!(it.2, Use::Looks | Use::Opens(_) | Use::Runs);
    NAMES.iter().filter(finds).map(|it| Rule::Always(it.0))
}

/// Whether the warden can no longer tell what the caller does to files.
pub fn is_blinding(call: &Call) -> bool {
    call.number.is_none_or(|it| BLINDING.contains(&it))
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
            other => matches!(other, Use::Runs | Use::Looks),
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

/// Whether it leaves the offsets of its [`descriptors`] alone.
pub fn spares_offsets(call: &Call) -> bool {
    let only_asks =
        call.number == Some(SYS_lseek) && (call.arguments[1], call.arguments[2] as c_int) == (0, SEEK_CUR);
    only_asks || [Some(SYS_pwrite64), Some(SYS_ftruncate)].contains(&call.number)
}

/// The descriptors that it uses.
pub fn descriptors(call: &Call) -> impl Iterator<Item = RawFd> {
    let only_asks =
        call.number == Some(SYS_fcntl) && ![F_DUPFD, F_DUPFD_CLOEXEC].contains(&(call.arguments[1] as c_int));
    let uses = DESCRIPTORS.iter().filter(move |it| Some(it.0) == call.number && !only_asks);
    uses.map(|it| call.arguments[it.1] as RawFd)
}
