//! Changes that stay encoded while they are passed on and logged.
//!
//! Decoded, a block's changes are some 200 allocations, and writing those to cold memory costs more than
//! merging them. A parcel is one buffer, and each patch is decoded just before it is used.

use crate::{Changes, Clock, Page, Patch, Stamp, wire};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;
use smallvec::SmallVec;
use std::fmt;

/// Something for each patch. Most parcels have only one.
type Patches<T> = SmallVec<[T; 1]>;

/// A [`Changes`] that can only be read. Both are encoded alike.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Parcel {
    /// Sound patches, none of them empty.
    bytes: Vec<u8>,
    /// Ascending pages, each with the end of its patch.
    index: Patches<(Page, usize)>,
    len: usize,
    latest: Stamp,
}

impl Parcel {
    /// Encodes patches for ascending pages.
    pub fn of<'a>(patches: impl Iterator<Item = (Page, &'a Patch)>) -> Self {
        Self::encode(patches.filter(|(_, patch)| !patch.is_empty()).map(|(page, patch)| (page, patch, None)))
    }

    /// The same for only those bytes of each patch whose clock is greater than the one beside it.
    pub fn since<'a>(patches: impl Iterator<Item = (Page, &'a Patch, Clock)>) -> Self {
        let newer = patches.filter(|&(_, patch, clock)| patch.clock() > clock);
        Self::encode(newer.map(|(page, patch, clock)| (page, patch, Some(clock))))
    }

    fn encode<'a>(patches: impl Iterator<Item = (Page, &'a Patch, Option<Clock>)>) -> Self {
        let patches: Patches<_> = patches.collect();
        assert!(patches.is_sorted_by(|a, b| a.0 < b.0));
        let room = patches.iter().map(|(_, patch, _)| wire::usual_size(patch)).sum();
        let mut parcel = Self { bytes: Vec::with_capacity(room), ..Self::default() };
        for (page, patch, since) in patches {
            let (len, latest) = wire::encode(patch, |layer| Some(layer.clock) > since, &mut parcel.bytes);
            parcel.note(page, len, latest);
        }
        parcel
    }

    /// How many bytes have a value.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether no byte has a value.
    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    /// How many pages have a patch.
    pub fn page_count(&self) -> usize {
        self.index.len()
    }

    /// The greatest stamp, or zero.
    pub fn latest(&self) -> Stamp {
        self.latest
    }

    /// The pages that have a patch.
    pub fn pages(&self) -> impl DoubleEndedIterator<Item = Page> {
        self.index.iter().map(|&(page, _)| page)
    }

    /// Shows `visit` each page with its patch.
    pub fn for_each(&self, mut visit: impl FnMut(Page, &Patch)) {
        let mut patch = Patch::default();
        for (page, bytes) in self.encoded() {
            wire::decode(bytes, &mut patch).expect("it has been checked");
            visit(page, &patch);
        }
    }

    fn note(&mut self, page: Page, len: usize, latest: Stamp) {
        self.index.push((page, self.bytes.len()));
        self.len += len;
        self.latest = self.latest.max(latest);
    }

    fn encoded(&self) -> impl ExactSizeIterator<Item = (Page, &[u8])> {
        let mut start = 0;
        self.index
            .iter()
            .map(move |&(page, end)| (page, &self.bytes[std::mem::replace(&mut start, end)..end]))
    }
}

impl From<&Changes> for Parcel {
    fn from(changes: &Changes) -> Self {
        Self::of(changes.iter())
    }
}

impl fmt::Debug for Parcel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut map = f.debug_map();
        self.for_each(|page, patch| _ = map.entry(&page.0, patch));
        map.finish()
    }
}

impl Serialize for Parcel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        let relative =
            |(page, bytes): (Page, _)| (page.0 - std::mem::replace(&mut last, page.0), Bytes::new(bytes));
        serializer.collect_seq(self.encoded().map(relative))
    }
}

impl<'de> Deserialize<'de> for Parcel {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Inspection)
    }
}

struct Inspection;

impl<'de> Visitor<'de> for Inspection {
    type Value = Parcel;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("patches in page order")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Parcel, A::Error> {
        let mut parcel = Parcel::default();
        let mut patches = Patches::new();
        while let Some(patch) = sequence.next_element::<(u64, &Bytes)>()? {
            patches.push(patch);
        }
        parcel.bytes.reserve_exact(patches.iter().map(|(_, bytes)| bytes.len()).sum());
        parcel.index.reserve_exact(patches.len());
        for (distance, bytes) in patches {
            let last = parcel.pages().next_back();
            let page = last
                .map_or(0, |last| last.0)
                .checked_add(distance)
                .map(Page)
                .filter(|&page| Some(page) > last);
            let (page, (len, latest)) =
                page.zip(wire::inspect(bytes)).ok_or(A::Error::custom("these bytes are not a parcel"))?;
            parcel.bytes.extend_from_slice(bytes);
            parcel.note(page, len, latest);
        }
        Ok(parcel)
    }
}
