//! A worker's publications, and its exclusive pages.
//!
//! Why it is safe. A publication returns only when the worker's unlocked writes, and the bytes of every lock
//! that it has used, are confirmed at their pages' homes and every node that caches those pages has had a
//! notice. Whoever synchronises with the worker afterwards discards its stale pages first. So nothing has
//! to be carried from one worker to the next, however long the chain of them.

use super::Agent;
use super::client::Task;
use super::pending_requests::PendingRequest;
use crate::context::{Context, Output};
use crate::types::call::Refusal;
use crate::wire::request::{Part, Reply, Surrender};
use crate::wire::{Message, Owner, RequestId, ToPageHome, ToPageUser};
use crate::{LockId, NodeId, ShardId, WorkerId};
use lockclock_memory::{Block, Changes, Clock, EncodedDiff, Page, PageSet};
use std::collections::BTreeMap;
use std::sync::Arc;

impl Agent {
    pub fn handle_page(&mut self, from: NodeId, block: Block, message: ToPageUser, cx: &mut Context) {
        match message {
            ToPageUser::Fetched { asked, given, version, changes, delegates } => {
                self.cache.handle_fetched(block, (asked, given), version, &changes, &delegates, cx);
                self.retry_faults(block, cx);
                for worker in self.cache.hungry_workers(block, cx) {
                    if self.client(worker).is_at_barrier() {
                        self.cache.feed(worker, block, cx);
                    }
                }
            }
            ToPageUser::Lost { asked, page, owner } => {
                self.cache.handle_unfetched(block, asked);
                self.handle_lost(page, owner, cx);
            }
            ToPageUser::WriteNotice { notice_batch, pages } => {
                self.cache.handle_notice(block, pages, cx);
                cx.send(from, Message::PageHome(block, ToPageHome::Noticed { notice_batch }));
            }
            ToPageUser::Published { request_id, .. }
                if let Some(circle) = self.circles.awaiting(request_id) =>
            {
                self.handle_homed(circle, request_id, cx)
            }
            ToPageUser::Published { request_id, offer, shared } => {
                self.handle_published(request_id, block, offer, shared, cx)
            }
            ToPageUser::Inquiry => cx.tell_page_home(block, ToPageHome::Using(self.cache.in_use(block))),
            ToPageUser::Claimed(request_id, pages) => {
                let worker = self.pending_requests.finish(request_id).worker;
                self.client(worker).claimed.push((block, pages));
                self.pending_request_done(worker, cx);
            }
            ToPageUser::Recall(worker, pages) => self.recall(worker, block, pages, cx),
            ToPageUser::WrittenBack(_) | ToPageUser::Delegable(_) => {
                unreachable!("writes back are the home's")
            }
        }
    }

    fn handle_published(
        &mut self,
        request_id: RequestId,
        block: Block,
        offer: PageSet,
        shared: PageSet,
        cx: &mut Context,
    ) {
        let PendingRequest { worker, message } = self.pending_requests.finish(request_id);
        let client = self.client(worker);
        let pages = match message {
            Message::PageHome(_, ToPageHome::Publish(_, changes)) => {
                client.publishing -= changes.page_count();
                changes.pages().collect()
            }
            Message::PageHome(_, ToPageHome::Silent(_, pages)) => pages,
            _ => unreachable!("only a publication is answered so"),
        };
        client.parts -= 1;
        if cx.outlives_workers() {
            client.streaks.note(block, pages);
        }
        *client.offers.entry(block).or_default() |= offer;
        self.cache.end_publishing(block);
        self.cache.withdraw_offer(worker, block, pages & !offer);
        self.cache.note_sharing(worker, block, pages, shared);
        self.pending_request_done(worker, cx);
    }

    /// Ends the faults on a lost page, and has the block's other faults ask again.
    fn handle_lost(&mut self, page: Page, owner: Owner, cx: &mut Context) {
        for worker in self.cache.take_waiters(page.block()) {
            match &self.client(worker).task {
                Task::Fault(fault) if fault.page == page && fault.optional => {
                    self.reply(worker, Err(Refusal::Lost(page)).into(), cx)
                }
                Task::Fault(fault) if fault.page == page => cx.stop_for_loss(page, owner),
                _ => self.advance(worker, cx),
            }
        }
    }

    /// Sends one part of a publication, and gives what the worker then waits for.
    pub(super) fn publish(
        &mut self,
        worker: WorkerId,
        changes: Changes,
        part: Part,
        cx: &mut Context,
    ) -> Task {
        self.send_writes(worker, changes, cx);
        let Part::Last { except } = part else { return Task::Room };
        self.write_back_used(worker, except, cx);
        Task::PendingRequests
    }

    pub(super) fn send_writes(&mut self, worker: WorkerId, changes: Changes, cx: &mut Context) {
        let mut blocks = BTreeMap::<Block, Changes>::new();
        for (page, diff) in changes {
            blocks.entry(page.block()).or_default().absorb(page, diff);
        }
        for (block, changes) in blocks {
            self.send_encoded_diff(worker, block, EncodedDiff::from(&changes), cx);
        }
    }

    pub(super) fn send_encoded_diff(
        &mut self,
        worker: WorkerId,
        block: Block,
        encoded_diff: EncodedDiff,
        cx: &mut Context,
    ) {
        cx.counters.published_bytes += encoded_diff.len() as u64;
        self.cache.begin_publishing(block);
        self.cache.merge_encoded_diff(&encoded_diff, Some(worker), cx);
        let client = self.client(worker);
        client.publishing += encoded_diff.page_count();
        client.parts += 1;
        let publish =
            |request_id| Message::PageHome(block, ToPageHome::Publish(request_id, Arc::new(encoded_diff)));
        self.send_pending_request(worker, publish, cx);
    }

