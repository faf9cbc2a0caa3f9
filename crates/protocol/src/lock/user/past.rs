//! Keeping the [causal past](crate::types::past) of a node's workers and tokens.
//!
//! Why it is safe. A saved write happens before a worker either under a lock that one of this node's workers has used, or by way of
//! another node. The first kind is in this node's pages. The second raises the worker's needed round, and a worker whose needed round
//! is not over defers nothing. What a deferred round would have passed on is *owed* by the node: every release made here names
//! it from then on, and any other publication waits for that round.

use super::LockUser;
use crate::context::Context;
use crate::lock::sections::Sections;
use crate::types::past::{DirtyRanges, RoundNumber};
use crate::{LockId, WorkerId};
use std::collections::BTreeSet;

impl LockUser {
    /// A worker has heard from others by some way that carries no summary, so it may know of any saved write.
    pub fn assume_all_heard(&mut self, worker: WorkerId, cx: &Context) {
        self.sections(worker).needed_round = cx.rounds.covering();
    }

    /// Lets a worker's next barrier do without a round, if this node has every saved write that the worker must be shown.
    pub fn defer_round(&mut self, worker: WorkerId, cx: &mut Context) -> bool {
        planted::bug!(HeardWritesIgnored => self.sections(worker).needed_round = RoundNumber::default());
        let Sections { needed_round, local_needed_round, .. } = *self.sections(worker);
        if needed_round > cx.rounds.over {
            return false;
        }
        let has_heard_neighbours = local_needed_round > cx.rounds.over;
        planted::bug!(NeighboursLocksNotOwed => let has_heard_neighbours = false);
        let heard = self.sections.iter().filter(|&(&other, _)| other == worker || has_heard_neighbours);
        let locks: BTreeSet<LockId> = heard.flat_map(|(_, sections)| sections.not_written_back()).collect();
        self.owed.forget_clean(&cx.rounds);
        for lock in locks {
            for range in self.tokens.get_mut(&lock).map(|token| token.dirty_ranges(cx)).unwrap_or_default() {
                cx.rounds.were_deferred = true;
                self.owed.add(range, &cx.job.limits);
            }
        }
        self.sections(worker).pass_barrier();
        true
    }

    /// What barriers here have passed on, and no round has yet written back.
    pub fn owed(&self) -> &DirtyRanges {
        &self.owed
    }

    /// What a lock's next holder must see at once, and this node may lack.
    pub fn published_before(&self, lock: LockId) -> &DirtyRanges {
        &self.tokens[&lock].past.published
    }

    /// Adds to a token's past that of a worker which is making a release. It has heard of the `published` ranges.
    pub fn pass_on_past(&mut self, worker: WorkerId, lock: LockId, published: &DirtyRanges, cx: &Context) {
        let sections = self.sections.entry(worker).or_default();
        let local =
            if sections.has_used_another(lock) { cx.rounds.covering() } else { sections.local_needed_round };
        let token = self.tokens.get_mut(&lock).expect("the lock is held");
        token.local_past.add(lock, local, &self.owed, &cx.rounds, &cx.job.limits);
        planted::bug!(HeardRangesNotPassedOn => let published = &DirtyRanges::default());
        token.past.add(lock, sections.needed_round, published, &cx.rounds, &cx.job.limits);
    }

    /// A worker has been granted a lock. A token's past is lost with its epoch, so the next round stands in for that.
    pub(super) fn learn_past(&mut self, worker: WorkerId, lock: LockId, cx: &Context) {
        let (token, sections) = (&self.tokens[&lock], self.sections.entry(worker).or_default());
        sections.needed_round =
            sections.needed_round.max(token.past.needed_round).max(RoundNumber::start_of(cx.view.epoch));
        sections.local_needed_round = sections.local_needed_round.max(token.local_past.needed_round);
    }
}
