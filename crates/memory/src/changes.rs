//! Diffs for many pages: what a section wrote, what a grant brings, or all that is bound to a lock.

use crate::{Clock, Page, PageDiff, Stamp};
use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, btree_map};
use std::fmt;
use std::ops::Range;

/// A diff for each of some pages, in page order. None of them is empty.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Changes {
    /// The lowest page. Most changes touch only one page, and so need no map.
    first: Option<(Page, PageDiff)>,
    /// Never empty. Even an empty map takes a while to walk and to drop.
    rest: Option<BTreeMap<Page, PageDiff>>,
}

impl Changes {
    /// Whether no byte has a value.
    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    /// How many bytes have a value.
    pub fn len(&self) -> usize {
        self.diffs().map(PageDiff::len).sum()
    }

    /// How many pages have a diff.
    pub fn page_count(&self) -> usize {
        usize::from(self.first.is_some()) + self.rest.as_ref().map_or(0, BTreeMap::len)
    }

    /// One page's diff.
    pub fn get(&self, page: Page) -> Option<&PageDiff> {
        match &self.first {
            Some((first, diff)) if *first == page => Some(diff),
            _ => self.rest.as_ref()?.get(&page),
        }
    }

    fn get_mut(&mut self, page: Page) -> Option<&mut PageDiff> {
        match &mut self.first {
            Some((first, diff)) if *first == page => Some(diff),
            _ => self.rest.as_mut()?.get_mut(&page),
        }
    }

    /// Each page with its diff.
    pub fn iter(&self) -> impl Iterator<Item = (Page, &PageDiff)> {
        let mut first = self.first.as_ref().map(|(page, diff)| (*page, diff));
        let mut rest = self.rest.as_ref().map(BTreeMap::iter);
        std::iter::from_fn(move || {
            first.take().or_else(|| rest.as_mut()?.next().map(|(&page, diff)| (page, diff)))
        })
    }

    /// The pages that have a diff.
    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.iter().map(|(page, _)| page)
    }

    /// Those of them that lie in a range.
    pub fn pages_within(&self, pages: Range<Page>) -> impl Iterator<Item = Page> {
        let first = self.first.as_ref().map(|it| it.0).filter(|page| pages.contains(page));
        first
            .into_iter()
            .chain(self.rest.iter().flat_map(move |rest| rest.range(pages.clone()).map(|it| *it.0)))
    }

    fn diffs(&self) -> impl Iterator<Item = &PageDiff> {
        self.iter().map(|(_, diff)| diff)
    }

    /// Changes every diff, and drops those that this leaves empty.
    fn change_all(&mut self, change: impl Fn(Page, &mut PageDiff)) {
        let is_left = |page, diff: &mut PageDiff| {
            change(page, diff);
            !diff.is_empty()
        };
        if let Some(rest) = &mut self.rest {
            rest.retain(|&page, diff| is_left(page, diff));
        }
        self.first.take_if(|(page, diff)| !is_left(*page, diff));
        self.close_up();
    }

    /// Restores the invariants after a removal.
    fn close_up(&mut self) {
        if let Some(rest) = &mut self.rest {
            self.first = self.first.take().or_else(|| rest.pop_first());
            self.rest.take_if(|rest| rest.is_empty());
        }
    }

    /// Takes one page's diff out.
    pub fn remove(&mut self, page: Page) -> Option<PageDiff> {
        let first = self.first.take_if(|(first, _)| *first == page).map(|(_, diff)| diff);
        let diff = first.or_else(|| self.rest.as_mut()?.remove(&page));
        self.close_up();
        diff
    }

    /// Merges `diff` into the page's.
    pub fn add(&mut self, page: Page, diff: &PageDiff) {
        match self.get_mut(page) {
            Some(own) => _ = own.merge(diff),
            None => self.insert(page, diff.clone()),
        }
    }

    /// As [`Self::add`], without a copy if the page has no diff yet.
    pub fn absorb(&mut self, page: Page, diff: PageDiff) {
        match self.get_mut(page) {
            Some(own) => _ = own.merge(&diff),
            None => self.insert(page, diff),
        }
    }

    fn insert(&mut self, page: Page, diff: PageDiff) {
        if diff.is_empty() {
            return;
        }
        let Some(first) = &mut self.first else { return self.first = Some((page, diff)) };
        let (page, diff) = if page < first.0 { std::mem::replace(first, (page, diff)) } else { (page, diff) };
        self.rest.get_or_insert_default().insert(page, diff);
    }

    /// Merges page by page, as [`PageDiff::merge`] does.
    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(page, diff)| self.add(page, diff));
    }

    /// Drops the bytes for which `by` has a stamp at least as late.
    pub fn drop_covered(&mut self, by: &Self) {
        if self.page_count() < by.page_count() {
            return self
                .change_all(|page, diff| by.get(page).into_iter().for_each(|it| diff.drop_covered(it)));
        }
        for (page, covering) in by.iter() {
            if let Some(mut diff) = self.remove(page) {
                diff.drop_covered(covering);
                self.insert(page, diff);
            }
        }
    }

    /// Gives every byte this clock.
    pub fn set_clock(&mut self, clock: Clock) {
        self.change_all(|_, diff| diff.set_clock(clock));
    }

    /// The bytes whose clock is greater than `clock`.
    #[must_use]
    pub fn since(&self, clock: Clock) -> Self {
        let newer = self.iter().filter(|(_, diff)| diff.clock() > clock);
        newer.map(|(page, diff)| (page, diff.since(clock))).collect()
    }

    /// The length of [`Self::since`].
    pub fn len_since(&self, clock: Clock) -> usize {
        self.diffs().map(|diff| diff.len_since(clock)).sum()
    }

    /// Drops the bytes whose clock is `clock` or less.
    pub fn forget_through(&mut self, clock: Clock) {
        self.change_all(|_, diff| diff.forget_through(clock));
    }

    /// The greatest stamp, or zero.
    pub fn latest(&self) -> Stamp {
        self.diffs().map(PageDiff::latest).fold(Stamp::ZERO, Stamp::max)
    }

    /// The least stamp.
    pub fn oldest(&self) -> Option<Stamp> {
        self.diffs().filter_map(PageDiff::oldest).min()
    }
}

