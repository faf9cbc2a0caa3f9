//! The program's monotonic clock, which is `main`'s in every thread.
//!
//! Each machine's own counts from its boot, so a deadline that one thread has set would be days off for another. A thread
//! therefore measures how far `main`'s clock is ahead of its [process's](lockclock_sys::clock), when the program first needs
//! that, and adds this to each reading. Deadlines go the other way. A rank has its process's clock.
//!
//! That measurement may be off by a round trip. So nodes also pass the latest reading on with their messages, and a thread whose clock
//! is behind that sets it forward, as in Lamport's rule for physical clocks.
//!
//! The kernel's other clocks that count from its boot are all read as this one.

use super::context::{Flag, MAIN, in_program, is_rank, me};
use super::system_call::SystemCall;
use libc::{c_int, clockid_t, timespec};
use lockclock::runtime;
use lockclock_sys::clock::{self, lead_of, moved_by};
use rustix::io::Errno;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64};
use std::time::Duration;

/// How long a measurement holds. Clocks that nothing keeps in step drift apart by up to a millisecond in that time.
const TRUSTED_FOR: Duration = Duration::from_secs(10);
/// Each bounds the lead by its round trip, and the first is often slow.
const SAMPLES: usize = 3;
/// A timer's moment before this is on a monotonic clock, or has long passed on the wall clock too.
const LONGEST_UPTIME: Duration = Duration::from_secs(1_000_000_000);

static ASK_MAIN: OnceLock<fn() -> Option<Duration>> = OnceLock::new();
/// By how many nanoseconds the program's clock is ahead of this process's.
static LEAD: AtomicI64 = AtomicI64::new(0);
/// Until when that holds, in nanoseconds, and after how many moves of this process it was measured.
static TRUSTED_UNTIL: AtomicU64 = AtomicU64::new(0);
static MOVES: AtomicU32 = AtomicU32::new(0);
/// False if the job was ending when the thread first asked. Its clock may then be days off.
static IS_MEASURED: Flag = Flag::new();
/// This thread's latest reading, in nanoseconds. Its node's begins anew at a restart.
static LATEST: AtomicU64 = AtomicU64::new(0);

/// Says how a thread reads the clock of `main`'s process. That gives nothing once the job is ending.
pub fn start(ask_main: fn() -> Option<Duration>) {
    ASK_MAIN.get_or_init(|| ask_main);
}

/// Whether the caller has the program's clock. Its system calls are then trapped, so that their deadlines can be converted.
pub fn is_programs() -> bool {
    in_program() || is_rank() && !runtime::inside()
}

pub fn counts_from_boot(clock: clockid_t) -> bool {
    use libc::*;
    [CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_MONOTONIC_COARSE, CLOCK_BOOTTIME].contains(&clock)
}

/// The time on the program's clock.
pub fn now() -> timespec {
    if !in_program() || !runtime::joined() {
        return to_timespec(clock::now().max(Duration::from_nanos(LATEST.load(Relaxed))));
    }
    let lead = lead();
    let reading = runtime::with_latest_reading(|latest| {
        // It is loaded first, so that a clock which is right is never behind it.
        let least = latest.load(SeqCst).max(LATEST.load(Relaxed));
        let measured = moved_by(clock::now(), lead).as_nanos() as u64;
        let reading = measured.max(least);
        LEAD.fetch_add((reading - measured) as i64, Relaxed);
        LATEST.store(reading, Relaxed);
        if me() == MAIN || IS_MEASURED.get() {
            latest.fetch_max(reading, SeqCst);
        }
        reading
    });
    to_timespec(Duration::from_nanos(reading))
}

/// What the process's clock shows when the program's shows `moment`.
pub fn on_own_clock(moment: Duration) -> Duration {
    moved_by(moment, -lead())
}

fn lead() -> i64 {
    if !in_program() {
        return 0;
    }
    let is_due = clock::now().as_nanos() as u64 >= TRUSTED_UNTIL.load(Relaxed);
    if me() != MAIN && (is_due || MOVES.load(Relaxed) != clock::moves()) {
        runtime::holding_handlers(measure);
    }
    LEAD.load(Relaxed)
}

/// The lead changes only if it cannot be right. So it stays zero on `main`'s own machine.
fn measure() {
    let (mut least, mut most) = (i64::MIN, i64::MAX);
    MOVES.store(clock::moves(), Relaxed);
    TRUSTED_UNTIL.store((clock::now() + TRUSTED_FOR).as_nanos() as u64, Relaxed);
    for _ in 0..SAMPLES {
        let asked = clock::now();
        let Some(mains) = ASK_MAIN.get().and_then(|ask| ask()) else { return };
        (least, most) = (least.max(lead_of(mains, clock::now())), most.min(lead_of(mains, asked)));
    }
    if !(least..=most).contains(&LEAD.load(Relaxed)) {
        // A clock that is behind is soon set forward, but one that is ahead would set all others forward.
        LEAD.store(least, Relaxed);
    }
    IS_MEASURED.set(true);
}

fn to_timespec(time: Duration) -> timespec {
    timespec { tv_sec: time.as_secs().min(i64::MAX as u64) as i64, tv_nsec: time.subsec_nanos().into() }
}

