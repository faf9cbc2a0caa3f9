//! Interleaved pages: those of an array in which the results of many threads lie among each other.
//!
//! Writers of an owned page are admitted one by one, and each sends its diffs to all the others. That suits a halo, which they
//! read in every step. But a thread's part of such an array is read by nobody until it is complete, so its pages stay homed:
//! a node neither claims nor borrows them, and has any owner send them home. Each byte then goes to one home, and from there
//! only to a node that asks.
//!
//! The sign is a worker that stores to page after page, and skips most of each. The mark goes if the pages prove to be filled
//! densely, or to be written barrier after barrier. A `memcpy` skips bytes too, and may fill a page with zeroes. So unless its rows
//! are narrow, the node does claim the marked pages that no other has asked for, and marks no more while it keeps those.
//!
//! Why it is safe. Any page may be homed at any time, so a wrong guess costs only time. Such pages are left unpublished or stale only
//! by calls that promise nothing about them, and stay listed for the next that does.

use super::PageUser;
use super::fault::{Fault, Need};
use super::predictor::{Forecast, MOST_ROWS, Run};
use super::publish::{Occasion, Publisher};
use super::state::State::{Owned, Shared};
use crate::WorkerId;
use crate::context::Context;
use crate::types::call::Access;
use crate::wire::request::Request;
use lockclock_memory::{Address, Block, PAGE_SIZE, Page, PageDiff, PageSet};
use std::collections::BTreeMap;

/// A stencil's first store to a page sometimes follows a row's padding, so it takes several skips to be sure.
const SURE: u8 = 3;
/// A worker that skips bytes so near to a marked page is taken to be in the same array.
const NEAR_PAGES: u64 = 4;
/// So many of a block's pages tell whether it is filled densely.
const SAMPLED_PAGES: usize = 4;
/// The threads of other nodes would have asked for some of so many pages in a row, if they had a part in them.
const UNSHARED_PAGES: usize = 1024;

/// What a node has guessed about one block.
#[derive(Default)]
pub(super) struct Interleaving {
    pub pages: PageSet,
    /// Each worker's latest fault for a store whose grant reached this block, and how sure its run had made the node.
    /// The skips of different workers do not add up: those with a slab each share a block, but not its pages.
    evidence: BTreeMap<WorkerId, (Page, u8)>,
    /// The first worker that has published the block for a barrier.
    first_at_barrier: Option<WorkerId>,
    /// The node's count of barriers' blocks when it first asked for this one.
    first_wanted: Option<u64>,
    /// Its mark has proved wrong, and is not made again.
    is_refuted: bool,
}

/// Which writes a worker must be shown by its next answers.
#[derive(Default)]
pub(super) enum Needs {
    #[default]
    All,
    /// None, since it has not synchronised.
    Nothing,
    /// Those in the block to which it makes an atomic store.
    Word(Block),
    /// Those in the blocks that its counting section uses.
    Counted(Vec<Block>),
}

impl Interleaving {
    fn mark(&mut self, pages: PageSet) {
        if !self.is_refuted {
            self.pages |= pages;
        }
    }

    pub fn refute(&mut self) {
        *self = Self { is_refuted: true, ..Self::default() };
    }

    /// These pages begin a new life.
    pub fn forget(&mut self, pages: PageSet) {
        *self = Self { pages: self.pages & !pages, ..Self::default() };
    }
}

impl PageUser {
    /// Marks the pages that are to be fetched for a fault on a new page, if it shows that they are interleaved.
    pub(super) fn look_for_interleaving(
        &mut self,
        worker: WorkerId,
        fault: &Fault,
        run: Run,
        forecast: &Forecast,
    ) {
        let (page, Need::Unlocked(access)) = (fault.page(), fault.need) else { return };
        let now = self.blocks_at_barriers;
        for (block, _) in forecast.fetch.iter().cloned().flat_map(Block::covering) {
            self.block(block).interleaving.first_wanted.get_or_insert(now);
        }
        let is_marked = |page: Page| self.is_interleaved(page);
        let is_near_mark = (page.0.saturating_sub(NEAR_PAGES)..=page.0 + NEAR_PAGES).map(Page).any(is_marked);
        // A sum loads each word before it stores it, so loads carry a mark on too.
        let goes_on = is_near_mark && (run.is_past_edge(fault.address) || forecast.is_narrow);
        let is_interleaved = goes_on
            || access == Access::Write
                && (forecast.is_column || self.weigh_skip(worker, fault.address, run, forecast) >= SURE);
        if is_interleaved && !self.is_settled(page.block()) && !self.owns_most_of(run) {
            for (block, pages) in forecast.fetch.iter().cloned().flat_map(Block::covering) {
                let cached = self.block(block);
                cached.interleaving.mark(pages & !cached.states[Owned] & !cached.subscription.pages());
            }
        }
    }

    /// Whether a worker has come a long way through pages that no other node has wanted.
    fn owns_most_of(&self, run: Run) -> bool {
        let passed = run.passed();
        let length = (passed.end.0 - passed.start.0) as usize;
        let owned = Block::covering(passed).map(|(block, pages)| (pages & self.owned(block)).len());
        length >= UNSHARED_PAGES && 2 * owned.sum::<usize>() >= length
    }

