//! The order in which evicted blocks are spilled.
//!
//! Those that a draft is waiting for go first, so that its round ends without their crossing the link twice. Those whose home has said
//! that it is short itself go only when the job would otherwise end, since a spilled page takes more room there than it did here.
//!
//! Why it is safe. This only chooses blocks.

use crate::NodeId;
use crate::context::Context;
use crate::wire::Message;
use lockclock_memory::Block;
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct Spills {
    /// The evicted blocks of which only a spill can free the rest.
    owning: BTreeSet<Block>,
    /// Those of them that only `main` has used here.
    filled: BTreeSet<Block>,
    /// Those of the latter that a draft is waiting for.
    awaited: BTreeSet<Block>,
    /// The blocks that were passed over for their homes' sake, each with whether it was filled. They are in none of the other sets.
    refused: BTreeSet<(Block, bool)>,
    short_homes: BTreeSet<NodeId>,
    /// While this node is short itself: the nodes that it has told so.
    warned: Option<BTreeSet<NodeId>>,
}

impl Spills {
    pub fn add(&mut self, block: Block, is_filled: bool) {
        self.owning.insert(block);
        self.filled.extend(is_filled.then_some(block));
    }

    pub fn filled(&self) -> &BTreeSet<Block> {
        &self.filled
    }

    pub fn has_any(&self, is_dire: bool) -> bool {
        !self.owning.is_empty() || is_dire && !self.refused.is_empty()
    }

    pub fn expedite(&mut self, blocks: impl Iterator<Item = Block>) {
        planted::bug!(AwaitedSpillsGoLast => return);
        self.awaited = blocks.filter(|block| self.filled.contains(block)).collect();
    }

    /// The next of the blocks that `main` has filled.
    pub fn take_filled(&mut self, cx: &Context) -> Option<(Block, bool)> {
        self.take(|it| it.filled.first(), cx)
    }

    /// The next of any, and whether `main` has filled it. If the shortage `is_dire`, that may be for a home that is short.
    pub fn take_any(&mut self, is_dire: bool, cx: &Context) -> Option<(Block, bool)> {
        self.take(|it| it.owning.first(), cx).or_else(|| is_dire.then(|| self.refused.pop_first())?)
    }

    fn take(&mut self, first: impl Fn(&Self) -> Option<&Block>, cx: &Context) -> Option<(Block, bool)> {
        loop {
            let block = self.awaited.pop_first().or_else(|| first(self).copied())?;
            self.owning.remove(&block);
            let taken = (block, self.filled.remove(&block));
            let mut homes = cx.view.chain(cx.view.shard_of_block(block)).copies.iter();
            planted::bug!(SpillsToShortHome => return Some(taken));
            if !homes.any(|copy| self.short_homes.contains(&copy.node)) {
                return Some(taken);
            }
            self.refused.insert(taken);
        }
    }

    /// Another node has sent a [`Message::Short`].
    pub fn handle_short(&mut self, home: NodeId, is_short: bool) {
        if is_short {
            self.short_homes.insert(home);
        } else if self.short_homes.remove(&home) {
            std::mem::take(&mut self.refused)
                .into_iter()
                .for_each(|(block, is_filled)| self.add(block, is_filled));
        }
    }

    /// The machine has looked at its memory.
    pub fn note_shortness(&mut self, is_short: bool, cx: &mut Context) {
        if is_short {
            self.warned.get_or_insert_default();
        } else {
            let warned =
                Vec::from_iter(self.warned.take().into_iter().flatten().filter(|&it| cx.view.has(it)));
            warned.into_iter().for_each(|node| cx.send(node, Message::Short(false)));
        }
    }

    /// A node has given pages up to a home here.
    pub fn note_surrender(&mut self, from: NodeId, cx: &mut Context) {
        if from != cx.me && self.warned.as_mut().is_some_and(|warned| warned.insert(from)) {
            cx.send(from, Message::Short(true));
        }
    }
}
