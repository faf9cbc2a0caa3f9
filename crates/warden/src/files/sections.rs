//! What the job has found under a lock that it still has at a checkpoint. It goes on relying on that, and never looks again. But the
//! lock is free from a failure until the job has gone back, so a rival may have done the very work that it had found undone.
//!
//! Only a lock on what rivals do not change counts: an empty file, a directory, or a file that is open only for reading. Any other
//! guards its own file, which is compared as an input.
//!
//! Any worker may look for the one that has the lock, and no machine knows of another's locks. So each keeps all its looks. In one step
//! of a checkpoint the log is told when the sections began, and in the next each machine logs its later looks and forgets the others.
//!
//! So does what it has [written](super::turns) under some locks. Every look counts, be it a poll. If some had to be left out, the job does not go back. They are compared before any file is put back,
//! and again once the job has its locks.
//!
//! A name that changes before the job has given up or lost those locks is no rival's work, and is logged as [`Record::Unguarded`].

use super::inputs::is_machines_own;
use super::locks::{Locks, Waiter};
use super::looks::{is_alike, question_of, without_links};
use super::names::place_of;
use super::own::Own;
use super::present::present_answer;
use super::turns::Turns;
use super::{locks, sight};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{
    Answer, CheckpointId, Heritage, Lock, Peer, Question, Record, Seen, UndoLog, Was,
};
use lockclock_sys::warden::Inquiry;
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// The most looks that one machine keeps until a checkpoint, and beyond it. A section that has more cannot be gone back into.
const MAX_LOOKS: usize = 400_000;
const MAX_GUARDED: usize = 100_000;
/// How the names begin that going back, and a file server's client, make for themselves.
const HELPERS: [&str; 3] = [".lockclock-", ".nfs", ".fuse_hidden"];

/// One machine's part in them. It outlasts checkpoints.
#[derive(Default)]
pub struct Sections {
    /// When each worker last asked for a lock on each inode.
    requests: BTreeMap<(WorkerId, u64), SystemTime>,
    looks: BTreeMap<(PathBuf, Question, WorkerId), LastLook>,
    /// The locks of each worker that was in a section as the interval began, unless any of those has been asked for again.
    open: Vec<Vec<Lock>>,
    /// How many the whole job had, once that is known.
    all_open: Option<usize>,
    unguarded: BTreeSet<PathBuf>,
    /// When the last look was made that had to be left out.
    left_out: Option<SystemTime>,
    pub turns: Turns,
}

struct LastLook {
    time: SystemTime,
    answer: Answer,
}

/// The names by which the present differs from an old answer.
fn changes(path: &Path, question: Question, then: &Answer) -> Vec<PathBuf> {
    match (then, present_answer(path, question)) {
        (Answer::Entries(then), Some(Answer::Entries(now))) => {
            let names =
                then.keys().chain(now.keys()).filter(|&it| then.contains_key(it) != now.contains_key(it));
            let is_helpers = |name: &[u8]| HELPERS.iter().any(|it| name.starts_with(it.as_bytes()));
            names.filter(|it| !is_helpers(it.as_encoded_bytes())).map(|it| path.join(it)).collect()
        }
        (_, now) => now.filter(|now| !is_alike(then, now)).map(|_| path.into()).into_iter().collect(),
    }
}

/// Whether a process has this lock for the sake of other files.
fn guards_others(pid: u32, file: RawFd, lock: &Lock) -> bool {
    let is_read_only = || sight::flags_of(pid, file).is_some_and(|it| it & libc::O_ACCMODE == libc::O_RDONLY);
    lock.is_exclusive
        && (is_read_only() || fs::metadata(format!("/proc/{pid}/fd/{file}")).is_ok_and(|it| it.len() == 0))
}

impl Sections {
    pub fn note_request(&mut self, worker: WorkerId, inode: u64, time: Option<SystemTime>) {
        self.requests.extend(time.map(|time| ((worker, inode), time)));
        if time.is_some() {
            self.turns.note_request(inode);
        }
        if self.open.iter().flatten().any(|it| it.inode == inode) {
            self.open.clear();
        }
    }

    /// To be called before the [beginnings](Self::beginning) of an interval.
    pub fn forget_open(&mut self) {
        (self.open, self.all_open, self.unguarded) = Default::default();
    }

    pub fn may_be_open(&self) -> bool {
        !self.open.is_empty()
    }

    /// The records of names that have just been found changed, if all the job's sections are this machine's and are still open.
    pub fn note_changed(&mut self, sections: usize, names: Vec<PathBuf>) -> Vec<Record> {
        let are_held = |then: &Vec<Lock>| {
            let now = locks::held_by(then[0].holder);
            then.iter().all(|lock| now.iter().any(|it| it.1 == *lock))
        };
        self.all_open = Some(sections);
        if self.open.len() != sections || !self.open.iter().all(are_held) {
            self.open.clear();
            return Vec::new();
        }
        let new = names.into_iter().filter(|it| self.unguarded.insert(it.clone()));
        new.map(|it| Record::Unguarded(it.into())).collect()
    }

