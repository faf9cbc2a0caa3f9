//! What a hand-over does about the open sections: a post, a barrier, a new thread or the unlock of an inner mutex.
//!
//! POSIX passes on all of a thread's writes with each. If the job ends with this worker, its sections are saved so far. If
//! the job outlives it, nothing but an unlock ever saves one. The bytes are then *held back*: every node is told which they
//! are, and whoever uses one [waits](super::watch) until it is saved, or is discarded with its worker.
//!
//! The nodes are told the values too, so that a load which takes in more than its function needs can find out that it need not wait.
//! And they are told the stamps, so that a store over such bytes need not.
//!
//! The change of an atomic or an initialiser within a section is held back in the same way. But a right program may wait, in that
//! section, for a worker that needs the change first. So the node is given all the values, and *cuts* the section if another worker
//! waits for long: it publishes them, and tells this worker, whose copies then show what others store over them.

use super::Worker;
use super::plan::{Ending, Step};
use super::refresh::Outdated;
use super::writes::{Altered, Section};
use crate::LockId;
use crate::types::byte_set::{ByteSet, HeldBytes, MOST_PAGES_TOLD};
use crate::types::call::{Question, Refusal};
use crate::wire::request::{Done, Request};
use lockclock_memory::{Address, Changes, Page, PageDiff, Stamp};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub(super) struct HeldBack {
    /// What the nodes have been told.
    bytes: BTreeMap<Page, HeldBytes>,
    /// Those of its pages that have an atomic's bytes, and those whose values were left out.
    with_atomics: BTreeSet<Page>,
    untold: BTreeSet<Page>,
    /// How many pages hand-overs have looked at.
    considered: u64,
    has_told_registry: bool,
    /// What the node has published of those, until the worker is next shown others' writes.
    published: Changes,
    /// Whether the node's last answer has said that some such bytes are unsaved.
    pub is_cut: bool,
}

impl Worker {
    /// Hands over what is written in the open sections, but for that of an `inner` mutex which carries its own bytes.
    pub(super) fn hand_over_sections(&mut self, inner: Option<LockId>) {
        self.sifting.last_hand_over = self.time;
        let outer = inner.map(|inner| self.writes.unsaved_outside(inner));
        let saved = match outer {
            Some(None) => return,
            _ if self.is_outlived => return self.hold_back(inner, BTreeMap::new(), false),
            Some(Some(outer)) => vec![outer],
            // The oldest section has the writes of all, so it goes first and they are saved as one.
            None => self.held().collect(),
        };
        for lock in saved.into_iter().rev() {
            self.steps.push_front(Step::Release { lock, ending: Ending::Keep });
        }
    }

    /// Whether the section of this lock has stored over unsaved bytes of an outer one, other than on the worker's stack.
    pub fn builds_on_outer(&self, lock: LockId) -> bool {
        self.writes.sections.of(lock).is_some_and(|section| section.builds_on_outer)
    }

    /// Whether outer sections have unsaved bytes from before this lock was taken.
    pub fn has_unsaved_outside(&self, lock: LockId) -> bool {
        self.builds_on_outer(lock)
            || self
                .writes
                .unreleased_pages()
                .any(|page| self.writes.unreleased_outside(Some(lock), page).is_some())
    }

    /// The bytes that an unlock of this lock would have saved at the worker's last lock call or publication.
    pub fn written_under(&self, lock: LockId) -> impl Iterator<Item = Range<Address>> {
        self.writes.sections.of(lock).into_iter().flat_map(Section::written)
    }

    /// How many pages its hand-overs have looked at, all together.
    pub fn pages_considered(&self) -> u64 {
        self.held_back.considered
    }

    /// Whether its node may have cut a section since its last answer.
    pub fn may_be_cut(&self) -> bool {
        !self.held_back.with_atomics.is_empty()
    }

    /// An unlock saves all that was written in its section and those within it.
    pub(super) fn plan_end_of_cuts(&mut self, lock: LockId) {
        if self.is_outlived {
            self.writes.end_cuts_from(lock);
        }
    }

    /// Leaves what an atomic or an initialiser has written under this lock to the sections around it.
    pub(super) fn leave_to_outer(&mut self, lock: LockId, interrupts: bool) {
        self.sifting.last_hand_over = self.time;
        let left = self.writes.leave_to_outer(lock);
        self.hold_back(None, left.iter().map(|(page, diff)| (page, ByteSet::of(diff))).collect(), interrupts);
    }

    /// Takes what an answer says of the bytes that the node has published. Until stale pages are given up, those may lack them.
    pub(super) fn follow_cuts(&mut self, step: &Step, done: &Done) {
        self.held_back.is_cut = done.is_cut;
        done.published.iter().for_each(|bytes| self.held_back.published.merge(bytes));
        if step.shows_writes() && !matches!(done.outcome, Err(Refusal::Busy | Refusal::TimedOut)) {
            for (page, diff) in std::mem::take(&mut self.held_back.published) {
                self.generation += u64::from(self.writes.uncover(page, &diff));
                self.outdated = Outdated::Any;
            }
        }
    }

