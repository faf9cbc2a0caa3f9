//! The shared files that the job has written under a lock file. It may be half way through a record there, so they are
//! [guarded](super::sections) like those that it has looked at.
//!
//! That holds only for a lock with which programs take turns: one that the job has asked for twice, or that another is waiting for. Any
//! other may only say that the job runs, and others go on adding to its log. If it has waited for that one, its open files count.

use super::present::present_answer;
use lockclock_protocol::restart::{Answer, Question};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// The most locks that are known to have been asked for just once. Any further one counts as taken in turn.
const MAX_ASKED: usize = 10_000;

/// One machine's. It outlasts checkpoints.
#[derive(Default)]
pub struct Turns {
    /// By inode: whether a lock has been asked for more than once.
    is_asked_again: BTreeMap<u64, bool>,
    /// No more than the names of this interval's log, and those that were guarded at its beginning.
    writes: BTreeMap<PathBuf, LastWrite>,
    /// The files that a worker has open at this checkpoint, under a lock that it has waited for.
    pub open: BTreeSet<PathBuf>,
}

struct LastWrite {
    time: SystemTime,
    /// Where it was to end its file, if it was an append.
    end: Option<u64>,
    /// The time of the last append that another program's has followed.
    followed: Option<SystemTime>,
}

impl Turns {
    pub fn note_request(&mut self, inode: u64) {
        if self.is_asked_again.len() < MAX_ASKED || self.is_asked_again.contains_key(&inode) {
            self.is_asked_again.entry(inode).and_modify(|it| *it = true).or_default();
        }
    }

    /// Takes over the locks that the job had when it went back.
    pub fn inherit(&mut self, inodes: BTreeSet<u64>, are_taken_in_turn: bool) {
        self.is_asked_again.extend(inodes.into_iter().map(|it| (it, are_taken_in_turn)));
    }

    /// Whether the job may have asked for this lock more than once.
    pub fn may_be_asked_again(&self, inode: u64) -> bool {
        self.is_asked_again.get(&inode).copied().unwrap_or(self.is_asked_again.len() >= MAX_ASKED)
    }

    /// Notes a write, and the bytes that it has `appended` if it is such a one.
    pub fn note_write(&mut self, path: &Path, appended: Option<Range<u64>>, time: SystemTime) {
        let followed = self.writes.get(path).and_then(|last| {
            let has_moved = last.end.zip(appended.as_ref()).is_some_and(|(end, it)| end != it.start);
            if has_moved { Some(last.time) } else { last.followed }
        });
        self.writes.insert(path.into(), LastWrite { time, end: appended.map(|it| it.end), followed });
    }

    /// The files that have been written `since` the sections began, as they are now: all if the job `has_turn`, and otherwise the open ones. It forgets the others.
    /// A lock does not guard a file that another program has added to while the job had it.
    pub fn guarded(&mut self, since: Option<SystemTime>, has_turn: bool) -> Vec<(PathBuf, Answer)> {
        let open = std::mem::take(&mut self.open);
        let counts = |time: SystemTime| since.is_some_and(|since| time >= since);
        self.writes.retain(|path, last| counts(last.time) && (has_turn || open.contains(path)));
        let present = |(path, last): (&PathBuf, &LastWrite)| {
            let now =
                present_answer(path, Question::Target).filter(|_| !last.followed.is_some_and(counts))?;
            let is_last =
                matches!(now, Answer::Found { length, .. } if last.end.is_none_or(|it| it == length));
            is_last.then(|| (path.clone(), now))
        };
        self.writes.iter().filter_map(present).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    /// Of a file of 30 bytes, after these appends at the seconds 1, 2 and so on, if the section began at this one.
    fn is_guarded(appends: &[Range<u64>], since: u64) -> bool {
        let (file, mut turns) = (tempfile::NamedTempFile::new().unwrap(), Turns::default());
        let at = |second| SystemTime::UNIX_EPOCH + Duration::from_secs(second);
        file.as_file().set_len(30).unwrap();
        (1..)
            .zip(appends)
            .for_each(|(second, it)| turns.note_write(file.path(), Some(it.clone()), at(second)));
        !turns.guarded(Some(at(since)), true).is_empty()
    }

    #[test]
    fn a_file_is_guarded_if_only_the_job_has_added_to_it_within_the_section() {
        assert!(is_guarded(&[10..20, 20..30], 1));
        assert!(is_guarded(&[0..10, 20..30], 2), "another has had its turn before");
        assert!(!is_guarded(&[0..10, 20..25, 25..30], 1), "another has come between");
        assert!(!is_guarded(&[0..10, 10..20], 1), "another has come after");
        assert!(!is_guarded(&[10..20, 20..30], 3), "the section has written nothing");
    }
}