    /// Pages that were stored to and have not changed count as published all the same, so that they can be claimed.
    pub(super) fn send_silent(&mut self, worker: WorkerId, block: Block, pages: PageSet, cx: &mut Context) {
        cx.counters.silent_pages += pages.len() as u64;
        self.cache.begin_publishing(block);
        self.client(worker).parts += 1;
        self.send_pending_request(
            worker,
            |request_id| Message::PageHome(block, ToPageHome::Silent(request_id, pages)),
            cx,
        );
    }

    /// A worker has come to a barrier. It can take in the halos that are at hand while it waits.
    pub(super) fn show_halos(&mut self, worker: WorkerId, cx: &mut Context) {
        if self.client(worker).exit.is_none() {
            for block in self.cache.lacking_blocks(worker, cx) {
                self.cache.feed(worker, block, cx);
            }
        }
    }

    /// Writes back the locks that a worker has used, but for a publishing mutex that carries its own bytes.
    fn write_back_used(&mut self, worker: WorkerId, except: Option<LockId>, cx: &mut Context) {
        let client = self.client(worker);
        let mut locks = std::mem::take(&mut client.used);
        client.used.extend(except.and_then(|lock| locks.take(&lock)));
        client
            .used_publishing
            .retain(|&lock| Some(lock) == except || client.held.iter().any(|held| held.lock == lock));
        self.write_back(worker, locks.into_iter().collect(), cx);
    }

    pub(super) fn write_back(&mut self, worker: WorkerId, locks: Vec<LockId>, cx: &mut Context) {
        // All that this worker was shown of a lock is saved, so it is no later than this.
        let saved: Vec<_> = locks.into_iter().map(|lock| (lock, self.token(lock).saved())).collect();
        self.write_back_through(worker, saved, cx);
    }

    /// Writes back each lock, unless that has been done through the clock beside it, which is saved.
    pub(super) fn write_back_through(
        &mut self,
        worker: WorkerId,
        locks: impl IntoIterator<Item = (LockId, Clock)>,
        cx: &mut Context,
    ) {
        let mut by_shard = BTreeMap::<ShardId, Vec<LockId>>::new();
        for (lock, saved) in locks {
            if saved > self.token(lock).written_back {
                self.client(worker).writing_back.push((lock, saved));
                by_shard.entry(cx.view.shard_of_lock(lock)).or_default().push(lock);
            }
        }
        for locks in by_shard.into_values() {
            self.send_pending_request(worker, |request_id| Message::WriteBack(request_id, locks), cx);
        }
    }

    pub(super) fn claim(&mut self, worker: WorkerId, cx: &mut Context) {
        for (block, offer) in std::mem::take(&mut self.client(worker).offers) {
            // Where a death ends the job anyway, a claim risks nothing.
            let steady =
                if cx.outlives_workers() { self.client(worker).streaks.steady(block) } else { offer };
            let pages = self.cache.claim(worker, block, offer, steady, cx);
            if !pages.is_empty() {
                self.send_pending_request(
                    worker,
                    |request_id| Message::PageHome(block, ToPageHome::Claim(request_id, worker, pages)),
                    cx,
                );
            }
        }
    }

    /// The pages that become exclusive to a worker with the answer that it is about to get.
    pub(super) fn take_claimed(&mut self, worker: WorkerId, cx: &mut Context) -> Vec<(Block, PageSet)> {
        let claimed = std::mem::take(&mut self.client(worker).claimed);
        for &(block, pages) in &claimed {
            self.cache.own(worker, block, pages, cx);
            self.client(worker).exclusive_pages += pages.0.count_ones() as usize;
            cx.counters.pages_claimed += u64::from(pages.0.count_ones());
        }
        claimed
    }

    fn recall(&mut self, worker: WorkerId, block: Block, pages: PageSet, cx: &mut Context) {
        let owned = pages & self.cache.exclusive(worker, block);
        let client = self.client(worker);
        if !owned.is_empty() && client.exit.is_some() {
            cx.tell_page_home(block, ToPageHome::Lost(worker, owned));
        } else if !owned.is_empty() {
            *client.recalled.entry(block).or_default() |= owned;
            cx.emit(Output::Reply { worker, reply: Reply::Recall { block, pages: owned } });
        }
        // The worker has not been told that the rest are its own, or has given them up already.
        let rest = pages & !owned;
        if !rest.is_empty() {
            client
                .claimed
                .iter_mut()
                .filter(|(claimed, _)| *claimed == block)
                .for_each(|(_, pages)| *pages &= !rest);
            self.surrender(worker, Surrender { block, pages: rest, contents: Vec::new() }, cx);
        }
    }

    pub(super) fn surrender(&mut self, worker: WorkerId, surrender: Surrender, cx: &mut Context) {
        let block = surrender.block;
        let owned = self.cache.disown(worker, block, surrender.pages).0.count_ones();
        cx.counters.pages_surrendered += u64::from(owned);
        let client = self.client(worker);
        client.exclusive_pages -= owned as usize;
        if let Some(recalled) = client.recalled.remove(&block).map(|recalled| recalled & !surrender.pages) {
            client.recalled.extend((!recalled.is_empty()).then_some((block, recalled)));
        }
        let surrender = Arc::new(surrender);
        self.send_pending_request(
            worker,
            |request_id| Message::PageHome(block, ToPageHome::Surrender(request_id, worker, surrender)),
            cx,
        );
    }
}
