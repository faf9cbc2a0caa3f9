//! The vast blocks that the program has been given, of which a worker's node is told so that it can foresee an overfill.
//!
//! A revived worker has a new node, and tells that at its first fault.

use super::Worker;
use super::plan::Step;
use crate::wire::request::Request;
use lockclock_memory::Page;
use std::collections::VecDeque;
use std::ops::Range;

/// Only so many of the latest are told again.
const MOST_REMEMBERED: usize = 32;

#[derive(Clone, Debug, Default)]
pub(super) struct Allocations {
    /// The latest first.
    latest: VecDeque<Range<Page>>,
    are_untold: bool,
}

impl Allocations {
    pub fn note(&mut self, pages: Range<Page>) {
        self.latest.truncate(MOST_REMEMBERED - 1);
        self.latest.push_front(pages);
    }

    /// The same, for a worker on another node.
    pub fn moved(&self) -> Self {
        Self { are_untold: true, ..self.clone() }
    }
}

impl Worker {
    /// Has the call that has just been planned begin by telling the node of those that it does not know.
    pub(super) fn retell_allocations(&mut self) {
        if std::mem::take(&mut self.allocations.are_untold) {
            for pages in self.allocations.latest.iter().cloned() {
                self.steps.push_front(Step::Send(Request::Allocated(pages).into()));
            }
        }
    }
}
