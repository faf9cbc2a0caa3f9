//! Which pages may die with a node: those that its workers rewrite barrier after barrier, and nobody else uses.
//!
//! In a job that does not outlive its workers, unlocked bytes need no second copy at all.

use super::{Oracle, addresses};
use lockclock_memory::Page;
use lockclock_protocol::call::{Access, Call, Question};
use lockclock_protocol::{NodeId, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

/// "Barrier after barrier" is so many rewrites, each at most [`LONGEST_GAP`] barriers after the one before.
const STEADY_REWRITES: u32 = 3;
const LONGEST_GAP: u64 = 4;

/// Stands for any node of an earlier job.
const BYGONE: NodeId = NodeId(u32::MAX);

/// What the last node to use a page has done there since any other did.
#[derive(Clone)]
struct Tenure {
    node: NodeId,
    /// For each of its workers: the last of its barriers by which the page had been rewritten, and the rewrites up to
    /// that one with no long gap between them.
    streaks: BTreeMap<WorkerId, (u64, u32)>,
    is_steady: bool,
}

#[derive(Clone, Default)]
pub struct Tenures {
    pages: BTreeMap<Page, Tenure>,
    barriers: BTreeMap<WorkerId, u64>,
    /// The nodes whose workers have stored outside any lock, and those that have been dropped.
    writers: BTreeSet<NodeId>,
    lost: BTreeSet<NodeId>,
}

impl Tenures {
    /// Every node is gone, and the next job's have the same names.
    pub fn resume(&mut self) {
        self.pages.values_mut().for_each(|tenure| tenure.node = BYGONE);
        self.lost = BTreeSet::from([BYGONE]);
    }
}

impl Oracle {
    /// A worker has reached a page, to load or to store.
    pub fn touch(&mut self, id: WorkerId, page: Page, access: Access) {
        let Some(node) = self.worker(id).node.filter(|_| !self.is_dead(id)) else { return };
        if self.tenures.pages.get(&page).is_none_or(|tenure| tenure.node != node) {
            self.tenures.pages.insert(page, Tenure { node, streaks: BTreeMap::new(), is_steady: false });
        }
        if access == Access::Write && self.worker(id).held.is_empty() {
            self.tenures.writers.insert(node);
            let neighbours = self.workers.iter_mut().filter(|worker| worker.node == Some(node));
            neighbours.for_each(|worker| _ = worker.rewritten.insert(page));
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
            if Some(tenure.node) == self.workers[id.0 as usize].node {
                let (last, streak) = tenure.streaks.entry(id).or_insert((barrier, 0));
                *streak =
                    if barrier - std::mem::replace(last, barrier) <= LONGEST_GAP { *streak + 1 } else { 1 };
                tenure.is_steady |= *streak >= STEADY_REWRITES;
            }
        }
    }

    /// A view has dropped a node.
    pub fn lose_node(&mut self, node: NodeId) {
        self.tenures.lost.insert(node);
        self.trouble();
    }

    /// Whether a node has died that may have had the only copy of some page, in a job that ends at once for that.
    pub fn may_have_lost_pages(&self) -> bool {
        !self.outlives_workers && !self.tenures.writers.is_disjoint(&self.tenures.lost)
    }

    /// Whether `page` could have been kept by a dead node alone.
    pub fn may_be_lost(&self, page: Page) -> bool {
        let Tenures { pages, lost, .. } = &self.tenures;
        if !self.outlives_workers {
            return self.may_have_lost_pages();
        }
        let is_saved = |at| self.history.writes(at).any(|write| self.saved.has(write.batch));
        pages.get(&page).is_some_and(|tenure| tenure.is_steady && lost.contains(&tenure.node))
            && !addresses(page.start()..page.next().start()).any(is_saved)
    }
}
