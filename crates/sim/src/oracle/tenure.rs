//! Which pages may die with a worker: those that it rewrites barrier after barrier, and nobody else uses.

use super::{Oracle, addresses};
use lockclock_memory::Page;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Access, Call, Question};
use std::collections::BTreeMap;

/// "Barrier after barrier" is so many rewrites, each at most [`LONGEST_GAP`] barriers after the one before.
const STEADY_REWRITES: u32 = 3;
const LONGEST_GAP: u64 = 4;

/// What the last worker to use a page has done there since any other did.
struct Tenure {
    worker: WorkerId,
    /// The last of its barriers to which it brought unlocked writes there.
    rewritten: Option<u64>,
    /// The rewrites up to that one, with no long gap between them.
    streak: u32,
    is_steady: bool,
}

#[derive(Default)]
pub struct Tenures {
    pages: BTreeMap<Page, Tenure>,
    barriers: BTreeMap<WorkerId, u64>,
}

impl Tenures {
    pub fn pass_to(&mut self, heir: WorkerId) {
        self.pages.values_mut().for_each(|tenure| tenure.worker = heir);
    }
}

impl Oracle {
    /// A worker has reached a page, to load or to store.
    pub fn touch(&mut self, id: WorkerId, page: Page, access: Access) {
        if self.is_dead(id) {
            return;
        }
        if self.tenures.pages.get(&page).is_none_or(|tenure| tenure.worker != id) {
            self.tenures
                .pages
                .insert(page, Tenure { worker: id, rewritten: None, streak: 0, is_steady: false });
        }
        let worker = self.worker_mut(id);
        if access == Access::Write && worker.held.is_empty() {
            worker.rewritten.insert(page);
        }
    }

    /// A worker's call is over, by its answer or by the worker's death.
    pub(super) fn extend_tenures(&mut self, id: WorkerId, call: &Call) {
        if !matches!(call, Call::Ask(Question::Barrier(_))) {
            return;
        }
        let barrier = *self.tenures.barriers.entry(id).and_modify(|count| *count += 1).or_default();
        for page in std::mem::take(&mut self.worker_mut(id).rewritten) {
            let tenure = self.tenures.pages.get_mut(&page).expect("it was touched");
            if tenure.worker == id {
                let last = tenure.rewritten.replace(barrier);
                let goes_on = last.is_some_and(|last| barrier - last <= LONGEST_GAP);
                tenure.streak = if goes_on { tenure.streak + 1 } else { 1 };
                tenure.is_steady |= tenure.streak >= STEADY_REWRITES;
            }
        }
    }

    /// Whether `page` could have been kept by a dead worker alone.
    pub fn may_be_lost(&self, page: Page) -> bool {
        let is_saved = |at| self.history.writes(at).any(|write| self.saved.has(write.batch));
        self.tenures.pages.get(&page).is_some_and(|tenure| tenure.is_steady && self.is_dead(tenure.worker))
            && !addresses(page.start()..page.next().start()).any(is_saved)
    }
}
