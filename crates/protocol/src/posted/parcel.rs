//! Updates in the form in which they lie in shared memory.
//!
//! A parcel is words: the length of its index, the index, and the runs. The index has an [`Entry`] for each block, so that a reader
//! fetches only the runs that it merges. A run is updates of consecutive words by one operation: a head, and then the operands.

use super::Update;
use lockclock_memory::{Address, Block, Operation, Page};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;

/// A head has the address in its low bits, then the number of updates, and then the operation's code.
const ADDRESS_BITS: u32 = 48;
const CODE_SHIFT: u32 = 56;
const LONGEST_RUN: u64 = 128;

/// Some updates, in the order of their addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel(pub(super) Vec<u64>);

/// Where a block's runs lie among all the runs. It is kept as two words: the block's address, and where they end.
pub(super) struct Entry {
    pub block: Block,
    pub words: Range<u64>,
}

impl Parcel {
    pub(super) fn of(updates: impl Iterator<Item = Update>) -> Self {
        let (mut index, mut runs) = (vec![0], Vec::new());
        let (mut head, mut count, mut expected) = (0, 0, None);
        for Update { address, operation, operand } in updates {
            let block = address.page().block().start().start().0;
            if index.len() == 1 || index[index.len() - 2] != block {
                index.extend([block, 0]);
                expected = None;
            }
            if expected != Some((address, operation)) || count == LONGEST_RUN {
                (head, count) = (runs.len(), 0);
                runs.push(address.0 | u64::from(operation.code()) << CODE_SHIFT);
            }
            match runs.last_mut() {
                Some(pair) if !operation.is_wide && count % 2 == 1 => *pair |= operand << 32,
                _ => runs.push(if operation.is_wide { operand } else { (operand as u32).into() }),
            }
            runs[head] += 1 << ADDRESS_BITS;
            (count, expected) = (count + 1, Some((Address(address.0 + operation.bytes() as u64), operation)));
            *index.last_mut().expect("it is not empty") = runs.len() as u64;
        }
        index[0] = index.len() as u64 - 1;
        index.append(&mut runs);
        Self(index)
    }

    /// Whether it has no update.
    pub fn is_empty(&self) -> bool {
        self.0[0] == 0
    }

    /// Its updates.
    pub fn updates(&self) -> impl Iterator<Item = Update> {
        updates_in(&self.0[1 + self.0[0] as usize..])
    }

    /// The same, for one block after another.
    pub fn by_block(&self) -> impl Iterator<Item = Vec<Update>> {
        let (index, runs) = self.0[1..].split_at(self.0[0] as usize);
        entries(index).map(|it| updates_in(&runs[it.words.start as usize..it.words.end as usize]).collect())
    }

    /// The pages that it has updates for.
    pub fn pages(&self) -> BTreeSet<Page> {
        let mut last = None;
        let pages = self.updates().map(|update| update.address.page());
        pages.filter(|&page| last.replace(page) != Some(page)).collect()
    }

    /// From the start of its first block to the end of its last. It must not be empty.
    pub(super) fn extent(&self) -> Range<Address> {
        let last = Address(self.0[self.0[0] as usize - 1]).page().block();
        Address(self.0[1])..Block(last.0 + 1).start().start()
    }
}

pub(super) fn entries(index: &[u64]) -> impl Iterator<Item = Entry> {
    index.chunks_exact(2).scan(0, |start, entry| {
        Some(Entry {
            block: Address(entry[0]).page().block(),
            words: std::mem::replace(start, entry[1])..entry[1],
        })
    })
}

/// The updates in some whole runs.
pub(super) fn updates_in(mut runs: &[u64]) -> impl Iterator<Item = Update> {
    let each_run = std::iter::from_fn(move || {
        let (&head, rest) = runs.split_first()?;
        let operation = Operation::from_code((head >> CODE_SHIFT) as u8).expect("a run begins with its head");
        let (start, count, bytes) =
            (head % (1 << ADDRESS_BITS), (head >> ADDRESS_BITS) as u8, operation.bytes());
        let operands;
        (operands, runs) = rest.split_at((usize::from(count) * bytes).div_ceil(8));
        Some((0..usize::from(count) * bytes).step_by(bytes).map(move |offset| {
            let word = operands[offset / 8] >> (offset % 8 * 8);
            let operand = if operation.is_wide { word } else { (word as u32).into() };
            Update { address: Address(start + offset as u64), operation, operand }
        }))
    });
    each_run.flatten()
}
