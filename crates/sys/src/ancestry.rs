//! What `/proc` says of a process and its ancestors. Nothing here allocates, so a signal's handler may ask.

use rustix::fs::{Mode, OFlags};
use std::ffi::{CStr, c_int};
use std::io::Write;
use std::os::fd::IntoRawFd;

/// Fields of `/proc/PID/stat`, as proc(5) numbers them. The state is the first that follows the name.
const STATE_FIELD: usize = 3;
const PARENT_FIELD: usize = 4;
const CHILDRENS_FAULTS_FIELD: usize = 11;
const THREADS_FIELD: usize = 20;

/// Some fields of a process's `stat`.
pub fn status_of<const N: usize>(pid: c_int, fields: [usize; N]) -> Option<[u64; N]> {
    let (mut path, mut text) = ([0; 32], [0; 768]);
    write!(&mut path[..], "/proc/{pid}/stat").ok()?;
    let file =
        rustix::fs::open(CStr::from_bytes_until_nul(&path).ok()?, OFlags::CLOEXEC, Mode::empty()).ok()?;
    let length = rustix::io::read(&file, &mut text);
    // SAFETY: it is owned, and given up. Dropping it would call libc, whose system call would be taken for the program's.
    unsafe { rustix::io::close(file.into_raw_fd()) };
    let after_name = text[..length.ok()?].rsplit(|&byte| byte == b')').next()?;
    let (words, mut values) = (str::from_utf8(after_name).ok()?.split_whitespace(), [0; N]);
    for (value, field) in values.iter_mut().zip(fields) {
        *value = words.clone().nth(field - STATE_FIELD)?.parse().ok()?;
    }
    Some(values)
}

/// A process and then its ancestors. They end with 0, unless one of them has been reaped.
pub fn line_of(pid: c_int) -> impl Iterator<Item = c_int> {
    // One that is just being reaped shows no threads, and 0 as its parent.
    let parent_of = |&pid: &c_int| status_of(pid, [PARENT_FIELD, THREADS_FIELD]).filter(|it| it[1] > 0);
    std::iter::successors(Some(pid), move |pid| parent_of(pid).map(|[parent, _]| parent as c_int))
}

/// Whether a process has ever waited for a child, whose page faults are then added to its count.
pub fn has_reaped(pid: c_int) -> bool {
    status_of(pid, [CHILDRENS_FAULTS_FIELD]).is_some_and(|[faults]| faults > 0)
}

/// Whether this process has any, living or not yet reaped.
pub fn has_children() -> bool {
    use rustix::process::{WaitId, WaitIdOptions, waitid};
    waitid(WaitId::All, WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT).is_ok()
}
