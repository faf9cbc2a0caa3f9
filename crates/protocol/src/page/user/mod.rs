//! A node as the user of pages: what its image holds, and what its workers may do with that.
//!
//! Why it is safe. A page is granted only while it is *ready*: owned here; or borrowed, with no notice since; or
//! fetched from its home with no notice since, and no *gap* that a lazy grant or an eviction left.
//! Whatever ends that marks the page in the account of every worker that has it, and a worker
//! gives up such pages before any acquire or barrier returns. A publication ends only when every node that has the
//! pages has had their new bytes or a notice. So nothing has to be carried from one worker to the next, however long
//! the chain of them.

mod accounts;
mod block;
mod borrow;
mod claim;
mod evict;
mod fault;
mod forget;
mod glimpses;
mod in_flight;
mod interleaving;
mod lend;
mod merge;
mod publish;
mod read_ahead;
mod scratch;
mod spill;
mod strides;
mod subscription;
mod unpublished;

pub(crate) use fault::{Fault, Need};
pub(crate) use forget::ENTRIES_SHARE;
pub(crate) use publish::Occasion;

use crate::context::Context;
use crate::wire::{Message, RequestId, ToPageHome, ToPageUser};
use crate::{Epoch, NodeId, WorkerId};
use accounts::Accounts;
use block::CachedBlock;
use in_flight::{InFlight, Sent};
use lockclock_memory::{Block, Clock, Page, PageBytes, PageSet};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use unpublished::Unpublished;

/// What a message about a block means for the rest of the node.
pub(crate) enum PageEvent {
    /// Something has come that the faults on this block may have waited for.
    Progressed,
    /// A page that was asked for has died with its owner.
    Lost(Page, NodeId),
}

#[derive(Default)]
pub(crate) struct PageUser {
    blocks: FxHashMap<Block, Box<CachedBlock>>,
    accounts: Accounts,
    unpublished: Unpublished,
    in_flight: InFlight,
    /// The lent pages that a worker has stopped writing since they were last compared. Its neighbours may not have.
    loose: BTreeMap<Block, PageSet>,
    /// The blocks that count against `--cache`, in the order that eviction visits them.
    charged: VecDeque<Block>,
    charge: usize,
    spill: spill::Spill,
    pub scratch: scratch::Scratch,
    /// The most barriers in a row that its workers have published for.
    barriers: u64,
    /// The last few pages of which workers were given glimpses.
    glimpsed: VecDeque<Page>,
    /// For pages that are copied out of the image.
    buffer: Vec<PageBytes>,
}

impl PageUser {
    fn block(&mut self, block: Block) -> &mut CachedBlock {
        self.blocks.entry(block).or_default()
    }

    /// Whether a sound peer could send this now: only what was asked is answered.
    pub fn expects(&self, block: Block, message: &ToPageUser) -> bool {
        match message {
            ToPageUser::Acknowledged(id, _) => self.in_flight.has(*id, block),
            ToPageUser::Claimed(claimed) => self.in_flight.claim(claimed.id, block).is_some(),
            _ => true,
        }
    }

    pub fn handle_message(
        &mut self,
        from: NodeId,
        block: Block,
        message: ToPageUser,
        cx: &mut Context,
    ) -> PageEvent {
        match message {
            ToPageUser::Fetched(fetched) => self.handle_fetched(block, &fetched, cx),
            ToPageUser::Lost { asked, page, owner } => {
                self.end_fetch(block, asked, cx);
                return PageEvent::Lost(page, owner);
            }
            ToPageUser::WriteNotice { notice_batch, pages, origins } => {
                let known =
                    self.blocks.get(&block).map_or(PageSet::NONE, |cached| cached.has_all_of(&origins));
                self.handle_notice(block, pages & !known, cx);
                cx.send(from, Message::PageHome(block, ToPageHome::Noticed { notice_batch }));
            }
            ToPageUser::Acknowledged(id, pages) => self.handle_acknowledged(from, block, id, pages, cx),
            ToPageUser::Claimed(claimed) => self.handle_claimed(block, &claimed, cx),
            ToPageUser::Recall(pages) => self.surrender(block, pages, cx),
            ToPageUser::Yield(transfer) => self.handle_yield(block, transfer, cx),
            ToPageUser::Lend(reader, borrowing) => self.handle_lend(block, reader, borrowing, cx),
            ToPageUser::Relay(reader, pages) => self.handle_relay(block, from, reader, pages, cx),
            ToPageUser::Lent(lent) => self.handle_lent(from, block, &lent, cx),
            ToPageUser::Update(update) => self.handle_update(from, block, &update, cx),
            ToPageUser::WrittenBack => {
                unreachable!("write-backs are the home's")
            }
        }
        PageEvent::Progressed
    }

