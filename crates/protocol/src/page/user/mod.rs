//! A node as the user of pages: its cache, and its workers' publications.
//!
//! Why it is safe. A publication returns only when the worker's unlocked writes, and the bytes of every lock
//! that it has used, are confirmed at their pages' homes and every node that caches those pages has had a
//! write notice. Whoever synchronises with the worker afterwards discards its stale pages first. So nothing has
//! to be carried from one worker to the next, however long the chain of them.

mod exclusive;

use super::cache::{Cache, Fault};
use super::streaks::Streaks;
use crate::context::{Context, PendingRequest};
use crate::wire::request::Done;
use crate::wire::{Message, Owner, RequestId, ToPageHome, ToPageUser};
use crate::{LockId, NodeId, WorkerId};
use lockclock_memory::{Block, Changes, EncodedDiff, Page, PageDiff, PageSet};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a message from a block's home means for the rest of the node.
pub(crate) enum PageEvent {
    /// Pages have come, so the faults on this block may be answered.
    Fetched,
    /// A page that was asked for has died with its owner.
    Lost(Page, Owner),
    /// One of this worker's requests has been answered.
    Answered(WorkerId),
    /// The home wants back these pages, which are exclusive to this worker.
    Recalled(WorkerId, PageSet),
}

/// One worker, as a writer of pages.
#[derive(Default)]
struct Writer {
    /// The pages that it keeps open from section to section, as its last acquire gave them.
    standing: Vec<(Page, Option<PageDiff>)>,
    /// Pages that are on their way to their homes, and the requests that carry them.
    pages_in_flight: usize,
    requests_in_flight: usize,
    /// Pages of this publication that it may claim, and pages granted that it has yet to be told of.
    offers: BTreeMap<Block, PageSet>,
    claimed: Vec<(Block, PageSet)>,
    streaks: Streaks,
    exclusive_pages: usize,
    /// Exclusive pages that it has been asked for.
    recalled: BTreeMap<Block, PageSet>,
}

#[derive(Default)]
pub(crate) struct PageUser {
    pub cache: Cache,
    writers: FxHashMap<WorkerId, Writer>,
}

impl PageUser {
    fn writer(&mut self, worker: WorkerId) -> &mut Writer {
        self.writers.entry(worker).or_default()
    }

    /// A worker's pages that are on their way to their homes.
    pub fn pages_in_flight(&self, worker: WorkerId) -> usize {
        self.writers.get(&worker).map_or(0, |writer| writer.pages_in_flight)
    }

    /// The requests that carry them.
    pub fn requests_in_flight(&self, worker: WorkerId) -> usize {
        self.writers.get(&worker).map_or(0, |writer| writer.requests_in_flight)
    }

    pub fn forget_worker(&mut self, worker: WorkerId) {
        self.writers.remove(&worker);
    }

