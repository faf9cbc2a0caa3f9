//! A thread's Fortran statements, and its calls on others' descriptors, name files from its own working directory, and make them with its own mask.
//!
//! Those are the whole program's, but a thread follows another's change only when it next synchronises. So each deputy that
//! needs them has a directory and a mask apart from its process's, and its caller keeps them up to date.

use crate::base::context::{MAIN, Solo};
use crate::base::signature::Argument;
use crate::base::stop;
use crate::base::system_call::SystemCall;
use crate::remote;
use crate::services::settings;
use lockclock::interpose::Use;
use lockclock_protocol::WorkerId;
use lockclock_sys::clock;
use rustix::fs::Mode;
use std::collections::BTreeMap;
use std::ffi::CString;

/// What each deputy has last been told, by its count of changes. A copy of its process has forgotten that.
static TOLD: Solo<BTreeMap<WorkerId, (u64, u32)>> = Solo::new();

/// To be called before any statement, since even a `WRITE` may open a file. No pause may come before that has been made.
pub fn tell_if_changed() {
    if !is_told(MAIN) {
        // A statement on a unit that is open needs no directory, and one that names a file will ask again.
        _ = tell(MAIN);
    }
}

/// The same for a statement that names a file.
pub fn tell_or_stop() {
    if let Err(complaint) = tell(MAIN) {
        stop(format_args!(
            "named a file in a Fortran statement, which is made on main's machine, but {complaint}"
        ));
    }
}

/// To be called before a system call that is carried to `owner`. No pause may come before that has been made either.
pub(super) fn tell_before(call: SystemCall, owner: WorkerId) {
    let is_name = |(kind, _)| matches!(kind, Argument::Pointer(Use::Text));
    let has_address = [libc::SYS_bind, libc::SYS_connect].contains(&call.number);
    if call.uses_working_directory() {
        if let Err(complaint) = tell(owner) {
            stop(format_args!(
                "named a file in a call that is made on another thread's machine, but {complaint}"
            ));
        }
    } else if (has_address || call.described().any(is_name)) && !is_told(owner) {
        // It may need the mask, which is taken even where the directory cannot be entered.
        _ = tell(owner);
    }
}

fn is_told(owner: WorkerId) -> bool {
    TOLD.with(|told| told.get(&owner) == Some(&version()))
}

fn version() -> (u64, u32) {
    (settings::place_changes(), clock::moves())
}

fn tell(owner: WorkerId) -> Result<(), String> {
    TOLD.with(|told| told.insert(owner, version()));
    // If it has gone, the call itself fails.
    remote::ask(owner, take, settings::place()).unwrap_or(Ok(()))
}

/// For a deputy. It stays where it is if its caller's directory has been removed.
fn take((folder, mask): (Option<CString>, libc::mode_t)) -> Result<(), String> {
    let is_there = || folder.is_none() || rustix::process::getcwd(Vec::new()).ok() == folder;
    // SAFETY: it takes no pointer, and parts this thread from nothing but the process's directory and mask.
    let part = unsafe { SystemCall::new(libc::SYS_unshare, [libc::CLONE_FS as usize]) };
    // The program's own `unshare` puts checkpoints off. This must not, since no deputy is in one.
    if let Err(error) = part.make_raw() {
        let has_mask = |status: String| status.contains(&format!("Umask:\t{mask:04o}\n"));
        if is_there() && std::fs::read_to_string("/proc/self/status").is_ok_and(has_mask) {
            return Ok(());
        }
        return Err(format!(
            "that thread has another directory or mask, and `unshare` is refused ({error}); allow that call"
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
