//! Folders that the job has listed. After going back it is shown the entries that it saw, and none that others have added.
//!
//! Why it is safe. To leave an entry out is to have it delivered a little later, which is what the job saw the first time.
//! That holds only while the program cannot know better. So nothing is left out that the job or a child may have made, or
//! that any listing had shown; nor once the program has looked at anything else that is newer than the listing; nor for a
//! worker that keeps listing a folder, and so waits for what comes.

use super::aside::ChildTimes;
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Listing, Record, UndoLog};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, Metadata};
use std::hash::{DefaultHasher, Hasher};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// A worker that lists a folder more often is watching it.
const FEW: u32 = 4;
/// The most folders whose listings one machine counts, and the most entries that it records between two checkpoints.
const MAX_FOLDERS: usize = 100_000;
pub(super) const MAX_ENTRIES: usize = 200_000;

/// One machine's, in one incarnation.
#[derive(Default)]
pub struct Listings {
    counts: BTreeMap<(WorkerId, PathBuf), u32>,
    replays: BTreeMap<(WorkerId, PathBuf), Replay>,
    /// The names that the job had changed before it went back.
    own: BTreeSet<PathBuf>,
}

/// The listings of one folder that a worker is to make again.
struct Replay {
    count: u32,
    /// When the last was first made.
    time: SystemTime,
    late: Vec<OsString>,
}

fn hash_of(name: &OsStr) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(name.as_bytes());
    hasher.finish()
}

/// When a thing was last changed, or for a folder when it was made.
fn time_of(status: &Metadata) -> SystemTime {
    let changed = SystemTime::UNIX_EPOCH + Duration::new(status.ctime() as u64, status.ctime_nsec() as u32);
    if status.is_dir() { status.created().unwrap_or(changed) } else { changed }
}

/// The hashes of a folder's names, unless they are more than `most` or cannot all be read.
pub fn entries_of(folder: &Path, most: usize) -> Option<Vec<u64>> {
    let entries = fs::read_dir(folder).ok()?.take(most + 1).map(|it| Some(hash_of(&it.ok()?.file_name())));
    entries.collect::<Option<Vec<_>>>().filter(|it| it.len() <= most)
}

impl Listings {
    /// To be called when the files have been put back. A job that is resumed sees all, since its user may mean it to.
    pub fn new(log: &UndoLog, founder: u64, disks: u64) -> Self {
        let mut folders = BTreeMap::<_, Vec<(u32, &Listing)>>::new();
        for (interval, listing) in log.listings().filter(|(interval, _)| interval.founder == founder) {
            if listing.place.disks.is_none_or(|its| its == disks) {
                let key = (listing.worker, listing.place.path().to_owned());
                folders.entry(key).or_default().push((interval.incarnation, listing));
            }
        }
        let own = BTreeSet::from_iter(log.records().filter_map(Record::place).map(|it| it.path().to_owned()));
        let children = ChildTimes::of(log.records());
        let replay = |folder: &Path, listings: &[(u32, &Listing)]| {
            let seen = listings.iter().map(|it| it.1.entries.as_ref()).collect::<Option<Vec<_>>>()?;
            let seen = BTreeSet::from_iter(seen.into_iter().flatten());
            // What cannot be looked at is shown.
            let is_late = |it: &fs::DirEntry| {
                !seen.contains(&hash_of(&it.file_name()))
                    && !own.contains(&it.path())
                    && it.metadata().is_ok_and(|status| !children.may_have_made(&status))
            };
            let mut late =
                Vec::from_iter(fs::read_dir(folder).ok()?.flatten().filter(is_late).map(|it| it.file_name()));
            late.sort();
            let count_in = |incarnation| listings.iter().filter(|it| it.0 == incarnation).count() as u32;
            let count = listings.iter().map(|it| count_in(it.0)).max()?;
            (!late.is_empty()).then_some(Replay { count, time: listings.first()?.1.time, late })
        };
        let replays = folders.into_iter().filter_map(|(key, all)| Some((key.clone(), replay(&key.1, &all)?)));
        Self { counts: BTreeMap::new(), replays: replays.collect(), own }
    }

    /// Whether workers must tell of all that they look at.
    pub fn omits_any(&self) -> bool {
        !self.replays.is_empty()
    }

    /// Counts a listing. `Some(false)` is for the first by which the worker is known to watch the folder, and `None` for
    /// those that need no record.
    pub fn note_start(&mut self, worker: WorkerId, folder: &Path) -> Option<bool> {
        let key = (worker, folder.to_owned());
        if self.counts.len() >= MAX_FOLDERS && !self.counts.contains_key(&key) {
            self.replays.remove(&key);
            return None;
        }
        let count = self.counts.entry(key.clone()).or_default();
        *count = count.saturating_add(1);
        if self.replays.get(&key).is_some_and(|it| it.count < *count) {
            self.replays.remove(&key);
        }
        (*count <= FEW + 1).then_some(*count <= FEW)
    }

    /// What is to be left out of the listing that a worker is making.
    pub fn late(&self, worker: WorkerId, folder: &Path) -> &[OsString] {
        let key = (worker, folder.to_owned());
        self.replays.get(&key).filter(|_| self.counts.contains_key(&key)).map_or(&[], |it| &it.late)
    }

    /// The hashes of those names.
    pub fn late_hashes(&self, worker: WorkerId, folder: &Path) -> BTreeSet<u64> {
        self.late(worker, folder).iter().map(|it| hash_of(it)).collect()
    }

    /// To be called when the program looks at something that it has not changed itself since going back.
    pub fn note_look(&mut self, path: &Path) {
        if !self.own.contains(path)
            && let Ok(status) = fs::symlink_metadata(path)
        {
            /// A file's time comes from a coarser clock.
            const TICK: Duration = Duration::from_millis(20);
            self.replays.retain(|_, replay| time_of(&status) + TICK < replay.time);
        }
    }
}
