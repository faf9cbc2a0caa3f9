//! A block's home: serves its pages, and takes in publications, write-backs and exclusive pages.
//!
//! Why it is safe. A page is served only from confirmed bytes, and whoever is served is listed. A write is
//! acknowledged only when every node listed has had a notice, of it and of every write before it. The list
//! is not replicated: when a shard changes primary, every node takes all its pages as noticed, and says which it
//! still uses. A page is exclusive only once that is confirmed, and nothing reads or writes it until it has been
//! surrendered.

mod copyset;
mod exclusive;
mod notice_batches;

use super::delegations::Writers;
use crate::NodeId;
use crate::context::Context;

use crate::replication::chain::{Chains, Then};
use crate::store::HomeBlock;
use crate::wire::{Message, Op, Owner, PageWrite, Source, ToPageHome, ToPageUser};
use copyset::Copyset;
use exclusive::{Recalls, wants};
use lockclock_memory::{Block, Clock, Page, PageSet};
use notice_batches::NoticeBatches;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::sync::Arc;

/// What only the primary knows of a block.
#[derive(Default)]
struct DirectoryEntry {
    copyset: Copyset,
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
pub(crate) struct Pages {
    directory: FxHashMap<Block, DirectoryEntry>,
    pub notice_batches: NoticeBatches,
    writers: Writers,
}

impl Pages {
    pub fn enter(&mut self, cx: &Context) {
        self.directory.retain(|&block, directory_entry| {
            directory_entry.copyset.enter(cx);
            (directory_entry.recalls, directory_entry.coming) = Default::default();
            cx.is_primary(cx.view.shard_of_block(block))
        });
        self.notice_batches.enter(cx);
    }

    fn directory_entry(&mut self, block: Block) -> &mut DirectoryEntry {
        self.directory.entry(block).or_default()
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
            ToPageHome::Noticed { notice_batch } => {
                self.notice_batches.handle_noticed(cx.view.shard_of_block(block), notice_batch, from, cx)
            }
            ToPageHome::Using(pages) => self.directory_entry(block).copyset.handle_using(from, pages),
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
        let directory_entry = self.directory_entry(block);
        directory_entry.copyset.handle_forgotten(from, using);
        if directory_entry.copyset.is_empty()
            && directory_entry.recalls.is_empty()
            && directory_entry.coming.is_empty()
        {
            self.directory.remove(&block);
        }
    }

