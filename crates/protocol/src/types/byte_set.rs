//! Some of the bytes of a page, with or without their values.

use lockclock_memory::{PAGE_SIZE, PageBytes, PageDiff, Stamp};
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

/// What a worker holds back of a page.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldBytes {
    /// Which bytes.
    pub set: ByteSet,
    /// Its unsaved writes to the page, if those are told. They include all these bytes.
    pub written: Option<PageDiff>,
}

impl HeldBytes {
    /// A page in which these bytes have the values that were handed over.
    pub fn values(&self) -> Option<PageBytes> {
        self.written.as_ref().map(PageDiff::page)
    }

    /// Whether any of these offsets is held back, and may have been written later than `since`.
    pub fn meets(&self, offsets: Range<usize>, since: Stamp) -> bool {
        let later = |written: &PageDiff| ByteSet::of(&written.stamped_after(since)).among(&self.set);
        self.set.meets(offsets.clone())
            && (since == Stamp::ZERO
                || self.written.as_ref().is_none_or(|written| later(written).meets(offsets)))
    }
}

impl std::fmt::Debug for HeldBytes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.set.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_that_has_been_overwritten_is_held_back_again_only_if_it_is_written_again() {
        let mut written = PageDiff::written(10, &[1, 2], Stamp(5));
        written.merge(&PageDiff::written(11, &[3], Stamp(9)));
        let mut held = HeldBytes { set: ByteSet::of(&written), written: Some(written) };
        assert_eq!([10, 11, 12].map(|at| held.meets(at..at + 1, Stamp::ZERO)), [true, true, false]);
        assert_eq!([10, 11, 12].map(|at| held.meets(at..at + 1, Stamp(7))), [false, true, false]);
        held.written = None;
        assert!(held.meets(10..11, Stamp(7)));
    }
}
