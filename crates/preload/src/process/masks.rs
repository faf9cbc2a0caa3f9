//! A trap or a fault whose signal is blocked kills the process, so no mask may hold those signals.

use crate::base::actions::Action;
use crate::base::signal_set::Signals;
use crate::base::system_call::{Emulated, SystemCall};
use crate::restart;
use crate::trap::delivery;
use libc::{REG_RSP, c_int, ucontext_t};
use lockclock_sys::warden::PAUSE_SIGNAL;
use rustix::io::Errno;

fn opened(set: u64) -> u64 {
    let set = Signals(set).without(libc::SIGSYS).without(libc::SIGBUS).without(libc::SIGSEGV);
    if restart::is_active() { set.without(PAUSE_SIGNAL).0 } else { set.0 }
}

/// # Safety
/// The call's pointers must be null or good.
pub unsafe fn keep_open(call: SystemCall, context: &mut ucontext_t) -> Emulated {
    let [first, second, third, fourth, fifth, _] = call.arguments;
    let set = match call.number {
        libc::SYS_rt_sigaction if first == libc::SIGSYS as usize => return Some(Ok(0)),
        libc::SYS_rt_sigaction if first == PAUSE_SIGNAL as usize && restart::is_active() => {
            return Some(Ok(0));
        }
        libc::SYS_rt_sigaction if second != 0 => second + std::mem::offset_of!(Action, blocked),
        libc::SYS_rt_sigsuspend if first != 0 => {
            // SAFETY: the caller's promise.
            let wanted =
                delivery::wanted_of(Signals(Signals::blocked().0 & !unsafe { *(first as *const u64) }));
            delivery::look_again_for(wanted);
            delivery::take_pending(wanted);
            first
        }
        libc::SYS_rt_sigreturn => {
            end_handler(context);
            return None;
        }
        // A wait for every signal would swallow the one that asks for a pause.
        libc::SYS_rt_sigtimedwait if restart::is_active() => first,
        libc::SYS_ppoll => fourth,
        libc::SYS_epoll_pwait => fifth,
        libc::SYS_rt_sigprocmask => {
            // SAFETY: the caller's promise.
            return Some(unsafe { change(first as c_int, second as _, third as _, context) });
        }
        _ => return None,
    };
    // SAFETY: the caller's promise.
    if let Some(set) = unsafe { (set as *mut u64).as_mut() }
        && *set != opened(*set)
    {
        *set = opened(*set);
    }
    None
}

/// `sigprocmask`, on the mask that counts: the one that the handler's return puts back.
unsafe fn change(
    how: c_int,
    new: *const u64,
    old: *mut u64,
    context: &mut ucontext_t,
) -> Result<usize, Errno> {
    // SAFETY: the caller's pointers are null or good, and the first word of libc's set is the kernel's whole set.
    unsafe {
        let mask = (&raw mut context.uc_sigmask).cast::<u64>();
        let before = *mask;
        *mask = opened(match (new.as_ref(), how) {
            (None, _) => before,
            (Some(set), libc::SIG_BLOCK) => before | set,
            (Some(set), libc::SIG_UNBLOCK) => before & !set,
            (Some(set), libc::SIG_SETMASK) => *set,
            _ => return Err(Errno::INVAL),
        });
        let wanted = delivery::wanted_of(Signals(before & !*mask));
        delivery::look_again_for(wanted);
        unblock_early(wanted);
        if let Some(old) = old.as_mut() {
            *old = before;
        }
    }
    Ok(0)
}

/// A handler is about to return, and so to put back the mask in its frame.
fn end_handler(context: &mut ucontext_t) {
    let frame = context.uc_mcontext.gregs[REG_RSP as usize] as *const ucontext_t;
    // SAFETY: the kernel put the frame there, and is about to read it.
    let (during, after) = (Signals::from(context.uc_sigmask), Signals::from(unsafe { (*frame).uc_sigmask }));
    let open = unblock_early(delivery::wanted_of(Signals(during.0 & !after.0)));
    // SAFETY: the first word of libc's set is the kernel's whole set.
    unsafe { *(&raw mut context.uc_sigmask).cast::<u64>() &= !open.0 };
}

/// Unblocks signals before it looks for them, so that none comes in between. Gives those that it has not found.
fn unblock_early(wanted: Signals) -> Signals {
    if wanted.0 != 0 {
        wanted.change_mask(libc::SIG_UNBLOCK);
    }
    Signals(wanted.0 & !delivery::take_pending(wanted).0)
}
