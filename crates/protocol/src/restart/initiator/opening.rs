//! The ways into `--data` that run the program from its start.

use super::Initiator;
use crate::disk::Opening;
use crate::disk::afresh::{self, Kind};
use crate::restart::{Driver, Over, Peer, Report};
use std::collections::BTreeMap;

impl<D: Driver> Initiator<'_, D> {
    /// Stops the job unless it may [start afresh](afresh), given the members' reports. None has written to `--data` yet.
    pub(super) fn take_census(&self, reports: &[Report]) -> Result<(), Over> {
        let (term, rules) = (self.term, self.term.rules());
        let members = term.incarnation().members.iter().map(|it| it.machine);
        let listings = BTreeMap::from_iter(members.zip(reports.iter().map(|it| &it.listing)));
        let answer = |machine| {
            (term.host(Peer { machine, ..Peer::default() }).into(), listings.get(&machine).copied().cloned())
        };
        let opening = Opening { resume: rules.is_resuming, ..Opening::default() };
        afresh::decide(Kind::Checkpoints, opening, (0..rules.job.machines).map(answer))
            .map_err(|objection| term.stop(objection.to_string()))
    }
}
