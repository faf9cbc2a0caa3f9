//! Calls after which a worker is another user than its warden, or has other files under the same names. The warden could not put
//! back what it changes from then on, so the job runs on but cannot go back.

use crate::base::system_call::SystemCall;
use libc::*;
use rustix::thread::{CapabilitySet, capabilities};

/// Whether it is a call of the `setuid` family that leaves every id as it is, or that will be refused.
pub fn changes_nothing(call: SystemCall) -> bool {
    let (users, groups) = ((SYS_getresuid, CapabilitySet::SETUID), (SYS_getresgid, CapabilitySet::SETGID));
    let ((getter, right), count) = match call.number {
        SYS_setuid => (users, 1),
        SYS_setreuid => (users, 2),
        SYS_setresuid => (users, 3),
        SYS_setgid => (groups, 1),
        SYS_setregid => (groups, 2),
        SYS_setresgid => (groups, 3),
        _ => return false,
    };
    let mut own = [0_u32; 3];
    // SAFETY: it fills those three.
    let get = unsafe { SystemCall::new(getter, own.each_mut().map(|it| (&raw mut *it).expose_provenance())) };
    let has_one = get.make_raw().is_ok() && own == [own[0]; 3];
    let keeps_it = call.arguments[..count].iter().all(|&it| [u32::MAX, own[0]].contains(&(it as u32)));
    has_one && (keeps_it || capabilities(None).is_ok_and(|it| !it.effective.contains(right)))
}

/// What such a call does, in words that follow "the program".
pub fn estrangement(call: SystemCall) -> Option<&'static str> {
    match call.number {
        SYS_setuid | SYS_setreuid | SYS_setresuid | SYS_setfsuid => Some("changed its user"),
        SYS_setgid | SYS_setregid | SYS_setresgid | SYS_setfsgid => Some("changed its group"),
        SYS_chroot => Some("changed its root"),
        SYS_setns => Some("changed its namespaces"),
        SYS_unshare if call.arguments[0] as c_int & CLONE_NEWNS != 0 => Some("changed its namespaces"),
        _ => None,
    }
}
