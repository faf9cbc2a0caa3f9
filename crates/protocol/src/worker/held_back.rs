//! What a hand-over does about the open sections: a post, a barrier, a new thread or the unlock of an inner publishing mutex.
//!
//! POSIX passes on all of a thread's writes with each. If the job ends with this worker, its sections are saved so far. If
//! the job outlives it, nothing but an unlock ever saves one. The bytes are then *held back*: every node is told which they
//! are, and whoever uses one [waits](super::watch) until it is saved, or is discarded with its worker.

use super::Worker;
use super::plan::{Ending, Step};
use crate::LockId;
use crate::types::byte_set::ByteSet;
use crate::types::call::Question;
use crate::wire::request::Request;
use lockclock_memory::Page;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct HeldBack {
    /// What the nodes have been told.
    bytes: BTreeMap<Page, ByteSet>,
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
        let mut changed = Vec::new();
        for (page, diff) in self.writes.unreleased_outside(inner) {
            let known = self.held_back.bytes.entry(page).or_default();
            let all = ByteSet::of(&diff).with(known);
            if all != *known {
                known.clone_from(&all);
                changed.push((page, all));
            }
        }
        if !changed.is_empty() {
            self.steps.push_front(Step::Send(Request::HoldBack(changed).into()));
            if !std::mem::replace(&mut self.held_back.has_told_registry, true) {
                self.steps.push_front(Step::Ask(Question::HoldsBack));
            }
        }
    }

    /// Has the release that is being made followed by a publication, and then by the word that its bytes are free.
    pub(super) fn let_go_of_released(&mut self) {
        let mut changed = Vec::new();
        self.held_back.bytes.retain(|&page, known| {
            let left = self.writes.unreleased(page).map(ByteSet::of).unwrap_or_default().among(known);
            if left != *known {
                known.clone_from(&left);
                changed.push((page, left));
            }
            !known.is_empty()
        });
        if !changed.is_empty() {
            self.steps.push_front(Step::Send(Request::HoldBack(changed).into()));
            self.steps.push_front(Step::Publish(None));
        }
    }
}
