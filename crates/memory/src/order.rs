//! The two orders on writes: clocks say what a reader lacks, stamps say which write to a byte wins.

use serde::{Deserialize, Serialize};

/// A count of changes: a lock's releases, or a page's versions at its home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Clock(pub u64);

impl Clock {
    /// Before any change.
    pub const ZERO: Self = Self(0);

    /// The clock of the change that follows.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// A Lamport time. Its low bits name the writer, so that even racing writes have one winner everywhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp(pub u64);

impl Stamp {
    /// Earlier than every write.
    pub const ZERO: Self = Self(0);
    const WRITER_BITS: u32 = 14;

    /// A stamp later than this one, for a write by `writer`.
    #[must_use]
    pub fn next(self, writer: u32) -> Self {
        let mask = (1 << Self::WRITER_BITS) - 1;
        Self(((self.0 | mask) + 1) | (u64::from(writer) & mask))
    }

    /// The time without the writer.
    pub fn tick(self) -> u64 {
        self.0 >> Self::WRITER_BITS
    }

    /// The latest stamp of a tick.
    pub fn last_of(tick: u64) -> Self {
        Self(((tick + 1) << Self::WRITER_BITS) - 1)
    }

    /// Whether it names this writer. Some writers share a name.
    pub fn names(self, writer: u32) -> bool {
        (self.0 ^ u64::from(writer)).trailing_zeros() >= Self::WRITER_BITS
    }
}

/// The time, a dot, and the writer.
impl std::fmt::Display for Stamp {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}.{}", self.tick(), self.0 % (1 << Self::WRITER_BITS))
    }
}
