//! Where the job's output is a file, a worker has that file, or a [spool](lockclock_sys::spool) in its place. With
//! `--tag-output` it has a socket.

use super::{appending, inodes, is_spools, jobs_inodes};
use crate::base::context::{Flag, MAIN, is_rank};
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::remote::{self, Carried, descriptors};
use libc::c_int;
use lockclock::runtime::{self, Deadline};
use lockclock_sys::process::{FILES_VARIABLE, MADE_A_LOG};
use lockclock_sys::spool::{self, is_spool};
use rustix::fs::{FlockOperation, OFlags, fcntl_getfl, fcntl_setfl, flock, fstat, tell};
use rustix::io::Errno;
use rustix::stdio::stdout;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The most that is copied at once.
const PIECE_BYTES: usize = 256 << 10;
const ROOM_POLL: Duration = Duration::from_millis(10);

static IS_FILE: Flag = Flag::new();
static IS_SPOOLED: Flag = Flag::new();
/// As [`MADE_A_LOG`] says.
pub static IS_MADE_A_LOG: Flag = Flag::new();
static HAS_SOUGHT: Flag = Flag::new();
/// The descriptor that this thread has last got for `/dev/stdout`, and its offset then.
static REOPENED: AtomicI32 = AtomicI32::new(-1);
static REOPENED_AT: AtomicU64 = AtomicU64::new(0);

pub fn start() {
    let digits = std::env::var(FILES_VARIABLE).unwrap_or_default();
    IS_FILE.set(digits.contains('1'));
    IS_MADE_A_LOG.set(digits.contains(MADE_A_LOG));
    IS_SPOOLED.set(is_spool(stdout()));
}

fn has_spool() -> bool {
    is_spools(stdout())
}

/// Whether the program's standard output is a spool.
pub fn is_spooled() -> bool {
    IS_SPOOLED.get()
        && runtime::on_private_stack(|| remote::try_ask(MAIN, |()| has_spool(), ())) == Some(true)
}

/// To be told of each of the program's calls. It answers those that must not be made in a spool.
pub fn before(call: SystemCall) -> Emulated {
    use libc::*;
    let (descriptor, second) = (call.arguments[0] as c_int, call.arguments[1]);
    if !IS_SPOOLED.get() || descriptor < 0 {
        return None;
    }
    match call.number {
        SYS_write | SYS_writev if descriptor == STDOUT_FILENO => await_room(),
        SYS_close if descriptor == REOPENED.load(Relaxed) => REOPENED.store(-1, Relaxed),
        // That would take memory, which nothing frees beyond the end.
        SYS_fallocate if second as c_int == FALLOC_FL_KEEP_SIZE && state_of(descriptor).is_some() => {
            return Some(Ok(0));
        }
        SYS_ftruncate => {
            if let made @ Some(_) = before_cut(descriptor, u64::try_from(second as i64).ok()?) {
                return made;
            }
        }
        _ if descriptor == STDOUT_FILENO && may_overwrite(call) => note_sought(),
        _ => {}
    }
    before_call_here(call)
}

/// To be told of each call that this process makes for another thread. It answers those that must not be made.
pub fn before_call_here(call: SystemCall) -> Emulated {
    let descriptor = call.arguments[0] as c_int;
    if IS_SPOOLED.get()
        && !HAS_SOUGHT.get()
        && may_overwrite(call)
        && super::is_printer()
        && descriptor >= 0
        && is_spools(borrow(descriptor))
    {
        note_sought();
    }
    appending::before(call)
}

fn may_overwrite(call: SystemCall) -> bool {
    use libc::*;
    let [_, offset, from, ..] = call.arguments;
    call.number == SYS_lseek && (offset != 0 || from as c_int == SEEK_SET)
        || matches!(call.number, SYS_pwrite64 | SYS_pwritev | SYS_pwritev2 | SYS_fallocate)
}

fn note_sought() {
    match super::is_printer() {
        _ if HAS_SOUGHT.get() => {}
        true => keep_pieces(()),
        false => _ = runtime::on_private_stack(|| remote::try_ask(MAIN, keep_pieces, ())),
    }
    HAS_SOUGHT.set(true);
}

/// A descriptor of the spool.
#[derive(Serialize, Deserialize)]
struct State {
    appends: bool,
    offset: u64,
    length: u64,
}

/// That of one of the program's descriptors, if it leads to the spool.
fn state_of(descriptor: c_int) -> Option<State> {
    let find = |descriptor: c_int| {
        let file = Some(borrow(descriptor)).filter(|&it| is_spools(it))?;
        let appends = fcntl_getfl(file).ok()?.contains(OFlags::APPEND);
        Some(State { appends, offset: tell(file).ok()?, length: fstat(file).ok()?.st_size as u64 })
    };
    at_owner(descriptor, find, descriptor)?
}

/// Has the work done by the process that has one of the program's descriptors.
fn at_owner<A: Carried, R: Carried>(descriptor: c_int, work: fn(A) -> R, argument: A) -> Option<R> {
    match if is_rank() { None } else { descriptors::owner_of(descriptor) } {
        Some(owner) => runtime::on_private_stack(move || remote::try_ask(owner, work, argument)),
        None => runtime::on_private_stack(move || Some(work(argument))),
    }
}

/// Notes that the program has been given this duplicate for `/dev/stdout`, which it had opened with these flags.
pub(super) fn note_reopened(descriptor: c_int, flags: c_int) {
    super::flush_own();
    at_owner(descriptor, appending::note, (descriptor, flags));
    REOPENED_AT.store(state_of(descriptor).map_or(0, |it| it.offset), Relaxed);
    REOPENED.store(descriptor, Relaxed);
}

fn before_cut(descriptor: c_int, length: u64) -> Emulated {
    let spool = state_of(descriptor)?;
    let origin = if descriptor == REOPENED.load(Relaxed) { REOPENED_AT.load(Relaxed) } else { 0 };
    if origin > 0 && !HAS_SOUGHT.get() && length < spool.offset {
        // It counts from where it has opened the file. Fortran's runtime so cuts off what follows its first record.
        if origin + length == spool.length {
            return Some(Ok(0));
        }
        stop(format_args!(
            "shortened /dev/stdout, which has other output too; print to standard output itself"
        ));
    }
    // Others may have appended to such a file, so the spool's lengths are not its own.
    if spool.appends && !IS_MADE_A_LOG.get() && length < spool.length {
        stop(format_args!(
            "shortened its standard output, which is a file that is appended to; redirect it by > and not by >>"
        ));
    }
    note_sought();
    None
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
