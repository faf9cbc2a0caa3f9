//! Lazy sections, which begin and end on a [bias word](crate::types::bias), and make no release.
//!
//! They are for jobs whose unlocks run ahead, and for locks that the worker mostly finds at its node. At the unlock their bytes go from
//! the private copies to the image, as unlocked writes. The node publishes those when the token is wanted elsewhere: that is lazy release
//! consistency. Such a hand-over costs more than an ordinary one, whose bytes travel with the token.
//!
//! Why it is safe. Nothing of a section is seen before its unlock. The lock orders memory as an [atomic word](super::atomics) does. Before the
//! word is let go, all that the worker has written is where its node's publications find it. After taking it, the worker gives up its stale pages
//! and refreshes its copies. If a neighbour held the lock last, it has the node publish for all before it synchronises in any other way.
//! A section that is to be saved so far, or to have another within it, is first *converted* to an ordinary one.

use super::Worker;
use super::plan::Step;
use crate::LockId;
use crate::types::bias::Bias;
use crate::types::call::Memory;
use crate::wire::request::{Done, Request, WriteBack};
use lockclock_memory::PageDiff;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;

/// The locks within so many bytes, as of one array, are taken to be used alike. A worker tells so many such stretches apart.
const STRETCH_BYTES: u64 = 4 << 20;
const STRETCHES: usize = 31;

#[derive(Default)]
pub(super) struct Lazy {
    pub is_allowed: bool,
    /// The worker's only section, if that is lazy.
    pub open: Option<(LockId, Bias)>,
    /// One has begun since the last publication.
    pub is_unpublished: bool,
    /// With each, whether its lock is a publishing mutex.
    biases: FxHashMap<LockId, (Bias, bool)>,
    /// For each stretch, whether each of the latest acquires found its token at rest at the node.
    hits: [u32; STRETCHES],
}

fn stretch_of(lock: LockId) -> usize {
    FxBuildHasher.hash_one(lock.0.0 / STRETCH_BYTES) as usize % STRETCHES
}

impl Lazy {
    pub fn note_acquire(&mut self, lock: LockId, is_hit: bool) {
        let hits = &mut self.hits[stretch_of(lock)];
        *hits = *hits << 1 | u32::from(is_hit);
    }
}

impl Worker {
    /// Makes all its later sections ordinary ones.
    pub fn forgo_lazy_sections(&mut self) {
        self.lazy.is_allowed = false;
    }

    /// Whether its next section under this lock is to be lazy. The locks of atomic words, which have odd names, need their releases.
    pub(super) fn will_be_lazy(&self, lock: LockId) -> bool {
        let latest = self.limits.lazy_window;
        let misses = (!self.lazy.hits[stretch_of(lock)] << (u32::BITS - latest)).count_ones();
        let needs_release = self.keeps_stores_private || self.expects_order || self.has_bystanders;
        self.lazy.is_allowed
            && misses <= latest / 4
            && lock.0.0.is_multiple_of(2)
            && !(needs_release || self.writes.in_section() || self.counting.is_some())
    }

    /// The open pages have been closed.
    pub(super) fn acquire_lazily(
        &mut self,
        lock: LockId,
        wait: bool,
        memory: &mut impl Memory,
    ) -> Option<Request> {
        if let Some(&(bias, publishing)) = self.lazy.biases.get(&lock)
            && let Some(last) = bias.word.lock(bias.user, memory.image())
        {
            self.lazy.note_acquire(lock, true);
            self.enter_lazily(lock, Bias { is_from_neighbour: last != bias.user, ..bias }, publishing);
            planted::bug!(BiasHidesStalePages => return None);
            self.steps.push_front(Step::AcquireByAtomic);
            return None;
        }
        Some(Request::AcquireLazily { lock, wait })
    }

    /// The node has granted a lock with this bias.
    pub(super) fn take_bias(&mut self, lock: LockId, bias: Bias, done: &Done) {
        if self.lazy.biases.len() > 2 * self.limits.biased_locks as usize {
            self.lazy.biases.clear();
        }
        self.lazy.biases.insert(lock, (bias, self.publishes(done)));
        self.permits.slot = Some(bias.slot);
        if bias.has_bytes {
            self.note_use(lock);
        }
        self.enter_lazily(lock, bias, self.publishes(done));
    }

    fn enter_lazily(&mut self, lock: LockId, bias: Bias, publishing: bool) {
        let is_from_neighbour = bias.is_from_neighbour;
        planted::bug!(NeighboursSectionUnpublished => let is_from_neighbour = false);
        self.meetings.must_publish |= is_from_neighbour;
        self.writes.enter(lock, publishing, false);
        (self.lazy.open, self.expected) = (Some((lock, bias)), Default::default());
    }

    /// What earlier sections have written must reach the lock's next holder too.
    pub(super) fn plan_lazy_unlock(&mut self, lock: LockId) {
        self.steps.extend([Step::Compare, Step::AgeCopies, Step::Unbind(lock), Step::StoreUnlocked]);
        let owes_write_backs = self.owes_write_backs();
        planted::bug!(LazyUnlockLeavesLocksBehind => let owes_write_backs = false);
        self.steps.extend(owes_write_backs.then_some(Step::Publish(None)));
        self.steps.push_back(Step::UnlockLazily);
    }

    /// Ends the section, and takes its bytes for unlocked writes.
    pub(super) fn unbind(&mut self, lock: LockId) {
        let (changes, _) = self.writes.take_section(lock);
        self.generation += u64::from(!changes.is_empty());
        self.writes.leave(lock);
        self.writes.unlocked.merge(&changes);
        self.lazy.is_unpublished = true;
    }

    pub(super) fn unlock_lazily(&mut self, memory: &mut impl Memory) -> Option<Request> {
        let (lock, Bias { word, user, .. }) = self.lazy.open.take()?;
        (!word.unlock(user, memory.image())).then_some(Request::UnlockLazily(lock))
    }

    /// A step needs the node to know of the open sections, so the likes of those are not to be lazy. Tells whether the step has been put off
    /// for a conversion. That begins by publishing all that the lock has shown the worker, and all that the worker wrote before.
    pub(super) fn convert_before(&mut self, step: &Step, memory: &mut impl Memory) -> bool {
        self.writes.sections.first().inspect(|outermost| self.lazy.hits[stretch_of(outermost.lock)] = 0);
        let Some((lock, _)) = self.lazy.open.take() else { return false };
        self.steps.push_front(step.clone());
        self.steps.push_front(Step::StampAnew);
        self.steps.push_front(Step::Send(Request::Convert(lock).into()));
        let within = self.note_publication(self.used, memory);
        self.note_use(lock);
        planted::bug!(ConvertedUnpublished => return true);
        self.steps.push_front(Step::Send(Request::Publish { write_back: WriteBack::Nothing, within }.into()));
        true
    }

    /// The section's bytes must be later than those that the conversion has published.
    pub(super) fn stamp_anew(&mut self) {
        planted::bug!(ConvertedWithOldStamps => return);
        self.time = self.time.next(self.id.0);
        for page in Vec::from_iter(self.writes.unreleased_pages()) {
            for (at, run) in self.writes.unreleased(page).cloned().unwrap_or_default().runs() {
                self.writes.bind(page, PageDiff::written(at, run, self.time));
            }
        }
    }
}
