//! The interim: what a home serves while only suspended nodes have yet to report.
//!
//! A suspended machine may be dead, or may be running on in the last epoch. Its chains confirm nothing until it reports or is
//! dropped, so their releases are saved by witnesses. Nothing is copied or given up for it, so a false alarm loses nothing.
//!
//! Why it is safe. Every other member has reported, and takes no message of the last epoch. A lock is served only if no suspended
//! node can have its token or its latest release. A block is served only if its home alone has its pages, and has applied all
//! that it inherited of it. A write is still acknowledged only after every cacher has had its notice, so a new primary,
//! which does not know them, takes none. Nothing overtakes a request for the same lock or block.

use crate::context::Context;
use crate::lock::Locks;
use crate::replication::chain::Chains;
use crate::wire::{Message, Op, PageWrite, ToPageHome};
use lockclock_memory::Block;
use rustc_hash::FxHashSet;

pub(super) struct Interim {
    /// The blocks that are not served.
    closed: FxHashSet<Block>,
}

impl Interim {
    pub fn new(chains: &Chains, cx: &Context) -> Self {
        let changed =
            cx.own_shards().flat_map(|shard| chains.unconfirmed(shard)).filter_map(|op| match *op {
                Op::Write(PageWrite { block, .. }) | Op::Own(block, ..) => Some(block),
                _ => None,
            });
        Self { closed: changed.collect() }
    }

    /// Whether a request is served now. If not, it waits until the home has recovered.
    pub fn admits(&mut self, message: &Message, locks: &Locks, chains: &Chains, cx: &Context) -> bool {
        match message {
            Message::LockHome(lock, _) => !locks.awaits_suspended(*lock, cx),
            Message::WriteBack(_, named) => named.iter().all(|&(lock, _)| !locks.awaits_suspended(lock, cx)),
            Message::PageHome(block, request) => {
                if !is_served(*block, request, chains, cx) {
                    self.closed.insert(*block);
                }
                !self.closed.contains(block)
            }
            _ => false,
        }
    }
}

fn is_served(block: Block, request: &ToPageHome, chains: &Chains, cx: &Context) -> bool {
    let shard = cx.view.shard_of_block(block);
    // The suspended backup may be back before the other nodes of its machine, which still cache the shard's pages.
    let knows_cachers = cx.view.chain(shard).primary_since < cx.view.epoch;
    planted::bug!(InterimWriteMissesCacher => let knows_cachers = true);
    let is_plain = match request {
        ToPageHome::Fetch { .. } | ToPageHome::Forgotten => true,
        ToPageHome::Publish(..) | ToPageHome::WriteBack(_) | ToPageHome::Pin(..) => knows_cachers,
        _ => false,
    };
    is_plain && chains.store(shard).home_block(block).owned().is_empty()
}
