//! Lulls: while no lock is released anywhere, a barrier of all workers needs no round: nothing is dirty.
//!
//! Why it is safe. A node reports *quiet* in a round only if none of its unlocks has been under way since it
//! finished the round before, so this round has written back them all. With its next release it tells the coordinator
//! that it is stirring. Nobody waits for that, but it goes ahead of the releaser's next question on the same
//! link. So if every worker is waiting at the registry and none has stirred, every release is written back. Each
//! epoch starts without a lull.

/// What one node's unlocks have been doing.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Stir {
    /// Some were under way since the last round.
    #[default]
    Busy,
    /// None was, but the coordinator has yet to hear so.
    Settling,
    Quiet,
}

impl Stir {
    /// Notes a release. True if the coordinator must be told.
    pub fn release(&mut self) -> bool {
        std::mem::take(self) == Self::Quiet
    }

    /// Whether to report quiet in the round that this node has just finished.
    pub fn finish_round(&mut self, unlocking: bool) -> bool {
        *self = match *self {
            Self::Busy if !unlocking => Self::Settling,
            Self::Settling => Self::Quiet,
            other => other,
        };
        *self == Self::Quiet
    }
}

/// What the coordinator knows of all nodes' unlocks.
#[derive(Default)]
pub(crate) struct Lull {
    holds: bool,
    /// Some node has been heard not to be quiet since the last round began.
    disturbed: bool,
    passed: u32,
}

impl Lull {
    pub fn disturb(&mut self) {
        (self.holds, self.disturbed) = (false, true);
    }

    pub fn begin_round(&mut self) {
        (self.disturbed, self.passed) = (false, 0);
    }

    pub fn end_round(&mut self) {
        self.holds = !self.disturbed;
    }

    pub fn holds(&self) -> bool {
        self.holds
    }

    pub fn count_barrier(&mut self) {
        self.passed += 1;
    }

    pub fn wants_round(&self, barriers_per_round: u32) -> bool {
        self.passed >= barriers_per_round
    }
}
