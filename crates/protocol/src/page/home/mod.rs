//! A block's home: serves its homed pages, takes in publications and write-backs, and knows who owns the others.
//!
//! Why it is safe. A page is served only from confirmed bytes, and whoever is served is listed. A write is
//! acknowledged only when every node listed has had a notice, of it and of every write before it. The list
//! is not replicated: when a shard changes primary, every node takes all its pages as noticed, and says which it
//! still uses. A page is owned only once that is confirmed, and its home then neither serves nor changes it until it
//! has been surrendered. A change of owner counts as a write.

mod copyset;
mod notice_batches;
mod owners;

use crate::NodeId;
use crate::context::Context;
use crate::replication::chain::{Chains, Then};
use crate::store::HomeBlock;
use crate::types::blocks_within;
use crate::wire::{
    Borrowing, Claim, Claimed, Fetched, Message, Op, PageWrite, RequestId, Source, ToPageHome, ToPageUser,
};
use copyset::Copyset;
use lockclock_memory::{Block, Clock, Page, PageMap, PageSet};
use notice_batches::NoticeBatches;
use owners::{Handovers, wants};
use rustc_hash::FxHashMap;
use std::ops::Range;
use std::sync::Arc;

/// What only the primary knows of a block.
#[derive(Default)]
struct DirectoryEntry {
    copyset: Copyset,
    handovers: Handovers,
}

#[derive(Default)]
pub(crate) struct Pages {
    directory: FxHashMap<Block, DirectoryEntry>,
    pub notice_batches: NoticeBatches,
}

fn acknowledgement(block: Block, id: RequestId, offer: PageSet) -> Message {
    Message::PageUser(block, ToPageUser::Acknowledged(id, offer))
}

/// Only a lock keeps bytes beyond the discard of their pages. All others have arrived before those thaw.
fn drop_dead_bytes(block: Block, message: &mut ToPageHome, cx: &Context) {
    planted::bug!(DeadBytesReachHome => return);
    let frozen = cx.dead_bytes.frozen(block);
    match message {
        ToPageHome::WriteBack(changes) => cx.dead_bytes.sift(changes),
        ToPageHome::Publish(_, changes) if !frozen.is_empty() => cx.dead_bytes.sift(changes),
        ToPageHome::Surrender(_, surrender) if !(surrender.changed & frozen).is_empty() => {
            Arc::make_mut(surrender).changed &= !frozen
        }
        _ => {}
    }
}

impl Pages {
    pub fn enter(&mut self, cx: &Context) {
        self.directory.retain(|&block, entry| {
            entry.copyset.enter(cx);
            entry.handovers = Handovers::default();
            cx.is_primary(cx.view.shard_of_block(block))
        });
        self.notice_batches.enter(cx);
    }

    /// Those of these pages of which it has a record, or is about to.
    pub fn known_within(
        &self,
        pages: &[Range<Page>],
        chains: &Chains,
        cx: &Context,
    ) -> Vec<(Block, PageSet)> {
        let mut known = PageMap::default();
        known.add(blocks_within(&self.directory, pages));
        for shard in cx.own_shards() {
            known.add(blocks_within(chains.store(shard).blocks(), pages));
            for op in chains.unconfirmed(shard) {
                if let Op::Write(PageWrite { block, .. }) = *op {
                    known.add(pages.iter().map(|range| (block, block.part_of(range))));
                }
            }
        }
        known.blocks().collect()
    }

