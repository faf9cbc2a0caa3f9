//! What a worker and its node say to each other, in order and without loss.
//!
//! A worker has one request outstanding at a time, and each is answered by one [`Reply::Done`]. The
//! exceptions are marked: they are never answered, and may be sent at any time.

use crate::types::call::{Answer, Barrier, Outcome, Question, Start};
use crate::{CondId, LockId, WorkerId};
use lockclock_memory::{Block, Changes, EncodedDiff, Image, PAGE_SIZE, Page, PageDiff, PageSet, Stamp};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// From a worker to its node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Show me this page.
    Fetch {
        /// The page that faulted.
        page: Page,
        /// The worker's unsent bytes on it, which it must merge with what it is shown.
        own: Option<PageDiff>,
        /// The worker can do without it. If it is lost, that is a refusal and not the end of the job.
        optional: bool,
    },
    /// Give me this lock.
    Acquire {
        /// The lock.
        lock: LockId,
        /// False to be refused if somebody holds it.
        wait: bool,
        /// Pages that the worker keeps open, each with its unsent bytes there. Show me those that go stale.
        standing: Vec<(Page, Option<PageDiff>)>,
    },
    /// Save this section.
    Release {
        /// Its lock.
        lock: LockId,
        /// The bytes bound to the lock.
        changes: Changes,
        /// Go on holding the lock.
        keep: bool,
        /// The worker has unlocked writes that this release does not pass on.
        withheld: bool,
    },
    /// Put me in a condition variable's queue.
    Enqueue(CondId),
    /// Answer when I have been woken from that queue.
    Sleep,
    /// Wake a condition variable's waiters.
    Signal {
        /// Whose.
        cond: CondId,
        /// All of them, or one.
        all: bool,
    },
    /// Send these unlocked writes to their pages' homes.
    Publish {
        /// The writes.
        changes: Changes,
        /// What they are part of.
        part: Part,
    },
    /// Send these last unlocked writes, and then wait at a barrier.
    Arrive {
        /// The writes.
        changes: Changes,
        /// The barrier.
        barrier: Barrier,
        /// As in [`Request::Ask`].
        oldest: Option<Stamp>,
    },
    /// End my publication with these writes, and then start a thread.
    Spawn {
        /// The writes.
        changes: Changes,
        /// What to hand to the thread.
        start: Start,
        /// As in [`Request::Ask`].
        oldest: Option<Stamp>,
    },
    /// Put this question to the registry.
    Ask {
        /// The question.
        question: Question,
        /// The earliest stamp among the bytes that the worker has not sent.
        oldest: Option<Stamp>,
    },
    /// Is that worker alive?
    Alive(WorkerId),
    /// Not answered: send one block's unlocked writes to its home, as part of my next publication. Only
    /// while no lock is held and no request is outstanding.
    Ahead(Block, EncodedDiff),
    /// Not answered: I have stored to these pages and changed nothing. Only just before a barrier, with no lock held.
    Silent(Block, PageSet),
    /// Not answered: refuse my `Acquire` or `Sleep`, if it is still waiting.
    Cancel,
    /// Not answered: these pages are no longer exclusive to me.
    Surrender(Surrender),
    /// Not answered: I have discarded every page that is not exclusive.
    Shed,
    /// Not answered: a publishing mutex does not pass on what I wrote under another lock, which I still hold.
    HeldBack {
        /// The lock that keeps the writes.
        outer: LockId,
        /// The publishing mutex.
        inner: LockId,
    },
}

impl Request {
    /// Whether it is anything but what a worker needs for stepping from barrier to barrier.
    pub(crate) fn breaks_step(&self) -> bool {
        !matches!(
            self,
            Self::Arrive { .. } | Self::Fetch { .. } | Self::Surrender(_) | Self::Shed | Self::Alive(_)
        )
    }

    /// Whether it leaves the worker with no unlocked write that is still unpublished.
    pub(crate) fn ends_publication(&self) -> bool {
        matches!(
            self,
            Self::Publish { part: Part::Last { .. }, .. } | Self::Arrive { .. } | Self::Spawn { .. }
        )
    }

