//! Counts the hops that a job waits for one after another: the longest chain of messages of which each caused the next.
//!
//! Each input has a *depth*. A message's is one more than that of the input which sent it, and a worker's is the greatest of
//! those that have answered it. What waits for several inputs follows the last, and what a tick sends begins a new chain.
//! So the count is a lower bound, and is nearest where the network, and not computing, decides who is last.

use crate::{NodeId, WorkerId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct CriticalPath {
    /// Depths cost about three bytes a packet, so they are sent only for a report.
    pub is_counted: bool,
    /// The greatest depth of any of this node's workers.
    pub longest: u32,
    /// That of the input which is being handled.
    depth: u32,
    workers: FxHashMap<WorkerId, u32>,
    /// What was last sent to each peer, and last heard from it.
    told: FxHashMap<NodeId, u32>,
    heard: FxHashMap<NodeId, u32>,
}

impl CriticalPath {
    pub fn begin_request(&mut self, worker: WorkerId) {
        self.depth = self.workers.get(&worker).copied().unwrap_or(0);
    }

    pub fn begin_exit(&mut self, worker: WorkerId) {
        self.depth = self.workers.remove(&worker).unwrap_or(0);
    }

    pub fn begin_message(&mut self, from: NodeId) {
        self.depth = self.heard.get(&from).map_or(0, |depth| depth.saturating_add(1));
    }

    pub fn depth(&self) -> u32 {
        self.depth
    }

    /// What is sent next was put off by an input of that depth.
    pub fn resume(&mut self, depth: u32) {
        self.depth = depth;
    }

    pub fn begin_tick(&mut self) {
        self.depth = 0;
    }

    /// One node's report is of the whole job, so all count once any does.
    pub fn handle_change(&mut self, from: NodeId, change: i32) {
        self.is_counted = true;
        let heard = self.heard.entry(from).or_default();
        *heard = heard.wrapping_add_signed(change);
    }

    pub fn note_answer(&mut self, worker: WorkerId) {
        if self.is_counted {
            let depth = self.workers.entry(worker).or_default();
            *depth = self.depth.max(*depth);
            self.longest = self.longest.max(*depth);
        }
    }

    /// What must go ahead of a message, if anything.
    pub fn change_for(&mut self, to: NodeId) -> Option<i32> {
        let told = self.is_counted.then(|| self.told.insert(to, self.depth))?;
        (told != Some(self.depth)).then(|| self.depth.wrapping_sub(told.unwrap_or(0)).cast_signed())
    }
}
