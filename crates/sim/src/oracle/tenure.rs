//! Which pages may die with a node: in a job that outlives its workers, those that a worker there has marked as scratch.
//!
//! In any other job, unlocked bytes need no second copy at all.

use super::{Oracle, addresses};
use lockclock_memory::Page;
use lockclock_protocol::call::Access;
use lockclock_protocol::{NodeId, WorkerId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Stands for any node of an earlier job.
const BYGONE: NodeId = NodeId(u32::MAX);

#[derive(Clone, Default)]
pub struct Tenures {
    /// Each with the node of the worker that marked it.
    scratch: Vec<(Range<Page>, NodeId)>,
    /// The pages that each worker has stored to since it last had nothing to pass on, with its node.
    stored: BTreeMap<WorkerId, BTreeSet<(NodeId, Page)>>,
    /// The nodes whose workers have stored outside any lock, and those that have been dropped.
    writers: BTreeSet<NodeId>,
    lost: BTreeSet<NodeId>,
    /// Those that had been dropped when a node first asked to stop the job for a lost page.
    lost_at_stop: Option<BTreeSet<NodeId>>,
}

impl Tenures {
    /// Every node is gone, and the next job's have the same names.
    pub fn resume(&mut self) {
        self.scratch.iter_mut().for_each(|(_, node)| *node = BYGONE);
        self.stored.clear();
        self.lost_at_stop = None;
        self.lost = BTreeSet::from([BYGONE]);
    }
}

impl Oracle {
    pub(super) fn mark_scratch(&mut self, id: WorkerId, pages: Range<Page>) {
        let node = self.worker(id).node.expect("it has started");
        self.tenures.scratch.push((pages, node));
    }

    /// A worker has reached a page, to load or to store.
    pub fn touch(&mut self, id: WorkerId, page: Page, access: Access) {
        let Some(node) = self.worker(id).node else { return };
        if access == Access::Write && !self.is_dead(id) {
            self.tenures.stored.entry(id).or_default().insert((node, page));
            if self.worker(id).held.is_empty() {
                self.tenures.writers.insert(node);
            }
        }
    }

    /// A worker's publication is over. Unless it holds a lock, none of its stores needs its page any longer.
    pub(super) fn forget_stores(&mut self, id: WorkerId) {
        if self.worker(id).held.is_empty() {
            self.tenures.stored.remove(&id);
        }
    }

    /// A node has asked to stop the job for a lost page.
    pub fn ask_to_stop(&mut self) {
        let Tenures { lost, lost_at_stop, .. } = &mut self.tenures;
        lost_at_stop.get_or_insert_with(|| lost.clone());
    }

    /// The pages with unpublished stores of nodes that were still in the job when a stop was first asked for, or that
    /// are now, if none was. Passing such a store on needs the page.
    pub fn stored_by_survivors(&self) -> impl Iterator<Item = Page> {
        let Tenures { stored, lost, lost_at_stop, .. } = &self.tenures;
        let lost = lost_at_stop.as_ref().unwrap_or(lost);
        stored.values().flatten().filter(|(node, _)| !lost.contains(node)).map(|&(_, page)| page)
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
        let Tenures { scratch, lost, .. } = &self.tenures;
        if !self.outlives_workers {
            return self.may_have_lost_pages();
        }
        let is_saved = |at| self.history.writes(at).any(|write| self.saved.has(write.batch));
        scratch.iter().any(|(pages, node)| pages.contains(&page) && lost.contains(node))
            && !addresses(page.start()..page.next().start()).any(is_saved)
    }
}
