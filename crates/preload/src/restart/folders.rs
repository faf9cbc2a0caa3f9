//! A program that walks a tree takes `lstat` of a directory, opens it, and makes sure by `fstat` that no link has taken its place.
//! Python's `shutil.rmtree` does, and `fts`. A checkpoint may come between, after which the directory may have come back as a
//! copy, or be seen from another machine. So that one `fstat` is given the numbers that the `lstat` gave.
//!
//! Why it is safe. It is done only if the job has gone back since the `lstat`, and only for a descriptor that is known to be of
//! what has that very name. Every other call gets the real numbers, so those that are taken after going back agree.

use super::REVIVALS;
use super::aliases::Numbers;
use super::inherited::identity;
use crate::base::context::is_deputy;
use crate::base::system_call::{SystemCall, borrow};
use libc::*;
use lockclock::runtime::{self, pause};
use rustc_hash::FxBuildHasher;
use rustix::fs::{AtFlags, fstat, statat};
use rustix::io::Errno;
use std::cell::Cell;
use std::ffi::CStr;
use std::hash::BuildHasher;
use std::os::fd::RawFd;
use std::sync::atomic::Ordering::SeqCst;

/// The directory at which a thread has last looked.
#[derive(Clone, Copy)]
struct Look {
    numbers: Numbers,
    /// [`REVIVALS`] before that.
    revivals: u64,
    /// A hash of the name that was given, or once it `is_open`, of the kernel's name for it. Its descriptor may be renumbered.
    name: u64,
    is_open: bool,
}

thread_local! {
    static LAST: Cell<Option<Look>> = const { Cell::new(None) };
}

/// One of the three calls, with the place of the `stat` that it fills.
#[derive(Clone, Copy)]
enum Step {
    ByName(&'static CStr, usize),
    Open(RawFd, &'static CStr),
    ByDescriptor(RawFd, usize),
}

fn step_of(call: SystemCall) -> Option<Step> {
    let [first, second, third, fourth, ..] = call.arguments;
    let has = |flag: c_int| fourth as c_int & flag != 0;
    Some(match call.number {
        SYS_lstat => Step::ByName(call.text(0)?, second),
        SYS_newfstatat if has(AT_EMPTY_PATH) && call.text(1).is_none_or(CStr::is_empty) => {
            Step::ByDescriptor(first as RawFd, third)
        }
        SYS_newfstatat if has(AT_SYMLINK_NOFOLLOW) => Step::ByName(call.text(1)?, third),
        SYS_fstat => Step::ByDescriptor(first as RawFd, second),
        SYS_open => Step::Open(AT_FDCWD, call.text(0)?),
        SYS_openat => Step::Open(first as RawFd, call.text(1)?),
        _ => return None,
    })
}

/// Whether a call must be made by way of [`follow`]. It follows no pointer.
pub fn concerns(call: SystemCall) -> bool {
    let is_step = match call.number {
        SYS_lstat => true,
        SYS_newfstatat if call.arguments[3] as c_int & AT_SYMLINK_NOFOLLOW != 0 => true,
        SYS_newfstatat | SYS_fstat | SYS_open | SYS_openat => LAST.get().is_some(),
        _ => false,
    };
    is_step && (!runtime::inside() || is_deputy())
}

/// Has `make` make such a call. Its pointers must be private.
pub fn follow(
    call: SystemCall,
    make: impl FnOnce(SystemCall) -> Result<usize, Errno>,
) -> Result<usize, Errno> {
    let (last, revivals) = (LAST.take(), REVIVALS.load(SeqCst));
    let result = make(call)?;
    let directory_at = |place: usize| {
        // SAFETY: the kernel has just filled it.
        Some(unsafe { (place as *const stat).read_unaligned() }).filter(|it| it.st_mode & S_IFMT == S_IFDIR)
    };
    let is_before_restart = |look: Look| look.revivals != REVIVALS.load(SeqCst);
    match (step_of(call), last) {
        (Some(Step::ByName(name, place)), _) => LAST.set(directory_at(place).map(|it| Look {
            numbers: (it.st_dev, it.st_ino),
            revivals,
            name: FxBuildHasher.hash_one(name),
            is_open: false,
        })),
        (Some(Step::Open(directory, name)), Some(look))
            if !look.is_open && look.name == FxBuildHasher.hash_one(name) =>
        {
            let (file, directory) =
                (result as RawFd, if directory < 0 { rustix::fs::CWD } else { borrow(directory) });
            let has_name = || {
                let look_again =
                    || statat(directory, name, AtFlags::SYMLINK_NOFOLLOW).map(|it| identity(&it));
                let named = if is_before_restart(look) { look_again() } else { Ok(look.numbers) };
                named.is_ok() && named == fstat(borrow(file)).map(|it| identity(&it))
            };
            let name = pause::forbidden(has_name).then(|| name_of(file)).flatten();
            LAST.set(name.map(|name| Look { name, is_open: true, ..look }));
        }
        (Some(Step::ByDescriptor(file, place)), Some(look))
            if look.is_open && is_before_restart(look) && name_of(file) == Some(look.name) =>
        {
            if let Some(mut status) = directory_at(place) {
                (status.st_dev, status.st_ino) = look.numbers;
                // SAFETY: as above.
                unsafe { (place as *mut stat).write_unaligned(status) };
            }
        }
        _ => {}
    }
    Ok(result)
}

fn name_of(file: RawFd) -> Option<u64> {
    let read = || {
        rustix::fs::readlink(format!("/proc/self/fd/{file}"), Vec::new()).map(|it| FxBuildHasher.hash_one(it))
    };
    runtime::privately(read).ok()
}
