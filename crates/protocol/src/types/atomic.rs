//! An atomic operation on a word of shared memory, as data that can be sent.

use super::call::Access;
use lockclock_memory::{Address, Page, PageSet};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// One atomic access. It is sequentially consistent, and gives the value that it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Atomic {
    /// Where the word begins. It lies within one page.
    pub address: Address,
    /// 1, 2, 4, 8 or 16.
    pub bytes: u8,
    /// What is done to it.
    pub operation: Operation,
    /// What else is updated with it, if it is the first of a [batch](super::call::Call::Batch).
    pub batch: Option<Batch>,
}

/// Where the updates of a batch lie, within the block of the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Their pages.
    pub pages: PageSet,
    /// The end of the last word.
    pub end: Address,
}

/// An update of an aligned word, whose result is unused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// Where.
    pub address: Address,
    /// What it does.
    pub operation: lockclock_memory::Operation,
    /// The bits of the value that it does that with.
    pub operand: u64,
}

impl From<Update> for Atomic {
    fn from(Update { address, operation, operand }: Update) -> Self {
        Self::new(address, operation.bytes() as u8, Operation::Combine(operation, operand))
    }
}

/// What an [`Atomic`] does. Bits beyond the word's width are ignored in a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Nothing.
    Load,
    /// Stores a value, for a thread that will not look at the old one, and so acquires nothing.
    Store(u128),
    /// Adds, and wraps round.
    Add(u128),
    /// Gives `old & keep ^ flip`, which covers exchanges and all bitwise operations.
    Bits {
        /// The bits that are not cleared.
        keep: u128,
        /// Those that are then inverted.
        flip: u128,
    },
    /// Applies an operand as a [posted](crate::posted) update would, to a word of at most 8 bytes.
    Combine(lockclock_memory::Operation, u64),
    /// Stores one value if it finds another.
    CompareSwap {
        /// What it must find.
        expected: u128,
        /// What it then stores.
        new: u128,
    },
}

impl Operation {
    /// An exchange.
    pub const fn swap(value: u128) -> Self {
        Self::Bits { keep: 0, flip: value }
    }

    /// The operation that does what `change` does, if that treats each bit by itself.
    #[inline(always)]
    pub fn bitwise(change: impl Fn(u128) -> u128) -> Self {
        Self::Bits { keep: change(0) ^ change(!0), flip: change(0) }
    }

    /// What it stores in the place of `old`, if anything.
    #[inline(always)]
    pub fn apply(self, old: u128) -> Option<u128> {
        match self {
            Self::Load => None,
            Self::Store(value) => Some(value),
            Self::Add(value) => Some(old.wrapping_add(value)),
            Self::Bits { keep, flip } => Some(old & keep ^ flip),
            Self::Combine(operation, operand) => Some(operation.apply(old as u64, operand).into()),
            Self::CompareSwap { expected, new } => (old == expected).then_some(new),
        }
    }

    /// What it needs of its word.
    #[inline(always)]
    pub fn access(self) -> Access {
        if matches!(self, Self::Load) { Access::Read } else { Access::Write }
    }
}

impl Atomic {
    /// An access that is made by itself.
    pub fn new(address: Address, bytes: u8, operation: Operation) -> Self {
        Self { address, bytes, operation, batch: None }
    }

    /// The bytes that its token must cover.
    pub fn extent(&self) -> Range<Address> {
        self.batch.map_or(self.range(), |batch| self.address..batch.end)
    }

    /// Its page, and those of its batch.
    pub fn pages(&self) -> PageSet {
        self.batch.map_or(PageSet::NONE, |batch| batch.pages) | PageSet::of(self.address.page())
    }

    /// Whether its thread can learn of another's writes by it.
    pub fn acquires(&self) -> bool {
        !matches!(self.operation, Operation::Store(_))
    }

    /// The word's bytes.
    pub fn range(&self) -> Range<Address> {
        self.address..Address(self.address.0 + u64::from(self.bytes))
    }

    /// Whether the word is one that the processor can change in one step, and lies within a page, and any batch within its block.
    pub fn is_valid(&self) -> bool {
        let is_whole =
            matches!(self.bytes, 1 | 2 | 4 | 8) || self.bytes == 16 && self.address.0.is_multiple_of(16);
        let page = self.address.page();
        is_whole
            && page < Page::END
            && self.range().end <= page.next().start()
            && (self.range().end..=page.block().next().start().start()).contains(&self.extent().end)
    }
}
