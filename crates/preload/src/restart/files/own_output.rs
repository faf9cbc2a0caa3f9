//! The calls by which a program looks at the file that takes its output. What waits for a checkpoint must be there first, or be counted.
//! A child may look too, and what it prints on another machine than `main`'s must keep its place.

use super::line::{query, query_file};
use super::looks;
use crate::base::context::{Flag, is_child, is_deputy};
use crate::base::signal_set::Signals;
use crate::base::system_call::{SystemCall, borrow};
use crate::restart::{REVIVALS, inodes, is_active};
use libc::*;
use lockclock::runtime::{self, pause};
use lockclock_sys::warden::{Extent, FromWorker, Occasion, ToWorker};
use rustix::fs::{AtFlags, CWD, Stat, fstat, statat};
use rustix::io::Errno;
use std::ffi::{OsStr, OsString};
use std::os::fd::{OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

/// The calls that read or measure the descriptor in their first argument.
const USES: [i64; 9] = [
    SYS_read,
    SYS_readv,
    SYS_pread64,
    SYS_preadv,
    SYS_preadv2,
    SYS_fstat,
    SYS_lseek,
    SYS_splice,
    SYS_copy_file_range,
];

/// A file's name, device and inode.
type Identity = (OsString, [u64; 2]);

/// What the warden has said of the file, and after how many revivals. The output may go to another after each.
static FILE: Mutex<Option<(u64, Option<Identity>)>> = Mutex::new(None);
/// Whether this process has named the file, and so may have it open.
static HAS_NAMED_IT: Flag = Flag::new();

/// Whether a call must be made by way of [`make`], though it has no name.
pub(super) fn concerns(call: SystemCall) -> bool {
    HAS_NAMED_IT.get()
        && (USES.contains(&call.number) || call.number == SYS_sendfile)
        && (!runtime::inside() || is_deputy())
        && !is_child()
}

/// Has `real` make a call. Its pointers must be private.
pub(super) fn make(
    call: SystemCall,
    real: impl Fn(SystemCall) -> Result<usize, Errno>,
) -> Result<usize, Errno> {
    let is_on_it = || pause::forbidden(|| runtime::privately(|| is_on_output(call) == Some(true)));
    if !(looks::concerns(call) || concerns(call))
        || [SYS_access, SYS_faccessat, SYS_faccessat2, SYS_readlink, SYS_readlinkat].contains(&call.number)
        || !Signals::ALL_BUT_TRAPS.during(SIG_BLOCK, is_on_it)
    {
        return real(call);
    }
    if inodes::status_in(call).is_none() {
        HAS_NAMED_IT.set(true);
        gather_output(Occasion::Look);
        return real(call);
    }
    // Showing the output would keep the job from going back. No checkpoint may show it between the count and the call.
    let measure = || pause::forbidden(|| try_to_gather(Occasion::Measure).map(|held| (held, real(call))));
    loop {
        if let Some((held, result)) = Signals::ALL_BUT_TRAPS.during(SIG_BLOCK, measure) {
            // SAFETY: it has succeeded.
            return result.inspect(|_| unsafe { change_length(call, |length| length + held) });
        }
    }
}

/// Changes the length that a `stat` of a regular file has given.
///
/// # Safety
/// The call must have succeeded.
pub unsafe fn change_length(call: SystemCall, change: impl Fn(u64) -> u64) {
    let Some(address) = inodes::status_in(call) else { return };
    let change = |mode: mode_t, length| if mode & S_IFMT == S_IFREG { change(length) } else { length };
    // SAFETY: the caller's promise.
    unsafe {
        if call.number == SYS_statx {
            let mut it = (address as *const statx).read_unaligned();
            it.stx_size = change(it.stx_mode.into(), it.stx_size);
            (address as *mut statx).write_unaligned(it);
        } else {
            let mut it = (address as *const stat).read_unaligned();
            it.st_size = change(it.st_mode, it.st_size as u64) as i64;
            (address as *mut stat).write_unaligned(it);
        }
    }
}

/// Gives how many bytes are still held, unless a checkpoint is in the way.
fn try_to_gather(occasion: Occasion) -> Option<u64> {
    runtime::privately(|| match query(&FromWorker::Gather(occasion)) {
        ToWorker::Gathered(held) => held,
        _ => unreachable!("there is no other answer"),
    })
}

/// Returns once all that has been printed has come as far as the occasion needs.
pub fn gather_output(occasion: Occasion) {
    let is_done = || pause::forbidden(|| try_to_gather(occasion).is_some());
    while is_active() && !Signals::ALL_BUT_TRAPS.during(SIG_BLOCK, is_done) {}
}

/// If there is something to `find`, asks the warden for the output's own file, and has `take` use the answer before any checkpoint.
pub fn with_output_file<T>(find: fn() -> Option<T>, take: fn(T, Option<OwnedFd>)) {
    let is_done = || {
        pause::forbidden(|| {
            let Some(found) = find() else { return true };
            match query_file(&FromWorker::BorrowOutput) {
                (ToWorker::Gathered(None), _) => false,
                (_, file) => {
                    take(found, file);
                    true
                }
            }
        })
    };
    while !Signals::ALL_BUT_TRAPS.during(SIG_BLOCK, is_done) {}
}

/// Where the output stands in its own file, if the warden could lend that.
pub fn measure_output() -> Option<Extent> {
    loop {
        let ask = || pause::forbidden(|| query(&FromWorker::MeasureOutput));
        match Signals::ALL_BUT_TRAPS.during(SIG_BLOCK, ask) {
            ToWorker::Measured(extent) => return Some(extent),
            ToWorker::Gathered(None) => {}
            _ => return None,
        }
    }
}

fn is_on_output(call: SystemCall) -> Option<bool> {
    let (name, [device, inode]) = identity()?;
    let (status, path) = subject(call)?;
    // Each machine has its own number for the device of a shared file system.
    let may_be_named_so = path.is_none_or(|it| it.file_name() == Path::new(&name).file_name());
    Some(status.st_ino == inode && (status.st_dev == device || may_be_named_so))
}

/// What a call is made on, and by which name.
fn subject(call: SystemCall) -> Option<(Stat, Option<&'static Path>)> {
    let index = looks::place_of_path(call);
    let file = call.arguments[usize::from(call.number == SYS_sendfile)] as RawFd;
    let Some(path) = index.and_then(|it| call.text(it)).filter(|it| !it.is_empty()) else {
        return Some((fstat((file >= 0).then(|| borrow(file))?).ok()?, None));
    };
    let directory = if index == Some(0) || file < 0 { CWD } else { borrow(file) };
    Some((statat(directory, path, AtFlags::empty()).ok()?, Some(OsStr::from_bytes(path.to_bytes()).as_ref())))
}

fn identity() -> Option<Identity> {
    let (mut known, revivals) = (FILE.lock().expect("never poisoned"), REVIVALS.load(Relaxed));
    known.take_if(|it| it.0 != revivals);
    let ask = || match query(&FromWorker::AskOutputFile) {
        ToWorker::OutputFile(file) => (revivals, file),
        _ => unreachable!("there is no other answer"),
    };
    known.get_or_insert_with(ask).1.clone()
}
