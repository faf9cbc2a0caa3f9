//! Patches for many pages: a diff, a grant, or all that is bound to a lock.

use crate::{Clock, Page, Patch, Stamp};
use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, btree_map};
use std::iter::Chain;
use std::{fmt, option};

/// A patch for each of some pages, in page order. None of them is empty.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Changes {
    /// The lowest page. Most changes have no other, and so need no map.
    first: Option<(Page, Patch)>,
    rest: BTreeMap<Page, Patch>,
}

impl Changes {
    /// Whether no byte has a value.
    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    /// How many bytes have a value.
    pub fn len(&self) -> usize {
        self.patches().map(Patch::len).sum()
    }

    /// How many pages have a patch.
    pub fn page_count(&self) -> usize {
        usize::from(self.first.is_some()) + self.rest.len()
    }

    /// One page's patch.
    pub fn get(&self, page: Page) -> Option<&Patch> {
        match &self.first {
            Some((first, patch)) if *first == page => Some(patch),
            _ => self.rest.get(&page),
        }
    }

    fn get_mut(&mut self, page: Page) -> Option<&mut Patch> {
        match &mut self.first {
            Some((first, patch)) if *first == page => Some(patch),
            _ => self.rest.get_mut(&page),
        }
    }

    /// Each page with its patch.
    pub fn iter(&self) -> impl Iterator<Item = (Page, &Patch)> {
        let first = self.first.iter().map(|(page, patch)| (*page, patch));
        first.chain(self.rest.iter().map(|(&page, patch)| (page, patch)))
    }

    /// The pages that have a patch.
    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.iter().map(|(page, _)| page)
    }

    fn patches(&self) -> impl Iterator<Item = &Patch> {
        self.iter().map(|(_, patch)| patch)
    }

    fn patches_mut(&mut self) -> impl Iterator<Item = &mut Patch> {
        self.first.iter_mut().map(|(_, patch)| patch).chain(self.rest.values_mut())
    }

    /// Takes one page's patch out.
    pub fn remove(&mut self, page: Page) -> Option<Patch> {
        let Some((_, patch)) = self.first.take_if(|(first, _)| *first == page) else {
            return self.rest.remove(&page);
        };
        self.first = self.rest.pop_first();
        Some(patch)
    }

    /// Merges `patch` into the page's.
    pub fn add(&mut self, page: Page, patch: &Patch) {
        match self.get_mut(page) {
            Some(own) => _ = own.merge(patch),
            None => self.insert(page, patch.clone()),
        }
    }

    /// As [`Self::add`], without a copy if the page has no patch yet.
    pub fn absorb(&mut self, page: Page, patch: Patch) {
        match self.get_mut(page) {
            Some(own) => _ = own.merge(&patch),
            None => self.insert(page, patch),
        }
    }

    fn insert(&mut self, page: Page, patch: Patch) {
        if patch.is_empty() {
            return;
        }
        let is_lowest = self.first.as_ref().is_none_or(|(first, _)| page < *first);
        self.rest.extend(if is_lowest { self.first.replace((page, patch)) } else { Some((page, patch)) });
    }

    /// Merges page by page, as [`Patch::merge`] does.
    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(page, patch)| self.add(page, patch));
    }

    /// Gives every byte this clock.
    pub fn set_clock(&mut self, clock: Clock) {
        self.patches_mut().for_each(|patch| patch.set_clock(clock));
    }

    /// The bytes whose clock is greater than `clock`.
    #[must_use]
    pub fn since(&self, clock: Clock) -> Self {
        let newer = self.iter().filter(|(_, patch)| patch.clock() > clock);
        newer.map(|(page, patch)| (page, patch.since(clock))).collect()
    }

    /// The length of [`Self::since`].
    pub fn len_since(&self, clock: Clock) -> usize {
        self.patches().map(|patch| patch.len_since(clock)).sum()
    }

    /// Drops the bytes whose clock is `clock` or less.
    pub fn forget_through(&mut self, clock: Clock) {
        self.patches_mut().for_each(|patch| patch.forget_through(clock));
        self.rest.retain(|_, patch| !patch.is_empty());
        self.first = self.first.take().filter(|(_, patch)| !patch.is_empty()).or_else(|| self.rest.pop_first());
    }

    /// The greatest stamp, or zero.
    pub fn latest(&self) -> Stamp {
        self.patches().map(Patch::latest).fold(Stamp::ZERO, Stamp::max)
    }

    /// The least stamp.
    pub fn oldest(&self) -> Option<Stamp> {
        self.patches().filter_map(Patch::oldest).min()
    }
}

impl IntoIterator for Changes {
    type Item = (Page, Patch);
    type IntoIter = Chain<option::IntoIter<(Page, Patch)>, btree_map::IntoIter<Page, Patch>>;

    fn into_iter(self) -> Self::IntoIter {
        self.first.into_iter().chain(self.rest)
    }
}

impl Extend<(Page, Patch)> for Changes {
    fn extend<I: IntoIterator<Item = (Page, Patch)>>(&mut self, patches: I) {
        patches.into_iter().for_each(|(page, patch)| self.absorb(page, patch));
    }
}

impl FromIterator<(Page, Patch)> for Changes {
    fn from_iter<I: IntoIterator<Item = (Page, Patch)>>(patches: I) -> Self {
        let mut changes = Self::default();
        changes.extend(patches);
        changes
    }
}

impl fmt::Debug for Changes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter().map(|(page, patch)| (page.0, patch))).finish()
    }
}

/// A sequence of patches, each after its page's distance from the page before.
impl Serialize for Changes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.page_count()))?;
        let mut last = 0;
        for (page, patch) in self.iter() {
            sequence.serialize_element(&(page.0 - std::mem::replace(&mut last, page.0), patch))?;
        }
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Changes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Patches)
    }
}

struct Patches;

impl<'de> Visitor<'de> for Patches {
    type Value = Changes;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("patches in page order")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Changes, A::Error> {
        let mut changes = Changes::default();
        let mut page = 0_u64;
        while let Some((distance, patch)) = sequence.next_element()? {
            page = page
                .checked_add(distance)
                .ok_or_else(|| serde::de::Error::custom("there is no such page"))?;
            changes.absorb(Page(page), patch);
        }
        Ok(changes)
    }
}
