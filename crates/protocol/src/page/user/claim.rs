//! How a node comes to own pages, and how it gives them up.
//!
//! A node claims a page that nobody has ever written, one that it alone keeps publishing or whose whole block it writes,
//! or one that it has borrowed
//! and now wants to write. It *yields* a page to such a borrower, and *surrenders* it to its home when two write it.
//!
//! Why it is safe. The home's log alone says who owns a page, and the home keeps the page as it was when it was first
//! claimed. So ownership only puts off a diff, which the home makes at the surrender. A claim is taken up only if the page
//! has been left alone since it was asked for, and is otherwise surrendered unchanged. A page passes between nodes only
//! when both have the same bytes, and both keep them until they know where it went. So if an epoch ends on the way,
//! whichever the log names can surrender it.

use super::PageUser;
use super::in_flight::Sent;
use crate::context::Context;
use crate::wire::{Claim, Claimed, Surrender, ToPageHome, Transfer};
use lockclock_memory::{Block, Excerpts, PAGE_SIZE, PageSet};
use std::sync::Arc;

/// Where a block's pages stand between their owners.
#[derive(Default)]
pub(super) struct Ownership {
    pub owned: PageSet,
    /// Owned pages that no other node has ever had.
    pub private: PageSet,
    /// Pages that have been claimed, and the homed ones among them whose frames have changed since.
    pub claiming: PageSet,
    disturbed: PageSet,
    /// Pages whose last claim failed.
    pub refused: PageSet,
    /// How often the whole block has been reclaimed.
    pub reclaims: u8,
    pub surrendering: PageSet,
    /// Pages on their way from this node to another, and from another to this one.
    pub yielded: PageSet,
    pub inheriting: PageSet,
    /// The barriers that the node had counted when it last yielded any.
    yielded_at: u64,
}

impl Ownership {
    pub fn disturb(&mut self, pages: PageSet) {
        self.disturbed |= pages & self.claiming;
    }

    /// The pages that the log may name this node for, though it does not act as their owner.
    pub fn in_doubt(&self) -> PageSet {
        self.yielded | self.inheriting
    }

    /// These pages have come from their home or from another owner.
    pub fn settle(&mut self, pages: PageSet) {
        (self.yielded, self.inheriting) = (self.yielded & !pages, self.inheriting & !pages);
    }

    pub fn enter(&mut self) {
        (self.claiming, self.disturbed) = Default::default();
    }
}

impl PageUser {
    pub fn owned(&self, block: Block) -> PageSet {
        self.blocks.get(&block).map_or(PageSet::NONE, |cached| cached.ownership.owned)
    }

    /// Claims those of these pages that nobody seems ever to have written. Their writer need not wait for the answer.
    pub(super) fn claim_unwritten(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let cached = self.block(block);
        let written: PageSet = cached.frames.keys().copied().collect();
        let pages = pages & !written & !cached.ownership.refused;
        self.claim_homed(block, pages, cx);
    }

    /// Claims those of these pages whose frames are the same as what their home has.
    pub(super) fn claim_homed(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        if !pages.is_empty() {
            let pages = self.same_as_at_home(block, pages);
            self.claim(block, Claim { pages, from: None, is_reclaim: false }, cx);
        }
    }

    pub(super) fn same_as_at_home(&self, block: Block, pages: PageSet) -> PageSet {
        let (cached, unsent) =
            (&self.blocks[&block], self.unpublished.pages(block) | self.in_flight.publishing(block));
        pages & cached.valid & cached.imaged & !cached.locked() & !unsent
    }

    /// Claims those of these pages that are borrowed, from their owners.
    pub(super) fn claim_borrowed(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        let pages = pages & !cached.ownership.refused;
        let is_reclaim = self.barriers >= cached.ownership.yielded_at + cx.job.limits.resting_barriers;
        for (owner, borrowed) in cached.borrowed.by_owner() {
            self.claim(block, Claim { pages: pages & borrowed, from: Some(owner), is_reclaim }, cx);
        }
    }

    pub(super) fn claim(&mut self, block: Block, mut claim: Claim, cx: &mut Context) {
        claim.pages &= self.scratch.ownable(block, cx);
        let ownership = &mut self.block(block).ownership;
        claim.pages &= !(ownership.claiming | ownership.surrendering);
        if !claim.pages.is_empty() {
            ownership.claiming |= claim.pages;
            ownership.inheriting |= if claim.from.is_some() { claim.pages } else { PageSet::NONE };
            self.send(block, Sent::Claim(claim), cx);
        }
    }

