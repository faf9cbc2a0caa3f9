//! The program's monotonic clock, which is `main`'s in every thread.
//!
//! Each machine's own counts from its boot, so a deadline that one thread has set would be days off for another. A thread
//! therefore measures how far `main`'s clock is ahead of its [process's](lockclock_sys::clock), when the program first needs
//! that, and adds this to each reading. Deadlines go the other way. A rank has its process's clock.
//!
//! That measurement may be off by a round trip, unless both read the same kernel's clock. Why readings stay in order all the same:
//!
//! 1. No thread's clock is ahead of `main`'s. It takes the least lead that its measurements allow, and gives up as much as clocks drift.
//! 2. Nodes pass the latest reading on with their messages, and a thread whose clock is behind that sets it forward, as in Lamport's rule
//!    for physical clocks.
//! 3. A file carries no reading. So nodes also pass on that a thread has had [news](note_news) from outside, and a thread that comes after
//!    such news asks `main` before its next reading. By the first rule, the answer is later than any reading before the news.
//!
//! None of that needs a measurement to be recent. So a thread that holds a lock, for which hundreds may be waiting, puts off
//! one that is merely due. It measures [before its next lock](before) instead.
//!
//! The kernel's other clocks that count from its boot are all read as this one.

use super::commons::{self, is_in_programs_section};
use super::context::{Flag, MAIN, Solo, in_program, is_rank, me};
use super::system_call::SystemCall;
use libc::{c_int, clockid_t, timespec};
use lockclock::runtime;
use lockclock_memory::ClockWords;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::Call;
use lockclock_sys::clock::{self, lead_of, moved_by};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

/// How long a measurement holds.
const TRUSTED_FOR: Duration = Duration::from_secs(10);
/// The same in a section. By then the allowance for drift is about a round trip.
const TRUSTED_IN_SECTIONS_FOR: Duration = Duration::from_secs(30);
/// Clocks that nothing keeps in step drift apart by up to one part in so many.
const DRIFT: u32 = 10_000;
/// Each bounds the lead by its round trip, and the first is often slow.
const SAMPLES: usize = 3;
/// A timer's moment before this is on a monotonic clock, or has long passed on the wall clock too.
const LONGEST_UPTIME: Duration = Duration::from_secs(1_000_000_000);

static ASK: OnceLock<fn(WorkerId) -> Option<Sample>> = OnceLock::new();
/// By how many nanoseconds the program's clock is ahead of this process's.
static LEAD: AtomicI64 = AtomicI64::new(0);
/// This thread's latest reading, in nanoseconds. Its node's begins anew at a restart.
static LATEST: AtomicU64 = AtomicU64::new(0);
static SETTING: Solo<Setting> = Solo::new();
/// Whether this thread has needed the lead since it last measured before a lock.
static IS_IN_USE: Flag = Flag::new();

/// How a thread has come by its [`LEAD`].
#[derive(Clone, Copy, Default, PartialEq)]
enum Source {
    /// It has not asked yet, or the job was ending. Its clock may be days off.
    #[default]
    Unknown,
    SameKernel,
    /// The lead allows for drift up to that time on the process's clock.
    Measured(Duration),
}

#[derive(Default)]
struct Setting {
    source: Source,
    /// When it was made, and after how many moves of this process.
    made: Option<(Duration, u32)>,
    /// It rests on all its samples. A section takes only one.
    is_thorough: bool,
    /// The node's count of news when this thread last asked `main`.
    news: u64,
}

impl Setting {
    fn is_older_than(&self, age: Duration) -> bool {
        self.made.is_none_or(|(at, moves)| clock::now() >= at + age || moves != clock::moves())
    }

    fn is_due(&self) -> bool {
        !self.is_thorough || self.is_older_than(TRUSTED_FOR)
    }

    /// Sets the clock back by what it may have gained since the last time, and gives that.
    fn allow_for_drift(&mut self) -> Duration {
        let Source::Measured(until) = &mut self.source else { return Duration::ZERO };
        let gain = clock::now().saturating_sub(*until) / DRIFT;
        *until += gain * DRIFT;
        LEAD.fetch_sub(gain.as_nanos() as i64, Relaxed);
        gain
    }
}

/// A process's answer about the program's clock.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    reading: Duration,
    /// By how many nanoseconds that is ahead of the kernel's clock.
    lead: i64,
    /// Stands for the kernel, and for the time namespace.
    kernel: (u64, Option<u64>),
}

/// Says how a thread has a worker's process take a [`sample`]. That gives nothing once the job is ending.
pub fn start(ask: fn(WorkerId) -> Option<Sample>) {
    ASK.get_or_init(|| ask);
}

/// For any thread of a process on that machine.
pub fn sample(machine: u64) -> Sample {
    // A kernel that has no time namespaces has no such entry.
    let namespace = rustix::fs::stat(c"/proc/self/ns/time").ok().map(|it| it.st_ino);
    let lead = LEAD.load(Relaxed);
    Sample { reading: moved_by(clock::now(), lead), lead: clock::lead() + lead, kernel: (machine, namespace) }
}

