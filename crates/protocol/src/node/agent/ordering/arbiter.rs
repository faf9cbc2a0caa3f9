//! The *arbiter* says which node's workers may write each page. It is the registry's primary.
//!
//! Why it is safe. It grants only pages that no node has. In a new epoch it forgets all, and each node says again what it has, ahead of
//! its report. No wish is looked at until every node has reported.

use crate::NodeId;
use crate::context::Context;
use crate::wire::{Message, ToArbiter, ToWriter, Want};
use lockclock_memory::{Block, Page, PageMap, PageSet};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Arbiter {
    holders: BTreeMap<NodeId, PageMap>,
    /// The oldest first. The holder of each one's page has been told of it.
    waiters: Vec<(NodeId, Want)>,
}

impl Arbiter {
    pub fn handle(&mut self, from: NodeId, message: ToArbiter, cx: &mut Context) {
        match message {
            ToArbiter::Holding(pages) => self.holders.entry(from).or_default().add(pages.blocks()),
            ToArbiter::Want(want) => self.serve(from, want, cx),
            ToArbiter::Return(pages) => {
                self.holders.entry(from).or_default().remove(pages.blocks());
                let served = self.waiters.extract_if(.., |(_, want)| pages.contains(want.wish.page));
                Vec::from_iter(served).into_iter().for_each(|(node, want)| self.serve(node, want, cx));
            }
        }
    }

    fn serve(&mut self, node: NodeId, want: Want, cx: &mut Context) {
        match self.holders.iter().find(|(_, pages)| pages.contains(want.wish.page)) {
            // The grant is on its way, for another worker's sake.
            Some((&holder, _)) if holder == node => {}
            Some((&holder, _)) => {
                cx.send(holder, Message::Writer(ToWriter::Recall(want.clone())));
                self.waiters.push((node, want));
            }
            None => self.grant(node, &want, cx),
        }
    }

    /// Grants all that is free in the blocks which a wish reaches.
    fn grant(&mut self, node: NodeId, want: &Want, cx: &mut Context) {
        let ahead = want.wish.pages();
        let free = |block| !self.holders.values().fold(PageSet::NONE, |all, pages| all | pages.of(block));
        let reached = ahead.start.min(want.taken.start)..ahead.end.max(want.taken.end).min(Page::END);
        let mut pages = PageMap::default();
        pages.add(Block::covering(reached).map(|(block, _)| (block, free(block))));
        self.holders.entry(node).or_default().add(pages.blocks());
        cx.send(node, Message::Writer(ToWriter::Granted(pages)));
    }
}
