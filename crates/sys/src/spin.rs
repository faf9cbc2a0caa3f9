//! Waiting without sleeping, for as long as that pays.
//!
//! Waking a sleeping core takes tens of microseconds, much of it the waker's. Spinning avoids that, but on
//! a shared core it only delays whatever it waits for. So a spin is short, and is tried ever less often while
//! it fails. Waiters that outnumber the spare cores can take turns on them instead, by yielding.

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
}

impl Spinner {
    /// Whether `ready` came true within `limit`. If not, the caller should sleep.
    pub fn spin(&mut self, limit: Duration, ready: impl FnMut() -> bool) -> bool {
        self.wait(limit, ready, std::hint::spin_loop)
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
            rustix::thread::sched_yield();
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
