//! The releases made under a token: how they gather, go to the home or the witness, and come to be known as saved.

use super::{NewBytes, Token};
use crate::LockId;
use crate::context::Context;
use crate::wire::{ReleaseBatch, ToLockHome};
use lockclock_memory::{Changes, Clock};
use std::sync::Arc;

impl Token {
    /// Makes the holder's changes the lock's next release, and gives the clock that must be saved.
    pub fn commit(
        &mut self,
        lock: LockId,
        mut changes: Changes,
        nested: bool,
        merge: &mut impl FnMut(NewBytes, &mut Context),
        cx: &mut Context,
    ) -> Clock {
        if changes.is_empty() {
            self.predicted.clear();
            self.await_saved(lock, cx);
            return self.state.clock;
        }
        let (after, through) = (self.state.clock, self.state.clock.next());
        changes.set_clock(through);
        merge(NewBytes::Present { lock, changes: &changes }, cx);
        self.note_dirty(lock, changes.pages().map(|page| page..page.next()), cx);
        self.state.changes.merge(&changes);
        self.state.clock = through;
        self.state.nested |= nested;
        self.section = changes.len();
        self.predict(&changes);
        match &mut self.gathered {
            Some(batch) => {
                planted::bug!(GatheredReleaseDropped => let changes = Changes::default());
                batch.changes.merge(&changes);
                (batch.through, batch.nested) = (through, batch.nested | nested);
            }
            None => self.gathered = Some(ReleaseBatch { after, through, changes, nested }),
        }
        if self.is_due(cx) {
            self.submit(lock, cx);
        }
        through
    }

    /// Whether the releases that have gathered should go now. Those that nobody waits for gather until they are many.
    fn is_due(&self, cx: &Context) -> bool {
        if cx.job.runs_ahead() || self.is_with_witness(self.clock()) {
            let is_large = |batch: &ReleaseBatch| batch.changes.len() >= cx.job.limits.unsaved_bytes;
            return self.is_saved(self.awaited) && self.gathered.as_ref().is_some_and(is_large);
        }
        (self.is_saved(self.awaited) && !self.is_rushed(cx)) || self.waiters.is_empty()
    }

    /// Whether workers here and another node are all waiting. Then the turns come first: a worker whose unlock
    /// returned would only compete with them for the processor, while the whole line waits. But one that holds
    /// another lock may have a line of its own.
    fn is_rushed(&self, cx: &Context) -> bool {
        let can_wait =
            |batch: &ReleaseBatch| !batch.nested && batch.changes.len() < cx.job.limits.unsaved_bytes / 2;
        self.successor.is_some() && !self.waiters.is_empty() && self.gathered.as_ref().is_none_or(can_wait)
    }

    /// Whether it keeps releases back that nothing else will make it submit.
    pub fn is_holding_back(&self) -> bool {
        self.gathered.is_some() && (self.is_saved(self.awaited) || self.is_with_witness(self.clock()))
    }

    /// The bytes that wait to be submitted.
    pub fn gathered_bytes(&self) -> usize {
        self.gathered.as_ref().map_or(0, |batch| batch.changes.len())
    }

    pub fn submit(&mut self, lock: LockId, cx: &mut Context) {
        if let Some(batch) = self.gathered.take() {
            self.awaited = batch.through;
            cx.tell_lock_home(lock, ToLockHome::Submit(Arc::new(batch)));
        }
    }

    /// Gives a clock that covers every section here whose unlock has returned, and sees that it gets to the home.
    pub fn flush(&mut self, lock: LockId, cx: &mut Context) -> Clock {
        planted::bug!(PublishesOnlyWhatIsSaved => return self.saved());
        planted::bug!(FlushMissesWitnessed if !cx.job.runs_ahead() => return self.saved());
        let returned = if cx.job.runs_ahead() { self.clock() } else { self.witnessed.max(self.saved()) };
        if !self.is_saved(returned) {
            self.submit(lock, cx);
        }
        returned
    }

    /// Makes sure that this node will hear when all that it has is saved.
    pub fn await_saved(&mut self, lock: LockId, cx: &mut Context) {
        if self.gathered.is_none() && self.state.clock > self.awaited.max(self.state.saved) {
            self.awaited = self.state.clock;
            cx.tell_lock_home(lock, ToLockHome::Await(self.awaited));
        }
    }

    pub fn handle_saved(&mut self, lock: LockId, clock: Clock, cx: &mut Context) {
        self.note_saved(clock, cx);
        planted::bug!(GatheredNeverSubmitted => return);
        if self.is_saved(self.awaited) && !self.is_with_witness(self.clock()) {
            self.submit(lock, cx);
        }
    }

    pub(super) fn note_saved(&mut self, clock: Clock, cx: &Context) {
        self.state.saved = self.state.saved.max(clock.min(self.state.clock));
        self.tidy(cx);
    }

    /// Gives the release that these changes will be, if a witness can stand for its home. The token must be staying,
    /// and all earlier releases be saved or with the witness.
    pub fn offer_to_witness(&mut self, changes: &Changes) -> Option<ReleaseBatch> {
        let (after, through) = (self.clock(), self.clock().next());
        let has_gap = self.saved().max(self.sent_to_witness) < after;
        planted::bug!(WitnessedOverAGap => let has_gap = false);
        if !self.keep || self.successor.is_some() || has_gap {
            return None;
        }
        self.sent_to_witness = through;
        let mut changes = changes.clone();
        changes.set_clock(through);
        Some(ReleaseBatch { after, through, changes, nested: false })
    }

    /// Whether a release has been sent to the witness.
    pub fn is_with_witness(&self, clock: Clock) -> bool {
        Clock::ZERO < clock && clock <= self.sent_to_witness
    }

    /// Whether the witness has also answered.
    pub fn is_witnessed(&self, clock: Clock) -> bool {
        self.is_with_witness(clock) && clock <= self.witnessed
    }

    pub fn handle_witnessed(&mut self, clock: Clock) {
        self.witnessed = self.witnessed.max(clock.min(self.sent_to_witness));
    }
}