    /// Gives the record of a name that has changed while the job still has its locks.
    pub fn note(&mut self, worker: WorkerId, inquiry: &Inquiry, answer: &Answer) -> Vec<Record> {
        let key = (PathBuf::from(&inquiry.path), question_of(inquiry), worker);
        if self.looks.len() >= MAX_LOOKS && !self.looks.contains_key(&key) {
            self.left_out = Some(inquiry.time);
            return Vec::new();
        }
        let is_name = key.1 != Question::Entries;
        let last = self.looks.insert(key, LastLook { time: inquiry.time, answer: answer.clone() });
        match self.all_open.filter(|_| is_name && self.may_be_open()) {
            Some(all) if last.is_some_and(|it| !is_alike(&it.answer, answer)) => {
                self.note_changed(all, vec![inquiry.path.clone().into()])
            }
            _ => Vec::new(),
        }
    }

    /// Takes over the looks from before the job went back. They count for as long as it has a lock from then.
    pub fn inherit(&mut self, Heritage { undo, manifest }: &Heritage, me: Peer, members: &[Peer]) {
        self.turns
            .inherit(undo.held_at(manifest.id).map(|it| it.inode).collect(), has_turn_at(undo, manifest.id));
        for record in undo.records_after(manifest.id) {
            match record {
                Record::Guarded(place, question, answer)
                    if members
                        .iter()
                        .find(|it| place.disks.is_none_or(|disks| disks == it.disks))
                        .unwrap_or(&members[0])
                        == &me =>
                {
                    let look = LastLook { time: SystemTime::UNIX_EPOCH, answer: *answer.clone() };
                    self.looks.insert((place.path().into(), *question, WorkerId(0)), look);
                }
                Record::TooManyGuarded => self.left_out = Some(SystemTime::UNIX_EPOCH),
                _ => {}
            }
        }
    }

    /// The records of when a worker's first open section began, at a checkpoint.
    pub fn beginning(
        &mut self,
        worker: WorkerId,
        (disks, pid): (u64, u32),
        (locks, waiters): (&Locks, &LazyCell<Vec<Waiter>, impl FnOnce() -> Vec<Waiter>>),
    ) -> Vec<Record> {
        let held = locks::held_by((disks, pid));
        let own = (worker, 0)..=(worker, u64::MAX);
        self.requests.extract_if(own, |key, _| held.iter().all(|it| it.1.inode != key.1)).for_each(drop);
        let guards = Vec::from_iter(
            held.into_iter().filter(|(file, lock)| guards_others(pid, *file, lock)).map(|it| it.1),
        );
        let times =
            guards.iter().map(|it| self.requests.get(&(worker, it.inode)).unwrap_or(&SystemTime::UNIX_EPOCH));
        let Some(&time) = times.min() else { return Vec::new() };
        let mut records = vec![Record::Guarding(Seen { disks, time }, time.elapsed().unwrap_or_default())];
        if guards.iter().any(|it| self.turns.may_be_asked_again(it.inode) || locks.is_contended(it, waiters))
        {
            records.push(Record::TakenInTurn);
        } else if guards.iter().any(|it| locks.is_awaited(it)) {
            let name = |file| fs::read_link(format!("/proc/{pid}/fd/{file}")).ok();
            self.turns.open.extend(sight::descriptors_of(pid).filter_map(name));
        }
        self.open.push(guards);
        records
    }

    /// The records of the looks `since` the [`earliest`] section began. A lock does not guard what has changed while the job had it.
    /// Writes count too if the job [`has_turn_at`] this checkpoint.
    pub fn records(&mut self, since: Option<SystemTime>, has_turn: bool, disks: u64) -> Vec<Record> {
        let counts = |time: SystemTime| since.is_some_and(|since| time >= since);
        self.looks.retain(|_, look| counts(look.time));
        self.left_out = self.left_out.filter(|&it| counts(it));
        let written = self.turns.guarded(since, has_turn);
        if self.left_out.is_some() || self.looks.len().max(written.len()) > MAX_GUARDED {
            return vec![Record::TooManyGuarded];
        }
        let (mut settled, mut records) = (BTreeSet::new(), Vec::new());
        for (&(ref path, question, _), look) in &self.looks {
            if !settled.contains(&(path, question))
                && let Some(now) = present_answer(path, question)
                && (question == Question::Entries || is_alike(&look.answer, &now))
            {
                settled.insert((path, question));
                records.push(Record::Guarded(place_of(path, disks), question, now.into()));
            }
        }
        let written = written.into_iter().filter(|it| !settled.contains(&(&it.0, Question::Target)));
        records.extend(
            written.map(|(path, now)| Record::Guarded(place_of(&path, disks), Question::Target, now.into())),
        );
        records
    }
}

