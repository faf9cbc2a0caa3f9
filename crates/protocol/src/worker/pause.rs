//! Where a worker may stand still for a checkpoint, and what it must do again in a job that goes on from there.
//!
//! Why it is safe. A worker stands still only between calls, or in a wait that has had no effect which another worker
//! could rely on. So the call can be made afresh. The one exception is a barrier that others have already left, and
//! the checkpoint looks for that itself. No release is half made, so each lock has at most one holder.

use super::Worker;
use super::plan::Step;
use crate::types::call::{Call, Memory, Question};
use lockclock_memory::{Page, PageDiff};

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

impl Worker {
    /// How far its call has come, once its requests and its outcome have been polled.
    pub fn stance(&self) -> Stance {
        let blocked = |call, is_timed| Stance::Blocked { call, is_timed };
        let barrier = |barrier| blocked(Call::Ask(Question::Barrier(barrier)), false);
        match (&self.awaited, self.steps.back(), self.meetings.waiting) {
            _ if self.outcome.is_none() => Stance::Idle,
            (None, None, Some((_, at))) | (&Some(Step::Arrive(at)), None, _) => barrier(at),
            (&Some(Step::Acquire { lock, wait: true, timed: false }), None, _) => {
                blocked(Call::Lock(lock), false)
            }
            _ if self.deadline_passed => Stance::Busy,
            (&Some(Step::Acquire { lock, wait: true, .. }), None, _) => blocked(Call::Lock(lock), true),
            (Some(Step::Sleep), Some(&Step::Acquire { lock, .. }), _) => blocked(Call::Lock(lock), false),
            (&Some(Step::Ask(Question::Join(thread))), None, _) => {
                blocked(Call::Ask(Question::Join(thread)), true)
            }
            _ => Stance::Busy,
        }
    }

    /// The worker's writes that its node does not have, oldest first. It must hold its locks to make them again.
    pub fn unsent(&self, memory: &impl Memory) -> Vec<(Page, PageDiff)> {
        let compared = self.writes.iter().map(|(page, diff)| (page, diff.clone()));
        compared.chain(self.copies.changes(memory)).filter(|(_, diff)| !diff.is_empty()).collect()
    }
}
