//! A block's home: serves its pages, and takes in publications, folds and exclusive pages.
//!
//! Why it is safe. A page is served only from confirmed bytes, and whoever is served is listed. A write is
//! acknowledged only when every node listed has had a notice, of it and of every write before it. The list
//! is not replicated: when a shard changes primary, every node takes all its pages as noticed, and says which it
//! still uses. A page is exclusive only once that is confirmed, and nothing reads or writes it until it has been
//! surrendered.

mod exclusive;
mod listing;
mod waves;

use super::Then;
use super::chain::Chains;
use super::loans::Writers;
use crate::NodeId;
use crate::context::Context;
use crate::message::{Message, Op, Owner, PageWrite, Source, ToPageHome, ToPageUser};
use crate::store::Sheaf;
use exclusive::{Recalls, wants};
use listing::Listing;
use lockclock_memory::{Block, Clock, Page, PageSet};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::sync::Arc;
use waves::Waves;

/// What only the primary knows of a block.
#[derive(Default)]
struct Desk {
    listing: Listing,
    recalls: Recalls,
    /// The publications that are logged and not yet confirmed, oldest first.
    coming: VecDeque<Coming>,
}

/// A publication whose notices left with it, so that they travel while it is being replicated.
struct Coming {
    /// The pages that other nodes had.
    shared: PageSet,
    /// Fetches of those pages. Were they served now, they would only need another notice.
    fetches: Vec<(NodeId, ToPageHome)>,
}

#[derive(Default)]
pub(super) struct Pages {
    desks: FxHashMap<Block, Desk>,
    pub waves: Waves,
    writers: Writers,
}

impl Pages {
    pub fn enter(&mut self, cx: &Context) {
        self.desks.retain(|&block, desk| {
            desk.listing.enter(cx);
            (desk.recalls, desk.coming) = Default::default();
            cx.is_primary(cx.view.shard_of_block(block))
        });
        self.waves.enter(cx);
    }

    fn desk(&mut self, block: Block) -> &mut Desk {
        self.desks.entry(block).or_default()
    }

    pub fn handle(
        &mut self,
        from: NodeId,
        block: Block,
        message: ToPageHome,
        chains: &mut Chains,
        cx: &mut Context,
    ) {
        match message {
            ToPageHome::Noticed { wave } => {
                self.waves.handle_noticed(cx.view.shard_of_block(block), wave, from, cx)
            }
            ToPageHome::Using(pages) => self.desk(block).listing.handle_using(from, pages),
            ToPageHome::Forgotten(using) => self.handle_forgotten(from, block, using),
            ToPageHome::Fetch { need, ahead, .. }
                if let Some(coming) = self.last_coming(block, need | ahead) =>
            {
                coming.fetches.push((from, message))
            }
            _ => self.serve(block, (from, message), chains, cx),
        }
    }

    fn handle_forgotten(&mut self, from: NodeId, block: Block, using: PageSet) {
        let desk = self.desk(block);
        desk.listing.handle_forgotten(from, using);
        if desk.listing.is_empty() && desk.recalls.is_empty() && desk.coming.is_empty() {
            self.desks.remove(&block);
        }
    }

    fn last_coming(&mut self, block: Block, pages: PageSet) -> Option<&mut Coming> {
        self.desks.get_mut(&block)?.coming.iter_mut().rfind(|coming| !(coming.shared & pages).is_empty())
    }

    /// Answers a request or logs it, unless it must wait for exclusive pages.
    fn serve(
        &mut self,
        block: Block,
        (from, message): (NodeId, ToPageHome),
        chains: &mut Chains,
        cx: &mut Context,
    ) {
        let shard = cx.view.shard_of_block(block);
        let (desk, sheaf) = (self.desks.entry(block).or_default(), chains.store(shard).sheaf(block));
        let (need, ahead) = wants(&message, sheaf);
        if !(need & desk.away(sheaf)).is_empty() {
            desk.recalls.parked.push((from, message));
            return desk.recalls.recall(block, need, ahead, sheaf, cx);
        }
        let horizon = cx.horizon;
        let write =
            |changes, source, lenders| Op::Write(PageWrite { block, changes, source, lenders, horizon });
        let answer = |answer| Then::Send(from, Message::PageUser(block, answer));
        let (op, then) = match message {
            ToPageHome::Fetch { have, .. } => {
                return cx.tell_page_user(from, block, desk.fetch(from, block, need | ahead, &have, sheaf));
            }
            ToPageHome::Publish(ticket, changes) => {
                let shared = self.begin_wave(block, need, Some(from), cx);
                self.desk(block).coming.push_back(Coming { shared, fetches: Vec::new() });
                self.waves.advance(shard, cx);
                (write(changes, Source::Publication(from), Vec::new()), Then::Published(from, ticket))
            }
            ToPageHome::Silent(ticket, pages) => {
                let shared = pages & desk.listing.cached_by(|node| node != from);
                let offer = desk.offer(from, block, (pages, shared), sheaf, cx);
                return cx.tell_page_user(from, block, ToPageUser::Published { ticket, offer, shared });
            }
            ToPageHome::Fold(changes, wishes) => {
                let lenders =
                    self.writers.decide(&wishes, sheaf, desk.away(sheaf), chains.unconfirmed(shard));
                let lent = lenders.iter().filter_map(|&(page, lender)| Some((page, lender?))).collect();
                (write(changes, Source::Fold, lenders), answer(ToPageUser::Folded(lent)))
            }
            ToPageHome::Written { page, lock, asks } => {
                let is_free = sheaf.lender(page).is_none_or(|lender| lender == lock);
                if self.writers.is_alone(page, lock) && asks && is_free {
                    cx.tell_page_user(from, block, ToPageUser::Lendable(lock));
                }
                return;
            }
            ToPageHome::Claim(ticket, worker, pages) => {
                let pages = desk.reserve(from, block, pages, chains, cx);
                (
                    Op::Own(block, pages, Owner { worker, node: from }),
                    answer(ToPageUser::Claimed(ticket, pages)),
                )
            }
            ToPageHome::Surrender(ticket, worker, surrender) => {
                let (pages, changes) =
                    desk.recalls.handle_surrender(&surrender, Owner { worker, node: from }, sheaf);
                let op = write(Arc::new((&changes).into()), Source::Surrender(pages), Vec::new());
                (op, Then::Send(from, Message::Done(ticket)))
            }
            ToPageHome::Lost(worker, pages) => {
                return desk.recalls.handle_lost(block, pages, Owner { worker, node: from }, sheaf, cx);
            }
            ToPageHome::Noticed { .. } | ToPageHome::Using(_) | ToPageHome::Forgotten(_) => return,
        };
        chains.append(shard, op, Some(then), cx);
    }

