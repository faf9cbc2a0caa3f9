//! The calls that try to lock a file. After going back, such a call would be refused by the job's own lock on a machine that is
//! frozen or cut off. So the warden hears of each.

use crate::base::system_call::{SystemCall, borrow};
use libc::*;
use lockclock_sys::file_locks::FileLock;
use lockclock_sys::warden::Change;
use rustix::fs::{fstat, tell};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static REQUESTS: AtomicU64 = AtomicU64::new(0);

/// Whether it is a call that may take a lock, with or without waiting.
pub fn may_take(call: SystemCall) -> bool {
    let command = call.arguments[1] as c_int;
    match call.number {
        SYS_flock => command & LOCK_UN == 0,
        SYS_fcntl => [F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW].contains(&command),
        _ => false,
    }
}

/// To be told of each of the process's calls.
pub fn note_call(call: SystemCall) {
    if may_take(call) {
        REQUESTS.fetch_add(1, Relaxed);
    }
}

/// How many such calls the process has made. If none, its warden need not look through its descriptors for locks.
pub fn requests() -> u64 {
    REQUESTS.load(Relaxed)
}

/// Whether it is a call by which the process may lose a lock.
pub fn may_give_up(call: SystemCall) -> bool {
    requests() > 0 && (call.number == SYS_flock || may_take(call) || call.ended().is_some())
}

/// Whether it is a call that takes or gives up a lock, and does not wait.
pub fn may_try(call: SystemCall) -> bool {
    let command = call.arguments[1] as c_int;
    match call.number {
        SYS_flock => [LOCK_SH | LOCK_NB, LOCK_EX | LOCK_NB].contains(&command),
        SYS_fcntl => [F_SETLK, F_OFD_SETLK].contains(&command),
        _ => false,
    }
}

/// What the warden must hear, if the call can take a lock.
pub fn change_of(call: SystemCall) -> Option<Change> {
    let [file, command, ..] = call.arguments.map(|it| it as c_int);
    if !may_try(call) {
        return None;
    } else if call.number == SYS_flock {
        let is_exclusive = command & LOCK_EX != 0;
        return Some(Change::Lock(file, FileLock { bytes: None, is_exclusive, is_posix: false }));
    }
    // The type and the origin are two shorts at the start of a `flock`.
    let [kinds, start, length] = call.words(2)?;
    let (kind, whence, length) =
        (kinds as c_short as c_int, (kinds >> 16) as c_short as c_int, length as i64);
    let origin = match whence {
        _ if ![F_RDLCK, F_WRLCK].contains(&kind) => return None,
        SEEK_SET => 0,
        SEEK_CUR => tell(borrow(file)).ok()?,
        _ => fstat(borrow(file)).ok()?.st_size as u64,
    };
    let start = origin.checked_add_signed(start as i64)?;
    let bytes = match length {
        0 => [start, u64::MAX],
        1.. => [start, start.checked_add_signed(length - 1)?],
        _ => [start.checked_add_signed(length)?, start - 1],
    };
    let (is_exclusive, is_posix) = (kind == F_WRLCK, command == F_SETLK);
    Some(Change::Lock(file, FileLock { bytes: Some(bytes), is_exclusive, is_posix }))
}