impl IntoIterator for Changes {
    type Item = (Page, PageDiff);
    type IntoIter = IntoDiffs;

    fn into_iter(self) -> IntoDiffs {
        IntoDiffs { first: self.first, rest: self.rest.map(BTreeMap::into_iter) }
    }
}

/// The diffs of some [`Changes`], in page order.
pub struct IntoDiffs {
    first: Option<(Page, PageDiff)>,
    rest: Option<btree_map::IntoIter<Page, PageDiff>>,
}

impl Iterator for IntoDiffs {
    type Item = (Page, PageDiff);

    fn next(&mut self) -> Option<Self::Item> {
        self.first.take().or_else(|| self.rest.as_mut()?.next())
    }
}

impl Extend<(Page, PageDiff)> for Changes {
    fn extend<I: IntoIterator<Item = (Page, PageDiff)>>(&mut self, diffs: I) {
        diffs.into_iter().for_each(|(page, diff)| self.absorb(page, diff));
    }
}

impl FromIterator<(Page, PageDiff)> for Changes {
    fn from_iter<I: IntoIterator<Item = (Page, PageDiff)>>(diffs: I) -> Self {
        let mut changes = Self::default();
        changes.extend(diffs);
        changes
    }
}

impl fmt::Debug for Changes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter().map(|(page, diff)| (page.0, diff))).finish()
    }
}

/// A sequence of diffs, each after its page's distance from the page before.
impl Serialize for Changes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.page_count()))?;
        let mut last = 0;
        for (page, diff) in self.iter() {
            sequence.serialize_element(&(page.0 - std::mem::replace(&mut last, page.0), diff))?;
        }
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Changes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(PageDiffs)
    }
}

struct PageDiffs;

impl<'de> Visitor<'de> for PageDiffs {
    type Value = Changes;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("diffs in page order")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Changes, A::Error> {
        let mut changes = Changes::default();
        let mut page = 0_u64;
        while let Some((distance, diff)) = sequence.next_element()? {
            page = page
                .checked_add(distance)
                .ok_or_else(|| serde::de::Error::custom("there is no such page"))?;
            changes.absorb(Page(page), diff);
        }
        Ok(changes)
    }
}
