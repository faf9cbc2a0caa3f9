//! A thread's child has a *stand-in*, an empty file in memory, for another thread's file that cannot be handed to it.
//!
//! A lock on that would exclude nobody, and leaves no trace. So such a child is [watched](crate::watcher), and its try is never made.

use crate::watcher::{Call, Rule};
use libc::{F_GETLK, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_SETLK, F_SETLKW, SYS_fcntl, SYS_flock};

/// What each is called.
pub const NAME: &str = "lockclock-stand-in";
/// Names the door at which a worker's children are watched, in a job that has no wardens.
pub const DOOR_VARIABLE: &str = "LOCKCLOCK_CHILDREN";
/// Why the job stops.
pub const REFUSAL: &str = "a child is about to lock a file by a descriptor that it could not inherit, since another thread has opened that \
                           on another machine; start that child in that thread, or have it open the file by its name";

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
    let is_on_stand_in = || {
        let file = std::fs::read_link(format!("/proc/{}/fd/{descriptor}", call.thread));
        file.is_ok_and(|it| it.as_os_str() == format!("/memfd:{NAME} (deleted)").as_str())
    };
    (call.number == Some(SYS_flock) || call.number == Some(SYS_fcntl) && COMMANDS.contains(&command))
        && is_on_stand_in()
}
