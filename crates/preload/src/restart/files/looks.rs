//! The calls that look for a name, measure a file or list a directory. The warden is told what each has found, and after going back
//! it may have them find that again.

use super::line::{notify, query, tell_warden};
use super::listings;
use crate::base::context::{Flag, ProcessWide, is_child, is_deputy};
use crate::base::patience::WAITS;
use crate::base::signal_set::Signals;
use crate::base::system_call::{SystemCall, borrow};
use crate::restart::{is_active, locks};
use libc::*;
use lockclock::runtime::{self, pause};
use lockclock_sys::file_locks::{self, FileLock};
use lockclock_sys::warden::{
    self, Change, FromWorker, Inquiry, Manner, Measure, PAUSE_SIGNAL, Showing, ToWorker,
};
use rustix::fs::{AtFlags, CWD, fstat, statat, tell};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeSet;
use std::ffi::{CStr, OsStr};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// Whether the warden has said that it has no past to show.
static IS_IN_PRESENT: Flag = Flag::new();
/// Whether it has been told of looks that may not be in the log yet.
static HAS_UNLOGGED: Flag = Flag::new();
/// Whether it may have yet to read of some.
static HAS_UNHEARD: Flag = Flag::new();
/// Whether the program has asked in vain for a lock or for input since the checkpoint. Going back cannot repeat that answer,
/// so the program may then skip any look that it makes meanwhile.
static IS_KEPT_WAITING: Flag = Flag::new();

/// The inodes on which it has asked for a lock since then, each with whether that call waits.
static LOCKED: ProcessWide<BTreeSet<(u64, bool)>> = ProcessWide::new(BTreeSet::new());

/// How a call looks, and the place of its path. A directory comes before that.
fn manner_of(call: SystemCall) -> Option<(Manner, usize)> {
    let [_, second, third, fourth, ..] = call.arguments.map(|it| it as c_int);
    let by = |flags: c_int| if flags & AT_SYMLINK_NOFOLLOW == 0 { Manner::Follow } else { Manner::NoFollow };
    Some(match call.number {
        SYS_stat | SYS_access => (Manner::Follow, 0),
        SYS_lstat => (Manner::NoFollow, 0),
        SYS_faccessat => (Manner::Follow, 1),
        SYS_newfstatat | SYS_faccessat2 => (by(fourth), 1),
        SYS_statx => (by(third), 1),
        SYS_chdir | SYS_readlink | SYS_rename | SYS_unlink | SYS_rmdir | SYS_truncate | SYS_chmod => {
            (Manner::Open, 0)
        }
        SYS_readlinkat | SYS_renameat | SYS_renameat2 | SYS_unlinkat | SYS_fchmodat => (Manner::Open, 1),
        SYS_open if second & O_CREAT == 0 => (Manner::Open, 0),
        SYS_openat if third & O_CREAT == 0 => (Manner::Open, 1),
        SYS_getdents64 => (Manner::List, 1),
        _ => return None,
    })
}

/// The place of such a call's path among its arguments, if it has one.
pub(super) fn place_of_path(call: SystemCall) -> Option<usize> {
    manner_of(call).filter(|it| it.0 != Manner::List).map(|it| it.1)
}

/// Whether a call must be made by way of [`make`]. It follows no pointer.
pub(super) fn concerns(call: SystemCall) -> bool {
    manner_of(call).is_some() && is_programs()
}

fn is_programs() -> bool {
    is_active() && (!runtime::inside() || is_deputy()) && !is_child()
}

/// The absolute form of a name that is relative to the call's first argument, if that comes before its `index`.
pub(super) fn absolute(call: SystemCall, index: usize, name: &CStr) -> Option<PathBuf> {
    let as_path = |text: &CStr| PathBuf::from(OsStr::from_bytes(text.to_bytes()));
    let mut path = as_path(name);
    if path.is_relative() {
        let start = match if index == 0 { AT_FDCWD } else { call.arguments[0] as RawFd } {
            AT_FDCWD => rustix::process::getcwd(Vec::new()),
            directory => rustix::fs::readlink(format!("/proc/self/fd/{directory}"), Vec::new()),
        };
        path = as_path(&start.ok()?).join(path);
    }
    Some(PathBuf::from_iter(path.components()))
}

/// Nothing, for a name that is the system's or that the warden could not use.
fn inquiry_of(call: SystemCall) -> Option<Inquiry> {
    let (manner, index) = manner_of(call)?;
    let name = if manner == Manner::List { c"" } else { call.text(index)? };
    // With a slash at its end, a name is followed and must be a directory's.
    if name.to_bytes().ends_with(b"/") && manner == Manner::NoFollow {
        return None;
    }
    inquiry_about(absolute(call, index, name)?, manner)
}

