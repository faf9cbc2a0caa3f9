//! Keeps the undo log and held output within their [`Allowance`].
//!
//! Each calls for checkpoints as it grows, since a commit empties both. If those are put off until it is full, or until a machine needs the
//! memory, the job gives up going back until its next.
//!
//! Why it is safe. The log is [dropped](crate::restart::dropping) only between attempts or before one's interval, and only once every
//! member has logged something irreversible.

use super::Initiator;
use super::best_effort::HAS_PRINTED;
use crate::restart::{Allowance, Driver, Order, Over, Remark, Report, State};
use serde_bytes::ByteBuf;
use std::sync::Arc;

/// This follows "the program".
const HAS_CHANGED: &str = "changed more files than the machines had memory to keep account of";
const LOG_IS_FULL: &str =
    "one has been put off, and the record of the job's changes to files has no more room";
const OUTPUT_IS_FULL: &str = "one has been put off, and the job's output has no more room to wait in";

/// The log calls for a checkpoint when it is half full, and again at each of so many steps up to its allowance. One that cannot be undone
/// is dropped at the first step.
const LOG_STEPS: u64 = 8;

/// What the initiator knows of both, since the last checkpoint.
#[derive(Clone, Copy, Default)]
pub(super) struct Holdings {
    pub allowance: Allowance,
    /// What had been logged by the last attempt, if that has failed.
    logged_at_failure: Option<u64>,
    /// The same by the last time that a member could not drop it.
    logged_at_refusal: Option<u64>,
    /// How many attempts had begun an interval when it was last dropped.
    dropped_after: Option<u32>,
    /// Whether the program has needed the memory.
    has_yielded: bool,
}

impl Holdings {
    fn log_step(self) -> u64 {
        self.allowance.log(self.has_yielded) / LOG_STEPS
    }

    /// Whether the log calls for a checkpoint.
    pub fn is_log_due(self, state: &State) -> bool {
        let next = self.logged_at_failure.map_or(0, |it| it + self.log_step());
        state.run.logged > next.max(self.log_step() * LOG_STEPS / 2)
    }

    /// Whether it must be dropped, when so many attempts have begun an interval. Each of those is logged in full again.
    pub fn must_drop_log(self, state: &State, attempts: u32) -> bool {
        planted::bug!(LogHasNoBound => return false);
        let logged = state.run.logged;
        let is_full = logged > self.allowance.log(self.has_yielded);
        let is_renewed = self.dropped_after.is_some_and(|it| it < attempts);
        let is_due = is_full && (self.logged_at_failure.is_some() || self.has_yielded)
            || state.is_barred() && (logged > self.log_step() || is_renewed);
        // A job that is about to stop may need the last checkpoint to resume from.
        is_due
            && !state.run.is_adjourning()
            && self.logged_at_refusal.is_none_or(|it| logged > it + self.log_step())
    }
}

