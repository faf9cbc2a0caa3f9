//! Foreseeing that `main` will overfill its machine, so that its link does not lie idle until it has.
//!
//! All of such a model is spread over the homes in the end, and the link is then the limit. It is foreseen once `main` has filled a quarter of
//! the machine, and is still filling allocations whose rest will not fit. A program that takes far more than it uses must get that far too.
//!
//! Why it is safe. This only decides when spreading begins.

use lockclock_memory::{Block, Page};
use std::collections::VecDeque;
use std::ops::Range;

/// `main` must have filled one part in so many of its machine.
const PROVING_SHARE: usize = 4;
/// Only its latest so many vast allocations are followed.
const MOST_ALLOCATIONS: usize = 32;

struct Allocation {
    pages: Range<Page>,
    filled: usize,
    /// Whether that has grown since the machine last looked at its memory.
    is_growing: bool,
}

#[derive(Default)]
pub(super) struct Overfill {
    allocations: VecDeque<Allocation>,
    is_foreseen: bool,
}

impl Overfill {
    pub fn note_allocation(&mut self, pages: Range<Page>) {
        self.allocations.retain(|it| it.pages.end <= pages.start || pages.end <= it.pages.start);
        self.allocations.truncate(MOST_ALLOCATIONS - 1);
        self.allocations.push_front(Allocation { pages, filled: 0, is_growing: false });
    }

    /// So many pages of a block have been given memory, to be written.
    pub fn note_filling(&mut self, block: Block, pages: usize) {
        if let Some(it) =
            self.allocations.iter_mut().find(|it| pages > 0 && it.pages.contains(&block.start()))
        {
            (it.filled, it.is_growing) = (it.filled + pages, true);
        }
    }

    /// The machine has so many pages, and so many to `spare`. Tells whether `main` is filling what it will not hold.
    pub fn look(&mut self, size: usize, spare: usize) -> bool {
        planted::bug!(OverfillUnforeseen => return false);
        let filled = self.allocations.iter().map(|it| it.filled).sum::<usize>();
        let rest = |it: &mut Allocation| {
            std::mem::take(&mut it.is_growing)
                .then(|| ((it.pages.end.0 - it.pages.start.0) as usize).saturating_sub(it.filled))
        };
        let rest: usize = self.allocations.iter_mut().filter_map(rest).sum();
        self.is_foreseen |= rest > spare && filled >= size / PROVING_SHARE;
        self.is_foreseen && rest > 0
    }
}