    /// `atomic` are the bytes that an atomic or an initialiser has just written.
    fn hold_back(&mut self, inner: Option<LockId>, atomic: BTreeMap<Page, ByteSet>, interrupts: bool) {
        // Those of the known bytes that others have overwritten, or freed, are no longer among the unreleased ones.
        let with_known = |page| {
            let set = ByteSet::of(&self.writes.unreleased_outside(inner, page)?);
            let left = self.held_back.bytes.get(&page).map(|known| self.left_of(page, known));
            Some((page, left.iter().fold(set, ByteSet::with)))
        };
        let due = self.due_pages(&atomic);
        let sets = due.iter().copied().filter_map(with_known).collect();
        self.held_back.considered += due.len() as u64;
        let pages = self.note_held_back(sets, &atomic);
        if !self.held_back.bytes.is_empty() {
            // What the inner mutex was to carry is due again, in case its release never comes.
            let is_known = |page: &Page| {
                let known = self.held_back.bytes.get(page).map(|known| &known.set);
                self.writes.unreleased(*page).is_none_or(|diff| known == Some(&ByteSet::of(diff)))
            };
            let left = due.into_iter().filter(|page| inner.is_some() && !is_known(page)).collect();
            self.writes.altered.get_or_insert_default().any = left;
        }
        if !pages.is_empty() {
            self.steps.push_front(Step::Send(Request::HoldBack { pages, interrupts }.into()));
            if !std::mem::replace(&mut self.held_back.has_told_registry, true) {
                self.steps.push_front(Step::Ask(Question::HoldsBack));
            }
        }
    }

    /// The pages of which a hand-over may have something new to tell. Whether a page's values are told depends on its neighbours.
    fn due_pages(&self, atomic: &BTreeMap<Page, ByteSet>) -> BTreeSet<Page> {
        let HeldBack { bytes, untold, .. } = &self.held_back;
        let Some(Altered { any, .. }) = &self.writes.altered else {
            return self.writes.unreleased_pages().collect();
        };
        let around = any.iter().flat_map(|&page| [Page(page.0.saturating_sub(1)), page, page.next()]);
        let lack_values = !atomic.is_empty() || self.may_be_cut() || bytes.len() <= MOST_PAGES_TOLD;
        around
            .chain(atomic.keys().copied())
            .chain(untold.iter().copied().take_while(|_| lack_values))
            .collect()
    }

    fn left_of(&self, page: Page, known: &HeldBytes) -> ByteSet {
        self.writes.unreleased(page).map(ByteSet::of).unwrap_or_default().among(&known.set)
    }

    /// Notes that these are now the bytes of these pages, and gives what the nodes have yet to be told.
    fn note_held_back(
        &mut self,
        sets: BTreeMap<Page, ByteSet>,
        atomic: &BTreeMap<Page, ByteSet>,
    ) -> Vec<(Page, HeldBytes)> {
        let needs_values = !atomic.is_empty() || self.may_be_cut();
        let HeldBack { bytes: known, with_atomics, untold, .. } = &mut self.held_back;
        sets.keys().for_each(|&page| _ = known.entry(page).or_default());
        let mut changed = Vec::new();
        for (page, set) in sets {
            let is_told = needs_values || HeldBytes::are_values_told(known, page);
            let written = self.writes.unreleased(page).filter(|_| is_told).cloned();
            let atomic =
                atomic.get(&page).cloned().unwrap_or_default().with(&known[&page].atomic).among(&set);
            let latest = self.writes.unreleased(page).map_or(Stamp::ZERO, PageDiff::latest);
            let held = HeldBytes { set, written, atomic, latest };
            if known[&page] != held {
                _ = if held.atomic.is_empty() {
                    with_atomics.remove(&page)
                } else {
                    with_atomics.insert(page)
                };
                _ = if is_told || held.set.is_empty() { untold.remove(&page) } else { untold.insert(page) };
                known.insert(page, held.clone());
                changed.push((page, held));
            }
        }
        changed.iter().filter(|(_, held)| held.set.is_empty()).for_each(|(page, _)| _ = known.remove(page));
        if known.is_empty() {
            self.writes.altered = None;
        }
        changed
    }

    /// Has the release that is being made followed by a publication, and then by the word that its bytes are free.
    pub(super) fn let_go_of_released(&mut self) {
        let Some(Altered { shrunk, .. }) = &mut self.writes.altered else { return };
        let shrunk = std::mem::take(shrunk).into_iter().filter_map(|page| {
            let known = self.held_back.bytes.get(&page)?;
            let left = self.left_of(page, known);
            (left != known.set).then_some((page, left))
        });
        let pages = self.note_held_back(shrunk.collect(), &BTreeMap::new());
        if !pages.is_empty() {
            self.steps.push_front(Step::Send(Request::HoldBack { pages, interrupts: false }.into()));
            self.steps.push_front(Step::Publish(None));
        }
    }
}
