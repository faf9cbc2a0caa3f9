//! What the job itself, or a child of it, may have changed since the checkpoint.
//!
//! Nothing says who has removed a file. So when a worker's children have ended, its warden notes which of the names that the job
//! has found are [`gone`]. One that is missing later was removed by another program.

use super::aside::ChildTimes;
use super::versions::stamp_of;
use lockclock_protocol::restart::{Answer, Place, Record, UndoLog, Was};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// A directory that is older than a child by so much has lost nothing to it, whatever its server's clock says.
const CLOCK_SKEW: Duration = Duration::from_secs(600);

/// A worker, by its machine's disks and its process id.
type Parent = (u64, u32);

pub struct Own<'a> {
    names: BTreeSet<&'a Path>,
    inodes: BTreeSet<u64>,
    pub children: ChildTimes,
    /// The names that a child may have removed. If one has not been seen to end, it may have removed any.
    removable: BTreeSet<PathBuf>,
    has_child: bool,
}

/// The names under which a record says that the job has found something, and the place by which it did.
fn found_in(record: &Record) -> Option<(&Place, Vec<PathBuf>)> {
    let (place, mut names): (_, Vec<PathBuf>) = match record {
        Record::Link(place, ..) => (place, Vec::new()),
        Record::Read(it) => {
            (&it.place, it.links.iter().map(|it| &it.0).chain([&it.target]).map(Into::into).collect())
        }
        Record::Looked(it) => match &it.answer {
            Answer::Missing => return None,
            Answer::Found { .. } => (&it.place, vec![it.target.clone().into()]),
            Answer::Entries(all) => {
                (&it.place, all.keys().map(|name| Path::new(&it.target).join(name)).collect())
            }
        },
        _ => return None,
    };
    names.push(place.path().into());
    Some((place, names))
}

/// The names that the job has found and left alone, on a parent's disks or on shared ones, and when that parent's last children began.
pub fn within_reach(log: &UndoLog, parent: Parent) -> (BTreeSet<PathBuf>, Option<SystemTime>) {
    let found =
        log.records().filter_map(found_in).filter(|it| it.0.disks.is_none_or(|disks| disks == parent.0));
    let start = log.records().fold(None, |start, record| match *record {
        Record::Spawned(its, time) if its == parent => start.or(Some(time)),
        Record::Reaped(its, _) if its == parent => None,
        _ => start,
    });
    let mut names = BTreeSet::from_iter(found.flat_map(|it| it.1));
    for record in log.records() {
        if let Record::Gone(name) | Record::Name(Place { path: name, .. }, _) = record {
            names.remove(Path::new(name));
        }
    }
    (names, start)
}

/// The records of those that children may have removed since that `start`.
pub fn gone(names: BTreeSet<PathBuf>, start: SystemTime) -> Vec<Record> {
    let mut folders = BTreeMap::new();
    let mut is_untouched = |folder: &Path| {
        let look = || fs::metadata(folder).is_ok_and(|it| stamp_of(&it).1 + CLOCK_SKEW < start);
        *folders.entry(folder.to_owned()).or_insert_with(look)
    };
    let names = names.into_iter().filter(|it| !it.parent().is_some_and(&mut is_untouched));
    names.filter(|it| it.symlink_metadata().is_err()).map(|it| Record::Gone(it.into())).collect()
}

impl<'a> Own<'a> {
    pub fn of(log: &'a UndoLog) -> Self {
        let (mut names, mut inodes, mut removable) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        // A warden logs one more `Spawned` before it looks what is gone. It may miss what is logged after that.
        let (records, mut parents) = (Vec::from_iter(log.records()), BTreeMap::new());
        for (index, record) in records.iter().enumerate() {
            match record {
                Record::Name(place, was) => {
                    names.insert(place.path());
                    inodes.extend(if let Was::File(_, traits) = was { Some(traits.inode) } else { None });
                }
                Record::Gone(name) => _ = removable.insert(name.into()),
                Record::Spawned(parent, _) => _ = parents.insert(parent, index),
                Record::Reaped(parent, _) => {
                    let missed = &records[parents.remove(parent).unwrap_or(index)..index];
                    removable.extend(missed.iter().filter_map(|it| found_in(it)).flat_map(|it| it.1));
                }
                _ => {}
            }
        }
        Self { names, inodes, children: ChildTimes::of(records), removable, has_child: !parents.is_empty() }
    }

    pub fn has_logged(&self, path: &Path) -> bool {
        self.names.contains(path)
    }

    /// Whether it may have put there what now has this name, or have taken away what the job had found there.
    pub fn has_name(&self, path: &Path) -> bool {
        self.has_logged(path) || self.has_unlogged_name(path)
    }

    /// The same, by way of a child or of a directory above it.
    pub fn has_unlogged_name(&self, path: &Path) -> bool {
        match fs::symlink_metadata(path) {
            Ok(status) => self.children.may_have_made(&status),
            Err(_) => {
                self.has_child
                    || self.removable.contains(path)
                    || path.ancestors().any(|it| self.has_logged(it))
            }
        }
    }

    /// Whether the job may have changed a file by another name. One with a single name has only been given that inode again.
    pub fn has_linked(&self, status: &Metadata) -> bool {
        status.nlink() > 1 && self.inodes.contains(&status.ino())
    }

    /// The same, or a child may have changed it.
    pub fn has_file(&self, status: &Metadata) -> bool {
        self.has_linked(status)
            || status.modified().is_ok_and(|time| self.children.has(time))
            || self.children.may_have_made(status)
    }
}
