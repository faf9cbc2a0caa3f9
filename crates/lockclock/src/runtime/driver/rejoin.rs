//! The driver's part in a [pause](crate::runtime::pause).

use super::{Driver, Turn, or_abort};
use crate::runtime::join::take_line;
use crate::runtime::state::runtime;
use lockclock_memory::{Page, PageDiff};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Barrier, Call, Question};
use lockclock_protocol::restart::BARRIER_OF_ALL;
use lockclock_protocol::worker::Stance;
use lockclock_sys::futex::Deadline;
use lockclock_sys::warden::{BarrierName, Standing, Tally};
use std::io;
use std::ops::Range;
use std::os::fd::RawFd;

/// What a worker must do again in a new job.
pub struct Resumption {
    pub held: Vec<LockId>,
    pub unsent: Vec<(Page, PageDiff)>,
    /// With the number by which its caller awaits the outcome.
    blocked: Option<(u64, Call, Option<Deadline>)>,
}

/// The barrier that a call waits at.
pub(super) fn barrier_of(call: &Call) -> Option<BarrierName> {
    match *call {
        Call::Ask(Question::Barrier(Barrier::At { address, count, .. })) => Some((address.0, count)),
        Call::Ask(Question::Barrier(Barrier::All)) => Some(BARRIER_OF_ALL),
        _ => None,
    }
}

impl Driver {
    pub(super) fn note_pass(&mut self, barrier: BarrierName) {
        let passes = self.passes.entry(barrier).or_default();
        *passes = (*passes + 1) % barrier.1;
    }

    pub fn tally(&mut self) -> Tally {
        let (written, open) = self.memory.written();
        Tally { passes: self.passes.clone(), written, open }
    }

    pub fn bell(&self) -> RawFd {
        self.line.bell()
    }

    /// Where the worker stands, unless it has more to do first.
    pub fn standing(&mut self) -> Option<Standing> {
        or_abort(self.exchange()).then_some(())?;
        let barrier = match self.worker.stance() {
            Stance::Busy => return None,
            Stance::Idle => None,
            Stance::Blocked { call, .. } => barrier_of(&call),
        };
        Some(Standing { barrier, tally: self.tally() })
    }

    /// Gets all that a copy of the process needs into its private memory, and gives the ranges that are not.
    pub fn prepare(&mut self) -> (Resumption, Vec<Range<usize>>) {
        let blocked = match (self.worker.stance(), &self.current) {
            (Stance::Blocked { call, is_timed }, Some(current)) => {
                Some((self.begun, call, current.deadline.filter(|_| is_timed)))
            }
            _ => None,
        };
        let unsent = self.worker.unsent(&self.memory);
        let ranges = self.memory.prepare(unsent.iter().map(|&(page, _)| page).collect());
        (Resumption { held: self.worker.held().collect(), unsent, blocked }, ranges)
    }

    /// In a copy of the process: becomes a new worker, on the line of this description.
    pub fn rejoin(&mut self, description: &str) -> io::Result<()> {
        let (line, image, welcome) = take_line(description)?;
        runtime().move_to(&line);
        let memory = self.memory.remake(image)?;
        let mut new = Self::new(&welcome, line, memory);
        (new.begun, new.finished) = (self.begun, std::mem::take(&mut self.finished));
        // Its descriptors and mappings were those of another process.
        std::mem::forget(std::mem::replace(self, new));
        Ok(())
    }

    /// Begins the blocked call again.
    pub fn resume(&mut self, resumption: Resumption) {
        if let Some((number, call, deadline)) = resumption.blocked {
            self.begun = number - 1;
            self.begin(&mut Turn::Waiting(call, deadline));
        }
    }
}
