//! Some of the bytes of a page, with or without their values.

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

    /// How many of its bytes lie before an offset.
    fn count_before(&self, at: usize) -> usize {
        let words = self.0.as_flattened();
        let part = words[at / WORD_BITS] & ((1 << (at % WORD_BITS)) - 1);
        words[..at / WORD_BITS].iter().chain([&part]).map(|word| word.count_ones() as usize).sum()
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
    /// What it has handed over in them, in their order. Empty if that is not told.
    values: Vec<u8>,
}

impl HeldBytes {
    /// These bytes, with their values if `written` has them all.
    pub fn new(set: ByteSet, written: Option<&PageDiff>) -> Self {
        let page = written.filter(|diff| ByteSet::of(diff).among(&set) == set).map(PageDiff::page);
        let bytes = page.iter().flatten().enumerate();
        let values = bytes.filter(|&(at, _)| set.meets(at..at + 1)).map(|(_, &value)| value).collect();
        Self { set, values }
    }

    /// The value of one of its bytes, if that is told.
    pub fn value(&self, at: usize) -> Option<u8> {
        self.values.get(self.set.count_before(at)).copied()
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
    use lockclock_memory::Stamp;

    #[test]
    fn held_bytes_have_the_values_of_their_set_or_none() {
        let diff = |runs: &[(usize, &[u8])]| {
            let mut all = PageDiff::default();
            for (&(at, bytes), stamp) in runs.iter().zip(1..) {
                all.merge(&PageDiff::written(at, bytes, Stamp(stamp)));
            }
            all
        };
        let written = diff(&[(4095, &[9]), (62, &[1, 2, 3, 4]), (7, &[5])]);
        let held = HeldBytes::new(ByteSet::of(&diff(&[(63, &[0, 0]), (4095, &[0])])), Some(&written));
        assert_eq!([63, 64, 4095].map(|at| held.value(at)), [Some(2), Some(3), Some(9)]);
        let more = ByteSet::of(&diff(&[(6, &[0, 0])]));
        assert_eq!(HeldBytes::new(more, Some(&written)).value(6), None);
    }
}