/// Whether any of the sections that are open at a checkpoint has a lock with which programs take turns.
pub fn has_turn_at(log: &UndoLog, checkpoint: CheckpointId) -> bool {
    log.records_after(checkpoint).any(|it| matches!(it, Record::TakenInTurn))
}

/// When the first of the sections began that are open at a checkpoint, by the clock of the machine with these disks. Another machine has
/// measured a section's age after this one was `paused`, so the answer can only be too early.
pub fn earliest(
    log: &UndoLog,
    checkpoint: CheckpointId,
    disks: u64,
    paused: SystemTime,
) -> Option<SystemTime> {
    let beginning = |record: &Record| match *record {
        Record::Guarding(seen, _) if seen.disks == disks || seen.time == SystemTime::UNIX_EPOCH => {
            Some(seen.time)
        }
        Record::Guarding(_, age) => Some(paused - age),
        _ => None,
    };
    log.records_after(checkpoint).filter_map(beginning).min()
}

/// What a lock guards: a name, what was asked of it, and the answer.
pub type Guarded = (PathBuf, Question, Answer);

/// How many sections were open at a checkpoint, and the looks that they guard on these disks.
pub fn guarded(log: &UndoLog, checkpoint: CheckpointId, disks: u64) -> (usize, Vec<Guarded>) {
    let (mut sections, mut looks) = (0, Vec::new());
    for record in log.records_after(checkpoint) {
        match record {
            Record::Guarding(..) => sections += 1,
            Record::Guarded(place, question, then) if place.disks.is_none_or(|it| it == disks) => {
                looks.push((place.path().into(), *question, *then.clone()))
            }
            _ => {}
        }
    }
    (sections, looks)
}

/// The names that have changed in those.
pub fn changed_in(looks: &[Guarded]) -> Vec<PathBuf> {
    looks.iter().flat_map(|(path, question, then)| changes(path, *question, then)).collect()
}

/// Fails if another program has changed an answer that falls to this member. The job's `outputs` change by themselves.
///
/// Once the job's changes are undone, a file that only it had added to must have its old length.
///
/// What a lost machine has found may be on a disk that others share, so the first member compares that too.
pub fn check(
    Heritage { undo, manifest }: &Heritage,
    me: Peer,
    members: &[Peer],
    outputs: &[PathBuf],
) -> Result<(), String> {
    let unguarded = undo
        .records_after(manifest.id)
        .filter_map(|it| if let Record::Unguarded(name) = it { Some(Path::new(name)) } else { None });
    let (own, unguarded) = (LazyCell::new(|| Own::of(undo)), BTreeSet::from_iter(unguarded));
    for record in undo.records_after(manifest.id) {
        if let Record::TooManyGuarded = record {
            return Err(format!(
                "the program has looked at over {MAX_GUARDED} names under a lock, too many to tell whether another has had that and changed \
                 one; the files are left as they are. If none has, set {}=1",
                super::TRUST_VARIABLE
            ));
        }
        let Record::Guarded(place, question, then) = record else { continue };
        let is_others = |path: &PathBuf| {
            let name =
                without_links(path, if *question == Question::Target { *question } else { Question::Name });
            !unguarded.contains(&**path) && !outputs.contains(&name) && !own.has_name(&name)
        };
        let is_others =
            |path: &PathBuf| is_others(path) || !own.will_put_back(path) && has_grown_anew(undo, path, then);
        let is_lost = |disks| members.iter().all(|it| it.disks != disks) && !is_machines_own(place.path());
        if place.disks.is_none_or(|disks| disks == me.disks || me == members[0] && is_lost(disks))
            && let Some(path) = changes(place.path(), *question, then).into_iter().find(is_others)
        {
            return Err(format!(
                "{} has changed since the program used it under a lock, which another may have had meanwhile; the files are left as they are",
                path.display()
            ));
        }
    }
    Ok(())
}

/// Whether a file is longer than it was `then`, though it still had that length when the job next changed it.
fn has_grown_anew(log: &UndoLog, path: &Path, then: &Answer) -> bool {
    let first = log.records().find(|it| matches!(it, Record::Name(place, _) if place.path() == path));
    let (Some(Record::Name(_, Was::File(found, _))), Answer::Found { length, .. }) = (first, then) else {
        return false;
    };
    found == length && fs::metadata(path).is_ok_and(|it| it.len() > *length)
}
