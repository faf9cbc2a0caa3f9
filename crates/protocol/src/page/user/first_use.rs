//! How far ahead of a worker to ask for an allocation that its node has not had before.
//!
//! To learn that a page is blank costs a few bits, so a *probe* asks for blank pages only, and far ahead. Other pages cost their bytes.
//! How many of those to risk follows from where in its allocation the worker has begun. One that begins at the start of another node's
//! array goes through all of it. One that begins in the middle probably has its share of a loop that all threads divide.
//!
//! Why it is safe. This only chooses pages. A probe is a fetch from which the home leaves out every page that is not blank.

use super::PageUser;
use super::predictor::{Forecast, Run};
use super::state::State::{Absent, Fetching, Owned};
use crate::context::Context;
use crate::wire::ToPageHome;
use crate::{Limits, WorkerId, heap};
use lockclock_memory::{Address, Block, PAGE_SIZE, Page};
use std::ops::Range;

/// A smaller block of the heap tells nothing: its neighbours are as likely to follow as its own pages.
const LEAST_PAGES: u64 = 16;
/// So many pages in a row show that a worker is going through an array.
const PROVING_PAGES: u64 = 4;
/// What is asked for ahead, as a multiple of what the worker has passed: of blank pages, and of others.
const PROBED_PER_PASSED: u64 = 8;
const FETCHED_PER_PASSED: u64 = 4;
/// Where a share may end, it is claimed in parts of one in so many.
const STEPS_PER_SHARE: u64 = 64;
/// A worker's faults that nothing led up to send at most so many probes between two of its publications.
const LONE_PROBES: u32 = 32;

/// How far apart a stencil's planes may lie, and how many it has on either side.
const PLANE_BYTES: Range<usize> = 3 * PAGE_SIZE..64 << 20;
const PLANES_AROUND: usize = 4;
/// The most guesses at those between two publications of a worker. Each may cost 40 pages.
const GUESSES: u32 = 6;

/// Where a fault lies in its allocation.
struct Place {
    run: Run,
    /// The pages of the allocation, as far as they are known.
    bounds: Range<Page>,
    /// The least that each thread has, if all divide it evenly.
    share: Option<u64>,
}

impl Place {
    fn new(address: Address, mut run: Run, threads: u64) -> Self {
        let pages = |bytes: Range<usize>| {
            Address(bytes.start as u64).page()..Page(bytes.end.div_ceil(PAGE_SIZE) as u64)
        };
        let block = heap::block_around(address.0 as usize)
            .map(pages)
            .filter(|it| it.end.0 - it.start.0 >= LEAST_PAGES);
        let vast = heap::VAST.contains(&(address.0 as usize)).then_some(heap::LARGEST / PAGE_SIZE);
        let size = block.as_ref().map(|it| it.end.0 - it.start.0).or(vast.map(|it| it as u64));
        let bounds = block.unwrap_or(Page(0)..Page::END);
        let behind = if run.is_forward { run.page.0 - bounds.start.0 } else { bounds.end.0 - run.page.0 - 1 };
        run.length = run.length.min(behind);
        // A block is up to a quarter longer than what was asked for.
        Self { run, bounds, share: size.map(|size| size * 4 / 5 / threads) }
    }

    /// Whether the worker has come here from the allocation's start. That of a mapping has a page before it.
    fn is_from_start(&self) -> bool {
        self.run.is_forward && self.run.page.0 - self.run.length <= self.bounds.start.0 + 1
    }

    fn within(&self, pages: Range<Page>) -> Range<Page> {
        let Range { start, end } = self.bounds;
        pages.start.clamp(start, end)..pages.end.clamp(start, end)
    }

    /// So many pages from the fault onwards, in whole blocks.
    fn ahead(&self, count: u64) -> Range<Page> {
        let (pages, is_forward) = (self.run.pages(count), self.run.is_forward);
        let end = Page(pages.end.0.next_multiple_of(lockclock_memory::BLOCK_PAGES)).min(Page::END);
        self.within(if is_forward { pages.start..end } else { pages.start.block().start()..pages.end })
    }

    fn probed(&self, limits: &Limits) -> u64 {
        let (passed, most) = (self.run.length, limits.probed_pages);
        match self.share {
            None if passed < PROVING_PAGES.min(limits.read_ahead_pages) => 0,
            // Each page that it asks for in its neighbour's share delays that one's claim by a notice.
            Some(share) if passed < share && !self.is_from_start() => {
                (PROBED_PER_PASSED * passed).min(share + share / 4 - passed).max(most / 16 + 1).min(most)
            }
            _ => (PROBED_PER_PASSED * passed).max(most / 16 + 1).min(most),
        }
    }

    /// The most blank pages to grant. A store claims them all, so they should not be the first of a neighbour's share.
    fn claimed(&self) -> u64 {
        let passed = self.run.length;
        match self.share {
            Some(share) if passed <= share + share / 3 => {
                share.saturating_sub(passed).max(share / STEPS_PER_SHARE + PROVING_PAGES)
            }
            _ => u64::from(u32::MAX),
        }
    }

    /// How many pages to fetch whatever they hold. The allocation's first `is_foreign` unless this node owns it.
    fn fetched(&self, is_foreign: bool, limits: &Limits) -> u64 {
        let passed = self.run.length;
        let bold = match self.share {
            _ if passed < PROVING_PAGES => 0,
            Some(_) if self.is_from_start() && is_foreign => u64::MAX,
            // It has gone far beyond any share.
            Some(share) if passed > 2 * share.max(LEAST_PAGES) => FETCHED_PER_PASSED * passed,
            Some(share) => (FETCHED_PER_PASSED * passed).min(share.saturating_sub(passed)),
            None => 0,
        };
        bold.min(limits.streamed_pages)
    }
}

