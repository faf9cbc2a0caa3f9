//! Gathering: `main`'s node fetches what the threads have written, while the slower of them still compute.
//!
//! After a region `main` often sums all threads' results, and those must cross its one link. So its node begins as soon as its own
//! workers wait at the barrier. It takes two kinds of page, a few blocks at a time.
//!
//! - [Interleaved](super::interleaved) pages, and again whenever another node has published its part. Only the new bytes cross.
//!   Those that `main` has once left unread are not taken again.
//! - Pages that `main` read from their owner before they were freed. The owner says when it has written them anew.
//!
//! Why it is safe. These are ordinary fetches, which any node may make at any time.

use super::PageUser;
use super::publish::{Occasion, Publisher};
use super::state::State::{Absent, Fetching, Owned};
use crate::context::Context;
use crate::types::job::Mode;
use crate::wire::ToPageUser;
use crate::{NodeId, WorkerId};
use lockclock_memory::{Block, PageMap, PageSet};
use std::collections::VecDeque;

pub(crate) const MAIN: WorkerId = WorkerId(0);

/// What a node remembers of one block, from one life of its pages to the next.
#[derive(Default)]
pub(super) struct Gathered {
    /// At an owner: the pages that `main`'s node had when they were freed.
    lent: PageSet,
    /// At `main`'s node: the pages that it has read in a long run, and those that were gathered since it last did.
    read: PageSet,
    unread: PageSet,
}

#[derive(Default)]
pub(super) struct Gathering {
    /// Whether `main` and its neighbours wait at a barrier.
    is_on: bool,
    /// The pages to fetch, and their blocks in order.
    wanted: PageMap,
    queue: VecDeque<Block>,
    /// Those that are on their way.
    asked: PageMap,
    /// The interleaved pages that are kept up to date until the barrier ends.
    followed: PageMap,
}

impl Gathered {
    pub fn note_read(&mut self, pages: PageSet) {
        (self.read, self.unread) = (self.read | pages, self.unread & !pages);
    }
}

impl Gathering {
    fn want(&mut self, block: Block, pages: PageSet, cx: &Context) {
        let is_new = self.wanted.of(block).is_empty();
        if !pages.is_empty() && (!is_new || self.queue.len() < cx.job.limits.gathered_blocks) {
            self.queue.extend(is_new.then_some(block));
            self.wanted.add([(block, pages)]);
        }
    }
}

/// The node that gathers, if this job has one.
fn gatherer(cx: &Context) -> Option<NodeId> {
    let gathers = cx.job.mode == Mode::Threads && cx.job.cache.is_none() && !cx.job.outlives_workers();
    gathers.then(|| cx.job.first_workers().next())?.map(|(_, node)| node).filter(|&it| cx.view.has(it))
}

impl PageUser {
    /// `main` and all other workers here now wait at a barrier.
    pub fn begin_gathering(&mut self, cx: &mut Context) {
        if gatherer(cx) != Some(cx.me) {
            return;
        }
        self.gathering.is_on = true;
        for (block, pages) in self.gathering.followed.clone().blocks() {
            self.gathering.want(block, pages, cx);
        }
        self.gather(cx);
    }

    pub fn end_gathering(&mut self) {
        self.gathering = Gathering::default();
    }

    /// A worker is about to publish a block.
    pub(super) fn prepare_gathering(&mut self, publisher: &Publisher, block: Block, cx: &mut Context) {
        let (Occasion::Barrier, Some(cached)) = (publisher.occasion, self.blocks.get_mut(&block)) else {
            return;
        };
        let written = cached.find_reader(publisher.worker).map_or(PageSet::NONE, |it| it.writable);
        let is_interleaved = !(cached.interleaving.pages & written & !cached.gathered.unread).is_empty();
        if is_interleaved && publisher.worker == MAIN {
            self.gathering.followed.add([(block, !cached.plain())]);
        }
        let pages = cached.gathered.lent & written & cached.states[Owned];
        if !pages.is_empty()
            && let Some(gatherer) = gatherer(cx)
        {
            cached.gathered.lent &= !pages;
            cx.tell_page_user(gatherer, block, ToPageUser::Rewritten(pages));
        }
    }

    /// These pages are being freed.
    pub(super) fn remember_loan(&mut self, block: Block, pages: PageSet, cx: &Context) {
        let cached = self.block(block);
        let lent = gatherer(cx).map_or(PageSet::NONE, |node| cached.ownership.sharers.lent_to(node));
        cached.gathered.lent |= pages & lent;
    }

    pub(super) fn handle_rewritten(&mut self, block: Block, pages: PageSet, cx: &Context) {
        let read = self.blocks.get(&block).map_or(PageSet::NONE, |cached| cached.gathered.read);
        self.gathering.want(block, pages & read, cx);
    }

    /// A message has come about a block.
    pub(super) fn advance_gathering(&mut self, block: Block, cx: &mut Context) {
        if !self.gathering.is_on {
            return;
        }
        let cached = self.blocks.entry(block).or_default();
        let arrived = self.gathering.asked.of(block) & !cached.states[Fetching];
        let whole = arrived & cached.whole() & !cached.blank();
        self.gathering.asked.remove([(block, arrived)]);
        if !whole.is_empty() {
            self.fill_image(block, whole, cx);
            self.recharge(block, cx);
        }
        self.gather(cx);
    }

    /// Another node has published these pages.
    pub(super) fn gather_again(&mut self, block: Block, pages: PageSet, cx: &Context) {
        self.gathering.want(block, pages & self.gathering.followed.of(block), cx);
    }

    fn gather(&mut self, cx: &mut Context) {
        while self.gathering.asked.blocks().count() < cx.job.limits.gathering_window
            && let Some(block) = self.gathering.queue.pop_front()
        {
            let (wanted, cached) = (self.gathering.wanted.of(block), self.blocks.entry(block).or_default());
            let pages = wanted & cached.states[Absent];
            cached.gathered.read &= !pages;
            cached.gathered.unread |= pages;
            self.gathering.wanted.remove([(block, wanted)]);
            self.request(block, PageSet::NONE, pages, self.gathering.followed.of(block).is_empty(), cx);
            self.gathering.asked.add([(block, pages & self.blocks[&block].states[Fetching])]);
        }
    }
}
