//! The job's output reaches its file through a pipe or socket, in which nobody can seek. At the first attempt, `main` asks the command for
//! the file itself, and writes there from then on. The command answers once it has written all that came before the question.

use super::{TURNS, inodes, streams};
use crate::base::context::{Flag, MAIN, in_program};
use crate::base::system_call::borrow;
use crate::remote::descriptors::{own_numbers, plain_call};
use crate::remote::identity::status;
use crate::remote::{self, parked};
use libc::c_int;
use lockclock::runtime;
use lockclock_sys::descriptor::ask_for_output;
use lockclock_sys::process::{FILES_VARIABLE, OUTPUT_VARIABLE};
use rustix::io::{FdFlags, fcntl_getfd};
use std::os::fd::AsRawFd;
use std::sync::OnceLock;

static MAY_ASK: Flag = Flag::new();
/// Where to ask, if the output is a pipe.
static READER: OnceLock<Option<String>> = OnceLock::new();
/// In `main`'s process: the device and inode of the file, once it has taken the socket's place.
static TAKEN: OnceLock<(u64, u64)> = OnceLock::new();

/// Whether this is the file to which the job's output leads.
pub fn is_jobs_file(identity: (u64, u64)) -> bool {
    TAKEN.get() == Some(&identity)
}

pub fn start() {
    let is_file = std::env::var(FILES_VARIABLE).is_ok_and(|digits| digits.contains('1'));
    READER.get_or_init(|| std::env::var(OUTPUT_VARIABLE).ok());
    MAY_ASK.set(is_file && !crate::restart::is_active());
}

/// To be told of each `lseek`.
pub fn before_seek(descriptor: c_int) {
    if descriptor == libc::STDOUT_FILENO && MAY_ASK.get() && in_program() {
        let ask = || runtime::on_private_stack(|| remote::try_ask(MAIN, take_over, ()));
        MAY_ASK.set(ask() == Some(true));
    }
}

/// In `main`'s process. True if it is worth asking again.
fn take_over((): ()) -> bool {
    let _turns = TURNS.each_ref().map(|turn| turn.lock().expect("never poisoned"));
    let socket = streams().inodes[0];
    if !MAY_ASK.get() || inodes()[0] != socket {
        return MAY_ASK.get();
    }
    MAY_ASK.set(false);
    // A command that has no file to give, as over ssh, leaves the socket in place.
    let Ok(file) = ask_for_output(rustix::stdio::stdout(), READER.get().and_then(Option::as_deref)) else {
        return false;
    };
    for number in own_numbers().filter(|&it| status(borrow(it)).ok().map(|it| it.st_ino) == socket) {
        let is_closed_at_exec = fcntl_getfd(borrow(number)) == Ok(FdFlags::CLOEXEC);
        let flags = if is_closed_at_exec { libc::O_CLOEXEC } else { 0 };
        plain_call(libc::SYS_dup3, [file.as_raw_fd(), number, flags]).expect("both are open, and differ");
    }
    let known = rustix::fs::fstat(&file).expect("it is open");
    TAKEN.get_or_init(|| (known.st_dev, known.st_ino));
    parked::close(file);
    false
}
