//! A worker's faults: bringing the page to the node, and granting it with those that will probably follow.

use super::PageUser;
use super::block::CachedBlock;
use super::read_ahead::Stream;
use super::state::State::Owned;
use crate::WorkerId;
use crate::context::Context;
use crate::types::call::Access;
use crate::wire::request::Done;
use lockclock_memory::{Address, Block, Page, PageDiff, PageMap, PageSet, Stamp};
use std::ops::Range;

/// What a worker needs a page for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Need {
    /// To load or store in the image, outside any section.
    Unlocked(Access),
    /// To load or store in a section, for which it only reads the image.
    InSection(Access),
}

/// A worker's wish for a page.
pub(crate) struct Fault {
    pub page: Page,
    pub need: Need,
}

impl Fault {
    /// What the worker will do in the image.
    fn access(&self) -> Access {
        if self.need == Need::Unlocked(Access::Write) { Access::Write } else { Access::Read }
    }

    /// A page that a section writes has to go home in any case.
    fn may_borrow(&self) -> bool {
        self.need != Need::InSection(Access::Write)
    }

    /// The pages of a block that could be granted for it now.
    fn can_have(&self, cached: &CachedBlock) -> PageSet {
        cached.plain() | cached.whole()
    }
}

impl PageUser {
    /// The answer to a fault, unless it must wait. If memory is short it may only make the worker free some,
    /// and ask again.
    pub fn fault(&mut self, worker: WorkerId, fault: &Fault, cx: &mut Context) -> Option<Done> {
        if !self.has_room_for(worker, cx) {
            // Spilled pages are freed only once the worker has let go of them.
            let done = self.take_back(worker, false, cx);
            return (!done.stale.is_empty() || !done.closed.is_empty()).then_some(done);
        }
        let mut done = self.take_back(worker, false, cx);
        let stream = self.stream(worker, fault, cx);
        let window =
            if cx.job.cache.is_none() { self.bring_next_rows(worker, fault, stream, cx) } else { None };
        let stream = window.map_or(stream, |pages| stream.with_window(pages));
        self.bring(fault, stream, cx);
        if let Some(pages) = stream.to_expect().filter(|_| cx.job.cache.is_none()) {
            cx.image.expect(pages);
        }
        let cached = self.block(fault.page.block());
        if fault.can_have(cached).contains(fault.page) {
            let is_lone = stream.is_new() && window.is_none() && matches!(fault.need, Need::InSection(_));
            if is_lone && self.glimpse(worker, fault.page, &mut done, cx) {
                return Some(done);
            }
            for (block, pages) in Block::covering(stream.to_grant()) {
                self.grant_stream(worker, fault, stream, (block, pages), &mut done, cx);
            }
            return Some(done);
        }
        if done.stale.is_empty() && done.closed.is_empty() {
            cached.waiters.extend((!cached.waiters.contains(&worker)).then_some(worker));
            return None;
        }
        Some(done)
    }

    /// What a node writes does not lead up to a page that has expired. So a slab that ends in a halo is not taken to
    /// go on through its neighbour's.
    fn stream(&mut self, worker: WorkerId, fault: &Fault, cx: &Context) -> Stream {
        let has_expired = self.has_expired(fault.page);
        let passed = |block| {
            let Some(cached) = self.blocks.get(&block) else { return PageSet::NONE };
            let Some(reader) = cached.find_reader(worker) else { return PageSet::NONE };
            let had = if fault.access() == Access::Write { reader.writable } else { reader.granted };
            let own = (cached.states[Owned] | cached.writers()) & !cached.subscription.expired;
            if has_expired { had & !own } else { had }
        };
        Stream::at(
            fault.page,
            passed,
            has_expired || matches!(fault.need, Need::InSection(_)),
            &cx.job.limits,
        )
    }

    fn has_expired(&self, page: Page) -> bool {
        self.blocks.get(&page.block()).is_some_and(|cached| cached.subscription.expired.contains(page))
    }

    /// Asks for what the stream lacks.
    fn bring(&mut self, fault: &Fault, stream: Stream, cx: &mut Context) {
        let (home_block, page) = (fault.page.block(), PageSet::of(fault.page));
        let has_expired = self.has_expired(fault.page);
        let is_subscribed = self.block(home_block).subscription.pages().contains(fault.page);
        for (block, mut window) in stream.to_fetch() {
            let cached = self.block(block);
            if block == home_block && has_expired && matches!(fault.need, Need::Unlocked(_)) {
                window |= cached.subscription.expired_around(fault.page);
            }
            let ahead = match (is_subscribed, has_expired) {
                (true, _) => window & cached.subscription.pages(),
                (false, true) => window,
                (false, false) => window & !cached.subscription.expired,
            };
            let need = if block == home_block { page & !fault.can_have(cached) } else { PageSet::NONE };
            self.request(block, need, ahead, fault.may_borrow(), cx);
            self.read_gaps(block, ahead, PageSet::NONE, cx);
        }
    }

