//! Which additive sections may be posted although they load shared memory, as `image[i] += part[i]` does.
//!
//! Such a *reading* section runs without its lock, and changes nothing meanwhile. Its thread then shows its [`Footprint`] to the job's one
//! [`Arbiter`], and runs it again under the lock if that refuses. Each is two messages, so threads take no turns.
//!
//! Why it is safe. No section of that name changes what a posted one has loaded, so it would have loaded the same in any order.
//!
//! 1. *Reading sections.* One is admitted only if no byte is both loaded and updated, by it and by those since the team's last barrier.
//!    All earlier ones have been applied there.
//! 2. *Other posted sections* load nothing that is shared. Their thread first [claims](Arbiter::claim) their targets, for good.
//! 3. *Sections under the lock* may do anything. A thread [closes](Arbiter::close) the name before its first, so that no reading section
//!    begins any more, and waits for the [`Backlog`]. Every reading section adds one to a counter in shared memory, along with its updates.
//!
//! One that will be refused must not compute with a wrong value first, or it might divide by zero. So it stops before it loads a target: its
//! own, or one that its [`Permit`] names ([`super::Guard`]). A later target stays unapplied until the sections that were not told of it are over.
//!
//! A reading section's updates never need their name's lock, and nothing that its closer holds can delay them.

use crate::LockId;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// So many names can have reading sections.
pub const COUNTERS: usize = 64;
/// More ranges are joined across their shortest gaps.
const MOST_RANGES: usize = 48;

/// Some bytes of memory, and perhaps some that lie between those.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Extent(Vec<Range<u64>>);

impl FromIterator<Range<u64>> for Extent {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|it| !it.is_empty()));
        ranges.sort_unstable_by_key(|it| it.start);
        join_within(&mut ranges, 0);
        let mut gaps = Vec::from_iter(ranges.windows(2).map(|pair| pair[1].start - pair[0].end));
        if let Some(excess) = gaps.len().checked_sub(MOST_RANGES) {
            join_within(&mut ranges, *gaps.select_nth_unstable(excess).1);
        }
        Self(ranges)
    }
}

fn join_within(sorted: &mut Vec<Range<u64>>, gap: u64) {
    sorted.dedup_by(|next, last| {
        let is_near = next.start.saturating_sub(last.end) <= gap;
        last.end = if is_near { last.end.max(next.end) } else { last.end };
        is_near
    });
}

impl Extent {
    /// All memory.
    pub fn everything() -> Self {
        std::iter::once(0..u64::MAX).collect()
    }

    /// Whether it has all the bytes of another.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|part| self.0.iter().any(|it| it.start <= part.start && part.end <= it.end))
    }

    /// It, and another.
    pub fn with(&self, other: &Self) -> Self {
        self.ranges().chain(other.ranges()).collect()
    }

    pub(super) fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    fn meets(&self, set: &RangeSet<u64>) -> bool {
        self.0.iter().any(|range| set.overlaps(range))
    }
}

/// What a reading section has touched.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Footprint {
    /// All but the old values of its targets.
    pub loads: Extent,
    /// What it updates.
    pub targets: Extent,
}

/// The time between two barriers of a team: its instance, and how many it has passed. Only one team at a time may have reading sections.
pub type Phase = (u64, u64);

/// All of a name's reading sections are over, and applied, once this counter is at `sections`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    /// One of the [`COUNTERS`].
    pub counter: usize,
    /// How many have begun.
    pub sections: u64,
}

/// Counts the growth of a name's targets.
pub type Edition = u64;

/// Lets a reading section begin. One must be added to its counter whether or not the section is admitted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Permit {
    /// As in [`Backlog`].
    pub counter: usize,
    /// What other sections may update while it runs.
    pub targets: Extent,
    /// Of those.
    pub edition: Edition,
}

/// What a thread must wait for before a section's updates join its log.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wait {
    /// Nothing.
    No,
    /// Until this edition [is known](Arbiter::is_known).
    Edition(Edition),
    /// Until the reading sections have been applied.
    Backlog(Backlog),
}

