//! What a worker and its node say to each other, in order and without loss.
//!
//! A worker has one request outstanding at a time, and each is answered by one [`Reply::Done`]. The
//! exceptions are marked: they are never answered, and may be sent at any time.

use crate::call::{Answer, Outcome, Question};
use crate::{CondId, LockId, WorkerId};
use lockclock_memory::{Block, Changes, Image, Page, PageSet, Patch, Stamp};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// From a worker to its node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Show me this page.
    Fetch {
        /// The page that faulted.
        page: Page,
        /// With its stamps, since the worker has unsent bytes of its own to merge with it.
        stamped: bool,
    },
    /// Give me this lock.
    Acquire {
        /// The lock.
        lock: LockId,
        /// False to be refused if somebody holds it.
        wait: bool,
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
    /// Put this question to the registry.
    Ask {
        /// The question.
        question: Question,
        /// The earliest stamp among the bytes that the worker has not sent.
        oldest: Option<Stamp>,
    },
    /// Is that worker alive?
    Alive(WorkerId),
    /// Not answered: refuse my `Acquire` or `Sleep`, if it is still waiting.
    Cancel,
    /// Not answered: these pages are no longer exclusive to me.
    Surrender(Surrender),
    /// Not answered: I have discarded every page that is not exclusive.
    Shed,
}

/// The place of one [`Request::Publish`] in a publication.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// More follows. Answered when the node has room for it.
    More,
    /// The last, which also folds the locks that the worker has used.
    Last {
        /// The publishing mutex being unlocked, which carries its own bytes.
        except: Option<LockId>,
    },
    /// The last before a barrier, whose round folds every lock. Pages may become exclusive.
    BeforeBarrier,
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
    /// The lock that the worker waits for is on its node, and it is next in line: worth staying awake for.
    Next,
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
    /// Pages that have changed since they were shown, and are to be discarded.
    pub stale: Vec<(Block, PageSet)>,
    /// Pages to install.
    pub shown: Vec<(Page, Contents)>,
    /// Pages that this section will probably write.
    pub predicted: Vec<Page>,
    /// Pages that are exclusive to the worker from now on.
    pub exclusive: Vec<(Block, PageSet)>,
    /// The lock granted is a publishing mutex.
    pub publishing: bool,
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
pub enum Contents {
    /// Values alone, which is cheaper.
    Plain(Image),
    /// Values with their stamps.
    Stamped(Patch),
}
