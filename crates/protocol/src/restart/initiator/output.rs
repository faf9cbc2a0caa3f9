//! What the initiator does for the job's output beside its checkpoints: it sees that none has been lost, and gathers it for
//! a worker whose next step depends on what has been printed.
//!
//! Why it is safe. Before output is shown that no checkpoint has, every member has logged that as irreversible. So no later
//! incarnation begins from the last checkpoint. That record is forgotten only by the commit of a later cut, which has that output.

use super::{Initiator, append, unfinished};
use crate::restart::{
    Driver, Entry, Gathering, Note, Order, OutputFile, Over, Remark, Rewrite, Showing, State, unshown,
};
use serde_bytes::ByteBuf;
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
        self.term.broadcast(Note::OutputFile(name.into()))
    }

    /// Stops the job if its output would go on without what a filter on another machine has kept.
    pub(super) fn check_filter(&self) -> Result<(), Over> {
        let (term, manifest) = (self.term, &self.manifest);
        // The filters of an earlier command have ended, or have been lost with it.
        let logged = manifest.filtered_at.filter(|_| manifest.id.founder == term.incarnation().founder.boot);
        let filtered_at = term.change(|state| {
            state.agreement.note_filtered(manifest.output_offset, logged);
            state.agreement.filtered_at()
        })?;
        let Some(lost) = filtered_at.filter(|&it| it != term.me()) else { return Ok(()) };
        // The manifest may be from before the filter kept any.
        term.keep(Entry::Shown(term.change(|state| state.agreement.shown())?))
            .map_err(|what| term.stop(what))?;
        Err(term.stop(format!(
            "{} was lost, and the filter that its task pipes the output through may have kept part of that; \
             filter the output of srun instead",
            term.host(lost)
        )))
    }

    /// The count of the bytes that are known to have been shown, and what follows them of the output that is due.
    fn unconfirmed(&self) -> Result<(u64, &[u8]), Over> {
        let manifest = &self.manifest;
        let shown = self.term.change(|state| state.agreement.shown())?.max(manifest.output_offset);
        Ok((shown, unshown(manifest.due_output(), manifest.output_offset, shown)))
    }

    /// In a job that resumes: finds from which byte to print, by a record, the output's file or the user's word. Without any, it stops.
    /// If it `has_begun`, an earlier initiator has found that, but may have been lost before it had told the others.
    pub(super) fn settle_resumed_output(&self, has_begun: bool) -> Result<(), Over> {
        let (term, rules, manifest) = (self.term, self.term.rules(), &self.manifest);
        if manifest.id.founder == term.incarnation().founder.boot {
            return Ok(());
        }
        let left = term.change(|state| state.outlet.left)?;
        let (shown, rest) = self.unconfirmed()?;
        let end = shown + rest.len() as u64;
        let is_settled = left == Showing::Settled(term.incarnation().number.wrapping_sub(1));
        let is_filtered = left == Showing::Filtered || manifest.filtered_at.is_some();
        let in_file = || {
            let (file, destination) = manifest.output_file.as_ref().zip(rules.output_file)?;
            file.count_taken(destination, (shown, rest), |bytes| term.read_output_file(bytes))
        };
        let from = match rules.wishes.print_from {
            Some(from) if (shown..=end).contains(&from) => Ok(from),
            Some(from) => {
                Err(format!("the output can go on only from a byte between {shown} and {end}, not {from}"))
            }
            None if is_settled => Ok(shown),
            None if is_filtered => Err(format!(
                "the filter that a task piped the output through may have been lost with part of the first {shown} bytes, \
                 which cannot come again; to go on without that, give --print-from {shown}"
            )),
            None if rest.is_empty() => Ok(shown),
            None => {
                planted::bug!(DoubtfulOutputRepeated => return Ok(()));
                in_file().map(|count| shown + count).ok_or(format!(
                    "the job was stopped while it showed output, so its reader has between {shown} and {end} bytes of all that \
                     it has printed; say how many by --print-from"
                ))
            }
        };
        let from = from.or_else(|what| if has_begun { Ok(shown) } else { Err(term.stop(what)) })?;
        term.change(|state| state.agreement.note_shown(from))
    }

    /// An initiator that was lost may have shown more than it had told of. A head knows how much, unless it is a new one. Without
    /// any, the job stops if it can be resumed, and otherwise shows that again, and will not end with 0.
    pub(super) fn settle_lost_output(&self) -> Result<(), Over> {
        let (term, rules, incarnation) = (self.term, self.term.rules(), self.term.incarnation());
        let (shown, rest) = self.unconfirmed()?;
        let since = term.change(|state| state.outlet.leads_since)?;
        let has_led_all = since.is_some_and(|it| it <= self.manifest.id.incarnation);
        if rest.is_empty() || !incarnation.has_lost() || has_led_all {
            return Ok(());
        }
        let bytes = rest.len() as u64;
        if rules.has_head {
            return term.change(|state| state.outlet.succeed_lost(shown + bytes));
        } else if rules.has_data {
            return Err(term.stop(format!(
                "a lost machine may have shown the {bytes} bytes of output after the first {shown}, so the job stops at checkpoint {}; \
                 go on with --resume, and say by --print-from how many bytes the reader has",
                self.manifest.cost.count
            )));
        }
        term.say(Remark::MayRepeat(bytes));
        term.change(|state| *state.agreement.repeats() += bytes)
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
            let setbacks = Some(self.setbacks).filter(|_| term.rules().is_best_effort);
            let (holdings, attempts) = (self.holdings, self.attempts);
            let must_give_way = |state: &State| {
                setbacks
                    .map_or(!state.run.crowded.is_empty(), |it| it.must_give_way(state, holdings.allowance))
                    || holdings.must_drop_log(state, attempts)
            };
            let awaits_reader = self.awaits_reader;
            let has_reader = |state: &mut State| awaits_reader && !state.outlet.is_unattended();
            let look = |state: &mut State| match is_due(state) {
                false => (!state.run.gatherings.is_empty() || must_give_way(state) || has_reader(state))
                    .then_some(false),
                true => Some(true),
            };
            match term.watch(left, look).await? {
                Some(false) if !left.is_zero() => {
                    if term.change(has_reader)? {
                        self.show().await?;
                    }
                    self.gather().await?;
                    self.make_room().await?;
                    self.bound_log().await?;
                    if setbacks.is_some() {
                        self.give_way().await?;
                    }
                }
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
        if asked.iter().any(|it| it.1 != Gathering::Hold) {
            self.manifest.footprint.allow_look().map_err(|why| term.stop(why))?;
        }
        let has_changed = term.change(|state| state.run.rewrites.iter().any(is_due))?;
        if asked.iter().any(|it| it.1 == Gathering::Show || it.1 == Gathering::Measure && has_changed) {
            self.show_early(HAS_LOOKED).await?;
        }
        let kept = if self.awaits_reader { self.unconfirmed()?.1.len() } else { 0 };
        let held = term.change(|state| (kept + state.run.output.len()) as u64)?;
        asked.into_iter().try_for_each(|(peer, _)| term.send(peer, Note::Gathered(held)))
    }

    /// Shows all that is held, for this reason.
    pub(super) async fn show_early(&mut self, what: &str) -> Result<(), Over> {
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
            return if self.awaits_reader { self.show_or_keep(false).await } else { Ok(()) };
        } else if !is_barred {
            term.bar(what)?;
        }
        Arc::make_mut(&mut manifest.rewrites).extend(rewrites);
        self.show_unsaved(output, false).await
    }

    /// Shows output that no checkpoint has. Every member must know that the job cannot go back.
    pub(super) async fn show_unsaved(&mut self, output: Vec<u8>, may_wait: bool) -> Result<(), Over> {
        let (term, manifest) = (self.term, &mut self.manifest);
        append(Arc::<ByteBuf>::make_mut(&mut manifest.output), output);
        manifest.unfinished = if term.rules().needs_whole_lines { unfinished(&manifest.output) } else { 0 };
        manifest.note_output();
        self.show_or_keep(may_wait).await
    }
}
