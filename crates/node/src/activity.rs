//! What the workers do, as seen from their requests and the answers to them.

use crate::figures::{Figures, Stopwatch};
use crate::snapshot::{LockUse, Wait, WorkerState};
use lockclock_protocol::call::{Outcome, Question};
use lockclock_protocol::request::{Release, Request};
use lockclock_protocol::{CondId, LockId, Time, WorkerId};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::time::Duration;

/// Locks whose use is counted. With one more, the less waited-for half is forgotten.
const TRACKED_LOCKS: usize = 1024;
/// Locks that a snapshot names.
const BUSIEST_LOCKS: usize = 10;
/// The kinds of wait, by their names in reports.
const KINDS: [&str; 8] =
    ["acquire", "unlock", "condition", "barrier", "join", "page", "publication", "other"];

impl Wait {
    fn kind(self) -> usize {
        match self {
            Self::Lock(_) => 0,
            Self::Save(_) => 1,
            Self::Signal(_) => 2,
            Self::Barrier => 3,
            Self::Join(_) => 4,
            Self::Page | Self::HeldBack(_) => 5,
            Self::Publication => 6,
            Self::Leave | Self::Answer => 7,
        }
    }
}

/// One worker's activity.
pub struct Activity {
    started: Time,
    holds: Vec<LockId>,
    /// Its latest grant: of which lock, to which place in the program, and when.
    grant: Option<(LockId, i32, Time)>,
    waits: Option<(Wait, Time)>,
    /// The condition variable whose queue it joined last.
    queue: Option<CondId>,
    /// The bytes of the release in progress, unless that keeps its lock.
    releasing: Option<u64>,
    requests: u64,
    /// Whether it has asked to leave, or to end the job.
    pub leaving: bool,
}

impl Activity {
    pub fn new(started: Time) -> Self {
        Self {
            started,
            holds: Vec::new(),
            grant: None,
            waits: None,
            queue: None,
            releasing: None,
            requests: 0,
            leaving: false,
        }
    }

    /// Whether it has been told that it may go. It is finishing its exit, or keeps its files open for other threads.
    pub fn has_left(&self) -> bool {
        self.leaving && self.waits.is_none()
    }

    pub fn awaits_lock(&self) -> bool {
        matches!(self.waits, Some((Wait::Lock(_), _)))
    }

    pub fn handle_request(&mut self, request: &Request, now: Time) {
        self.requests += 1;
        let wait = match *request {
            Request::Acquire { lock, .. } => Wait::Lock(lock),
            Request::Release(Release { lock, ref changes, keep, is_posted, .. }) => {
                self.releasing = (!keep && !is_posted).then(|| changes.len() as u64);
                // The next holder may start before this section is saved.
                if !keep && let Some(index) = self.holds.iter().rposition(|&held| held == lock) {
                    self.holds.swap_remove(index);
                }
                if is_posted {
                    return;
                }
                Wait::Save(lock)
            }
            Request::Enqueue(cond, _) => {
                self.queue = Some(cond);
                Wait::Answer
            }
            Request::Sleep(_) => self.queue.map_or(Wait::Answer, Wait::Signal),
            Request::Fetch { .. }
            | Request::Sift(..)
            | Request::Rewrite { .. }
            | Request::Overwrite(..)
            | Request::StoredInCells(_)
            | Request::Discard(_)
            | Request::Exclusive(_)
            | Request::Sit
            | Request::Refresh => Wait::Page,
            Request::Publish { .. }
            | Request::Store(_)
            | Request::Ask { question: Question::Spawn { .. }, .. } => Wait::Publication,
            Request::AwaitBytes { ref ranges, .. } => {
                ranges.first().map_or(Wait::Page, |it| Wait::HeldBack(it.0.start))
            }
            Request::Arrive { .. } | Request::AwaitTeam { .. } => Wait::Barrier,
            Request::Ask { question: Question::Join(thread), .. } => Wait::Join(thread),
            Request::Ask { question: Question::Leave { .. } | Question::End { .. }, .. } => Wait::Leave,
            _ if !request.is_answered() => return,
            _ => Wait::Answer,
        };
        self.leaving |= wait == Wait::Leave;
        self.waits = Some((wait, now));
    }

