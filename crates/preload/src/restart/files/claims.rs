//! A file that is made with `O_EXCL`, or a directory, may be a claim for which another job is racing. If this machine is lost
//! around that call, going back must know whose it is. So it is made with the sticky bit, and has that until the log says that it
//! is this job's. A removal or a rename may be a claim too, so the warden makes those itself.

use crate::base::context::Flag;
use crate::base::system_call::{SystemCall, borrow};
use crate::restart::effects;
use libc::*;
use lockclock::runtime;
use lockclock_sys::warden::{CLAIM_MARK, Change, Name};
use rustix::fs::{AtFlags, CWD, Mode, chmodat, fchmod, fstat, statat};
use rustix::io::Errno;
use std::os::fd::RawFd;

/// Whether a file server has dropped the mark.
static IS_IN_VAIN: Flag = Flag::new();

/// The flags with which the warden may make this removal or rename. It has rights that a confined process has given up, and knows a
/// name only by where that leads.
pub(super) fn flags_for_warden(call: SystemCall, change: &Change) -> Option<u32> {
    let is_plain = |name: &Name| {
        let last = name.path.as_encoded_bytes().rsplit(|&it| it == b'/').find(|it| !it.is_empty());
        (name.directory == AT_FDCWD || name.directory >= 0)
            && name.path.len() < PATH_MAX as usize
            && last.is_some_and(|it| it != b"." && it != b"..")
    };
    let are_plain = match change {
        Change::Removal(name) => is_plain(name),
        Change::Move(from, to) => is_plain(from) && is_plain(to),
        _ => false,
    };
    Some(match call.number {
        _ if !are_plain || effects::is_confined() => return None,
        SYS_rmdir => AT_REMOVEDIR as u32,
        SYS_unlinkat => call.arguments[2] as u32,
        SYS_renameat2 => call.arguments[4] as u32,
        _ => 0,
    })
}

/// The same call with the mark in its mode, if it is one that makes such a thing.
pub(super) fn marked(call: SystemCall, change: &Change) -> Option<SystemCall> {
    let index = match (call.number, change) {
        (SYS_mkdir, Change::Directory(_)) => 1,
        (SYS_mkdirat, Change::Directory(_)) | (SYS_open, Change::Creation(Name { follows: false, .. })) => 2,
        (SYS_openat, Change::Creation(Name { follows: false, .. })) => 3,
        _ => return None,
    };
    let (mode, mark) = (call.arguments[index], CLAIM_MARK as usize);
    // SAFETY: a mode is only a number.
    (mode & mark == 0 && !IS_IN_VAIN.get()).then(|| unsafe { call.with(index, mode | mark) })
}

/// Takes the mark off what that call has made. Another thread may have removed a directory by now.
pub(super) fn unmark(call: SystemCall, result: usize) {
    let without_mark = |mode: u32| {
        IS_IN_VAIN.set(mode & CLAIM_MARK == 0);
        Mode::from_raw_mode(mode & !CLAIM_MARK)
    };
    let by_name = |directory, index| {
        let name = call.text(index).expect("the kernel has taken it");
        let mode = statat(directory, name, AtFlags::empty())?.st_mode;
        chmodat(directory, name, without_mark(mode), AtFlags::empty())
    };
    let (first, file) = (call.arguments[0] as RawFd, borrow(result as RawFd));
    let outcome = match call.number {
        SYS_mkdir => by_name(CWD, 0),
        SYS_mkdirat => by_name(if first < 0 { CWD } else { borrow(first) }, 1),
        _ => fstat(file).and_then(|status| fchmod(file, without_mark(status.st_mode))),
    };
    if let Err(error) = outcome
        && error != Errno::NOENT
        && !IS_IN_VAIN.replace(true)
    {
        runtime::warn(format_args!("a new file or directory has kept the sticky bit ({error})"));
    }
}