impl<D: Driver> Initiator<'_, D> {
    /// Takes the answers to [`Order::Inspect`].
    pub(super) fn set_allowance(&mut self, reports: &[Report]) {
        self.holdings.allowance =
            Allowance { size: reports.iter().map(|it| it.size).min().expect("it has a member") };
    }

    /// What the program may print before it waits for a checkpoint. A job that has named no mode shows that long before.
    fn output_batch(&self) -> usize {
        let kept = self.manifest.cost.bytes_kept / self.term.incarnation().members.len() as u64;
        match self.term.rules().is_best_effort {
            true => 4 * self.holdings.allowance.output_batch(0),
            false => self.holdings.allowance.output_batch(kept),
        }
    }

    /// For the start, and for each commit.
    pub(super) fn renew_holdings(&mut self) -> Result<(), Over> {
        self.holdings = Holdings { allowance: self.holdings.allowance, ..Holdings::default() };
        self.limit_output(self.output_batch())
    }

    fn limit_output(&self, bytes: usize) -> Result<(), Over> {
        self.term.change(|state| state.run.most_output = Some(bytes))
    }

    /// To be told of each attempt that has failed.
    pub(super) fn note_log_at_failure(&mut self) -> Result<(), Over> {
        self.holdings.logged_at_failure = Some(self.term.change(|state| state.run.logged)?);
        Ok(())
    }

    /// An attempt has failed. If the program is waiting for one to take its output, it goes on without.
    pub(super) async fn bound_output(&mut self) -> Result<(), Over> {
        let term = self.term;
        let look = |state: &mut State| {
            let is_waiting = state.run.is_output_full() && !state.run.is_adjourning();
            is_waiting.then(|| (state.run.output.len(), state.is_barred()))
        };
        let Some((held, is_barred)) = term.change(look)? else { return Ok(()) };
        // The job has begun again, and can show nothing until a commit has compared its output with what it showed before.
        if self.manifest.footprint.owes_output() {
            return self.limit_output(usize::MAX);
        }
        let more = held + self.output_batch().max(held / 4);
        if !term.rules().is_best_effort && !is_barred && more <= self.holdings.allowance.output() {
            let reports = self.ask(Order::Weigh).await?;
            if reports.is_ok_and(|all| all.iter().all(|it| it.room >= more as u64)) {
                return self.limit_output(more);
            }
        }
        self.give_output_up().await
    }

    async fn give_output_up(&mut self) -> Result<(), Over> {
        self.tell_of(OUTPUT_IS_FULL);
        self.bar(HAS_PRINTED).await?;
        self.show_early(HAS_PRINTED).await?;
        self.limit_output(self.output_batch())
    }

    /// The program needs memory, and has had what the checkpoint could spare.
    pub(super) async fn yield_holdings(&mut self) -> Result<(), Over> {
        let is_best_effort = self.term.rules().is_best_effort;
        let most = 2 * self.output_batch();
        let holds_much =
            self.term.change(|state| state.run.output.len() > most && !state.run.is_adjourning())?;
        if !is_best_effort && holds_much && !self.manifest.footprint.owes_output() {
            self.give_output_up().await?;
        }
        // A job that has named `restart` keeps its log for as long as it can take checkpoints.
        self.holdings.has_yielded |= is_best_effort || self.holdings.logged_at_failure.is_some();
        self.bound_log().await
    }

    /// Drops the log, if it must be.
    pub(super) async fn bound_log(&mut self) -> Result<(), Over> {
        let (term, holdings) = (self.term, self.holdings);
        if !term.change(|state| holdings.must_drop_log(state, self.attempts))? {
            return Ok(());
        } else if self.ask(Order::SpareLog).await?.is_err() {
            self.holdings.logged_at_refusal = Some(term.change(|state| state.run.logged)?);
            return Ok(());
        }
        let was_barred = term.change(|state| state.is_barred())?;
        let must_bar = holdings.dropped_after.is_none();
        planted::bug!(LogDroppedUnbarred => let must_bar = false);
        if must_bar {
            self.bar(HAS_CHANGED).await?;
        }
        let _ = self.ask(Order::DropLog).await?;
        if !was_barred {
            self.tell_of(LOG_IS_FULL);
        }
        self.holdings = Holdings {
            logged_at_failure: holdings.logged_at_failure.map(|_| 0),
            logged_at_refusal: None,
            dropped_after: Some(self.attempts),
            ..holdings
        };
        Ok(())
    }

    /// A job that has named no mode has been told what is in the way of its checkpoints, which is all that it is told.
    fn tell_of(&mut self, what: &str) {
        if !self.term.rules().is_best_effort && self.warnings.insert(what.into()) {
            self.term.say(Remark::Unprotected(what));
        }
    }

    /// Has every member keep the manifest beside its last. Its output goes ahead in pieces, so that no machine has that twice.
    pub(super) async fn propose(&self) -> Result<(), Over> {
        let (output, mut manifest) = (&self.manifest.output, Box::new(self.manifest.clone()));
        let piece = self.holdings.allowance.output_piece();
        if output.len() > piece {
            self.term.change(|state| state.run.proposed_output = Some(output.clone()))?;
            for bytes in output.chunks(piece) {
                let _ = self.ask(Order::Hold(output.len(), Arc::new(ByteBuf::from(bytes)))).await?;
            }
            manifest.output = Arc::default();
        }
        self.ask(Order::Propose(manifest)).await.map(drop)
    }
}
