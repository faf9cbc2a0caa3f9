//! Which calls may tell a thread that another has done something, by a way that carries no reading of the program's [clock].

use crate::base::clock;
use crate::base::context::{in_program, is_alone};
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::system_calls::Deed;
use crate::remote::descriptors::{is_channel, is_own};
use libc::c_int;
use lockclock::runtime;

/// Even a failure can, such as that a name has been removed.
fn may_bring_news(call: SystemCall) -> bool {
    use Deed::*;
    let [first, second, ..] = call.arguments.map(|argument| argument as c_int);
    match call.deed() {
        Read { .. }
        | Receive
        | Send
        | Copy
        | Seek
        | Examine
        | Open
        | Resize
        | Date
        | Alter
        | Create
        | Remove
        | Rename
        | Lock
        | Meet
        | AwaitEvent => true,
        // A pipe has room once somebody has read it. The answer for another worker's descriptor may be that too.
        Write { .. } => first > libc::STDERR_FILENO && (!is_own(first) || is_channel(first)),
        Wait => call.number != libc::SYS_sched_yield,
        Signal => call.number == libc::SYS_kill && second == 0,
        Nothing => call.number == libc::SYS_ioctl,
        Shutdown | Close(_) | Sync | SyncAll | Sleep | Toil => false,
    }
}

/// Has `make` make a call. One that may bring news is not left to a stub, since it must be noted when it is over.
pub fn around(call: SystemCall, make: impl FnOnce() -> Emulated) -> Emulated {
    if !(runtime::has_several_clocks() && in_program() && !is_alone() && may_bring_news(call)) {
        return make();
    }
    let result = make().unwrap_or_else(|| call.make_staged());
    clock::note_news();
    Some(result)
}
