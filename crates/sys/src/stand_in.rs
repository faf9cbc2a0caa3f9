//! A thread's child has a *stand-in*, an empty file in memory, for another thread's file that cannot be handed to it.
//!
//! A lock on that would exclude nobody, and leaves no trace. So such a child is [watched](crate::watcher), or else traced, and its try is never made.

use crate::watcher::{Call, Rule};
use libc::{F_GETLK, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_SETLK, F_SETLKW, SYS_fcntl, SYS_flock};

/// What each is called.
pub const NAME: &str = "lockclock-stand-in";
/// Names the door at which a worker's children are watched, in a job that has no wardens.
pub const DOOR_VARIABLE: &str = "LOCKCLOCK_CHILDREN";
/// Why the job stops.
pub const REFUSAL: &str = "a child is about to lock a file by a descriptor that it could not inherit, since another thread has opened that \
                           on another machine; start that child in that thread, or have it open the file by its name";

/// Why it stops for a child that can be neither watched nor traced.
pub const UNWATCHED: &str = "a child would inherit a file that another thread has opened on another machine, and cannot be watched for \
                             locks on it, since the program or its container forbids that; open that file with O_CLOEXEC";

const NARROW_FLOCK: u32 = 143;
/// `fcntl` and `fcntl64`.
const NARROW_FCNTLS: [u32; 2] = [55, 221];
/// `F_GETLK64`, `F_SETLK64` and `F_SETLKW64`.
const NARROW_COMMANDS: [i32; 3] = [12, 13, 14];
const COMMANDS: [i32; 6] = [F_GETLK, F_SETLK, F_SETLKW, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW];

/// How the name of such a door begins. It admits only this process's user.
pub fn doors_prefix() -> String {
    format!("lockclock-children/{}/", rustix::process::geteuid().as_raw())
}

/// The calls that take, test or give up a lock. `execve` is among them, since the filter may cost a program its privileges.
pub fn rules() -> impl Iterator<Item = Rule> {
    let records = COMMANDS.into_iter().map(|command| Rule::When(SYS_fcntl, 1, command as u32));
    records.chain([SYS_flock, libc::SYS_execve].map(Rule::Always))
}

/// Whether a call is about a lock on a stand-in, under whichever number.
pub fn is_locked_by(call: &Call) -> bool {
    let [descriptor, command, ..] = call.arguments.map(|it| it as i32);
    let is_lock = match (call.number, call.narrow_number) {
        (Some(libc::SYS_flock), _) | (_, Some(NARROW_FLOCK)) => true,
        (Some(libc::SYS_fcntl), _) => COMMANDS.contains(&command),
        (_, Some(number)) if NARROW_FCNTLS.contains(&number) => {
            COMMANDS.contains(&command) || NARROW_COMMANDS.contains(&command)
        }
        _ => false,
    };
    is_lock && is_one(format!("/proc/{}/fd/{descriptor}", call.thread))
}

/// Whether a process has a descriptor of one, or may have.
pub fn is_open_in(process: u32) -> bool {
    let descriptors = std::fs::read_dir(format!("/proc/{process}/fd"));
    descriptors.map_or(true, |all| all.flatten().any(|descriptor| is_one(descriptor.path())))
}

fn is_one(link: impl AsRef<std::path::Path>) -> bool {
    std::fs::read_link(link).is_ok_and(|it| it.as_os_str() == format!("/memfd:{NAME} (deleted)").as_str())
}
