//! Where the job's output is a file, a worker has that file, or a [spool](lockclock_sys::spool) in its place. With
//! `--tag-output` it has a socket.
//!
//! A spool is a plain file: the kernel makes every call on it, and gives each opening its own offset and flags. Only what it cannot stand
//! in for stops the job, which is a lock, and a read of bytes that it may not have. A job that has named no mode takes a [`loan`] instead.

use super::{inodes, is_spools, jobs_inodes, loan};
use crate::base::context::{Flag, MAIN, is_rank, me};
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::remote::{self, Carried, descriptors};
use libc::c_int;
use lockclock::runtime::{self, Deadline};
use lockclock_sys::process::FILES_VARIABLE;
use lockclock_sys::spool::{self, is_spool};
use rustix::fs::{FlockOperation, flock, fstat};
use rustix::io::Errno;
use rustix::stdio::stdout;
use std::time::Duration;

/// The most that is copied at once.
const PIECE_BYTES: usize = 256 << 10;
const BLOCK_BYTES: u64 = 512;
const ROOM_POLL: Duration = Duration::from_millis(10);

static IS_FILE: Flag = Flag::new();
static IS_SPOOLED: Flag = Flag::new();
static HAS_SOUGHT: Flag = Flag::new();
/// Whether the program has opened the spool for reading.
static MAY_BE_READ: Flag = Flag::new();

pub fn start() {
    let digits = std::env::var(FILES_VARIABLE).unwrap_or_default();
    IS_FILE.set(digits.contains('1'));
    IS_SPOOLED.set(is_spool(stdout()));
}

fn has_spool() -> bool {
    is_spools(stdout())
}

/// To be told of each of the program's calls. It answers those that must not be made in a spool.
pub fn before(call: SystemCall) -> Emulated {
    use libc::*;
    let (descriptor, second) = (call.arguments[0] as c_int, call.arguments[1]);
    if !IS_SPOOLED.get() || descriptor < 0 {
        return None;
    }
    if loan::is_possible() && is_lock(call) {
        at_owner(descriptor, loan::take_for_lock, descriptor);
    } else if loan::concerns(call)
        && descriptors::owner_of(descriptor).is_none()
        && let answer @ Some(_) = loan::before(call, SystemCall::make_staged)
    {
        return answer;
    }
    match call.number {
        SYS_write | SYS_writev if descriptor == STDOUT_FILENO => await_room(),
        // That would take memory, which nothing frees beyond the end.
        SYS_fallocate if second as c_int == FALLOC_FL_KEEP_SIZE && length_of(descriptor).is_some() => {
            return Some(Ok(0));
        }
        SYS_ftruncate if length_of(descriptor).is_some() => note_sought(),
        _ if is_lock(call) && length_of(descriptor).is_some() => stop(format_args!(
            "asked for a lock on its standard output, whose file this machine only stands in for; lock a file that it opens by name"
        )),
        _ if descriptor == STDOUT_FILENO && may_overwrite(call) => note_sought(),
        _ => {}
    }
    before_call_here(call);
    None
}

/// The same for a call that a deputy is to make for another thread.
pub fn before_deputys_call(call: SystemCall) -> Emulated {
    let may_be_on_spool = IS_SPOOLED.get() && call.arguments[0] as c_int >= 0;
    may_be_on_spool.then(|| loan::before(call, SystemCall::make)).flatten().or_else(|| {
        before_call_here(call);
        None
    })
}

fn before_call_here(call: SystemCall) {
    use libc::*;
    let descriptor = call.arguments[0] as c_int;
    let is_on_spool = || IS_SPOOLED.get() && descriptor >= 0 && is_spools(borrow(descriptor));
    let reads = matches!(call.number, SYS_read | SYS_readv | SYS_pread64 | SYS_preadv | SYS_preadv2);
    if !HAS_SOUGHT.get() && may_overwrite(call) && super::is_printer() && is_on_spool() {
        note_sought();
    } else if reads && MAY_BE_READ.get() && is_on_spool() && !is_whole(descriptor) {
        stop(format_args!("read /dev/stdout, of which only the last part is at hand; open its file by name"));
    }
}

/// To be called before the program opens one of its streams by name.
pub(super) fn before_reopening(descriptor: c_int) {
    if IS_SPOOLED.get() && loan::is_possible() {
        at_owner(descriptor, loan::take_for, descriptor);
    }
}

/// A child has `main`'s descriptors, or on another machine those of its own thread's process.
pub(super) fn before_spawn() {
    if IS_SPOOLED.get() && loan::is_possible() {
        loan::take();
        if me() != MAIN {
            runtime::on_private_stack(|| remote::try_ask(MAIN, |()| loan::take(), ()));
        }
    }
}

/// Whether a spool has all of its file, and is too short for any piece to be freed.
fn is_whole(spool: c_int) -> bool {
    let status = runtime::on_private_stack(move || fstat(borrow(spool)));
    status
        .is_ok_and(|it| it.st_size as u64 <= (it.st_blocks as u64 * BLOCK_BYTES).min(2 * spool::PIECE_BYTES))
}

fn is_lock(call: SystemCall) -> bool {
    use libc::*;
    let commands = [F_GETLK, F_SETLK, F_SETLKW, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW];
    call.number == SYS_flock || call.number == SYS_fcntl && commands.contains(&(call.arguments[1] as c_int))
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

/// The spool's length, if one of the program's descriptors leads to that.
fn length_of(descriptor: c_int) -> Option<u64> {
    let find = |descriptor: c_int| {
        let file = Some(borrow(descriptor)).filter(|&it| is_spools(it))?;
        Some(fstat(file).ok()?.st_size as u64)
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

/// Notes that the program has got this descriptor by opening one of its streams by name, with these flags.
pub(super) fn note_reopened(descriptor: c_int, flags: c_int) {
    let Some(length) = IS_SPOOLED.get().then(|| length_of(descriptor)).flatten() else { return };
    if flags & libc::O_ACCMODE != libc::O_WRONLY {
        at_owner(descriptor, |()| MAY_BE_READ.set(true), ());
    }
    // It writes from the first byte on, which needs no seek.
    if length > 0 && flags & libc::O_APPEND == 0 {
        note_sought();
    }
}

/// Has the spool's reader keep what the program may come back to.
fn keep_pieces((): ()) {
    if has_spool() {
        rustix::io::retry_on_intr(|| flock(stdout(), FlockOperation::LockShared))
            .unwrap_or_else(|error| runtime::fatal(format_args!("cannot lock the output's spool: {error}")));
    }
}

/// Waits while the spool's reader is far behind, as it would for a pipe's.
pub(super) fn await_room() {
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
