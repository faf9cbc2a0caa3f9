//! What each of a node's workers is waiting for, and how it stands with the registry.

use crate::page::cache::Fault;
use crate::registry::{Ask, CircleId, Meeting};
use crate::types::call::{Barrier, Question};
use crate::types::job::Exit;
use crate::wire::request::Part;
use crate::{LockId, WorkerId};
use lockclock_memory::{Changes, Clock, Stamp};

/// What a worker is waiting for.
#[derive(Default)]
pub(super) enum Task {
    #[default]
    Idle,
    Fault(Fault),
    /// For all circles to be wound up, before it asks for a lock.
    Recess {
        lock: LockId,
        wait: bool,
    },
    Acquire(LockId),
    /// For what it was shown under its other locks to be saved, before its release may be made.
    Release {
        lock: LockId,
        changes: Changes,
        keep: bool,
    },
    Save(LockId, Clock),
    /// For the same, before its unlocked writes may be sent.
    Publish(Changes, Part),
    /// The same for the last of them before a barrier, whose round writes back its locks.
    Arrive(Changes),
    /// For the rest of its circle.
    Meet,
    /// For room to send more of them.
    Room,
    /// For them to be acknowledged, before it claims pages.
    Claim,
    /// For its pending requests, after which it is answered, or goes on to the registry.
    PendingRequests,
    Sleep,
    /// For its pending requests, one of which takes it out of a condition variable's queue.
    Dequeue,
    /// For its pending requests, before this goes to the registry.
    Question(Question),
    /// For the registry. `sent` is false while the question waits for the node's other ranks.
    Answer {
        question: Question,
        sent: bool,
    },
    /// A rank that has finished waits for the job's end, since it has exclusive pages.
    Linger,
}

/// One worker's way into a circle.
#[derive(Default)]
pub(super) struct Habit {
    /// The barrier that it has been stepping at, and how many times.
    pub steps: Option<(Barrier, u8)>,
    /// The question with which it wished for a circle, unless a recess was called since.
    pub wished: Option<u64>,
    /// Its circle, which counts as one of its pending requests.
    pub circle: Option<CircleId>,
    /// The meeting that its arrival comes from, if its circle left one unfinished.
    pub meeting: Option<Meeting>,
}

#[derive(Default)]
pub(super) struct Client {
    pub task: Task,
    /// The number of its last question to the registry, and its earliest unsent stamp at that time.
    pub asked: u64,
    pub oldest: Option<Stamp>,
    /// What it will ask the registry once its publication is complete.
    pub bound_for: Option<Question>,
    pub habit: Habit,
    /// It has no unsent byte, and will make none, with a stamp earlier than this.
    pub floor: Stamp,
    /// The registry knows that it has finished or died.
    pub retired: bool,
    /// How its process ended, and whether the registry has been sent that.
    pub exit: Option<Exit>,
    pub exit_sent: bool,
}

impl Client {
    /// The entry of a worker that [has departed](super::Agent::forget_departed). How it ended no longer matters.
    pub fn departed() -> Self {
        Self { retired: true, exit: Some(Exit::Status(0)), exit_sent: true, ..Self::default() }
    }

    /// Its latest question, as the registry takes it.
    pub fn ask(&self, worker: WorkerId, question: &Question) -> Ask {
        match (question, &self.habit.meeting) {
            (&Question::Barrier(barrier), Some(meeting)) => {
                Ask::Resume(worker, self.asked, barrier, meeting.clone())
            }
            _ => Ask::Question(worker, self.asked, question.clone()),
        }
    }

    /// Whether it waits at a barrier, having handed over all its writes.
    pub fn is_at_barrier(&self) -> bool {
        self.exit.is_none()
            && match self.task {
                Task::Claim | Task::PendingRequests => matches!(self.bound_for, Some(Question::Barrier(_))),
                Task::Answer { question: Question::Barrier(_), .. } => true,
                _ => false,
            }
    }
}
