//! Locks: who holds each, what it carries, and what became of releases whose maker died.
//!
//! The model lets an unlock in doubt be saved or not, so the oracle has to find out which. In a job with faults,
//! every release that has writes also stores a fresh *mark* in the word at each held lock's address. The next holder
//! loads that word, and from then on everything must agree with what it saw: the section is whole or absent,
//! through every lock and at every later time.

use super::barriers::Past;
use super::history::{Batch, BatchId, Fate, Knowledge};
use super::{Oracle, Pending, addresses};
use lockclock_memory::Address;
use lockclock_protocol::{LockId, WorkerId};
use std::collections::BTreeSet;

/// A release, by its place in [`Oracle::releases`].
pub type ReleaseId = usize;

/// Writes that are saved together or not at all.
#[derive(Clone)]
pub struct Release {
    pub maker: WorkerId,
    batches: Vec<BatchId>,
    depends_on: Vec<ReleaseId>,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Begun,
    Saved,
    Lost,
}

#[derive(Clone, Default)]
pub struct Lock {
    holder: Option<WorkerId>,
    /// In clock order.
    versions: Vec<Version>,
}

/// A lock's state after one release.
#[derive(Clone)]
struct Version {
    release: ReleaseId,
    mark: u64,
    carries: Knowledge,
    past: Past,
}

impl Oracle {
    fn lock(&mut self, id: LockId) -> &mut Lock {
        self.locks.entry(id).or_default()
    }

    /// An inner mutex first saves the sections so far, or holds them back.
    pub(super) fn save_outer(&mut self, id: WorkerId, inner: LockId) {
        if self.bound_to(id, Some(inner)).len() < self.worker(id).open.len() {
            self.hand_over_sections(id);
        }
    }

    /// Nothing but an unlock saves the section of a worker that the job outlives.
    fn hand_over_sections(&mut self, id: WorkerId) {
        if self.is_outlived(id) {
            let worker = self.worker_mut(id);
            worker.batch = None;
            worker.held_back.extend(&worker.open);
        } else {
            self.release(id, None);
        }
    }

    pub(super) fn acquire(&mut self, id: WorkerId, lock: LockId, pending: &Pending) {
        if let Some(holder) = self.lock(lock).holder.replace(id) {
            panic!("two holders: {id:?} was granted {lock:?}, which {holder:?} holds");
        }
        let worker = self.worker_mut(id);
        worker.held.insert(lock);
        worker.batch = None;
        worker.known.learn(&pending.published);
        worker.has_only_stepped = false;
        let owed = std::mem::take(&mut worker.owed);
        self.published.learn(&owed);
        if !self.in_doubt(lock) {
            self.show(id, lock);
        }
    }

    /// Whether the maker of the lock's last release died before it was known to be saved.
    pub fn in_doubt(&mut self, lock: LockId) -> bool {
        let versions = &mut self.locks.entry(lock).or_default().versions;
        versions.retain(|version| self.releases[version.release].state != State::Lost);
        let last = versions.last().map(|version| &self.releases[version.release]);
        last.is_some_and(|release| release.state == State::Begun && self.is_dead(release.maker))
    }

    /// The holder of a lock that was in doubt found this mark, which tells which releases it follows.
    pub fn resolve(&mut self, id: WorkerId, lock: LockId, mark: u64) {
        if self.is_dead(id) {
            return;
        }
        while self.in_doubt(lock) {
            let versions = &mut self.locks.get_mut(&lock).expect("it is in doubt").versions;
            let last = versions.last().expect("it is in doubt");
            let (release, found) = (last.release, last.mark == mark);
            if self.releases[release].batches.is_empty() {
                versions.pop();
            } else if found {
                break;
            } else {
                self.lose(release);
            }
        }
        let expected = self.lock(lock).versions.last().map_or(0, |version| version.mark);
        assert_eq!(mark, expected, "{id:?} was granted {lock:?} without its last saved release");
        self.show(id, lock);
    }

    fn show(&mut self, id: WorkerId, lock: LockId) {
        let worker = &mut self.workers[id.0 as usize];
        if let Some(last) = self.locks[&lock].versions.last() {
            worker.known.learn(&last.carries);
            worker.known.learn(&last.past.published);
            worker.past.learn(&last.past);
            worker.depends_on.push(last.release);
        }
    }

    /// Whether unlocking `lock`, or saving all sections if there is none, might save any write.
    pub fn has_writes(&self, id: WorkerId, lock: Option<LockId>) -> bool {
        !self.bound_to(id, if self.is_outlived(id) { lock } else { None }).is_empty()
    }

    fn bound_to(&self, id: WorkerId, lock: Option<LockId>) -> Vec<BatchId> {
        let bound =
            |&batch: &BatchId| lock.is_none_or(|lock| self.history.batches[batch].locks.contains(&lock));
        self.worker(id).open.iter().copied().filter(bound).collect()
    }

    pub(super) fn unlock(&mut self, id: WorkerId, lock: LockId, publishes: bool) {
        let release = self.release(id, Some(lock));
        self.worker_mut(id).unlocking = self.releases[release].batches.clone();
        let mut passed_on = self.published.clone();
        if publishes {
            passed_on.learn(&self.offer_private(id));
        }
        if self.releases[release].batches.is_empty() {
            self.add_version(lock, release);
        }
        let past = self.past_of(id);
        let state = self.lock(lock);
        state.holder = None;
        let version = state.versions.last_mut().expect("one was just added");
        version.carries.learn(&passed_on);
        version.past.learn(&past);
        self.worker_mut(id).held.remove(&lock);
    }

