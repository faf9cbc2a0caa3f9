//! A system call on another thread's descriptor is made in the process that opened it.
//!
//! There is one open file, so its offset, its locks and the order of its writes are what they would be in one process.

use super::forwarded::Forwarded;
use super::sequel::Sequel;
use super::{channels, polling, series};
use crate::base::signals;
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::descriptors;
use crate::services::output;
use crate::synchronisation;
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use rustix::io::Errno;

/// Makes the call elsewhere, if it is on another thread's descriptor.
pub fn if_foreign(call: SystemCall) -> Emulated {
    let attempt = || match owner_for(call) {
        Some(owner) => make_for_program(owner, call).map(Some),
        None => polling::Wait::if_foreign(call).map_or(Some(None), |wait| wait.run().map(Some)),
    };
    descriptors::with_owners(attempt).unwrap_or(Some(Err(Errno::BADF)))
}

/// The other worker that has all of the call's descriptors, if any has one.
fn owner_for(call: SystemCall) -> Option<WorkerId> {
    let owned = |number| Some((number, descriptors::owner_of(number)?));
    let (number, owner) = call.descriptors().find_map(owned)?;
    let is_elsewhere = |other| descriptors::owner_of(other) != Some(owner);
    let replaces = matches!(call.number, libc::SYS_dup2 | libc::SYS_dup3);
    if call.descriptors().any(is_elsewhere) || replaces && is_elsewhere(call.arguments[1] as c_int) {
        descriptors::refuse_others(number, "made one system call on another thread's file and on");
    } else if matches!(call.number, libc::SYS_mmap | libc::SYS_fchdir) {
        descriptors::refuse_others(number, "mapped code or a device, or changed its directory, through");
    }
    Some(owner)
}

/// `None` if the descriptors are not `owner`'s any more.
fn make_for_program(owner: WorkerId, call: SystemCall) -> Option<Result<usize, Errno>> {
    call.descriptors().for_each(output::before_use);
    channels::before_foreign(call);
    let sequel = Sequel::of(call);
    let result = make_in(owner, call)?;
    if result == Err(Errno::PIPE) && raises_on_broken_pipe(call) {
        signals::raise(libc::SIGPIPE);
    }
    synchronisation::refresh();
    Some(sequel.follow(owner, result).inspect(|_| series::note(owner, call)))
}

/// Makes a call in another worker's process. A signal's handler interrupts it, as if it were made here.
pub fn make_in(worker: WorkerId, call: SystemCall) -> Option<Result<usize, Errno>> {
    loop {
        let rpc = Forwarded::pack(call, call.descriptors().collect());
        let (result, is_restarted) =
            runtime::privately(|| Some((rpc.send(worker, signals::is_signalled)?, signals::is_restarted())))?;
        if result != Err(Errno::INTR) || !is_restarted || call.awaits_event() {
            return Some(result);
        }
    }
}

fn raises_on_broken_pipe(call: SystemCall) -> bool {
    call.number != libc::SYS_sendto || call.arguments[3] as c_int & libc::MSG_NOSIGNAL == 0
}
