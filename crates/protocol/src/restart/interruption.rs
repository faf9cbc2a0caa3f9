//! How an attempt at a checkpoint is hastened or cancelled while its pages are on their way, which may take minutes.
//!
//! Why it is safe. Any member may cancel an attempt, and from then on whoever has heard of that throws its pieces away. Such a member fails
//! the order in which it would use them, so no checkpoint lacks a piece. Nothing that is whole is dropped but by
//! [`Order::Abandon`](super::Order::Abandon), so a cancellation that comes after the last report does no harm.

use super::{CheckpointId, Failure, IS_TOO_LARGE, Note, State};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// What is in the way of a checkpoint that would not be whole before the SIGKILL that follows a SIGTERM.
pub(super) const IS_TOO_SLOW: &str = "what has changed cannot be sent in the time that SIGTERM leaves";
/// A link's pace is not judged by less than this, nor by less than this part of the time that is left. Any member's verdict ends the
/// attempt, and among many machines one is always slow for a moment.
const LEAST_SAMPLE: Duration = Duration::from_secs(2);
const SAMPLES_IN_TIME_LEFT: u32 = 3;

/// Why an attempt is given up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cancellation {
    /// The program needs its memory.
    Memory,
    /// The job must stop before it could be whole.
    Time,
}

/// What one member knows of this.
#[derive(Default)]
pub(super) struct Interruptions {
    /// The attempt that it has prepared for, until that is committed or abandoned.
    pub attempt: Option<CheckpointId>,
    cancelled: Option<(CheckpointId, Cancellation)>,
    /// The attempt that is to hurry, and the time that was left for it then, if that is limited.
    pub hastened: Option<(CheckpointId, Option<Duration>)>,
}

impl Interruptions {
    pub fn cancel(&mut self, id: CheckpointId, why: Cancellation) {
        if !self.is_cancelled(id) {
            self.cancelled = Some((id, why));
        }
    }

    pub fn is_cancelled(&self, id: CheckpointId) -> bool {
        self.cancelled.is_some_and(|it| it.0 >= id)
    }

    /// Whether the attempt that is under way has been cancelled.
    pub fn is_doomed(&self) -> bool {
        self.attempt.is_some_and(|id| self.is_cancelled(id))
    }

    /// Fails if that attempt has been cancelled.
    pub fn check(&self, id: CheckpointId) -> Result<(), Failure> {
        match self.cancelled.filter(|it| it.0 >= id) {
            None => Ok(()),
            Some((_, Cancellation::Memory)) => Err(Failure::Obstacle(IS_TOO_LARGE.into())),
            Some((_, Cancellation::Time)) => Err(Failure::Obstacle(IS_TOO_SLOW.into())),
        }
    }

    pub fn haste(&self, id: CheckpointId) -> Option<Option<Duration>> {
        self.hastened.filter(|it| it.0 == id).map(|it| it.1)
    }
}

/// Whether an obstacle is one that a [`Cancellation`] gives.
pub(super) fn is_cancellation(obstacle: &str) -> bool {
    [IS_TOO_LARGE, IS_TOO_SLOW].contains(&obstacle)
}

/// Whether so many pieces that are `left` would take longer than is `allowed`, when so many have been `taken` in a `span`.
pub(super) fn would_be_late(taken: usize, span: Duration, left: usize, allowed: Duration) -> bool {
    span >= LEAST_SAMPLE.max(allowed / SAMPLES_IN_TIME_LEFT)
        && span.as_secs_f64() * left as f64 > allowed.as_secs_f64() * taken as f64
}

impl State {
    /// Has every member give that attempt up.
    pub(super) fn cancel(&mut self, id: CheckpointId, why: Cancellation) {
        if !self.run.interruptions.is_cancelled(id) {
            self.run.interruptions.cancel(id, why);
            self.broadcast(Note::Cancel(id, why));
        }
    }

    /// A node says that the program needs the memory that checkpoints have here, as it will again and again. An attempt goes first.
    pub fn handle_crowding(&mut self) {
        let attempt = self.run.interruptions.attempt;
        planted::bug!(CrowdingAwaitsAttempt => let attempt = None);
        match (attempt, self.run.incarnation.clone()) {
            (Some(id), _) => self.cancel(id, Cancellation::Memory),
            (None, Some(incarnation)) => self.post(incarnation.members[0], Note::Crowded),
            (None, None) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_cannot_be_whole_in_time_is_given_up() {
        let seconds = Duration::from_secs;
        assert!(would_be_late(60, seconds(10), 390, seconds(22)));
        assert!(!would_be_late(390, seconds(65), 60, seconds(22)));
        assert!(!would_be_late(0, seconds(1), 390, seconds(22)));
        assert!(!would_be_late(30, seconds(2), 570, seconds(18)));
    }
}