    /// Whether its pages and stamps are such as a real worker could have, so that no sum with them overflows.
    pub(crate) fn is_in_range(&self) -> bool {
        const LAST_PAGE: Page = Page(u64::MAX / PAGE_SIZE as u64 / 2);
        const LAST_STAMP: Stamp = Stamp(u64::MAX / 2);
        let fits = |page: Page, diff: &PageDiff| page <= LAST_PAGE && diff.latest() <= LAST_STAMP;
        let own_fits =
            |page, own: &Option<PageDiff>| own.as_ref().map_or(page <= LAST_PAGE, |own| fits(page, own));
        match self {
            Self::Fetch { page, own, .. } => own_fits(*page, own),
            Self::Acquire { standing, .. } => standing.iter().all(|(page, own)| own_fits(*page, own)),
            Self::Release { changes, .. }
            | Self::Publish { changes, .. }
            | Self::Arrive { changes, .. }
            | Self::Spawn { changes, .. } => changes.iter().all(|(page, diff)| fits(page, diff)),
            Self::Ahead(block, encoded_diff) => {
                *block <= LAST_PAGE.block()
                    && encoded_diff.pages().all(|page| page.block() == *block)
                    && encoded_diff.latest() <= LAST_STAMP
            }
            Self::Silent(block, _) => *block <= LAST_PAGE.block(),
            Self::Surrender(surrender) => surrender.block <= LAST_PAGE.block(),
            _ => true,
        }
    }
}

/// The place of one [`Request::Publish`] in a publication.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// More follows. Answered when the node has room for it.
    More,
    /// The last, which also writes back the locks that the worker has used.
    Last {
        /// The publishing mutex being unlocked, which carries its own bytes.
        except: Option<LockId>,
    },
}

/// Exclusive pages on their way back to their home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Surrender {
    /// Their block.
    pub block: Block,
    /// The pages given up.
    pub pages: PageSet,
    /// Their contents. A page is missing if the worker never learned that it was its own.
    pub contents: Vec<(Page, ByteBuf)>,
}

/// From a node to one of its workers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// The answer to the outstanding request.
    Done(Done),
    /// The lock that the worker waits for is on its node, and its turn is near: worth staying awake for.
    Next,
    /// Pages to discard while it still waits in a lock's line, so that the line need not wait for that.
    Stale(Vec<(Block, PageSet)>),
    /// New contents for pages that the worker is behind on or lacks, while it waits at a barrier.
    Halo {
        /// Their block.
        block: Block,
        /// The pages.
        shown: Vec<(Page, Contents)>,
    },
    /// Somebody needs these exclusive pages. This can come at any time.
    Recall {
        /// Their block.
        block: Block,
        /// The pages.
        pages: PageSet,
    },
}

impl Reply {
    /// Whether the worker must handle this even while its program computes.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Recall { .. })
    }
}

/// An answer, and what it does to the worker's pages, in the order of the fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Done {
    /// How the request ended.
    pub outcome: Outcome,
    /// The node's time, which is past every stamp that it has seen.
    pub time: Stamp,
    /// Pages that are exclusive to the worker from now on.
    pub exclusive: Vec<(Block, PageSet)>,
    /// Pages that have changed since they were shown, and are to be discarded.
    pub stale: Vec<(Block, PageSet)>,
    /// Pages to install.
    pub shown: Vec<(Page, Contents)>,
    /// Pages that this section will probably write.
    pub predicted: Vec<Page>,
    /// The lock granted is a publishing mutex.
    pub publishing: bool,
    /// Another node waits for the lock granted.
    pub awaited: bool,
}

impl Default for Done {
    fn default() -> Self {
        Self {
            outcome: Ok(Answer::Done),
            time: Stamp::ZERO,
            stale: Vec::new(),
            shown: Vec::new(),
            predicted: Vec::new(),
            exclusive: Vec::new(),
            publishing: false,
            awaited: false,
        }
    }
}

impl From<Outcome> for Done {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, ..Self::default() }
    }
}

/// A whole page. Bytes that it does not name are zero.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    /// Its values.
    pub image: Image,
    /// If the worker has said which bytes it has of its own: those that they must compete with, stamped.
    pub rivals: Option<PageDiff>,
}