/// For the program's thread, after a call that may have told it of another's deed.
pub fn note_news() {
    // A reading of `main`'s says more, and costs the others no round trip.
    if me() == MAIN { _ = now() } else { runtime::note_news() }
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
    measure_if_needed(true);
    IS_IN_USE.set(true);
    to_timespec(Duration::from_nanos(runtime::with_clock_words(|words| SETTING.with(|it| read(it, words)))))
}

fn read(setting: &mut Setting, words: &ClockWords) -> u64 {
    // Unless it waits for as long as it is set back, a sleep would seem shorter than it was asked to be.
    let gain = setting.allow_for_drift();
    if !gain.is_zero() {
        let end = clock::now() + gain;
        while clock::now() < end {
            std::hint::spin_loop();
        }
    }
    // It is loaded first, so that a clock which is right is never behind it.
    let least = words.latest_reading.load(SeqCst).max(LATEST.load(Relaxed));
    let measured = moved_by(clock::now(), LEAD.load(Relaxed)).as_nanos() as u64;
    let reading = measured.max(least);
    LEAD.fetch_add((reading - measured) as i64, Relaxed);
    LATEST.store(reading, Relaxed);
    if me() == MAIN || setting.source != Source::Unknown {
        words.latest_reading.fetch_max(reading, SeqCst);
    }
    reading
}

/// What the process's clock shows when the program's shows `moment`.
pub fn on_own_clock(moment: Duration) -> Duration {
    if !in_program() {
        return moment;
    }
    measure_if_needed(false);
    IS_IN_USE.set(true);
    SETTING.with(|setting| {
        let own = moved_by(moment, -LEAD.load(Relaxed));
        // A handler that reads the clock meanwhile sets it back.
        let Source::Measured(until) = setting.source else { return own };
        own.saturating_add(own.saturating_sub(until).min(TRUSTED_IN_SECTIONS_FOR) / DRIFT)
    })
}

/// To be told of each call that the program's synchronisation makes.
pub fn before(call: &Call) {
    if matches!(*call, Call::Lock(lock) if commons::is_programs(lock))
        && IS_IN_USE.get()
        && me() != MAIN
        && runtime::privately(|| SETTING.with(|it| it.is_due()))
        && !is_in_programs_section()
    {
        IS_IN_USE.set(false);
        measure_if_needed(false);
    }
}

/// Only a reading `heeds_news`.
fn measure_if_needed(heeds_news: bool) {
    if me() == MAIN || !runtime::joined() {
        return;
    }
    let (news, is_due, is_urgent) = runtime::with_clock_words(|words| {
        let news = words.news_here.load(SeqCst) + words.news_elsewhere.load(SeqCst);
        SETTING.with(|it| {
            let has_news = heeds_news && matches!(it.source, Source::Measured(_)) && it.news != news;
            let is_due = it.is_due();
            (news, is_due, has_news || is_due && it.is_older_than(TRUSTED_IN_SECTIONS_FOR))
        })
    });
    let is_thorough = is_due && !is_in_programs_section();
    if is_thorough || is_urgent {
        runtime::holding_handlers(|| measure(news, is_thorough));
    }
}

fn measure(news: u64, is_thorough: bool) {
    let ask = |worker| ASK.get().and_then(|ask| ask(worker));
    let has_moved = SETTING.with(|setting| {
        setting.is_thorough = is_thorough || !setting.is_due();
        setting.news = news;
        let former = setting.made.replace((clock::now(), clock::moves()));
        former.is_some_and(|(_, moves)| moves != clock::moves())
    });
    let Some(own) = ask(me()) else { return };
    let (mut least, mut most, mut exact) = (i64::MIN, i64::MAX, None);
    for _ in 0..if is_thorough { SAMPLES } else { 1 } {
        let asked = clock::now();
        let Some(mains) = ask(MAIN) else { return };
        least = least.max(lead_of(mains.reading, clock::now()));
        most = most.min(lead_of(mains.reading, asked));
        exact = (mains.kernel == own.kernel).then(|| mains.lead - clock::lead());
    }
    SETTING.with(|setting| {
        // Copies of one virtual machine may pass for the same kernel.
        if let Some(lead) = exact.filter(|lead| (least..=most).contains(lead)) {
            LEAD.store(lead, Relaxed);
            setting.source = Source::SameKernel;
            return;
        }
        // What it knew before may be better, since this round trip may have been slower.
        setting.allow_for_drift();
        let holds = matches!(setting.source, Source::Measured(_)) && !has_moved;
        let former = Some(LEAD.load(Relaxed)).filter(|&lead| holds && lead <= most);
        LEAD.store(former.map_or(least, |former| former.max(least)), Relaxed);
        setting.source = Source::Measured(clock::now());
    });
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
