//! How owned pages that have a keeper come home when an epoch ends.
//!
//! Why it is safe. Either machine may have been dropped, which leaves one copy. So each home recalls all such pages, from
//! the owner if it lives and else from the keeper, and the job is not settled, nor repaired, until they are back.

use super::Pages;
use crate::context::Context;
use crate::registry::Ask;
use crate::replication::chain::Chains;
use crate::wire::{Op, PageWrite, Source, Spares, Surrender, ToCoordinator};
use crate::{NodeId, ShardId};
use lockclock_memory::{Block, PageSet};
use std::sync::Arc;

impl Pages {
    /// The home has begun to serve.
    pub fn recall_kept(&mut self, chains: &Chains, cx: &mut Context) {
        planted::bug!(KeptPagesLeftWithOneCopy => return);
        let shards: Vec<ShardId> = cx.view.shards().filter(|&shard| cx.is_primary(shard)).collect();
        for (block, stored) in shards.into_iter().flat_map(|shard| chains.store(shard).kept_blocks()) {
            let is_lost = |&page: &_| {
                ![stored.owner(page), stored.keeper(page)].into_iter().flatten().any(|it| cx.view.has(it))
            };
            if let Some(page) = block.pages(stored.kept()).find(is_lost) {
                let reason = format!(
                    "data was lost: both copies of the page at {:#x} went with their machines before it could be \
                     repaired; use a larger --copies to survive that",
                    page.start().0
                );
                cx.tell_coordinator(ToCoordinator::Asks(vec![Ask::Stop(reason)]));
            }
            self.returning.insert(block, stored.kept());
            self.entry(block).handovers.recall(block, stored.kept(), PageSet::NONE, stored, cx);
        }
    }

    pub fn are_kept_pages_back(&self) -> bool {
        self.returning.is_empty()
    }

    pub(super) fn note_returned(&mut self, block: Block, pages: PageSet) {
        if let Some(left) = self.returning.remove(&block).map(|awaited| awaited & !pages) {
            self.returning.extend((!left.is_empty()).then_some((block, left)));
        }
    }

    /// A keeper surrenders pages in their dead owner's place. A spare that is older than the page's claim is passed over.
    pub(super) fn handle_spares(
        &mut self,
        keeper: NodeId,
        block: Block,
        spares: Spares,
        chains: &mut Chains,
        cx: &mut Context,
    ) {
        let (shard, Spares { owner, pages, times, contents }) = (cx.view.shard_of_block(block), spares);
        let stored = chains.store(shard).home_block(block);
        let changed = times
            .into_iter()
            .filter(|&(page, time)| time > stored.latest(page))
            .map(|(page, _)| page)
            .collect();
        let pages = pages & stored.kept_by(keeper);
        let surrender = Surrender { pages, changed, contents, borrowers: Vec::new() };
        let (pages, changes) = self.entry(block).handovers.handle_surrender(block, &surrender, owner, stored);
        let (changes, source) = (Arc::new((&changes).into()), Source::Surrender(pages));
        let write =
            PageWrite { block, changes, source, delegates: Vec::new(), low_watermark: cx.low_watermark };
        chains.append(shard, Op::Write(write), None, cx);
    }
}
