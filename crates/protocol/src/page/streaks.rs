//! Which pages a worker rewrites barrier after barrier.
//!
//! A page's home counts publications, but knows nothing of barriers. To it a checkpoint that is written at every
//! hundredth step looks like a stencil's grid. Yet the first must outlive its writer.

use lockclock_memory::{Block, PageSet};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// The most barriers from one rewrite to the next: a step may have two, and two buffers may take turns.
const LONGEST_GAP: usize = 4;

/// What one worker has published since its last barrier, and before each of the last few, the latest first.
#[derive(Default)]
pub(crate) struct Streaks {
    now: FxHashMap<Block, PageSet>,
    earlier: VecDeque<FxHashMap<Block, PageSet>>,
}

impl Streaks {
    pub fn note(&mut self, block: Block, pages: PageSet) {
        *self.now.entry(block).or_default() |= pages;
    }

    pub fn pass_barrier(&mut self) {
        self.earlier.push_front(std::mem::take(&mut self.now));
        self.earlier.truncate(2 * LONGEST_GAP);
    }

    /// The pages that it has now published for three barriers, with no long gap between them.
    pub fn steady(&self, block: Block) -> PageSet {
        let of = |published: &FxHashMap<Block, PageSet>| published.get(&block).copied().unwrap_or_default();
        let recent = |from| self.earlier.iter().map(of).skip(from).take(LONGEST_GAP);
        let twice = recent(0).zip(1..).flat_map(|(second, age)| recent(age).map(move |first| first & second));
        of(&self.now) & twice.fold(PageSet::NONE, |all, pages| all | pages)
    }
}
