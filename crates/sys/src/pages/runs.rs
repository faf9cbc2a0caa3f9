//! What the kernel has at each page. It keeps a mapping for each run of like pages and allows only so many, so they
//! are counted here.

use lockclock_memory::{Block, Page, PageSet};
use rustc_hash::FxHashMap;
use std::ops::Range;

/// What tells one mapping from its neighbours.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    /// Anonymous memory, as the range was first mapped.
    Absent,
    /// Anonymous memory that `mprotect` has opened.
    Copy,
    /// Anonymous memory in the place of the image's, which the kernel may not join to what lies around it.
    Replaced,
    /// Anonymous memory that can only be read.
    Zeroes,
    /// Anonymous memory that allows nothing, and is still filled.
    Kept,
    /// The image's pages, with each of three protections.
    Hidden,
    Readable,
    Writable,
}

/// Each page's [`Kind`], as four bits, and the number of places where it changes.
#[derive(Default)]
pub(super) struct Runs {
    blocks: FxHashMap<Block, [u64; 4]>,
    edges: usize,
}

impl Kind {
    /// The last says whether it is the image's.
    fn bits(self) -> [bool; 4] {
        match self {
            Self::Absent => [false, false, false, false],
            Self::Copy => [true, false, false, false],
            Self::Replaced => [false, true, false, false],
            Self::Zeroes => [true, true, false, false],
            Self::Kept => [false, false, true, false],
            Self::Hidden => [false, false, false, true],
            Self::Readable => [true, false, false, true],
            Self::Writable => [true, true, false, true],
        }
    }
}

impl Runs {
    pub fn edges(&self) -> usize {
        self.edges
    }

    fn block(&self, block: Block) -> [u64; 4] {
        self.blocks.get(&block).copied().unwrap_or_default()
    }

    /// The pages of a block at which the image is mapped, whatever they allow.
    pub fn of_image(&self, block: Block) -> PageSet {
        PageSet(self.block(block)[3])
    }

    pub fn set(&mut self, pages: Range<Page>, kind: Kind) {
        for (block, PageSet(mask)) in Block::covering(pages) {
            let [before, old, after] =
                [Block(block.0.wrapping_sub(1)), block, block.next()].map(|it| self.block(it));
            let new =
                std::array::from_fn(|bit| if kind.bits()[bit] { old[bit] | mask } else { old[bit] & !mask });
            self.edges += edges(new, before) + edges(after, new);
            self.edges -= edges(old, before) + edges(after, old);
            if new == [0; 4] {
                self.blocks.remove(&block);
            } else {
                self.blocks.insert(block, new);
            }
        }
    }
}

/// The pages of a block that differ from the one below them.
fn edges(block: [u64; 4], below: [u64; 4]) -> usize {
    let changes = block.into_iter().zip(below).map(|(bits, below)| bits ^ (bits << 1 | below >> 63));
    changes.fold(0, |all, bits| all | bits).count_ones() as usize
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const KINDS: [Kind; 8] = [
        Kind::Absent,
        Kind::Copy,
        Kind::Replaced,
        Kind::Zeroes,
        Kind::Kept,
        Kind::Hidden,
        Kind::Readable,
        Kind::Writable,
    ];

    proptest! {
        #[test]
        fn edges_are_counted_exactly(changes in prop::collection::vec((1..300u64, 1..150u64, 0..KINDS.len()), 0..40)) {
            let (mut runs, mut model) = (Runs::default(), [0; 512]);
            for (first, count, kind) in changes {
                runs.set(Page(first)..Page(first + count), KINDS[kind]);
                model[first as usize..][..count as usize].fill(kind);
                prop_assert_eq!(runs.edges, model.windows(2).filter(|pair| pair[0] != pair[1]).count());
            }
        }
    }
}
