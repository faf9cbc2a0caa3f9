//! The releases of one lock that a node knows: how its own gather, go to the home or the witness, and come to be saved.
//!
//! Why it is safe. A node keeps every release that it has made or been shown, whole, until it hears that it is saved,
//! and submits them all again in each new epoch. So the next holder can start before a release is saved: if the
//! releaser dies, it is saved anyway.
//!
//! A release is *saved* once it is on its lock's chain, and *safe* once it is saved or [witnessed](crate::lock::user).

use crate::LockId;
use crate::context::Context;
use crate::wire::{LockUpdate, Pace, ReleaseBatch, Successor, ToLockHome};
use lockclock_memory::{Changes, Clock};
use std::sync::Arc;

/// About what a diff takes besides its bytes.
const DIFF_BYTES: usize = 256;

#[derive(Default, getset::CopyGetters)]
pub(in crate::lock) struct Releases {
    /// The node's pages have the lock's bytes, or gaps for them, through `known.clock`. The changes themselves are
    /// kept only while they may have to be passed on or submitted.
    known: LockUpdate,
    /// Releases that are not known to have been submitted, which will be saved as one.
    gathered: Option<Gathered>,
    /// The home will tell this node at once when this clock is saved, and in time when that one is.
    awaited: Clock,
    expected: Clock,
    /// The last release that is for this epoch's witness, and the last that has been sent to it.
    for_witness: Clock,
    sent_to_witness: Clock,
    /// Through this clock the lock is known to be written back.
    #[getset(get_copy = "pub")]
    written_back: Clock,
    /// Bytes in the last section that was made here.
    section: usize,
}

/// The last of the known releases.
#[derive(Clone, Copy)]
struct Gathered {
    /// The clock before the first.
    after: Clock,
    /// One was made while its worker held another lock.
    nested: bool,
    /// The token has gone on with them, and its next node will submit them unless this one has to first.
    is_passed: bool,
}

/// Who waits for a token at the moment of a release.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Demand {
    Nobody,
    /// Another node, and no worker of this one.
    Elsewhere,
    /// Workers of this node, and no other node.
    Here,
    Everywhere,
}

impl Releases {
    pub fn clock(&self) -> Clock {
        self.known.clock
    }

    pub fn saved(&self) -> Clock {
        self.known.saved
    }

    pub fn is_saved(&self, clock: Clock) -> bool {
        clock <= self.saved()
    }

    pub fn are_all_saved(&self) -> bool {
        self.is_saved(self.clock())
    }

    /// The clock through which no one machine's death can undo a release.
    pub fn safe(&self) -> Clock {
        self.saved().max(self.known.witnessed)
    }

    /// Whether a release is safe, or will be without any word from its chain.
    pub fn needs_no_chain(&self, clock: Clock) -> bool {
        clock <= self.safe().max(self.for_witness)
    }

    /// How its releases should go down the chain, if nobody here has asked for them.
    pub fn pace(&self, cx: &Context) -> Pace {
        let is_lazy = self.needs_no_chain(self.clock()) && self.unsaved_bytes() <= cx.job.limits.lazy_bytes;
        if is_lazy { Pace::Lazy } else { Pace::Prompt }
    }

    pub fn note_written_back(&mut self, clock: Clock) {
        self.written_back = self.written_back.max(clock);
    }

    /// The clock since which this node can pass the lock's bytes on.
    pub(super) fn since(&self) -> Clock {
        self.known.since
    }

    /// The bytes that they take on the heap. A diff of one byte takes some lines.
    pub(super) fn cost(&self) -> usize {
        let lazy = size_of_val(&self.known.lazy[..]);
        self.known.changes.len() + self.known.changes.page_count() * DIFF_BYTES + lazy
    }

    /// Adds a release that is made here. Its bytes have the next clock.
    pub(super) fn add(&mut self, changes: Changes, nested: bool) {
        self.gathered.get_or_insert(Gathered { after: self.known.clock, nested, is_passed: false }).nested |=
            nested;
        self.section = changes.len();
        planted::bug!(GatheredReleaseDropped => let changes = if self.gathered_bytes() > 0 { Changes::default() } else { changes });
        self.known.changes.extend(changes);
        self.known.clock = self.clock().next();
        self.known.nested |= nested;
    }

    /// Takes what another node has sent. What was unsaved here is either saved by now or in the update.
    pub(super) fn replace(&mut self, mut update: LockUpdate) {
        update.saved = update.saved.max(self.saved());
        update.witnessed = update.witnessed.max(self.known.witnessed);
        let nested = update.nested;
        self.gathered = update.submitted.take().map(|after| Gathered { after, nested, is_passed: false });
        planted::bug!(InheritedReleasesUnsubmitted => self.gathered = None);
        // The word that is awaited may be of releases that the token has brought back unsubmitted.
        if self.gathered.is_some_and(|gathered| gathered.after < self.awaited) {
            self.awaited = self.awaited.min(update.saved);
        }
        self.known = update;
        self.note_saved(Clock::ZERO);
    }