    /// The start of a publication other than an unlock.
    pub(super) fn save_so_far(&mut self, id: WorkerId) {
        self.hand_over_sections(id);
        self.offer_private(id);
    }

    fn release(&mut self, id: WorkerId, lock: Option<LockId>) -> ReleaseId {
        let mut batches = self.bound_to(id, lock);
        let worker = &mut self.workers[id.0 as usize];
        worker.batch = None;
        worker.open.retain(|batch| !batches.contains(batch));
        let changed: Vec<_> = worker.changed.extract_if(.., |(batch, _)| batches.contains(batch)).collect();
        let outers = worker.open.clone();
        for outer in if self.is_outlived(id) { Vec::new() } else { outers } {
            batches.extend(self.take_along(outer, changed.iter().map(|&(_, at)| at)));
        }
        batches.iter().for_each(|&batch| self.history.batches[batch].fate = Fate::Offered);

        let release = self.releases.len();
        let depends_on = std::mem::replace(&mut self.worker_mut(id).depends_on, vec![release]);
        let concerned =
            self.worker(id).held.iter().copied().filter(|_| !batches.is_empty()).collect::<Vec<_>>();
        self.releases.push(Release { maker: id, batches, depends_on, state: State::Begun });
        concerned.into_iter().for_each(|lock| self.add_version(lock, release));
        release
    }

    /// If the job ends with its worker, an outer section's bytes are saved with an inner one that changed the same word. They move to a batch
    /// of their own, which is bound to the same locks as before.
    fn take_along(&mut self, outer: BatchId, changed: impl Iterator<Item = Address>) -> Option<BatchId> {
        let words: BTreeSet<u64> = changed.map(|at| at.0 & !7).collect();
        let near = words.into_iter().flat_map(|word| addresses(Address(word)..Address(word + 8)));
        let latest = near.filter_map(|at| Some((at, self.history.writes(at).next()?)));
        let taken: Vec<_> = latest.filter(|(_, write)| write.batch == outer).collect();
        taken.first()?;
        let Batch { writer, ref locks, .. } = self.history.batches[outer];
        let batch = self.history.new_batch(writer, locks.clone());
        taken.into_iter().for_each(|(at, write)| self.history.record(at, batch, write.value));
        self.worker_mut(writer).known.add(batch);
        Some(batch)
    }

    fn add_version(&mut self, lock: LockId, release: ReleaseId) {
        let versions = &mut self.locks.entry(lock).or_default().versions;
        let (mut carries, past) =
            versions.last().map(|last| (last.carries.clone(), last.past.clone())).unwrap_or_default();
        let batches = self.releases[release].batches.iter().copied();
        batches
            .filter(|&batch| self.history.batches[batch].locks.contains(&lock))
            .for_each(|batch| carries.add(batch));
        versions.push(Version { release, mark: self.history.word(lock.0), carries, past });
    }

    /// An unlock or a publication returned, so all that the worker released or was shown is saved.
    pub(super) fn confirm(&mut self, id: WorkerId) {
        let mut unconfirmed = std::mem::take(&mut self.worker_mut(id).depends_on);
        while let Some(next) = unconfirmed.pop() {
            let release = &mut self.releases[next];
            let maker = release.maker;
            assert!(release.state != State::Lost, "{id:?} went on from a release of {maker:?} that was lost");
            release.state = State::Saved;
            for &batch in &release.batches {
                self.saved.add(batch);
                self.history.batches[batch].is_in_doubt = false;
            }
            unconfirmed.append(&mut release.depends_on);
        }
    }

    pub(super) fn promise(&mut self, id: WorkerId) {
        for batch in
            std::mem::take(&mut self.worker_mut(id).unlocking).into_iter().filter(|_| !self.run_ahead)
        {
            self.promised.add(batch);
        }
    }

    /// A publication other than an unlock returned. It passes its knowledge to no one in particular, so to all.
    pub(super) fn publish(&mut self, id: WorkerId) {
        self.confirm(id);
        let passed_on = self.offer_private(id);
        self.published.learn(&passed_on);
        self.forget_stores(id);
    }

    /// A release is absent, and so must be all that were made after seeing it.
    fn lose(&mut self, first: ReleaseId) {
        self.tally.releases_lost += 1;
        for id in first..self.releases.len() {
            let follows =
                self.releases[id].depends_on.iter().any(|&other| self.releases[other].state == State::Lost);
            if id == first || follows {
                self.releases[id].state = State::Lost;
                self.releases[id].batches.iter().for_each(|&batch| self.history.batches[batch].discard());
            }
        }
    }

    pub(super) fn discard_sections(&mut self, id: WorkerId) {
        self.orphan_locks(id);
        let worker = &mut self.workers[id.0 as usize];
        worker.known = worker.known.without(&worker.open);
        worker.open.drain(..).for_each(|batch| self.history.batches[batch].discard());
        for lock in std::mem::take(&mut worker.held) {
            self.lock(lock).holder = None;
        }
    }
}
