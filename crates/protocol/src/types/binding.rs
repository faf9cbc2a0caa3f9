//! Bytes that are *bound* to one lock: no node may use them without its token, so its releases need not write them back.

use crate::LockId;
use lockclock_memory::{Address, Clock, PAGE_SIZE, Page, PageDiff, PageSet};
use serde::{Deserialize, Serialize};

/// Spans begin and end at multiples of this. A counter's first sections change only its low byte.
const GRAIN: u16 = 4;
/// One lock's bytes that lie no further apart than this are taken to be of one record.
const NEAR: u16 = 32;

/// A run of bytes within a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    /// Its first byte.
    pub start: u16,
    /// The byte after its last.
    pub end: u16,
}

impl Span {
    /// A whole page.
    pub const WHOLE: Self = Self { start: 0, end: PAGE_SIZE as u16 };

    /// Each run of a diff's bytes, in no order.
    pub(crate) fn exactly(diff: &PageDiff) -> impl Iterator<Item = Self> {
        diff.runs().map(|(at, run)| Self { start: at as u16, end: (at + run.len()) as u16 })
    }

    /// The least that holds this one, and can be bound.
    pub(crate) fn widened(self) -> Self {
        Self { start: self.start / GRAIN * GRAIN, end: self.end.next_multiple_of(GRAIN) }
    }

    /// So many bytes from an address on, as far as they are on its page.
    pub fn beginning(address: Address, length: u64) -> Self {
        let start = address.offset();
        Self { start: start as u16, end: (start as u64 + length).min(PAGE_SIZE as u64) as u16 }
    }

    pub(crate) fn at(address: Address) -> Self {
        Self::beginning(address, 1)
    }

    pub(crate) fn is_sound(self) -> bool {
        self.start < self.end && self.end <= Self::WHOLE.end
    }

    pub(crate) fn covers(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub(crate) fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    pub(crate) fn is_near(self, other: Self) -> bool {
        self.start <= other.end + NEAR && other.start <= self.end + NEAR
    }

    /// Both, and all between them.
    pub(crate) fn hull(self, other: Self) -> Self {
        Self { start: self.start.min(other.start), end: self.end.max(other.end) }
    }
}

/// Some bytes of a block that are bound.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Binding {
    /// To which lock.
    pub lock: LockId,
    /// On which pages. There is one, unless they are bound whole.
    pub pages: PageSet,
    /// Where on each.
    pub span: Span,
}

impl Binding {
    /// Says that these pages are [sealed](super::cell). It has no byte and no lock, so that other pages' answers need no field for that.
    pub(crate) fn seal(pages: PageSet) -> Self {
        Self { lock: LockId(Address(0)), pages, span: Span { start: 0, end: 0 } }
    }

    pub(crate) fn is_seal(self) -> bool {
        self == Self::seal(self.pages)
    }
}

/// A node's suggestion that some bytes be bound, since sections write them. The home may bind their whole page, or nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Proposal {
    /// Their page.
    pub page: Page,
    /// The lock.
    pub lock: LockId,
    /// Where they lie.
    pub span: Span,
    /// The lock's clock, by which the home later tells how many releases the binding has served.
    pub clock: Clock,
}

impl Proposal {
    /// Adds this to others, as part of one that lies near if there is such, and unless there are `most` already.
    pub(crate) fn add_to(self, others: &mut Vec<Self>, most: usize) {
        let is_near =
            |it: &&mut Self| (it.page, it.lock) == (self.page, self.lock) && it.span.is_near(self.span);
        if let Some(near) = others.iter_mut().rev().find(is_near) {
            (near.span, near.clock) = (near.span.hull(self.span), self.clock);
        } else if others.len() < most {
            others.push(self);
        }
    }
}
