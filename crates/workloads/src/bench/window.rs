//! When the workers start, which part of their run is measured, and how they agree to stop.

use super::tally::Tally;
use super::{Error, Settings};
use lockclock::Shareable;
use std::cell::Cell;
use std::time::{Duration, Instant, SystemTime};

/// Barriers with nothing to publish, timed before the start.
const EMPTY_BARRIERS: usize = 5;
/// The start is announced this far ahead, on top of the time of a few barriers.
const LEAST_NOTICE: Duration = Duration::from_millis(50);

pub fn sleep_until(moment: Instant) {
    let left = moment.saturating_duration_since(Instant::now());
    if !left.is_zero() {
        std::thread::sleep(left);
    }
}

fn wall_clock() -> Duration {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

#[derive(Shareable)]
#[repr(C)]
struct Announcement {
    wall_clock_us: Cell<u64>,
    notice_us: Cell<u64>,
}

#[derive(Clone, Copy)]
pub struct Window {
    /// When the warm-up begins.
    pub origin: Instant,
    pub start: Instant,
    pub end: Instant,
}

impl Window {
    /// Returns at the origin, in all workers at once.
    ///
    /// Thousands of workers do not leave a barrier together, so they go by the wall clock. A machine whose
    /// clock is wrong is off by no more than the notice.
    pub fn agree(settings: &Settings, tally: &mut Tally) -> Result<Self, Error> {
        let announcement: &Announcement = lockclock::shared("bench start")?;
        // Here, as everywhere before the audit, a death changes nothing for the living.
        let _ = lockclock::barrier();
        let mut notice = LEAST_NOTICE;
        for _ in 0..EMPTY_BARRIERS {
            let began = Instant::now();
            let _ = lockclock::barrier();
            notice += began.elapsed();
            tally.empty_barrier.add(began.elapsed());
        }
        if lockclock::rank() == 0 {
            announcement.notice_us.set(notice.as_micros() as u64);
            announcement.wall_clock_us.set((wall_clock() + notice).as_micros() as u64);
        }
        let _ = lockclock::barrier();

        let left = Duration::from_micros(announcement.wall_clock_us.get()).saturating_sub(wall_clock());
        let origin = Instant::now() + left.min(Duration::from_micros(announcement.notice_us.get()));
        sleep_until(origin);
        let start = origin + Duration::from_secs_f64(settings.warmup_seconds);
        tally.start_unix_ms = (wall_clock() + (start - origin)).as_millis() as u64;
        Ok(Self { origin, start, end: start + Duration::from_secs_f64(settings.seconds) })
    }

    pub fn contains(&self, moment: Instant) -> bool {
        (self.start..self.end).contains(&moment)
    }

    /// The next moment that is a whole number of periods after the origin, or the end.
    pub fn next_multiple(&self, period: Duration) -> Instant {
        let periods = self.origin.elapsed().div_duration_f64(period) as u32 + 1;
        (self.origin + period * periods).min(self.end)
    }
}

/// Barriers of all workers, of which each must pass the same number although their clocks differ.
pub struct Rounds {
    passed: u64,
    /// The barrier to stop after. Whoever sees the window end writes the same number here.
    last: &'static Cell<u64>,
}

impl Rounds {
    pub fn open() -> Result<Self, Error> {
        Ok(Self { passed: 0, last: lockclock::shared("bench last round")? })
    }

    pub fn over(&self) -> bool {
        self.passed > 0 && self.last.get() == self.passed
    }

    pub fn meet(&mut self, window: Window, tally: &mut Tally) -> Result<(), lockclock::Error> {
        let began = Instant::now();
        self.passed += 1;
        if began >= window.end {
            self.last.set(self.passed);
        }
        let outcome = lockclock::barrier();
        if window.contains(began) {
            tally.barrier.add(began.elapsed());
        }
        outcome
    }
}
