//! Which locks have a [working set](crate::lock::working_set) at this node.

use super::LockUser;
use crate::lock::working_set::{Wanted, WorkingSet};
use crate::{LockId, WorkerId};
use lockclock_memory::{Block, Page, PageSet};
use smallvec::SmallVec;
use std::collections::{BTreeSet, VecDeque};

/// The most locks that have one. Another takes the place of one that has not been busy for a while.
const MOST_WORKING_SETS: usize = 128;

#[derive(Default)]
pub(super) struct WorkingSets {
    /// In the order in which they are looked over.
    locks: VecDeque<LockId>,
    /// Those whose pages have been fetched ahead for workers that may still be waiting.
    followed: BTreeSet<LockId>,
}

impl LockUser {
    fn working_set(&mut self, lock: LockId) -> Option<&mut WorkingSet> {
        self.tokens.get_mut(&lock)?.working_set.as_deref_mut()
    }

    /// Several workers want this lock, so its pages are worth noting.
    pub(super) fn begin_working_set(&mut self, lock: LockId) {
        if self.working_set(lock).is_some() {
            return;
        }
        while self.working_sets.locks.len() >= MOST_WORKING_SETS {
            let oldest = self.working_sets.locks.pop_front().expect("there are many");
            if self.working_set(oldest).is_some_and(|set| std::mem::take(&mut set.is_used)) {
                self.working_sets.locks.push_back(oldest);
            } else if let Some(token) = self.tokens.get_mut(&oldest) {
                token.working_set = None;
            }
        }
        self.working_sets.locks.push_back(lock);
        self.token(lock).working_set = Some(Box::default());
    }

    /// A worker waits for a page. Gives those of its locks that others wait for.
    pub fn note_wait(&mut self, worker: WorkerId, page: Page) -> SmallVec<[LockId; 2]> {
        let awaited: SmallVec<_> =
            self.innermost(worker).filter(|it| !self.tokens[it].is_unwanted()).collect();
        for &lock in &awaited {
            self.begin_working_set(lock);
            let is_usual = self.tokens[&lock].predicted.contains(&page);
            self.working_set(lock).expect("it has been begun").note_wait(page, is_usual);
        }
        awaited
    }

    /// What to fetch ahead for the workers here that want a lock. Large sections have their own way.
    pub fn take_wanted(&mut self, lock: LockId) -> Option<Wanted> {
        let token = self.tokens.get_mut(&lock).filter(|it| it.is_in_demand() && it.large.is_empty())?;
        let wanted = token.working_set.as_mut()?.take_wanted()?;
        if self.working_sets.followed.insert(lock) {
            self.forget_unfollowed();
        }
        Some(wanted)
    }

    /// Whether that has been done, and no write notice has been passed over since.
    pub fn is_followed(&self, lock: LockId) -> bool {
        self.working_sets.followed.contains(&lock)
    }

    /// Those of the pages of a write notice that such workers will need.
    pub fn take_voided(&mut self, block: Block, voided: PageSet) -> PageSet {
        self.forget_unfollowed();
        let mut pages = PageSet::NONE;
        for lock in &self.working_sets.followed {
            let set = self.tokens.get_mut(lock).and_then(|token| token.working_set.as_mut());
            pages |= set.map_or(PageSet::NONE, |set| set.take_voided(block, voided));
        }
        pages
    }

    fn forget_unfollowed(&mut self) {
        self.working_sets.followed.retain(|lock| self.tokens.get(lock).is_some_and(|it| it.is_in_demand()));
    }
}
