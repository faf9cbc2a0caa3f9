//! Making a name on a file server by way of a *gate*, a directory of the warden's that going back removes.
//!
//! The file is made there, and then linked to its name, which replaces nothing. A request for that link names the file by its handle, so the
//! server refuses it once the gate has been emptied, however late a silent machine's client sends it.

use crate::base::signals::{own_process, own_thread};
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::restart::close_untrapped;
use libc::*;
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, StatxFlags, fchmod, fstat, linkat, openat, statat, statx, unlinkat,
};
use rustix::io::Errno;
use std::ffi::{CStr, CString};
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd};

/// The rights with which a file can be opened again.
const OWNERS_RIGHTS: mode_t = S_IRUSR | S_IWUSR;

/// A name, and the directory in which it begins.
#[derive(Clone, Copy)]
struct Place<'a>(BorrowedFd<'a>, &'a CStr);

impl Place<'_> {
    fn inode(self) -> Result<u64, Errno> {
        statat(self.0, self.1, AtFlags::SYMLINK_NOFOLLOW).map(|it| it.st_ino)
    }

    /// With the program's flags, but for those that would make or empty it.
    fn open(self, flags: c_int) -> Result<OwnedFd, Errno> {
        openat(
            self.0,
            self.1,
            OFlags::from_bits_retain((flags & !(O_CREAT | O_EXCL | O_TRUNC)) as u32),
            Mode::empty(),
        )
    }

    /// Gives this file that name too. A request that has been sent twice may fail, though it was carried out.
    fn link(self, name: Self) -> Result<(), Errno> {
        linkat(self.0, self.1, name.0, name.1, AtFlags::empty()).or_else(|error| {
            if self.inode().is_ok_and(|it| name.inode() == Ok(it)) { Ok(()) } else { Err(error) }
        })
    }
}

/// Makes a call whose last name is the argument at this `index`. Nothing, if it cannot be made so, and has changed nothing.
pub(super) fn make(
    call: SystemCall,
    (directory, index): (c_int, usize),
    gate: &[u8],
    number: u64,
) -> Emulated {
    let name = Place(if directory < 0 { CWD } else { borrow(directory) }, call.text(index)?);
    let draft =
        CString::new([gate, format!("/{}-{}-{number}", own_process(), own_thread()).as_bytes()].concat())
            .ok()?;
    let draft = Place(CWD, &draft);
    let outcome = match call.number {
        SYS_open | SYS_openat => open(draft, name, call.open_flags()?, call.arguments[index + 2] as mode_t),
        SYS_creat => open(draft, name, call.open_flags()?, call.arguments[1] as mode_t),
        SYS_symlink | SYS_symlinkat | SYS_mknod | SYS_mknodat => {
            // SAFETY: a string takes the place of a string, and outlives the call.
            unsafe { call.with(index, draft.1.as_ptr().expose_provenance()) }.make_raw().ok()?;
            Some(draft.link(name).map(|()| 0)).filter(|it| matches!(it, Ok(_) | Err(Errno::EXIST)))
        }
        _ => return None,
    };
    // What stays goes with the gate. A client may have cached that the file has two names.
    if unlinkat(CWD, draft.1, AtFlags::empty()).is_ok() {
        _ = statx(name.0, name.1, AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC, StatxFlags::NLINK);
    }
    outcome
}

/// The file is opened again by its name, which the descriptor must have for the log and for checkpoints.
fn open(draft: Place, name: Place, flags: c_int, mode: mode_t) -> Emulated {
    if flags & (O_CREAT | O_PATH | O_DIRECTORY) != O_CREAT {
        return None;
    }
    let new = OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY | OFlags::CLOEXEC;
    let file = openat(draft.0, draft.1, new, Mode::from_raw_mode(mode)).ok()?;
    let made = fstat(&file).and_then(|it| match !it.st_mode & OWNERS_RIGHTS {
        0 => Ok(it),
        _ => fchmod(&file, Mode::from_raw_mode(it.st_mode | OWNERS_RIGHTS)).map(|()| it),
    });
    close_untrapped(file);
    let (made, number) = (made.ok()?, |file: OwnedFd| file.into_raw_fd() as usize);
    match draft.link(name) {
        Ok(()) => {}
        Err(Errno::EXIST) if flags & O_EXCL != 0 => return Some(Err(Errno::EXIST)),
        Err(Errno::EXIST) => return name.open(flags).ok().map(|it| Ok(number(it))),
        Err(_) => return None,
    }
    let file = match name.open(flags) {
        Ok(file) if fstat(&file).is_ok_and(|it| it.st_ino == made.st_ino) => Ok(file),
        // Somebody has taken it away already.
        other => (other.map(close_untrapped), draft.open(flags)).1,
    };
    let restore_mode = |file: OwnedFd| match !made.st_mode & OWNERS_RIGHTS {
        0 => Ok(file),
        _ => match fchmod(&file, Mode::from_raw_mode(made.st_mode)) {
            Ok(()) => Ok(file),
            Err(error) => (close_untrapped(file), Err(error)).1,
        },
    };
    Some(file.and_then(restore_mode).map(number))
}

/// Changes the mode or the times of a regular file, by a request that names its inode. Going back replaces that, as it does for a write.
/// The name is looked up before the lease is `held`, since it may later be another file's.
pub(super) fn alter(call: SystemCall, (directory, index): (c_int, usize), hold_lease: fn()) -> Emulated {
    let start = if directory < 0 { CWD } else { borrow(directory) };
    let file = openat(start, call.text(index)?, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let link = format!("/proc/thread-self/fd/{}\0", file.as_raw_fd());
    hold_lease();
    // SAFETY: a string takes the place of a string, and outlives the call.
    let outcome = unsafe { call.with(index, link.as_ptr().expose_provenance()) }.make_raw();
    close_untrapped(file);
    Some(outcome)
}
