//! The `scatter` workload: every section goes to a random one of its lock's records.
//!
//! There are too many places to audit them all. But a worker's choices follow from the seed, so another
//! worker, on another node, can retrace them. It counts each place for the section that founded it.

use super::Settings;
use super::record::{Record, WIDE, Wrong};
use super::roll::{Count, Roll};
use super::sections::Guarded;
use super::table::{Row, replace, rows};
use super::traffic::{Choice, Choices, rank_of_section};
use lockclock::RawMutex;
use std::cell::Cell;

pub struct Scatter {
    rows: &'static [Row<WIDE>],
    settings: Settings,
}

impl Scatter {
    pub fn open(settings: &Settings) -> Result<Self, lockclock::Error> {
        Ok(Self { rows: rows(settings)?, settings: settings.clone() })
    }

    fn locate(&self, choice: Choice) -> (&Cell<Record>, u64) {
        (&self.rows[choice.lock].records[choice.record], (choice.lock * WIDE + choice.record) as u64)
    }
}

impl Guarded for Scatter {
    fn mutex(&self, choice: Choice) -> &'static RawMutex {
        &self.rows[choice.lock].lock
    }

    fn rewrite(&mut self, choice: Choice) -> Result<u64, Wrong> {
        let (cell, place) = self.locate(choice);
        let version = cell.get().check(place, 0)?.next(choice.section);
        Ok(replace(cell, place, version))
    }

    fn audit(&self, roll: &Roll) -> Result<Count, Wrong> {
        let (rank, sections) = roll.neighbour();
        let count_for = |choice: Choice| {
            let (cell, place) = self.locate(choice);
            let version = cell.get().check(place, 1)?;
            Ok(if version.founder == choice.section {
                version.count
            } else {
                // Nobody retraces a dead founder's steps, so each visitor counts for itself.
                Count::from(!roll.answered(rank_of_section(version.founder)))
            })
        };
        Choices::new(&self.settings, rank, lockclock::ranks()).take(sections as usize).map(count_for).sum()
    }
}