    fn handle_acknowledged(
        &mut self,
        from: NodeId,
        block: Block,
        id: RequestId,
        pages: PageSet,
        cx: &mut Context,
    ) {
        let sent = self.in_flight.finish(id);
        let cached = self.block(block);
        cached.requests -= 1;
        match sent {
            Sent::Publish { .. } => self.claim_homed(block, pages, cx),
            Sent::Surrender(surrender) => cached.ownership.surrendering &= !surrender.pages,
            Sent::Pin(pinned) => cached.pinned |= pinned,
            Sent::Update(_) => cached.loans.unsubscribe(from, pages),
            Sent::Claim(_) => {}
        }
        self.tidy(block, cx);
    }

    /// These pages have changed at their home, or are no longer homed.
    fn handle_notice(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let Some(cached) = self.blocks.get_mut(&block) else { return };
        cached.ownership.yielded &= !pages;
        cached.borrowed.spoil(pages & cached.fetching);
        // A round that some other team has begun writes this node's sections back too. They should not wait for that.
        let in_sections = pages & self.accounts.in_sections(block, cached);
        self.expire(block, pages, cx);
        self.request(block, PageSet::NONE, in_sections, false, cx);
    }

    /// Another node has changed these pages. Those that are still being read are fetched again at once.
    fn expire(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        self.invalidate(block, pages);
        let cached = self.block(block);
        let wanted = cached.subscription.note_change(pages & !cached.ownership.owned);
        self.request(block, PageSet::NONE, wanted, true, cx);
    }

    /// Makes pages unfit to grant, unless they are owned here.
    fn invalidate(&mut self, block: Block, pages: PageSet) {
        let cached = self.blocks.entry(block).or_default();
        cached.valid &= !pages;
        cached.borrowed.remove(pages);
        self.accounts.outdate(block, cached, pages & !cached.ownership.owned);
    }

    /// Requests of the last epoch are void, and so are loans. A new primary does not know who uses its pages.
    pub fn enter(&mut self, previous: Epoch, cx: &mut Context) {
        let mut blocks: Vec<Block> = self.blocks.keys().copied().collect();
        blocks.sort_unstable();
        for block in blocks {
            let has_moved = cx.view.has_new_primary(cx.view.shard_of_block(block), previous);
            let cached = self.block(block);
            let borrowed = cached.borrowed.pages();
            cached.enter();
            if has_moved {
                cached.frames.values_mut().for_each(|frame| frame.version = Clock::ZERO);
            }
            self.invalidate(block, if has_moved { PageSet::ALL } else { borrowed });
            let used = self.in_use(block);
            if has_moved && !used.is_empty() {
                cx.tell_page_home(block, ToPageHome::Using(used));
            }
        }
        for block in self.in_flight.enter(cx) {
            self.block(block).requests -= 1;
        }
    }

    /// The pages that this node's workers could write, or may have written, without their home hearing first.
    fn in_use(&self, block: Block) -> PageSet {
        let Some(cached) = self.blocks.get(&block) else { return PageSet::NONE };
        let held = cached
            .readers
            .iter()
            .fold(cached.writers(), |all, reader| all | reader.granted | reader.lingering);
        held | cached.borrowed.pages()
            | cached.valid
            | cached.fetching
            | cached.locked()
            | self.unpublished.pages(block)
    }

    /// The workers whose faults wait on a block, and should look again.
    pub fn take_waiters(&mut self, block: Block) -> Vec<WorkerId> {
        self.blocks.get_mut(&block).map(|cached| std::mem::take(&mut cached.waiters)).unwrap_or_default()
    }

    /// The workers that wait for requests to be acknowledged, if some have been.
    pub fn take_watchers(&mut self) -> Vec<WorkerId> {
        self.in_flight.take_watchers()
    }

    /// Has a worker give up its stale pages with its next answer, whatever that is for.
    pub fn press(&mut self, worker: WorkerId) {
        self.accounts.press(worker);
    }

    /// One of the workers that have come to have stale pages.
    pub fn take_outdated(&mut self) -> Option<WorkerId> {
        self.accounts.take_outdated()
    }
}
