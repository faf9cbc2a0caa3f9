//! Patches for many pages: a diff, a grant, or all that is bound to a lock.

use crate::{Clock, Page, Patch, Stamp};
use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, btree_map};
use std::fmt;

/// A patch for each of some pages, in page order. None of them is empty.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Changes(BTreeMap<Page, Patch>);

impl Changes {
    /// Whether no byte has a value.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many bytes have a value.
    pub fn len(&self) -> usize {
        self.0.values().map(Patch::len).sum()
    }

    /// How many pages have a patch.
    pub fn page_count(&self) -> usize {
        self.0.len()
    }

    /// One page's patch.
    pub fn get(&self, page: Page) -> Option<&Patch> {
        self.0.get(&page)
    }

    /// Each page with its patch.
    pub fn iter(&self) -> impl Iterator<Item = (Page, &Patch)> {
        self.0.iter().map(|(&page, patch)| (page, patch))
    }

    /// The pages that have a patch.
    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.0.keys().copied()
    }

    /// Takes one page's patch out.
    pub fn remove(&mut self, page: Page) -> Option<Patch> {
        self.0.remove(&page)
    }

    /// Merges `patch` into the page's.
    pub fn add(&mut self, page: Page, patch: &Patch) {
        if !patch.is_empty() {
            self.0.entry(page).and_modify(|own| _ = own.merge(patch)).or_insert_with(|| patch.clone());
        }
    }

    /// As [`Self::add`], without a copy if the page has no patch yet.
    pub fn absorb(&mut self, page: Page, patch: Patch) {
        if !patch.is_empty() {
            self.0.entry(page).and_modify(|own| _ = own.merge(&patch)).or_insert(patch);
        }
    }

    /// Merges page by page, as [`Patch::merge`] does.
    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(page, patch)| self.add(page, patch));
    }

    /// Gives every byte this clock.
    pub fn set_clock(&mut self, clock: Clock) {
        self.0.values_mut().for_each(|patch| patch.set_clock(clock));
    }

    /// The bytes whose clock is greater than `clock`.
    #[must_use]
    pub fn since(&self, clock: Clock) -> Self {
        let newer = self.iter().filter(|(_, patch)| patch.clock() > clock);
        newer.map(|(page, patch)| (page, patch.since(clock))).collect()
    }

    /// The length of [`Self::since`].
    pub fn len_since(&self, clock: Clock) -> usize {
        self.0.values().map(|patch| patch.len_since(clock)).sum()
    }

    /// Drops the bytes whose clock is `clock` or less.
    pub fn forget_through(&mut self, clock: Clock) {
        self.0.retain(|_, patch| {
            patch.forget_through(clock);
            !patch.is_empty()
        });
    }

    /// The greatest stamp, or zero.
    pub fn latest(&self) -> Stamp {
        self.0.values().map(Patch::latest).fold(Stamp::ZERO, Stamp::max)
    }

    /// The least stamp.
    pub fn oldest(&self) -> Option<Stamp> {
        self.0.values().filter_map(Patch::oldest).min()
    }
}

impl IntoIterator for Changes {
    type Item = (Page, Patch);
    type IntoIter = btree_map::IntoIter<Page, Patch>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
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
