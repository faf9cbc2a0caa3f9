//! A log as its thread leaves it in shared memory, for others to apply.
//!
//! Each member has a page, its *slot*, which begins with a header. A parcel's records are in the order of their *slices*, which are runs
//! of pages, and its *index* has the place at which each slice begins. What does not fit in the slot lies elsewhere.

use super::log::Record;
use super::{Thread, join, split};
use crate::types::call::Call;
use crate::{Limits, LockId};
use lockclock_memory::{Address, PAGE_SIZE, Page, PageMap};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const WORD: u64 = size_of::<u32>() as u64;
/// The meeting, and then the address and the length in words of the index, and of the records.
const SLOT_HEADER: u64 = 10;
/// Is added to the meeting by a member that has more for a later [round](super::rounds).
const HAS_MORE: u64 = 1 << 63;
/// The page, the name, the batch and the length of the runs.
const RECORD_HEADER: usize = 6;
/// A slice, and its place.
const INDEX_ENTRY: usize = 4;
/// Each of them reads every slot.
const MOST_APPLIERS: u32 = 256;
const SLOT_WORDS: u64 = PAGE_SIZE as u64 / WORD - SLOT_HEADER;

/// Some words in shared memory.
#[derive(Clone, Copy)]
pub(super) struct Span {
    start: Address,
    words: u64,
}

impl Span {
    fn part(self, words: Range<u64>) -> Self {
        Self { start: after(self.start, words.start), words: words.end - words.start }
    }

    pub fn bytes(self) -> usize {
        (self.words * WORD) as usize
    }
}

/// What a slot says.
pub(super) struct Parcel {
    member: u32,
    pub has_more: bool,
    pub records: Span,
    /// The records of each slice that it has.
    slices: Vec<(u64, Span)>,
}

fn after(start: Address, words: u64) -> Address {
    Address(start.0 + words * WORD)
}

/// A log that is ready to be left.
pub(super) struct Packed<'a> {
    records: Vec<Record<'a>>,
    index: Vec<u32>,
    words: u64,
    fits: bool,
}

impl<'a> Packed<'a> {
    pub fn new(mut records: Vec<Record<'a>>, limits: &Limits) -> Self {
        let slice_of = |record: &Record| record.page.0 / limits.slice_pages;
        records.sort_by_key(slice_of);
        let (mut index, mut words) = (Vec::new(), 0);
        for slice in records.chunk_by(|one, other| slice_of(one) == slice_of(other)) {
            index.extend([slice_of(&slice[0]), words].map(split).as_flattened());
            words += slice.iter().map(|record| (RECORD_HEADER + record.runs.len()) as u64).sum::<u64>();
        }
        let fits = index.len() as u64 + words <= SLOT_WORDS.min(limits.sliced_bytes as u64 / WORD);
        Self { records, index, words, fits }
    }

    /// The room that it needs beyond its slot, if any.
    pub fn bytes_elsewhere(&self) -> Option<usize> {
        (!self.fits).then(|| ((self.words + self.index.len() as u64) * WORD) as usize)
    }

    /// Leaves it for this meeting.
    pub async fn write(
        self,
        slot: Address,
        room: Option<Address>,
        meeting: u64,
        has_more: bool,
        thread: &mut impl Thread,
    ) {
        let meeting = if has_more { meeting | HAS_MORE } else { meeting };
        let (in_slot, length) = (after(slot, SLOT_HEADER), self.index.len() as u64);
        let start = room.unwrap_or(after(in_slot, length));
        let index = if length <= SLOT_WORDS { in_slot } else { after(start, self.words) };
        let mut place = start;
        for Record { batch, name, page, runs } in self.records {
            let header = [split(page.0), split(name.map_or(0, |name| name.0.0)), [batch, runs.len() as u32]];
            thread.store(place, header.as_flattened()).await;
            thread.store(after(place, RECORD_HEADER as u64), runs).await;
            place = after(place, (RECORD_HEADER + runs.len()) as u64);
        }
        thread.store(index, &self.index).await;
        thread.store(slot, [meeting, index.0, length, start.0, self.words].map(split).as_flattened()).await;
    }
}

