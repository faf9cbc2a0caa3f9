//! The pipes of other programs, as of `<(...)`, and their sockets. The SIGTERM that stops a job with `--data` may have ended
//! their writers, so the end of one counts as a child's failure does.

use super::{inherited, termination};
use crate::base::context::Flag;
use crate::base::system_call::{SystemCall, borrow};
use lockclock::runtime;
use lockclock_sys::warden::Suspicion;
use rustix::fs::{FileType, OFlags, Stat, fcntl_getfl, fstat};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketAddrAny, getpeername, getsockname};
use std::collections::BTreeSet;
use std::os::fd::RawFd;
use std::sync::Mutex;

/// The pipes that the process has opened by name, and whether it may have any of either kind.
static OPENED: Mutex<BTreeSet<(u64, u64)>> = Mutex::new(BTreeSet::new());
static HAS_OPENED: Flag = Flag::new();

/// To be called, within the runtime, for a pipe that is about to be opened by name.
pub(super) fn note_opening(status: &Stat) {
    if termination::adjourns() {
        OPENED.lock().expect("never poisoned").insert(inherited::identity(status));
        HAS_OPENED.set(true);
    }
}

/// To be called when the process may come to have a socket that leads to another program.
pub(super) fn note_socket() {
    HAS_OPENED.set(true);
}

/// Whether the call may read one.
pub(super) fn concerns(call: SystemCall) -> bool {
    call.taken_from().is_some() && termination::adjourns() && (HAS_OPENED.get() || inherited::has_extras())
}

/// What the warden must hear, if a call has found the end of one.
pub(super) fn suspicion(call: SystemCall, result: Result<usize, Errno>) -> Option<Suspicion> {
    if !matches!(result, Ok(0) | Err(Errno::CONNRESET)) || !concerns(call) {
        return None;
    }
    let file = call.taken_from()?;
    runtime::privately(|| {
        let (status, is_given) = (fstat(borrow(file)).ok()?, inherited::kind_of_extra(file).is_some());
        match FileType::from_raw_mode(status.st_mode) {
            FileType::Fifo => {
                let is_others = is_given
                    || OPENED.lock().expect("never poisoned").contains(&inherited::identity(&status));
                // If the read does not wait, there may have been no writer at all.
                let waits = fcntl_getfl(borrow(file)).is_ok_and(|flags| !flags.contains(OFlags::NONBLOCK));
                (is_others && waits).then_some(Suspicion::Strong)
            }
            FileType::Socket if is_given => Some(Suspicion::Strong),
            FileType::Socket => suspicion_of_socket(file),
            _ => None,
        }
    })
}

/// Many services end each answer by closing. A pair of the program's own, and standard input, have no name at either end.
fn suspicion_of_socket(file: RawFd) -> Option<Suspicion> {
    let has_name = |end: &SocketAddrAny| end.addr_len() as usize > size_of::<AddressFamily>();
    let is_others = getsockname(borrow(file)).is_ok_and(|it| has_name(&it))
        || getpeername(borrow(file)).is_ok_and(|it| it.as_ref().is_some_and(has_name));
    is_others.then_some(Suspicion::Brief)
}
