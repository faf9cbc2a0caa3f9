//! A worker's publications, and its exclusive pages.
//!
//! Why it is safe. A publication returns only when the worker's unlocked writes, and the bytes of every lock
//! that it has used, are confirmed at their pages' homes and every node that caches those pages has had a
//! notice. Whoever synchronises with the worker afterwards discards its stale pages first. So nothing has
//! to be carried from one worker to the next, however long the chain of them.

use super::Agent;
use super::client::Task;
use super::errands::Errand;
use crate::call::Refusal;
use crate::context::{Context, Output};
use crate::message::{Message, Owner, Ticket, ToPageHome, ToPageUser};
use crate::request::{Part, Reply, Surrender};
use crate::{LockId, NodeId, ShardId, WorkerId};
use lockclock_memory::{Block, Changes, Clock, Page, PageSet, Parcel};
use std::collections::BTreeMap;
use std::sync::Arc;

impl Agent {
    pub fn handle_page(&mut self, from: NodeId, block: Block, message: ToPageUser, cx: &mut Context) {
        match message {
            ToPageUser::Fetched { asked, given, version, changes, lenders } => {
                self.cache.handle_fetched(block, (asked, given), version, &changes, &lenders, cx);
                self.retry_faults(block, cx);
                for worker in self.cache.hungry_workers(block) {
                    if self.client(worker).is_at_barrier() {
                        self.cache.feed(worker, block, cx);
                    }
                }
            }
            ToPageUser::Lost { asked, page, owner } => {
                self.cache.handle_unfetched(block, asked);
                self.handle_lost(page, owner, cx);
            }
            ToPageUser::Notice { wave, pages } => {
                self.cache.handle_notice(block, pages, cx);
                cx.send(from, Message::PageHome(block, ToPageHome::Noticed { wave }));
            }
            ToPageUser::Published { ticket, .. } if let Some(circle) = self.circles.awaiting(ticket) => {
                self.handle_homed(circle, ticket, cx)
            }
            ToPageUser::Published { ticket, offer, shared } => {
                self.handle_published(ticket, block, offer, shared, cx)
            }
            ToPageUser::Inquiry => cx.tell_page_home(block, ToPageHome::Using(self.cache.in_use(block))),
            ToPageUser::Claimed(ticket, pages) => {
                let worker = self.errands.finish(ticket).worker;
                self.client(worker).claimed.push((block, pages));
                self.errand_done(worker, cx);
            }
            ToPageUser::Recall(worker, pages) => self.recall(worker, block, pages, cx),
            ToPageUser::Folded(_) | ToPageUser::Lendable(_) => unreachable!("folds are the home's"),
        }
    }

    fn handle_published(
        &mut self,
        ticket: Ticket,
        block: Block,
        offer: PageSet,
        shared: PageSet,
        cx: &mut Context,
    ) {
        let Errand { worker, message } = self.errands.finish(ticket);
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
        self.errand_done(worker, cx);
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
        self.fold_used(worker, except, cx);
        Task::Errands
    }

    pub(super) fn send_writes(&mut self, worker: WorkerId, changes: Changes, cx: &mut Context) {
        let mut blocks = BTreeMap::<Block, Changes>::new();
        for (page, patch) in changes {
            blocks.entry(page.block()).or_default().absorb(page, patch);
        }
        for (block, changes) in blocks {
            self.send_parcel(worker, block, Parcel::from(&changes), cx);
        }
    }

    pub(super) fn send_parcel(&mut self, worker: WorkerId, block: Block, parcel: Parcel, cx: &mut Context) {
        cx.counters.published_bytes += parcel.len() as u64;
        self.cache.begin_publishing(block);
        self.cache.merge_parcel(&parcel, Some(worker), cx);
        let client = self.client(worker);
        client.publishing += parcel.page_count();
        client.parts += 1;
        let publish = |ticket| Message::PageHome(block, ToPageHome::Publish(ticket, Arc::new(parcel)));
        self.send_errand(worker, publish, cx);
    }

    /// Pages that were stored to and have not changed count as published all the same, so that they can be claimed.
    pub(super) fn send_silent(&mut self, worker: WorkerId, block: Block, pages: PageSet, cx: &mut Context) {
        cx.counters.silent_pages += pages.len() as u64;
        self.cache.begin_publishing(block);
        self.client(worker).parts += 1;
        self.send_errand(worker, |ticket| Message::PageHome(block, ToPageHome::Silent(ticket, pages)), cx);
    }

    /// A worker has come to a barrier. It can take in the halos that are at hand while it waits.
    pub(super) fn show_halos(&mut self, worker: WorkerId, cx: &mut Context) {
        if self.client(worker).exit.is_none() {
            for block in self.cache.lacking_blocks(worker) {
                self.cache.feed(worker, block, cx);
            }
        }
    }

    /// Folds the locks that a worker has used, but for a publishing mutex that carries its own bytes.
    fn fold_used(&mut self, worker: WorkerId, except: Option<LockId>, cx: &mut Context) {
        let client = self.client(worker);
        let mut locks = std::mem::take(&mut client.used);
        client.used.extend(except.and_then(|lock| locks.take(&lock)));
        client
            .used_publishing
            .retain(|&lock| Some(lock) == except || client.held.iter().any(|held| held.lock == lock));
        self.fold(worker, locks.into_iter().collect(), cx);
    }

    pub(super) fn fold(&mut self, worker: WorkerId, locks: Vec<LockId>, cx: &mut Context) {
        // All that this worker was shown of a lock is saved, so it is no later than this.
        let saved: Vec<_> = locks.into_iter().map(|lock| (lock, self.token(lock).saved())).collect();
        self.fold_through(worker, saved, cx);
    }

    /// Folds each lock, unless that has been done through the clock beside it, which is saved.
    pub(super) fn fold_through(
        &mut self,
        worker: WorkerId,
        locks: impl IntoIterator<Item = (LockId, Clock)>,
        cx: &mut Context,
    ) {
        let mut by_shard = BTreeMap::<ShardId, Vec<LockId>>::new();
        for (lock, saved) in locks {
            if saved > self.token(lock).folded {
                self.client(worker).folding.push((lock, saved));
                by_shard.entry(cx.view.shard_of_lock(lock)).or_default().push(lock);
            }
        }
        for locks in by_shard.into_values() {
            self.send_errand(worker, |ticket| Message::Fold(ticket, locks), cx);
        }
    }

    pub(super) fn claim(&mut self, worker: WorkerId, cx: &mut Context) {
        for (block, offer) in std::mem::take(&mut self.client(worker).offers) {
            // Where a death ends the job anyway, a claim risks nothing.
            let steady =
                if cx.outlives_workers() { self.client(worker).streaks.steady(block) } else { offer };
            let pages = self.cache.claim(worker, block, offer, steady, cx);
            if !pages.is_empty() {
                self.send_errand(
                    worker,
                    |ticket| Message::PageHome(block, ToPageHome::Claim(ticket, worker, pages)),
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
        self.send_errand(
            worker,
            |ticket| Message::PageHome(block, ToPageHome::Surrender(ticket, worker, surrender)),
            cx,
        );
    }
}
