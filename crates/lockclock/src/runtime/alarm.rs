//! A timer that brings a waiting thread back to its [handlers'](super::handlers) stores. It exists only while some are owed.

use super::inside::privately;
use libc::{c_int, siginfo_t};
use lockclock_sys::process::JOB_ENDED;
use std::cell::Cell;
use std::time::Duration;

/// No thread of a threads program can block it, and it ends no system call that could be made again.
const SIGNAL: c_int = JOB_ENDED;
/// Its address tells the alarm from any timer of the program's.
static MARK: u8 = 0;
/// When it rings again, if it has found the thread busy.
const RETRY: Duration = Duration::from_millis(5);

thread_local! {
    static IS_OWED: Cell<bool> = const { Cell::new(false) };
    static IS_BARRED: Cell<bool> = const { Cell::new(false) };
    static TIMER: Cell<Option<c_int>> = const { Cell::new(None) };
}

pub(super) fn has_sent(info: &siginfo_t) -> bool {
    // SAFETY: a timer's signal has a value.
    let is_marked = || std::ptr::eq(unsafe { info.si_value() }.sival_ptr.cast(), &MARK);
    info.si_signo == SIGNAL && info.si_code == libc::SI_TIMER && is_marked()
}

/// Notes that stores are owed, and has the alarm ring after `delay` unless it is set already. False if there is no timer to be had.
pub(super) fn set(delay: Duration) -> bool {
    IS_OWED.set(true);
    IS_BARRED.get() || privately(|| TIMER.get().is_some() || start(delay))
}

pub(super) fn is_owed() -> bool {
    IS_OWED.get()
}

/// Has it ring again soon, if any are owed.
pub(super) fn put_off() {
    if clear() {
        set(RETRY);
    }
}

/// Calls it off, and tells whether any were owed.
pub(super) fn clear() -> bool {
    IS_OWED.get()
        && privately(|| {
            // SAFETY: it takes no pointer. It cannot fail, since the timer is this thread's.
            TIMER.take().inspect(|&timer| _ = unsafe { libc::syscall(libc::SYS_timer_delete, timer) });
            IS_OWED.replace(false)
        })
}

/// Runs `work` with no timer, since a copy of the process would not have it.
pub(super) fn without(work: impl FnOnce()) {
    IS_BARRED.set(true);
    put_off();
    work();
    IS_BARRED.set(false);
    put_off();
}

/// For a child of `fork`, which has no timer.
pub(super) extern "C" fn forget() {
    IS_OWED.set(false);
    TIMER.set(None);
}

fn start(delay: Duration) -> bool {
    let mut timer: c_int = 0;
    // SAFETY: all zeroes is an event and no time, and each pointer is to what the kernel expects.
    unsafe {
        let (mut event, mut times): (libc::sigevent, libc::itimerspec) = std::mem::zeroed();
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, SIGNAL);
        event.sigev_notify_thread_id = rustix::thread::gettid().as_raw_pid();
        event.sigev_value.sival_ptr = (&raw const MARK).cast_mut().cast();
        times.it_value =
            libc::timespec { tv_sec: delay.as_secs() as _, tv_nsec: delay.subsec_nanos().max(1).into() };
        if libc::syscall(libc::SYS_timer_create, libc::CLOCK_MONOTONIC, &event, &mut timer) != 0 {
            return false;
        }
        TIMER.set(Some(timer));
        libc::syscall(libc::SYS_timer_settime, timer, 0, &times, 0_usize) == 0
    }
}
