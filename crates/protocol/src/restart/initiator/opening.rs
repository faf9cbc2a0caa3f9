//! The ways into `--data` that run the program from its start.

use super::Initiator;
use crate::disk::Opening;
use crate::disk::afresh::{self, Kind};
use crate::restart::{Driver, Heritage, Manifest, Order, Over, Peer, Report};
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

    /// For a job that had ended with 0. Returns only if nothing has changed since, so that its results still stand. Otherwise it is refused,
    /// or the members give its end up for its start, and vote again. Their disks keep that end until each writes the start over it.
    pub(super) async fn review(&self, reports: &[Report]) -> Result<(), Over> {
        let (term, manifest) = (self.term, &self.manifest);
        let what = match self.ask(Order::Review).await? {
            Err(what) => what,
            Ok(_) if !self.has_same_input().await? => "it had another standard input".into(),
            Ok(_) => return Ok(()),
        };
        let cause = format!("the job in --data had ended, but {what}");
        if !term.rules().wishes.may_be_new {
            return Err(term.stop(format!("{cause}; give --resume=if-any to run it anew")));
        }
        self.take_census(reports)?;
        // No count of the output that has been shown ever falls.
        let output_offset = manifest.output_offset + manifest.output.len() as u64;
        let start =
            Heritage { manifest: Manifest { output_offset, ..Manifest::default() }, ..Heritage::default() };
        let _ = self.ask(Order::Rewind(Box::new(start))).await?;
        self.vote_again(cause)
    }
}
