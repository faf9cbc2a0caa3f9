//! The reader's side of a page that another node owns.
//!
//! Why it is safe. A borrowed page is never written in the image, so its owner's bytes can simply be copied over it. They
//! come from the owner or by way of another borrower, while word of a change comes from the owner or the home. So that
//! word can overtake them, and then they are thrown away.

use super::PageUser;
use crate::NodeId;
use crate::context::Context;
use crate::wire::{Lent, ToPageUser, Update};
use lockclock_memory::{Block, PageSet, runs};
use smallvec::SmallVec;

/// What a node has borrowed of one block.
#[derive(Default)]
pub(super) struct Borrowed {
    owners: SmallVec<[(NodeId, PageSet); 1]>,
    /// Pages on their way, of which the home has since given notice, and those of which their owner has.
    spoiled: PageSet,
    overtaken: PageSet,
    /// Another borrower has failed to pass pages on.
    wants_direct: bool,
    /// Pages to pass on once they have come, each with their owner and their reader.
    relays: Vec<(NodeId, NodeId, PageSet)>,
}

impl Borrowed {
    pub fn pages(&self) -> PageSet {
        self.owners.iter().fold(PageSet::NONE, |all, &(_, pages)| all | pages)
    }

    pub fn by_owner(&self) -> SmallVec<[(NodeId, PageSet); 1]> {
        self.owners.clone()
    }

    fn from(&self, owner: NodeId) -> PageSet {
        self.owners.iter().find(|&&(node, _)| node == owner).map_or(PageSet::NONE, |&(_, pages)| pages)
    }

    fn add(&mut self, owner: NodeId, pages: PageSet) {
        match self.owners.iter_mut().find(|(node, _)| *node == owner) {
            Some((_, had)) => *had |= pages,
            None => self.owners.extend((!pages.is_empty()).then_some((owner, pages))),
        }
    }

    pub fn remove(&mut self, pages: PageSet) {
        self.owners.retain(|(_, had)| {
            *had &= !pages;
            !had.is_empty()
        });
    }

    pub fn spoil(&mut self, pages: PageSet) {
        self.spoiled |= pages;
    }

    /// Notes a fetch, and tells whether it must be answered by the owner itself.
    pub fn begin_fetch(&mut self, pages: PageSet) -> bool {
        (self.spoiled, self.overtaken) = (self.spoiled & !pages, self.overtaken & !pages);
        std::mem::take(&mut self.wants_direct)
    }
}

impl PageUser {
    /// The pages that this node has nothing on that their home lacks, and could so replace whole.
    pub(super) fn can_borrow(&self, block: Block) -> PageSet {
        let cached = &self.blocks[&block];
        let unsent = self.unpublished.pages(block) | self.in_flight.publishing(block);
        !(cached.locked() | cached.writers() | unsent | cached.ownership.surrendering)
    }

    pub(super) fn handle_lent(&mut self, from: NodeId, block: Block, lent: &Lent, cx: &mut Context) {
        let borrowed = &mut self.block(block).borrowed;
        let overtaken = if from == lent.owner { PageSet::NONE } else { borrowed.overtaken };
        planted::bug!(OvertakenLoanKept => let overtaken = PageSet::NONE);
        borrowed.wants_direct |= from != lent.owner && (lent.given & !overtaken) != lent.asked;
        let outdated = borrowed.spoiled | overtaken;
        let pages = lent.given & !outdated & self.can_borrow(block) & self.block(block).fetching;
        let cached = self.block(block);
        for run in runs(block.pages(pages & !cached.resident)) {
            lent.contents.within(block, run).for_each(|(at, bytes)| cx.image.write(at, bytes));
        }
        block
            .pages(pages & cached.resident)
            .for_each(|page| cx.image.write(page.start(), &lent.contents.page(page)));
        cached.drop_frames(pages);
        cached.resident |= pages;
        cached.borrowed.add(lent.owner, pages);
        cached.ownership.settle(pages);
        cx.time = cx.time.max(lent.time);
        cx.counters.pages_fetched += pages.len() as u64;
        self.end_fetch(block, lent.asked, cx);
    }

    /// A fetch of these pages has been answered, with them or without.
    pub(super) fn end_fetch(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let cached = self.block(block);
        cached.fetching &= !pages;
        for (owner, reader, pages) in std::mem::take(&mut cached.borrowed.relays) {
            self.handle_relay(block, owner, reader, pages, cx);
        }
        self.recharge(block, cx);
    }

    /// The owner of some pages has this node pass them on to another reader.
    pub(super) fn handle_relay(
        &mut self,
        block: Block,
        owner: NodeId,
        reader: NodeId,
        pages: PageSet,
        cx: &mut Context,
    ) {
        let cached = self.block(block);
        if (pages & cached.fetching).is_empty() {
            let given = pages & cached.borrowed.from(owner);
            self.send_lent(block, reader, owner, (pages, given), cx);
        } else {
            cached.borrowed.relays.push((owner, reader, pages));
        }
    }

    /// Takes an owner's changes. Pages that this node has asked that owner for must have them too, wanted or not.
    pub(super) fn handle_update(&mut self, owner: NodeId, block: Block, update: &Update, cx: &mut Context) {
        let cached = self.blocks.entry(block).or_default();
        let (sent, borrowed) = (update.contents.pages(block), cached.borrowed.from(owner));
        cached.borrowed.overtaken |= (sent | update.stale) & cached.fetching;
        for run in runs(block.pages(sent & (borrowed | cached.ownership.inheriting))) {
            update.contents.within(block, run).for_each(|(at, bytes)| cx.image.write(at, bytes));
        }
        let wanted = cached.subscription.note_change(sent & borrowed);
        self.accounts.outdate(block, cached, wanted & cached.subscription.unproven());
        self.expire(block, update.stale & borrowed, cx);
        cx.tell_page_user(
            owner,
            block,
            ToPageUser::Acknowledged(update.id, sent & !wanted & !self.blocks[&block].fetching),
        );
    }
}
