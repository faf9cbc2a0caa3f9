//! A job that has named no mode goes back if it can, but would rather give that up than hold its program up.
//!
//! It gives up until its next checkpoint: when output is held that no checkpoint can take, when `main` waits for an answer to
//! that output, and when the last checkpoint takes memory that the program needs. While it cannot go back, its output flows, and
//! it [waits longer](crate::restart::Agreement::must_stop) for a silent machine.
//!
//! Why it is safe. Output is shown early, and shares are dropped, only once every member has logged something irreversible. So no
//! later incarnation begins from the last checkpoint. That record is forgotten only by the commit of a later cut.

use super::Initiator;
use crate::restart::{
    Allowance, Driver, HAS_ENDED, IS_TOO_LARGE, Order, Over, RAN_A_CHILD, Remark, State, UndoLog,
};

/// So many attempts at a checkpoint must have failed in a row. Much that is in the way of one is soon gone.
const FAILURES_TO_GIVE_UP: u32 = 2;

/// These follow "the program".
pub(super) const HAS_PRINTED: &str = "printed what no checkpoint could take";
const HAS_ASKED: &str = "waited for standard input";
const HAS_GROWN: &str = "needed the memory that its checkpoint had";

/// What the initiator knows of the attempts since the last checkpoint.
#[derive(Clone, Copy, Default)]
pub(super) struct Setbacks {
    failures: u32,
    /// The latest of those that have failed for want of memory.
    shortages: u32,
    has_dropped_shares: bool,
}

impl Setbacks {
    /// Whether [`Initiator::give_memory_up`] or [`Initiator::give_way`] has something to do.
    pub fn must_give_way(self, state: &State, allowance: Allowance) -> bool {
        state.run.awaits_input || self.must_drop_shares(state) || self.must_show(state, allowance)
    }

    /// Whether every attempt that has failed has done so for want of memory.
    pub fn were_for_memory(self) -> bool {
        self.shortages == self.failures
    }

    fn must_drop_shares(self, state: &State) -> bool {
        !self.has_dropped_shares && (!state.run.crowded.is_empty() || self.shortages >= FAILURES_TO_GIVE_UP)
    }

    fn must_show(self, state: &State, allowance: Allowance) -> bool {
        let held = state.run.output.len();
        held > 0
            && (state.is_barred() || self.failures >= FAILURES_TO_GIVE_UP || held > allowance.output_batch(0))
            && !state.owes_output()
    }
}

impl<D: Driver> Initiator<'_, D> {
    /// To be told of each attempt at a checkpoint, and of what was in its way.
    pub(super) fn note_attempt(&mut self, obstacle: Option<&str>) -> Result<(), Over> {
        match obstacle {
            None => {
                self.setbacks = Setbacks::default();
                self.renew_holdings()?;
            }
            Some(HAS_ENDED) => {}
            Some(what) => {
                self.note_log_at_failure()?;
                self.setbacks.failures += 1;
                self.setbacks.shortages =
                    if what.ends_with(IS_TOO_LARGE) { self.setbacks.shortages + 1 } else { 0 };
            }
        }
        // A machine that is still crowded says so again, and the attempt's own copies may have been the cause.
        self.term.change(|state| state.run.crowded.clear())
    }

    /// Frees the checkpoint if the program needs its memory, or if no later one fits beside it.
    pub(super) async fn give_memory_up(&mut self) -> Result<(), Over> {
        let (term, setbacks) = (self.term, self.setbacks);
        if term.change(|state| setbacks.must_drop_shares(state))? {
            // The job's start takes no memory, so it can still go back to that.
            if self.manifest.roster.is_some() {
                self.bar(HAS_GROWN).await?;
            }
            let _ = self.ask(Order::DropShares).await?;
            self.setbacks.has_dropped_shares = true;
            self.warn(IS_TOO_LARGE.into());
            self.yield_holdings().await?;
        }
        Ok(())
    }

    /// Gives up what else stands in the program's way.
    pub(super) async fn give_way(&mut self) -> Result<(), Over> {
        let (term, setbacks) = (self.term, self.setbacks);
        if term.change(|state| std::mem::take(&mut state.run.awaits_input))? {
            // Each flush leaves one, and of those that change nothing only the last is of use.
            term.change(|state| state.run.rewrites.retain(|it| it.is_needed() || it.final_length.is_some()))?;
            let _ = self.ask(Order::Flush).await?;
            if term.change(|state| !state.run.output.is_empty() && !state.owes_output())? {
                self.bar(HAS_ASKED).await?;
            }
        }
        if term.change(|state| setbacks.must_show(state, self.holdings.allowance))? {
            planted::bug!(OutputFlowsUnbarred => return self.let_flow().await);
            self.bar(HAS_PRINTED).await?;
            self.let_flow().await?;
        }
        Ok(())
    }

    pub(super) async fn bar(&self, what: &str) -> Result<(), Over> {
        // An order would not reach the disks.
        if self.term.rules().has_data {
            return self.term.bar(what);
        }
        // A record that only this member has yet would not outlive it.
        if self.term.change(|state| state.run.barred_by_order < Some(self.manifest.id))? {
            let interval = self.term.incarnation().attempt(self.attempts);
            let _ = self.ask(Order::Bar(interval, what.into())).await?;
        }
        Ok(())
    }

    async fn let_flow(&mut self) -> Result<(), Over> {
        let output = self.term.change(|state| {
            state.run.is_flowing = true;
            std::mem::take(&mut state.run.output)
        })?;
        self.show_unsaved(output, true).await?;
        self.term.change(|state| state.run.is_flowing = false)
    }

    /// Tells the user of what is in the way of a checkpoint: of each thing once, or in such a job only of the first.
    pub(super) fn warn(&mut self, mut obstacle: String) {
        if obstacle.ends_with(IS_TOO_LARGE)
            && self.machines_needed > self.term.incarnation().members.len() as u64
        {
            obstacle +=
                &format!(" (checkpoints of this job need about {} such machines)", self.machines_needed);
        }
        let has_child = |log: &UndoLog| log.irreversible() == Some(RAN_A_CHILD);
        if self.term.change(|state| state.heritage.iter().any(|it| has_child(&it.undo))).is_ok_and(|it| it) {
            obstacle += " (if its children may be run twice, --rerun-children lets it go back meanwhile)";
        }
        if self.term.rules().is_best_effort {
            if self.warnings.is_empty() {
                self.term.say(Remark::Unprotected(&obstacle));
            }
            self.warnings.insert(obstacle);
        } else if self.warnings.insert(obstacle.clone()) {
            self.term.say(Remark::PutOff(&obstacle));
        }
    }
}
