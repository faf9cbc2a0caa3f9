//! Early checkpoints, for a job that has done what cannot be undone, and that any failure would end until its next.
//!
//! The first is taken as soon as no child runs. Each is paid for afterwards, by the same share of running time as the regular ones.

use super::{Initiator, MAX_GROWTH, RUN_PER_COST};
use crate::restart::{Driver, Failure, Order, Over, State};
use std::time::Duration;

/// The time between two questions whether a child still runs. Those stop no worker.
const PROBE_GAP: Duration = Duration::from_millis(100);
/// The least time after an attempt that something else was in the way of.
const RETRY_GAP: Duration = Duration::from_secs(1);

/// The account of the early checkpoints of one incarnation.
#[derive(Default)]
pub(super) struct Early {
    /// How many have been taken.
    pub count: u32,
    /// When the job has run for long enough to afford another.
    affordable_at: Duration,
}

impl Early {
    /// To be told of each attempt at a checkpoint, early or not, as it ends.
    pub fn charge(&mut self, now: Duration, cost: Duration, is_whole: bool) {
        self.affordable_at =
            now + (cost * RUN_PER_COST).max(if is_whole { Duration::ZERO } else { RETRY_GAP });
    }

    fn delay(&self, now: Duration) -> Duration {
        PROBE_GAP.max(self.affordable_at.saturating_sub(now))
    }
}

impl<D: Driver> Initiator<'_, D> {
    /// Lets the job run for an `interval` or until something `is_due`, and tells whether it is. Takes the early checkpoints meanwhile.
    pub(super) async fn rest(
        &mut self,
        interval: Duration,
        is_due: impl Fn(&mut State) -> bool,
    ) -> Result<bool, Over> {
        let term = self.term;
        let mut end = term.now().saturating_add(interval);
        loop {
            let (left, last) = (|| end.saturating_sub(term.now()), self.manifest.id);
            let is_exposed =
                |state: &State| term.rules().every.is_none() && state.run.exposed_in >= Some(last);
            self.gather_until(left(), |state| is_due(state) || is_exposed(state)).await?;
            if self.gather_until(left().min(self.early.delay(term.now())), &is_due).await? {
                return Ok(true);
            } else if left().is_zero() {
                return Ok(false);
            } else if term.change(|state| state.run.is_still)? || self.ask(Order::Probe).await?.is_err() {
                continue;
            }
            let start = term.now();
            // What is in the way for long is told of at the next regular attempt.
            let is_whole = match self.take_checkpoint(false, false).await {
                Ok(()) => true,
                Err(Failure::Over) => return Err(Over),
                Err(Failure::Obstacle(_)) => self.ask(Order::Abandon).await.map(|_| false)?,
            };
            let cost = term.now() - start;
            self.early.charge(term.now(), cost, is_whole);
            if is_whole {
                self.early.count += 1;
                end = end.max(term.now() + (cost * RUN_PER_COST).min(interval * MAX_GROWTH));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_is_always_exposed_spends_three_percent_on_checkpoints() {
        let (mut early, mut now, cost) = (Early::default(), Duration::ZERO, Duration::from_millis(300));
        assert_eq!(early.delay(now), PROBE_GAP);
        for _ in 0..100 {
            now += early.delay(now) + cost;
            early.charge(now, cost, true);
        }
        assert!((0.029..0.03).contains(&(cost * 100).div_duration_f64(now)));
        early.charge(now, Duration::ZERO, false);
        assert_eq!(early.delay(now), RETRY_GAP);
    }
}
