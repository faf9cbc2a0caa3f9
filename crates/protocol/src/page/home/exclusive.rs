//! A block's pages on their way to a worker and back, and the requests that wait for them.

use crate::NodeId;
use crate::context::Context;
use crate::store::HomeBlock;
use crate::wire::request::Surrender;
use crate::wire::{Owner, ToPageHome, ToPageUser};
use lockclock_memory::{Block, Changes, Page, PageSet};

#[derive(Default)]
pub(super) struct Recalls {
    /// Pages on their way to being exclusive, asked back, and on their way back.
    pub reserved: PageSet,
    recalled: PageSet,
    surrendered: PageSet,
    /// Requests that wait for exclusive pages.
    pub parked: Vec<(NodeId, ToPageHome)>,
}

impl Recalls {
    pub fn is_empty(&self) -> bool {
        (self.reserved | self.recalled | self.surrendered).is_empty() && self.parked.is_empty()
    }

    /// Asks for the needed pages back, and for what their owners have of those read ahead.
    pub fn recall(
        &mut self,
        block: Block,
        need: PageSet,
        ahead: PageSet,
        home_block: &HomeBlock,
        cx: &mut Context,
    ) {
        for page in block.pages(need) {
            let Some(owner) = home_block.owner(page) else { continue };
            let wanted = (need | ahead) & !self.recalled & !self.surrendered;
            if !wanted.contains(page) {
                continue;
            }
            if !cx.view.has(owner.node) {
                self.refuse(page, owner, home_block, cx);
                continue;
            }
            let pages = block.pages(wanted).filter(|&page| home_block.owner(page) == Some(owner)).collect();
            self.recalled |= pages;
            cx.tell_page_user(owner.node, block, ToPageUser::Recall(owner.worker, pages));
        }
    }

    /// Gives the surrendered pages that are still that owner's, and what it wrote on them.
    pub fn handle_surrender(
        &mut self,
        surrender: &Surrender,
        owner: Owner,
        home_block: &HomeBlock,
    ) -> (PageSet, Changes) {
        let owned = |page: &Page| home_block.owner(*page) == Some(owner);
        let pages = surrender.block.pages(surrender.pages).filter(owned).collect();
        self.surrendered |= pages;
        let contents = surrender.contents.iter().filter(|(page, _)| owned(page));
        let diffs = contents
            .filter_map(|(page, bytes)| Some((*page, home_block.diff(*page, bytes.first_chunk()?, owner))));
        (pages, diffs.collect())
    }

    /// It is confirmed that these pages are back.
    pub fn handle_returned(&mut self, pages: PageSet) {
        self.recalled &= !pages;
        self.surrendered &= !pages;
    }

    /// Recalled pages will not come. Those that were only read ahead harm nobody until they are recalled again.
    pub fn handle_lost(
        &mut self,
        block: Block,
        pages: PageSet,
        owner: Owner,
        home_block: &HomeBlock,
        cx: &mut Context,
    ) {
        let lost = pages & self.recalled & !self.surrendered;
        self.recalled &= !lost;
        block.pages(lost).for_each(|page| self.refuse(page, owner, home_block, cx));
    }

    /// Ends the requests that need a lost page. Only its own node knows whether a fetch can do without.
    fn refuse(&mut self, page: Page, owner: Owner, home_block: &HomeBlock, cx: &mut Context) {
        self.parked.retain(|(from, message)| match *message {
            _ if !wants(message, home_block).0.contains(page) => true,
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

/// The pages that a request cannot do without, and those that it reads ahead.
pub(super) fn wants(message: &ToPageHome, home_block: &HomeBlock) -> (PageSet, PageSet) {
    match message {
        ToPageHome::Fetch { need, ahead, .. } => (*need, *ahead),
        ToPageHome::Silent(_, pages) => (*pages, PageSet::NONE),
        // A page that was lost before the job was resumed stays lost, and stops only those who touch it.
        ToPageHome::WriteBack(changes, _) if !home_block.owned().is_empty() => {
            (changes.pages().collect::<PageSet>() & !home_block.bygone(), PageSet::NONE)
        }
        ToPageHome::Publish(_, changes) | ToPageHome::WriteBack(changes, _) => {
            (changes.pages().collect(), PageSet::NONE)
        }
        _ => Default::default(),
    }
}
