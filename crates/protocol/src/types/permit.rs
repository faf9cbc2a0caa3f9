//! Permits: how a node lets its workers use a token without asking, and takes that back without an interrupt.
//!
//! Why it is safe. Each worker has two words in the image. It marks itself *busy* in one, and then looks at its *notices* in the
//! other. The node sets a notice, and then looks whether the worker is busy. So either the worker does not begin, or the node waits for
//! it. A load needs no mark: it looks at the notices afterwards, and is made again if there are any.

use super::call::Access;
use lockclock_memory::{Address, Image, PageSet, WORDS, Word};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};

/// The words lie in the last quarter of the image's, each worker's on a cache line of its own.
const FIRST: u32 = WORDS / 4 * 3;
const STRIDE: u32 = 16;

/// A worker's right to make atomic accesses to part of a page.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Permit {
    /// The bytes.
    pub range: Range<Address>,
    /// What its node's token allows.
    pub access: Access,
    /// Other workers of the node may change these bytes, so each access may acquire their writes.
    pub is_shared: bool,
    /// The pages of the access that it answers which are up to date. A batch may have more.
    pub opened: PageSet,
    /// Where the worker's words are.
    pub slot: PermitSlot,
}

/// The place of a worker's words, by its number on its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermitSlot(u32);

impl PermitSlot {
    /// All that a node has.
    pub(crate) fn all() -> impl ExactSizeIterator<Item = Self> {
        (0..(WORDS - FIRST) / STRIDE).map(Self)
    }

    /// Finds the words.
    pub fn words<'a>(self, find: impl Fn(Word) -> &'a AtomicU32) -> PermitWords<'a> {
        let first = FIRST + self.0 * STRIDE;
        PermitWords { steps: find(Word(first)), notices: find(Word(first + 1)) }
    }

    pub(crate) fn within(self, image: &dyn Image) -> PermitWords<'_> {
        self.words(|word| image.word(word))
    }
}

/// A worker's two words.
#[derive(Clone, Copy)]
pub struct PermitWords<'a> {
    /// Counts the beginnings and ends of its updates, so it is odd while the worker is busy.
    steps: &'a AtomicU32,
    notices: &'a AtomicU32,
}

/// What a node can have to tell a worker that does not ask.
#[derive(Clone, Copy)]
pub(crate) enum Notice {
    /// All its permits have ended.
    Revoked = 1,
    /// It has stale pages, which it must give up before it acquires anything.
    Stale = 2,
}

impl PermitWords<'_> {
    /// Marks the worker as busy, until it [leaves](Self::leave).
    #[inline(always)]
    pub fn enter(self) {
        self.steps.fetch_add(1, SeqCst);
    }

    /// Ends that. If it then finds notices, the node may be waiting to hear from it.
    #[inline(always)]
    pub fn leave(self) {
        self.steps.store(self.steps.load(Relaxed).wrapping_add(1), Release);
    }

    /// Whether the worker must go to its node.
    #[inline(always)]
    pub fn has_notices(self) -> bool {
        self.notices.load(SeqCst) != 0
    }

    /// Clears the notices, and tells whether the permits have been revoked.
    pub(crate) fn take_notices(self) -> bool {
        self.notices.swap(0, SeqCst) & Notice::Revoked as u32 != 0
    }

    pub(crate) fn notify(self, notice: Notice) {
        self.notices.fetch_or(notice as u32, SeqCst);
    }

    pub(crate) fn is_busy(self) -> bool {
        !self.steps.load(SeqCst).is_multiple_of(2)
    }

    /// The updates that the worker has made. The count wraps round.
    pub(crate) fn updates(self) -> u16 {
        (self.steps.load(Relaxed) / 2) as u16
    }

    /// For a worker that is new.
    pub(crate) fn clear(self) {
        self.steps.store(0, SeqCst);
        self.notices.store(0, SeqCst);
    }
}