    /// Whether the releases that have gathered should go now.
    ///
    /// Those that no unlock waits for gather until they are many, and while more sections follow here, which may well
    /// write the same bytes again. Others gather while a submission is on its way and more sections follow. If another
    /// node waits too, the turns come first: a worker whose unlock returned would only compete with them for the
    /// processor. But one that holds another lock may have a line of its own.
    pub(super) fn are_due(&self, demand: Demand, cx: &Context) -> bool {
        let Some(Gathered { nested, .. }) = self.gathered else { return false };
        let (is_idle, most) = (self.is_saved(self.awaited), cx.job.limits.unsaved_bytes);
        match demand {
            _ if self.needs_no_chain(self.clock()) => is_idle && self.gathered_bytes() >= most,
            Demand::Nobody if cx.job.runs_ahead() => is_idle && self.gathered_bytes() >= most,
            _ if cx.job.runs_ahead() => false,
            Demand::Nobody | Demand::Elsewhere => true,
            Demand::Here => is_idle,
            Demand::Everywhere => is_idle && (nested || self.gathered_bytes() >= most / 2),
        }
    }

    /// Whether some are kept back that nothing else will have submitted.
    pub fn are_held_back(&self) -> bool {
        self.gathered.is_some_and(|gathered| !gathered.is_passed)
            && (self.is_saved(self.awaited) || self.needs_no_chain(self.clock()))
    }

    /// Whether so much waits to be submitted that unlocks must not run ahead of it. Sections that keep writing the
    /// same bytes never come to that.
    pub fn are_backed_up(&self, cx: &Context) -> bool {
        self.gathered_bytes() > cx.job.limits.bytes_ahead + 2 * self.section
    }

    pub fn gathered_bytes(&self) -> usize {
        self.gathered.map_or(0, |gathered| self.known.changes.len_since(gathered.after))
    }

    pub(super) fn unsaved_bytes(&self) -> usize {
        self.known.changes.len_since(self.saved())
    }

    pub fn submit(&mut self, lock: LockId, pace: Pace, cx: &mut Context) {
        let is_wanted = |gathered: &mut Gathered| !gathered.is_passed || pace == Pace::Prompt;
        if let Some(Gathered { after, nested, is_passed }) = self.gathered.take_if(is_wanted) {
            self.expect_word(pace);
            let batch = self.batch(after, nested);
            let message =
                if is_passed { ToLockHome::Resubmit(batch) } else { ToLockHome::Submit(batch, pace) };
            cx.tell_lock_home(lock, message);
        }
    }

    fn batch(&self, after: Clock, nested: bool) -> Arc<ReleaseBatch> {
        Arc::new(ReleaseBatch {
            after,
            through: self.clock(),
            changes: self.known.changes.since(after),
            nested,
        })
    }

    fn expect_word(&mut self, pace: Pace) {
        self.expected = self.clock();
        if pace == Pace::Prompt {
            self.awaited = self.clock();
        }
    }

    /// Sees that all that this node has is saved, and that it hears so.
    pub fn save(&mut self, lock: LockId, pace: Pace, cx: &mut Context) {
        self.submit(lock, pace, cx);
        self.await_saved(lock, pace, cx);
    }

    /// Gives a clock that covers every section here whose unlock has returned, and sees that it gets to the home.
    pub fn flush(&mut self, lock: LockId, cx: &mut Context) -> Clock {
        planted::bug!(PublishesOnlyWhatIsSaved => return self.saved());
        planted::bug!(FlushMissesWitnessed if !cx.job.runs_ahead() => return self.saved());
        let returned = if cx.job.runs_ahead() { self.clock() } else { self.safe() };
        if !self.is_saved(returned) {
            self.submit(lock, Pace::Prompt, cx);
        }
        returned
    }

    /// Makes sure that this node will hear when all that it has is saved.
    pub fn await_saved(&mut self, lock: LockId, pace: Pace, cx: &mut Context) {
        let told = if pace == Pace::Prompt { self.awaited } else { self.expected };
        if self.gathered.is_none_or(|it| it.is_passed) && self.clock() > told.max(self.saved()) {
            self.expect_word(pace);
            cx.tell_lock_home(lock, ToLockHome::Await(self.clock(), pace));
        }
    }

