//! A timer that sends a thread the signal of interrupts now and then, and how often that may make it publish.

use crate::base::context::Flag;
use libc::c_int;
use lockclock::runtime;
use lockclock_sys::channel::INTERRUPT_SIGNAL;
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The timer counts the thread's processor time, so it never ends a sleep.
const TICK_NANOSECONDS: i64 = 4_000_000;

const LONGEST_REST: Duration = Duration::from_secs(64);

static ARE_RUNNING: Flag = Flag::new();
/// The thread's processor time as the last tick's work ended.
static LAST_ENDED: AtomicU64 = AtomicU64::new(0);

pub(super) fn are_running() -> bool {
    ARE_RUNNING.get()
}

/// Does a tick's `work`, unless the thread has hardly run since the last one's ended. The timer also counts the time of that work, so this
/// tick may find the program just where the last did, and take it for one that spins.
pub(super) fn unless_overrun(work: impl FnOnce()) {
    let read = || runtime::privately(|| clock_gettime(ClockId::ThreadCPUTime));
    let now = || Duration::try_from(read()).unwrap_or_default().as_nanos() as u64;
    // The clock of a process that has been revived begins anew.
    if now().abs_diff(LAST_ENDED.load(Relaxed)) >= TICK_NANOSECONDS as u64 / 4 {
        work();
        LAST_ENDED.store(now(), Relaxed);
    }
}

/// About how many the thread's next publication must look at.
pub(super) fn megabytes_written() -> usize {
    runtime::inspect(|worker| worker.unpublished_bytes()) >> 20
}

/// How long it should compute before a publication that the program has not asked for: a second for each of those. A node merges 80 a
/// second if others write them too, so that costs about a hundredth.
pub(super) fn least_rest() -> Duration {
    Duration::from_secs(megabytes_written() as u64).min(LONGEST_REST)
}

/// Starts the calling thread's. False if there is none to be had.
pub(super) fn start() -> bool {
    ARE_RUNNING.set(create());
    are_running()
}

fn create() -> bool {
    let period = libc::timespec { tv_sec: 0, tv_nsec: TICK_NANOSECONDS };
    let mut timer: c_int = 0;
    // SAFETY: all zeroes is an event, and each pointer is to what the kernel expects.
    runtime::privately(|| unsafe {
        let mut event: libc::sigevent = std::mem::zeroed();
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, INTERRUPT_SIGNAL);
        event.sigev_notify_thread_id = rustix::thread::gettid().as_raw_pid();
        let times = libc::itimerspec { it_interval: period, it_value: period };
        libc::syscall(libc::SYS_timer_create, libc::CLOCK_THREAD_CPUTIME_ID, &event, &mut timer) == 0
            && libc::syscall(libc::SYS_timer_settime, timer, 0, &times, 0usize) == 0
    })
}
