//! A block's owned pages, at their home: who may claim them, where readers are sent, and how they come back.

use super::DirectoryEntry;
use crate::NodeId;
use crate::context::Context;
use crate::store::HomeBlock;
use crate::wire::{Surrender, ToPageHome, ToPageUser};
use lockclock_memory::{Block, Changes, Page, PageSet};

/// The pages of a block that are changing hands, and the requests that wait for them.
#[derive(Default)]
pub(super) struct Handovers {
    /// Pages on their way to an owner, asked back, and on their way back.
    reserved: PageSet,
    recalled: PageSet,
    surrendered: PageSet,
    pub parked: Vec<(NodeId, ToPageHome)>,
}

impl Handovers {
    pub fn is_empty(&self) -> bool {
        self.in_transit().is_empty() && self.parked.is_empty()
    }

    pub fn in_transit(&self) -> PageSet {
        self.reserved | self.recalled | self.surrendered
    }

    /// These pages have a new owner in the log, and that is not yet confirmed.
    pub fn reserve(&mut self, pages: PageSet) {
        self.reserved |= pages;
    }

    /// It is confirmed. A recall that went to their last owner came too late.
    pub fn handle_owned(&mut self, pages: PageSet) {
        self.reserved &= !pages;
        planted::bug!(RecallMissesMovedPage => return);
        self.recalled &= !pages;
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

    /// The same, but for those that have died with their owners.
    pub(super) fn with_living_owners(&self, stored: &HomeBlock, cx: &Context) -> PageSet {
        let living = stored.owners().into_iter().filter(|&(owner, _)| cx.view.has(owner));
        living.fold(self.handovers.reserved, |all, (_, pages)| all | pages)
    }

    /// The homed pages that a node may come to own.
    pub(super) fn invited(&self, stored: &HomeBlock) -> PageSet {
        (stored.unwritten() | self.copyset.often_published()) & !stored.saved() & !self.away(stored)
    }

    /// Passes a node's request on to the living owners of some of its pages, and gives those pages.
    pub(super) fn forward(
        &mut self,
        block: Block,
        node: NodeId,
        pages: PageSet,
        request: impl Fn(PageSet) -> ToPageUser,
        stored: &HomeBlock,
        cx: &mut Context,
    ) -> PageSet {
        let mut forwarded = PageSet::NONE;
        for (owner, owned) in stored.owners() {
            let pages = pages & owned & !self.handovers.in_transit();
            if !pages.is_empty() && owner != node && cx.view.has(owner) {
                cx.tell_page_user(owner, block, request(pages));
                forwarded |= pages;
            }
        }
        self.copyset.list_user(node, forwarded);
        forwarded
    }
}

/// The pages that a request cannot do without, and those that it reads ahead.
pub(super) fn wants(message: &ToPageHome, stored: &HomeBlock) -> (PageSet, PageSet) {
    match message {
        ToPageHome::Fetch { need, ahead, .. } => (*need, *ahead),
        // A page that was lost before the job was resumed stays lost, and stops only those who touch it.
        ToPageHome::WriteBack(changes) => {
            (changes.pages().collect::<PageSet>() & !stored.bygone(), PageSet::NONE)
        }
        ToPageHome::Publish(_, changes) => (changes.pages().collect(), PageSet::NONE),
        ToPageHome::Pin(_, pin) => (pin.changed | pin.unchanged, PageSet::NONE),
        _ => Default::default(),
    }
}
