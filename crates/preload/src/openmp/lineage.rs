//! The nest of regions that a task is in.

use super::team::Team;
use crate::services::thread_locals::ThreadLocals;

/// How many regions of several threads can be nested. Further ones get one thread.
pub const MAX_ACTIVE_LEVELS: usize = 8;

/// A thread's place in one region of several threads.
#[derive(Clone, Copy, Default)]
pub struct Ancestor {
    level: u32,
    pub number: u32,
    pub size: u32,
}

/// The regions that a task is in. Only the *active* ones are listed, which have more than one thread.
#[derive(Clone, Copy, Default)]
pub struct Lineage {
    pub level: u32,
    pub active_level: usize,
    pub active: [Ancestor; MAX_ACTIVE_LEVELS],
    /// The leader's, in the innermost region.
    pub thread_locals: ThreadLocals,
}

impl Lineage {
    /// The place at that level of nesting, of this thread or of the one whose region led to it.
    pub fn at(&self, level: u32) -> Option<Ancestor> {
        let active = self.active[..self.active_level].iter().find(|ancestor| ancestor.level == level);
        (level <= self.level).then(|| active.copied().unwrap_or(Ancestor { level, number: 0, size: 1 }))
    }

    /// How many threads there are if every team around this task has as many regions as its own.
    pub fn threads(&self) -> u32 {
        self.active[..self.active_level].iter().map(|ancestor| ancestor.size).product()
    }

    pub fn within(mut self, Team { number, size, .. }: Team) -> Self {
        self.level += 1;
        if size > 1 {
            self.active[self.active_level] = Ancestor { level: self.level, number, size };
            self.active_level += 1;
        }
        self
    }
}