    /// Whether the node owns or borrows pages of a block that it has had since before a barrier, with no mark. A loop over a slab's
    /// faces or walls skips most of each page too, but finds the slab or its halo here.
    fn is_settled(&self, block: Block) -> bool {
        self.blocks.get(&block).is_some_and(|cached| {
            cached.interleaving.first_wanted.is_some_and(|then| then < self.blocks_at_barriers)
                && cached.interleaving.pages.is_empty()
                && !(cached.states[Owned] | cached.states[Shared]).is_empty()
        })
    }

    /// Whether a fault is of a sum into a column. Its load is then granted the store that follows, since each row is a mapping
    /// of its own, which would have to be made twice.
    pub(super) fn is_summing(&mut self, worker: WorkerId, fault: &Fault, forecast: &Forecast) -> bool {
        let is_in_column = forecast.is_narrow && self.is_interleaved(fault.page());
        let account = self.accounts.of(worker);
        let Some(stride) = forecast.stride.filter(|_| is_in_column) else { return false };
        let rows = account.column.map(|last| (fault.address.0 as i64 - last.0 as i64) / stride);
        let is_summing = match fault.need {
            Need::Unlocked(Access::Write) => true,
            Need::Unlocked(Access::Read) => rows.is_some_and(|rows| (0..=2 * MOST_ROWS).contains(&rows)),
            Need::InSection(_) => false,
        };
        if is_summing && fault.exclusive.is_none() {
            account.column = Some(fault.address);
        }
        is_summing
    }

    pub(super) fn is_interleaved(&self, page: Page) -> bool {
        self.blocks.get(&page.block()).is_some_and(|cached| cached.interleaving.pages.contains(page))
    }

    /// How sure the stores of a run make the node, now that one more has faulted.
    fn weigh_skip(&mut self, worker: WorkerId, fault: Address, run: Run, forecast: &Forecast) -> u8 {
        let (page, skips) = (fault.page(), run.previous().is_some() && run.is_past_edge(fault));
        let earlier = run
            .previous()
            .and_then(|it| self.blocks.get(&it.block())?.interleaving.evidence.get(&worker).copied());
        let sureness = match earlier.unwrap_or((Page::END, 0)) {
            // A fault that has had to wait comes twice.
            (last, sureness) if last == page => sureness,
            (_, sureness) if skips => (sureness + 1).min(2 * SURE),
            (_, sureness) => sureness.saturating_sub(2),
        };
        let granted = forecast.grant.iter().cloned().flat_map(Block::covering).map(|(block, _)| block);
        for block in granted.chain(run.previous().map(Page::block)) {
            self.blocks
                .entry(block)
                .and_modify(|it| _ = it.interleaving.evidence.insert(worker, (page, sureness)));
        }
        sureness
    }

    /// To be told of each of a worker's requests.
    pub fn note_needs(&mut self, worker: WorkerId, request: &Request) {
        self.accounts.of(worker).is_in_lazy_section = matches!(request, Request::FetchLazily { .. });
        let needs = &mut self.accounts.of(worker).needs;
        *needs = match (request, std::mem::take(needs)) {
            (Request::Acquire { counting, .. }, _) if !counting.is_empty() => {
                Needs::Counted(counting.clone())
            }
            (Request::Fetch { .. } | Request::Release(_), counted @ Needs::Counted(_)) => counted,
            (Request::Atomic(atomic), _) if !atomic.acquires() => Needs::Word(atomic.address.page().block()),
            (Request::RefreshUnasked, _) => Needs::Nothing,
            _ => Needs::All,
        };
    }

    /// The pages of a block that a worker may keep though they are stale. It would fetch all that the other threads have written, and read none of it.
    pub(super) fn may_stay_stale(&mut self, worker: WorkerId, block: Block) -> PageSet {
        let is_needed = match &self.accounts.of(worker).needs {
            Needs::All => true,
            Needs::Nothing => false,
            Needs::Word(words) => *words == block,
            Needs::Counted(blocks) => blocks.contains(&block),
        };
        self.blocks.get(&block).filter(|_| !is_needed).map_or(PageSet::NONE, |it| it.interleaving.pages)
    }

    /// The home wants these pages back. The thread whose words come first on each page skips nothing, and learns it only so.
    pub(super) fn note_recall(&mut self, block: Block, pages: PageSet) {
        let cached = self.block(block);
        cached.interleaving.mark(pages & cached.writers());
    }

    /// Before a block is published, takes its mark back if that was wrong.
    pub(super) fn review_interleaving(&mut self, publisher: &Publisher, block: Block, cx: &mut Context) {
        self.blocks_at_barriers += u64::from(publisher.occasion == Occasion::Barrier);
        let Some(cached) = self.blocks.get_mut(&block) else { return };
        let written = cached.interleaving.pages & cached.imaged & cached.writers();
        if written.is_empty() {
            return;
        }
        // The parts of one node's threads may well fill most of a page, but not of several in a row.
        let changed = |page| PageDiff::len_of_diff(&cached.twin(page), &cx.image.busy_page(page));
        let is_dense = written.len() >= SAMPLED_PAGES
            && block.pages(written).take(SAMPLED_PAGES).map(changed).all(|bytes| 4 * bytes > 3 * PAGE_SIZE);
        let is_iterated = publisher.occasion == Occasion::Barrier && {
            let first = &mut cached.interleaving.first_at_barrier;
            let is_again = *first == Some(publisher.worker);
            first.get_or_insert(publisher.worker);
            is_again
        };
        if is_dense || is_iterated {
            cached.interleaving.refute();
            self.claim_written(block, cx);
        }
    }
}
