//! The pipes of other programs, as of `<(...)`. The SIGTERM that stops a job with `--data` may have ended their writers, so the
//! end of one counts as a child's failure does.

use super::{inherited, termination};
use crate::base::context::Flag;
use crate::base::system_call::{SystemCall, borrow};
use lockclock::runtime;
use rustix::fs::{FileType, OFlags, Stat, fcntl_getfl, fstat};
use std::collections::BTreeSet;
use std::os::fd::RawFd;
use std::sync::Mutex;

/// Those that the process has opened by name, and whether there are any.
static OPENED: Mutex<BTreeSet<(u64, u64)>> = Mutex::new(BTreeSet::new());
static HAS_OPENED: Flag = Flag::new();

/// To be called, within the runtime, for a pipe that is about to be opened by name.
pub(super) fn note_opening(status: &Stat) {
    if termination::adjourns() {
        OPENED.lock().expect("never poisoned").insert(inherited::identity(status));
        HAS_OPENED.set(true);
    }
}

/// Whether the call may read one.
pub(super) fn concerns(call: SystemCall) -> bool {
    [libc::SYS_read, libc::SYS_readv].contains(&call.number)
        && termination::adjourns()
        && (HAS_OPENED.get() || inherited::has_extras())
}

/// Whether a call that has given 0 has found the end of one. If it does not wait, there may have been no writer at all.
pub(super) fn has_found_end(call: SystemCall) -> bool {
    let file = call.arguments[0] as RawFd;
    let is_others = |status: Stat| {
        FileType::from_raw_mode(status.st_mode).is_fifo()
            && (inherited::kind_of_extra(file).is_some()
                || OPENED.lock().expect("never poisoned").contains(&inherited::identity(&status)))
    };
    concerns(call)
        && runtime::privately(|| fstat(borrow(file)).is_ok_and(is_others))
        && fcntl_getfl(borrow(file)).is_ok_and(|flags| !flags.contains(OFlags::NONBLOCK))
}
