//! Judging one file by the job's calls on it.

use super::placing::{place, window};
use super::sums::{MOST_DOUBTS, can_make, part_of, shifted, sum};
use super::{Deed, Kind, Outcome, PAGE_BYTES, Part, bytewise};
use rangemap::RangeSet;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Each byte at which stores may have stopped is a chance for a wrong page to pass too.
const MOST_DOUBTS_IF_TORN: usize = 4;

/// Why a page has only the job's changes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Proof {
    /// All calls add up to it.
    Sum,
    /// They do with only some of those that were under way.
    UnderWay,
    /// They do with only the first of some stores that were under way.
    Torn,
    /// They do with only some of those that have raced for the same bytes.
    Race,
    /// They have raced, but their [contents](super::Contents) explain each byte that any has found, and each that is there now.
    Bytewise,
    /// Those do that no cut has undone. One has taken away writes whose places can no longer be found.
    SinceCut,
    /// Those up to some moment do, and the rest were lost with the machine's cache.
    Earlier,
}

/// Whether the writes that have returned are all in the file.
#[derive(Clone, Copy, PartialEq)]
pub enum Caches {
    /// They are.
    Kept,
    /// The disk may have lost its power.
    MayBeLost,
}

/// Where a call's bytes are.
#[derive(Clone, Copy, PartialEq)]
enum Site {
    Entered,
    /// Where they have been found. What they have replaced was not read.
    Found,
    /// They have not been found, and may have been where they were entered.
    Missing,
}

/// The job's calls on one file.
pub struct Account {
    deeds: Vec<(Deed, Site)>,
    /// Their parts in the order of the pages, each with the index of its call.
    parts: Vec<(Part, usize)>,
    /// The indices of the cuts, in the order of time.
    cuts: Vec<usize>,
    /// Where the writes may have been that have returned and are not found now.
    missing: RangeSet<u64>,
    caches: Caches,
}

/// What one call has done to one page.
#[derive(Clone)]
struct Change<'a> {
    deed: &'a Deed,
    site: Site,
    part: Part,
    /// Its bytes, from the page's start.
    within: Range<usize>,
    /// What it adds to the page's sum.
    delta: u32,
}

impl<'a> Change<'a> {
    fn of((deed, site): &'a (Deed, Site), part: Part) -> Self {
        let (bytes, start) = (part_of(&deed.call.bytes, part.page), part.page * PAGE_BYTES);
        let within = (bytes.start - start) as usize..(bytes.end - start) as usize;
        let delta = shifted(part.old ^ part.new, PAGE_BYTES - within.end as u64);
        Self { deed, site: *site, part, within, delta }
    }

    fn is_in_doubt(&self) -> bool {
        planted::bug!(LastWriteInDoubt => return true);
        planted::bug!(WriteUnderWayCounted => return false);
        self.site == Site::Missing || self.deed.end.is_none() && self.site != Site::Found
    }

    /// Whether either may have read its old bytes before the other wrote, and written after. Two clocks may disagree, so their calls
    /// on the very same bytes have raced only if they have also found the same.
    fn races_with(&self, other: &Self) -> bool {
        let (own, its) = (&self.within, &other.within);
        own.start < its.end
            && its.start < own.end
            && !(self.deed.precedes(other.deed) || other.deed.precedes(self.deed))
            && (self.deed.clock == other.deed.clock || own != its || self.part.old == other.part.old)
    }
}

fn total<'a>(changes: impl IntoIterator<Item = &'a Change<'a>>) -> u32 {
    changes.into_iter().fold(0, |all, it| all ^ it.delta)
}

