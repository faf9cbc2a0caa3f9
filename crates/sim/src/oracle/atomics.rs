//! Atomics: each word has one order, every access finds the latest value, and each passes on what came before the writes that it follows.
//!
//! The oracle is told the moment at which an access takes effect. That must lie within its call, and come once.

use super::barriers::Past;
use super::history::{Fate, Knowledge};
use super::{Oracle, addresses};
use lockclock_memory::Address;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Access, Atomic, Call};
use lockclock_protocol::posted::Update;
use std::collections::BTreeMap;

#[derive(Clone, Default)]
pub struct Atomics {
    /// What each word passes on, and the batches of its writes.
    words: BTreeMap<Address, (Knowledge, Past, Knowledge)>,
    /// What the accesses that have taken effect have found, until they return.
    found: BTreeMap<(WorkerId, Address), u128>,
}

impl Oracle {
    /// The accesses of a worker's present call.
    fn atomics_of(&self, id: WorkerId) -> Vec<Atomic> {
        match self.worker(id).call.as_ref().map(|pending| &pending.call) {
            Some(Call::Atomic(atomic)) => vec![*atomic],
            Some(Call::Batch(updates)) => updates.iter().map(|&update| update.into()).collect(),
            _ => Vec::new(),
        }
    }

    /// Whether an access would race with no plain store.
    pub fn may_make(&self, id: WorkerId, atomic: &Atomic) -> bool {
        let batches = self.atomics.words.get(&atomic.address).map(|(.., batches)| batches);
        let is_clear = |at| {
            let plain = self.history.writes(at).find(|it| !batches.is_some_and(|all| all.has(it.batch)));
            plain.is_none_or(|it| self.worker(id).known.has(it.batch) && it.value.is_some())
        };
        addresses(atomic.range()).all(is_clear)
    }

    /// Whether a plain store to this byte would race with an access that is under way.
    pub(super) fn is_in_atomic(&self, at: Address) -> bool {
        self.workers().flat_map(|id| self.atomics_of(id)).any(|atomic| atomic.range().contains(&at))
    }

    /// A load may have to save the sections too.
    pub(super) fn begin_atomic(&mut self, id: WorkerId, atomic: &Atomic) {
        let is_unsaved = |at| self.history.writes(at).any(|it| self.worker(id).open.contains(&it.batch));
        if atomic.operation.access() == Access::Write {
            self.save_so_far(id);
        } else if addresses(atomic.range()).any(is_unsaved) {
            self.offer_open(id);
        }
        self.touch(id, atomic.address.page(), Access::Write);
        self.note_writer(id);
    }

    /// A worker's one access takes effect.
    pub fn make_atomic(&mut self, id: WorkerId) {
        let [atomic] = self.atomics_of(id)[..] else {
            panic!("an atomic access was made for {id:?} outside its call")
        };
        self.take_effect(id, atomic);
    }

    /// A worker has made one of its accesses itself.
    pub fn make_in_image(&mut self, id: WorkerId, word: Address, found: u128) {
        let Some(atomic) = self.atomics_of(id).into_iter().find(|it| it.address == word) else {
            panic!("an atomic access was made for {id:?} outside its call")
        };
        let latest = self.take_effect(id, atomic);
        assert!(
            found == latest || self.is_dead(id),
            "wrong atomic: {id:?} did not find the latest value in {atomic:?}"
        );
    }

    /// Gives the value that it must find.
    fn take_effect(&mut self, id: WorkerId, atomic: Atomic) -> u128 {
        let latest = |at| self.history.writes(at).next().and_then(|write| write.value).unwrap_or(0);
        let bytes = Vec::from_iter(addresses(atomic.range()).map(latest));
        let found = bytes.iter().rev().fold(0, |higher, &byte| higher << 8 | u128::from(byte));
        let is_first = self.atomics.found.insert((id, atomic.address), found).is_none();
        assert!(is_first || self.is_dead(id), "{id:?} had {atomic:?} made twice");

        let (mut known, mut past, mut batches) =
            self.atomics.words.remove(&atomic.address).unwrap_or_default();
        if let Some(new) = atomic.operation.apply(found) {
            let batch = self.history.new_batch(id, Vec::new());
            self.history.batches[batch].fate = Fate::Offered;
            addresses(atomic.range())
                .zip(new.to_le_bytes())
                .for_each(|(at, byte)| self.history.record(at, batch, Some(byte)));
            batches.add(batch);
            self.worker_mut(id).known.add(batch);
            known.add(batch);
            known.learn(&self.worker(id).known);
            past.learn(&self.past_of(id));
        }
        let worker = self.worker_mut(id);
        worker.batch = None;
        if atomic.acquires() {
            worker.known.learn(&known);
            worker.past.learn(&past);
        }
        // Whoever follows it by a mutex that passes on unlocked writes can use the word plainly.
        worker.unlocked.learn(&batches);
        self.atomics.words.insert(atomic.address, (known, past, batches));
        found
    }

    pub(super) fn end_batch(&mut self, id: WorkerId, updates: &[Update]) {
        for update in updates {
            assert!(self.atomics.found.remove(&(id, update.address)).is_some(), "{id:?} left out {update:?}");
            self.tally.atomics += 1;
        }
    }

    pub(super) fn end_atomic(&mut self, id: WorkerId, atomic: &Atomic, found: u128) {
        let latest = self.atomics.found.remove(&(id, atomic.address));
        assert_eq!(Some(found), latest, "wrong atomic: {id:?} did not find the latest value in {atomic:?}");
        self.tally.atomics += 1;
    }
}