/// `None` for a time that the kernel would refuse.
fn to_duration([seconds, nanoseconds]: [u64; 2]) -> Option<Duration> {
    (seconds as i64 >= 0 && nanoseconds < 1_000_000_000).then(|| Duration::new(seconds, nanoseconds as u32))
}

fn time_until(moment: Duration) -> Duration {
    on_own_clock(moment).saturating_sub(clock::now())
}

/// When a timer began that is `lateness` old `now`. A kernel has no moment before its boot, so ticks before that are left out.
fn first_tick(now: Duration, lateness: Duration, interval: Duration) -> Duration {
    now.checked_sub(lateness).unwrap_or_else(|| {
        let before_boot = (lateness - now).as_nanos() % interval.as_nanos();
        interval - Duration::from_nanos(before_boot as u64)
    })
}

impl SystemCall {
    /// The moment on the program's clock until which it sleeps, if it has one.
    pub fn sleeps_until(self) -> Option<Duration> {
        let [first, second, ..] = self.arguments.map(|argument| argument as c_int);
        let index = match self.number {
            libc::SYS_clock_nanosleep if counts_from_boot(first) && second & libc::TIMER_ABSTIME != 0 => 2,
            libc::SYS_futex if second & !libc::FUTEX_PRIVATE_FLAG == libc::FUTEX_WAIT_BITSET => 3,
            _ => return None,
        };
        if is_programs() { to_duration(self.words(index)?) } else { None }
    }

    /// Makes a sleep. Such a moment goes to the kernel as a span, which means the same on any machine.
    pub fn sleep(self) -> Result<usize, Errno> {
        let Some(moment) = self.sleeps_until() else { return self.make_raw() };
        let [first, second, value, _, _, waiters] = self.arguments;
        let is_for_some = self.number == libc::SYS_futex && waiters as c_int != libc::FUTEX_BITSET_MATCH_ANY;
        // Only a wait with a moment can be for some wakers alone.
        let from = if is_for_some { clock::kernels() } else { Duration::ZERO };
        let time = to_timespec(from.saturating_add(time_until(moment)));
        let time = (&raw const time).expose_provenance();
        let plain_wait = (second as c_int & libc::FUTEX_PRIVATE_FLAG | libc::FUTEX_WAIT) as usize;
        // SAFETY: it is the same sleep, and its time outlives it.
        unsafe {
            match self.number {
                _ if is_for_some => self.with(3, time),
                libc::SYS_futex => Self::new(libc::SYS_futex, [first, plain_wait, value, time]),
                _ => Self::new(libc::SYS_clock_nanosleep, [first, 0, time]),
            }
            .make_raw()
        }
    }

    /// If it sets a timer to a moment on the program's clock, has `make` make it with a span instead. The timer may be in another process.
    /// `keepers_clock` reads the kernel's clock there.
    pub fn with_timers_span<R>(
        self,
        keepers_clock: impl FnOnce() -> Option<Duration>,
        make: impl FnOnce(Self) -> R,
    ) -> Option<R> {
        let flags = self.arguments[1] as c_int;
        let sets_timer = [libc::SYS_timer_settime, libc::SYS_timerfd_settime].contains(&self.number);
        if !sets_timer || flags & libc::TIMER_ABSTIME == 0 || !is_programs() {
            return None;
        }
        let [period, periods_part, seconds, nanoseconds] = self.words(2)?;
        // Zero stops a timer, so a moment that has passed must not become that.
        let moment =
            to_duration([seconds, nanoseconds]).filter(|it| !it.is_zero() && *it < LONGEST_UPTIME)?;
        if self.number == libc::SYS_timer_settime && self.names_processor_timer() {
            return None;
        }
        // A span cannot say how many ticks have been missed, nor their phase. A moment of the timer's own kernel can.
        // That clock is read last, so the delay makes no tick early.
        let interval = to_duration([period, periods_part]).filter(|it| !it.is_zero());
        let start = clock::now()
            .checked_sub(on_own_clock(moment))
            .zip(interval)
            .and_then(|(lateness, interval)| Some(first_tick(keepers_clock()?, lateness, interval)));
        let time = start.unwrap_or_else(|| time_until(moment)).max(Duration::from_nanos(1));
        let flags = if start.is_some() { libc::TIMER_ABSTIME as usize } else { 0 };
        let times = [period, periods_part, time.as_secs(), time.subsec_nanos().into()];
        // SAFETY: those are the words of an `itimerspec`, and they outlive the call.
        Some(make(unsafe { self.with(1, flags).with(2, times.as_ptr().expose_provenance()) }))
    }

    /// Whether its first argument is a timer of this process's that counts processor time. Those clocks have negative numbers there.
    fn names_processor_timer(self) -> bool {
        let heading = format!("ID: {}", self.arguments[0] as c_int);
        let is_so = |timers: String| {
            let mut from_it = timers.lines().skip_while(|line| *line != heading);
            from_it
                .find_map(|line| line.strip_prefix("ClockID: "))
                .is_some_and(|clock| clock.starts_with('-'))
        };
        runtime::privately(|| std::fs::read_to_string("/proc/self/timers").is_ok_and(is_so))
    }
}
