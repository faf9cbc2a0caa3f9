//! Keeping the [causal past](crate::types::past) of a node's workers and tokens.
//!
//! Why it is safe. A saved write happens before a worker either under a lock that one of this node's workers has used, or by way of
//! another node. Writes of the first kind are in this node's pages already. Those of the second the worker has only *heard* of.
//! If it knows their pages, its team gives those up. If it does not, it defers no round until theirs is over.
//!
//! The node *owes* the pages that a deferred round would have written back. A worker's releases name those pages from its next
//! barrier on, or from when it takes a lock whose token names them. Any other publication waits for that round.

use super::LockUser;
use crate::context::Context;
use crate::lock::sections::Sections;
use crate::types::past::{DirtyRange, DirtyRanges, Heard, RoundNumber};
use crate::{LockId, WorkerId};
use std::collections::BTreeSet;

impl LockUser {
    /// A worker has heard from others by some way that carries no summary, so it may know of any saved write.
    pub fn assume_all_heard(&mut self, worker: WorkerId, cx: &Context) {
        self.sections(worker).heard.needed_round = cx.rounds.covering();
    }

    /// Lets a worker's next barrier do without a round, if that can be. Gives the pages that may lack what it must be shown.
    pub fn defer_round(&mut self, worker: WorkerId, cx: &mut Context) -> Option<DirtyRanges> {
        let Sections { heard, local_heard, .. } = self.sections(worker);
        planted::bug!(HeardWritesIgnored => *heard = Heard::default());
        if heard.needed_round > cx.rounds.over {
            return None;
        }
        let (lacking, has_heard_neighbours) =
            (std::mem::take(&mut heard.ranges), local_heard.is_pending(&cx.rounds));
        cx.rounds.were_deferred |= lacking.pending(&cx.rounds).next().is_some();
        planted::bug!(NeighboursLocksNotOwed => let has_heard_neighbours = false);
        let heard = self.sections.iter().filter(|&(&other, _)| other == worker || has_heard_neighbours);
        let locks: BTreeSet<LockId> = heard.flat_map(|(_, sections)| sections.not_written_back()).collect();
        self.owed.forget_clean(&cx.rounds);
        for lock in locks {
            for range in self
                .tokens
                .get_mut(&lock)
                .map(|token| token.past.owed(&token.releases, cx))
                .unwrap_or_default()
            {
                cx.rounds.were_deferred = true;
                self.owed.add(range, &cx.job.limits);
            }
        }
        self.sections(worker).pass_barrier(true);
        Some(lacking)
    }

    /// What barriers here have passed on, and no round has yet written back.
    pub fn owed(&self) -> &DirtyRanges {
        &self.owed
    }

    /// What a lock's next holder must see at once, and this node may lack.
    pub fn published_before(&self, lock: LockId) -> &DirtyRanges {
        &self.tokens[&lock].past.remote.published
    }

    /// Adds to a token's past that of a worker which is making a release. It has heard of the `published` ranges.
    pub fn pass_on_past(&mut self, worker: WorkerId, lock: LockId, published: &DirtyRanges, cx: &Context) {
        let sections = self.sections.entry(worker).or_default();
        let (token, limits) = (self.tokens.get_mut(&lock).expect("the lock is held"), &cx.job.limits);
        match &sections.shown {
            Some(shown) => token.past.local.heard.ranges.add_all(shown, Some(lock), &cx.rounds, limits),
            None if sections.has_used_another(lock) => {
                token.past.local.heard.needed_round = cx.rounds.covering()
            }
            None => {}
        }
        token.past.local.add(lock, &sections.local_heard, &sections.owed, &cx.rounds, limits);
        planted::bug!(HeardRangesNotPassedOn => let published = &DirtyRanges::default());
        token.past.remote.add(lock, &sections.heard, published, &cx.rounds, limits);
    }

    /// A worker has been granted a lock. A token's past is lost with its epoch, so the next round stands in for that.
    pub(super) fn learn_past(&mut self, worker: WorkerId, lock: LockId, cx: &Context) {
        let (token, sections) = (&self.tokens[&lock], self.sections.entry(worker).or_default());
        sections.heard.needed_round = sections.heard.needed_round.max(RoundNumber::start_of(cx.view.epoch));
        sections.heard.add(&token.past.remote.heard, None, &cx.rounds, &cx.job.limits);
        sections.local_heard.add(&token.past.local.heard, None, &cx.rounds, &cx.job.limits);
        self.learn_owed(worker, lock, cx);
        self.note_shown(worker, lock, cx);
    }

    /// A worker that has used no lock lately may have passed any barrier. Any other hears of barriers only through its locks.
    fn learn_owed(&mut self, worker: WorkerId, lock: LockId, cx: &Context) {
        let (token, sections) = (&self.tokens[&lock], self.sections.entry(worker).or_default());
        let (rounds, limits) = (&cx.rounds, &cx.job.limits);
        let learned = if sections.has_used_any() { &token.past.local.published } else { &self.owed };
        planted::bug!(NeighboursBarrierNotPassedOn => let learned = if sections.has_used_any() { &DirtyRanges::default() } else { learned });
        sections.owed.add_all(learned, None, rounds, limits);

        let round = token.past.remote.own_round.max(token.past.local.own_round);
        planted::bug!(OwnBytesNotPassedOn => return);
        if round <= rounds.over {
            return;
        }
        for range in token.past.dirty(cx) {
            sections.owed.add(DirtyRange { round, ..range.clone() }, limits);
            self.owed.add(DirtyRange { round, ..range.clone() }, limits);
        }
    }

    /// Whether a worker must speak to its node before it next meets on a seat.
    pub fn has_used_locks(&self, worker: WorkerId) -> bool {
        self.sections.get(&worker).is_some_and(Sections::has_used_any)
    }

    /// A worker has seen all that this node has of a lock.
    pub(super) fn note_shown(&mut self, worker: WorkerId, lock: LockId, cx: &Context) {
        if let Some(shown) = &mut self.sections.entry(worker).or_default().shown {
            planted::bug!(ShownPagesNotNamed => return);
            self.tokens[&lock].past.dirty(cx).for_each(|range| _ = shown.add(range.clone(), &cx.job.limits));
        }
    }
}
