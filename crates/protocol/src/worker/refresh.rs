//! Bringing the private copies up to date, at each answer that shows others' writes.
//!
//! A few copies are all compared with the image. Of many, only those are which the node's answers have named, so a synchronisation in a
//! large section costs only what has changed since the last.
//!
//! Why it is safe. A copy is the image's page with the worker's own bytes on top. The node names what changes in the image, or says that it
//! cannot. Whichever step takes some of those bytes away, or compares all copies anyway, has all looked at again. So has a barrier,
//! since a team on one node passes its stores on without the node.

use super::Worker;
use super::plan::Step;
use crate::types::call::{Access, Memory, Question};
use crate::wire::request::Done;
use lockclock_memory::{Page, PageBytes};
use std::collections::BTreeSet;

/// The copies that may be out of date.
#[derive(Default)]
pub(super) enum Outdated {
    #[default]
    Any,
    Only(BTreeSet<Page>),
}

impl Step {
    /// Whether it leaves alone all that a copy is made of, but for what the node names.
    fn keeps_copies_current(&self) -> bool {
        match self {
            Self::Touch { .. } | Self::Exclusive(_) | Self::Pass(_) | Self::Borrow(_) => true,
            Self::Renew(_) | Self::Undo(_) | Self::Discard(_) | Self::Send(_) => true,
            Self::Ask(question) => !matches!(question, Question::Spawn { .. } | Question::Leave { .. }),
            _ => false,
        }
    }
}

impl Worker {
    /// A step begins, or is answered.
    pub(super) fn note_step(&mut self, step: &Step) {
        if !step.keeps_copies_current() {
            self.outdated = Outdated::Any;
        }
    }

    /// Takes what an answer says has changed in the image.
    pub(super) fn note_changed(&mut self, done: &Done) {
        let are_many = self.copies.len() > self.limits.copies_for_loads;
        match (&mut self.outdated, &done.changed) {
            (Outdated::Only(pages), Some(runs)) if are_many && self.writes.posted.is_empty() => {
                pages.extend(runs.iter().flat_map(|run| self.copies.within(run.clone())));
            }
            _ => self.outdated = Outdated::Any,
        }
    }

    /// Brings every copy up to date with the image.
    pub(super) fn refresh_copies(&mut self, memory: &mut impl Memory) {
        let outdated = std::mem::replace(&mut self.outdated, Outdated::Only(BTreeSet::new()));
        self.drop_unsifted(matches!(outdated, Outdated::Any), memory);
        let bypassed = self.bypassed();
        if !bypassed.is_empty() {
            self.compare(bypassed.iter().copied(), memory);
            self.drop_copies(bypassed, memory);
        }
        let pages = match outdated {
            Outdated::Any => self.copies.pages(),
            Outdated::Only(pages) => pages.into_iter().filter(|&page| self.copies.has(page)).collect(),
        };
        pages.into_iter().for_each(|page| self.refresh_copy(page, memory));
    }

    pub(super) fn refresh_copy(&mut self, page: Page, memory: &mut impl Memory) {
        let fresh = self.fresh(page, memory);
        self.copies.refresh(page, &fresh, memory);
    }

    pub(super) fn fresh(&self, page: Page, memory: &mut impl Memory) -> PageBytes {
        let mut fresh = memory.image().busy_page(page);
        self.writes.overlay(page, &mut fresh);
        fresh
    }

    /// The copies that were made from bypasses. The node would not say when they are stale.
    pub(super) fn bypassed(&self) -> Vec<Page> {
        planted::bug!(BypassKept => return Vec::new());
        self.copies.bypasses().filter(|&page| !self.mappings.allows(page, Access::Read)).collect()
    }
}
