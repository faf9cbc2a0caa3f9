//! A trap or a fault whose signal is blocked kills the process, so no mask may hold those signals.

use crate::base::actions::Action;
use crate::base::signal_set::Signals;
use crate::base::system_call::{Emulated, SystemCall};
use crate::restart;
use crate::trap::delivery;
use libc::{c_int, ucontext_t};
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
            delivery::before_unblocking(Signals(Signals::blocked().0 & !unsafe { *(first as *const u64) }));
            first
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
        delivery::note_mask(Signals(before), Signals(*mask));
        delivery::before_unblocking(Signals(before & !*mask));
        if let Some(old) = old.as_mut() {
            *old = before;
        }
    }
    Ok(0)
}
