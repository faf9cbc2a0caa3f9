//! A block's owned pages, at their home: who may claim them, where readers are sent, and how they come back.

use super::DirectoryEntry;
use crate::NodeId;
use crate::context::Context;
use crate::store::HomeBlock;
use crate::wire::{Borrowing, Claim, Surrender, ToPageHome, ToPageUser, Transfer};
use lockclock_memory::{Block, Changes, Page, PageSet};

/// The pages of a block that are changing hands, and the requests that wait for them.
#[derive(Default)]
pub(super) struct Handovers {
    /// Pages on their way to an owner, asked back, and on their way back.
    pub reserved: PageSet,
    recalled: PageSet,
    surrendered: PageSet,
    pub parked: Vec<(NodeId, ToPageHome)>,
}

/// The pages that have passed from one owner to another, once and twice. They do not pass a third time, but go home,
/// unless they have rested in between. Two nodes that both write a page give it no rest, and a partition that changes does.
#[derive(Default)]
pub(super) struct Moves {
    once: PageSet,
    twice: PageSet,
}

impl Moves {
    pub fn forget(&mut self, pages: PageSet) {
        (self.once, self.twice) = (self.once & !pages, self.twice & !pages);
    }
}

impl Handovers {
    pub fn is_empty(&self) -> bool {
        self.in_transit().is_empty() && self.parked.is_empty()
    }

    fn in_transit(&self) -> PageSet {
        self.reserved | self.recalled | self.surrendered
    }

    /// Asks for the needed pages back, and for what their owners have of those read ahead.
    pub fn recall(
        &mut self,
        block: Block,
        need: PageSet,
        ahead: PageSet,
        stored: &HomeBlock,
        cx: &mut Context,
    ) {
        for page in block.pages(need) {
            let wanted = (need | ahead) & !self.in_transit();
            let Some(owner) = stored.owner(page).filter(|_| wanted.contains(page)) else { continue };
            if cx.view.has(owner) {
                let pages = wanted & stored.owned_by(owner);
                self.recalled |= pages;
                cx.tell_page_user(owner, block, ToPageUser::Recall(pages));
            } else {
                self.refuse(page, owner, stored, cx);
            }
        }
    }

    /// Gives the surrendered pages that are still that owner's, and what it wrote on them.
    pub fn handle_surrender(
        &mut self,
        block: Block,
        surrender: &Surrender,
        owner: NodeId,
        stored: &HomeBlock,
    ) -> (PageSet, Changes) {
        let pages = surrender.pages & stored.owned_by(owner) & !self.surrendered;
        self.surrendered |= pages;
        let changed = block.pages(pages & surrender.changed);
        (pages, changed.map(|page| (page, stored.diff(page, &surrender.contents.page(page)))).collect())
    }

    /// It is confirmed that these pages are back.
    pub fn handle_returned(&mut self, pages: PageSet) {
        self.recalled &= !pages;
        self.surrendered &= !pages;
    }

    /// Ends the requests that need a lost page. Only its own node knows whether a fetch can do without.
    fn refuse(&mut self, page: Page, owner: NodeId, stored: &HomeBlock, cx: &mut Context) {
        self.parked.retain(|(from, message)| match *message {
            _ if !wants(message, stored).0.contains(page) => true,
            ToPageHome::Fetch { need, ahead, .. } => {
                cx.tell_page_user(*from, page.block(), ToPageUser::Lost { asked: need | ahead, page, owner });
                false
            }
            _ => {
                cx.stop_for_loss(page, owner);
                true
            }
        });
    }
}

impl DirectoryEntry {
    /// The pages that are owned, or about to be.
    pub(super) fn away(&self, stored: &HomeBlock) -> PageSet {
        stored.owned() | self.handovers.reserved
    }

    /// Passes a fetch on to the owners of the pages that can be borrowed, and gives those pages.
    pub(super) fn forward(
        &mut self,
        block: Block,
        reader: NodeId,
        borrowing: Borrowing,
        stored: &HomeBlock,
        cx: &mut Context,
    ) -> PageSet {
        let mut forwarded = PageSet::NONE;
        for (owner, owned) in stored.owners() {
            let pages = borrowing.pages & owned & !self.handovers.in_transit();
            if !pages.is_empty() && owner != reader && cx.view.has(owner) {
                cx.tell_page_user(owner, block, ToPageUser::Lend(reader, Borrowing { pages, ..borrowing }));
                forwarded |= pages;
            }
        }
        self.copyset.list_user(reader, forwarded);
        forwarded
    }

    /// Reserves what it can of a claim on homed pages. Gives those pages, and the ones that nobody else has ever had.
    pub(super) fn reserve(&mut self, heir: NodeId, claim: Claim, stored: &HomeBlock) -> (PageSet, PageSet) {
        let unwritten = stored.unwritten();
        let up_to_date = self.copyset.cached_by(|node| node == heir);
        let free = claim.pages & up_to_date & !stored.saved() & !self.away(stored);
        let pages = if claim.is_reclaim { free } else { free & (unwritten | self.copyset.claimable(heir)) };
        self.handovers.reserved |= pages;
        (pages, pages & unwritten & !self.copyset.used_by_others(heir))
    }

    /// Reserves what it can of a claim on another node's pages, and asks that node for them. False if there is none.
    pub(super) fn begin_transfer(
        &mut self,
        block: Block,
        owner: NodeId,
        mut transfer: Transfer,
        stored: &HomeBlock,
        cx: &mut Context,
    ) -> bool {
        transfer.pages &= stored.owned_by(owner) & !self.handovers.in_transit() & !self.moves.twice;
        let is_possible = !transfer.pages.is_empty() && cx.view.has(owner);
        if is_possible {
            self.handovers.reserved |= transfer.pages;
            cx.tell_page_user(owner, block, ToPageUser::Yield(transfer));
        }
        is_possible
    }

    /// An owner has given up some of the pages that it was asked for. It is told of the heir's claim like a reader.
    pub(super) fn handle_yielded(&mut self, owner: NodeId, asked: PageSet, given: PageSet) {
        self.handovers.reserved &= !asked | given;
        self.moves.twice |= self.moves.once & given;
        self.moves.once |= given;
        self.copyset.list(owner, given);
    }
}

/// The pages that a request cannot do without, and those that it reads ahead.
pub(super) fn wants(message: &ToPageHome, stored: &HomeBlock) -> (PageSet, PageSet) {
    match message {
        ToPageHome::Fetch { need, ahead, .. } => (*need, *ahead),
        // A page that was lost before the job was resumed stays lost, and stops only those who touch it.
        ToPageHome::WriteBack(changes, ..) => {
            (changes.pages().collect::<PageSet>() & !stored.bygone(), PageSet::NONE)
        }
        ToPageHome::Publish(_, changes) => (changes.pages().collect(), PageSet::NONE),
        ToPageHome::Pin(_, pages) => (*pages, PageSet::NONE),
        _ => Default::default(),
    }
}
