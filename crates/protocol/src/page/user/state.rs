//! The state of each of a block's pages at one node. ARCHITECTURE.md draws the same transitions.

use lockclock_memory::PageSet;

/// Where a page stands at a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    /// The node has no copy that is up to date. Workers may keep an old one until they next synchronise.
    Absent,
    /// It has asked for one.
    Fetching,
    /// It has a copy from the page's home, with stamps, and has had no notice since.
    Cached,
    /// It has a plain copy from the page's owner, which the page's writers keep up to date or give notice of.
    Shared,
    /// Its image has the master copy, and it lists the sharers.
    Owned,
    /// It has offered the master copy to a sharer that writes the page, and waits for the answer.
    Offered,
}

impl State {
    fn may_become(self, next: Self) -> bool {
        use State::*;
        match self {
            Absent => matches!(next, Fetching),
            Fetching => matches!(next, Absent | Cached | Shared),
            Cached | Shared => matches!(next, Absent | Owned),
            Owned => matches!(next, Absent | Offered),
            Offered => matches!(next, Absent | Owned),
        }
    }
}

/// The pages in each state. Every page is in exactly one.
pub(super) struct States {
    sets: [PageSet; 6],
    /// The pages of which the node has had a copy.
    met: PageSet,
}

impl Default for States {
    fn default() -> Self {
        let mut sets = [PageSet::NONE; 6];
        sets[State::Absent as usize] = PageSet::ALL;
        Self { sets, met: PageSet::NONE }
    }
}

impl States {
    /// Moves those of these pages that are in one state to another, and gives them.
    pub fn change(&mut self, pages: PageSet, from: State, to: State) -> PageSet {
        assert!(from.may_become(to), "a page cannot go from {from:?} to {to:?}");
        let pages = pages & self[from];
        self.sets[from as usize] &= !pages;
        self.sets[to as usize] |= pages;
        if !matches!(to, State::Absent | State::Fetching) {
            self.met |= pages;
        }
        pages
    }

    pub fn met(&self) -> PageSet {
        self.met
    }
}

impl std::ops::Index<State> for States {
    type Output = PageSet;

    fn index(&self, state: State) -> &PageSet {
        &self.sets[state as usize]
    }
}
