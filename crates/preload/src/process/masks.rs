//! A trap or a fault whose signal is blocked kills the process, so no mask may hold those signals.

use crate::base::actions::Action;
use crate::base::context::is_rank;
use crate::base::signal_set::Signals;
use crate::base::single_thread::IS_RUNNING_SHELL;
use crate::base::system_call::{Emulated, SystemCall};
use crate::restart;
use crate::trap::{delivery, shelter};
use libc::{REG_RSP, c_int, ucontext_t};
use lockclock::runtime;
use lockclock_sys::process::JOB_ENDED;
use lockclock_sys::user_signal::ENDING;
use lockclock_sys::warden::PAUSE_SIGNAL;
use rustix::io::Errno;

const SYS_IO_PGETEVENTS: i64 = 333;

fn opened(set: u64) -> u64 {
    let set = Signals(set).without(libc::SIGSYS).without(libc::SIGBUS).without(libc::SIGSEGV);
    let set = if is_rank() { set } else { set.without(JOB_ENDED) };
    if restart::is_active() { set.without(PAUSE_SIGNAL).0 } else { set.0 }
}

pub fn keep_open(call: SystemCall, context: &mut ucontext_t) -> Emulated {
    let [first, second, _, fourth, fifth, sixth] = call.arguments;
    let set = match call.number {
        libc::SYS_rt_sigaction if first == libc::SIGSYS as usize => return Some(Ok(0)),
        libc::SYS_rt_sigaction if first == PAUSE_SIGNAL as usize && restart::is_active() => {
            return Some(Ok(0));
        }
        libc::SYS_rt_sigaction if restart::is_active() && runtime::inside() && holds_pause_off(call) => {
            return None;
        }
        // `system` would have the kernel discard it, and the command's duplicate would then pass for a new one.
        libc::SYS_rt_sigaction
            if first == libc::SIGINT as usize && IS_RUNNING_SHELL.get() && !runtime::inside() =>
        {
            // SAFETY: it only gives the old action.
            return Some(unsafe { call.with(1, 0) }.make_staged());
        }
        libc::SYS_rt_sigaction if second != 0 => second + std::mem::offset_of!(Action, blocked),
        libc::SYS_rt_sigsuspend if first != 0 => {
            let [during] = call.words(0)?;
            let wanted = delivery::wanted_of(Signals(Signals::blocked().0 & !during));
            delivery::await_only(wanted);
            delivery::look_again_for(wanted);
            delivery::take_pending(wanted);
            first
        }
        libc::SYS_rt_sigreturn => {
            end_handler(context);
            return None;
        }
        // A wait for every signal would swallow those that ask for a pause and for a halt.
        libc::SYS_rt_sigtimedwait => first,
        libc::SYS_ppoll => fourth,
        libc::SYS_epoll_pwait | libc::SYS_epoll_pwait2 => fifth,
        // SAFETY: it is null, or points to the address of the set and its size.
        libc::SYS_pselect6 | SYS_IO_PGETEVENTS => *unsafe { (sixth as *const usize).as_ref() }?,
        libc::SYS_rt_sigprocmask => return Some(change(call, context)),
        _ => return None,
    };
    if set != 0 && polls(call) {
        // SAFETY: the call's pointers are null or good.
        let during = unsafe { *(set as *const u64) };
        delivery::poll_for(delivery::wanted_of(Signals(*mask_of(context) & !during)));
    }
    // SAFETY: the call's pointers are null or good.
    if let Some(set) = unsafe { (set as *mut u64).as_mut() }
        && *set != opened(*set)
    {
        *set = opened(*set);
    }
    None
}

/// Whether an action that the runtime sets is meant to: for a signal that asks for an end, or for one that the program would die of.
fn holds_pause_off(call: SystemCall) -> bool {
    let blocks_only_pause = |[_, _, _, blocked]: [u64; 4]| blocked == Signals(0).with(PAUSE_SIGNAL).0;
    ENDING.contains(&(call.arguments[0] as c_int)) || call.words(1).is_some_and(blocks_only_pause)
}

