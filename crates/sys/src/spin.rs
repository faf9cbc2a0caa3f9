//! Waiting without sleeping, for as long as that pays.
//!
//! Waking a sleeping core takes tens of microseconds, much of it the waker's. Spinning avoids that, but on
//! a shared core it only delays whatever it waits for. So a spin is short, and is tried ever less often while
//! it fails. Waiters that outnumber the spare cores can take turns on them instead, by yielding.
//!
//! In a virtual machine, Linux wakes a task on a busy core rather than on one that has halted. A team's processes then
//! pile up on a few cores and stay there, each spinning while the next waits. So a spinner that finds its core wanted
//! *steps aside*, to any other. That binds nobody, and so needs no agreement with other jobs.

use rustc_hash::FxBuildHasher;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity, sched_yield};
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

/// The most waits that go straight to sleep before spinning is tried again.
const MOST_SKIPPED: u32 = 63;

/// After a yield that outlasted the whole wait, yielding rests for so many times what that one took.
const REST: u32 = 16;
/// The longest such rest. A process that was stopped has lost any amount of time.
const LONGEST_REST: Duration = Duration::from_millis(200);

/// A yield that is over sooner has not run another task. After so much time in such yields, none wants the core.
const UNTAKEN_YIELD: Duration = Duration::from_micros(5);
const UNUSED_CORE: Duration = Duration::from_micros(20);

/// How often a spinner offers its core. If it is then away for as long, the core is wanted.
const OFFER_GAP: Duration = Duration::from_micros(40);
/// A machine may have no free core. So a spinner steps aside only so many times at once, and then once in each such time.
/// A step that was slow counts as several.
const STEPS_AT_ONCE: u32 = 16;
const STEP_GAP: Duration = Duration::from_millis(100);

/// How the cores that a node's workers can count on let them wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// There are too few.
    Sleep,
    /// A few workers share each.
    Yield,
    /// There is one for each worker.
    Spin,
}

/// One waiter's experience of spinning.
#[derive(Default)]
pub struct Spinner {
    /// Waits to skip after the next failure, and waits still to be skipped.
    penalty: u32,
    skip: u32,
    resting_until: Option<Instant>,
    /// When it will have all its steps aside again.
    rested_at: Option<Instant>,
}

impl Spinner {
    /// Whether `ready` came true within `limit`. If not, the caller should sleep.
    pub fn spin(&mut self, limit: Duration, ready: impl FnMut() -> bool) -> bool {
        self.wait(limit, ready, std::hint::spin_loop)
    }

    /// The same where there should be a core for each task, so that it steps aside for any that wants this one.
    pub fn spin_apart(&mut self, limit: Duration, ready: impl FnMut() -> bool) -> bool {
        let mut offered = Instant::now();
        let mut rested_at = self.rested_at.map_or(offered, |rested_at| rested_at.max(offered));
        let came = self.wait(limit, ready, || {
            let now = Instant::now();
            if now < offered + OFFER_GAP || rested_at > now + STEP_GAP * STEPS_AT_ONCE {
                return std::hint::spin_loop();
            }
            sched_yield();
            if now.elapsed() > OFFER_GAP {
                step_aside();
                rested_at += STEP_GAP.max(now.elapsed() * REST).min(STEP_GAP * STEPS_AT_ONCE * REST);
            }
            offered = Instant::now();
        });
        self.rested_at = Some(rested_at);
        came
    }

    /// The same, but others may have the core meanwhile.
    ///
    /// A task that has yielded is not asleep, so nothing wakes it, and one that computes keeps the core for
    /// its whole slice. That costs as much as a hundred wake-ups, so it is not risked again for a while.
    pub fn take_turns(&mut self, limit: Duration, ready: impl FnMut() -> bool) -> bool {
        let mut last = Instant::now();
        if self.resting_until.is_some_and(|until| last < until) {
            return false;
        }
        let mut away = Duration::ZERO;
        let came = self.wait(limit, ready, || {
            sched_yield();
            away = last.elapsed();
            last += away;
        });
        self.resting_until = (away > limit).then(|| last + (away * REST).min(LONGEST_REST));
        came
    }

    /// The same for a task that should now be running on this very core. If none takes the core, it has blocked.
    pub fn stand_back(&mut self, limit: Duration, mut ready: impl FnMut() -> bool) -> bool {
        let (mut last, mut unused) = (Instant::now(), Duration::ZERO);
        self.take_turns(limit, || {
            let away = last.elapsed();
            last += away;
            unused = if away < UNTAKEN_YIELD { unused + away } else { Duration::ZERO };
            ready() || unused > UNUSED_CORE
        }) && ready()
    }

    fn wait(&mut self, limit: Duration, mut ready: impl FnMut() -> bool, mut pause: impl FnMut()) -> bool {
        if self.skip > 0 {
            self.skip -= 1;
            return false;
        }
        let until = Instant::now() + limit;
        while Instant::now() < until {
            if ready() {
                self.penalty /= 2;
                return true;
            }
            pause();
        }
        self.skip = self.penalty / 4;
        self.penalty = (2 * self.penalty + 1).min(4 * MOST_SKIPPED);
        false
    }
}

/// Moves this thread to another core, chosen by lot, and leaves it as free as it was. Where that is not allowed, the job
/// is only slower.
fn step_aside() {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    let (here, lot) = (sched_getcpu(), FxBuildHasher.hash_one(Instant::now()) as usize);
    let others = || (0..CpuSet::MAX_CPU).filter(|&core| core != here && allowed.is_set(core));
    if let Some(core) = others().nth(lot % others().count().max(1)) {
        let mut there = CpuSet::new();
        there.set(core);
        let _ = sched_setaffinity(None, &there).and_then(|()| sched_setaffinity(None, &allowed));
    }
}
