//! The second copies that a node has of pages whose *keeper* it is.
//!
//! In a job that outlives its workers, a halo may be owned only if one of its readers, on another machine, is named in the log
//! as its keeper. The halo then crosses the network once, as in any other job, and is on two machines when it has.
//!
//! Why it is safe. The owner sends the keeper every page that changes, whole, and a publication waits for that. So a page's
//! published bytes are in its *spare* or, if it has not changed since it was claimed, at its home. A spare lies apart from the
//! image, and stays until the home has been seen to have the page again. One that has stayed longer is known by its time.

use super::PageUser;
use crate::NodeId;
use crate::context::Context;
use crate::wire::{Spares, ToPageHome, Update};
use lockclock_memory::{Block, Excerpts, PageBytes, PageSet, Stamp};

pub(super) struct Spare {
    owner: NodeId,
    /// The owner's time when it sent these bytes.
    time: Stamp,
    bytes: Box<PageBytes>,
}

impl PageUser {
    pub(super) fn keep_spares(&mut self, owner: NodeId, block: Block, update: &Update) {
        planted::bug!(SparesNotKept => return);
        for page in block.pages(update.kept) {
            self.spares.insert(
                page,
                Spare { owner, time: update.time, bytes: Box::new(update.contents.page(page)) },
            );
        }
    }

    pub(super) fn drop_spares(&mut self, block: Block, pages: PageSet) {
        if !self.spares.is_empty() {
            block.pages(pages).for_each(|page| _ = self.spares.remove(&page));
        }
    }

    /// Gives a home what this node has of the pages of an owner that has been dropped.
    pub(super) fn send_spares(&self, block: Block, owner: NodeId, pages: PageSet, cx: &mut Context) {
        let mut spares = Spares { owner, pages, times: Vec::new(), contents: Excerpts::default() };
        for page in block.pages(pages) {
            if let Some(spare) = self.spares.get(&page).filter(|spare| spare.owner == owner) {
                spares.times.push((page, spare.time));
                spares.contents.add_whole(page, &spare.bytes);
            }
        }
        cx.tell_page_home(block, ToPageHome::Spares(Box::new(spares)));
    }
}
