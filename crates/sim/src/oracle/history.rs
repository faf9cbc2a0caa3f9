//! Every write ever made to every byte, and what that allows a load or a store to do.

use fixedbitset::FixedBitSet;
use lockclock_memory::{Address, PAGE_SIZE, Page};
use lockclock_protocol::{LockId, WorkerId};
use rustc_hash::FxHashMap;

/// A batch, by its place in [`History::batches`].
pub type BatchId = usize;

/// The writes that one worker makes between two steps of synchronisation. They share one fate.
#[derive(Clone, Debug)]
pub struct Batch {
    pub writer: WorkerId,
    /// The locks that they are bound to: all that were held.
    pub locks: Vec<LockId>,
    pub fate: Fate,
    /// It was held back, and its writer has died. Those who know of it may find it whole or absent.
    pub is_in_doubt: bool,
}

impl Batch {
    /// Its section will never be saved.
    pub fn discard(&mut self) {
        self.fate = Fate::Lost;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Made outside any lock, and not yet published. Others may see it all the same.
    Private,
    /// Made in a section that is still open. Nobody else may see it.
    Open,
    /// An unlock or a publication has begun to pass it on.
    Offered,
    /// Discarded. Nobody may see it.
    Lost,
}

/// The batches that someone is entitled to see.
#[derive(Clone, Debug, Default)]
pub struct Knowledge(FixedBitSet);

impl Knowledge {
    pub fn add(&mut self, batch: BatchId) {
        self.0.grow_and_insert(batch);
    }

    pub fn learn(&mut self, other: &Self) {
        self.0.union_with(&other.0);
    }

    pub fn has(&self, batch: BatchId) -> bool {
        self.0.contains(batch)
    }

    pub fn among(&self, is_kept: impl Fn(BatchId) -> bool) -> Self {
        Self(self.0.ones().filter(|&batch| is_kept(batch)).collect())
    }

    pub fn without(&self, batches: &[BatchId]) -> Self {
        let mut rest = self.clone();
        batches.iter().for_each(|&batch| rest.0.remove(batch));
        rest
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub batch: BatchId,
    /// `None` in memory that was freed or is being reused, which may hold anything.
    pub value: Option<u8>,
    /// The write before it, to the same byte.
    earlier: Option<u32>,
}

#[derive(Clone, Default)]
pub struct History {
    pub batches: Vec<Batch>,
    writes: Vec<Write>,
    latest: FxHashMap<Page, Vec<Option<u32>>>,
}

impl History {
    pub fn new_batch(&mut self, writer: WorkerId, locks: Vec<LockId>) -> BatchId {
        let fate = if locks.is_empty() { Fate::Private } else { Fate::Open };
        self.batches.push(Batch { writer, locks, fate, is_in_doubt: false });
        self.batches.len() - 1
    }

    pub fn record(&mut self, at: Address, batch: BatchId, value: Option<u8>) {
        let latest = &mut self.latest.entry(at.page()).or_insert_with(|| vec![None; PAGE_SIZE])[at.offset()];
        self.writes.push(Write { batch, value, earlier: latest.replace(self.writes.len() as u32) });
    }

    /// The pages that have been written.
    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.latest.keys().copied()
    }

    /// The writes to a byte that are not lost, latest first.
    pub fn writes(&self, at: Address) -> impl Iterator<Item = Write> {
        self.writes_from(self.latest.get(&at.page()).and_then(|page| page[at.offset()]))
    }

    fn writes_from(&self, latest: Option<u32>) -> impl Iterator<Item = Write> {
        let write = |index: Option<u32>| Some(self.writes[index? as usize]);
        std::iter::successors(write(latest), move |later| write(later.earlier))
            .filter(|write| self.batches[write.batch].fate != Fate::Lost)
    }

    /// Whether a worker with this knowledge can use the byte without a race.
    pub fn is_settled(&self, at: Address, known: &Knowledge) -> bool {
        self.writes(at).next().is_none_or(|latest| self.is_sure(latest.batch, known))
    }

    fn is_sure(&self, batch: BatchId, known: &Knowledge) -> bool {
        known.has(batch) && !self.batches[batch].is_in_doubt
    }

    /// Checks a load within one page. Gives how many of its bytes were settled, or else the first that is wrong.
    pub fn check(&self, start: Address, values: &[u8], known: &Knowledge) -> Result<u64, Address> {
        let page = self.latest.get(&start.page()).map_or(&[None; PAGE_SIZE][..], Vec::as_slice);
        // The last batch that was found to be known and not lost. Neighbours are often of the same one.
        let (mut settled, mut trusted) = (0, None);
        for ((at, &latest), &value) in (start.0..).map(Address).zip(&page[start.offset()..]).zip(values) {
            let write = latest.map(|index| &self.writes[index as usize]);
            if write.map_or(value == 0, |write| Some(write.batch) == trusted && write.value == Some(value)) {
                settled += 1;
            } else if !self.allows(latest, known, value) {
                return Err(at);
            } else {
                let batch = self.writes_from(latest).next().map(|write| write.batch);
                trusted = batch.filter(|&batch| self.is_sure(batch, known));
                settled += u64::from(trusted == batch);
            }
        }
        Ok(settled)
    }

    /// A load gives the latest write that the reader knows of. If it races with later ones it may give one of
    /// those instead, but never an older one, a lost one, or one from another's open section.
    fn allows(&self, latest: Option<u32>, known: &Knowledge, value: u8) -> bool {
        for write in self.writes_from(latest) {
            let matches = write.value.is_none_or(|written| written == value);
            if self.is_sure(write.batch, known) {
                return matches;
            }
            if matches && self.batches[write.batch].fate != Fate::Open {
                return true;
            }
        }
        value == 0
    }

    /// The latest value of the 8 bytes at `at`.
    pub fn word(&self, at: Address) -> u64 {
        let byte = |index| self.writes(Address(at.0 + index as u64)).next().and_then(|write| write.value);
        u64::from_le_bytes(std::array::from_fn(|index| byte(index).unwrap_or(0)))
    }

    /// A byte's recent past, for the report of a wrong load.
    pub fn explain(&self, at: Address, known: &Knowledge) -> String {
        const SHOWN: usize = 6;
        let line = |Write { batch, value, .. }| {
            let seen = if known.has(batch) { "known" } else { "not known" };
            format!("\n  {value:?} in batch {batch}, {seen}: {:?}", self.batches[batch])
        };
        self.writes(at).take(SHOWN).map(line).collect()
    }
}