/// The deltas of the calls that have raced. The `changes` are in the order of their beginnings.
fn racing(changes: &[Change]) -> Vec<u32> {
    planted::bug!(EveryOverwriteRaces => return changes.iter().map(|it| it.delta).collect());
    let (mut deltas, mut open) = (Vec::new(), Vec::<&Change>::new());
    for change in changes {
        open.retain(|it| !it.deed.precedes(change.deed));
        deltas.extend(open.iter().filter(|it| it.races_with(change)).flat_map(|it| [it.delta, change.delta]));
        open.push(change);
    }
    // Whatever their clocks say, two machines have raced that made one change which nothing has reversed.
    let key = |it: &Change, old, new| (it.within.start, it.within.end, old, new);
    let clocks =
        BTreeMap::from_iter(changes.iter().map(|it| (key(it, it.part.old, it.part.new), it.deed.clock)));
    let is_twin = |it: &&Change| {
        clocks[&key(it, it.part.old, it.part.new)] != it.deed.clock
            && !clocks.contains_key(&key(it, it.part.new, it.part.old))
    };
    deltas.extend(changes.iter().filter(is_twin).map(|it| it.delta));
    deltas
}

/// Whether these changes have added the `wanted` sum to a page, which is `now` so.
fn add_up(changes: &[Change], wanted: u32, now: &[u8]) -> Option<Proof> {
    let (rest, doubtful) = (wanted ^ total(changes), || changes.iter().filter(|it| it.is_in_doubt()));
    let deltas = || doubtful().map(|it| it.delta);
    // However many they are, each can be told by its own bytes unless another call has changed those too.
    let without_absent = rest ^ total(doubtful().filter(|it| sum(&now[it.within.clone()]) != it.part.new));
    if rest == 0 {
        return Some(Proof::Sum);
    } else if without_absent == 0 || can_make(deltas(), MOST_DOUBTS, rest) {
        return Some(Proof::UnderWay);
    }
    let raced = racing(changes);
    let is_torn = |change: &Change| {
        let stores = change.deed.bytes.as_ref().filter(|_| change.deed.call.kind == Kind::Stores);
        let skipped = part_of(&change.deed.call.bytes, change.part.page).start - change.deed.call.bytes.start;
        let stores = stores.map_or(&[][..], |it| &it[skipped as usize..][..change.within.len()]);
        let made = |count| shifted(sum(&stores[..count]), PAGE_BYTES - (change.within.start + count) as u64);
        (1..stores.len())
            .any(|count| can_make(raced.iter().copied(), MOST_DOUBTS_IF_TORN, without_absent ^ made(count)))
    };
    match can_make(deltas().chain(raced.iter().copied()), MOST_DOUBTS, rest) {
        true => Some(Proof::Race),
        false => doubtful().any(is_torn).then_some(Proof::Torn),
    }
}

/// Whether they add up to a page without the cuts and all that those have taken away. No call may have lost only a part.
fn add_up_without_cuts(changes: &[Change], then: &[u8], now: &[u8]) -> bool {
    [false, true].into_iter().any(|is_last_made| {
        let (cuts, calls): (Vec<_>, Vec<_>) = changes.iter().partition(|it| it.deed.cut().is_some());
        let cuts = Vec::from_iter(cuts.into_iter().filter(|it| it.deed.end.is_some() || is_last_made));
        let kept = |call: &Change| {
            cuts.iter().filter(|it| call.deed.precedes(it.deed)).map(|it| it.within.start).min()
        };
        let calls = Vec::from_iter(
            calls.into_iter().filter(|it| kept(it).is_none_or(|kept| it.within.start < kept)).cloned(),
        );
        let mut then = then.to_vec();
        cuts.iter().for_each(|it| then[it.within.start..].fill(0));
        calls.iter().all(|it| it.site == Site::Missing || kept(it).is_none_or(|kept| it.within.end <= kept))
            && add_up(&calls, sum(&then) ^ sum(now), now).is_some()
    })
}

/// Whether all have their contents and known places, and those explain the first page.
fn explain_each_byte(changes: &[Change], then: &[u8], now: &[u8]) -> bool {
    let calls = changes.iter().map(|it| {
        let is_whole = it.site == Site::Entered && it.deed.end.is_none_or(|end| end.1 == Outcome::Whole);
        Some((it.deed, it.deed.contents.as_ref().filter(|_| is_whole)?))
    });
    calls.collect::<Option<Vec<_>>>().is_some_and(|calls| bytewise::explain(&calls, then, now))
}

