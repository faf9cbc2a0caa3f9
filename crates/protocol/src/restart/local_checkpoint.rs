//! What one member saves of a checkpoint, as several shares.
//!
//! Each share has other holders, so the second copies of a machine's local checkpoint are spread over the job. If the machine is
//! lost, each of them runs the share that it has, and its pages and threads are spread in the same way.

use super::shares::Key;
use super::{CheckpointId, Contents, Share};
use crate::WorkerId;
use lockclock_memory::PageMap;
use std::collections::BTreeMap;
use std::sync::Arc;

/// New pages are dealt round the shares so many at a time: 2 MB, which is a huge page.
const STRIPE_PAGES: u64 = 512;

/// One member's shares of one checkpoint.
#[derive(Clone, Default, getset::CopyGetters, getset::Getters)]
pub struct LocalCheckpoint {
    #[getset(get_copy = "pub(super)")]
    checkpoint: CheckpointId,
    /// With their numbers, in order.
    #[getset(get = "pub(super)")]
    shares: Vec<(usize, Arc<Share>)>,
}

impl LocalCheckpoint {
    pub(super) fn new(checkpoint: CheckpointId, shares: Vec<(usize, Arc<Share>)>) -> Self {
        Self { checkpoint, shares }
    }

    /// Each worker, with the number of its share.
    pub(super) fn workers(&self) -> impl Iterator<Item = (WorkerId, usize)> {
        self.shares.iter().flat_map(|(number, share)| share.processes.keys().map(|&worker| (worker, *number)))
    }

    pub(super) fn get(&self, key: Key) -> Option<&Contents> {
        self.shares[self.position_of(key)].1.pages.get(&key)
    }

    /// Where the share stands that has a page, or that it would be dealt to.
    fn position_of(&self, key: Key) -> usize {
        let dealt = (key.1.0 / STRIPE_PAGES) as usize % self.shares.len();
        let mut positions = std::iter::once(dealt).chain(0..self.shares.len());
        positions.find(|&position| self.shares[position].1.pages.contains_key(&key)).unwrap_or(dealt)
    }

    /// The next one: what has been `read`, and the pages of this one that have not `changed`.
    ///
    /// A page or a worker stays in its share, whose holders then need only the difference.
    pub(super) fn successor(
        &self,
        checkpoint: CheckpointId,
        changed: &PageMap,
        mut read: Vec<Share>,
    ) -> Self {
        let is_kept = |&(owner, page): &Key| owner.is_none() && !changed.of(page.block()).contains(page);
        let unchanged = |(_, share): &(usize, Arc<Share>)| {
            let pages = share.pages.iter().filter(|(key, _)| is_kept(key));
            Share { pages: pages.map(|(key, bytes)| (*key, bytes.clone())).collect(), ..Share::default() }
        };
        let mut next: Vec<Share> = self.shares.iter().map(unchanged).collect();

        let old_position = |worker| self.shares.iter().position(|it| it.1.processes.contains_key(&worker));
        let mut processes: Vec<_> =
            read.iter_mut().flat_map(|it| std::mem::take(&mut it.processes)).collect();
        // New workers come last, and go where there are fewest. So `main` is in the first share.
        processes.sort_by_key(|&(worker, _)| (old_position(worker).is_none(), worker));
        let mut positions = BTreeMap::new();
        for (worker, process) in processes {
            let emptiest = || (0..next.len()).min_by_key(|&position| next[position].processes.len());
            let position = old_position(worker).or_else(emptiest).expect("every member has a share");
            next[position].processes.insert(worker, process);
            positions.insert(worker, position);
        }

        for (key, bytes) in read.into_iter().flat_map(|it| it.pages) {
            let position = key.0.map_or_else(|| self.position_of(key), |worker| positions[&worker]);
            next[position].pages.insert(key, bytes);
        }
        let numbers = self.shares.iter().map(|(number, _)| *number);
        Self { checkpoint, shares: numbers.zip(next.into_iter().map(Arc::new)).collect() }
    }
}
