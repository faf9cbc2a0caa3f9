//! Where a lock's bytes lie, and the [causal past](crate::types::past) that travels with its token.

use super::Token;
use crate::LockId;
use crate::context::Context;
use crate::types::past::{CausalPast, DirtyRange, RoundNumber};
use lockclock_memory::Page;
use std::ops::Range;

impl Token {
    /// The past that leaves with the token.
    pub(super) fn take_past(&mut self, lock: LockId, cx: &Context) -> CausalPast {
        let (mut past, local) = (std::mem::take(&mut self.past), std::mem::take(&mut self.local_past));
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

    /// Where those of the lock's bytes may lie that have been shown to workers whose unlocks have returned.
    pub fn dirty_ranges(&mut self, cx: &Context) -> Vec<DirtyRange> {
        let mut ranges = self.dirty.clone();
        ranges.0.iter_mut().for_each(|range| range.round = range.round.min(cx.rounds.covering()));
        ranges.0.retain(|range| range.round > cx.rounds.over && self.written_back < self.clock());
        if cx.job.runs_ahead() || self.is_saved(self.clock()) {
            self.dirty = ranges.clone();
        }
        ranges.0
    }
}
