//! Which calls are [signs] to another program, or may bring one.

use crate::base::context::{Flag, in_program};
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::base::system_calls::Deed;
use crate::remote::descriptors::{is_own, regular};
use crate::remote::mapped;
use crate::services::mappings::{outsiders, routine, signs};
use crate::services::output;
use libc::{O_CREAT, O_TRUNC, c_int};
use lockclock::runtime;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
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

/// Whether it may send or receive a descriptor, or give a name to the file of one.
fn may_pass_files(call: SystemCall) -> bool {
    if call.number == libc::SYS_linkat {
        return call.arguments[4] as c_int & (libc::AT_EMPTY_PATH | libc::AT_SYMLINK_FOLLOW) != 0;
    }
    let is_message =
        [libc::SYS_sendmsg, libc::SYS_recvmsg, libc::SYS_sendmmsg, libc::SYS_recvmmsg].contains(&call.number);
    // SAFETY: the program owes the kernel a good pointer. Each of those has a `msghdr` there.
    is_message
        && unsafe { (call.arguments[1] as *const libc::msghdr).as_ref() }
            .is_some_and(|it| it.msg_controllen > 0)
}

/// Whether it is likely to wait for another program, or for a time.
fn waits(call: SystemCall) -> bool {
    let is_ready = |inlet| {
        let ask = move || poll(&mut [PollFd::new(&borrow(inlet), PollFlags::IN)], Some(&Timespec::default()));
        is_own(inlet) && runtime::on_private_stack(ask) == Ok(1)
    };
    call.sleeps() && call.number != libc::SYS_futex || call.inlet().is_some_and(|inlet| !is_ready(inlet))
}

/// Whether it may bring a sign. Even a failure can, such as that a name has been removed.
fn may_hear(call: SystemCall) -> bool {
    use Deed::*;
    match call.deed() {
        Read { .. }
        | Receive
        | Copy
        | Examine
        | Open
        | Create
        | Remove
        | Rename
        | Lock
        | Meet
        | AwaitEvent => true,
        Sleep => call.number != libc::SYS_futex,
        Write { .. }
        | Send
        | Shutdown
        | Close(_)
        | Seek
        | Sync
        | SyncAll
        | Resize
        | Date
        | Alter
        | Signal
        | Wait
        | Toil
        | Nothing => false,
    }
}

/// Whether it has only read a file, such as an input, that was as it is when the thread last took a sign. The kernel's own have no blocks.
fn is_old_news(call: SystemCall) -> bool {
    let descriptor = call.arguments[0] as c_int;
    matches!(call.deed(), Deed::Read { .. })
        && is_own(descriptor)
        && regular(descriptor).is_some_and(|it| it.st_blocks > 0 && !signs::may_be_new(it.st_ctime))
}

/// Has `make` make a call, and keeps mappings in step with any program that may notice it, or may have decided its result.
pub fn around(call: SystemCall, make: impl FnOnce(SystemCall) -> Emulated) -> Emulated {
    let (deed, is_turn) = (call.deed(), matches!(call.deed(), Deed::Lock | Deed::Meet));
    HAS_LOCKED.set(HAS_LOCKED.get() || deed == Deed::Lock);
    if may_pass_files(call) && in_program() && !runtime::in_handler() {
        mapped::note_passed_files();
    }
    if deed == Deed::Nothing || !signs::apply() {
        return make(call);
    } else if is_turn {
        outsiders::look_for_new_children();
    }
    if is_sign(call) {
        signs::before_giving();
    } else if waits(call) {
        routine::before_waiting();
    }
    if !may_hear(call) {
        return make(call);
    }
    let result = make(call).unwrap_or_else(|| call.make_staged());
    if !is_old_news(call) {
        signs::after_taking(is_turn);
    }
    Some(result)
}
