//! A file that is made with `O_EXCL`, or a directory, may be a claim for which another job is racing. If this machine is lost
//! around that call, going back must know whose it is. So it is made with the sticky bit, and has that until the log says that it
//! is this job's. A removal may be a claim too, so a bin of the warden's has the link that it went through for as long, or else the file.

use crate::base::context::Flag;
use crate::base::system_call::{SystemCall, borrow};
use libc::*;
use lockclock::runtime;
use lockclock_sys::warden::{CLAIM_MARK, Change, Name};
use rustix::fs::{AtFlags, CWD, Mode, chmodat, fchmod, fstat, statat};
use rustix::io::Errno;
use std::os::fd::RawFd;

/// Whether a file server has dropped the mark.
static IS_IN_VAIN: Flag = Flag::new();

/// Whether the bin has been out of reach, as beyond a project's quota.
static HAS_NO_BIN: Flag = Flag::new();

pub(super) fn can_bin(call: SystemCall) -> bool {
    !HAS_NO_BIN.get() && [SYS_unlink, SYS_unlinkat, SYS_rmdir].contains(&call.number)
}

/// Renames what such a call would remove to this name, which ends with a zero.
pub(super) fn bin(call: SystemCall, name: &[u8]) -> Result<usize, Errno> {
    let ([first, second, flags, ..], here) = (call.arguments, AT_FDCWD as usize);
    if call.number == SYS_rmdir || call.number == SYS_unlinkat && flags as c_int != 0 {
        return Err(Errno::NOTDIR);
    }
    let [directory, path] = if call.number == SYS_unlink { [here, first] } else { [first, second] };
    // SAFETY: both are strings.
    let rename =
        unsafe { SystemCall::new(SYS_renameat, [directory, path, here, name.as_ptr().expose_provenance()]) };
    rename.make_raw().inspect_err(|&error| HAS_NO_BIN.set(error == Errno::XDEV))
}

/// Has a link say again that no call has gone through it.
pub(super) fn reset_turnstile(name: &[u8]) {
    let never = [timespec { tv_sec: 0, tv_nsec: 0 }; 2];
    let [name, never] = [name.as_ptr().expose_provenance(), never.as_ptr().expose_provenance()];
    // SAFETY: they are a string and two times.
    _ = unsafe {
        SystemCall::new(SYS_utimensat, [AT_FDCWD as usize, name, never, AT_SYMLINK_NOFOLLOW as usize])
    }
    .make_raw();
}

/// Unlinks either in the bin. If that fails, it goes with the bin.
pub(super) fn unlink_binned(name: Vec<u8>) {
    // SAFETY: it is a string.
    _ = unsafe { SystemCall::new(SYS_unlink, [name.as_ptr().expose_provenance()]) }.make_raw();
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
