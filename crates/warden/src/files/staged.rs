//! Inputs on a machine's own disk that a worker may come back to after a checkpoint, such as a model that a child has copied there.
//!
//! A reading counts only until the next checkpoint, and a worker that moves would then take another machine's namesake for its file. So
//! a file that is younger than the job, or that is read in two intervals in a row, is logged again in each, for as long as it is there.
//!
//! Why it is safe. No machine is drained whose workers would find such a file missing or different. After a failure they move anyway,
//! since they may never open it again. The job stops if one does open a namesake that differs and is older than the checkpoint.

use super::inputs::is_machines_own;
use super::names::is_local;
use super::survey::STARTED;
use super::versions::{begins_with, stamp_of, version_of};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Reading, Record, Seen, UndoLog};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// One machine keeps so many, counting each reader. Those that have gone longest without a change are dropped first.
const MAX_STAGED: usize = 10_000;

/// Those of one machine's workers.
#[derive(Default)]
pub struct Staged {
    /// A job that has only one machine's disks needs none.
    is_needed: bool,
    /// By the name that was given, and the reader. Some may have been read from other disks.
    all: BTreeMap<(PathBuf, WorkerId), Reading>,
    /// The names that were read in the interval before.
    earlier: BTreeSet<PathBuf>,
}

fn logged(log: &UndoLog) -> impl Iterator<Item = &Reading> {
    log.records().filter_map(|it| if let Record::Staged(it) = it { Some(&**it) } else { None })
}

/// Whether this machine's file of that name is a leftover with other bytes. One that has been made since is what a native run would find.
fn is_other_file(reading: &Reading) -> bool {
    let (path, then) = (reading.place.path(), &reading.version);
    let is_old = path.metadata().is_ok_and(|now| stamp_of(&now).1 <= reading.seen.time);
    is_old
        && (path.metadata().is_ok_and(|now| now.len() != then.length)
            || matches!(begins_with(path, then), Ok(Some(false))))
}

impl Staged {
    /// For the workers that `runs_here` is true of.
    pub fn of(log: Option<&UndoLog>, is_needed: bool, runs_here: impl Fn(WorkerId) -> bool) -> Self {
        let own = log.into_iter().flat_map(logged).filter(|it| runs_here(it.reader));
        let all = own.map(|it| ((it.place.path().into(), it.reader), it.clone())).collect();
        Self { is_needed, all, earlier: BTreeSet::new() }
    }

    /// Takes in what has been `read` in an interval that ends here and `now`, and gives the records for the next.
    pub(super) fn next(
        &mut self,
        read: BTreeMap<PathBuf, (Reading, BTreeSet<WorkerId>)>,
        now: Seen,
    ) -> Vec<Record> {
        if !self.is_needed {
            return Vec::new();
        }
        for (path, (reading, readers)) in &read {
            let target = Path::new(&reading.target);
            if (reading.version.stamp.1 >= *STARTED || self.earlier.contains(path))
                && !is_machines_own(target)
                && is_local(target)
            {
                self.all.extend(
                    readers
                        .iter()
                        .map(|&reader| ((path.clone(), reader), Reading { reader, ..reading.clone() })),
                );
            }
        }
        self.earlier = read.into_keys().collect();
        let mut versions = BTreeMap::new();
        self.all.retain(|(path, _), reading| {
            reading.seen.disks != now.disks
                || versions.entry(path.clone()).or_insert_with(|| version_of(path)).is_some_and(|version| {
                    (reading.version, reading.seen) = (version, now);
                    true
                })
        });
        if self.all.len() > MAX_STAGED {
            let mut all = Vec::from_iter(std::mem::take(&mut self.all));
            all.sort_by_key(|it| std::cmp::Reverse(it.1.version.stamp.1));
            self.all.extend(all.into_iter().take(MAX_STAGED));
        }
        self.all.values().map(|it| Record::Staged(it.clone().into())).collect()
    }

    /// For a worker that is about to read a file on these `disks`: why it must not.
    pub(super) fn objection(&mut self, path: &Path, reader: WorkerId, disks: u64) -> Option<String> {
        let key = (!self.all.is_empty()).then(|| (path.into(), reader))?;
        self.all.get(&key).filter(|it| it.seen.disks != disks)?;
        self.all.remove(&key).filter(is_other_file).map(|_| {
            format!(
                "{} is not the file that the program had read under that name before it moved to this machine; keep it on a \
                 shared file system",
                path.display()
            )
        })
    }
}

/// For a change of machines that can be taken back: fails if a worker that `runs_here` would lack its file on these `disks`.
pub fn check(log: &UndoLog, disks: u64, runs_here: impl Fn(WorkerId) -> bool) -> Result<(), String> {
    let moved = logged(log).filter(|it| it.seen.disks != disks && runs_here(it.reader));
    let mut moved = BTreeMap::from_iter(moved.map(|it| (it.place.path(), it))).into_iter();
    moved.find(|(path, reading)| !path.exists() || is_other_file(reading)).map_or(Ok(()), |(path, _)| {
        Err(format!(
            "the program has read {} from a machine's own disk, and that is missing or different where it would go on",
            path.display()
        ))
    })
}