    /// If the fault is in a box of an array, asks for the rows that will follow, and gives the pages left in its own.
    fn bring_next_rows(
        &mut self,
        worker: WorkerId,
        fault: &Fault,
        stream: Stream,
        cx: &mut Context,
    ) -> Option<u64> {
        let rows = self.accounts.of(worker).strides.note(fault.page, stream.is_new())?;
        for (block, pages) in rows.ahead.into_iter().flat_map(Block::covering) {
            self.request(block, PageSet::NONE, pages, fault.may_borrow(), cx);
            self.read_gaps(block, pages, PageSet::NONE, cx);
        }
        Some(rows.rest)
    }

    fn grant_stream(
        &mut self,
        worker: WorkerId,
        fault: &Fault,
        stream: Stream,
        (block, window): (Block, PageSet),
        done: &mut Done,
        cx: &mut Context,
    ) {
        let Some(cached) = self.blocks.get_mut(&block) else { return };
        let (subscription, owned) = (&cached.subscription, cached.states[Owned]);
        let is_unlocked = matches!(fault.need, Need::Unlocked(_));
        let hidden = if is_unlocked {
            subscription.expired & !subscription.pages() & !owned
        } else {
            subscription.unproven()
        };
        let asked = if block == fault.page.block() { PageSet::of(fault.page) } else { PageSet::NONE };
        // Pages that are in the image cost nothing to grant, unless they would have to be compared.
        let free = match fault.access() {
            Access::Write => owned & !cached.needs_twins(),
            Access::Read => cached.ready() & (cached.plain() | cached.imaged),
        };
        let pages = fault.can_have(cached) & (((window | free) & !hidden) | stream.to_trust(block) | asked);
        if is_unlocked {
            cached.subscription.note_use(pages & !owned, &cx.job.limits);
        }
        self.grant(worker, (block, pages, fault.access()), done, cx);
    }

    /// A worker's section has changed these pages, and its next will probably change them too.
    pub fn note_section(&mut self, worker: WorkerId, pages: impl Iterator<Item = Page>) {
        let latest = &mut self.accounts.of(worker).latest_section;
        *latest = pages.take(latest.inline_size()).collect();
    }

    /// Starts to fetch a page that a section will probably write. Some of the runtime's locks are on no real page.
    pub fn prefetch(&mut self, page: Page, cx: &mut Context) {
        if page < Page::END {
            self.request(page.block(), PageSet::NONE, PageSet::of(page), false, cx);
        }
    }

    /// Starts to bring pages that are about to be read, outside any section.
    pub fn read_ahead(&mut self, pages: &PageMap, cx: &mut Context) {
        pages.blocks().for_each(|(block, pages)| self.request(block, PageSet::NONE, pages, true, cx));
    }

    /// The pages' part of the answer to an acquire: what the worker must give up, and what it is `predicted` to write.
    pub fn begin_section(&mut self, worker: WorkerId, predicted: &[Page], cx: &mut Context) -> Done {
        let mut done = self.take_back(worker, true, cx);
        for &page in predicted {
            self.prefetch(page, cx);
            let pages = PageSet::of(page) & self.block(page.block()).ready();
            if !pages.is_empty() && !self.glimpse(worker, page, &mut done, cx) {
                self.grant(worker, (page.block(), pages, Access::Read), &mut done, cx);
            }
        }
        done
    }

    /// Counts bytes as written, later than `after`, and takes them off `range`. It stops at a page that it must wait for.
    ///
    /// A page that no other node has ever had needs nothing: nobody can have an older write to it on its way.
    pub fn rewrite(&mut self, worker: WorkerId, range: &mut Range<Address>, after: Stamp, cx: &mut Context) {
        cx.time = cx.time.max(after);
        let stamp = cx.next_stamp();
        while !range.is_empty() {
            let (page, block) = (range.start.page(), range.start.page().block());
            let end = range.end.min(page.next().start());
            let cached = self.block(block);
            if cached.whole().contains(page) {
                self.rewrite_within_page(range.start..end, stamp, cx);
            } else if !cached.ownership.private.contains(page) {
                let rest = (Address(range.end.0 - 1).page().0 - page.0).min(u64::from(u32::MAX) - 1) as u32;
                let pages = PageSet::run(page, rest + 1) & !cached.ownership.private;
                cached.waiters.extend((!cached.waiters.contains(&worker)).then_some(worker));
                self.make_homed(block, pages, cx);
                return self.request(block, PageSet::of(page), pages, false, cx);
            }
            range.start = end;
        }
    }

    fn rewrite_within_page(&mut self, range: Range<Address>, stamp: Stamp, cx: &mut Context) {
        let (page, offset) = (range.start.page(), range.start.offset());
        self.fill_image(page.block(), PageSet::of(page), cx);
        let bytes = &cx.image.page(page)[offset..][..(range.end.0 - range.start.0) as usize];
        let diff = PageDiff::written(offset, bytes, stamp);
        self.block(page.block()).change_twin(page, |frame| _ = frame.merge(&diff), cx);
        self.unpublished.add(page, diff);
        self.recharge(page.block(), cx);
    }
}
