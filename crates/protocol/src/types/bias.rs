//! A bias word: where a worker and its node agree on a lock that the worker may take again without asking.
//!
//! The node *grants* the bias with the lock. The worker then *posts* each release, without waiting for an answer, and
//! marks the word idle; it takes the lock again by marking it held. The node can *revoke* the bias at any moment, with
//! no help from the worker. The word then tells it how many releases to wait for, and whether a section is open.

use lockclock_memory::{Block, Image, PageSet, WORDS, Word};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

/// Bias words lie in the upper half of the image's words, each on a cache line of its own.
const FIRST: u32 = WORDS / 2;
const STRIDE: u32 = 16;

/// Flags above the count of releases. A word has neither of the last two unless a bias stands.
const FROZEN: u32 = 1 << 29;
const IDLE: u32 = 1 << 30;
const HELD: u32 = 1 << 31;
const COUNT: u32 = FROZEN - 1;

/// A worker's bias word, by its number on its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BiasWord(u32);

/// A bias, as it is granted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bias {
    /// The worker's word.
    pub word: BiasWord,
    /// Pages that the node owns, near those that the worker has lately written. It may write them between sections.
    pub owned: Vec<(Block, PageSet)>,
}

/// What a bias word says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BiasState {
    /// Releases that have been posted. While the lock is held, one more may have been.
    pub posted: u32,
    pub is_held: bool,
}

impl BiasState {
    fn of(word: u32) -> Self {
        Self { posted: word & COUNT, is_held: word & HELD != 0 }
    }
}

impl BiasWord {
    /// All that a node has.
    pub(crate) fn all() -> impl Iterator<Item = Self> {
        (0..(WORDS - FIRST) / STRIDE).map(Self)
    }

    fn atomic(self, image: &dyn Image) -> &AtomicU32 {
        image.word(Word(FIRST + self.0 * STRIDE))
    }

    pub(crate) fn grant(self, image: &dyn Image) {
        self.atomic(image).store(HELD, SeqCst);
    }

    pub(crate) fn revoke(self, image: &dyn Image) -> BiasState {
        BiasState::of(self.atomic(image).swap(0, SeqCst))
    }

    /// Makes the worker's next acquire or release come to the node, which then revokes the bias.
    pub(crate) fn freeze(self, image: &dyn Image) {
        self.atomic(image).fetch_or(FROZEN, SeqCst);
    }

    /// Whether the bias stands, and the worker is in a section.
    pub(crate) fn is_held(self, image: &dyn Image) -> bool {
        BiasState::of(self.atomic(image).load(SeqCst)).is_held
    }

    /// Takes the lock after so many releases, unless the bias has been revoked.
    pub(crate) fn take(self, posted: u32, image: &dyn Image) -> bool {
        self.atomic(image).compare_exchange(IDLE | posted, HELD | posted, SeqCst, SeqCst).is_ok()
    }

    /// Counts one more release than that, unless the bias has been revoked.
    pub(crate) fn rest(self, posted: u32, image: &dyn Image) -> bool {
        self.atomic(image).compare_exchange(HELD | posted, IDLE | (posted + 1), SeqCst, SeqCst).is_ok()
    }
}
