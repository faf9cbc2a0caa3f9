//! What a hand-over does about the open sections: a post, a barrier, a new thread or the unlock of an inner publishing mutex.
//!
//! POSIX passes on all of a thread's writes with each. If the job ends with this worker, its sections are saved so far. If
//! the job outlives it, nothing but an unlock ever saves one. The bytes are then *held back*: every node is told which they
//! are, and whoever uses one [waits](super::watch) until it is saved, or is discarded with its worker.
//!
//! The nodes are told the values too, so that a load which takes in more than its function needs can find out that it need not wait.
//! And they are told the stamps, so that a store over such bytes need not.

use super::Worker;
use super::plan::{Ending, Step};
use crate::LockId;
use crate::types::byte_set::{ByteSet, HeldBytes};
use crate::types::call::Question;
use crate::wire::request::Request;
use lockclock_memory::{Page, PageDiff};
use std::collections::BTreeMap;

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
