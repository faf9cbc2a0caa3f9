//! Which pages a worker rewrites from one barrier on a seat to the next, in a job that outlives its workers.
//!
//! Such barriers publish nothing, so its [streaks](super::streaks) never see those rewrites, and the team's next lock would send its
//! whole wavefield to two machines. So now and then a worker has its pages *sampled* at several barriers in a row, and
//! the samples make streaks of their own.
//!
//! Why it is safe. The memory model lets a page stay with a node if it is rewritten three times and nobody else uses
//! it. Rewrites are counted only once the page's home is *watching* it, and the home refuses the claim if another node
//! has used the page since. A checksum can miss a rewrite, but cannot invent one.

use super::PageUser;
use super::in_flight::Sent;
use super::streaks::{LONGEST_GAP, Streaks};
use crate::WorkerId;
use crate::context::Context;
use lockclock_memory::{Block, Page, PageBytes, PageSet};
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;

/// A series ends after so many samples, even if pages are still changing.
const MOST_SAMPLES: usize = 64;

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Unwatched,
    Asked,
    Watched,
    Claimed,
}

#[derive(Default)]
struct Trail {
    stage: Stage,
    checksum: Option<u64>,
}

/// One worker's series of samples.
#[derive(Default)]
pub(super) struct Samples {
    trails: FxHashMap<Page, Trail>,
    /// The rewrites of the pages that are watched.
    streaks: Streaks,
    taken: usize,
    /// The last sample that found a page on its way to being claimed.
    hopeful_at: usize,
}

impl Samples {
    /// Gives the stage of a page that has changed since the last sample, unless it is claimed.
    fn note(&mut self, page: Page, bytes: &PageBytes) -> Option<Stage> {
        let (trail, checksum) = (self.trails.entry(page).or_default(), FxBuildHasher.hash_one(bytes));
        let has_changed = trail.checksum.replace(checksum).is_some_and(|old| old != checksum);
        let stage = (has_changed && trail.stage != Stage::Claimed).then_some(trail.stage)?;
        self.hopeful_at = self.taken;
        Some(stage)
    }

    fn advance(&mut self, block: Block, pages: PageSet, stage: Stage) {
        block.pages(pages).for_each(|page| self.trails.entry(page).or_default().stage = stage);
    }
}

impl PageUser {
    /// A worker has passed a barrier on a seat, and had a sample at the one before unless this `is_first`. Tells whether it
    /// should come again after its next.
    pub fn sample(&mut self, worker: WorkerId, is_first: bool, cx: &mut Context) -> bool {
        let account = self.accounts.of(worker);
        let mut samples = account.samples.take().filter(|_| !is_first).unwrap_or_default();
        samples.taken += 1;
        samples.streaks.pass_barriers(1);
        for block in account.watched.clone() {
            self.sample_block(worker, block, &mut samples, cx);
        }
        let goes_on =
            samples.taken <= samples.hopeful_at.max(1) + LONGEST_GAP && samples.taken < MOST_SAMPLES;
        self.accounts.of(worker).samples = goes_on.then_some(samples);
        goes_on
    }

    fn sample_block(&mut self, worker: WorkerId, block: Block, samples: &mut Samples, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        let writable = cached.find_reader(worker).map_or(PageSet::NONE, |reader| reader.writable);
        let pages = writable & cached.valid & cached.imaged & !cached.locked();
        let (mut to_watch, mut rewritten) = (PageSet::NONE, PageSet::NONE);
        for (page, bytes) in block.pages(pages).zip(cx.image.gather(block, pages, &mut self.buffer)) {
            match samples.note(page, bytes) {
                Some(Stage::Unwatched) => to_watch |= PageSet::of(page),
                Some(Stage::Watched) => rewritten |= PageSet::of(page),
                _ => {}
            }
        }
        let to_claim = samples.streaks.note(block, rewritten);
        planted::bug!(SampledOnce => let to_claim = rewritten);
        samples.advance(block, to_watch, Stage::Asked);
        samples.advance(block, to_claim, Stage::Claimed);
        block.pages(!pages).for_each(|page| _ = samples.trails.remove(&page));
        if !to_watch.is_empty() {
            self.send(block, Sent::Watch(to_watch), cx);
        }
        self.claim_homed(block, to_claim, cx);
    }

    /// Counts the rewrites of these pages afresh: from now if their home has just begun to watch them, and else once it does.
    pub(super) fn restart_samples(&mut self, block: Block, pages: PageSet, are_watched: bool) {
        let stage = if are_watched { Stage::Watched } else { Stage::Unwatched };
        for reader in self.blocks.get(&block).into_iter().flat_map(|cached| &cached.readers) {
            let Some(samples) = &mut self.accounts.of(reader.worker).samples else { continue };
            samples.streaks.interrupt(block, pages);
            for page in block.pages(pages) {
                samples.trails.entry(page).and_modify(|trail| (trail.stage, trail.checksum) = (stage, None));
                samples.hopeful_at = samples.taken + 1;
            }
        }
    }
}
