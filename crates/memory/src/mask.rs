//! Sets of one page's bytes, a bit for each.

use crate::line::{self, LINE_SIZE, LINES};
use smallvec::SmallVec;
use std::ops::Range;

/// Lines that a mask spans before it needs the heap: enough for an unaligned record of 320 bytes.
pub const INLINE_LINES: usize = 6;

/// The compact form of a set, for keeping: it stores only the lines from its first byte to its last.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Mask {
    first: u32,
    /// How many members it has.
    len: u32,
    /// Neither the first nor the last is zero, so equal sets compare equal.
    bits: SmallVec<[u64; INLINE_LINES]>,
}

/// The form for computing with: a word for every line of the page.
pub struct Bitmap(pub [u64; LINES]);

/// The derived one would copy the words one by one.
impl Clone for Mask {
    fn clone(&self) -> Self {
        Self { bits: SmallVec::from_slice(&self.bits), ..*self }
    }
}

impl Mask {
    /// The set with `bits` for the lines from `first` on.
    pub fn new(first: usize, bits: &[u64]) -> Self {
        let Some(start) = bits.iter().position(|&word| word != 0) else { return Self::default() };
        let end = bits.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1);
        let bits = &bits[start..end];
        Self {
            first: (first + start) as u32,
            len: line::count(bits) as u32,
            bits: SmallVec::from_slice(bits),
        }
    }

    /// Adds bytes that come after all its members. There must be some.
    #[inline(always)]
    pub fn push_run(&mut self, bytes: Range<usize>) {
        let lines = lines_of(&bytes);
        if self.is_empty() {
            self.first = lines.start as u32;
        }
        self.len += bytes.len() as u32;
        let first = self.span().start;
        // `resize` is several times slower for so few words.
        while self.bits.len() < lines.end - first {
            self.bits.push(0);
        }
        let (last, words) = self.bits[lines.start - first..].split_last_mut().expect("a run is not empty");
        let mut bits = u64::MAX << (bytes.start % LINE_SIZE);
        for word in words {
            *word |= std::mem::replace(&mut bits, u64::MAX);
        }
        *last |= bits & u64::MAX >> (bytes.end.wrapping_neg() % LINE_SIZE);
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// The bytes that it has on the heap.
    pub fn footprint(&self) -> usize {
        if self.bits.spilled() { self.bits.capacity() * size_of::<u64>() } else { 0 }
    }

    /// The lines from the first member's to the last's.
    pub fn span(&self) -> Range<usize> {
        self.first as usize..self.first as usize + self.bits.len()
    }

    /// A word for each line of the span.
    pub fn bits(&self) -> &[u64] {
        &self.bits
    }

    /// Whether the span shares a line with `lines`.
    pub fn reaches(&self, lines: &Range<usize>) -> bool {
        self.span().start < lines.end && lines.start < self.span().end
    }

    /// Whether it has a member in common with `other`.
    pub fn meets(&self, other: &Bitmap) -> bool {
        self.bits.iter().zip(&other.0[self.span()]).any(|(own, theirs)| own & theirs != 0)
    }

    /// Keeps, in each line, only the bits that `kept` gives for it.
    pub fn retain(&mut self, kept: impl Fn(usize) -> u64) {
        for (line, word) in self.span().zip(&mut self.bits) {
            *word &= kept(line);
        }
        *self = Self::new(self.span().start, &self.bits);
    }

    /// Gives up the members that `claimed` has, and adds the others to it.
    pub fn claim(&mut self, claimed: &mut Bitmap) {
        let (span, mut lost, mut left) = (self.span(), 0, 0);
        for (claimed, word) in claimed.0[span].iter_mut().zip(&mut self.bits) {
            lost |= *word & *claimed;
            (*word, *claimed) = (*word & !*claimed, *claimed | *word);
            left |= *word;
        }
        if left == 0 {
            *self = Self::default();
        } else if lost != 0 {
            *self = Self::new(self.span().start, &self.bits);
        }
    }

    /// The offsets at which runs of members start and end, in turn.
    pub fn edges(&self) -> impl Iterator<Item = usize> {
        let (bits, first) = (self.bits(), self.span().start);
        let (mut taken, mut edges, mut carry) = (0, 0_u64, 0);
        std::iter::from_fn(move || {
            while edges == 0 {
                if taken > bits.len() {
                    return None;
                }
                edges = line::edges(bits.get(taken).copied().unwrap_or(0), &mut carry);
                taken += 1;
            }
            let bit = edges.trailing_zeros() as usize;
            edges &= edges - 1;
            Some((first + taken - 1) * LINE_SIZE + bit)
        })
    }
}

impl Bitmap {
    pub const EMPTY: Self = Self([0; LINES]);

    pub fn add(&mut self, mask: &Mask) {
        for (word, bits) in self.0[mask.span()].iter_mut().zip(&mask.bits) {
            *word |= bits;
        }
    }

    /// Removes the members that lie in `lines`, and returns them.
    pub fn take(&mut self, lines: Range<usize>) -> Mask {
        let mask = Mask::new(lines.start, &self.0[lines.clone()]);
        self.0[lines].fill(0);
        mask
    }
}

impl<'a> FromIterator<&'a Mask> for Bitmap {
    fn from_iter<I: IntoIterator<Item = &'a Mask>>(masks: I) -> Self {
        let mut union = Self::EMPTY;
        masks.into_iter().for_each(|mask| union.add(mask));
        union
    }
}

/// The lines that hold `bytes`.
pub fn lines_of(bytes: &Range<usize>) -> Range<usize> {
    bytes.start / LINE_SIZE..bytes.end.div_ceil(LINE_SIZE)
}

/// The least range that contains all of `spans`.
pub fn hull(spans: impl IntoIterator<Item = Range<usize>>) -> Range<usize> {
    let spans = spans.into_iter().filter(|span| !span.is_empty());
    spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
}