    pub(super) fn handle_claimed(&mut self, block: Block, claimed: &Claimed, cx: &mut Context) {
        let Some(claim) = self.in_flight.claim(claimed.id, block) else { return };
        let cached = self.blocks.entry(block).or_default();
        let intact = if claim.from.is_some() {
            cached.borrowed.pages()
        } else {
            cached.valid & !cached.ownership.disturbed
        };
        let (granted, ownership) = (claimed.pages & claim.pages, &mut cached.ownership);
        let taken = granted & intact;
        ownership.claiming &= !claim.pages;
        ownership.disturbed &= !claim.pages;
        ownership.refused = (ownership.refused | claim.pages) & !granted;
        ownership.inheriting &= !claim.pages | granted;
        ownership.owned |= taken;
        ownership.private |= taken & claimed.private;
        ownership.settle(taken);
        cached.drop_frames(taken);
        cached.borrowed.remove(taken);
        cached.subscription.end(taken);
        cx.time = cx.time.max(claimed.time);
        cx.counters.pages_claimed += taken.len() as u64;
        self.surrender(block, granted & !taken, cx);
        self.recharge(block, cx);
    }

    /// Sends pages home that the log names this node for. Workers that are writing them go on, and what they write
    /// after this snapshot is published like any other write to a homed page.
    pub(super) fn surrender(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        let pages = pages & !cached.ownership.surrendering;
        if pages.is_empty() {
            return;
        }
        let (owned, changed) =
            (pages & cached.ownership.owned, pages & (cached.ownership.owned | cached.ownership.in_doubt()));
        cx.freeze_biases();
        let mut contents = Excerpts::with_room(changed.len());
        for (page, now) in block.pages(changed).zip(cx.image.gather(block, changed, &mut self.buffer)) {
            if owned.contains(page) {
                cached.make_provisional(page, now, cx);
            }
            let twin = (cached.imaged & !owned).contains(page).then(|| cached.twin(page));
            contents.add(page, &[0; PAGE_SIZE], twin.as_ref().unwrap_or(now));
        }
        cached.ownership.surrendering |= pages;
        cached.ownership.settle(pages);
        cx.counters.pages_surrendered += owned.len() as u64;
        let borrowers = self.disown(block, pages);
        self.send(block, Sent::Surrender(Arc::new(Surrender { pages, changed, contents, borrowers })), cx);
    }

    /// Gives another node those of the pages that it has just as they are here.
    pub(super) fn handle_yield(&mut self, block: Block, transfer: Transfer, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        cx.freeze_biases();
        let is_quiet = !self.in_flight.is_updating(block);
        let pages =
            if is_quiet { transfer.pages & cached.loans.lent_to(transfer.heir) } else { PageSet::NONE };
        let given = pages & !cached.loans.changed(pages, cx);
        for page in block.pages(given & cached.writers()) {
            planted::bug!(YieldForgetsItsWriters => continue);
            let twin = cached.loans.twin(page).copied().unwrap_or_else(|| cx.image.page(page));
            cached.make_provisional(page, &twin, cx);
        }
        cached.ownership.yielded |= given;
        cached.ownership.yielded_at = self.barriers;
        cx.counters.pages_yielded += given.len() as u64;
        let borrowers = self.disown(block, given);
        cx.tell_page_home(block, ToPageHome::Yielded { transfer, given, borrowers });
    }

    /// Stops acting as these pages' owner, and gives their borrowers, which their home is to tell. A node whose loan an
    /// update has ended still counts until it has heard that, or the home's next write could overtake it.
    fn disown(&mut self, block: Block, pages: PageSet) -> Vec<(crate::NodeId, PageSet)> {
        let cached = self.blocks.entry(block).or_default();
        cached.ownership.owned &= !pages;
        cached.ownership.private &= !pages;
        self.accounts.expose(block, cached, pages);
        let mut borrowers = cached.loans.end(pages);
        let has_pages = !pages.is_empty();
        planted::bug!(UnawareBorrowerForgotten => let has_pages = false);
        let unaware = self.in_flight.being_updated(block).filter(|_| has_pages);
        borrowers.extend(unaware.map(|node| (node, pages)));
        self.invalidate(block, pages);
        borrowers
    }
}
