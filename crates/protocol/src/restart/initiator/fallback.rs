//! How a job that restarts only by default goes on when it cannot be checkpointed: its output flows, and a failure ends it.
//! Any job shows its output early in the same way if the program is about to look at that.
//!
//! Why it is safe. Before output is shown that no checkpoint has, or the last checkpoint is dropped, every member has logged
//! that as irreversible. So no later incarnation begins from that checkpoint. The record belongs to the latest attempt, so it
//! is forgotten only by the commit of a later cut, which has all the output that was shown.

use super::Initiator;
use crate::restart::{Driver, Note, Order, Over, Record, Remark};
use std::sync::Arc;

/// These follow "the program".
const HAS_SHOWN_OUTPUT: &str = "has shown output that no checkpoint could be taken for";
const HAS_LOOKED: &str = "looked at the file that takes its output";
const HAS_OUTGROWN: &str = "has outgrown its checkpoints";

impl<D: Driver> Initiator<'_, D> {
    /// Whether the job has given checkpoints up for good.
    pub(super) fn has_forgone(&self) -> Result<bool, Over> {
        self.term.change(|state| state.run.has_forgone)
    }

    /// Gives them up, with all the memory that they have or that is kept free for them.
    pub(super) async fn forgo(&mut self, why: &str) -> Result<(), Over> {
        // A failure ends the job from the moment that one member has logged the bar.
        self.say_unprotected(why, true);
        self.bar_going_back(HAS_OUTGROWN).await?;
        // The program may have ended.
        let _ = self.ask(Order::Forgo).await?;
        self.stop_holding_output(why)
    }

    /// Lets the output flow until the next commit.
    pub(super) fn stop_holding_output(&mut self, why: &str) -> Result<(), Over> {
        let is_for_good = self.has_forgone()?;
        self.say_unprotected(why, is_for_good);
        self.term.change(|state| state.run.does_output_flow = true)
    }

    fn say_unprotected(&mut self, why: &str, is_for_good: bool) {
        if self.warnings.is_empty() {
            self.warnings.insert(why.into());
            self.term.say(Remark::Unprotected { why, is_for_good });
        }
    }

    /// Shows the output that has come.
    pub(super) async fn let_output_flow(&mut self) -> Result<(), Over> {
        let is_barred = self.term.change(|state| state.run.is_barred)?;
        planted::bug!(OutputFlowsUnlogged => let is_barred = true);
        if !is_barred {
            self.bar_going_back(HAS_SHOWN_OUTPUT).await?;
        }
        self.show_held_output().await
    }

    /// Shows all that has been printed, if any member has [asked](Note::Reveal) for that.
    pub(super) async fn reveal_output(&mut self) -> Result<(), Over> {
        let term = self.term;
        let onlookers = term.change(|state| std::mem::take(&mut state.run.onlookers))?;
        if onlookers.is_empty() {
            return Ok(());
        }
        let _ = self.ask(Order::Flush).await?;
        let mut rewrites = self.manifest.rewrites.to_vec();
        // The last change is for the commit of the program's end.
        term.change(|state| {
            rewrites.extend(state.run.rewrites.extract_if(.., |it| it.final_length.is_none()))
        })?;
        if !rewrites.is_empty() || term.change(|state| !state.run.output.is_empty())? {
            // Unlike an order, this reaches the disks of `--data`.
            if !term.change(|state| std::mem::replace(&mut state.run.is_barred, true))? {
                let interval = term.incarnation().attempt(self.attempts);
                term.log(interval, vec![Record::Irreversible(HAS_LOOKED.into())]).await?;
            }
            self.manifest.rewrites = Arc::new(rewrites);
            self.show_held_output().await?;
        }
        onlookers.into_iter().try_for_each(|peer| term.send(peer, Note::Revealed))
    }

    async fn show_held_output(&mut self) -> Result<(), Over> {
        let mut output = self.manifest.output.to_vec();
        self.term.change(|state| output.extend(state.run.take_output(state.run.output.len())))?;
        (self.manifest.output, self.manifest.unfinished) = (Arc::new(output.into()), 0);
        self.show().await
    }

    async fn bar_going_back(&self, what: &str) -> Result<(), Over> {
        let interval = self.term.incarnation().attempt(self.attempts);
        self.ask(Order::Bar(interval, what.into())).await.map(drop)
    }
}
