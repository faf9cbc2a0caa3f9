//! What a hand-over does about the open sections: a post, a barrier, a new thread or the unlock of an inner publishing mutex.
//!
//! POSIX passes on all of a thread's writes with each. If the job ends with this worker, its sections are saved so far. If
//! the job outlives it, nothing but an unlock ever saves one. The bytes are then *held back*: every node is told which they
//! are, and whoever uses one [waits](super::watch) until it is saved, or is discarded with its worker.
//!
//! The nodes are told the values too, so that a load which takes in more than its function needs can find out that it need not wait.
//! And they are told the stamps, so that a store over such bytes need not.
//!
//! An atomic or an initialiser is saved at once all the same, which *cuts* the section around it. The registry logs that first, and is
//! told again once an unlock has saved the rest. If the worker dies in between, the registry ends the job, and the worker's locks are
//! never granted again: its node keeps them, and if that has died too, the job does not settle.

use super::Worker;
use super::plan::{Ending, Step};
use super::writes::Section;
use crate::LockId;
use crate::types::byte_set::{ByteSet, HeldBytes};
use crate::types::call::Question;
use crate::wire::request::Request;
use lockclock_memory::{Address, Page, PageDiff};
use std::collections::BTreeMap;
use std::ops::Range;

/// Once bytes of more pages than this are held back, the nodes are not told the values of a page between two others.
const MOST_PAGES_TOLD: usize = 64;

#[derive(Default)]
pub(super) struct HeldBack {
    /// What the nodes have been told.
    bytes: BTreeMap<Page, HeldBytes>,
    has_told_registry: bool,
}

impl Worker {
    /// Hands over what is written in the open sections, but for that of an `inner` mutex which carries its own bytes.
    pub(super) fn hand_over_sections(&mut self, inner: Option<LockId>) {
        self.sifting.last_hand_over = self.time;
        let outer = inner.map(|inner| self.writes.unsaved_outside(inner));
        let saved = match outer {
            Some(None) => return,
            _ if self.is_outlived => return self.hold_back(inner),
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
        self.writes.sections.iter().any(|section| section.lock == lock && section.builds_on_outer)
    }

    /// Whether outer sections have unsaved bytes from before this lock was taken.
    pub fn has_unsaved_outside(&self, lock: LockId) -> bool {
        self.builds_on_outer(lock) || self.writes.unreleased_outside(Some(lock)).next().is_some()
    }

    /// The bytes that an unlock of this lock would have saved at the worker's last lock call or publication.
    pub fn written_under(&self, lock: LockId) -> impl Iterator<Item = Range<Address>> {
        self.writes.sections.iter().filter(move |section| section.lock == lock).flat_map(Section::written)
    }

    pub(super) fn plan_cut(&mut self, lock: LockId) {
        if !self.is_outlived {
            let around = self.writes.sections.iter_mut().rev().skip_while(|it| it.lock != lock);
            return around.for_each(|it| it.is_cut = true);
        }
        if self.cut_sections().next().is_none() {
            self.steps.push_back(Step::Ask(Question::HasCutSection(true)));
        }
        self.writes.section(lock).expect("the lock is held").is_cut = true;
    }

    /// Follows the release of an unlock, which would have saved all that was written in its section and those within it anyway.
    pub(super) fn plan_end_of_cuts(&mut self, lock: LockId) {
        if self.is_outlived && self.cut_sections().next().is_some() {
            self.writes.sections.iter_mut().skip_while(|it| it.lock != lock).for_each(|it| it.is_cut = false);
            if self.cut_sections().next().is_none() {
                self.steps.push_back(Step::Ask(Question::HasCutSection(false)));
            }
        }
    }

    fn hold_back(&mut self, inner: Option<LockId>) {
        // Those of the known bytes that others have overwritten, or freed, are no longer among the unreleased ones.
        let with_known = |(page, diff): (Page, PageDiff)| match self.held_back.bytes.get(&page) {
            Some(known) => (page, ByteSet::of(&diff).with(&self.left_of(page, known))),
            None => (page, ByteSet::of(&diff)),
        };
        let changed = self.note_held_back(self.writes.unreleased_outside(inner).map(with_known).collect());
        if !changed.is_empty() {
            self.steps.push_front(Step::Send(Request::HoldBack(changed).into()));
            if !std::mem::replace(&mut self.held_back.has_told_registry, true) {
                self.steps.push_front(Step::Ask(Question::HoldsBack));
            }
        }
    }

    fn left_of(&self, page: Page, known: &HeldBytes) -> ByteSet {
        self.writes.unreleased(page).map(ByteSet::of).unwrap_or_default().among(&known.set)
    }

    /// Notes that these are now the bytes of these pages, and gives what the nodes have yet to be told.
    fn note_held_back(&mut self, sets: BTreeMap<Page, ByteSet>) -> Vec<(Page, HeldBytes)> {
        let known = &mut self.held_back.bytes;
        sets.keys().for_each(|&page| _ = known.entry(page).or_default());
        let mut changed = Vec::new();
        for (page, set) in sets {
            let neighbours = [Page(page.0.wrapping_sub(1)), page.next()];
            let is_told =
                known.len() <= MOST_PAGES_TOLD || !neighbours.iter().all(|it| known.contains_key(it));
            let held = HeldBytes { set, written: self.writes.unreleased(page).filter(|_| is_told).cloned() };
            if known[&page] != held {
                known.insert(page, held.clone());
                changed.push((page, held));
            }
        }
        known.retain(|_, held| !held.set.is_empty());
        changed
    }

    /// Has the release that is being made followed by a publication, and then by the word that its bytes are free.
    pub(super) fn let_go_of_released(&mut self) {
        let shrunk = self.held_back.bytes.iter().filter_map(|(&page, known)| {
            let left = self.left_of(page, known);
            (left != known.set).then_some((page, left))
        });
        let changed = self.note_held_back(shrunk.collect());
        if !changed.is_empty() {
            self.steps.push_front(Step::Send(Request::HoldBack(changed).into()));
            self.steps.push_front(Step::Publish(None));
        }
    }
}
