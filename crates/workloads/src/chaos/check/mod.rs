//! The checker: judges the records of one job by the five promises, and by whether the job finished.
//!
//! It knows nothing of how lockclock works or of which faults there were, and never compares the clocks of two
//! machines.

mod floor;
mod history;
mod rules;
#[cfg(test)]
mod tests;

use super::record::{self, Record, RecordError};
use history::{Fate, History};
use std::fmt;
use std::path::Path;

/// How many violations of one promise a verdict spells out. The first is usually the cause of the rest.
const SHOWN_PER_PROMISE: usize = 5;

/// What can be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Promise 1.
    SavedWritesSurvive,
    /// Promise 2.
    AcquirersSeeWholeSections,
    /// Promise 3.
    UnfinishedSectionsVanish,
    /// Promise 4.
    BarriersPublish,
    /// Promise 5.
    NothingStaleIsServed,
    /// The job neither hangs nor gives up.
    Progress,
}

impl Promise {
    const TITLES: [(Self, &str); 6] = [
        (Self::SavedWritesSurvive, "1. saved writes survive"),
        (Self::AcquirersSeeWholeSections, "2. an acquirer sees every saved section, whole"),
        (Self::UnfinishedSectionsVanish, "3. a failed holder's writes are discarded"),
        (Self::BarriersPublish, "4. a barrier shows every saved write"),
        (Self::NothingStaleIsServed, "5. nothing stale is served"),
        (Self::Progress, "   the job finishes"),
    ];
}

/// What the checker may assume about the records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Records {
    /// Every line that any worker wrote is there, as when only processes were killed.
    Complete,
    /// Some may be cut short or missing, as after a power cut or the loss of a disk.
    MayBeCut,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// What the records show.
    pub evidence: String,
}

/// The checker's answer.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// All that is wrong.
    pub violations: Vec<Violation>,
    /// Workers with a record.
    pub workers: usize,
    /// Those of them that finished.
    pub finished: usize,
    /// Unlocks that returned.
    pub unlocks: usize,
    /// Sections whose worker died after writing, before its unlock returned.
    pub interrupted: usize,
}

impl Verdict {
    /// Whether every promise was kept.
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    /// One line on how much was checked.
    pub fn extent(&self) -> String {
        let Self { workers, finished, unlocks, interrupted, .. } = self;
        format!(
            "{unlocks} unlocks, {interrupted} interrupted sections, {finished} of {workers} workers finished"
        )
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, title) in Promise::TITLES {
            let broken: Vec<_> = self.violations.iter().filter(|found| found.promise == promise).collect();
            match broken.len() {
                0 => writeln!(f, "{title:48} kept")?,
                count => writeln!(f, "{title:48} BROKEN ({count})")?,
            }
            for violation in broken.iter().take(SHOWN_PER_PROMISE) {
                writeln!(f, "     {}", violation.evidence)?;
            }
        }
        write!(f, "{}", self.extent())
    }
}

/// Checks the records of one job.
pub fn check(workers: impl IntoIterator<Item = Record>, records: Records) -> Verdict {
    let mut history = History::default();
    workers.into_iter().for_each(|record| history.add(record));
    Verdict {
        violations: rules::apply(&history, records),
        workers: history.deaths.len(),
        finished: history.audits.len(),
        unlocks: history.unlocks,
        interrupted: history.sections.values().filter(|section| section.fate != Fate::Saved).count(),
    }
}

/// Checks the records in `folder` and below it.
pub fn check_folder(folder: &Path, records: Records) -> Result<Verdict, RecordError> {
    let read = match records {
        Records::Complete => record::read_whole,
        Records::MayBeCut => record::read,
    };
    let workers: Result<Vec<_>, _> = record::find(folder)?.iter().map(|path| read(path)).collect();
    Ok(check(workers?, records))
}
