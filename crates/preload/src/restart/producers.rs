//! The pipes of other programs, as of `<(...)`, and their sockets. The SIGTERM that stops a job with `--data` may have ended
//! their writers, so the end of one counts as a child's failure does.

use super::{inherited, termination};
use crate::base::context::Flag;
use crate::base::system_call::{SystemCall, borrow};
use lockclock::runtime;
use lockclock_sys::warden::Suspicion;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, Stat, fstat};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketAddrAny, getpeername, getsockname};
use std::collections::BTreeSet;
use std::os::fd::RawFd;
use std::sync::Mutex;

struct Pipes {
    /// Those that the process has opened by name.
    opened: BTreeSet<(u64, u64)>,
    /// Those whose end a read has found, until they are closed.
    ended: BTreeSet<(u64, u64)>,
}

static PIPES: Mutex<Pipes> = Mutex::new(Pipes { opened: BTreeSet::new(), ended: BTreeSet::new() });
/// Whether the process may have opened a pipe or a socket.
static HAS_OPENED: Flag = Flag::new();

/// To be called, within the runtime, for a pipe that is about to be opened by name.
pub(super) fn note_opening(status: &Stat) {
    if termination::adjourns() {
        PIPES.lock().expect("never poisoned").opened.insert(inherited::identity(status));
        HAS_OPENED.set(true);
    }
}

/// To be called when the process may come to have a socket that leads to another program.
pub(super) fn note_socket() {
    HAS_OPENED.set(true);
}

/// Whether the call may read or close one.
pub(super) fn concerns(call: SystemCall) -> bool {
    (call.taken_from().is_some() || call.number == libc::SYS_close)
        && termination::adjourns()
        && (HAS_OPENED.get() || inherited::has_extras())
}

/// What the warden must hear, if a call is about to close a pipe whose end no read has found. The program may have learnt
/// of that from `poll`, or from a write that has failed. No checkpoint is taken while the pipe is open.
pub(super) fn suspicion_before(call: SystemCall) -> Option<Suspicion> {
    let file = (call.number == libc::SYS_close && concerns(call)).then_some(call.arguments[0] as RawFd)?;
    runtime::privately(|| {
        let status = (file >= 0).then(|| fstat(borrow(file)))?.ok()?;
        let is_known = PIPES.lock().expect("never poisoned").ended.remove(&inherited::identity(&status));
        (!is_known && has_ended(file, &status)).then_some(Suspicion::Ended)
    })
}

/// What the warden must hear, if a read has found the end of one.
pub(super) fn suspicion(call: SystemCall, result: Result<usize, Errno>) -> Option<Suspicion> {
    if !matches!(result, Ok(0) | Err(Errno::CONNRESET)) || !concerns(call) {
        return None;
    }
    let file = call.taken_from()?;
    runtime::privately(|| {
        let status = fstat(borrow(file)).ok()?;
        match FileType::from_raw_mode(status.st_mode) {
            FileType::Socket if inherited::kind_of_extra(file).is_some() => Some(Suspicion::Ended),
            FileType::Socket => suspicion_of_socket(file),
            _ => has_ended(file, &status).then(|| {
                PIPES.lock().expect("never poisoned").ended.insert(inherited::identity(&status));
                Suspicion::Ended
            }),
        }
    })
}

/// Whether it is another program's pipe, which that has opened and closed. A read that does not wait also finds an end
/// where there has been no writer yet.
fn has_ended(file: RawFd, status: &Stat) -> bool {
    let is_others = FileType::from_raw_mode(status.st_mode) == FileType::Fifo
        && (inherited::kind_of_extra(file).is_some()
            || PIPES.lock().expect("never poisoned").opened.contains(&inherited::identity(status)));
    let mut looks = [PollFd::from_borrowed_fd(borrow(file), PollFlags::empty())];
    // Only a hang-up or an error is shown. A look that fails leaves the doubt.
    is_others && poll(&mut looks, Some(&Timespec::default())) != Ok(0)
}

/// Many services end each answer by closing. A pair of the program's own, and standard input, have no name at either end.
fn suspicion_of_socket(file: RawFd) -> Option<Suspicion> {
    let has_name = |end: &SocketAddrAny| end.addr_len() as usize > size_of::<AddressFamily>();
    let is_others = getsockname(borrow(file)).is_ok_and(|it| has_name(&it))
        || getpeername(borrow(file)).is_ok_and(|it| it.as_ref().is_some_and(has_name));
    is_others.then_some(Suspicion::Ended)
}
