//! Early checkpoints, for a job that has done what cannot be undone, and that any failure would end until its next.
//!
//! The first is taken as soon as no child runs. Each is paid for afterwards, by the same share of running time as the regular ones.
//! In a job that has named no mode, output that is held calls for one too, since someone may be waiting for it.

use super::{Initiator, MAX_GROWTH, PAUSE_PATIENCE, RUN_PER_COST, longest_run};
use crate::restart::{Driver, Failure, Order, Over, State};
use std::time::Duration;

/// The time between two questions whether a child still runs. Those stop no worker.
const PROBE_GAP: Duration = Duration::from_millis(100);
/// The least time after an attempt that something else was in the way of.
const RETRY_GAP: Duration = Duration::from_secs(1);
/// Output waits at least so long for a checkpoint of its own, so that a short job takes none.
const OUTPUT_PATIENCE: Duration = Duration::from_millis(500);
/// A machine with so much to copy has 400 MB.
const LONG_PAUSE: Duration = Duration::from_secs(2);

/// The account of the early checkpoints of one incarnation.
#[derive(Default)]
pub(super) struct Early {
    /// How many have been taken.
    pub count: u32,
    /// When the job has run for long enough to afford another.
    affordable_at: Duration,
    /// The same for one that only output calls for, if it may be the first to have what the program has set up.
    guessed_at: Duration,
    /// After an attempt that has waited in vain, the job runs until then whatever its interval. Otherwise the workers that stood still
    /// would hardly run, though the one that did not may be waiting for them.
    runs_until: Duration,
    /// When the workers began to run.
    pub since: Duration,
}

impl Early {
    /// To be told of each attempt at a checkpoint, early or not, as it ends. It is paid for by `longest` at most.
    pub fn charge(&mut self, now: Duration, cost: Duration, is_whole: bool, longest: Duration) {
        self.guessed_at = Duration::ZERO;
        if !is_whole && cost >= PAUSE_PATIENCE {
            self.runs_until = now + PAUSE_PATIENCE;
        }
        self.affordable_at =
            now + (cost * RUN_PER_COST).min(longest).max(if is_whole { Duration::ZERO } else { RETRY_GAP });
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
        let (term, rules) = (self.term, self.term.rules());
        let mut end = term.now().saturating_add(interval).max(self.early.runs_until);
        loop {
            let (left, last) = (|| end.saturating_sub(term.now()), self.manifest.id);
            let is_exposed = |state: &State| rules.every.is_none() && state.run.exposed_in >= Some(last);
            let holds_output =
                |state: &State| rules.every.is_none() && rules.is_best_effort && !state.run.output.is_empty();
            self.gather_until(left(), |state| is_due(state) || is_exposed(state) || holds_output(state))
                .await?;
            let is_for_output = !term.change(|state| is_exposed(state))?;
            let mut delay = self.early.delay(term.now());
            if is_for_output {
                delay = delay.max(OUTPUT_PATIENCE).max(self.early.guessed_at.saturating_sub(term.now()));
            }
            let has_news = |state: &mut State| is_due(state) || is_for_output && is_exposed(state);
            if self.gather_until(left().min(delay), has_news).await? {
                match term.change(&is_due)? {
                    true => return Ok(true),
                    false => continue,
                }
            } else if left().is_zero() {
                return Ok(false);
            } else if term.change(|state| state.run.is_still)?
                || self.ask(Order::Probe).await?.is_err()
                || is_for_output && !self.can_afford_first().await?
            {
                continue;
            }
            let (may_draft, start) = (is_for_output || self.must_draft_early().await?, term.now());
            // What is in the way for long is told of at the next regular attempt.
            let is_whole = match self.take_checkpoint(false, may_draft).await {
                Ok(()) => self.note_attempt(None).map(|()| true)?,
                Err(Failure::Over) => return Err(Over),
                Err(Failure::Obstacle(what)) => {
                    let _ = self.ask(Order::Abandon).await?;
                    self.note_attempt(Some(&what)).map(|()| false)?
                }
            };
            let cost = term.now() - start;
            let longest = longest_run(cost, self.usual_pause(), is_whole);
            self.early.charge(term.now(), cost, is_whole, longest);
            if is_whole {
                self.early.count += 1;
                end = end.max(term.now() + (cost * RUN_PER_COST).min(interval * MAX_GROWTH).min(longest));
            }
        }
    }

    /// An exposed job is better saved at once, and a child may be in the way of a later cut. So it drafts only if it could otherwise
    /// stand still for long, and nothing but memory has been in the way since its last checkpoint.
    async fn must_draft_early(&mut self) -> Result<bool, Over> {
        Ok(self.setbacks.were_for_memory() && self.guess_cost().await? > LONG_PAUSE)
    }

    /// Until the first regular checkpoint, the last one's cost says little about the next.
    async fn can_afford_first(&mut self) -> Result<bool, Over> {
        if self.manifest.cost.count == self.early.count {
            self.early.guessed_at = self.early.since + self.guess_cost().await? * RUN_PER_COST;
        }
        Ok(self.manifest.cost.count != self.early.count || self.early.guessed_at <= self.term.now())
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
            early.charge(now, cost, true, longest_run(cost, cost, true));
        }
        assert!((0.029..0.03).contains(&(cost * 100).div_duration_f64(now)));
        early.charge(now, Duration::ZERO, false, Duration::MAX);
        assert_eq!(early.delay(now), RETRY_GAP);
    }
}
