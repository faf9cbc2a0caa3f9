//! The initiator's part in [interrupting](crate::restart::interruption) an attempt, when the job is to stop or a machine is to leave.
//!
//! A draft ends at its next batch, and the cut reads the rest. What is being sent goes on if it will be whole in time, since the
//! next attempt would have to send it all again. At the deadline any attempt is given up, and the job stops at the checkpoint before.

use super::{Initiator, Outcome};
use crate::restart::{Cancellation, Driver, Note, Order, Over, Report, State};
use std::time::Duration;

/// How long after SIGTERM a checkpoint may take to be whole. Slurm allows 30 s in all, and what is on the wire must drain.
const DEADLINE: Duration = Duration::from_secs(22);

impl<D: Driver> Initiator<'_, D> {
    /// The time that is left for a checkpoint, if that is limited. It is not for a job that could not be resumed without one.
    pub(super) fn time_left(&self, state: &State) -> Option<Duration> {
        planted::bug!(LastCheckpointHasNoDeadline => return None);
        let since = state.run.adjourning_since.filter(|_| !state.is_barred())?;
        Some((since + DEADLINE).saturating_sub(self.term.now()))
    }

    /// As [`Self::ask`], for an order that moves pages. One that `is_last` has nothing to gain by haste.
    pub(super) async fn ask_in_time(
        &self,
        order: Order,
        is_last: bool,
    ) -> Result<Outcome<Vec<Report>>, Over> {
        let (term, id) = (self.term, self.term.incarnation().attempt(self.attempts));
        let (name, start) = (<&str>::from(&order), term.now());
        term.broadcast(Note::Order(order))?;
        let urgency = |state: &State| (state.run.is_adjourning(), !state.run.calls.leavers.is_empty());
        let mut known = (false, false);
        loop {
            let left = term.change(|state| {
                let (left, is_urgent) = (self.time_left(state), urgency(state) != known);
                known = urgency(state);
                if left == Some(Duration::ZERO) {
                    state.cancel(id, Cancellation::Time);
                } else if is_urgent && !is_last {
                    state.broadcast(Note::Hasten(id, left));
                }
                left.filter(|it| !it.is_zero())
            })?;
            let news = |state: &mut State| match self.is_answered(state) {
                false => (urgency(state) != known).then_some(false),
                true => Some(true),
            };
            if term.watch(left.unwrap_or(Duration::MAX), news).await? == Some(true) {
                return self.take_reports(name, start);
            }
        }
    }
}
