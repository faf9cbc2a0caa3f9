//! Where a lock's bytes lie, and the [causal past](crate::types::past) that travels with its token.

use super::Releases;
use crate::LockId;
use crate::context::Context;
use crate::types::past::{CausalPast, DirtyRange, DirtyRanges, RoundNumber};
use lockclock_memory::Page;
use std::ops::Range;

#[derive(Default)]
pub(in crate::lock) struct Past {
    /// What the lock's holders have heard from other nodes.
    pub remote: CausalPast,
    /// What they have heard of bytes that this node has.
    pub local: CausalPast,
    /// Where the lock's own bytes lie, as far as this node has been shown them.
    dirty: DirtyRanges,
}

impl Past {
    /// What leaves with the token.
    pub(super) fn take(&mut self, lock: LockId, cx: &Context) -> CausalPast {
        let (mut past, local) = (std::mem::take(&mut self.remote), std::mem::take(&mut self.local));
        planted::bug!(TokenLeavesOwedRangesBehind => let local = CausalPast { heard: local.heard, ..CausalPast::default() });
        past.add(lock, &local.heard, &local.published, &cx.rounds, &cx.job.limits);
        past.own_round = past.own_round.max(local.own_round);
        past
    }

    pub(super) fn note_dirty(
        &mut self,
        lock: LockId,
        ranges: impl Iterator<Item = Range<Page>>,
        cx: &Context,
    ) {
        for pages in ranges {
            self.dirty
                .add(DirtyRange { pages, round: RoundNumber::UNKNOWN, lock: Some(lock) }, &cx.job.limits);
        }
    }

    /// Where the lock's bytes lie that no round is known to have written back.
    pub fn dirty(&self, cx: &Context) -> impl Iterator<Item = &DirtyRange> + use<'_> {
        self.dirty.pending(&cx.rounds)
    }

    /// Those of them that have been shown to workers whose unlocks have returned, with the round that will write them back.
    pub fn owed(&mut self, releases: &Releases, cx: &Context) -> Vec<DirtyRange> {
        let mut ranges = self.dirty.clone();
        ranges.0.iter_mut().for_each(|range| range.round = range.round.min(cx.rounds.covering()));
        ranges.0.retain(|range| range.round > cx.rounds.over && releases.written_back() < releases.clock());
        if cx.job.runs_ahead() || releases.are_all_saved() {
            self.dirty = ranges.clone();
        }
        ranges.0
    }

    /// The bytes that it takes on the heap.
    pub(super) fn cost(&self) -> usize {
        let ranges = [&self.remote, &self.local].into_iter().flat_map(|it| [&it.heard.ranges, &it.published]);
        ranges.chain([&self.dirty]).map(|it| it.0.capacity() * size_of::<DirtyRange>()).sum()
    }
}
