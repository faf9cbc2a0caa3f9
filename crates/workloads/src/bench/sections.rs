//! One worker's critical sections, and the timing of each.

use super::record::Wrong;
use super::roll::{Count, Roll};
use super::tally::Tally;
use super::traffic::{Arrivals, Choice, Choices};
use super::window::{Window, sleep_until};
use super::{Error, Settings};
use lockclock::RawMutex;
use std::time::Instant;

/// Data under locks.
pub trait Guarded {
    fn mutex(&self, choice: Choice) -> &'static RawMutex;

    /// With the mutex held: checks what is there, and changes it. Gives the bytes that changed.
    fn rewrite(&mut self, choice: Choice) -> Result<u64, Wrong>;

    /// After the last barrier, with no lock held: checks this worker's share of the data, and gives the
    /// sections that it shows. Over all workers, that adds up to the sections that were run.
    fn audit(&self, roll: &Roll) -> Result<Count, Wrong>;
}

pub struct Sections {
    pub guarded: Box<dyn Guarded>,
    choices: Choices,
    arrivals: Option<Arrivals>,
    paced_from: Instant,
    window: Window,
}

impl Sections {
    pub fn new(settings: &Settings, guarded: Box<dyn Guarded>, window: Window) -> Self {
        let (rank, ranks) = (lockclock::rank(), lockclock::ranks());
        let paced_from = if settings.unpaced_warmup { window.start } else { window.origin };
        let arrivals = Arrivals::new(settings, rank, ranks, paced_from);
        Self { guarded, choices: Choices::new(settings, rank, ranks), arrivals, paced_from, window }
    }

    /// Runs sections as they arrive, or back to back, and returns at the deadline or soon after.
    pub fn run_until(&mut self, deadline: Instant, tally: &mut Tally) -> Result<(), Error> {
        loop {
            let now = Instant::now();
            let due =
                self.arrivals.as_ref().filter(|_| now >= self.paced_from).map_or(now, Arrivals::next_due);
            sleep_until(due.min(deadline));
            if due.max(now) >= deadline {
                return Ok(());
            }
            self.run_one(due, tally)?;
        }
    }

    /// Runs the sections that have arrived by now.
    pub fn run_those_due(&mut self, tally: &mut Tally) -> Result<(), Error> {
        let now = Instant::now().min(self.window.end);
        while let Some(due) = self.arrivals.as_ref().map(Arrivals::next_due).filter(|&due| due <= now)
            && Instant::now() < self.window.end
        {
            self.run_one(due, tally)?;
        }
        Ok(())
    }

    fn run_one(&mut self, due: Instant, tally: &mut Tally) -> Result<(), Error> {
        let choice = self.choices.next().expect("choices never end");
        let mutex = self.guarded.mutex(choice);
        mutex.lock()?;
        let acquired = Instant::now();
        let changed = self.guarded.rewrite(choice);
        let written = Instant::now();
        mutex.unlock()?;
        let saved = Instant::now();

        tally.all_sections += 1;
        let changed = tally.note(changed).unwrap_or(0);
        // The longest waits are the likeliest to outlast the window, so those count even then.
        if saved >= self.window.start {
            tally.acquire.add(acquired - due);
            tally.hold.add(written - acquired);
            tally.unlock.add(saved - written);
        }
        if self.window.contains(saved) {
            tally.changed_bytes += changed;
            tally.count_section(saved - self.window.start, saved - due);
        }
        if let Some(arrivals) = &mut self.arrivals
            && due >= self.paced_from
        {
            arrivals.advance();
        }
        Ok(())
    }
}
