//! What a worker has found under a lock that it still has at a checkpoint. It goes on relying on that, and never looks again. But the
//! lock is free from a failure until the job has gone back, so a rival may have done the very work that the worker had found undone.
//!
//! Only a lock on what rivals do not change counts: an empty file, a directory, or a file that is open only for reading. Any other
//! guards its own file, which is compared as an input.

use super::looks::{answer_of, is_alike, question_of, without_links};
use super::own::Own;
use super::{caches, sight};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Answer, CheckpointId, Lock, Peer, Place, Question, Record, UndoLog};
use lockclock_sys::warden::{Inquiry, Measure};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The most names that are kept of one worker's section. Later ones are left out.
const MAX_NAMES: usize = 10_000;

/// One machine's, for each worker since it last asked for a lock. They outlast checkpoints.
#[derive(Default)]
pub struct Sections(BTreeMap<WorkerId, Section>);

#[derive(Default)]
struct Section {
    /// As in [`Inquiry::locks`].
    locks: u64,
    /// Nothing for what it polls, since it waits for that to change.
    answers: BTreeMap<(PathBuf, Question), Option<Answer>>,
}

/// Whether a name gives the same answer now. One that cannot be looked at proves nothing.
fn still_holds(path: &Path, question: Question, then: &Answer) -> Option<bool> {
    caches::renew([path]);
    let found = match if question == Question::Name { fs::symlink_metadata(path) } else { fs::metadata(path) }
    {
        Ok(it) => {
            Some(Measure { mode: it.mode(), length: it.len(), modified: (it.mtime(), it.mtime_nsec()) })
        }
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        Err(_) => return None,
    };
    Some(is_alike(then, &answer_of(found)))
}

/// Whether a process has this lock for the sake of other files.
pub fn guards_others(pid: u32, file: RawFd, lock: &Lock) -> bool {
    let is_read_only = || sight::flags_of(pid, file).is_some_and(|it| it & libc::O_ACCMODE == libc::O_RDONLY);
    lock.is_exclusive
        && (is_read_only() || fs::metadata(format!("/proc/{pid}/fd/{file}")).is_ok_and(|it| it.len() == 0))
}

impl Sections {
    pub fn note(&mut self, worker: WorkerId, inquiry: &Inquiry, answer: &Answer, is_polled: bool) {
        let question = question_of(inquiry);
        if inquiry.locks == 0 || question == Question::Entries {
            return;
        }
        let section = self.0.entry(worker).or_default();
        if std::mem::replace(&mut section.locks, inquiry.locks) != inquiry.locks {
            section.answers.clear();
        }
        let key = (PathBuf::from(&inquiry.path), question);
        if section.answers.get(&key).map_or(section.answers.len() < MAX_NAMES, Option::is_some) {
            section.answers.insert(key, (!is_polled).then(|| answer.clone()));
        }
    }

    /// The records of a worker's, at a checkpoint. What has changed while it had the lock is not guarded by that.
    pub fn records(&self, worker: WorkerId, place_of: impl Fn(&Path) -> Place) -> Vec<Record> {
        let answers = self.0.get(&worker).into_iter().flat_map(|it| &it.answers);
        let record = |((path, question), answer): (&(PathBuf, Question), &Option<Answer>)| {
            let answer = answer.clone().filter(|it| still_holds(path, *question, it) == Some(true))?;
            Some(Record::Guarded(place_of(path), *question, answer.into()))
        };
        answers.filter_map(record).collect()
    }
}

/// Fails if another program has changed one that this member can see.
pub fn check(log: &UndoLog, checkpoint: CheckpointId, me: Peer) -> Result<(), String> {
    let polled = log
        .records()
        .filter_map(|it| if let Record::Polled(place, _) = it { Some(place.path()) } else { None });
    let (own, polled) = (Own::of(log), BTreeSet::from_iter(polled));
    for record in log.records_after(checkpoint) {
        if let Record::Guarded(place, question, then) = record
            && place.disks.is_none_or(|disks| disks == me.disks)
            && !polled.contains(place.path())
            && still_holds(place.path(), *question, then) == Some(false)
            && !own.has_name(&without_links(place.path(), *question))
        {
            return Err(format!(
                "{} has changed since the program looked at it under a lock, which another may have had meanwhile; the files are left as they are",
                place.path().display()
            ));
        }
    }
    Ok(())
}
