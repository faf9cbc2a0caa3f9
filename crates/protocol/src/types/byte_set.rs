//! Some of the bytes of a page, without their values.

use lockclock_memory::{PAGE_SIZE, PageDiff};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const WORD_BITS: usize = u64::BITS as usize;
const HALF: usize = PAGE_SIZE / WORD_BITS / 2;

/// A bit for each byte. It has two halves, since serde knows no longer arrays.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteSet(Box<[[u64; HALF]; 2]>);

impl ByteSet {
    /// The bytes to which a diff gives a value.
    pub fn of(diff: &PageDiff) -> Self {
        let mut set = Self::default();
        let words = set.0.as_flattened_mut();
        for at in diff.runs().flat_map(|(start, run)| start..start + run.len()) {
            words[at / WORD_BITS] |= 1 << (at % WORD_BITS);
        }
        set
    }

    /// Whether it has no byte.
    pub fn is_empty(&self) -> bool {
        self.0.as_flattened().iter().all(|&word| word == 0)
    }

    /// Whether it has any of the bytes at these offsets.
    pub fn meets(&self, mut offsets: Range<usize>) -> bool {
        offsets.any(|at| self.0.as_flattened()[at / WORD_BITS] >> (at % WORD_BITS) & 1 == 1)
    }

    /// The bytes that both have.
    #[must_use]
    pub fn among(mut self, other: &Self) -> Self {
        let pairs = self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened());
        pairs.for_each(|(word, other)| *word &= other);
        self
    }

    /// The bytes that either has.
    #[must_use]
    pub fn with(mut self, other: &Self) -> Self {
        let pairs = self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened());
        pairs.for_each(|(word, other)| *word |= other);
        self
    }
}

impl std::fmt::Debug for ByteSet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} bytes", self.0.as_flattened().iter().map(|word| word.count_ones()).sum::<u32>())
    }
}
