//! Changes that stay encoded while they are passed on and logged.
//!
//! Decoding a block's changes takes some 200 allocations, and writing those to cold memory costs more than merging
//! them. So they stay in one buffer, and each page's diff is decoded just before it is used.

use crate::{Changes, Clock, PAGE_SIZE, Page, PageDiff, Stamp, wire};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;
use smallvec::SmallVec;
use std::fmt;

/// One entry for each page. Most changes touch only one page.
type PageDiffs<T> = SmallVec<[T; 1]>;

/// A [`Changes`] that can only be read. Both are encoded alike.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct EncodedDiff {
    /// The pages' diffs, one after another. Each is known to decode, and none is empty.
    bytes: Vec<u8>,
    /// The pages in ascending order, each with the offset at which its diff ends.
    index: PageDiffs<(Page, usize)>,
    len: usize,
    latest: Stamp,
}

impl EncodedDiff {
    /// Encodes diffs for ascending pages.
    pub fn of<'a>(diffs: impl Iterator<Item = (Page, &'a PageDiff)>) -> Self {
        Self::encode(diffs.filter(|(_, diff)| !diff.is_empty()).map(|(page, diff)| (page, diff, None)))
    }

    /// The same for only those bytes of each diff whose clock is greater than the one beside it.
    pub fn since<'a>(diffs: impl Iterator<Item = (Page, &'a PageDiff, Clock)>) -> Self {
        let newer = diffs.filter(|&(_, diff, clock)| diff.clock() > clock);
        Self::encode(newer.map(|(page, diff, clock)| (page, diff, Some(clock))))
    }

    fn encode<'a>(diffs: impl Iterator<Item = (Page, &'a PageDiff, Option<Clock>)>) -> Self {
        let diffs: PageDiffs<_> = diffs.collect();
        assert!(diffs.is_sorted_by(|a, b| a.0 < b.0));
        let room = diffs.iter().map(|(_, diff, _)| wire::usual_size(diff)).sum();
        let mut encoded_diff = Self { bytes: Vec::with_capacity(room), ..Self::default() };
        for (page, diff, since) in diffs {
            let (len, latest) =
                wire::encode(diff, |layer| Some(layer.clock) > since, &mut encoded_diff.bytes);
            encoded_diff.note(page, len, latest);
        }
        encoded_diff
    }

    /// How many bytes have a value.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether no byte has a value.
    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    /// Whether every byte of each of its pages has a value.
    pub fn is_whole(&self) -> bool {
        self.len == self.page_count() * PAGE_SIZE
    }

    /// How many pages have a diff.
    pub fn page_count(&self) -> usize {
        self.index.len()
    }

    /// The greatest stamp, or zero.
    pub fn latest(&self) -> Stamp {
        self.latest
    }

    /// The pages that have a diff.
    pub fn pages(&self) -> impl DoubleEndedIterator<Item = Page> {
        self.index.iter().map(|&(page, _)| page)
    }

    /// Shows `visit` each page with its diff.
    pub fn for_each(&self, mut visit: impl FnMut(Page, &PageDiff)) {
        let mut diff = PageDiff::default();
        for (page, bytes) in self.encoded() {
            wire::decode(bytes, &mut diff).expect("it has been checked");
            visit(page, &diff);
        }
    }

    /// One page's diff.
    pub fn get(&self, page: Page) -> Option<PageDiff> {
        let (mut diff, (_, bytes)) = (PageDiff::default(), self.encoded().find(|&(it, _)| it == page)?);
        wire::decode(bytes, &mut diff).expect("it has been checked");
        Some(diff)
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

impl From<&Changes> for EncodedDiff {
    fn from(changes: &Changes) -> Self {
        Self::of(changes.iter())
    }
}

impl fmt::Debug for EncodedDiff {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut map = f.debug_map();
        self.for_each(|page, diff| _ = map.entry(&page.0, diff));
        map.finish()
    }
}

impl Serialize for EncodedDiff {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        let relative =
            |(page, bytes): (Page, _)| (page.0 - std::mem::replace(&mut last, page.0), Bytes::new(bytes));
        serializer.collect_seq(self.encoded().map(relative))
    }
}

impl<'de> Deserialize<'de> for EncodedDiff {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Inspection)
    }
}

struct Inspection;

impl<'de> Visitor<'de> for Inspection {
    type Value = EncodedDiff;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("diffs in page order")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<EncodedDiff, A::Error> {
        let mut encoded_diff = EncodedDiff::default();
        let mut diffs = PageDiffs::new();
        while let Some(diff) = sequence.next_element::<(u64, &Bytes)>()? {
            diffs.push(diff);
        }
        encoded_diff.bytes.reserve_exact(diffs.iter().map(|(_, bytes)| bytes.len()).sum());
        encoded_diff.index.reserve_exact(diffs.len());
        let mut layers = Vec::new();
        for (distance, bytes) in diffs {
            let last = encoded_diff.pages().next_back();
            let page = last
                .map_or(0, |last| last.0)
                .checked_add(distance)
                .map(Page)
                .filter(|&page| Some(page) > last);
            let (page, (len, latest)) = page
                .zip(wire::inspect(bytes, &mut layers))
                .ok_or(A::Error::custom("these bytes are not an encoded diff"))?;
            encoded_diff.bytes.extend_from_slice(bytes);
            encoded_diff.note(page, len, latest);
        }
        Ok(encoded_diff)
    }
}