    pub(super) fn note_saved(&mut self, clock: Clock) {
        self.known.saved = self.saved().max(clock.min(self.clock()));
        self.gathered.iter_mut().for_each(|gathered| gathered.after = gathered.after.max(self.known.saved));
        if self.are_all_saved() {
            (self.known.nested, self.gathered) = (false, None);
        }
    }

    /// Submits what has gathered behind the last submission, once that is saved.
    pub(super) fn submit_next(&mut self, lock: LockId, cx: &mut Context) {
        planted::bug!(GatheredNeverSubmitted => return);
        if self.is_saved(self.awaited) && !self.needs_no_chain(self.clock()) {
            self.submit(lock, Pace::Prompt, cx);
        }
    }

    /// Leaves it to the token's next node to submit what has gathered, with its own. Gives the clock before that.
    pub(super) fn leave_to_successor(&mut self) -> Option<Clock> {
        let gathered = self.gathered.as_mut()?;
        gathered.is_passed = true;
        Some(gathered.after)
    }

    pub(super) fn are_submitted(&self) -> bool {
        self.gathered.is_none()
    }

    /// What a token brings its successor.
    pub(super) fn update_for(&self, successor: Successor, cx: &Context) -> LockUpdate {
        let mut update = self.known.clone();
        update.trim(successor.since);
        update.forget_through(successor.written_back);
        planted::bug!(PassForgetsSavedBytes => update.forget_through(successor.saved));
        update.lighten(cx.job.limits.push_limit(self.section));
        update
    }

    /// Keeps the saved bytes only while a successor could be sent them. A token that `is_idle` may stay for good,
    /// like thousands of others, and so keeps fewer.
    pub(super) fn lighten(&mut self, is_idle: bool, cx: &Context) {
        let pushed = cx.job.limits.push_limit(self.section).max(cx.job.limits.unsaved_bytes);
        self.known.lighten(if is_idle { self.section + self.section / 2 } else { pushed });
    }

    /// Keeps only the clock, if all is saved. The token is not here.
    pub(super) fn forget_if_saved(&mut self) {
        if self.are_all_saved() {
            let clock = self.clock();
            self.known = LockUpdate { since: clock, saved: clock, clock, ..LockUpdate::default() };
        }
    }

    /// Submits again all that may be unsaved, for a new epoch. That has a new witness.
    pub(super) fn enter(&mut self, lock: LockId, cx: &mut Context) {
        (self.for_witness, self.sent_to_witness) = (Clock::ZERO, Clock::ZERO);
        if !self.are_all_saved() {
            self.gathered =
                Some(Gathered { after: self.saved(), nested: self.known.nested, is_passed: true });
            self.submit(lock, Pace::Prompt, cx);
        }
    }

    /// The clock through which the witness need not be sent anything.
    fn covered(&self) -> Clock {
        self.safe().max(self.sent_to_witness)
    }

    /// Marks all releases as being for the witness, unless they need none or are too large. The last has `own` bytes.
    pub fn mark_for_witness(&mut self, own: usize, cx: &Context) -> bool {
        let limits = &cx.job.limits;
        let suits = !self.needs_no_chain(self.clock())
            && own <= limits.unsaved_bytes
            && self.known.changes.len_since(self.safe().max(self.for_witness)) <= own + limits.lazy_bytes;
        if suits {
            self.for_witness = self.clock();
        }
        suits
    }

    /// What the witness must be sent for the releases that are marked to be safe.
    pub fn take_for_witness(&mut self) -> Option<Arc<ReleaseBatch>> {
        let after = Some(self.covered()).filter(|&covered| covered < self.for_witness)?;
        planted::bug!(WitnessedOverAGap => let after = Clock(self.clock().0 - 1));
        (self.for_witness, self.sent_to_witness) = (self.clock(), self.clock());
        let nested = self.known.nested;
        planted::bug!(WitnessForgetsNesting => let nested = false);
        Some(self.batch(after, nested))
    }

    pub fn handle_witnessed(&mut self, clock: Clock) {
        self.known.witnessed = self.known.witnessed.max(clock.min(self.sent_to_witness));
    }

    pub(super) fn check_invariants(&self, is_here: bool) {
        let LockUpdate { since, saved, clock, .. } = self.known;
        assert!(since <= saved && saved <= clock, "a node has all the unsaved releases that it knows of");
        assert!(self.expected.max(self.for_witness).max(self.safe()) <= clock, "only known clocks are sent");
        if let Some(Gathered { after, is_passed, .. }) = self.gathered {
            assert!(is_here != is_passed, "a token leaves with its releases, or once they are submitted");
            assert!((saved..clock).contains(&after), "the releases that gather are not yet saved");
        }
    }
}
