//! The form in which one page's updates are kept and sent.
//!
//! A *run* is updates of one kind to consecutive words. It has a header of 32 bits, and then each operand in as many of those as it needs.

use lockclock_memory::{Address, Operation, PAGE_SIZE, PageBytes};
use std::ops::Range;

const OFFSET_BITS: u32 = PAGE_SIZE.ilog2();
const COUNT_BITS: u32 = 9;
const KIND_SHIFT: u32 = OFFSET_BITS + COUNT_BITS;
/// One more update in a header.
pub(super) const ONE_MORE: u32 = 1 << OFFSET_BITS;
pub(super) const LONGEST_RUN: u32 = 1 << COUNT_BITS;

/// What decides the last bit of a float besides the operands: the direction of rounding, and the two ways to flush denormals.
/// It is the thread's when the update is posted, and has four bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rounding(pub u8);

/// All of an update but its address and its operand.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Kind(u16);

impl Kind {
    /// For a word of 1, 2, 4 or 8 bytes.
    #[inline(always)]
    pub fn new(operation: Operation, bytes: usize, rounding: Rounding) -> Self {
        let rounding = if operation.is_floating() { rounding.0 } else { 0 };
        planted::bug!(RoundingNotPosted => let rounding = 0);
        Self(operation as u16 | (bytes.trailing_zeros() as u16) << 5 | u16::from(rounding) << 7)
    }

    /// What is done to the word.
    #[inline(always)]
    pub fn operation(self) -> Operation {
        Operation::ALL[usize::from(self.0 & 31)]
    }

    /// The word's size.
    #[inline(always)]
    pub fn bytes(self) -> usize {
        1 << (self.0 >> 5 & 3)
    }

    /// The posting thread's.
    pub fn rounding(self) -> Rounding {
        Rounding((self.0 >> 7) as u8)
    }

    #[inline(always)]
    pub(super) fn operand_words(self) -> usize {
        self.operation().operand_bytes(self.bytes()).div_ceil(size_of::<u32>())
    }

    /// That of a run of one update.
    #[inline(always)]
    pub(super) fn header(self, offset: usize) -> u32 {
        offset as u32 | u32::from(self.0) << KIND_SHIFT
    }
}

/// An update of one aligned word.
#[derive(Clone, Copy, Debug)]
pub struct Update {
    /// The word.
    pub address: Address,
    /// What is done to it.
    pub kind: Kind,
    /// With what.
    pub operand: u128,
    /// Sums of floats may be regrouped.
    pub is_associative: bool,
}

impl Update {
    /// The word's new value, if the caller has the update's rounding.
    #[inline(always)]
    pub fn apply(&self, old: u64) -> u64 {
        self.kind.operation().apply(self.kind.bytes(), old, self.operand)
    }

    /// The same, on a copy of its page.
    pub fn apply_to(&self, page: &mut PageBytes) {
        apply_to(
            &mut page[self.address.offset()..][..self.kind.bytes()],
            self.kind.operation(),
            self.operand,
        );
    }

    /// What makes one operand of two of its kind, if that may be done. Zero is then an operand that changes nothing.
    #[inline(always)]
    pub(super) fn combiner(&self) -> Option<Operation> {
        let is_associative = self.is_associative;
        planted::bug!(ExactSumsRegrouped => let is_associative = true);
        match self.kind.operation() {
            Operation::Add | Operation::Subtract => Some(Operation::Add),
            Operation::FloatAdd | Operation::FloatSubtract if is_associative => Some(Operation::FloatAdd),
            bitwise @ (Operation::Or | Operation::Xor) => Some(bitwise),
            _ => None,
        }
    }
}

/// Each run's kind, its bytes of the page and its operands.
pub(super) fn each(mut runs: &[u32]) -> impl Iterator<Item = (Kind, Range<usize>, &[u32])> {
    std::iter::from_fn(move || {
        let header = *runs.split_off_first()?;
        let (kind, offset) = (Kind((header >> KIND_SHIFT) as u16), header as usize % PAGE_SIZE);
        let count = ((header >> OFFSET_BITS) % LONGEST_RUN) as usize + 1;
        let operands = runs.split_off(..count * kind.operand_words()).expect("a run is whole");
        Some((kind, offset..offset + count * kind.bytes(), operands))
    })
}

/// Applies runs to their page, and touches no other word of it. `round` must have the processor compute in that way.
pub fn replay(runs: &[u32], page: &mut PageBytes, mut round: impl FnMut(Rounding)) {
    for (kind, bytes, operands) in each(runs) {
        if kind.operation().is_floating() {
            round(kind.rounding());
        }
        apply_run(kind, &mut page[bytes], operands);
    }
}

/// It is a function of its own, so that no arithmetic is moved ahead of the change of rounding.
#[inline(never)]
fn apply_run(kind: Kind, words: &mut [u8], operands: &[u32]) {
    // The commonest are compiled by themselves, and so use vectors.
    match (kind.operation(), kind.bytes()) {
        (Operation::FloatAdd, 4) => apply_each(Operation::FloatAdd, 4, words, operands),
        (Operation::FloatAdd, 8) => apply_each(Operation::FloatAdd, 8, words, operands),
        (operation, bytes) => apply_each(operation, bytes, words, operands),
    }
}

#[inline(always)]
fn apply_each(operation: Operation, bytes: usize, words: &mut [u8], operands: &[u32]) {
    let operands = operands.chunks_exact(operation.operand_bytes(bytes).div_ceil(size_of::<u32>()));
    for (word, operand) in words.chunks_exact_mut(bytes).zip(operands) {
        let operand = operand.iter().rev().fold(0, |higher, &part| higher << u32::BITS | u128::from(part));
        apply_to(word, operation, operand);
    }
}

#[inline(always)]
pub(super) fn apply_to(word: &mut [u8], operation: Operation, operand: u128) {
    let new = operation.apply(word.len(), value_of(word), operand);
    word.copy_from_slice(&new.to_le_bytes()[..word.len()]);
}

#[inline(always)]
pub(super) fn value_of(word: &[u8]) -> u64 {
    let mut bytes = [0; size_of::<u64>()];
    bytes[..word.len()].copy_from_slice(word);
    u64::from_le_bytes(bytes)
}
