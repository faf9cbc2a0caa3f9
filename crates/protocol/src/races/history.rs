//! A node's part as a home: each page's latest records, with which it compares a new one.

use crate::NodeId;
use crate::wire::{Clue, Race, WriteRecord};
use lockclock_memory::{Address, Page};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

/// The records that are kept of one node's writes to one page.
const PER_WRITER: usize = 16;
/// After so many more records, the pages that have had none since the last time are forgotten. Each takes about 700 bytes.
const PER_GENERATION: usize = 1 << 17;
/// The records whose races with a new one are reported. Where many nodes race, more would only repeat those.
const MOST_RIVALS: usize = 3;

type Pages = FxHashMap<Page, Vec<(NodeId, WriteRecord)>>;

#[derive(Default)]
pub(crate) struct History {
    young: Pages,
    old: Pages,
    young_records: usize,
}

impl History {
    /// Keeps a record, and gives its races with the earlier ones.
    pub fn add(&mut self, writer: NodeId, new: WriteRecord) -> Vec<Race> {
        if self.young_records >= PER_GENERATION {
            (self.old, self.young_records) = (std::mem::take(&mut self.young), 0);
        }
        let records = self.young.entry(new.page).or_insert_with(|| {
            self.old.remove(&new.page).inspect(|it| self.young_records += it.len()).unwrap_or_default()
        });
        let is_unordered = |it: &WriteRecord| it.found > new.acquired && new.found > it.acquired;
        let rivals = records.iter().rev().filter(|(node, it)| *node != writer && is_unordered(it));
        let races = rivals.filter_map(|(node, it)| races_between([(*node, it), (writer, &new)]));
        let races = races.take(MOST_RIVALS).flatten().collect();

        let own = || (0..records.len()).filter(|&index| records[index].0 == writer);
        match own().next().filter(|_| own().count() >= PER_WRITER) {
            Some(oldest) => _ = records.remove(oldest),
            None => self.young_records += 1,
        }
        records.push((writer, new));
        races
    }
}

/// The common bytes may be those of several variables. So there is a race for the first, the last, and one that each instruction stored to.
fn races_between(pair: [(NodeId, &WriteRecord); 2]) -> Option<Vec<Race>> {
    let [(_, one), (_, other)] = pair;
    let common = one.bytes.clone().among(&other.bytes);
    let mut offsets = BTreeSet::from(<[usize; 2]>::from(common.bounds()?));
    let mut sites = BTreeSet::new();
    for Clue { store, .. } in one.clues.iter().chain(&other.clues) {
        let mut stored = (0..store.bytes.into()).map(|at| Address(store.address.0 + at));
        let shared = stored.find(|at| at.page() == one.page && common.meets(at.offset()..at.offset() + 1));
        offsets.extend(shared.filter(|_| sites.insert(store.site)).map(Address::offset));
    }
    let race = |offset| {
        let address = Address(one.page.start().0 + offset as u64);
        Race { address, writers: pair.map(|(node, record)| (node, best_clues(&record.clues, address))) }
    };
    Some(offsets.into_iter().map(race).collect())
}

/// The nearest on either side among the recent ones, and then among the others. Only the launcher knows which are in the same variable.
fn best_clues(clues: &[Clue], address: Address) -> Vec<Clue> {
    let (mut best, mut kinds) = (clues.to_vec(), BTreeSet::new());
    best.sort_by_key(|it| (!it.is_recent, it.distance(address)));
    best.retain(|it| kinds.insert((it.is_recent, it.store.address > address)));
    best
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::byte_set::ByteSet;
    use lockclock_memory::{PageDiff, Stamp};

    fn races(history: &mut History, node: u32, offset: usize, [acquired, found]: [u64; 2]) -> Vec<u64> {
        let bytes = ByteSet::of(&PageDiff::written(offset, &[1; 4], Stamp(found)));
        let (acquired, found) = (Stamp(acquired), Stamp(found));
        let record = WriteRecord { page: Page(0), bytes, acquired, found, clues: Vec::new() };
        history.add(NodeId(node), record).iter().map(|race| race.address.0).collect()
    }

    #[test]
    fn a_race_takes_two_nodes_a_common_byte_and_times_that_overlap() {
        let after_first = |node, offset, times| {
            let mut history = History::default();
            races(&mut history, 0, 8, [10, 20]);
            races(&mut history, node, offset, times)
        };
        assert_eq!(after_first(1, 10, [19, 30]), [10, 11]);
        assert_eq!(after_first(1, 12, [19, 30]), [], "neighbours");
        assert_eq!(after_first(0, 10, [19, 30]), [], "one node");
        assert_eq!(after_first(1, 10, [20, 30]), [], "a later write");
        assert_eq!(after_first(1, 10, [5, 10]), [], "an earlier one, whose record was slower");
    }
}
