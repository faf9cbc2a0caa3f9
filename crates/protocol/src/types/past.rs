//! What a worker has heard of saved writes that may not be in their pages yet.
//!
//! A barrier must show its team every saved write that happened before, and pass on those that its members have seen. A
//! round does both, but stops the team until every node has written back. So a team on a seat *defers* its round. Each
//! token carries a summary of its holders' [`CausalPast`], and only a worker that touches a page named there waits.

use crate::{Epoch, Limits, LockId};
use lockclock_memory::{Block, Page, PageSet};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Names a round. A later one does all that an earlier one would have, even in another epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoundNumber(pub u64);

impl RoundNumber {
    /// Stands for the round that will write back a release which is not yet saved.
    pub(crate) const UNKNOWN: Self = Self(u64::MAX);

    /// Comes before an epoch's first round, and after all of earlier epochs.
    pub(crate) fn start_of(epoch: Epoch) -> Self {
        Self((u64::from(epoch.0) - u64::from(Epoch::FIRST.0)) << 32)
    }

    pub(crate) fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// What one node knows of the job's rounds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rounds {
    /// The last that it has been told to write back in.
    pub begun: RoundNumber,
    /// The last that it knows to be complete, and the last that it has asked for.
    pub over: RoundNumber,
    pub asked: RoundNumber,
    /// The last that it has said it will need, though nobody waits for it yet.
    pub foreseen: RoundNumber,
    /// It has deferred a round, or has met a token that tells of one.
    pub were_deferred: bool,
}

impl Rounds {
    /// The new coordinator has been asked for nothing.
    pub fn enter(&mut self, epoch: Epoch) {
        self.begun = RoundNumber::start_of(epoch);
        (self.asked, self.foreseen) = Default::default();
    }

    /// The round that is sure to write back all that is saved or has run ahead by now, on any node. The next one may
    /// already have begun elsewhere, but cannot end without this node.
    pub fn covering(&self) -> RoundNumber {
        planted::bug!(RoundUnderWayTrusted => return self.begun);
        self.begun.next().next()
    }
}

/// Pages that may lack saved bytes until a round is over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DirtyRange {
    /// The pages.
    pub pages: Range<Page>,
    /// The round.
    pub round: RoundNumber,
    /// The lock that has those bytes, if it is only one.
    pub lock: Option<LockId>,
}

impl DirtyRange {
    fn covers(&self, other: &Self) -> bool {
        let has_lock = self.lock.is_none() || self.lock == other.lock;
        has_lock && self.pages.start <= other.pages.start && other.pages.end <= self.pages.end
    }
}

/// A few such ranges. To stay few, they grow over pages that lack nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DirtyRanges(pub Vec<DirtyRange>);

impl DirtyRanges {
    /// Tells whether it names a page that it did not before.
    pub(crate) fn add(&mut self, new: DirtyRange, limits: &Limits) -> bool {
        if let Some(old) = self.0.iter_mut().find(|old| old.covers(&new)) {
            old.round = old.round.max(new.round);
            return false;
        }
        self.0.insert(self.0.partition_point(|old| old.pages.start < new.pages.start), new);
        if self.0.len() > limits.dirty_ranges {
            self.join_nearest();
        }
        true
    }

    /// Adds those of `others` that are pending, but for a lock's own: its bytes travel with it, and need no mention.
    pub(crate) fn add_all(
        &mut self,
        others: &Self,
        except: Option<LockId>,
        rounds: &Rounds,
        limits: &Limits,
    ) {
        self.forget_clean(rounds);
        for range in others.pending(rounds).filter(|range| except.is_none() || range.lock != except) {
            self.add(DirtyRange { round: range.round.min(rounds.covering()), ..range.clone() }, limits);
        }
    }

    fn join_nearest(&mut self) {
        let gap = |&index: &usize| self.0[index].pages.start.0.saturating_sub(self.0[index - 1].pages.end.0);
        let Some(index) = (1..self.0.len()).min_by_key(gap) else { return };
        let (later, earlier) = (self.0.remove(index), &mut self.0[index - 1]);
        earlier.pages.end = earlier.pages.end.max(later.pages.end);
        earlier.round = earlier.round.max(later.round);
        earlier.lock.take_if(|lock| Some(*lock) != later.lock);
    }

    /// The ranges whose rounds are not known to be over.
    pub(crate) fn pending(&self, rounds: &Rounds) -> impl Iterator<Item = &DirtyRange> + use<'_> {
        let over = rounds.over;
        self.0.iter().filter(move |range| range.round > over)
    }

    pub(crate) fn forget_clean(&mut self, rounds: &Rounds) {
        self.0.retain(|range| range.round > rounds.over);
    }

    /// The round after which none of these pages lacks anything, unless that is over.
    pub(crate) fn round_for(&self, pages: Range<Page>, rounds: &Rounds) -> Option<RoundNumber> {
        let overlaps = |range: &&DirtyRange| range.pages.start < pages.end && pages.start < range.pages.end;
        self.pending(rounds).filter(overlaps).map(|range| range.round).max()
    }

    /// The pages of a block that may still lack something.
    pub(crate) fn within(&self, block: Block, rounds: &Rounds) -> PageSet {
        let clip = |range: &DirtyRange| {
            range.pages.start.max(block.start())..range.pages.end.min(block.next().start())
        };
        let inside =
            self.pending(rounds).map(clip).filter(|pages| !pages.is_empty()).flat_map(Block::covering);
        inside.fold(PageSet::NONE, |all, (_, pages)| all | pages)
    }
}

/// Saved writes that happened before, and that no barrier has passed on. Whoever hears of them must be shown them by its next barrier.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heard {
    /// The round that writes back those which may lie anywhere.
    pub needed_round: RoundNumber,
    /// Where the others lie.
    pub ranges: DirtyRanges,
}

impl Heard {
    pub(crate) fn add(&mut self, other: &Self, except: Option<LockId>, rounds: &Rounds, limits: &Limits) {
        self.needed_round = self.needed_round.max(other.needed_round);
        if self.needed_round >= rounds.covering() {
            self.ranges.0.clear();
        } else {
            self.ranges.add_all(&other.ranges, except, rounds, limits);
        }
    }

    /// Whether some of those writes may not be in their pages yet.
    pub(crate) fn is_pending(&self, rounds: &Rounds) -> bool {
        self.needed_round > rounds.over || self.ranges.pending(rounds).next().is_some()
    }
}

/// The saved writes that happened before a lock's last release.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CausalPast {
    /// Those that no barrier has passed on.
    pub heard: Heard,
    /// Where those lie that a barrier has passed on. The next holder must see them at once.
    pub published: DirtyRanges,
    /// The round that writes back those of the lock's own bytes which a barrier has passed on. The next holder has
    /// them, and must pass them on in its turn.
    pub own_round: RoundNumber,
}

impl CausalPast {
    /// Whether it tells of a round that a team has deferred.
    pub(crate) fn tells_of_deferral(&self) -> bool {
        !self.published.0.is_empty() || self.own_round > RoundNumber::default()
    }

    /// Adds to the past of a lock.
    pub(crate) fn add(
        &mut self,
        lock: LockId,
        heard: &Heard,
        published: &DirtyRanges,
        rounds: &Rounds,
        limits: &Limits,
    ) {
        self.heard.add(heard, Some(lock), rounds, limits);
        self.published.add_all(published, Some(lock), rounds, limits);
        let own = published.pending(rounds).filter(|range| range.lock == Some(lock));
        self.own_round = own.map(|range| range.round).fold(self.own_round, RoundNumber::max);
    }
}
