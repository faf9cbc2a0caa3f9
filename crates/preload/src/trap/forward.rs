//! A system call on another thread's descriptor is made in the process that opened it.
//!
//! There is one open file, so its offset, its locks and the order of its writes are what they would be in one process.

use super::forwarded::Forwarded;
use super::sequel::Sequel;
use super::{channels, polling, series};
use crate::base::signals;
use crate::base::signature::{Argument, Signature};
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::{self, descriptors};
use crate::services::output;
use crate::synchronisation;
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use rustix::io::Errno;

/// Makes the call elsewhere, if it is on another thread's descriptor.
///
/// # Safety
/// The call's pointers must be null or good.
pub unsafe fn if_foreign(call: SystemCall, signature: Signature) -> Emulated {
    let mut attempt = || {
        // SAFETY: the caller's promise.
        unsafe {
            match owner_for(call, signature) {
                None => polling::if_foreign(call),
                Some(owner) => make_for_program(owner, call, signature).map(Some),
            }
        }
    };
    descriptors::with_owners(&mut attempt).unwrap_or(Some(Err(Errno::BADF)))
}

fn descriptors_of(call: SystemCall, signature: Signature) -> impl Iterator<Item = c_int> {
    let arguments = signature.into_iter().zip(call.arguments);
    let numbers = arguments.filter(|(kind, _)| matches!(kind, Argument::Descriptor));
    numbers.map(|(_, number)| number as c_int).filter(|&number| number >= 0)
}

/// The other worker that has all of the call's descriptors, if any has one.
fn owner_for(call: SystemCall, signature: Signature) -> Option<WorkerId> {
    let owned = |number| Some((number, descriptors::owner_of(number)?));
    let (number, owner) = descriptors_of(call, signature).find_map(owned)?;
    let is_elsewhere = |other| descriptors::owner_of(other) != Some(owner);
    let replaces = matches!(call.number, libc::SYS_dup2 | libc::SYS_dup3);
    if descriptors_of(call, signature).any(is_elsewhere)
        || replaces && is_elsewhere(call.arguments[1] as c_int)
    {
        descriptors::refuse_others(number, "made one system call on another thread's file and on");
    } else if matches!(call.number, libc::SYS_mmap | libc::SYS_fchdir) {
        descriptors::refuse_others(number, "mapped code or a device, or changed its directory, through");
    }
    Some(owner)
}

/// `None` if the descriptors are not `owner`'s any more.
unsafe fn make_for_program(
    owner: WorkerId,
    call: SystemCall,
    signature: Signature,
) -> Option<Result<usize, Errno>> {
    // SAFETY: the caller's promise.
    unsafe {
        descriptors_of(call, signature).for_each(output::before_use);
        channels::before_foreign(call);
        let sequel = Sequel::of(call);
        let result = make_in(owner, call, signature)?;
        if result == Err(Errno::PIPE) && raises_on_broken_pipe(call) {
            signals::raise(libc::SIGPIPE);
        }
        synchronisation::refresh();
        Some(sequel.follow(owner, result).inspect(|_| series::note(owner, call)))
    }
}

/// Makes a call in another worker's process. A signal's handler interrupts it, as if it were made here.
///
/// # Safety
/// The call's pointers must be null or good.
pub unsafe fn make_in(
    worker: WorkerId,
    call: SystemCall,
    signature: Signature,
) -> Option<Result<usize, Errno>> {
    loop {
        // SAFETY: the caller's promise.
        let errand = unsafe { Forwarded::pack(call, signature, descriptors_of(call, signature).collect()) };
        let (result, is_restarted) = runtime::privately(|| {
            Some((errand.send(worker, remote::is_signalled)?, remote::is_restarted()))
        })?;
        if result != Err(Errno::INTR) || !is_restarted || call.awaits_event() {
            return Some(result);
        }
    }
}

fn raises_on_broken_pipe(call: SystemCall) -> bool {
    call.number != libc::SYS_sendto || call.arguments[3] as c_int & libc::MSG_NOSIGNAL == 0
}
