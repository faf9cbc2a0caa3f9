//! The updates that one worker has posted, summed word by word.

use super::{Parcel, Update};
use lockclock_memory::{Address, Operation, Page};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::ops::Range;

/// A word takes one cell, or two.
const CELL_BYTES: usize = 4;
const LINE_CELLS: usize = 64;

/// The sums for some consecutive cells.
pub struct Line {
    /// The first cell's address.
    pub start: Address,
    /// The code of each cell's operation, or 0 if it has none.
    pub codes: [u8; LINE_CELLS],
    /// A wide word has its low half first.
    pub sums: [u32; LINE_CELLS],
}

impl Line {
    /// How much memory one stands for.
    pub const BYTES: u64 = (LINE_CELLS * CELL_BYTES) as u64;

    #[inline(always)]
    fn add(&mut self, Update { address, operation, operand }: Update) -> bool {
        let (cell, code) = (address.0 as usize / CELL_BYTES % LINE_CELLS, operation.code());
        let last = cell | usize::from(operation.is_wide);
        let sum = match [self.codes[cell], self.codes[last]] {
            [0, 0] => operand,
            [first, _] if first == code && operation.may_group() => {
                operation.apply(self.sum(cell, last), operand)
            }
            _ => return false,
        };
        (self.codes[last], self.sums[last]) = (code, (sum >> 32) as u32);
        (self.codes[cell], self.sums[cell]) = (code, sum as u32);
        true
    }

    #[inline(always)]
    fn sum(&self, first: usize, last: usize) -> u64 {
        u64::from(self.sums[first]) | if last == first { 0 } else { u64::from(self.sums[last]) << 32 }
    }

    fn updates(&self) -> impl Iterator<Item = Update> {
        (0..LINE_CELLS).filter_map(|cell| {
            let operation =
                Operation::from_code(self.codes[cell]).filter(|it| !it.is_wide || cell % 2 == 0)?;
            let operand = self.sum(cell, cell | usize::from(operation.is_wide));
            Some(Update { address: Address(self.start.0 + (cell * CELL_BYTES) as u64), operation, operand })
        })
    }
}

/// What a worker has posted and not yet passed on.
pub struct Ledger {
    lines: Vec<Line>,
    by_start: FxHashMap<Address, usize>,
    /// The index of a line that was lately used, by the low bits of its number. It may be out of date.
    recent: Vec<u32>,
    pages: BTreeSet<Page>,
}

impl Default for Ledger {
    fn default() -> Self {
        let recent = vec![0; Self::RECENT_LINES];
        Self { lines: Vec::new(), by_start: FxHashMap::default(), recent, pages: BTreeSet::new() }
    }
}

impl Ledger {
    /// How many consecutive lines can be found without a search.
    pub const RECENT_LINES: usize = 1 << 16;
    /// The most lines that it has. They take 82 MB, and stand for 64 MB of words.
    const MOST_LINES: usize = 1 << 18;

    /// Takes an update that lies near earlier ones. False if it does not, or if its word has one that it cannot be summed with.
    #[inline(always)]
    pub fn add_nearby(&mut self, update: Update) -> bool {
        let start = Address(update.address.0 / Line::BYTES * Line::BYTES);
        let recent = &mut self.recent[(start.0 / Line::BYTES) as usize % Self::RECENT_LINES];
        if self.lines.get(*recent as usize).is_none_or(|line| line.start != start) {
            let Some(&index) = self.by_start.get(&start) else { return false };
            *recent = index as u32;
        }
        self.lines[*recent as usize].add(update)
    }

    /// Its lines, and the indices of the recent ones, for a faster way to do the same.
    pub fn parts(&mut self) -> (&mut [Line], &[u32]) {
        (&mut self.lines, &self.recent)
    }

    /// Takes any update. False if it is full, or for the second reason above. All must then be taken out first.
    pub fn add(&mut self, update: Update) -> bool {
        assert!(update.address.0.is_multiple_of(update.operation.bytes() as u64), "a posted word is aligned");
        let start = Address(update.address.0 / Line::BYTES * Line::BYTES);
        if self.lines.len() < Self::MOST_LINES && !self.by_start.contains_key(&start) {
            self.by_start.insert(start, self.lines.len());
            self.lines.push(Line { start, codes: [0; LINE_CELLS], sums: [0; LINE_CELLS] });
            self.pages.insert(start.page());
        }
        self.add_nearby(update)
    }

    /// How many lines of 256 bytes it has updates for.
    pub fn lines(&self) -> usize {
        self.lines.len()
    }

    /// How many pages it has updates for.
    pub fn pages(&self) -> usize {
        self.pages.len()
    }

    /// Whether it has any for these.
    pub fn has_any(&self, pages: Range<Page>) -> bool {
        self.pages.range(pages).next().is_some()
    }

    /// Takes out all.
    pub fn take(&mut self) -> Parcel {
        self.take_within(Page(0)..Page(u64::MAX))
    }

    /// Takes out those for these pages.
    pub fn take_within(&mut self, pages: Range<Page>) -> Parcel {
        let mut taken = Vec::from_iter(self.lines.iter().filter(|line| pages.contains(&line.start.page())));
        taken.sort_unstable_by_key(|line| line.start);
        let parcel = Parcel::of(taken.into_iter().flat_map(Line::updates));
        planted::bug!(LedgerKeepsWhatHasLeft => return parcel);
        self.lines.retain(|line| !pages.contains(&line.start.page()));
        self.pages.retain(|page| !pages.contains(page));
        self.by_start.clear();
        self.by_start.extend(self.lines.iter().enumerate().map(|(index, line)| (line.start, index)));
        parcel
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_memory::Operator;

    fn update(address: u64, operator: Operator, is_wide: bool, operand: u64) -> Update {
        Update { address: Address(address), operation: Operation { operator, is_wide }, operand }
    }

    #[test]
    fn updates_of_one_word_are_summed_and_come_out_in_order() {
        let add = |address, is_wide, operand| update(address, Operator::Add, is_wide, operand);
        let mut ledger = Ledger::default();
        for it in
            [add(1 << 30, true, u32::MAX.into()), add(12, false, 5), add(1 << 30, true, 2), add(8, false, 1)]
        {
            assert!(ledger.add(it));
        }
        let all = Vec::from_iter(ledger.take().updates());
        assert_eq!(all, [add(8, false, 1), add(12, false, 5), add(1 << 30, true, (1 << 32) + 1)]);
        assert_eq!((ledger.pages(), ledger.take().updates().count()), (0, 0));
    }

    #[test]
    fn updates_that_do_not_commute_are_refused() {
        let mut ledger = Ledger::default();
        assert!(ledger.add(update(4, Operator::Add, false, 1)));
        assert!(!ledger.add(update(4, Operator::Xor, false, 1)));
        assert!(!ledger.add(update(0, Operator::Add, true, 1)));
        assert!(ledger.add(update(8, Operator::FloatMultiply, true, 1)));
        assert!(!ledger.add(update(8, Operator::FloatMultiply, true, 1)));
        assert!(!ledger.add(update(12, Operator::Add, false, 1)));
    }
}
