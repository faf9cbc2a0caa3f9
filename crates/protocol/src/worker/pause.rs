//! Where a worker may stand still for a checkpoint, and what it must do again in a job that goes on from there.
//!
//! Why it is safe. A worker stands still only between calls, or in a wait that has had no effect which another worker
//! could rely on. So the call can be made afresh. The one exception is a barrier that others have already left, and
//! the checkpoint looks for that itself. No release is half made, so each lock has at most one holder.

use super::Worker;
use super::plan::Step;
use crate::LockId;
use crate::types::call::{Call, Memory, Question};
use crate::wire::request::Pass;
use crate::wire::request::Request;
use lockclock_memory::{Changes, Page, PageDiff, PageMap};

/// How far a worker's call has come.
#[derive(Clone, Debug, PartialEq)]
pub enum Stance {
    /// It is in no call.
    Idle,
    /// It is blocked, and this call would end its own just as well. A waiter on a condition variable has only to take
    /// its mutex again, since a failure may wake it without a signal.
    Blocked {
        /// That call.
        call: Call,
        /// Whether the deadline of the worker's call applies to it.
        is_timed: bool,
    },
    /// It has more to do first, none of which depends on another worker.
    Busy,
}

/// What a worker has that is in no page, and that a new job learns by its being done again.
#[derive(Clone, Debug)]
pub struct Resumption {
    /// In this order, so that each byte is bound to the same locks as before.
    pub steps: Vec<Redo>,
    /// The program's locks among those held, and whether each one's section has been [cut](Worker::cut_sections).
    programs: Vec<(LockId, bool)>,
    /// The locks whose sections have been [saved in part](Worker::has_partly_saved_section). No step does those writes again.
    partly_saved: Vec<LockId>,
    expects_order: bool,
    generation: u64,
    /// It may already have passed its next meeting.
    pass: Pass,
    withheld: PageMap,
    allocations: super::allocations::Allocations,
}

/// One step of a [`Resumption`].
#[derive(Clone, Debug)]
pub enum Redo {
    /// Take this lock, which no other worker held.
    Lock(LockId),
    /// Store these bytes, as the program did.
    Store(Page, PageDiff),
}

impl Worker {
    /// How far its call has come, once its requests and its outcome have been polled.
    pub fn stance(&self) -> Stance {
        let blocked = |call, is_timed| Stance::Blocked { call, is_timed };
        let barrier = |barrier| blocked(Call::Ask(Question::Barrier(barrier)), true);
        match (&self.awaited, self.steps.back(), self.meetings.waiting) {
            _ if self.outcome.is_none() => Stance::Idle,
            (Some(Step::Arrive(_) | Step::AwaitTeam(_)), ..) if self.deadline_passed => Stance::Busy,
            (None, None, Some((_, at))) | (&Some(Step::Arrive(at) | Step::AwaitTeam(at)), None, _) => {
                barrier(at)
            }
            (&Some(Step::Acquire { lock, wait: true, timed: false }), None, _) => {
                blocked(Call::Lock(lock), false)
            }
            _ if self.deadline_passed => Stance::Busy,
            (&Some(Step::Acquire { lock, wait: true, .. }), None, _) => blocked(Call::Lock(lock), true),
            (Some(Step::Sleep), Some(&Step::Acquire { lock, .. }), _) => blocked(Call::Lock(lock), false),
            (&Some(Step::Doze { wait, makes_way: false }), ..) => blocked(Call::Sleep(wait), true),
            (&Some(Step::Ask(Question::Join(thread))), None, _) => {
                blocked(Call::Ask(Question::Join(thread)), true)
            }
            _ => Stance::Busy,
        }
    }

