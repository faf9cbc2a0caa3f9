//! The order in which members are given duties that only a few can have. The racks take turns in it.

use super::Incarnation;
use crate::Limits;
use crate::job::Job;
use crate::racks::{Racks, Ring};

/// How many have each duty. It is the same at every warden of a job.
#[derive(Clone, Copy, Default)]
pub struct Ranking {
    /// In the host list.
    pub(super) machines: u16,
    /// How many of the first members are [monitors](super::audience).
    pub(super) monitors: usize,
    /// The most children that a member has in the [tree](super::tree).
    pub(super) fan_out: usize,
}

impl Ranking {
    /// For a job's wardens.
    pub fn of(job: &Job) -> Self {
        // The undo log has at least as many holders as a share.
        let fan_out = job.limits.fan_out.max(job.copies.into());
        Self { machines: job.machines, monitors: job.limits.monitors, fan_out }
    }

    /// For wardens that only have to agree.
    pub fn new(machines: u16, monitors: usize) -> Self {
        Self { machines, monitors, fan_out: Limits::USUAL.fan_out }
    }

    /// The members' places, in that order. The initiator's comes first.
    pub fn places(incarnation: &Incarnation) -> Vec<usize> {
        let members = &incarnation.members;
        let mut places = Vec::from_iter(0..members.len());
        places.sort_by_key(|&place| members[place].machine);
        let ring = Ring::new(places.len(), Racks::named(places.iter().map(|&it| members[it].rack)), 1);
        let mut spread = Vec::from_iter(ring.spread().into_iter().map(|it| places[it]));
        let first = spread.iter().position(|&place| place == 0).expect("there is an initiator");
        spread.rotate_left(first);
        spread
    }
}