    fn last_coming(&mut self, block: Block, pages: PageSet) -> Option<&mut Coming> {
        self.directory.get_mut(&block)?.coming.iter_mut().rfind(|coming| !(coming.shared & pages).is_empty())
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
        let (directory_entry, home_block) =
            (self.directory.entry(block).or_default(), chains.store(shard).home_block(block));
        let (need, ahead) = wants(&message, home_block);
        if !(need & directory_entry.away(home_block)).is_empty() {
            directory_entry.recalls.parked.push((from, message));
            return directory_entry.recalls.recall(block, need, ahead, home_block, cx);
        }
        let low_watermark = cx.low_watermark;
        let write = |changes, source, delegates| {
            Op::Write(PageWrite { block, changes, source, delegates, low_watermark })
        };
        let answer = |answer| Then::Send(from, Message::PageUser(block, answer));
        let (op, then) = match message {
            ToPageHome::Fetch { have, .. } => {
                return cx.tell_page_user(
                    from,
                    block,
                    directory_entry.fetch(from, block, need | ahead, &have, home_block),
                );
            }
            ToPageHome::Publish(request_id, changes) => {
                let shared = self.begin_notice_batch(block, need, Some(from), cx);
                self.directory_entry(block).coming.push_back(Coming { shared, fetches: Vec::new() });
                self.notice_batches.advance(shard, cx);
                (write(changes, Source::Publication(from), Vec::new()), Then::Published(from, request_id))
            }
            ToPageHome::Silent(request_id, pages) => {
                let shared = pages & directory_entry.copyset.cached_by(|node| node != from);
                let offer = directory_entry.offer(from, block, (pages, shared), home_block, cx);
                return cx.tell_page_user(from, block, ToPageUser::Published { request_id, offer, shared });
            }
            ToPageHome::WriteBack(changes, wishes) => {
                let delegates = self.writers.decide(
                    &wishes,
                    home_block,
                    directory_entry.away(home_block),
                    chains.unconfirmed(shard),
                );
                let delegated =
                    delegates.iter().filter_map(|&(page, delegate)| Some((page, delegate?))).collect();
                (write(changes, Source::WriteBack, delegates), answer(ToPageUser::WrittenBack(delegated)))
            }
            ToPageHome::Written { page, lock, asks } => {
                let is_free = home_block.delegate(page).is_none_or(|delegate| delegate == lock);
                if self.writers.is_alone(page, lock) && asks && is_free {
                    cx.tell_page_user(from, block, ToPageUser::Delegable(lock));
                }
                return;
            }
            ToPageHome::Claim(request_id, worker, pages) => {
                let pages = directory_entry.reserve(from, block, pages, chains, cx);
                (
                    Op::Own(block, pages, Owner { worker, node: from }),
                    answer(ToPageUser::Claimed(request_id, pages)),
                )
            }
            ToPageHome::Surrender(request_id, worker, surrender) => {
                let (pages, changes) = directory_entry.recalls.handle_surrender(
                    &surrender,
                    Owner { worker, node: from },
                    home_block,
                );
                let op = write(Arc::new((&changes).into()), Source::Surrender(pages), Vec::new());
                (op, Then::Send(from, Message::Done(request_id)))
            }
            ToPageHome::Lost(worker, pages) => {
                return directory_entry.recalls.handle_lost(
                    block,
                    pages,
                    Owner { worker, node: from },
                    home_block,
                    cx,
                );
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
        let shared = self.begin_notice_batch(block, changed, writer, cx);
        let acknowledgement = match then {
            Some(Then::Published(node, request_id)) => {
                let directory_entry = self.directory_entry(block);
                let came = directory_entry.coming.pop_front().expect("it was logged in this epoch");
                let shared = shared | came.shared;
                let offer = directory_entry.offer(
                    node,
                    block,
                    (changed, shared),
                    chains.store(shard).home_block(block),
                    cx,
                );
                came.fetches.into_iter().for_each(|fetch| self.serve(block, fetch, chains, cx));
                Some((node, Message::PageUser(block, ToPageUser::Published { request_id, offer, shared })))
            }
            Some(Then::Send(node, message)) => Some((node, message)),
            _ => None,
        };
        self.notice_batches.then_send(shard, acknowledgement);
        if let Source::Surrender(pages) = write.source {
            self.directory_entry(block).recalls.handle_returned(pages);
            self.retry(block, chains, cx);
        }
        self.notice_batches.advance(shard, cx);
    }

    /// Sends notices to every cacher of these pages but their writer, and gives the pages that those had.
    fn begin_notice_batch(
        &mut self,
        block: Block,
        pages: PageSet,
        writer: Option<NodeId>,
        cx: &mut Context,
    ) -> PageSet {
        let number = self.notice_batches.last() + 1;
        let (unheard, shared) =
            self.directory_entry(block).copyset.send_notices(block, pages, writer, number, cx);
        self.notice_batches.begin(cx.view.shard_of_block(block), unheard);
        shared
    }

    /// It is confirmed that these pages are exclusive.
    pub fn handle_owned(&mut self, block: Block, pages: PageSet, chains: &mut Chains, cx: &mut Context) {
        let directory_entry = self.directory_entry(block);
        directory_entry.recalls.reserved &= !pages;
        directory_entry.copyset.unlist(pages);
        self.retry(block, chains, cx);
    }

    fn retry(&mut self, block: Block, chains: &mut Chains, cx: &mut Context) {
        for (from, message) in std::mem::take(&mut self.directory_entry(block).recalls.parked) {
            self.handle(from, block, message, chains, cx);
        }
    }
}

impl DirectoryEntry {
    /// The pages that are exclusive, or about to be.
    fn away(&self, home_block: &HomeBlock) -> PageSet {
        home_block.owned() | self.recalls.reserved
    }

    fn fetch(
        &mut self,
        from: NodeId,
        block: Block,
        asked: PageSet,
        have: &[(Page, Clock)],
        home_block: &HomeBlock,
    ) -> ToPageUser {
        let given = asked & !self.away(home_block);
        self.copyset.list(from, given);
        let (version, changes) = (home_block.version(), home_block.read(block, given, have));
        let delegates =
            block.pages(given).filter_map(|page| Some((page, home_block.delegate(page)?))).collect();
        ToPageUser::Fetched { asked, given, version, changes, delegates }
    }

    /// Counts a publication, of whose pages other nodes had some, and gives those that its writer may claim.
    fn offer(
        &mut self,
        writer: NodeId,
        block: Block,
        (pages, shared): (PageSet, PageSet),
        home_block: &HomeBlock,
        cx: &mut Context,
    ) -> PageSet {
        let unshared = self.copyset.count_publication(pages, shared);
        self.copyset.inquire(block, unshared & !home_block.saved(), writer, cx)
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
        let home_block = chains.store(shard).home_block(block);
        let pages = pages & self.copyset.claimable(from, cx) & !home_block.saved() & !self.away(home_block);
        self.recalls.reserved |= pages;
        pages
    }
}
