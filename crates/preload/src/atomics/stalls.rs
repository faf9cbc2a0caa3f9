//! Stops a job whose OpenMP thread polls for what a later task or `single` is to do. Natively another thread would run that.
//!
//! A thread has *stalled* if its registers and its stack have been in no new state for some seconds, and it has only polled, slept and synchronised:
//! it has made no other system call, and read no clock. If all others have stalled too, or stand at OpenMP's barriers, only a handler or a
//! mapped file could end its wait.

use super::code;
use crate::base::context::{Flag, Solo};
use crate::base::signal_set::SIGNALS;
use crate::base::stop;
use crate::remote::{self, mapped::MAPPED};
use lockclock::runtime::{self, Deadline};
use rustc_hash::{FxBuildHasher, FxHashSet};
use std::hash::BuildHasher;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

/// The others are asked after so long and so many sightings, and again after as much.
const PATIENCE: Duration = Duration::from_secs(5);
const SIGHTINGS: u32 = 10;
/// No poll goes through more states, or has more on its stack.
const MOST_STATES: usize = 256;
const MOST_STACK_BYTES: usize = 8 << 20;

/// How many tasks this thread is within.
pub static TASKS: AtomicUsize = AtomicUsize::new(0);
/// How many `single`s it has come to since its last barrier.
pub static SINGLES: AtomicUsize = AtomicUsize::new(0);
/// Where the frames of its outermost region of several threads end, or 0.
static FRAMES_END: AtomicUsize = AtomicUsize::new(0);
/// Odd while it has stalled or stands at a barrier.
static STANDSTILLS: AtomicU64 = AtomicU64::new(0);
static HAS_PROGRESSED: Flag = Flag::new();
/// Whether it has made an atomic load of late. A loop without one may be counting in memory.
pub(super) static HAS_POLLED: Flag = Flag::new();

#[derive(Default)]
struct Watch {
    states: FxHashSet<u64>,
    deadline: Option<(Deadline, u32)>,
    /// The others' last answers.
    others: Vec<(u64, usize)>,
}

static WATCH: Solo<Watch> = Solo::new();

/// Runs the body of a region that has several threads.
#[inline(never)]
pub fn in_region(body: &dyn Fn()) {
    let outer = FRAMES_END.load(Relaxed);
    FRAMES_END.store(if outer == 0 { (&raw const outer).addr() } else { outer }, Relaxed);
    body();
    FRAMES_END.store(outer, Relaxed);
}

/// Runs the wait at a team's barrier.
pub fn at_barrier(wait: impl FnOnce()) {
    set_still(false);
    set_still(true);
    wait();
    set_still(false);
    SINGLES.store(0, Relaxed);
    note_progress();
}

fn set_still(is_still: bool) {
    let count = STANDSTILLS.load(Relaxed);
    STANDSTILLS.store(if is_still { count | 1 } else { count.next_multiple_of(2) }, Relaxed);
}

/// To be told when the program begins a construct, or may have learned something from outside.
pub fn note_progress() {
    HAS_PROGRESSED.set(true);
}

/// To be told of each tick and sleep, with the stack pointer and a hash of the registers.
pub(super) fn sight(stack: usize, registers: u64) {
    let (frames, is_in_task) = (stack..FRAMES_END.load(Relaxed), TASKS.load(Relaxed) > 0);
    if !(1..MOST_STACK_BYTES).contains(&frames.len()) || !is_in_task && SINGLES.load(Relaxed) == 0 {
        return set_still(false);
    }
    let is_due = WATCH.with(|watch| {
        // SAFETY: those are the thread's frames.
        let whole = || FxBuildHasher.hash_one((registers, unsafe { code::bytes(frames) }));
        if HAS_PROGRESSED.replace(false) || watch.states.insert(registers) || watch.states.insert(whole()) {
            if watch.states.len() > MOST_STATES {
                watch.states.clear();
            }
            (watch.deadline, watch.others) = (None, Vec::new());
            set_still(false);
            return false;
        }
        watch.deadline.get_or_insert_with(|| (Deadline::after(PATIENCE), 0)).1 += 1;
        watch
            .deadline
            .take_if(|(deadline, sightings)| deadline.has_passed() && *sightings >= SIGHTINGS)
            .is_some()
    });
    if is_due && HAS_POLLED.replace(false) && !may_be_woken() {
        set_still(true);
        stop_if_all_stand_still(is_in_task);
    } else if is_due {
        note_progress();
    }
}

fn may_be_woken() -> bool {
    use libc::*;
    // Fortran's runtime handles these, only to end the program.
    const FATAL: [c_int; 10] =
        [SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS];
    SIGNALS.filter(|it| !FATAL.contains(it)).any(|it| runtime::action_of(it).sa_sigaction > SIG_IGN)
        || MAPPED.glance_at(|list| list.iter().any(|it| !it.is_private))
}

fn stop_if_all_stand_still(is_in_task: bool) {
    let ask = |thread| remote::try_ask(thread, |()| (STANDSTILLS.load(Relaxed), SINGLES.load(Relaxed)), ());
    let is_hopeless = WATCH.with(|watch| {
        let before =
            std::mem::replace(&mut watch.others, remote::others().into_iter().filter_map(ask).collect());
        let has_passed_single = |&(_, singles): &(u64, usize)| singles > SINGLES.load(Relaxed);
        before == watch.others
            && before.iter().all(|(count, _)| count % 2 == 1)
            && before.iter().any(|it| is_in_task || has_passed_single(it))
    });
    if is_hopeless {
        let (construct, rule) = match is_in_task {
            true => ("task", "each runs at once in the thread that makes it"),
            false => ("`single`", "thread 0 runs them all in turn"),
        };
        stop(format_args!(
            "polls in an OpenMP {construct} while all other threads wait too. A later one cannot end that, since {rule}; \
             use `sections` for parts that must run together"
        ));
    }
}