fn polls(call: SystemCall) -> bool {
    [libc::SYS_ppoll, libc::SYS_pselect6, libc::SYS_epoll_pwait, libc::SYS_epoll_pwait2]
        .contains(&call.number)
}

/// If the call makes a `signalfd` that would swallow the runtime's signals, has `make` make it without those.
pub fn with_open_set<R>(call: SystemCall, make: impl FnOnce(SystemCall) -> R) -> Option<R> {
    if ![libc::SYS_signalfd, libc::SYS_signalfd4].contains(&call.number) {
        return None;
    }
    let [asked] = call.words(1)?;
    let set = opened(asked);
    // SAFETY: it is a whole set, and outlives the call.
    (set != asked).then(|| make(unsafe { call.with(1, (&raw const set).expose_provenance()) }))
}

/// For a thread that is not the program's, and whose calls are trapped. libc blocks all signals around some calls of its own.
pub fn keep_traps_open(call: SystemCall, context: &mut ucontext_t) -> Emulated {
    (call.number == libc::SYS_rt_sigprocmask).then(|| {
        let before = *mask_of(context);
        *mask_of(context) = Signals(asked_for(call, before)?).without(libc::SIGSYS).0;
        call.places(2).for_each(|old| old.copy_from_slice(&before.to_ne_bytes()));
        Ok(0)
    })
}

/// The mask that a `sigprocmask` is to leave.
fn asked_for(call: SystemCall, before: u64) -> Result<u64, Errno> {
    match (call.words(1), call.arguments[0] as c_int) {
        (None, _) => Ok(before),
        (Some([set]), libc::SIG_BLOCK) => Ok(before | set),
        (Some([set]), libc::SIG_UNBLOCK) => Ok(before & !set),
        (Some([set]), libc::SIG_SETMASK) => Ok(set),
        _ => Err(Errno::INVAL),
    }
}

/// `sigprocmask`, on the mask that counts: the one that the handler's return puts back.
fn change(call: SystemCall, context: &mut ucontext_t) -> Result<usize, Errno> {
    let before = *mask_of(context);
    let asked = asked_for(call, before)?;
    // The signal for a halt is blocked only while the runtime has put it off.
    let after = opened(asked) | asked & before & Signals(0).with(JOB_ENDED).0;
    *mask_of(context) = if is_rank() { shelter::reopened(Signals(after), call).0 } else { after };
    delivery::note_mask(Signals(after));
    if after != before {
        delivery::await_only(Signals(0));
    }
    let wanted = delivery::wanted_of(Signals(before & !after));
    delivery::look_again_for(wanted);
    unblock_early(wanted);
    call.places(2).for_each(|old| old.copy_from_slice(&before.to_ne_bytes()));
    Ok(0)
}

pub(super) fn mask_of(context: &mut ucontext_t) -> &mut u64 {
    // SAFETY: the first word of libc's set is the kernel's whole set, and the frame has no room for the rest.
    unsafe { &mut *(&raw mut context.uc_sigmask).cast() }
}

/// A handler is about to return, and so to put back the mask in its frame.
fn end_handler(context: &mut ucontext_t) {
    delivery::await_only(Signals(0));
    // SAFETY: the kernel put the frame there, and is about to read it.
    let after = *mask_of(unsafe { &mut *(context.uc_mcontext.gregs[REG_RSP as usize] as *mut ucontext_t) });
    delivery::note_mask(Signals(after));
    let wanted = delivery::wanted_of(Signals(*mask_of(context) & !after));
    *mask_of(context) &= !unblock_early(wanted).0;
}

/// Unblocks signals before it looks for them, so that none comes in between. Gives those that it has not found.
fn unblock_early(wanted: Signals) -> Signals {
    if wanted.0 != 0 {
        wanted.change_mask(libc::SIG_UNBLOCK);
    }
    Signals(wanted.0 & !delivery::take_pending(wanted).0)
}
