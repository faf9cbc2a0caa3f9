//! Locks that each guard the records behind them, and the `records` workload, which uses the first.

use super::record::{Record, Version, Wrong};
use super::roll::{Count, Roll};
use super::sections::Guarded;
use super::traffic::Choice;
use super::{Error, Settings, Workload};
use lockclock::{RawMutex, Shareable};
use std::cell::Cell;

const BALLAST: Version = Version { count: 1, founder: 0 };

#[derive(Shareable)]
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
    pub fn open(settings: &Settings) -> Result<Self, Error> {
        let filled = matches!(settings.workload, Workload::Records { filled: true, .. });
        let table = Self { rows: rows(settings)?, saved: vec![0; settings.locks as usize], filled };
        if filled {
            table.fill()?;
        }
        Ok(table)
    }

    /// Returns once all the ballast is published, so that the audit can excuse none. A worker that dies
    /// before the first barrier has promised nothing, and the living write its rows again. The rows of one that
    /// is known to have passed it are never written again, since that would hide their loss.
    fn fill(&self) -> Result<(), Error> {
        let (rank, ranks) = (lockclock::rank() as usize, lockclock::ranks() as usize);
        let write = |lock| self.ballast(lock).for_each(|(place, cell)| cell.set(Record::new(place, BALLAST)));
        (rank..self.rows.len()).step_by(ranks).for_each(write);
        if lockclock::barrier().is_ok() {
            return Ok(());
        }
        let passed: &[Cell<u8>] = lockclock::shared_slice("bench filled", ranks)?;
        passed[rank].set(1);
        let mut attempt = 0;
        loop {
            attempt += 1;
            let Some(roll) = Roll::call(&format!("fill {attempt}"), 0)? else { continue };
            roll.my_share(self.rows.len()).filter(|lock| passed[lock % ranks].get() == 0).for_each(write);
            if lockclock::barrier().is_ok() {
                return Ok(());
            }
        }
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
