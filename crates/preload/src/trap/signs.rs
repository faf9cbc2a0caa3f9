//! Which calls are [signs](signs) to another program, or may bring one.

use crate::base::context::Flag;
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::base::system_calls::Deed;
use crate::remote::descriptors::is_own;
use crate::services::mappings::{outsiders, signs};
use crate::services::output;
use libc::{O_CREAT, O_TRUNC, c_int};
use rustix::fs::{OFlags, fcntl_getfl};

/// Whether this thread has used a lock on a file. To close any descriptor may then give one up.
static HAS_LOCKED: Flag = Flag::new();

fn is_sign(call: SystemCall) -> bool {
    use Deed::*;
    let is_only_read =
        |it| is_own(it) && fcntl_getfl(borrow(it)).is_ok_and(|it| it & OFlags::RWMODE == OFlags::RDONLY);
    match call.deed() {
        // The output has seen to its own.
        Write { .. } => !output::comes_before_stores(call) && !output::IS_PRINTING_EARLY.get(),
        Close(index) => HAS_LOCKED.get() || !is_only_read(call.arguments[index] as c_int),
        Open => call.open_flags().is_some_and(|flags| flags & (O_CREAT | O_TRUNC) != 0),
        // A child may be polling the file.
        Wait => call.number != libc::SYS_sched_yield,
        Copy | Send | Shutdown | Sync | SyncAll | Resize | Date | Alter | Create | Remove | Rename | Lock
        | Meet | Signal => true,
        Read { .. } | Receive | Seek | Examine | AwaitEvent | Sleep | Toil | Nothing => false,
    }
}

/// Has `make` make a call, and keeps mappings in step with any program that may notice it, or may have decided its result.
pub fn around(call: SystemCall, make: impl FnOnce(SystemCall) -> Emulated) -> Emulated {
    let deed = call.deed();
    HAS_LOCKED.set(HAS_LOCKED.get() || deed == Deed::Lock);
    if deed == Deed::Nothing || !signs::apply() {
        return make(call);
    } else if is_sign(call) {
        signs::before_giving();
    } else if matches!(deed, Deed::Read { .. } | Deed::Receive | Deed::AwaitEvent | Deed::Sleep) {
        signs::before_waiting();
    }
    let may_hear = match deed {
        Deed::Lock | Deed::Meet => true,
        // Even a failure is news, such as that a child has removed a name.
        Deed::Examine | Deed::Open | Deed::Create | Deed::Remove | Deed::Rename => outsiders::may_share(),
        _ => false,
    };
    if !may_hear {
        return make(call);
    }
    let result = make(call).unwrap_or_else(|| call.make_staged());
    signs::after_taking();
    Some(result)
}
