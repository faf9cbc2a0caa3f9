//! What the initiator does for the job's output beside its checkpoints: it sees that none has been lost, and gathers it for
//! a worker whose next step depends on what has been printed.
//!
//! Why it is safe. Before output is shown that no checkpoint has, every member has logged that as irreversible. So no later
//! incarnation begins from the last checkpoint. That record is forgotten only by the commit of a later cut, which has that output.

use super::{Initiator, unfinished};
use crate::restart::{Driver, Gathering, Note, Order, OutputFile, Over, Rewrite, State};
use std::sync::Arc;
use std::time::Duration;

/// This follows "the program".
const HAS_LOOKED: &str = "looked at the file that takes its output";

/// The last change is for the commit of the program's end.
fn is_due(change: &Rewrite) -> bool {
    change.final_length.is_none() && change.is_needed()
}

impl<D: Driver> Initiator<'_, D> {
    /// Begins a new record of the file that takes the output, unless the old one still holds. Tells the members its name.
    pub(super) fn follow_output(&mut self) -> Result<(), Over> {
        let (rules, manifest) = (self.term.rules(), &mut self.manifest);
        let shown = self.term.change(|state| state.agreement.shown())?.max(manifest.output_offset);
        let at_first = self.term.change(|state| *state.shown_at_first.get_or_insert(shown))?;
        let may_be_same =
            manifest.id.founder == self.term.incarnation().founder.boot || rules.is_output_hidden();
        manifest.output_file =
            OutputFile::after(manifest.output_file.take(), rules.output_file, [at_first, shown], may_be_same);
        let Some(name) = rules.output_file.map(|it| it.name) else { return Ok(()) };
        self.term.broadcast(|| Note::OutputFile(name.into()))
    }

    /// Stops the job if its output would go on without what a filter on another machine has kept.
    pub(super) fn check_filter(&self) -> Result<(), Over> {
        let (term, manifest) = (self.term, &self.manifest);
        // The filters of an earlier command have ended.
        let logged = manifest.filtered_at.filter(|_| manifest.id.founder == term.incarnation().founder.boot);
        let filtered_at = term.change(|state| {
            state.agreement.note_filtered(manifest.output_offset, logged);
            state.agreement.filtered_at()
        })?;
        let Some(lost) = filtered_at.filter(|&it| it != term.me()) else { return Ok(()) };
        Err(term.stop(format!(
            "{} was lost, and the filter that its task pipes the output through may have kept part of that; \
             filter the output of srun instead",
            term.host(lost)
        )))
    }

    /// Waits until something `is_due`, but no longer than `patience`, and gathers output meanwhile. Tells whether it is.
    pub(super) async fn gather_until(
        &mut self,
        patience: Duration,
        is_due: impl Fn(&mut State) -> bool,
    ) -> Result<bool, Over> {
        let (term, start) = (self.term, self.term.now());
        loop {
            let left = patience.saturating_sub(term.now() - start);
            let look = |state: &mut State| match is_due(state) {
                false => (!state.run.gatherings.is_empty()).then_some(false),
                true => Some(true),
            };
            match term.watch(left, look).await? {
                Some(false) if !left.is_zero() => self.gather().await?,
                found => return Ok(found == Some(true)),
            }
        }
    }

    /// Answers the members that have [asked](Note::Gather).
    pub(super) async fn gather(&mut self) -> Result<(), Over> {
        let term = self.term;
        let asked = term.change(|state| std::mem::take(&mut state.run.gatherings))?;
        if asked.is_empty() {
            return Ok(());
        }
        // Each flush leaves one, and of those that change nothing only the last is of use.
        term.change(|state| state.run.rewrites.retain(|it| it.is_needed() || it.final_length.is_some()))?;
        let _ = self.ask(Order::Flush).await?;
        let has_changed = term.change(|state| state.run.rewrites.iter().any(is_due))?;
        if asked.iter().any(|it| it.1 == Gathering::Show || it.1 == Gathering::Measure && has_changed) {
            self.show_early().await?;
        }
        let held = term.change(|state| state.run.output.len() as u64)?;
        asked.into_iter().try_for_each(|(peer, _)| term.send(peer, Note::Gathered(held)))
    }

    async fn show_early(&mut self) -> Result<(), Over> {
        let (term, manifest) = (self.term, &mut self.manifest);
        let (output, rewrites, is_barred) = term.change(|state| {
            let (run, is_barred) =
                (&mut state.run, state.heritage.iter().any(|it| it.undo.irreversible().is_some()));
            let has_changed = run.rewrites.iter().any(is_due);
            let rewrites =
                run.rewrites.extract_if(.., |it| has_changed && it.final_length.is_none()).collect();
            (std::mem::take(&mut run.output), rewrites, is_barred)
        })?;
        let rewrites: Vec<Rewrite> = rewrites;
        if output.is_empty() && rewrites.is_empty() {
            return Ok(());
        } else if !is_barred {
            term.bar(HAS_LOOKED)?;
        }
        Arc::make_mut(&mut manifest.output).extend(output);
        Arc::make_mut(&mut manifest.rewrites).extend(rewrites);
        manifest.unfinished = if term.rules().needs_whole_lines { unfinished(&manifest.output) } else { 0 };
        manifest.note_output();
        self.show().await
    }
}