impl PageUser {
    /// Fits the forecast for a fault outside sections, on a page that is new to the node, to its allocation.
    pub(super) fn widen(
        &mut self,
        worker: WorkerId,
        (address, run): (Address, Run),
        forecast: &mut Forecast,
        cx: &Context,
    ) {
        let (limits, page) = (&cx.job.limits, address.page());
        let place = Place::new(address, run, cx.job.places().into());
        for pages in forecast.fetch.iter_mut().chain(&mut forecast.grant) {
            *pages = place.within(pages.clone());
        }
        let cached = self.block(page.block());
        let (is_blank, is_absent) = (cached.blank().contains(page), cached.states[Absent].contains(page));
        let was_blank = (cached.kept_by(worker) & !cached.twins.pages() & cached.probed).contains(page);
        let is_own = cached.states[Owned].contains(page);
        let lone_probes = &mut self.accounts.of(worker).lone_probes;
        let is_first = is_absent && place.run.length == 0 && *lone_probes < LONE_PROBES;
        if ((is_blank || was_blank) && place.run.length > 0 || is_first) && place.probed(limits) > 0 {
            *lone_probes += u32::from(is_first);
            forecast.probe = Some(place.ahead(place.probed(limits)));
        } else if !is_own {
            let first = place.bounds.start.next();
            let count = place.fetched(!self.owned(first.block()).contains(first), limits);
            forecast.fetch.extend((count > 0).then(|| place.ahead(count)));
        }
        if is_blank {
            let Range { start, end } = place.run.pages(place.claimed());
            forecast.grant.iter_mut().for_each(|pages| *pages = pages.start.max(start)..pages.end.min(end));
        }
        forecast.is_blank = is_blank;
        forecast.is_long = place.run.length > limits.streamed_pages;
    }

    /// A stencil's first cell touches the page before its own, and then one plane after another on either side. So a fault in an
    /// allocation that nothing has led up to brings that page, and a second such fault brings the starts of the other planes.
    pub(super) fn guess_planes(&mut self, worker: WorkerId, address: Address, forecast: &mut Forecast) {
        let (account, byte) = (self.accounts.of(worker), address.0 as usize);
        let last = account.last_lone.replace(address).map_or(0, |last| last.0 as usize);
        let bounds = heap::block_around(byte).or(heap::VAST.contains(&byte).then_some(heap::VAST));
        let Some(bounds) = bounds.filter(|it| it.len() >= LEAST_PAGES as usize * PAGE_SIZE) else { return };
        let (distance, mut starts) = (last.abs_diff(byte), vec![byte]);
        if bounds.contains(&last) && PLANE_BYTES.contains(&distance) && account.guesses < GUESSES {
            account.guesses += 1;
            starts.extend(
                (1..=PLANES_AROUND).flat_map(|count| [last - count * distance, last + count * distance]),
            );
        }
        let page_of = |byte: usize| Address(byte.clamp(bounds.start, bounds.end) as u64).page();
        let around =
            |start: usize| page_of(start - PAGE_SIZE)..page_of(start + PROVING_PAGES as usize * PAGE_SIZE);
        forecast.fetch.extend(starts.into_iter().map(around).filter(|pages| !pages.is_empty()));
    }

    /// Asks for those of these pages that are blank, unless it has asked before.
    pub(super) fn probe(&mut self, pages: Range<Page>, cx: &mut Context) {
        for (block, pages) in Block::covering(pages) {
            let cached = self.block(block);
            let pages =
                pages & cached.states[Absent] & !(cached.probed | cached.resident | cached.claims.pages());
            if !pages.is_empty() {
                cached.states.change(pages, Absent, Fetching);
                (cached.probed, cached.listed) = (cached.probed | pages, true);
                cx.tell_page_home(block, ToPageHome::Probe(pages));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::heap::Class;
    use lockclock_memory::PageSet;

    const THREADS: u64 = 16;

    /// A fault after so many pages, from so far into an allocation of 64 MB.
    fn after(passed: u64, from: u64) -> Place {
        let first = Address(Class::fitting(64 << 20, 1).unwrap().start() as u64).page().0 + from;
        let had = |block: Block| -> PageSet { block.part_of(&(Page(first)..Page(first + passed))) };
        let page = Page(first + passed);
        Place::new(page.start(), Run::before(page, had, false, &Limits::USUAL), THREADS)
    }

    #[test]
    fn another_nodes_array_is_streamed_from_its_start_but_not_for_its_header() {
        assert_eq!(after(1, 0).fetched(true, &Limits::USUAL), 0);
        assert_eq!(after(4, 0).fetched(true, &Limits::USUAL), Limits::USUAL.streamed_pages);
        assert_eq!(after(4, 0).fetched(false, &Limits::USUAL), 16);
    }

    #[test]
    fn nothing_more_is_risked_beyond_a_threads_share() {
        for passed in 1..=1024 {
            let fetched = after(passed, 5 * 1024).fetched(true, &Limits::USUAL);
            assert!(fetched == 0 || passed + fetched <= 1024, "{fetched} after {passed}");
        }
    }

    #[test]
    fn nothing_is_asked_for_beyond_the_allocation() {
        let place = after(100, 16384 - 200);
        assert_eq!(place.ahead(place.probed(&Limits::USUAL)).end, place.bounds.end);
    }
}
