//! Traps the system calls of the one thread of a rank that takes its interrupts, so that they can be [sheltered](shelter).
//!
//! A rank with no atomic instruction is never interrupted, and is left alone. In a job that restarts, [another handler](super::handler)
//! has all its calls already.
//!
//! Why it is safe. A trap kills the process if `SIGSYS` is blocked, or has another action. So that signal is taken out of each mask
//! that the thread could have, and the program's action for it is only remembered. All other calls are made as they are.

use super::masks::mask_of;
use super::stubs;
use crate::atomics::execs;
use crate::atomics::ranks::is_listener;
use crate::base::actions::{Action, action_of, change_action};
use crate::base::context::{Flag, is_rank};
use crate::base::signal_set::{SIGNALS, Signals};
use crate::base::system_call::{Emulated, SystemCall};
use crate::trap::{dispatch, shelter};
use libc::*;
use lockclock::runtime;

static HAS_STARTED: Flag = Flag::new();

/// Starts that, if the caller is that thread.
pub fn start() {
    if !is_listener() || HAS_STARTED.replace(true) {
        return;
    } else if is_rank() {
        return shelter::begin();
    }
    dispatch::choose(handle);
    // These have been installed without the runtime's knowledge.
    for signal in SIGNALS.filter(|&signal| Signals(action_of(signal).blocked).has(SIGSYS)) {
        change_action(signal, |action| action.blocked = Signals(action.blocked).without(SIGSYS).0);
    }
    match runtime::keep_sigsys().and_then(|()| dispatch::start()) {
        Ok(()) => shelter::begin(),
        Err(error) => runtime::warn(format_args!(
            "a rank cannot watch its system calls ({error}), so an atomic instruction of another's on a region may cut \
             one short; that needs Linux 5.11 or later"
        )),
    }
}

extern "C" fn handle(_: c_int, info: &siginfo_t, context: &mut ucontext_t) {
    if info.si_code != dispatch::SYS_USER_DISPATCH {
        return runtime::pass_on_sigsys(info, context);
    }
    if let Some(result) = emulate(dispatch::trapped_call(context), context) {
        return dispatch::give(result, context);
    }
    let next = &mut context.uc_mcontext.gregs[REG_RIP as usize];
    *next = stubs::find(*next as u64) as i64;
}

fn emulate(call: SystemCall, context: &mut ucontext_t) -> Emulated {
    match call.number {
        // libc is taking the thread apart, and will soon free its thread-local data.
        SYS_rt_sigprocmask if !is_listener() => {
            dispatch::stop_watching();
            None
        }
        SYS_rt_sigprocmask => change_mask(call, mask_of(context)),
        SYS_execve | SYS_execveat => Some(execs::ignoring_interrupts(|| call.make_raw())),
        SYS_rt_sigaction => set_action(call),
        SYS_clone | SYS_clone3 if call.arguments[0] != 0 && call.clone_flags()? & CLONE_THREAD != 0 => {
            shelter::before_thread();
            None
        }
        _ => shelter::is_needed_for(call).then(|| shelter::whole(call, SystemCall::make_raw)),
    }
}

/// `sigprocmask`, on the mask that the handler's return puts back. A call that must fail is left to the kernel, since libraries
/// make those to find out whether an address can be read.
pub(super) fn change_mask(call: SystemCall, mask: &mut u64) -> Emulated {
    let ([how, _, old, size, ..], before) = (call.arguments, *mask);
    if ![SIG_BLOCK, SIG_UNBLOCK, SIG_SETMASK].contains(&(how as c_int)) || size != size_of::<u64>() {
        return None;
    }
    let asked = match (call.words(1), how as c_int) {
        (None, _) => before,
        (Some([set]), SIG_BLOCK) => before | set,
        (Some([set]), SIG_UNBLOCK) => before & !set,
        (Some([set]), _) => set,
    };
    *mask = shelter::reopened(Signals(asked).without(SIGSYS), call).0;
    if old != 0 {
        // SAFETY: the call's pointers are null or good.
        unsafe { (old as *mut u64).write_unaligned(before) };
    }
    Some(Ok(0))
}

/// Sets an action that has not come by way of the runtime's `sigaction`, such as that of a profiler within libc.
fn set_action(call: SystemCall) -> Emulated {
    let [signal, new, ..] = call.arguments;
    if new == 0 || runtime::inside() {
        return None;
    }
    // SAFETY: the call's pointers are null or good, and the copy outlives it.
    unsafe {
        let mut action = (new as *const Action).read_unaligned();
        action.blocked = Signals(action.blocked).without(SIGSYS).0;
        let new = if signal as c_int == SIGSYS { 0 } else { (&raw const action).expose_provenance() };
        Some(call.with(1, new).make_raw())
    }
}
