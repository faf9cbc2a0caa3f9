//! Repeating timers whose handlers take as long as their periods.
//!
//! A post or an atomic takes several round trips here. The next signal is then pending at each return, and the thread would never run
//! again. So after a few such *overruns* in a row the timer is postponed, and the thread has as much time as they took. On one machine too,
//! the ticks that come while a handler is slow merge into one. Those that are skipped are added to a later signal's count of overruns.

use super::inside::privately;
use super::space::has_region;
use super::state::{joined, runtime};
use libc::{c_int, c_long, siginfo_t};
use lockclock_protocol::job::Mode;
use lockclock_sys::channel::Mark;
use std::cell::Cell;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::Relaxed};

const OVERRUNS_IN_A_ROW: u32 = 3;
/// The timer of a quicker handler is not looked at.
const LEAST_OVERRUN_NANOSECONDS: u64 = 20_000;
const LONGEST_REST_NANOSECONDS: u64 = 1_000_000_000;
/// Where `si_overrun` lies in a `siginfo_t`.
const OVERRUN_WORD: usize = 5;
const SECOND: u64 = 1_000_000_000;

thread_local! {
    /// By signal: how many there have been in a row, and how long they took.
    static OVERRUNS: [Cell<(u32, u64)>; 64] = const { [const { Cell::new((0, 0)) }; 64] };
    /// The timer whose signal came last, and what was added to that.
    static ADDED: Cell<(c_int, c_int)> = const { Cell::new((0, 0)) };
}

/// By signal. A deputy clears one, when it sets the timer for another thread.
static SKIPPED: [Skipped; 64] = [const { Skipped::new() }; 64];

/// A timer that has been postponed, its period then, and how many of those no signal has counted yet.
struct Skipped {
    timer: AtomicI32,
    period: AtomicU64,
    count: AtomicU64,
}

impl Skipped {
    const fn new() -> Self {
        Self { timer: AtomicI32::new(0), period: AtomicU64::new(0), count: AtomicU64::new(0) }
    }
}

/// A timer of this process's.
#[derive(Clone, Copy)]
enum Timer {
    Interval(c_int),
    Made(c_int),
}

/// A timer's period and the time that it has left, in nanoseconds.
type Times = [u64; 2];

/// Runs the `handler` of the signal that `info` describes.
///
/// # Safety
/// `place` must be the kernel's description of the signal.
pub(super) unsafe fn watch(place: *mut siginfo_t, handler: impl FnOnce()) {
    // SAFETY: the caller's promise.
    let info = unsafe { *place };
    // Only shared memory makes a handler slower than it is natively.
    let may_be_slowed = joined() && (runtime().welcome.job.mode == Mode::Threads || has_region());
    let Some(timer) = Timer::of(&info).filter(|_| may_be_slowed) else { return handler() };
    if let Timer::Made(number) = timer {
        let added = privately(|| timer.take_skipped(info.si_signo));
        ADDED.set((number, added));
        // SAFETY: as above, and a timer's signal has its count there.
        let count = unsafe { &mut *place.cast::<c_int>().add(OVERRUN_WORD) };
        *count = count.saturating_add(added);
    }
    let began = privately(Mark::clock);
    handler();
    privately(|| {
        let took = Mark::clock().saturating_sub(began);
        let times = (took >= LEAST_OVERRUN_NANOSECONDS).then(|| timer.read()).flatten();
        // The signal's delivery and return take their part of the period too.
        let period = times.map(|[period, _]| period).filter(|&it| it > 0 && took >= it - it / 16);
        OVERRUNS.with(|overruns| {
            let overruns = &overruns[info.si_signo as usize - 1];
            let (count, total) = overruns.take();
            match period {
                // The signal that is pending already will use up some of it.
                Some(period) if count + 1 >= OVERRUNS_IN_A_ROW => {
                    let rest = took + (total + took).min(LONGEST_REST_NANOSECONDS);
                    if let (Some(left), Timer::Made(number)) = (timer.postpone(period, rest), timer) {
                        // Setting it has cleared the count of those that merged into the pending signal.
                        let merged = (took + left).div_ceil(period).saturating_sub(2);
                        note_skipped(info.si_signo, number, period, merged + rest.div_ceil(period));
                    }
                }
                Some(_) => overruns.set((count + 1, total + took)),
                None => {}
            }
        });
    });
}

