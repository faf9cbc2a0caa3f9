//! Locks that each guard the records behind them, and the `records` workload, which uses the first.

use super::record::{Record, Version, Wrong};
use super::roll::{Count, Roll};
use super::sections::Guarded;
use super::traffic::Choice;
use super::{Settings, Workload};
use lockclock::RawMutex;
use std::cell::Cell;
use zerocopy::FromBytes;

const BALLAST: Version = Version { count: 1, founder: 0 };

#[derive(FromBytes)]
#[repr(C)]
pub struct Row<const RECORDS: usize> {
    pub lock: RawMutex,
    pub records: [Cell<Record>; RECORDS],
}

pub fn rows<const RECORDS: usize>(settings: &Settings) -> Result<&'static [Row<RECORDS>], lockclock::Error> {
    lockclock::shared_slice("bench rows", settings.locks as usize)
}

/// Writes a record, and gives the number of bytes that changed.
pub fn replace(cell: &Cell<Record>, place: u64, version: Version) -> u64 {
    let record = Record::new(place, version);
    cell.replace(record).distance(&record)
}

pub struct Table<const RECORDS: usize> {
    rows: &'static [Row<RECORDS>],
    /// The count that this worker last saved under each lock.
    saved: Vec<u64>,
    /// Whether the records that no section uses hold [`BALLAST`].
    filled: bool,
}

impl<const RECORDS: usize> Table<RECORDS> {
    pub fn open(settings: &Settings) -> Result<Self, lockclock::Error> {
        let filled = matches!(settings.workload, Workload::Records { filled: true, .. });
        let table = Self { rows: rows(settings)?, saved: vec![0; settings.locks as usize], filled };
        for lock in (lockclock::rank() as usize..table.rows.len()).step_by(lockclock::ranks() as usize) {
            table.ballast(lock).for_each(|(place, cell)| cell.set(Record::new(place, BALLAST)));
        }
        Ok(table)
    }

    fn ballast(&self, lock: usize) -> impl Iterator<Item = (u64, &Cell<Record>)> {
        let records = if self.filled { &self.rows[lock].records[1..] } else { &[] };
        ((lock * RECORDS) as u64..).zip(records)
    }

    fn check(&self, lock: usize) -> Result<Version, Wrong> {
        self.rows[lock].records[0].get().check(lock as u64, self.saved[lock])
    }
}

impl<const RECORDS: usize> Guarded for Table<RECORDS> {
    fn mutex(&self, choice: Choice) -> &'static RawMutex {
        &self.rows[choice.lock].lock
    }

    fn rewrite(&mut self, choice: Choice) -> Result<u64, Wrong> {
        let version = self.check(choice.lock)?.next(choice.section);
        self.saved[choice.lock] = version.count;
        Ok(replace(&self.rows[choice.lock].records[0], choice.lock as u64, version))
    }

    fn audit(&self, roll: &Roll) -> Result<Count, Wrong> {
        for (place, cell) in roll.my_share(self.rows.len()).flat_map(|lock| self.ballast(lock)) {
            cell.get().check(place, BALLAST.count)?;
        }
        roll.my_share(self.rows.len()).map(|lock| Ok(self.check(lock)?.count)).sum()
    }
}
