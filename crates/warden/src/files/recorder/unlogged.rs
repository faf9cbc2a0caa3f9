//! The names of an interval whose log has been dropped. The recorder keeps them to itself until the next attempt at a checkpoint, and
//! forgets those of files that have come and gone, so a job may make any number of scratch files.
//!
//! A name may be forgotten just before its call makes it. Any write to that file finds it again, and with `--data` every disk is synced.

use super::Recorder;
use crate::files::{STARTED, look};
use lockclock_protocol::restart::{Names, Record, Was};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// It looks for those once it has twice as many as it was last left with, and so many more.
const LEAST_SWEPT: usize = 256;

/// Whether the job may have made this, on any machine.
fn may_be_jobs(was: &Was) -> bool {
    match was {
        Was::Nothing | Was::Link(_) => true,
        Was::File(_, traits) | Was::Directory(traits) => {
            UNIX_EPOCH + Duration::from_secs(traits.modified.0.max(0) as u64 + 1) >= *STARTED
        }
    }
}

impl Recorder {
    /// The job cannot go back, and the log has dropped these names. Of those that this machine has not changed in this interval, it is
    /// given the ones that it answers for.
    pub fn take_over(&mut self, names: Names) {
        self.lacks_names_since.get_or_insert_with(SystemTime::now);
        (self.has_given_up, self.next_sweep) = (true, Some(0));
        (self.filled, self.inodes, self.once_empty, self.saved_pieces, self.links) = Default::default();
        self.writes.forget_ends();
        for (place, (was, has_grown)) in names {
            if !self.known.contains_key(place.path()) {
                self.know(place.clone(), was);
            }
            self.known.get_mut(place.path()).into_iter().for_each(|it| it.may_grow |= has_grown);
        }
        self.sweep_if_due();
    }

    pub(super) fn sweep_if_due(&mut self) {
        if self.next_sweep.is_some_and(|it| it <= self.known.len()) {
            self.known.retain(|path, it| !may_be_jobs(&it.was) || !matches!(look(path), Ok(None)));
            self.next_sweep = Some(2 * self.known.len() + LEAST_SWEPT);
        }
    }

    /// The records of those that it has kept to itself, for when the workers stand still.
    pub fn release_names(&mut self) -> Vec<Record> {
        if self.next_sweep.is_none() {
            return Vec::new();
        }
        self.next_sweep = Some(0);
        self.sweep_if_due();
        let mut records = Vec::new();
        for known in self.known.values() {
            records.push(Record::Name(known.place.clone(), known.was.clone()));
            records.extend(known.may_grow.then(|| Record::Grown(known.place.clone())));
        }
        // This one waits for every member, so this machine's own log then has the others too.
        records.push(Record::Exposed);
        records
    }
}
