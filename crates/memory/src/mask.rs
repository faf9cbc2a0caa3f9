//! Sets of one page's bytes, a bit for each.

use crate::line::{self, LINE_SIZE, LINES};
use smallvec::SmallVec;
use std::ops::Range;

/// Lines that a mask spans before it needs the heap: enough for an unaligned record of 320 bytes.
const INLINE_LINES: usize = 6;

/// The compact form of a set, for keeping: it stores only the lines from its first byte to its last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mask {
    first: usize,
    /// Neither the first nor the last is zero, so equal sets compare equal.
    bits: SmallVec<[u64; INLINE_LINES]>,
}

/// The form for computing with: a word for every line of the page.
pub struct Bitmap(pub [u64; LINES]);

impl Mask {
    /// The set with `bits` for the lines from `first` on.
    pub fn new(first: usize, bits: &[u64]) -> Self {
        let mut mask = Self::default();
        mask.assign(first, bits);
        mask
    }

    /// Becomes the set with these bits, reusing its memory.
    pub fn assign(&mut self, first: usize, bits: &[u64]) {
        let end = bits.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1);
        let start = bits[..end].iter().position(|&word| word != 0).unwrap_or(0);
        self.first = if end == 0 { 0 } else { first + start };
        self.bits.clear();
        self.bits.reserve_exact(end - start);
        self.bits.extend_from_slice(&bits[start..end]);
    }

    pub fn is_empty(&self) -> bool {
        self.bits.is_empty()
    }

    pub fn len(&self) -> usize {
        line::count(&self.bits)
    }

    /// The bytes that it has on the heap.
    pub fn footprint(&self) -> usize {
        if self.bits.spilled() { self.bits.capacity() * size_of::<u64>() } else { 0 }
    }

    /// The lines from the first member's to the last's.
    pub fn span(&self) -> Range<usize> {
        self.first..self.first + self.bits.len()
    }

    /// A word for each line of the span.
    pub fn bits(&self) -> &[u64] {
        &self.bits
    }

    /// Whether the span shares a line with `lines`.
    pub fn reaches(&self, lines: &Range<usize>) -> bool {
        self.first < lines.end && lines.start < self.span().end
    }

    /// Whether it has a member in common with `other`.
    pub fn meets(&self, other: &Bitmap) -> bool {
        self.bits.iter().zip(&other.0[self.first..]).any(|(own, theirs)| own & theirs != 0)
    }

    /// Keeps, in each line, only the bits that `kept` gives for it.
    pub fn retain(&mut self, kept: impl Fn(usize) -> u64) {
        for (word, line) in self.bits.iter_mut().zip(self.first..) {
            *word &= kept(line);
        }
        self.trim();
    }

    /// Gives up the members that `claimed` has, and adds the others to it.
    pub fn claim(&mut self, claimed: &mut Bitmap) {
        for (word, claimed) in self.bits.iter_mut().zip(&mut claimed.0[self.first..]) {
            (*word, *claimed) = (*word & !*claimed, *claimed | *word);
        }
        self.trim();
    }

    /// Drops the empty lines at either end.
    fn trim(&mut self) {
        if self.bits.first() != Some(&0) && self.bits.last() != Some(&0) {
            return;
        }
        let end = self.bits.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1);
        let start = self.bits[..end].iter().position(|&word| word != 0).unwrap_or(0);
        if start > 0 {
            self.bits.copy_within(start..end, 0);
        }
        self.bits.truncate(end - start);
        self.first = if end == 0 { 0 } else { self.first + start };
        if self.bits.spilled() && (1..=INLINE_LINES).contains(&self.bits.len()) {
            self.bits.shrink_to_fit();
        }
    }

    /// The offsets at which runs of members start and end, in turn.
    pub fn edges(&self) -> impl Iterator<Item = usize> {
        self.edge_bits().zip(self.first..).flat_map(|(mut edges, line)| {
            std::iter::from_fn(move || {
                let bit = edges.trailing_zeros() as usize;
                edges &= edges.checked_sub(1)?;
                Some(line * LINE_SIZE + bit)
            })
        })
    }

    /// How many [`Self::edges`] there are.
    pub fn edge_count(&self) -> usize {
        let mut edges = [0; LINES + 1];
        edges.iter_mut().zip(self.edge_bits()).for_each(|(word, bits)| *word = bits);
        line::count(&edges[..=self.bits.len()])
    }

    fn edge_bits(&self) -> impl Iterator<Item = u64> {
        let mut carry = 0;
        let words = self.bits.iter().copied().chain([0]);
        words.map(move |word| word ^ (word << 1 | std::mem::replace(&mut carry, word >> 63)))
    }
}

impl Bitmap {
    pub const EMPTY: Self = Self([0; LINES]);

    pub fn add(&mut self, mask: &Mask) {
        for (word, bits) in self.0[mask.span()].iter_mut().zip(&mask.bits) {
            *word |= bits;
        }
    }

    pub fn add_run(&mut self, bytes: Range<usize>) {
        let below = |offset: usize, line: usize| {
            !u64::MAX.unbounded_shl(offset.saturating_sub(line * LINE_SIZE) as u32)
        };
        for line in lines_of(&bytes) {
            self.0[line] |= below(bytes.end, line) & !below(bytes.start, line);
        }
    }

    /// Adds or removes one byte. The page's end is ignored.
    pub fn toggle(&mut self, offset: usize) {
        if let Some(word) = self.0.get_mut(offset / LINE_SIZE) {
            *word ^= 1 << (offset % LINE_SIZE);
        }
    }

    /// Turns a set of [`Mask::edges`], all within `lines`, into the runs between them.
    pub fn fill_between_edges(&mut self, lines: Range<usize>) {
        let mut inside = 0;
        for word in &mut self.0[lines] {
            *word = [1, 2, 4, 8, 16, 32].iter().fold(*word, |bits, shift| bits ^ bits << shift) ^ inside;
            inside = (*word >> 63).wrapping_neg();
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
