//! What an agent keeps for each of its workers.

use crate::page::cache::Fault;
use crate::page::streaks::Streaks;
use crate::registry::{Ask, CircleId, Meeting};
use crate::types::call::{Answer, Barrier, Outcome, Question, Refusal};
use crate::types::job::Exit;
use crate::wire::request::{Part, Request};
use crate::{CondId, Limits, LockId, WorkerId};
use lockclock_memory::{Block, Changes, Clock, Page, PageDiff, PageSet, Stamp};
use rustc_hash::FxHashSet;
use std::collections::{BTreeMap, BTreeSet};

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

/// A lock that a worker holds.
pub(super) struct Held {
    pub lock: LockId,
    /// The clock that it was shown, which may not have been saved.
    pub shown: Clock,
    /// Bytes that were saved through other locks while this one was held. If the worker dies, this lock's
    /// next holder must see them all the same.
    pub owed: Changes,
}

/// A worker's place in a condition variable's queue.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Queued {
    #[default]
    No,
    Joining(CondId),
    In(CondId),
    Woken,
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
}

#[derive(Default)]
pub(super) struct Client {
    pub task: Task,
    pub held: Vec<Held>,
    /// The pages that it keeps open, as its last acquire gave them.
    pub standing: Vec<(Page, Option<PageDiff>)>,
    /// Locks whose bytes it has met since its last publication.
    pub used: FxHashSet<LockId>,
    /// The publishing mutexes among them.
    pub used_publishing: BTreeSet<LockId>,
    /// Locks being written back for it, and the clocks that the write-back is sure to cover.
    pub writing_back: Vec<(LockId, Clock)>,
    pub pending_requests: usize,
    /// Pages that are on their way to their homes, and the pending requests that carry them. A release does not wait
    /// for those: it takes along whatever it needs of them.
    pub publishing: usize,
    pub parts: usize,
    /// Pages of this publication that it may claim, and pages granted that it has yet to be told of.
    pub offers: BTreeMap<Block, PageSet>,
    pub streaks: Streaks,
    pub claimed: Vec<(Block, PageSet)>,
    pub exclusive_pages: usize,
    /// Exclusive pages that it has been asked for.
    pub recalled: BTreeMap<Block, PageSet>,
    pub queued: Queued,
    /// A worker has died since its last wait ended. That one may have swallowed a signal, or owed one, and
    /// this one may have looked just too early to see the death; so its next wait ends by itself.
    pub alarmed: bool,
    /// The number of its last question to the registry, and its earliest unsent stamp at that time.
    pub asked: u64,
    pub oldest: Option<Stamp>,
    /// What it will ask the registry once its publication is complete.
    pub bound_for: Option<Question>,
    /// The barriers that it has passed.
    pub barriers: u64,
    pub habit: Habit,
    /// The meeting that its arrival comes from, if its circle left one unfinished.
    pub meeting: Option<Meeting>,
    /// It has no unsent byte, and will make none, with a stamp earlier than this.
    pub floor: Stamp,
    /// The registry knows that it has finished or died.
    pub retired: bool,
    /// How its process ended, and whether the registry has been sent that.
    pub exit: Option<Exit>,
    pub exit_sent: bool,
}

impl Client {
    /// The entry of a worker that [has departed](Self::has_departed). How it ended no longer matters.
    pub fn departed() -> Self {
        Self { retired: true, exit: Some(Exit::Status(0)), exit_sent: true, ..Self::default() }
    }

    /// Whether its process has ended, the registry knows that, and nothing is left to do or to answer for it.
    pub fn has_departed(&self) -> bool {
        let owns_pages = self.exclusive_pages > 0 || !self.claimed.is_empty();
        self.retired && self.exit_sent && self.pending_requests == 0 && !owns_pages
    }

    /// Its latest question, as the registry takes it.
    pub fn ask(&self, worker: WorkerId, question: &Question) -> Ask {
        match (question, &self.meeting) {
            (&Question::Barrier(barrier), Some(meeting)) => {
                Ask::Resume(worker, self.asked, barrier, meeting.clone())
            }
            _ => Ask::Question(worker, self.asked, question.clone()),
        }
    }

    /// How its wait ended, now that it is in no queue.
    pub fn end_wait(&mut self) -> Outcome {
        let (queued, alarmed) = (std::mem::take(&mut self.queued), std::mem::take(&mut self.alarmed));
        if queued == Queued::Woken || alarmed { Ok(Answer::Done) } else { Err(Refusal::TimedOut) }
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

    /// Whether a sound worker could send this now. A program can scribble on its worker's memory.
    pub fn may_send(&self, request: &Request, limits: &Limits) -> bool {
        let holds = |lock: &LockId| self.held.iter().any(|held| held.lock == *lock);
        match request {
            _ if !request.is_in_range() => false,
            Request::Cancel | Request::Shed => true,
            Request::Surrender(surrender) => {
                surrender.contents.iter().all(|(page, _)| page.block() == surrender.block)
            }
            _ if !matches!(self.task, Task::Idle) => false,
            Request::Acquire { lock, .. } => !holds(lock),
            Request::Release { lock, .. } => holds(lock),
            Request::Ahead(_, encoded_diff) => {
                self.held.is_empty() && self.publishing + encoded_diff.page_count() <= limits.ahead_pages
            }
            Request::Silent(..) => self.held.is_empty(),
            Request::Enqueue(_) => self.queued == Queued::No,
            Request::Sleep => self.queued != Queued::No,
            _ => true,
        }
    }
}
