//! Which pages may die with a worker: those that it rewrites barrier after barrier, and nobody else uses.

use super::{Oracle, addresses};
use lockclock_memory::Page;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Access, Call, Question};
use std::collections::BTreeMap;

/// "Barrier after barrier" is at least this many.
const BARRIERS: u32 = 2;

/// For each page, the barriers to which a worker has brought unlocked writes there since any other used it.
#[derive(Default)]
pub struct Tenures(BTreeMap<Page, (WorkerId, u32)>);

impl Tenures {
    pub fn pass_to(&mut self, heir: WorkerId) {
        self.0.values_mut().for_each(|(worker, _)| *worker = heir);
    }
}

impl Oracle {
    /// A worker has reached a page, to load or to store.
    pub fn touch(&mut self, id: WorkerId, page: Page, access: Access) {
        if self.is_dead(id) {
            return;
        }
        if self.tenures.0.get(&page).is_none_or(|&(last, _)| last != id) {
            self.tenures.0.insert(page, (id, 0));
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
        for page in std::mem::take(&mut self.worker_mut(id).rewritten) {
            let (last, barriers) = self.tenures.0.get_mut(&page).expect("it was touched");
            *barriers += u32::from(*last == id);
        }
    }

    /// Whether `page` could have been kept by a dead worker alone.
    pub fn may_be_lost(&self, page: Page) -> bool {
        let is_saved = |at| self.history.writes(at).any(|write| self.saved.has(write.batch));
        let tenure = self.tenures.0.get(&page);
        tenure.is_some_and(|&(worker, barriers)| barriers >= BARRIERS && self.is_dead(worker))
            && !addresses(page.start()..page.next().start()).any(is_saved)
    }
}
