//! What a checkpoint keeps of the registry, and how a job that goes on from that checkpoint takes it up.

use super::{Fact, Life, Record, Registry};
use crate::{NodeId, WorkerId};
use serde::{Deserialize, Serialize};

/// A registry in which nobody is waiting for anything, since every call that was blocked will be made again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster(Box<Registry>);

impl Roster {
    /// The living workers in order, each with its node.
    pub fn living(&self) -> impl Iterator<Item = (WorkerId, NodeId)> {
        let workers = (0..).map(WorkerId).zip(&self.0.workers);
        workers
            .filter(|(_, record)| record.life == Life::Living)
            .map(|(worker, record)| (worker, record.node))
    }

    /// Gives a worker another node.
    pub fn relocate(&mut self, worker: WorkerId, node: NodeId) {
        self.0.record(worker).node = node;
    }
}

impl Registry {
    pub(crate) fn roster(&self) -> Roster {
        let idle = |record: &Record| Record { asked: 0, verdict: None, ..record.clone() };
        let lasting = self.facts.iter().filter(|fact| !matches!(fact, Fact::Spawned(..)));
        Roster(Box::new(Self {
            workers: self.workers.iter().map(idle).collect(),
            living: self.living,
            deaths: self.deaths,
            handles_deaths: self.handles_deaths,
            regions: self.regions.clone(),
            dealt: self.dealt,
            heap: self.heap,
            facts: lasting.cloned().collect(),
            ..Self::default()
        }))
    }

    /// Starts the roster's workers, in a job of which at most `main` has been started and nothing has been asked.
    pub(super) fn reinstate(&mut self, roster: &Roster) {
        if self.facts.is_empty() && roster.0.is_consistent() {
            let unborn = roster.living().skip(self.workers.len());
            *self = Self::clone(&roster.0);
            self.facts.extend(unborn.map(|(worker, node)| Fact::Spawned(worker, node, Vec::new())));
        }
    }
}