#[derive(Default)]
struct Name {
    is_closed: bool,
    backlog: Option<Backlog>,
    claimed: RangeSet<u64>,
    /// Those of the sections that have been admitted in this phase.
    phase: Phase,
    loads: RangeSet<u64>,
    targets: RangeSet<u64>,
    edition: Edition,
    /// That of each section which has yet to end.
    under_way: Vec<Edition>,
}

impl Name {
    /// For one who is about to add these to its targets or claims.
    fn announce(&mut self, targets: &Extent) -> Wait {
        let is_in = |set: &RangeSet<u64>, range: &Range<u64>| set.gaps(range).next().is_none();
        self.edition +=
            u64::from(!targets.0.iter().all(|it| is_in(&self.targets, it) || is_in(&self.claimed, it)));
        if self.is_known(self.edition) { Wait::No } else { Wait::Edition(self.edition) }
    }

    fn is_known(&self, edition: Edition) -> bool {
        self.under_way.iter().all(|&its| its >= edition)
    }
}

/// What is known of each name's sections.
#[derive(Default)]
pub struct Arbiter {
    names: BTreeMap<LockId, Name>,
    counters: usize,
}

impl Arbiter {
    /// That of a job which has had none.
    pub const fn new() -> Self {
        Self { names: BTreeMap::new(), counters: 0 }
    }

    /// Lets a reading section begin, if it gives a permit.
    pub fn begin(&mut self, name: LockId, phase: Phase) -> Option<Permit> {
        let name = self.names.entry(name).or_default();
        if name.is_closed || name.backlog.is_none() && self.counters == COUNTERS {
            return None;
        }
        if std::mem::replace(&mut name.phase, phase) != phase {
            name.loads.clear();
            name.targets.clear();
        }
        let backlog = name.backlog.get_or_insert_with(|| {
            self.counters += 1;
            Backlog { counter: self.counters - 1, sections: 0 }
        });
        backlog.sections += 1;
        name.under_way.push(name.edition);
        let targets = name.targets.iter().chain(name.claimed.iter()).cloned().collect();
        Some(Permit { counter: backlog.counter, targets, edition: name.edition })
    }

    /// Ends one whose permit had this edition. `None` unless it has a footprint, and may be posted. A closer waits for it, so that is no
    /// reason to refuse.
    pub fn end(&mut self, name: LockId, edition: Edition, footprint: Option<&Footprint>) -> Option<Wait> {
        let name = self.names.entry(name).or_default();
        let place = name.under_way.iter().position(|&its| its == edition).expect("it has begun");
        name.under_way.swap_remove(place);
        let Footprint { loads, targets } = footprint?;
        let is_apart = !loads.meets(&targets.ranges().collect())
            && !loads.meets(&name.targets)
            && !loads.meets(&name.claimed)
            && !targets.meets(&name.loads);
        let wait = is_apart.then(|| name.announce(targets))?;
        name.loads.extend(loads.ranges());
        name.targets.extend(targets.ranges());
        Some(wait)
    }

    /// Lets sections that load nothing update these bytes from now on, after that wait.
    pub fn claim(&mut self, name: LockId, targets: &Extent) -> Wait {
        let its = self.names.entry(name).or_default();
        let wait = its.announce(targets);
        its.claimed.extend(targets.ranges());
        if targets.meets(&its.loads) { self.close(name).map_or(wait, Wait::Backlog) } else { wait }
    }

    /// Whether every section that is under way has been told of that edition's targets.
    pub fn is_known(&self, name: LockId, edition: Edition) -> bool {
        self.names.get(&name).is_none_or(|name| name.is_known(edition))
    }

