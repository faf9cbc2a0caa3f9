//! A thread's statements name files from its own working directory, and make them with its own mask.
//!
//! Those are the whole program's, but `main` follows a thread's change only when it next synchronises. So each deputy that
//! makes statements has a directory and a mask apart from `main`'s, and its caller keeps them up to date.

use crate::base::context::{MAIN, Solo};
use crate::base::stop;
use crate::remote;
use crate::services::settings;
use lockclock_sys::clock;
use rustix::fs::Mode;
use std::ffi::CString;

/// What the deputy has last been told, by its count of changes. A copy of `main`'s process has forgotten that.
static TOLD: Solo<Option<(u64, u32)>> = Solo::new();

/// To be called before any statement, since even a `WRITE` may open a file. No pause may come before that has been made.
pub fn tell_if_changed() {
    if TOLD.with(|told| *told != Some(version())) {
        // A statement on a unit that is open needs no directory, and one that names a file will ask again.
        _ = tell();
    }
}

/// The same for a statement that names a file.
pub fn tell_or_stop() {
    if let Err(complaint) = tell() {
        stop(format_args!(
            "named a file in a Fortran statement, which is made on main's machine, but {complaint}"
        ));
    }
}

fn version() -> (u64, u32) {
    (settings::place_changes(), clock::moves())
}

fn tell() -> Result<(), String> {
    TOLD.with(|told| *told = Some(version()));
    // If `main` has gone, so has the job.
    remote::ask(MAIN, take, settings::place()).unwrap_or(Ok(()))
}

/// For a deputy. It stays where it is if its caller's directory has been removed.
fn take((folder, mask): (Option<CString>, libc::mode_t)) -> Result<(), String> {
    let is_there = || folder.is_none() || rustix::process::getcwd(Vec::new()).ok() == folder;
    // SAFETY: it takes no pointer, and parts this thread from nothing but the process's directory and mask.
    if unsafe { libc::unshare(libc::CLONE_FS) } != 0 {
        let error = std::io::Error::last_os_error();
        let has_mask = |status: String| status.contains(&format!("Umask:\t{mask:04o}\n"));
        if is_there() && std::fs::read_to_string("/proc/self/status").is_ok_and(has_mask) {
            return Ok(());
        }
        return Err(format!(
            "main has another directory or mask, and `unshare` is refused ({error}); allow that call"
        ));
    }
    rustix::process::umask(Mode::from_raw_mode(mask));
    match folder.as_ref().map(|folder| (folder, rustix::process::chdir(folder))) {
        Some((folder, Err(error))) if !is_there() => {
            Err(format!("that cannot enter {folder:?} ({error}); every machine needs the working directory"))
        }
        _ => Ok(()),
    }
}
