//! The order in which members are given duties that only a few can have. Neighbours in it are unlikely to fail together.

use super::Incarnation;
use crate::Limits;
use crate::job::Job;
use std::collections::BTreeMap;

/// The same at every warden of a job.
#[derive(Clone, Default)]
pub struct Ranking {
    /// Every machine of the host list.
    pub(super) machines: Vec<u16>,
    /// How many of the first members are [monitors](super::audience).
    pub(super) monitors: usize,
    /// The most children that a member has in the [tree](super::tree).
    pub(super) fan_out: usize,
}

impl Ranking {
    /// For a job's wardens.
    pub fn of(job: &Job) -> Self {
        // The undo log has at least as many keepers as a share has holders.
        let fan_out = job.limits.fan_out.max(job.copies.into());
        Self { fan_out, ..Self::new(job.machines, job.limits.monitors) }
    }

    /// For machines of which nothing is known but their order. Any few of the first are far apart in that.
    pub fn new(machines: u16, monitors: usize) -> Self {
        let mut machines = Vec::from_iter(0..machines);
        machines.sort_by_key(|it| it.reverse_bits());
        Self { machines, monitors, fan_out: Limits::USUAL.fan_out }
    }

    /// The members' places. The initiator's comes first.
    pub(super) fn places(&self, incarnation: &Incarnation) -> Vec<usize> {
        let others = incarnation.members.iter().map(|it| it.machine).zip(0..).skip(1);
        let others = BTreeMap::from_iter(others);
        [0].into_iter().chain(self.machines.iter().filter_map(|it| others.get(it).copied())).collect()
    }
}