    /// Lets sections take this lock from now on, once any backlog that it gives is over.
    pub fn close(&mut self, name: LockId) -> Option<Backlog> {
        let name = self.names.entry(name).or_default();
        name.is_closed = true;
        name.backlog
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_memory::Address;

    const NAME: LockId = LockId(Address(8));
    const OTHER: LockId = LockId(Address(16));

    fn word(index: u64) -> Extent {
        std::iter::once(8 * index..8 * index + 8).collect()
    }

    /// Runs `target += operand`.
    fn posts(arbiter: &mut Arbiter, phase: u64, target: u64, operand: u64) -> bool {
        let (permit, footprint) =
            (arbiter.begin(NAME, (0, phase)), Footprint { loads: word(operand), targets: word(target) });
        permit.is_some_and(|it| arbiter.end(NAME, it.edition, Some(&footprint)) == Some(Wait::No))
    }

    #[test]
    fn two_sections_are_admitted_just_if_neither_loads_a_target() {
        for case in 0..81 {
            let ([a, b, c, d], arbiter) = ([1, 3, 9, 27].map(|it| case / it % 3), &mut Arbiter::new());
            assert_eq!(posts(arbiter, 0, a, b), a != b);
            assert_eq!(posts(arbiter, 0, c, d), c != d && (a == b || a != d && b != c));
            assert_eq!(posts(arbiter, 1, c, d), c != d, "a barrier has applied the others");
        }
    }

    #[test]
    fn a_claim_lasts_and_waits_only_for_those_that_have_loaded_its_bytes() {
        let arbiter = &mut Arbiter::new();
        assert!(posts(arbiter, 0, 1, 2));
        assert_eq!(arbiter.claim(NAME, &word(1).with(&word(3))), Wait::No);
        assert!(!posts(arbiter, 1, 1, 3) && posts(arbiter, 1, 1, 2));
        assert_eq!(arbiter.claim(NAME, &word(2)), Wait::Backlog(Backlog { counter: 0, sections: 3 }));
        assert_eq!(arbiter.begin(NAME, (0, 2)), None);
    }

    #[test]
    fn a_closer_waits_for_all_that_have_begun_under_its_name() {
        let arbiter = &mut Arbiter::new();
        assert_eq!(
            [OTHER, NAME, NAME].map(|name| arbiter.begin(name, (0, 0)).map(|it| it.counter)),
            [0, 1, 1].map(Some)
        );
        assert_eq!(arbiter.close(NAME), Some(Backlog { counter: 1, sections: 2 }));
        assert_eq!(
            [OTHER, NAME].map(|name| arbiter.begin(name, (0, 1)).map(|it| it.counter)),
            [Some(0), None]
        );
    }

    #[test]
    fn a_new_target_waits_for_the_sections_that_were_not_told_of_it() {
        let (arbiter, footprint) = (&mut Arbiter::new(), Footprint { loads: word(1), targets: word(2) });
        let [first, second] = [(); 2].map(|()| arbiter.begin(NAME, (0, 0)).unwrap().edition);
        assert_eq!(arbiter.end(NAME, first, Some(&footprint)), Some(Wait::Edition(1)));
        let third = arbiter.begin(NAME, (0, 0)).unwrap();
        assert!(third.targets == word(2) && !arbiter.is_known(NAME, 1));
        assert!(arbiter.end(NAME, second, None).is_none() && arbiter.is_known(NAME, 1));
        assert!(posts(arbiter, 0, 2, 1), "the third knows that one");
        assert_eq!(arbiter.claim(NAME, &word(3)), Wait::Edition(2));
    }

    #[test]
    fn many_ranges_are_joined_across_their_shortest_gaps() {
        let rows = (0..1000).map(|row| 100 * row..100 * row + 90 - row % 7);
        let extent = Extent::from_iter(rows.clone().chain([1 << 30..(1 << 30) + 8, 50..60]));
        assert!(extent.0.len() <= MOST_RANGES && !extent.covers(&word(1 << 20)));
        assert!(rows.into_iter().all(|row| extent.covers(&std::iter::once(row).collect())));
    }
}