fn note_skipped(signal: c_int, timer: c_int, period: u64, periods: u64) {
    let skipped = &SKIPPED[signal as usize - 1];
    if (skipped.timer.swap(timer, Relaxed), skipped.period.swap(period, Relaxed)) != (timer, period) {
        skipped.count.store(0, Relaxed);
    }
    skipped.count.fetch_add(periods, Relaxed);
}

/// To be told when the program sets or deletes one of this process's timers, which clears the kernel's count too.
pub fn forget_skipped(timer: c_int) {
    SKIPPED.iter().filter(|it| it.timer.load(Relaxed) == timer).for_each(|it| it.count.store(0, Relaxed));
}

/// What `timer_getoverrun` must add to the kernel's count for one of this process's timers.
pub fn skipped_periods(timer: c_int) -> c_int {
    Some(ADDED.get()).filter(|&(last, _)| last == timer).map_or(0, |(_, added)| added)
}

impl Timer {
    /// The periods that it has skipped, once those are over.
    fn take_skipped(self, signal: c_int) -> c_int {
        let skipped = &SKIPPED[signal as usize - 1];
        let is_its = matches!(self, Self::Made(own) if own == skipped.timer.load(Relaxed));
        match (is_its && skipped.count.load(Relaxed) > 0).then(|| self.read()).flatten() {
            // A rank in Rust has set it again, which nothing else tells.
            Some([period, _]) if period != skipped.period.load(Relaxed) => {
                (skipped.count.store(0, Relaxed), 0).1
            }
            Some([period, left]) if left <= period => {
                skipped.count.swap(0, Relaxed).try_into().unwrap_or(c_int::MAX)
            }
            _ => 0,
        }
    }

    fn of(info: &siginfo_t) -> Option<Self> {
        match (info.si_code, info.si_signo) {
            (libc::SI_KERNEL, libc::SIGALRM) => Some(Self::Interval(libc::ITIMER_REAL)),
            // SAFETY: the timer's number lies where a sender's would.
            (libc::SI_TIMER, _) => Some(Self::Made(unsafe { info.si_pid() })),
            _ => None,
        }
    }

    /// The nanoseconds in a unit of its times.
    fn unit(self) -> u64 {
        if let Self::Interval(_) = self { 1000 } else { 1 }
    }

    fn decode(self, words: [u64; 4]) -> Times {
        [0, 2].map(|at| words[at].saturating_mul(SECOND).saturating_add(words[at + 1] * self.unit()))
    }

    fn read(self) -> Option<Times> {
        let mut words = [0; 4];
        let (number, timer): (c_long, _) = match self {
            Self::Interval(kind) => (libc::SYS_getitimer, kind),
            Self::Made(timer) => (libc::SYS_timer_gettime, timer),
        };
        // SAFETY: the kernel writes four words.
        (unsafe { libc::syscall(number, timer, &raw mut words) } == 0).then(|| self.decode(words))
    }

    /// Sets it, and gives what it was.
    fn swap(self, times: Times) -> Times {
        let (new, mut old) = (times.map(|it| [it / SECOND, it % SECOND / self.unit()]), [0; 4]);
        // SAFETY: the kernel reads four words, and writes as many.
        unsafe {
            match self {
                Self::Interval(kind) => libc::syscall(libc::SYS_setitimer, kind, &new, &raw mut old),
                Self::Made(timer) => libc::syscall(libc::SYS_timer_settime, timer, 0, &new, &raw mut old),
            }
        };
        self.decode(old)
    }

    /// Has it skip its ticks for about so long, and gives the time that it had left. A deputy may have set it for another thread
    /// meanwhile, and that holds.
    fn postpone(self, period: u64, rest: u64) -> Option<u64> {
        let [_, left] = self.read().filter(|&[now, left]| now == period && left <= period)?;
        let old @ [old_period, _] = self.swap([period, left + rest.next_multiple_of(period)]);
        if old_period != period {
            self.swap(old);
        }
        (old_period == period).then_some(left)
    }
}