fn now() -> Option<SystemTime> {
    Some(SystemTime::UNIX_EPOCH + Duration::try_from(clock_gettime(ClockId::Realtime)).ok()?)
}

/// To be told of each of the process's calls. What any worker finds after a request for a lock may be guarded by that.
pub(super) fn note_request(call: SystemCall) {
    let tell = || {
        let inode = fstat(borrow(call.arguments[0] as RawFd)).ok()?.st_ino;
        let held =
            file_locks::held(rustix::process::getpid().as_raw_pid() as u32, call.arguments[0] as RawFd);
        notify(&FromWorker::Locking(inode, now().filter(|_| held.is_some_and(|it| it.is_empty()))));
        // The warden must not take this lock for one that the job has had all along. It hears of each try by itself.
        let waits = !locks::may_try(call);
        if LOCKED.with(|inodes| inodes.insert((inode, waits))) {
            let any = FileLock { bytes: None, is_exclusive: true, is_posix: false };
            query(&if waits {
                FromWorker::Change(Change::Lock(call.arguments[0] as RawFd, any))
            } else {
                FromWorker::Renew
            });
        }
        Some(HAS_UNLOGGED.replace(true))
    };
    if locks::may_take(call) && call.arguments[0] as RawFd >= 0 && is_programs() {
        Signals::ALL_BUT_TRAPS.during(SIG_BLOCK, || pause::forbidden(|| runtime::privately(tell)));
    }
}

fn inquiry_about(path: PathBuf, manner: Manner) -> Option<Inquiry> {
    let time = now()?;
    let waits = (!IS_KEPT_WAITING.get()).then(|| WAITS.get());
    (path.is_absolute() && !warden::is_systems(&path)).then(|| Inquiry {
        path: path.into(),
        manner,
        time,
        waits,
    })
}

/// Has `real` make such a call, unless the past is to be shown. Its pointers must be private.
pub(super) fn make(
    call: SystemCall,
    real: impl Fn(SystemCall) -> Result<usize, Errno>,
) -> Result<usize, Errno> {
    let (manner, index) = manner_of(call).expect("it is such a call");
    if manner == Manner::List && tell(borrow(call.arguments[0] as RawFd)) != Ok(0) {
        return listings::go_on(call);
    } else if manner != Manner::List && call.text(index).is_none_or(CStr::is_empty) {
        return real(call);
    }
    // After a pause, the look would be taken for one that follows the checkpoint.
    let look = || {
        let inquiry = runtime::privately(|| inquiry_of(call));
        let showing = inquiry.as_ref().and_then(|it| runtime::privately(|| ask(it)));
        let (result, is_present) = match showing {
            Some(Showing::Entries(changes)) => (listings::begin(call, changes), false),
            _ if manner == Manner::List => (listings::begin(call, Default::default()), false),
            Some(Showing::Thing(None)) => (Err(Errno::NOENT), false),
            Some(Showing::Thing(_)) if manner == Manner::Open => (real(call), false),
            Some(Showing::Thing(Some(measure))) => (show(call, index, measure), false),
            _ => (real(call), true),
        };
        let is_there = result != Err(Errno::NOENT);
        // A rename fails in the same way if its other name leads nowhere.
        let may_be_there = is_there || [SYS_rename, SYS_renameat, SYS_renameat2].contains(&call.number);
        runtime::privately(|| inquiry.filter(|_| is_present).map(|it| report(it, is_there, may_be_there)));
        result
    };
    Signals(0).with(PAUSE_SIGNAL).during(SIG_BLOCK, || pause::forbidden(look))
}

/// The warden lists a directory for itself, so it hears of each listing first.
fn ask(inquiry: &Inquiry) -> Option<Showing> {
    if IS_IN_PRESENT.get() && inquiry.manner != Manner::List {
        return None;
    }
    let ToWorker::Show(showing) = query(&FromWorker::Inquiry(inquiry.clone())) else {
        unreachable!("there is no other answer")
    };
    IS_IN_PRESENT.set(matches!(showing, Showing::Present { is_for_good: true }));
    HAS_UNLOGGED.set(true);
    Some(showing)
}

/// A claim that finds its name taken has looked at that.
pub(super) fn note_taken(name: impl FnOnce() -> Option<PathBuf>) {
    let note = || name().and_then(|it| inquiry_about(it, Manner::NoFollow)).map(|it| report(it, true, true));
    Signals::ALL_BUT_TRAPS.during(SIG_BLOCK, || pause::forbidden(|| runtime::privately(note)));
}

