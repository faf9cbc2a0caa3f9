//! `membarrier`, by which one thread makes a fence in all the others.
//!
//! The kernel knows only the caller's process. So it is said to have no such call, and libraries fall back on real fences.

use super::is_worker;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::{single_thread, stop};
use rustix::io::Errno;

/// The commands that make a fence: `GLOBAL`, `GLOBAL_EXPEDITED` and `PRIVATE_EXPEDITED`.
const FENCES: [libc::c_int; 3] = [1, 1 << 1, 1 << 3];

pub fn emulate(call: SystemCall) -> Emulated {
    if call.number != libc::SYS_membarrier || !is_worker() {
        return None;
    }
    if FENCES.contains(&(call.arguments[0] as libc::c_int)) && !single_thread::is_single() {
        stop(format_args!(
            "called membarrier, which cannot reach other threads here; use a fence in each if its query or registration fails"
        ));
    }
    Some(Err(Errno::NOSYS))
}