    /// Whether its call may not end until another worker's program has done something.
    pub fn may_await_another(&self) -> bool {
        match &self.awaited {
            Some(Step::Sleep | Step::Send(_) | Step::Acquire { timed: true, .. }) if self.deadline_passed => {
                false
            }
            Some(Step::Sleep | Step::Send(_)) if self.adjourning.is_some() => false,
            Some(Step::Send(request)) => matches!(**request, Request::AwaitBytes { .. }),
            Some(Step::Acquire { wait, .. }) => *wait,
            Some(Step::Doze { makes_way, .. }) => !makes_way && !self.deadline_passed,
            Some(Step::Sleep | Step::Arrive(_) | Step::AwaitTeam(_) | Step::Exclusive(_)) => true,
            Some(Step::Ask(question)) => matches!(question, Question::Join(_)),
            Some(_) => false,
            None => self.meetings.waiting.is_some(),
        }
    }

    /// Whether its last barrier counts as a pass. Two meetings that are passed at once count as one, since a checkpoint
    /// could not otherwise tell half of a team that is two behind from a team that is level.
    pub fn counts_pass(&self) -> bool {
        planted::bug!(DoublePassCountedTwice => return true);
        self.meetings.pass != Pass::Second
    }

    /// Whether its last barrier has told it that two meetings were passed at once. Every member of the team is told once.
    pub fn has_heard_of_double(&self) -> bool {
        planted::bug!(DoublePassCountedTwice => return false);
        self.meetings.pass != Pass::Single && !self.meetings.has_skipped
    }

    /// A cut has counted all its open pages as written. It closes them if they are many, or every later cut would have to do so too.
    pub fn close_at_cut(&mut self, memory: &mut impl Memory) {
        planted::bug!(PagesStayOpenAtCut => return);
        if self.mappings.open_pages() >= self.limits.pages_closed_at_cut {
            self.close(memory);
        }
    }

    /// What a new worker must do to take this one's place. It must be standing still.
    pub fn resumption(&self, memory: &impl Memory) -> Resumption {
        let stores = |changes: Changes| changes.into_iter().map(|(page, diff)| Redo::Store(page, diff));
        let mut steps = Vec::new();
        for (earlier, lock) in self.writes.stages() {
            steps.extend(stores(earlier).chain(lock.map(Redo::Lock)));
        }
        steps.extend(stores(self.copies.changes(memory).collect()));
        planted::bug!(RedoneUnderAllLocks => steps.sort_by_key(|step| matches!(step, Redo::Store(..))));
        let (generation, pass) = (self.generation, self.meetings.pass);
        let programs = self.writes.sections.iter().filter(|it| it.is_programs);
        let programs = programs.map(|section| (section.lock, section.is_cut)).collect();
        let partly_saved =
            self.writes.sections.iter().filter(|it| it.is_partly_saved).map(|it| it.lock).collect();
        let (expects_order, withheld) = (self.expects_order, self.withheld.pages.clone());
        let allocations = self.allocations.moved();
        Resumption { steps, allocations, programs, partly_saved, expects_order, generation, pass, withheld }
    }

    /// Has a new worker, which has taken the steps, go on as the old one would have.
    pub fn resume(&mut self, resumption: &Resumption, memory: &mut impl Memory) {
        resumption.withheld.pages().for_each(|page| self.withhold(page, memory));
        planted::bug!(WithholdingForgotten => self.withhold_nothing(memory));
        self.generation += resumption.generation + 1;
        self.meetings.pass = resumption.pass;
        self.allocations = resumption.allocations.clone();
        self.expects_order = resumption.expects_order;
        for &(lock, is_cut) in &resumption.programs {
            self.note_programs_lock(lock);
            self.writes.set_cut(lock, is_cut);
        }
        for section in self.writes.sections.iter_mut().filter(|it| resumption.partly_saved.contains(&it.lock))
        {
            (section.has_written, section.is_partly_saved) = (true, true);
        }
    }
}

impl Resumption {
    /// The writes that the worker's node does not have, oldest first.
    pub fn unsent(&self) -> impl Iterator<Item = (Page, &PageDiff)> {
        self.steps.iter().filter_map(|step| match step {
            Redo::Store(page, diff) => Some((*page, diff)),
            Redo::Lock(_) => None,
        })
    }
}
