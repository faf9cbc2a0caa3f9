//! Which pages a worker rewrites barrier after barrier.
//!
//! A page's home counts publications, but knows nothing of barriers. To it a checkpoint that is written at every
//! hundredth step looks like a stencil's grid. Yet in a job that outlives its workers, the first must outlive its node.
//!
//! A step that ends with a lock, as for a sum, publishes its pages *early*, and its barrier finds nothing. Such a rewrite
//! counts for that barrier, which has yet to come. So the page may be claimed only at the next one, its fourth.

use lockclock_memory::{Block, PageSet};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// The most barriers from one rewrite to the next: a step may have two, and two buffers may take turns.
pub(super) const LONGEST_GAP: usize = 4;
const REWRITES: usize = 3;
const REMEMBERED: usize = REWRITES * LONGEST_GAP;

type Pages = FxHashMap<Block, PageSet>;

fn within(pages: &Pages, block: Block) -> PageSet {
    pages.get(&block).copied().unwrap_or_default()
}

/// The pages that were rewritten so many `times` for these barriers, with no long gap before or between.
fn streak(barriers: &[PageSet], times: usize) -> PageSet {
    let Some(rest) = times.checked_sub(1) else { return PageSet::ALL };
    let latest = barriers.iter().enumerate().take(LONGEST_GAP).filter(|(_, pages)| !pages.is_empty());
    latest.fold(PageSet::NONE, |all, (age, &pages)| all | (pages & streak(&barriers[age + 1..], rest)))
}

#[derive(Default)]
pub(super) struct Streaks {
    /// What one worker has rewritten for each of its last few barriers, the latest first.
    barriers: VecDeque<Pages>,
    /// What it has published early for its next barrier.
    early: Pages,
    /// The pages that their homes have counted for that barrier, and for the latest. Some may be its neighbours'.
    counted: Pages,
    were_counted: Pages,
}

impl Streaks {
    pub fn pass_barriers(&mut self, count: u32) {
        (0..count).take(REMEMBERED).for_each(|_| self.barriers.push_front(Pages::default()));
        self.barriers.truncate(REMEMBERED);
        self.were_counted = std::mem::take(&mut self.counted);
        let early = std::mem::take(&mut self.early);
        // Among several barriers, nobody knows which an early rewrite was for.
        if count == 1 {
            self.barriers[0] = early;
        }
    }

    /// The rewrites of these pages so far are not to count.
    pub fn interrupt(&mut self, block: Block, pages: PageSet) {
        self.barriers
            .iter_mut()
            .filter_map(|rewritten| rewritten.get_mut(&block))
            .for_each(|of| *of &= !pages);
    }

    /// Whether a publication for the latest barrier would count some of these pages twice.
    pub fn repeats(&self, block: Block, published: PageSet) -> bool {
        !(within(&self.were_counted, block) & published).is_empty()
    }

    /// Notes pages that are rewritten for the latest barrier, and gives those that now have a streak.
    pub fn note(&mut self, block: Block, pages: PageSet) -> PageSet {
        if let Some(latest) = self.barriers.front_mut().filter(|_| !pages.is_empty()) {
            *latest.entry(block).or_default() |= pages;
        }
        pages & streak(&self.history(block)[1..], REWRITES - 1)
    }

    /// Notes that pages are `published` early, if they can count for the next barrier. Gives those of the worker's `own`
    /// that had a streak before.
    pub fn note_early(&mut self, block: Block, published: PageSet, own: PageSet) -> Option<PageSet> {
        if own.is_empty()
            || self.barriers.is_empty()
            || !(within(&self.counted, block) & published).is_empty()
        {
            return None;
        }
        *self.counted.entry(block).or_default() |= published;
        *self.early.entry(block).or_default() |= own;
        Some(own & streak(&self.history(block), REWRITES))
    }

    fn history(&self, block: Block) -> [PageSet; REMEMBERED] {
        std::array::from_fn(|age| self.barriers.get(age).map_or(PageSet::NONE, |pages| within(pages, block)))
    }
}
