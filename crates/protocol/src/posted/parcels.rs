//! A log as its thread leaves it in shared memory, for others to apply.
//!
//! Each member has a page, its *slot*. That has a header, and then a small log's records. A larger log lies elsewhere, with its records
//! in the order of their *slices*, and the slot has the place at which each slice begins.

use super::log::Record;
use super::{Thread, join, split};
use crate::LockId;
use crate::types::call::Call;
use lockclock_memory::{Address, PAGE_SIZE, Page, PageMap};
use std::ops::Range;

const WORD: u64 = size_of::<u32>() as u64;
/// The meeting, the address of the records, and their length in words.
const SLOT_HEADER: u64 = 6;
/// The page, the name, the batch and the length of the runs.
const RECORD_HEADER: usize = 6;
/// A slot has room for their places.
const MOST_SLICES: u32 = 256;
pub(super) const SLOT_ROOM: usize = PAGE_SIZE - (SLOT_HEADER * WORD) as usize;

/// How a team's pages are shared out.
#[derive(Clone, Copy)]
pub(super) struct Slicing {
    slices: u32,
    pages: u64,
}

impl Slicing {
    /// So many `pages` in a row go to one member.
    pub fn new(members: u32, pages: u64) -> Self {
        Self { slices: members.min(MOST_SLICES), pages }
    }

    pub fn has(self, slice: u32) -> bool {
        slice < self.slices
    }

    pub fn of(self, page: Page) -> u32 {
        (page.0 / self.pages % u64::from(self.slices)) as u32
    }
}

/// What a slot's header says.
#[derive(Clone, Copy)]
pub(super) struct Parcel {
    slot: Address,
    records: Address,
    words: u64,
}

fn after(start: Address, words: u64) -> Address {
    Address(start.0 + words * WORD)
}

pub(super) fn bytes_of(records: &[Record]) -> usize {
    records.iter().map(|record| RECORD_HEADER + record.runs.len()).sum::<usize>() * WORD as usize
}

/// Leaves records for this meeting in a slot, or else in some other `room`.
pub(super) async fn write(
    mut records: Vec<Record<'_>>,
    (slot, room): (Address, Option<Address>),
    meeting: u64,
    slicing: Slicing,
    thread: &mut impl Thread,
) {
    records.sort_by_key(|record| slicing.of(record.page));
    let (start, mut words, mut places) = (room.unwrap_or(after(slot, SLOT_HEADER)), 0, Vec::new());
    for Record { batch, name, page, runs } in records {
        places.resize(slicing.of(page) as usize + 1, split(words));
        let header = [split(page.0), split(name.map_or(0, |name| name.0.0)), [batch, runs.len() as u32]];
        thread.store(after(start, words), header.as_flattened()).await;
        thread.store(after(start, words + RECORD_HEADER as u64), runs).await;
        words += (RECORD_HEADER + runs.len()) as u64;
    }
    if room.is_some() {
        places.resize(slicing.slices as usize + 1, split(words));
        thread.store(after(slot, SLOT_HEADER), places.as_flattened()).await;
    }
    thread.store(slot, [meeting, start.0, words].map(split).as_flattened()).await;
}

/// The parcels that these slots have for a meeting.
pub(super) async fn find(slots: &[Address], meeting: u64, thread: &mut impl Thread) -> Vec<Parcel> {
    thread.call(Call::Foresee(slots.iter().map(|slot| slot.page()).collect())).await;
    let mut parcels = Vec::new();
    for &slot in slots {
        let mut header = [0; SLOT_HEADER as usize];
        thread.load(slot, &mut header).await;
        let parcel = Parcel { slot, records: Address(join(&header[2..])), words: join(&header[4..]) };
        let is_current = join(&header) == meeting;
        planted::bug!(OldParcelApplied => let is_current = join(&header) != 0);
        parcels.extend(is_current.then_some(parcel));
    }
    parcels
}

impl Parcel {
    pub fn bytes(self) -> usize {
        (self.words * WORD) as usize
    }

    /// Where the records of one slice lie, or of all.
    async fn part(self, slice: Option<u32>, thread: &mut impl Thread) -> Range<u64> {
        let Some(slice) = slice.filter(|_| self.records.page() != self.slot.page()) else {
            return 0..self.words;
        };
        let mut places = [0; 4];
        thread.load(after(self.slot, SLOT_HEADER + 2 * u64::from(slice)), &mut places).await;
        join(&places)..join(&places[2..])
    }
}

/// The words of these parcels' records, one after another. With a `slice`, most records of the others are left out.
pub(super) async fn read(parcels: &[Parcel], slice: Option<u32>, thread: &mut impl Thread) -> Vec<u32> {
    let (mut parts, mut pages) = (Vec::new(), PageMap::default());
    for parcel in parcels {
        let part = parcel.part(slice, thread).await;
        if !part.is_empty() {
            let (start, last) = (after(parcel.records, part.start), after(parcel.records, part.end - 1));
            pages.add_run(start.page()..last.page().next());
            parts.push((start, (part.end - part.start) as usize));
        }
    }
    thread.call(Call::Foresee(pages)).await;
    let mut words = vec![0; parts.iter().map(|part| part.1).sum()];
    let mut rest = &mut words[..];
    for (start, length) in parts {
        thread.load(start, rest.split_off_mut(..length).expect("there is room for all")).await;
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
