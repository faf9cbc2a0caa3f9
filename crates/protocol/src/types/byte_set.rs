//! Some of the bytes of a page, with or without their values.

use lockclock_memory::{PAGE_SIZE, Page, PageBytes, PageDiff, Stamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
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
        words.copy_from_slice(&diff.bits());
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

    /// Takes all other bytes out of a diff.
    pub fn confine(&self, diff: &mut PageDiff) {
        let mut others = PageDiff::default();
        for (start, run) in diff.runs() {
            let offsets = Vec::from_iter(start..start + run.len());
            let has = |&at: &usize| self.meets(at..at + 1);
            for part in offsets.chunk_by(|one, next| has(one) == has(next)).filter(|part| !has(&part[0])) {
                others.merge(&PageDiff::written(part[0], &run[..part.len()], diff.latest()));
            }
        }
        diff.drop_covered(&others);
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
    /// Those of the bytes that an atomic or an initialiser has written. A long wait for one cuts its section.
    pub atomic: ByteSet,
    /// None of them was written later.
    pub latest: Stamp,
}

/// Once bytes of more pages than this are held back, other nodes are not told the values of a page between two others.
pub(crate) const MOST_PAGES_TOLD: usize = 64;

impl HeldBytes {
    /// Whether other nodes are told a page's values, if a worker holds back bytes of `all` these.
    pub fn are_values_told(all: &BTreeMap<Page, Self>, page: Page) -> bool {
        let neighbours = [Page(page.0.wrapping_sub(1)), page.next()];
        all.len() <= MOST_PAGES_TOLD || !neighbours.iter().all(|it| all.contains_key(it))
    }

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
        let mut held =
            HeldBytes { set: ByteSet::of(&written), written: Some(written), ..HeldBytes::default() };
        assert_eq!([10, 11, 12].map(|at| held.meets(at..at + 1, Stamp::ZERO)), [true, true, false]);
        assert_eq!([10, 11, 12].map(|at| held.meets(at..at + 1, Stamp(7))), [false, true, false]);
        held.written = None;
        assert!(held.meets(10..11, Stamp(7)));
    }
}