    fn entry(&mut self, block: Block) -> &mut DirectoryEntry {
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
        let shard = cx.view.shard_of_block(block);
        match message {
            ToPageHome::Noticed { notice_batch } => {
                self.notice_batches.handle_noticed(shard, notice_batch, from, cx)
            }
            ToPageHome::Using(pages) => self.entry(block).copyset.handle_using(from, pages),
            ToPageHome::Forgotten => self.handle_forgotten(from, block),
            ToPageHome::Claim(id, claim) => self.handle_claim(from, block, id, claim, chains, cx),
            ToPageHome::Moved(id, pages) => {
                self.entry(block).handovers.reserve(pages);
                chains.append(shard, Op::Own(block, pages, from), Some(Then::Owned(id, None)), cx);
            }
            ToPageHome::Fetch { need, ahead, have, borrowing: Some(borrowing) } => {
                let stored = chains.store(shard).home_block(block);
                let lend = |pages| ToPageUser::Lend(from, Borrowing { pages, ..borrowing });
                let rest = !self.entry(block).forward(block, from, borrowing.pages, lend, stored, cx);
                let borrowing = Some(Borrowing { pages: borrowing.pages & rest, ..borrowing });
                let fetch = ToPageHome::Fetch { need: need & rest, ahead: ahead & rest, have, borrowing };
                self.serve(block, (from, fetch), chains, cx);
            }
            ToPageHome::Pin(id, mut pin) => {
                for (owner, owned) in chains.store(shard).home_block(block).owners() {
                    if !cx.view.has(owner) {
                        pin.unchanged &= !owned;
                    }
                }
                self.serve(block, (from, ToPageHome::Pin(id, pin)), chains, cx);
            }
            _ => self.serve(block, (from, message), chains, cx),
        }
    }

    fn handle_forgotten(&mut self, from: NodeId, block: Block) {
        let entry = self.entry(block);
        entry.copyset.handle_forgotten(from);
        if entry.copyset.is_empty() && entry.handovers.is_empty() {
            self.directory.remove(&block);
        }
    }

    /// Passes on the part of a claim that is for owned pages, and grants what it can of the rest.
    fn handle_claim(
        &mut self,
        claimant: NodeId,
        block: Block,
        id: RequestId,
        claim: Claim,
        chains: &mut Chains,
        cx: &mut Context,
    ) {
        let shard = cx.view.shard_of_block(block);
        let (entry, stored) = (self.entry(block), chains.store(shard).home_block(block));
        if !(claim.pages() & entry.handovers.in_transit()).is_empty() {
            return entry.handovers.parked.push((claimant, ToPageHome::Claim(id, claim)));
        }
        let admit =
            |pages| ToPageUser::Admit(claimant, Claim { homed: PageSet::NONE, shared: pages, ..claim });
        let forwarded = entry.forward(block, claimant, claim.pages(), admit, stored, cx);
        let changing = chains.unconfirmed(shard).fold(PageSet::NONE, |all, op| match op {
            Op::Write(write) if write.block == block => all | write.pages(),
            _ => all,
        });
        let up_to_date = entry.copyset.cached_by(|node| node == claimant) & !changing;
        let granted = claim.homed & up_to_date & entry.invited(stored);
        entry.handovers.reserve(granted);
        let private = granted & stored.unwritten() & !entry.copyset.used_by_others(claimant);
        let claimed =
            Claimed { granted, private, refused: claim.pages() & !granted & !forwarded, time: stored.time() };
        let then = Some(Then::Owned(id, Some(claimed)));
        if granted.is_empty() {
            self.handle_owned((block, granted, claimant), then, chains, cx);
        } else {
            chains.append(shard, Op::Own(block, granted, claimant), then, cx);
        }
    }

