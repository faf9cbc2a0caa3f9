//! What each of a node's workers is waiting for, and how it stands with the registry.

use super::cuts::Flux;
use crate::barrier::Wishes;
use crate::context::{Context, TICK};
use crate::lock::Waiter;
use crate::page::{Fault, Occasion};
use crate::registry::Ask;
use crate::types::call::{Barrier, Outcome, Question, Refusal};
use crate::types::job::Exit;
use crate::wire::RequestId;
use crate::wire::request::{Done, Release, Request, Within, WriteBack};
use crate::{LockId, WaitId, WorkerId};
use lockclock_memory::{Address, Block, Changes, Clock, Page, PageDiff, PageMap, Stamp};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

/// What a worker is waiting for.
#[derive(Default)]
pub(crate) enum Task {
    #[default]
    Idle,
    Fault(Fault),
    /// For another node to write back what it has shown on the pages that this answer to a fault grants.
    Unsettled(Box<Done>),
    /// For the page at the start of the bytes that are left.
    Rewrite {
        range: Range<Address>,
        after: Stamp,
    },
    /// For the page that these bytes are to be stored in.
    Overwrite(Page, PageDiff),
    /// For the requests through this one, since a claim among them may leave these pages with this node alone.
    Discard(Vec<Range<Page>>, RequestId),
    /// For every node to have discarded them.
    Discarding,
    /// For every node to have noted what it holds back.
    HoldingBack,
    /// For no other worker to hold any of these bytes back.
    AwaitBytes(Vec<(Range<Address>, Stamp)>),
    Acquire(LockId),
    /// For a page that it may be the only one to write.
    Exclusive,
    /// For those of the pages that a large section will store to that are still being claimed or fetched.
    Store {
        left: PageMap,
        has_asked: bool,
    },
    /// For all that it depends on to be saved, and for the node's requests about pages through this one.
    Release(Release, RequestId),
    Save(LockId, Clock),
    /// For the permission to save. The lock may leave meanwhile, and its clock be forgotten.
    Promise,
    /// As [`Self::Save`], for a release that was posted, and is not answered.
    SavePosted(LockId, Clock),
    /// For what it was shown under the locks that it holds to be saved, before its publication may begin.
    Publish(Publication),
    /// For that publication, and its write-backs.
    Publishing(Sequel),
    /// For its pending requests, after which it is answered.
    PendingRequests,
    /// The same, and it is refused if a condition variable's home has [found a waiter](crate::wire::Message::FoundWaiter).
    LookForWaiter,
    Sleep(WaitId),
    /// For its pending requests, one of which takes it out of a condition variable's queue.
    Dequeue(WaitId),
    /// For its pending requests, before this goes to the registry.
    Question(Question),
    /// For the registry, or for a mesh.
    Answer(Question),
    /// For its node not to be quiesced. It is then given the registry's answer or, if it is new, is listened to.
    Wake(Option<Outcome>),
}

impl Task {
    /// A publication that must look everywhere.
    pub fn publish(occasion: Occasion, write_back: WriteBack, sequel: Sequel) -> Self {
        Self::Publish(Publication { occasion, write_back, within: Within::Anywhere, sequel })
    }
}

pub(crate) struct Publication {
    pub occasion: Occasion,
    pub write_back: WriteBack,
    pub within: Within,
    pub sequel: Sequel,
}

/// What follows a publication.
pub(crate) enum Sequel {
    Answer,
    Acquire {
        lock: LockId,
        wait: bool,
    },
    /// That acquire has been given up, or adjourned.
    Refuse(Refusal),
    Arrive(Barrier, Wishes),
    Ask(Question),
    /// The worker has ended, and the registry is to be told.
    Burial,
}

#[derive(Default)]
pub(crate) struct Client {
    pub task: Task,
    /// That task's wait has been [counted](super::section_waits).
    pub has_waited: bool,
    pub waiter: Waiter,
    /// It wants to [adjourn](super::adjournments) its wait at a barrier.
    pub is_adjourning: bool,
    /// From its next answer on, it is to be told what has changed in the image.
    pub is_to_follow: bool,
    /// It wants to take its arrival there back.
    pub is_withdrawing: bool,
    /// The barrier at which it has, and the answer once that has come.
    pub adjourned: Option<(Barrier, Option<Outcome>)>,
    /// It has run since it arrived there, and may have used locks that the barrier has not written back.
    pub has_run_since_arrival: bool,
    /// A meeting on a seat may have shown it writes that are not in their pages, so its next barrier elsewhere needs a round.
    pub owes_round: bool,
    /// The lock for which it has adjourned its wait, and how many of this node's workers were ahead of it.
    pub place: Option<(LockId, usize)>,
    /// The requests that have come behind a posted release which has had to wait.
    pub backlog: VecDeque<Request>,
    /// A few of the blocks that it wrote before its last acquire.
    pub wrote_in: Vec<Block>,
    /// The pages that it has been allowed to store a large section to, until that section's release.
    pub stored: PageMap,
    /// The pages on which others have held bytes back since its last answer.
    pub held_back: BTreeSet<Page>,
    /// Its unlock has written, so every barrier that follows must show that.
    pub is_promised: bool,
    /// One of its open sections is saved in part. If it leaves in good order a job that does not outlive it, it has barred that lock.
    pub has_cut_section: bool,
    pub flux: Flux,
    /// The bytes of its open sections that the node has [published](super::cuts) since its last answer.
    pub published: Changes,
    /// The ticks for which it has waited for a lock or a signal, once a worker has died.
    pub slept: u32,
    /// The bytes of its own stack in the release that is being saved.
    pub frames: Changes,
    /// The number of its last question to the registry, and its earliest unsent stamp at that time.
    pub asked: u64,
    pub oldest: Option<Stamp>,
    /// It has no unsent byte, and will make none, with a stamp earlier than this.
    pub floor: Stamp,
    /// Its time when it last unlocked its only lock. That becomes its floor at its next acquire, when the release has been taken.
    pub left_sections: Stamp,
    /// How its process ended, and whether the registry has been sent that.
    pub exit: Option<Exit>,
    pub exit_sent: bool,
}

/// Ticks after which the registry is told that a worker sleeps: a second.
pub(super) const LONG_SLEEP: u32 = (Duration::from_secs(1).as_micros() / TICK.as_micros()) as u32;

impl Client {
    /// Whether it waits for another worker in a way that the registry does not know of.
    pub fn is_newly_asleep(&self) -> bool {
        matches!(self.task, Task::Sleep(_) | Task::Acquire(_)) && self.slept < LONG_SLEEP
    }

    /// The barrier at which it has arrived, unless that has been answered.
    pub fn barrier(&self) -> Option<Barrier> {
        match (&self.task, self.adjourned) {
            (&Task::Answer(Question::Barrier(barrier)), _) | (_, Some((barrier, None))) => Some(barrier),
            _ => None,
        }
    }

    /// It is about to be answered.
    pub fn wake(&mut self, worker: WorkerId, cx: &mut Context) {
        if std::mem::take(&mut self.slept) == LONG_SLEEP {
            cx.ask_registry(Ask::Asleep(worker, false));
        }
    }

    /// Whether its next request must wait, for a release that it has posted or for a quiesced node.
    pub fn is_behind(&self) -> bool {
        matches!(
            self.task,
            Task::Release(Release { is_posted: true, .. }, _) | Task::SavePosted(..) | Task::Wake(_)
        )
    }

    /// The entry of a worker that [has departed](super::clients). How it ended no longer matters.
    pub fn departed() -> Self {
        Self { exit: Some(Exit::Status(0)), exit_sent: true, ..Self::default() }
    }
}
