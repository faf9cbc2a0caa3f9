//! Data races: what a job does about them, what is found of one, and the labels by which its data is named.

use lockclock_memory::{Address, Clash, Page};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The most bytes that may race in a job that goes on. A flag or a diagnostic fits, and an array of results does not.
pub const TOLERATED_BYTES: u64 = 64;

/// What a job does about a race that merging proves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnRace {
    /// It names the data. It stops if a word is torn, or more than [`TOLERATED_BYTES`] have raced.
    #[default]
    Stop,
    /// It names the data, and goes on.
    Warn,
    /// It looks for none.
    Forgive,
}

/// Bytes of one page that two workers have given different values, with nothing to order their stores.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Race {
    /// The page.
    pub page: Page,
    /// The bytes.
    pub clash: Clash,
    /// The finder has seen too many bytes race.
    pub is_beyond_tolerance: bool,
    /// The finder's label for the first of them, or for the torn one.
    pub label: Option<Label>,
}

/// What a worker tells its node about some shared memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The memory.
    pub range: Range<Address>,
    /// What it is.
    pub kind: Kind,
}

/// What some shared memory is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// A loaded file, with its code and its globals.
    File {
        /// It is empty for the executable.
        path: String,
        /// What has been added to the file's own addresses.
        base: Address,
    },
    /// A trusted library's own globals, or data of the runtime's, whose races are not the program's. None is looked for on their pages.
    Trusted,
    /// A block of the heap.
    Allocation {
        /// The instruction that asked for it.
        site: Address,
    },
    /// The first block of its [size](Label::size_order) that the worker does not label. It may deal the labelled ones again.
    Unlabelled,
}

impl Label {
    /// Only blocks of the same order can have the same address.
    pub fn size_order(&self) -> u32 {
        size_order(self.range.end.0 - self.range.start.0)
    }
}

/// The least power of two that holds so many bytes, as an exponent. The smallest blocks have 16.
pub fn size_order(bytes: u64) -> u32 {
    (bytes.max(16) - 1).ilog2() + 1
}
