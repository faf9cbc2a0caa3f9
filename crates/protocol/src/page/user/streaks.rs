//! Which pages a worker rewrites barrier after barrier.
//!
//! A page's home counts publications, but knows nothing of barriers. To it a checkpoint that is written at every
//! hundredth step looks like a stencil's grid. Yet in a job that outlives its workers, the first must outlive its node.

use lockclock_memory::{Block, PageSet};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// The most barriers from one rewrite to the next: a step may have two, and two buffers may take turns.
pub(super) const LONGEST_GAP: usize = 4;

/// What one worker has rewritten for each of its last few barriers, the latest first.
#[derive(Default)]
pub(super) struct Streaks(VecDeque<FxHashMap<Block, PageSet>>);

impl Streaks {
    pub fn pass_barriers(&mut self, count: u32) {
        (0..count).take(2 * LONGEST_GAP + 1).for_each(|_| self.0.push_front(FxHashMap::default()));
        self.0.truncate(2 * LONGEST_GAP + 1);
    }

    /// The rewrites of these pages so far are not to count.
    pub fn interrupt(&mut self, block: Block, pages: PageSet) {
        self.0.iter_mut().filter_map(|rewritten| rewritten.get_mut(&block)).for_each(|of| *of &= !pages);
    }

    /// Notes pages that are rewritten for the latest barrier. Gives those that now have been for three barriers,
    /// with no long gap between them.
    pub fn note(&mut self, block: Block, pages: PageSet) -> PageSet {
        if let Some(latest) = self.0.front_mut().filter(|_| !pages.is_empty()) {
            *latest.entry(block).or_default() |= pages;
        }
        let of = |rewritten: &FxHashMap<Block, PageSet>| rewritten.get(&block).copied().unwrap_or_default();
        let before = |age: usize| self.0.iter().map(of).zip(0..).skip(age + 1).take(LONGEST_GAP);
        let twice = before(0).flat_map(|(second, age)| before(age).map(move |(first, _)| first & second));
        pages & twice.fold(PageSet::NONE, |all, pages| all | pages)
    }
}
