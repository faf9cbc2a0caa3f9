//! The job's output reaches its file through a pipe or socket. Nobody can seek in that or sync it, and it lets other processes come
//! between the parts of a long write. So before the first such call, or the first child, `main` asks the command for the file itself, and
//! writes there from then on. The command answers once it has written all that came before the question.

use super::{TURNS, inodes, jobs_inodes, streams};
use crate::base::context::{Flag, MAIN, in_program};
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::remote::descriptors::{own_numbers, plain_call};
use crate::remote::handover::IS_FORBIDDEN;
use crate::remote::identity::status;
use crate::remote::{self, parked};
use libc::c_int;
use lockclock::runtime;
use lockclock_sys::descriptor::ask_for_output;
use lockclock_sys::process::{FILES_VARIABLE, OUTPUT_VARIABLE};
use rustix::io::{Errno, FdFlags, fcntl_getfd};
use std::os::fd::AsRawFd;
use std::sync::OnceLock;

/// The most that is copied at once.
const PIECE_BYTES: usize = 256 << 10;

static IS_FILE: Flag = Flag::new();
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
    IS_FILE.set(is_file);
    MAY_ASK.set(is_file && !crate::restart::is_active());
}

/// To be told of each call.
pub fn before(call: SystemCall) {
    use libc::*;
    let descriptor = match call.number {
        SYS_splice | SYS_copy_file_range => call.arguments[2],
        SYS_lseek | SYS_pwrite64 | SYS_pwritev | SYS_pwritev2 | SYS_ftruncate | SYS_fallocate | SYS_fsync
        | SYS_fdatasync => call.arguments[0],
        _ => return,
    };
    // Asking takes a socket, for which a filter may kill the process. But a seek that fails stops the job too.
    if descriptor as c_int == STDOUT_FILENO && (call.number == SYS_lseek || !IS_FORBIDDEN.get()) {
        ask();
    }
}

/// A child that cannot be handed the file prints through the pipe. Its lines keep their place only while the program's go that way too.
pub fn before_spawn() {
    if !IS_FORBIDDEN.get() {
        ask();
    }
}

fn ask() {
    if MAY_ASK.get() && in_program() {
        let answer = runtime::on_private_stack(|| remote::try_ask(MAIN, take_over, ()));
        MAY_ASK.set(answer == Some(true));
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

/// Does a `sendfile` to the output by reads and writes. A pipe is only lent the source's pages, and its reader would find what those
/// hold by then.
pub fn send_copy(call: SystemCall, make: impl Fn(SystemCall) -> Result<usize, Errno>) -> Emulated {
    let [output, source, place, count, ..] = call.arguments;
    if call.number != libc::SYS_sendfile || output as c_int != libc::STDOUT_FILENO || !IS_FILE.get() {
        return None;
    }
    let is_jobs =
        |()| inodes()[0].is_some_and(|it| [jobs_inodes()[0], TAKEN.get().map(|it| it.1)].contains(&Some(it)));
    runtime::on_private_stack(move || remote::try_ask(MAIN, is_jobs, ()))?.then_some(())?;
    // SAFETY: each is given numbers, and the piece with at most its length.
    let make = |number, arguments: [usize; 4]| make(unsafe { SystemCall::new(number, arguments) });
    let seek = |offset, from: c_int| make(libc::SYS_lseek, [source, offset, from as usize, 0]);
    let start = if place == 0 { seek(0, libc::SEEK_CUR).ok()? } else { call.words::<1>(2)?[0] as usize };
    let mut piece = runtime::privately(|| vec![0_u8; count.min(PIECE_BYTES)]);
    let (address, mut sent) = (piece.as_mut_ptr().expose_provenance(), 0);
    let outcome = loop {
        let length =
            match make(libc::SYS_pread64, [source, address, piece.len().min(count - sent), start + sent]) {
                Ok(0) => break Some(Ok(0)),
                Ok(length) => length,
                // The kernel will say what is wrong with the call.
                Err(_) => break None,
            };
        match make(libc::SYS_write, [output, address, length, 0]) {
            Ok(written) => sent += written,
            Err(error) => break Some(Err(error)),
        }
    };
    runtime::privately(|| drop(piece));
    if sent == 0 {
        return outcome;
    } else if place == 0 {
        return Some(seek(start + sent, libc::SEEK_SET).map(|_| sent));
    }
    // SAFETY: the program has given it for that.
    unsafe { (place as *mut usize).write_unaligned(start + sent) };
    Some(Ok(sent))
}