    pub fn handle_message(
        &mut self,
        from: NodeId,
        block: Block,
        message: ToPageUser,
        cx: &mut Context,
    ) -> Option<PageEvent> {
        match message {
            ToPageUser::Fetched { asked, given, version, changes, delegates } => {
                self.cache.handle_fetched(block, (asked, given), version, &changes, &delegates, cx);
                Some(PageEvent::Fetched)
            }
            ToPageUser::Lost { asked, page, owner } => {
                self.cache.handle_unfetched(block, asked);
                Some(PageEvent::Lost(page, owner))
            }
            ToPageUser::WriteNotice { notice_batch, pages } => {
                self.cache.handle_notice(block, pages, cx);
                cx.send(from, Message::PageHome(block, ToPageHome::Noticed { notice_batch }));
                None
            }
            ToPageUser::Published { request_id, offer, shared } => {
                Some(PageEvent::Answered(self.handle_published(request_id, block, offer, shared, cx)))
            }
            ToPageUser::Inquiry => {
                cx.tell_page_home(block, ToPageHome::Using(self.cache.in_use(block)));
                None
            }
            ToPageUser::Claimed(request_id, pages) => {
                let worker = cx.pending.finish(request_id).worker;
                self.writer(worker).claimed.push((block, pages));
                Some(PageEvent::Answered(worker))
            }
            ToPageUser::Recall(worker, pages) => Some(PageEvent::Recalled(worker, pages)),
            ToPageUser::WrittenBack(_) | ToPageUser::Delegable(_) => {
                unreachable!("write-backs are the home's")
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
    ) -> WorkerId {
        let PendingRequest { worker, message } = cx.pending.finish(request_id);
        let writer = self.writer(worker);
        let pages = match message {
            Message::PageHome(_, ToPageHome::Publish(_, changes)) => {
                writer.pages_in_flight -= changes.page_count();
                changes.pages().collect()
            }
            Message::PageHome(_, ToPageHome::Silent(_, pages)) => pages,
            _ => unreachable!("only a publication is answered so"),
        };
        writer.requests_in_flight -= 1;
        if cx.outlives_workers() {
            writer.streaks.note(block, pages);
        }
        *writer.offers.entry(block).or_default() |= offer;
        self.cache.end_publishing(block);
        self.cache.withdraw_offer(worker, block, pages & !offer);
        self.cache.note_sharing(worker, block, pages, shared);
        worker
    }

    /// The answer to a fault, unless it must wait. If memory is short it may only make the worker free some,
    /// and fault again. `held` are the locks that the worker holds.
    pub fn fault(
        &mut self,
        worker: WorkerId,
        fault: &Fault,
        held: impl Iterator<Item = LockId>,
        cx: &mut Context,
    ) -> Option<Done> {
        held.for_each(|lock| self.cache.vouch(fault.page, lock));
        let stale = self.cache.take_pending_invalidations(worker, false);
        let shown = self.cache.fault(worker, fault, cx);
        (shown.is_some() || !stale.is_empty()).then(|| Done {
            stale,
            shown: shown.unwrap_or_default(),
            ..Done::default()
        })
    }

    /// A worker asks for a lock, and keeps these pages open.
    pub fn set_standing(&mut self, worker: WorkerId, standing: Vec<(Page, Option<PageDiff>)>) {
        self.writer(worker).standing = standing;
    }

    /// The pages' part of the answer to an acquire: what the worker must discard, and fresh copies of what it
    /// keeps open or is `predicted` to write.
    pub fn begin_section(
        &mut self,
        worker: WorkerId,
        lock: LockId,
        predicted: &[Page],
        cx: &mut Context,
    ) -> Done {
        let standing = std::mem::take(&mut self.writer(worker).standing);
        let mut done = Done { stale: self.cache.take_pending_invalidations(worker, true), ..Done::default() };
        for (page, own) in &standing {
            done.shown.extend(self.cache.offer(worker, *page, own.as_ref(), cx));
        }
        for &page in predicted {
            self.cache.prefetch(page, cx);
            self.cache.vouch(page, lock);
            done.shown.extend(self.cache.offer(worker, page, None, cx));
        }
        done
    }

    /// Sends a worker's unlocked writes to their homes.
    pub fn publish(&mut self, worker: WorkerId, changes: Changes, cx: &mut Context) {
        let mut blocks = BTreeMap::<Block, Changes>::new();
        for (page, diff) in changes {
            blocks.entry(page.block()).or_default().absorb(page, diff);
        }
        for (block, changes) in blocks {
            self.publish_block(worker, block, EncodedDiff::from(&changes), cx);
        }
    }

    pub fn publish_block(&mut self, worker: WorkerId, block: Block, diff: EncodedDiff, cx: &mut Context) {
        cx.counters.published_bytes += diff.len() as u64;
        self.cache.begin_publishing(block);
        self.cache.merge_encoded_diff(&diff, Some(worker), cx);
        let writer = self.writer(worker);
        writer.pages_in_flight += diff.page_count();
        writer.requests_in_flight += 1;
        cx.send_request(worker, |id| Message::PageHome(block, ToPageHome::Publish(id, Arc::new(diff))));
    }

    /// Pages that were stored to and have not changed count as published all the same, so that they can be claimed.
    pub fn publish_silent(&mut self, worker: WorkerId, block: Block, pages: PageSet, cx: &mut Context) {
        cx.counters.silent_pages += pages.len() as u64;
        self.cache.begin_publishing(block);
        self.writer(worker).requests_in_flight += 1;
        cx.send_request(worker, |id| Message::PageHome(block, ToPageHome::Silent(id, pages)));
    }

    /// A worker has come to a barrier. It can take in the halos that are at hand while it waits.
    pub fn feed_halos(&mut self, worker: WorkerId, cx: &mut Context) {
        for block in self.cache.lacking_blocks(worker, cx) {
            self.cache.feed(worker, block, cx);
        }
    }

    /// The pages' part of the answer to a barrier, or to any other question. After a barrier that went through
    /// the registry, `all_is_home`.
    pub fn synchronise(
        &mut self,
        worker: WorkerId,
        at_barrier: bool,
        all_is_home: bool,
        cx: &mut Context,
    ) -> Done {
        if at_barrier {
            self.writer(worker).streaks.pass_barrier();
        }
        let exclusive = self.take_claimed(worker, cx);
        let stale = self.cache.take_pending_invalidations(worker, true);
        if all_is_home {
            self.cache.pass_barrier(worker);
        }
        let shown = if at_barrier { self.cache.show_halos(worker, &stale, cx) } else { Vec::new() };
        Done { exclusive, stale, shown, ..Done::default() }
    }
}
