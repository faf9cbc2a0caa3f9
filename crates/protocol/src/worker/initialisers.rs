//! Initialisers that run within the program's sections, in a worker that its job outlives.
//!
//! An initialiser is saved when it ends, since its other callers could otherwise wait for a section that waits for them. But it
//! may have made half of a change that the section around it is to complete, and nothing tells such writes from others.
//!
//! Why it is safe. Before that save the registry logs that the worker is [partly saved](Question::PartlySaved), which is taken back
//! only once an unlock has saved the section so far. If the worker ends in between, the registry stops the job, and its locks are
//! never granted again: its node keeps them, and if that has died too, the job does not settle.

use super::Worker;
use super::plan::{Ending, Step};
use crate::LockId;
use crate::types::call::{Initialiser, Memory, Question};
use lockclock_memory::{Address, Page, PageDiff};

impl Worker {
    /// Saves an initialiser that has just ended, or leaves it to the sections around it. Must follow a comparison.
    pub(super) fn end_initialiser(&mut self, initialiser: &Initialiser, memory: &impl Memory) {
        let Initialiser { lock, ref within, is_lasting, .. } = *initialiser;
        let section = self.writes.section(lock).expect("the lock is held");
        let stack = memory.stack();
        let counts = |(page, diff)| !stack.contains(&page) && has_programs_bytes(initialiser, page, diff);
        let cuts_section = !within.is_empty() && section.changes().any(counts);
        if section.builds_on_outer || cuts_section && is_lasting {
            return self.writes.leave_to_outer(lock);
        }
        self.steps.push_front(Step::Publish(None));
        self.steps.push_front(Step::Release { lock, ending: Ending::Keep });
        self.steps.push_front(Step::StoreUnlocked);
        if cuts_section {
            if self.partly_saved.is_empty() {
                self.steps.push_front(Step::Ask(Question::PartlySaved(true)));
            }
            self.partly_saved.push(within.clone());
            self.partly_saved.dedup();
        }
    }

    /// To be told of each unlock. That of any of the program's locks around an initialiser would have saved its writes anyway.
    pub(super) fn complete_partly_saved(&mut self, lock: LockId, ending: Ending) {
        let was_partly_saved = !self.partly_saved.is_empty();
        self.partly_saved.retain_mut(|within| {
            let is_complete = ending == Ending::Unlock && within.contains(&lock);
            within.retain(|&other| other != lock);
            !is_complete && !within.is_empty()
        });
        if was_partly_saved && self.partly_saved.is_empty() {
            self.steps.push_front(Step::Ask(Question::PartlySaved(false)));
        }
    }
}

fn has_programs_bytes(initialiser: &Initialiser, page: Page, diff: &PageDiff) -> bool {
    let is_programs = |offset: usize| {
        let address = Address(page.start().0 + offset as u64);
        !initialiser.exempt.iter().any(|range| range.contains(&address))
    };
    diff.runs().any(|(start, run)| (start..start + run.len()).any(is_programs))
}