    /// Answers a request or logs it, unless it must wait for owned pages.
    fn serve(
        &mut self,
        block: Block,
        (from, mut message): (NodeId, ToPageHome),
        chains: &mut Chains,
        cx: &mut Context,
    ) {
        let shard = cx.view.shard_of_block(block);
        let (entry, stored) =
            (self.directory.entry(block).or_default(), chains.store(shard).home_block(block));
        drop_dead_bytes(block, &mut message, cx);
        // Every living owner gives up pages that are being discarded, unasked and without their bytes.
        if let ToPageHome::Clear(_, pages) = message
            && !(pages & entry.with_living_owners(stored, cx)).is_empty()
        {
            return entry.handovers.parked.push((from, message));
        }
        let (need, ahead) = wants(&message, stored);
        if !(need & entry.away(stored)).is_empty() {
            entry.handovers.parked.push((from, message));
            return entry.handovers.recall(block, need, ahead, stored, cx);
        }
        let low_watermark = cx.low_watermark;
        let write = |changes, source| Op::Write(PageWrite { block, changes, source, low_watermark });
        let (op, then) = match message {
            ToPageHome::Fetch { have, .. } => {
                return entry.fetch(from, block, need | ahead, &have, stored, cx);
            }
            ToPageHome::Publish(id, changes) => {
                (write(changes, Source::Publication(from)), Then::Published(from, id))
            }
            ToPageHome::WriteBack(changes) => (write(changes, Source::WriteBack), Then::WrittenBack(from)),
            ToPageHome::Pin(id, _) => {
                let op = write(Arc::default(), Source::Pin(need));
                (op, Then::Acknowledge(from, id))
            }
            ToPageHome::Clear(id, pages) => {
                (write(Arc::default(), Source::Discard(pages)), Then::Acknowledge(from, id))
            }
            ToPageHome::Surrender(id, surrender) => {
                let (pages, changes) = entry.handovers.handle_surrender(block, &surrender, from, stored);
                entry.copyset.list_borrowers(&surrender.sharers, pages, cx);
                let op = write(Arc::new((&changes).into()), Source::Surrender(pages));
                (op, Then::Acknowledge(from, id))
            }
            _ => unreachable!("nothing else waits for a page"),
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
        let returned = if let Source::Surrender(pages) = write.source { pages } else { PageSet::NONE };
        self.begin_notice_batch(block, changed | returned, writer, cx);
        if let Source::Discard(pages) = write.source {
            self.entry(block).copyset.forget(pages);
        }
        let answer = match then {
            Some(Then::Published(node, id)) => {
                let entry = self.entry(block);
                entry.copyset.count_publication(changed, write.changes.is_whole());
                let offer = changed & entry.invited(chains.store(shard).home_block(block));
                Some((node, acknowledgement(block, id, offer)))
            }
            Some(Then::Acknowledge(node, id)) => {
                let pinned = if let Source::Pin(pages) = write.source { pages } else { PageSet::NONE };
                Some((node, acknowledgement(block, id, pinned)))
            }
            Some(Then::WrittenBack(node)) => Some((node, Message::PageUser(block, ToPageUser::WrittenBack))),
            _ => None,
        };
        self.notice_batches.then_send(shard, answer);
        if !returned.is_empty() {
            self.entry(block).handovers.handle_returned(returned);
            self.retry(block, chains, cx);
        }
        self.notice_batches.advance(shard, cx);
    }

    /// Sends notices to every cacher of these pages but their writer.
    fn begin_notice_batch(&mut self, block: Block, pages: PageSet, writer: Option<NodeId>, cx: &mut Context) {
        let number = self.notice_batches.last() + 1;
        let unheard = self.entry(block).copyset.send_notices((block, pages), writer, number, cx);
        self.notice_batches.begin(cx.view.shard_of_block(block), unheard);
    }

    /// It is confirmed that a node owns these pages. It hears so before any reader is sent to it.
    pub fn handle_owned(
        &mut self,
        (block, pages, owner): (Block, PageSet, NodeId),
        then: Option<Then>,
        chains: &mut Chains,
        cx: &mut Context,
    ) {
        let shard = cx.view.shard_of_block(block);
        self.begin_notice_batch(block, pages, Some(owner), cx);
        if let Some(Then::Owned(id, claimed)) = then {
            claimed.inspect(|&claimed| cx.tell_page_user(owner, block, ToPageUser::Claimed(claimed)));
            self.notice_batches.then_send(shard, Some((owner, acknowledgement(block, id, PageSet::NONE))));
        }
        if !pages.is_empty() {
            let entry = self.entry(block);
            entry.handovers.handle_owned(pages);
            entry.copyset.unlist(pages);
            self.retry(block, chains, cx);
        }
        self.notice_batches.advance(shard, cx);
    }

    fn retry(&mut self, block: Block, chains: &mut Chains, cx: &mut Context) {
        for (from, message) in std::mem::take(&mut self.entry(block).handovers.parked) {
            self.handle(from, block, message, chains, cx);
        }
    }
}

impl DirectoryEntry {
    fn fetch(
        &mut self,
        from: NodeId,
        block: Block,
        asked: PageSet,
        have: &[(Page, Clock)],
        stored: &HomeBlock,
        cx: &mut Context,
    ) {
        if asked.is_empty() {
            return;
        }
        let given = asked & !self.away(stored);
        self.copyset.list(from, given);
        let invited = given & self.invited(stored);
        let (version, changes) = (stored.version(), stored.read(block, given, have));
        cx.tell_page_user(
            from,
            block,
            ToPageUser::Fetched(Fetched { asked, given, invited, version, changes }),
        );
    }
}
