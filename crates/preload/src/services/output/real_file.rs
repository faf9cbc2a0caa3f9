//! Where the job's output is a file, a worker has that file, or a [spool](lockclock_sys::spool) in its place. With
//! `--tag-output` it has a socket.

use super::{inodes, jobs_inodes};
use crate::base::context::{Flag, MAIN};
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::remote;
use libc::c_int;
use lockclock::runtime::{self, Deadline};
use lockclock_sys::process::{FILES_VARIABLE, MADE_A_LOG};
use lockclock_sys::spool::{self, is_spool};
use rustix::fs::{FlockOperation, OFlags, fcntl_getfl, fcntl_setfl, flock, fstat};
use rustix::io::Errno;
use rustix::stdio::stdout;
use std::os::fd::BorrowedFd;
use std::time::Duration;

/// The most that is copied at once.
const PIECE_BYTES: usize = 256 << 10;
const ROOM_POLL: Duration = Duration::from_millis(10);

static IS_FILE: Flag = Flag::new();
static IS_SPOOLED: Flag = Flag::new();
/// As [`MADE_A_LOG`] says.
pub static IS_MADE_A_LOG: Flag = Flag::new();
static HAS_SOUGHT: Flag = Flag::new();

pub fn start() {
    let digits = std::env::var(FILES_VARIABLE).unwrap_or_default();
    IS_FILE.set(digits.contains('1'));
    IS_MADE_A_LOG.set(digits.contains(MADE_A_LOG));
    IS_SPOOLED.set(is_spool(stdout()));
}

fn is_spools(file: BorrowedFd) -> bool {
    runtime::on_private_stack(move || runtime::privately(|| is_spool(file)))
}

fn has_spool() -> bool {
    is_spools(stdout())
}

/// Whether the program's standard output is a spool.
pub fn is_spooled() -> bool {
    IS_SPOOLED.get()
        && runtime::on_private_stack(|| remote::try_ask(MAIN, |()| has_spool(), ())) == Some(true)
}

/// To be told of each of the program's calls.
pub fn before(call: SystemCall) {
    use libc::*;
    let [descriptor, offset, from, ..] = call.arguments;
    let cuts_a_duplicate =
        || call.number == SYS_ftruncate && descriptor as c_int >= 0 && is_spools(borrow(descriptor as c_int));
    if !IS_SPOOLED.get() || descriptor as c_int != STDOUT_FILENO && !cuts_a_duplicate() {
        return;
    }
    match call.number {
        SYS_write | SYS_writev => await_room(),
        SYS_lseek if offset == 0 && from as c_int != SEEK_SET => {}
        SYS_lseek | SYS_pwrite64 | SYS_pwritev | SYS_pwritev2 | SYS_ftruncate | SYS_fallocate
            if !HAS_SOUGHT.replace(true) =>
        {
            match super::is_printer() {
                true => keep_pieces(()),
                false => _ = runtime::on_private_stack(|| remote::try_ask(MAIN, keep_pieces, ())),
            }
        }
        _ => {}
    }
    if call.number == SYS_ftruncate
        && runtime::on_private_stack(move || remote::try_ask(MAIN, cuts_a_log, offset as i64)) == Some(true)
    {
        stop(format_args!(
            "shortened its standard output, which is a file that is appended to; redirect it by > and not by >>"
        ));
    }
}

/// Others may have appended to such a file, so the spool's lengths are not its own.
fn cuts_a_log(length: i64) -> bool {
    has_spool()
        && fcntl_getfl(stdout()).is_ok_and(|it| it.contains(OFlags::APPEND))
        && fstat(stdout()).is_ok_and(|it| (0..it.st_size).contains(&length))
}

/// Has the spool's reader keep what the program may come back to.
fn keep_pieces((): ()) {
    if has_spool() {
        let end_log = || fcntl_setfl(stdout(), fcntl_getfl(stdout())? - OFlags::APPEND);
        rustix::io::retry_on_intr(|| flock(stdout(), FlockOperation::LockShared))
            .and_then(|()| if IS_MADE_A_LOG.get() { end_log() } else { Ok(()) })
            .unwrap_or_else(|error| runtime::fatal(format_args!("cannot lock the output's spool: {error}")));
    }
}

/// Waits while the spool's reader is far behind, as it would for a pipe's.
pub(super) fn await_room() {
    const BLOCK_BYTES: u64 = 512;
    let is_full = || fstat(stdout()).is_ok_and(|it| it.st_blocks as u64 * BLOCK_BYTES > spool::MAX_BYTES);
    while IS_SPOOLED.get() && runtime::on_private_stack(is_full) && has_spool() {
        Deadline::after(ROOM_POLL).sleep();
    }
}

/// Does a `sendfile` to the output by reads and writes. A socket is only lent the source's pages, and its reader would find what those
/// hold by then.
pub fn send_copy(call: SystemCall, make: impl Fn(SystemCall) -> Result<usize, Errno>) -> Emulated {
    let [output, source, place, count, ..] = call.arguments;
    if call.number != libc::SYS_sendfile || output as c_int != libc::STDOUT_FILENO || !IS_FILE.get() {
        return None;
    }
    let is_jobs = |()| inodes()[0].is_some_and(|it| jobs_inodes()[0] == Some(it));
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
