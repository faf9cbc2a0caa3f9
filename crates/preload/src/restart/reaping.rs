//! Waits for children, whose ends matter to the warden and to [`termination`].

use super::termination;
use crate::base::system_call::SystemCall;
use libc::{c_int, pid_t, siginfo_t};
use lockclock_sys::warden::{FromWorker, Suspicion, since_boot};
use rustix::io::Errno;

/// Room for what either call tells, and which numbers of a `siginfo_t` are the child's id and status.
type Outcome = [c_int; size_of::<siginfo_t>() / size_of::<c_int>()];
const CHILD: usize = 4;
const STATUS: usize = 6;

/// Whether a call must be made by [`wait`].
pub fn concerns(call: SystemCall) -> bool {
    [libc::SYS_wait4, libc::SYS_waitid].contains(&call.number)
}

/// Makes a wait for a child, whose pointers must be private. It has the warden told of the child's end.
pub fn wait(mut call: SystemCall, tell: fn(&FromWorker)) -> Result<usize, Errno> {
    let is_wait4 = call.number == libc::SYS_wait4;
    let could_answer = if termination::adjourns() { peek(call)?.map(termination::note_ending) } else { None };
    // Where the call's pointer to the outcome is, and which number of that is the status.
    let (index, status) = if is_wait4 { (1, 0) } else { (2, STATUS) };
    let mut own: Outcome = [0; _];
    if call.arguments[index] == 0 {
        // SAFETY: it is large enough for either call, and outlives it.
        call = unsafe { call.with(index, own.as_mut_ptr() as usize) };
    }
    let result = call.make_raw()?;
    // SAFETY: the kernel has just written there. A `wait4` that gives 0 has not.
    let told = |place| unsafe { (call.arguments[index] as *const c_int).add(place).read_unaligned() };
    if if is_wait4 { result > 0 } else { told(CHILD) > 0 } {
        let is_last = !lockclock_sys::ancestry::has_children();
        if let Some(suspicion) =
            termination::note_end(told(status), could_answer.unwrap_or(Some(Suspicion::Strong)), is_last)
        {
            tell(&FromWorker::ChildFailed(suspicion, since_boot()));
        }
        if is_last {
            lockclock::runtime::privately(super::untouched::take_back);
        }
        tell(&FromWorker::Reaped);
    }
    Ok(result)
}

/// Waits as the call would, and gives the child that it is about to find. Any error but an interruption is left for the call.
fn peek(call: SystemCall) -> Result<Option<pid_t>, Errno> {
    let [first, second, third, fourth, ..] = call.arguments;
    let (kind, id, options) = match first as pid_t {
        _ if call.number == libc::SYS_waitid => (first, second, fourth),
        -1 => (libc::P_ALL as usize, 0, third | libc::WEXITED as usize),
        group @ ..=0 => {
            (libc::P_PGID as usize, group.unsigned_abs() as usize, third | libc::WEXITED as usize)
        }
        child => (libc::P_PID as usize, child as usize, third | libc::WEXITED as usize),
    };
    let mut outcome: Outcome = [0; _];
    let arguments = [kind, id, outcome.as_mut_ptr() as usize, options | libc::WNOWAIT as usize, 0];
    // SAFETY: the outcome is large enough, and outlives the call.
    match unsafe { SystemCall::new(libc::SYS_waitid, arguments) }.make_raw() {
        Err(Errno::INTR) => Err(Errno::INTR),
        _ => Ok(Some(outcome[CHILD]).filter(|&child| child > 0)),
    }
}