fn report(inquiry: Inquiry, is_there: bool, may_be_there: bool) {
    let flags = if inquiry.manner == Manner::NoFollow { AtFlags::SYMLINK_NOFOLLOW } else { AtFlags::empty() };
    let found = match may_be_there.then(|| statat(CWD, Path::new(&inquiry.path), flags)) {
        Some(Ok(it)) => Some(Measure {
            mode: it.st_mode,
            length: it.st_size as u64,
            modified: (it.st_mtime, it.st_mtime_nsec as i64),
        }),
        None | Some(Err(Errno::NOENT)) if !is_there => None,
        _ => return,
    };
    notify(&FromWorker::Found(inquiry, found));
    HAS_UNHEARD.set(true);
    HAS_UNLOGGED.set(true);
}

/// Answers a `stat` or an `access` for a thing that was like this. If it is gone, the root has what the measure lacks.
fn show(call: SystemCall, index: usize, Measure { mode, length, modified }: Measure) -> Result<usize, Errno> {
    if [SYS_access, SYS_faccessat, SYS_faccessat2].contains(&call.number) {
        return call.make_raw().or_else(|error| if error == Errno::NOENT { Ok(0) } else { Err(error) });
    }
    // SAFETY: that is a name too, and the kernel has filled the structure.
    unsafe {
        match call.make_raw() {
            Err(Errno::NOENT) => call.with(index, c"/".as_ptr().addr()).make_raw()?,
            result => result?,
        };
        if call.number == SYS_statx {
            let place = call.arguments[4] as *mut statx;
            let mut it = place.read_unaligned();
            (it.stx_mode, it.stx_size) = (mode as u16, length);
            (it.stx_mtime.tv_sec, it.stx_mtime.tv_nsec) = (modified.0, modified.1 as u32);
            place.write_unaligned(it);
        } else {
            let place = call.arguments[index + 1] as *mut stat;
            let mut it = place.read_unaligned();
            (it.st_mode, it.st_size, (it.st_mtime, it.st_mtime_nsec)) = (mode, length as i64, modified);
            place.write_unaligned(it);
        }
    }
    Ok(0)
}

/// To be told of each call that may have waited, or have found that it would have to.
pub(super) fn note_wait(call: SystemCall, result: Result<usize, Errno>) {
    let [first, second, ..] = call.arguments;
    let is_in_vain = match call.number {
        SYS_poll | SYS_ppoll => second > 0 && result == Ok(0),
        SYS_select | SYS_pselect6 => first > 0 && result == Ok(0),
        SYS_read | SYS_readv | SYS_flock | SYS_fcntl => matches!(result, Err(Errno::AGAIN | Errno::ACCESS)),
        _ => false,
    };
    if is_active() && !runtime::inside() {
        WAITS.set(
            WAITS.get() + u64::from(call.sleeps() && (call.number != SYS_futex || call.arguments[3] != 0)),
        );
        if is_in_vain {
            IS_KEPT_WAITING.set(true);
        }
    }
}

/// To be called when the warden has heard of something that it logs only later.
pub(super) fn note_unlogged() {
    HAS_UNLOGGED.set(true);
}

/// To be told of each of the program's calls. Whoever sees what it prints or sends may go on to change what it has looked at. The
/// warden logs all that by itself before a change to a file.
pub(super) fn before_call(call: SystemCall) {
    let is_file = |it| fstat(borrow(it)).is_ok_and(|it| it.st_mode & S_IFMT == S_IFREG && it.st_nlink > 0);
    let prints = |file: RawFd| HAS_UNLOGGED.get() && ([1, 2].contains(&file) || !is_file(file));
    if call.outlet().is_some_and(prints) && HAS_UNLOGGED.replace(false) {
        tell_warden(&FromWorker::Flush);
    }
    // The warden must take what it has found under a lock for that.
    if locks::may_give_up(call) && HAS_UNHEARD.replace(false) {
        tell_warden(&FromWorker::Renew);
    }
}

/// To be called as the worker prepares for a checkpoint or leaves the job, so that none of its looks is taken for a later one.
pub(super) fn before_checkpoint() {
    IS_KEPT_WAITING.set(false);
    LOCKED.with(BTreeSet::clear);
    IS_IN_PRESENT.set(false);
    if HAS_UNLOGGED.replace(false) {
        query(&FromWorker::Flush);
    }
}