    /// A write has been confirmed, and has changed these pages.
    pub fn handle_written(
        &mut self,
        write: &PageWrite,
        changed: PageSet,
        then: Option<Then>,
        chains: &mut Chains,
        cx: &mut Context,
    ) {
        let (block, shard) = (write.block, cx.view.shard_of_block(write.block));
        let writer = if let Source::Publication(node) = write.source { Some(node) } else { None };
        let shared = self.begin_wave(block, changed, writer, cx);
        let acknowledgement = match then {
            Some(Then::Published(node, ticket)) => {
                let desk = self.desk(block);
                let came = desk.coming.pop_front().expect("it was logged in this epoch");
                let shared = shared | came.shared;
                let offer = desk.offer(node, block, (changed, shared), chains.store(shard).sheaf(block), cx);
                came.fetches.into_iter().for_each(|fetch| self.serve(block, fetch, chains, cx));
                Some((node, Message::PageUser(block, ToPageUser::Published { ticket, offer, shared })))
            }
            Some(Then::Send(node, message)) => Some((node, message)),
            _ => None,
        };
        self.waves.then_send(shard, acknowledgement);
        if let Source::Surrender(pages) = write.source {
            self.desk(block).recalls.handle_returned(pages);
            self.retry(block, chains, cx);
        }
        self.waves.advance(shard, cx);
    }

    /// Sends notices to every cacher of these pages but their writer, and gives the pages that those had.
    fn begin_wave(
        &mut self,
        block: Block,
        pages: PageSet,
        writer: Option<NodeId>,
        cx: &mut Context,
    ) -> PageSet {
        let number = self.waves.last() + 1;
        let (unheard, shared) = self.desk(block).listing.send_notices(block, pages, writer, number, cx);
        self.waves.begin(cx.view.shard_of_block(block), unheard);
        shared
    }

    /// It is confirmed that these pages are exclusive.
    pub fn handle_owned(&mut self, block: Block, pages: PageSet, chains: &mut Chains, cx: &mut Context) {
        let desk = self.desk(block);
        desk.recalls.reserved &= !pages;
        desk.listing.unlist(pages);
        self.retry(block, chains, cx);
    }

    fn retry(&mut self, block: Block, chains: &mut Chains, cx: &mut Context) {
        for (from, message) in std::mem::take(&mut self.desk(block).recalls.parked) {
            self.handle(from, block, message, chains, cx);
        }
    }
}

impl Desk {
    /// The pages that are exclusive, or about to be.
    fn away(&self, sheaf: &Sheaf) -> PageSet {
        sheaf.owned() | self.recalls.reserved
    }

    fn fetch(
        &mut self,
        from: NodeId,
        block: Block,
        asked: PageSet,
        have: &[(Page, Clock)],
        sheaf: &Sheaf,
    ) -> ToPageUser {
        let given = asked & !self.away(sheaf);
        self.listing.list(from, given);
        let (version, changes) = (sheaf.version(), sheaf.read(block, given, have));
        let lenders = block.pages(given).filter_map(|page| Some((page, sheaf.lender(page)?))).collect();
        ToPageUser::Fetched { asked, given, version, changes, lenders }
    }

    /// Counts a publication, of whose pages other nodes had some, and gives those that its writer may claim.
    fn offer(
        &mut self,
        writer: NodeId,
        block: Block,
        (pages, shared): (PageSet, PageSet),
        sheaf: &Sheaf,
        cx: &mut Context,
    ) -> PageSet {
        let unshared = self.listing.count_publication(pages, shared);
        self.listing.inquire(block, unshared & !sheaf.saved(), writer, cx)
    }

    /// Grants what it can of a claim.
    fn reserve(
        &mut self,
        from: NodeId,
        block: Block,
        pages: PageSet,
        chains: &Chains,
        cx: &Context,
    ) -> PageSet {
        let shard = cx.view.shard_of_block(block);
        if chains.unconfirmed(shard).any(|op| matches!(op, Op::Write(write) if write.block == block)) {
            return PageSet::NONE;
        }
        let sheaf = chains.store(shard).sheaf(block);
        let pages = pages & self.listing.claimable(from, cx) & !sheaf.saved() & !self.away(sheaf);
        self.recalls.reserved |= pages;
        pages
    }
}