/// Whether they had added that at some moment.
fn have_added_up(changes: &[Change], mut wanted: u32) -> bool {
    let mut open = Vec::<&Change>::new();
    changes.iter().any(|change| {
        wanted ^= total(open.extract_if(.., |it| it.deed.precedes(change.deed)));
        open.push(change);
        can_make(open.iter().map(|it| it.delta), MOST_DOUBTS, wanted)
    })
}

impl Account {
    /// For a file that now has this `length`, and of which `read` gives any bytes.
    pub fn new<E>(
        mut deeds: Vec<Deed>,
        caches: Caches,
        length: u64,
        read: impl Fn(Range<u64>) -> Result<Vec<u8>, E>,
    ) -> Result<Self, E> {
        deeds.retain(|it| !matches!(it.end, Some((_, Outcome::Failed))));
        deeds.sort_by_key(|it| it.call.begun);
        for Deed { call, end, .. } in &mut deeds {
            if let Some((_, Outcome::Short { end, last })) = *end {
                let page = end / PAGE_BYTES;
                let old = call.parts.iter().find(|it| it.page == page).map_or(0, |it| it.old);
                call.parts.retain(|it| it.page < page);
                call.parts.extend((end % PAGE_BYTES > 0).then_some(Part { page, old, new: last }));
                call.bytes.end = call.bytes.end.min(end.next_multiple_of(PAGE_BYTES));
            }
        }
        let (mut placed, mut missing) = (place(&deeds, length, &read)?, RangeSet::new());
        let mut account = Vec::new();
        for (index, mut deed) in deeds.into_iter().enumerate() {
            let (found, window) = (placed.remove(&index), window(&deed, &[]).filter(|_| deed.end.is_some()));
            let is_missing = found.is_none() && window.is_some();
            missing.extend(window.filter(|it| is_missing && !it.is_empty()));
            // What a displaced write has read may be another's equal bytes, whose place it is now given.
            let has_own_old_bytes = deed.end.is_none() && deed.call.parts.iter().all(|it| it.old != it.new);
            let site = match found.or(deed.seen.take()) {
                Some((bytes, _)) if bytes == deed.call.bytes && has_own_old_bytes => Site::Entered,
                Some(found) => {
                    (deed.call.bytes, deed.call.parts) = found;
                    Site::Found
                }
                None if is_missing => Site::Missing,
                None => Site::Entered,
            };
            account.push((deed, site));
        }
        let parts = account.iter_mut().map(|it| std::mem::take(&mut it.0.call.parts)).enumerate();
        let mut parts =
            Vec::from_iter(parts.flat_map(|(index, all)| all.into_iter().map(move |it| (it, index))));
        parts.sort_by_key(|it| it.0.page);
        let cuts = (0..account.len()).filter(|&it| account[it].0.cut().is_some()).collect();
        Ok(Self { deeds: account, parts, cuts, missing, caches })
    }

    /// The pages in which any call has found or left more than zeroes.
    pub fn pages(&self) -> impl Iterator<Item = u64> {
        self.parts.chunk_by(|one, other| one.0.page == other.0.page).map(|it| it[0].0.page)
    }