/// The parcels that these slots have for a meeting.
pub(super) async fn find(slots: &[Address], meeting: u64, thread: &mut impl Thread) -> Vec<Parcel> {
    thread.call(Call::Foresee(slots.iter().map(|slot| slot.page()).collect())).await;
    let (mut parcels, mut indices) = (Vec::new(), Vec::new());
    for (member, &slot) in (0..).zip(slots) {
        let mut header = [0; SLOT_HEADER as usize];
        thread.load(slot, &mut header).await;
        let span = |at: usize| Span { start: Address(join(&header[at..])), words: join(&header[at + 2..]) };
        let is_current = join(&header) & !HAS_MORE == meeting;
        planted::bug!(OldParcelApplied => let is_current = join(&header) != 0);
        if is_current {
            parcels.push(Parcel {
                member,
                has_more: join(&header) & HAS_MORE != 0,
                records: span(6),
                slices: Vec::new(),
            });
            indices.push(span(2));
        }
    }
    let words = read(&indices, thread).await;
    let mut rest = &words[..];
    for (parcel, index) in parcels.iter_mut().zip(indices) {
        let entries = rest.split_off(..index.words as usize).expect("all were read").chunks(INDEX_ENTRY);
        let ends = entries.clone().skip(1).map(|entry| join(&entry[2..])).chain([parcel.records.words]);
        let slice = |(entry, end): (&[u32], _)| (join(entry), parcel.records.part(join(&entry[2..])..end));
        parcel.slices = entries.zip(ends).map(slice).collect();
    }
    parcels
}

pub(super) fn count_slices(parcels: &[Parcel]) -> usize {
    BTreeSet::from_iter(parcels.iter().flat_map(|parcel| &parcel.slices).map(|&(slice, _)| slice)).len()
}

/// The member that applies slices for this one, in a team of that size. It is probably on the same node.
pub(super) fn applier_for(member: u32, members: u32) -> u32 {
    member - member % members.div_ceil(MOST_APPLIERS)
}

/// The records that a member is to apply, in the order of the parcels.
///
/// Each slice goes to one of those that have posted to it. So a sum that all add to is shared out evenly, and updates that each scatters
/// over its own part of a grid stay where those pages are.
pub(super) fn share_of(parcels: &[Parcel], member: u32, members: u32) -> Vec<Span> {
    let mut posters = BTreeMap::<u64, Vec<u32>>::new();
    for parcel in parcels {
        parcel.slices.iter().for_each(|&(slice, _)| posters.entry(slice).or_default().push(parcel.member));
    }
    let is_own = |slice: u64| {
        let posters = &posters[&slice];
        planted::bug!(SliceAppliedByEveryPoster => return posters.contains(&member));
        applier_for(posters[(slice % posters.len() as u64) as usize], members) == member
    };
    parcels.iter().flat_map(|parcel| &parcel.slices).filter(|it| is_own(it.0)).map(|it| it.1).collect()
}

/// All these words, one after another.
pub(super) async fn read(spans: &[Span], thread: &mut impl Thread) -> Vec<u32> {
    let mut pages = PageMap::default();
    for span in spans.iter().filter(|span| span.words > 0) {
        pages.add_run(span.start.page()..after(span.start, span.words - 1).page().next());
    }
    thread.call(Call::Foresee(pages)).await;
    let mut words = vec![0; spans.iter().map(|span| span.words as usize).sum()];
    let mut rest = &mut words[..];
    for span in spans {
        thread.load(span.start, rest.split_off_mut(..span.words as usize).expect("there is room")).await;
    }
    words
}

/// The records in such words.
pub(super) fn records(mut words: &[u32]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || {
        let header = words.split_off(..RECORD_HEADER)?;
        let name = Some(join(&header[2..])).filter(|&name| name != 0).map(|name| LockId(Address(name)));
        let runs = words.split_off(..header[5] as usize).expect("a record is whole");
        Some(Record { batch: header[4], name, page: Page(join(header)), runs })
    })
}