    pub fn state(&self, id: WorkerId, pid: u32, has_deadline: bool, now: Time) -> WorkerState {
        let waits = match self.waits {
            None if self.leaving => Some((Wait::Leave, self.started)),
            waits => waits,
        };
        let waits = waits.map(|(wait, since)| (wait, now - since));
        WorkerState { id, pid, holds: self.holds.clone(), waits, has_deadline, requests: self.requests }
    }
}

/// The sums over all of a node's workers, past and present.
#[derive(Default)]
pub struct Tally {
    sections: u64,
    changed_bytes: u64,
    waits: [Stopwatch; KINDS.len()],
    locks: FxHashMap<LockId, LockUse>,
    /// The lifetimes of the workers that have ended.
    past_time: Duration,
}

impl Tally {
    /// Counts the time for which a lock was held, and a section that ends without an answer.
    pub fn handle_request(&mut self, worker: &mut Activity, request: &Request, now: Time) {
        let Request::Release(Release { lock, changes, is_posted, .. }) = request else { return };
        if let Some((_, site, since)) = worker.grant.take_if(|grant| grant.0 == *lock)
            && let Some(usage) = self.locks.get_mut(lock)
        {
            usage.vote(site, now - since);
        }
        if *is_posted {
            self.sections += 1;
            self.changed_bytes += changes.len() as u64;
        }
    }

    pub fn handle_answer(&mut self, worker: &mut Activity, outcome: Outcome, site: i32, now: Time) {
        let Some((wait, since)) = worker.waits.take() else { return };
        self.waits[wait.kind()].record(now - since);
        match (wait, outcome, worker.releasing.take()) {
            (Wait::Lock(lock), Ok(_), _) => {
                worker.holds.push(lock);
                worker.grant = Some((lock, site, now));
                self.count_grant(lock, site, now - since);
            }
            (Wait::Save(_), Ok(_), Some(bytes)) => {
                self.sections += 1;
                self.changed_bytes += bytes;
            }
            _ => {}
        }
    }

    pub fn handle_exit(&mut self, worker: &Activity, now: Time) {
        self.past_time += now - worker.started;
    }

    fn count_grant(&mut self, lock: LockId, site: i32, waited: Duration) {
        if self.locks.len() > TRACKED_LOCKS {
            let kept = self.most_waited(TRACKED_LOCKS / 2);
            self.locks.clear();
            self.locks.extend(kept.into_iter().map(|usage| (usage.lock, usage)));
        }
        let usage = self.locks.entry(lock).or_insert(LockUse::new(lock));
        usage.vote(site, Duration::ZERO);
        usage.grants += 1;
        usage.waited += waited;
    }

    fn most_waited(&self, count: usize) -> Vec<LockUse> {
        let mut locks: Vec<_> = self.locks.values().copied().collect();
        if locks.len() > count {
            locks.select_nth_unstable_by_key(count, |usage| Reverse(usage.waited));
            locks.truncate(count);
        }
        locks
    }

    pub fn busiest(&self) -> Vec<LockUse> {
        self.most_waited(BUSIEST_LOCKS)
    }

    /// The workers' part of the node's figures.
    pub fn figures<'a>(&self, living: impl Iterator<Item = &'a Activity>, now: Time) -> Figures {
        Figures {
            sections: self.sections,
            changed_bytes: self.changed_bytes,
            waits: KINDS.iter().zip(&self.waits).map(|(&kind, waits)| (kind.into(), waits.read())).collect(),
            worker_time: self.past_time + living.map(|worker| now - worker.started).sum(),
            ..Figures::default()
        }
    }
}