    /// Why the job's calls can have made a page what it is `now` from what it was `then`. Both have zeroes beyond the file's end.
    pub fn explain(&self, page: u64, then: &[u8], now: &[u8]) -> Option<Proof> {
        assert!([then.len(), now.len()] == [PAGE_BYTES as usize; 2]);
        let parts = self.parts[self.parts.partition_point(|it| it.0.page < page)..].iter();
        let parts = parts.take_while(|it| it.0.page == page);
        let mut changes = Vec::from_iter(parts.map(|&(part, index)| Change::of(&self.deeds[index], part)));
        let (bytes, wanted) = (page * PAGE_BYTES..(page + 1) * PAGE_BYTES, sum(then) ^ sum(now));
        if total(&changes) == wanted {
            return Some(Proof::Sum);
        }
        // A cut that has found only zeroes may yet have raced with a write.
        let cuts = self.cuts.iter().map(|&it| &self.deeds[it]).filter(|it| it.0.cut() < Some(bytes.end));
        let blank = Part { page, old: 0, new: 0 };
        let entered = BTreeSet::from_iter(changes.iter().map(|it| std::ptr::from_ref(it.deed)));
        changes.extend(
            cuts.clone().filter(|it| !entered.contains(&&raw const it.0)).map(|it| Change::of(it, blank)),
        );
        changes.sort_by_key(|it| it.deed.call.begun);
        let over_old_bytes = || {
            let delta =
                |it: &Change| shifted(sum(&then[it.within.clone()]), PAGE_BYTES - it.within.end as u64);
            let old = changes.iter().filter(|it| it.site == Site::Found).fold(0, |all, it| all ^ delta(it));
            add_up(&changes, wanted ^ old, now).filter(|_| old != 0)
        };
        let is_missing = self.missing.overlaps(&bytes);
        planted::bug!(CutForgivesAll => let is_missing = true);
        add_up(&changes, wanted, now)
            .or_else(|| (page == 0 && explain_each_byte(&changes, then, now)).then_some(Proof::Bytewise))
            .or_else(over_old_bytes)
            .or_else(|| (is_missing && add_up_without_cuts(&changes, then, now)).then_some(Proof::SinceCut))
            .or_else(|| {
                (self.caches == Caches::MayBeLost && have_added_up(&changes, wanted))
                    .then_some(Proof::Earlier)
            })
    }

    /// The most bytes that the file can have, if it had so many `then`.
    pub fn longest(&self, then: u64) -> u64 {
        self.deeds.iter().filter_map(|it| reach(&it.0)).fold(then, u64::max)
    }

    /// Whether the job's calls can have given the file the length that it has `now`. The pages cannot tell that of zeroes.
    pub fn explains_length(&self, then: u64, now: u64) -> bool {
        planted::bug!(LengthUnchecked => return true);
        if self.caches == Caches::MayBeLost {
            return now <= self.longest(then);
        }
        let follows = |later: &Deed, it: &Deed| later.clock == it.clock && it.precedes(later);
        let cuts = || self.cuts.iter().map(|&it| &self.deeds[it].0);
        // Of each clock, the last cuts that can have made it this short, and that must have made it shorter.
        let last = |is_deep: &dyn Fn(&Deed) -> bool, time: fn(&Deed) -> u64| {
            let mut deep = Vec::from_iter(cuts().filter(|it| is_deep(it)));
            deep.sort_by_key(|it| time(it));
            Vec::from_iter(BTreeMap::from_iter(deep.into_iter().map(|it| (it.clock, it))).into_values())
        };
        let enough = last(&|it| it.cut() <= Some(now), Deed::ended);
        let deeper = last(&|it| it.cut() < Some(now) && it.end.is_some(), |it| it.call.begun);
        let gives = |(deed, site): &(Deed, Site)| {
            let may_be_torn = deed.end.is_none() && deed.cut().is_none() && *site == Site::Entered;
            reach(deed)
                .is_some_and(|it| it == now || may_be_torn && (deed.call.bytes.start..it).contains(&now))
                && !deeper.iter().any(|cut| follows(cut, deed))
        };
        let is_lost = |(deed, _): &(Deed, Site)| {
            deed.end.is_some() && reach(deed) > Some(now) && enough.iter().all(|cut| follows(deed, cut))
        };
        (then == now && deeper.is_empty() || self.deeds.iter().any(gives))
            && (then <= now || !enough.is_empty())
            && !self.deeds.iter().any(is_lost)
    }
}

/// The length that a call gives a file which is shorter.
fn reach(deed: &Deed) -> Option<u64> {
    match (deed.call.kind, deed.end) {
        (Kind::Stores | Kind::Blank { may_grow: false }, _) => None,
        (Kind::Cut, _) => deed.cut(),
        (_, Some((_, Outcome::Short { end, .. }))) => Some(end),
        (Kind::Write | Kind::Append | Kind::Extend | Kind::Blank { may_grow: true }, _) => {
            Some(deed.call.bytes.end)
        }
    }
}
