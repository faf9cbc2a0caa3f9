//! The functions by which a program could take the fault signals, or their stack, away from the runtime.

use super::{Stage, Use, fail};
use crate::next;
use crate::runtime::mask::{FAULTS, SIGNALS, real_sigmask};
use crate::runtime::signals::{change_action, note_step, replace_programs_stack};
use crate::runtime::{asked_stack, inside, keeps_faults};
use libc::{c_int, c_void, sighandler_t, sigset_t, stack_t};
use lockclock_sys::signal_board::Step;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[unsafe(no_mangle)]
unsafe extern "C" fn sigaction(
    signal: c_int,
    new: *const libc::sigaction,
    old: *mut libc::sigaction,
) -> c_int {
    // SAFETY: the caller owes libc pointers that are null or good.
    unsafe {
        if !keeps_faults() {
            return next!(fn sigaction(c_int, *const libc::sigaction, *mut libc::sigaction) -> c_int)(
                signal, new, old,
            );
        }
        let Some(before) = change_action(signal, new.as_ref().copied()) else { return fail(libc::EINVAL) };
        if let Some(old) = old.as_mut() {
            *old = before;
        }
    }
    0
}

macro_rules! simple_handlers {
    ($($name:ident => $flags:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(signal: c_int, handler: sighandler_t) -> sighandler_t {
            // SAFETY: the caller answers for the handler, and all zeroes is a valid action.
            unsafe {
                if !keeps_faults() {
                    return next!(fn $name(c_int, sighandler_t) -> sighandler_t)(signal, handler);
                }
                let sa_flags = heeding_interrupts(signal, $flags);
                let action = libc::sigaction { sa_sigaction: handler, sa_flags, ..std::mem::zeroed() };
                change_action(signal, Some(action)).map_or_else(|| fail(libc::EINVAL) as _, |old| old.sa_sigaction)
            }
        }
    )*};
}

simple_handlers! {
    signal => libc::SA_RESTART;
    ssignal => libc::SA_RESTART;
    bsd_signal => libc::SA_RESTART;
    sysv_signal => libc::SA_RESETHAND | libc::SA_NODEFER;
    __sysv_signal => libc::SA_RESETHAND | libc::SA_NODEFER;
}

/// Whether [`siginterrupt`] has said so of each signal.
static INTERRUPTS: [AtomicBool; SIGNALS] = [const { AtomicBool::new(false) }; _];

fn heeding_interrupts(signal: c_int, flags: c_int) -> c_int {
    let interrupts = INTERRUPTS.get(signal as usize).is_some_and(|it| it.load(Relaxed));
    if interrupts { flags & !libc::SA_RESTART } else { flags }
}

/// libc's own would change the kernel's action, and not the one that the program sees.
#[unsafe(no_mangle)]
unsafe extern "C" fn siginterrupt(signal: c_int, interrupts: c_int) -> c_int {
    INTERRUPTS.get(signal as usize).inspect(|it| it.store(interrupts != 0, Relaxed));
    // SAFETY: all zeroes is a valid action, and the handler stays the same.
    unsafe {
        let mut action = std::mem::zeroed();
        if !keeps_faults() {
            return next!(fn siginterrupt(c_int, c_int) -> c_int)(signal, interrupts);
        } else if sigaction(signal, std::ptr::null(), &mut action) != 0 {
            return -1;
        }
        action.sa_flags = heeding_interrupts(signal, action.sa_flags | libc::SA_RESTART);
        sigaction(signal, &action, std::ptr::null_mut())
    }
}

const SIG_HOLD: sighandler_t = 2;

/// libc's own would install the handler without [`sigaction`], and it would then run inside the runtime.
#[unsafe(no_mangle)]
unsafe extern "C" fn sigset(signal: c_int, handler: sighandler_t) -> sighandler_t {
    // SAFETY: the caller answers for the handler, and all zeroes is a valid action and an empty set.
    unsafe {
        let (mut set, mut blocked, mut old): (_, _, libc::sigaction) = std::mem::zeroed();
        let new = libc::sigaction { sa_sigaction: handler, ..old };
        let (new, how) = if handler == SIG_HOLD {
            (std::ptr::null(), libc::SIG_BLOCK)
        } else {
            (&raw const new, libc::SIG_UNBLOCK)
        };
        if libc::sigaddset(&mut set, signal) != 0 || sigaction(signal, new, &mut old) != 0 {
            return libc::SIG_ERR;
        }
        sigprocmask(how, &set, &mut blocked);
        if libc::sigismember(&blocked, signal) == 1 { SIG_HOLD } else { old.sa_sigaction }
    }
}

/// libc's own would block the signal without [`pthread_sigmask`], which counts that.
#[unsafe(no_mangle)]
extern "C" fn sighold(signal: c_int) -> c_int {
    // SAFETY: it installs no handler.
    -c_int::from(unsafe { sigset(signal, SIG_HOLD) } == libc::SIG_ERR)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_sigmask(how: c_int, new: *const sigset_t, old: *mut sigset_t) -> c_int {
    // SAFETY: the caller owes libc pointers that are null or good.
    unsafe {
        let mut allowed = new.as_ref().copied();
        if let Some(set) = allowed.as_mut()
            && keeps_faults()
        {
            FAULTS.into_iter().for_each(|signal| _ = libc::sigdelset(set, signal));
        }
        let mut stage = Stage::default();
        let new = allowed.as_mut().map_or(std::ptr::null_mut(), std::ptr::from_mut);
        let new = stage.lend(new.cast(), Use::Reads(size_of::<sigset_t>()));
        let old = stage
            .lend(old.cast(), Use::Updates(size_of::<sigset_t>(), super::Written::First(size_of::<u64>())));
        let error = real_sigmask()(how, new.cast(), old.cast());
        stage.finish(-error as isize);
        if let Some(set) = allowed.filter(|_| error == 0 && !inside()) {
            note_step(|signal| match (libc::sigismember(&set, signal) == 1, how) {
                (true, libc::SIG_UNBLOCK) | (false, libc::SIG_SETMASK) => Some(Step::Unblock),
                (is_named, _) => is_named.then_some(Step::Block),
            });
        }
        error
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sigprocmask(how: c_int, new: *const sigset_t, old: *mut sigset_t) -> c_int {
    // SAFETY: it asks the same of its caller.
    match unsafe { pthread_sigmask(how, new, old) } {
        0 => 0,
        error => fail(error),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sigaltstack(new: *const stack_t, old: *mut stack_t) -> c_int {
    // SAFETY: the caller owes libc pointers that are null or good.
    unsafe {
        if !asked_stack::is_replaced() {
            let result = next!(fn sigaltstack(*const stack_t, *mut stack_t) -> c_int)(new, old);
            if result == 0 && !new.is_null() {
                replace_programs_stack();
            }
            return result;
        }
        match asked_stack::exchange(new.as_ref().copied()) {
            Ok(before) => old.as_mut().into_iter().for_each(|old| *old = before),
            Err(error) => return fail(error),
        }
    }
    0
}

/// What `_FORTIFY_SOURCE` makes of a `longjmp`. libc's allows one to a lower address only from the stack that the kernel has for signals.
#[unsafe(no_mangle)]
unsafe extern "C" fn __longjmp_chk(place: *mut c_void, value: c_int) {
    // SAFETY: they ask the same of their caller. A jump passes over this frame, which has nothing to drop.
    unsafe {
        if asked_stack::is_on_programs_stack() {
            next!(fn siglongjmp(*mut c_void, c_int))(place, value)
        } else {
            next!(fn __longjmp_chk(*mut c_void, c_int))(place, value)
        }
    }
}
