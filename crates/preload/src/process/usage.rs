//! The processor time of the whole program, for `clock`, `getrusage` and `times`: that of every thread, living or ended.
//!
//! Asking the living takes a round trip to each. So their sum is kept for a while, and programs that ask in a loop stay quick.

use crate::base::context::{Flag, MAIN, ProcessWide, Solo, is_alone, is_rank, me};
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote;
use crate::trap::delivery;
use libc::{c_int, rusage, timespec, timeval, tms};
use lockclock::runtime::{self, Deadline};
use lockclock_sys::clock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A sum is kept for so many times as long as it took to get.
const KEPT_FOR: u32 = 20;
const MICROSECONDS: u64 = 1_000_000;
const MICROSECONDS_PER_TICK: u64 = 10_000;

/// Microseconds in the program and in the kernel, and the same for the children that have been waited for.
pub type Times = [u64; 4];

/// In `main`'s process: what the threads that have ended had used.
static ENDED: ProcessWide<Times> = ProcessWide::new([0; 4]);
static HAS_ENDED: Flag = Flag::new();
/// What this process had used when the checkpoint was taken of which it is a copy.
static EARLIER: [AtomicU64; 4] = [const { AtomicU64::new(0) }; 4];

/// What the other threads have used, as of when this one last asked.
#[derive(Default)]
struct Others {
    all: Times,
    good_until: Option<Deadline>,
}

static OTHERS: Solo<Others> = Solo::new();

fn add(first: Times, second: Times) -> Times {
    std::array::from_fn(|it| first[it] + second[it])
}

/// What this process has used, in all its lives.
pub fn own() -> Times {
    // SAFETY: zeroes are a valid value, which the kernel fills.
    let [own, children] = [libc::RUSAGE_SELF, libc::RUSAGE_CHILDREN].map(|whose| unsafe {
        let mut usage: rusage = std::mem::zeroed();
        let arguments = [whose as usize, (&raw mut usage).expose_provenance()];
        SystemCall::new(libc::SYS_getrusage, arguments).make_raw().expect("its arguments are good");
        usage
    });
    let now = [own.ru_utime, own.ru_stime, children.ru_utime, children.ru_stime]
        .map(|it| it.tv_sec as u64 * MICROSECONDS + it.tv_usec as u64);
    add(now, EARLIER.each_ref().map(|time| time.load(Relaxed)))
}

/// For a copy of the process, whose kernel has begun to count again.
pub fn resume_from(times: Times) {
    EARLIER.iter().zip(times).for_each(|(earlier, time)| earlier.store(time, Relaxed));
}

pub fn before_leaving() {
    HAS_ENDED.set(true);
    // If `main` has gone, nobody is left to ask.
    remote::try_ask(MAIN, |used| ENDED.with(|ended| *ended = add(*ended, used)), own());
}

/// It never shrinks, though a thread that is just ending may be missed. A child's time comes all at once, so a sum that is to
/// have it `must_be_new`.
fn of_others(must_be_new: bool) -> Times {
    if is_alone() || runtime::in_handler() {
        return OTHERS.with(|others| others.all);
    }
    if must_be_new || !OTHERS.with(|others| others.good_until.is_some_and(|it| !it.has_passed())) {
        let began = clock::now();
        let ended = remote::try_ask(MAIN, |()| ENDED.with(|ended| *ended), ()).unwrap_or_default();
        let if_living = |(): ()| if HAS_ENDED.get() { Times::default() } else { own() };
        let living = delivery::living_threads().filter(|&thread| thread != me());
        let sum = living.filter_map(|thread| remote::try_ask(thread, if_living, ())).fold(ended, add);
        let good_until = Some(Deadline::after(clock::now().saturating_sub(began) * KEPT_FOR));
        OTHERS.with(|others| {
            *others = Others { all: std::array::from_fn(|it| sum[it].max(others.all[it])), good_until }
        });
    }
    OTHERS.with(|others| others.all)
}

/// Does a call that asks for the process's time, if the kernel does not know all of that.
pub fn emulate(call: SystemCall) -> Emulated {
    let (kind, place) =
        (call.arguments[0] as c_int, call.arguments[usize::from(call.number != libc::SYS_times)]);
    let asks = match call.number {
        libc::SYS_clock_gettime => kind == libc::CLOCK_PROCESS_CPUTIME_ID,
        libc::SYS_getrusage => [libc::RUSAGE_SELF, libc::RUSAGE_CHILDREN].contains(&kind),
        number => number == libc::SYS_times,
    };
    if !asks || place == 0 || is_alone() && clock::moves() == 0 {
        return None;
    }
    let is_for_children = call.number == libc::SYS_getrusage && kind == libc::RUSAGE_CHILDREN;
    let [program, kernel, childrens @ ..] =
        add(if is_rank() { Times::default() } else { of_others(is_for_children) }, own());
    let [program, kernel] = if is_for_children { childrens } else { [program, kernel] };
    let split = |time: u64| ((time / MICROSECONDS) as i64, (time % MICROSECONDS) as i64);
    let result = call.make_staged();
    // SAFETY: the call has just filled what is there.
    unsafe {
        match call.number {
            _ if result.is_err() => {}
            libc::SYS_clock_gettime => {
                let (tv_sec, microseconds) = split(program + kernel);
                (place as *mut timespec).write(timespec { tv_sec, tv_nsec: 1000 * microseconds });
            }
            libc::SYS_getrusage => {
                let usage = &mut *(place as *mut rusage);
                [usage.ru_utime, usage.ru_stime] =
                    [program, kernel].map(split).map(|(tv_sec, tv_usec)| timeval { tv_sec, tv_usec });
            }
            _ => {
                let times = &mut *(place as *mut tms);
                let ticks = |time| (time / MICROSECONDS_PER_TICK) as i64;
                [times.tms_utime, times.tms_stime] = [program, kernel].map(ticks);
                [times.tms_cutime, times.tms_cstime] = childrens.map(ticks);
            }
        }
    }
    Some(result)
}
