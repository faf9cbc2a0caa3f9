//! The initiator's part when machines [leave and join](crate::restart::regrouping), or [hold the job back](crate::restart::stragglers).

use super::{Initiator, MIN_INTERVAL, PAUSE_PATIENCE, RUN_PER_COST};
use crate::restart::regrouping::Locked;
use crate::restart::stragglers::{Verdict, undersized};
use crate::restart::{Driver, HAS_ENDED, Order, Over, Remark, Report, State};
use std::time::Duration;

/// The least time after an attempt that something was in the way of.
const RETRY_GAP: Duration = Duration::from_millis(200);
/// A starved machine's workers are slow to stand still, and the job hardly moves anyway.
const STARVED_PAUSE_PATIENCE: Duration = Duration::from_secs(15);

impl<D: Driver> Initiator<'_, D> {
    /// Takes the members' answers to [`Order::Inspect`].
    pub(super) async fn compare_machines(&mut self, reports: &[Report]) -> Result<(), Over> {
        let incarnation = self.term.incarnation();
        let all = || incarnation.members.iter().copied().zip(reports);
        self.stragglers.kernels = all().map(|(peer, it)| (peer, it.kernel)).collect();
        let mut small = undersized(all().map(|(peer, it)| (peer, it.size)).collect());
        // The job has just proved unable to do without those.
        small.retain(|it| incarnation.changes.refusal.iter().all(|(kept, _)| !kept.contains(it)));
        if !small.is_empty() {
            let _ = self.ask(Order::Excuse(small)).await?;
        }
        Ok(())
    }

    /// If a member is starved, finds out whether the others wait for it.
    pub(super) async fn hear_complaint(&mut self) -> Result<(), Over> {
        let (term, rules, pause) = (self.term, self.term.rules(), self.manifest.cost.pause);
        if !term.change(|state| std::mem::take(&mut state.run.has_complaint))?
            || !self.stragglers.wants_paces(term.now())
        {
            return Ok(());
        }
        let (now, reports) = (term.now(), self.ask(Order::Pace).await?.unwrap_or_default());
        let paces = term.incarnation().members.iter().copied().zip(reports.iter().map(|it| it.pace));
        for Verdict { machine, percent, is_drained } in
            self.stragglers.handle_paces(paces, rules.job.machines, pause, now)
        {
            let now_drained = |state: &mut State| {
                state.objection_to_leaving(machine, rules.has_head).is_none()
                    && state.run.calls.leavers.insert(machine)
            };
            if !is_drained || term.change(now_drained)? {
                term.say(Remark::Straggler { machine, percent, is_drained });
                self.pause_patience = if is_drained { STARVED_PAUSE_PATIENCE } else { self.pause_patience };
            }
        }
        Ok(())
    }

    /// Whether the job is to regroup. That need not wait if it `is_time` for a checkpoint anyway.
    pub(super) fn must_regroup(&self, is_time: bool) -> Result<bool, Over> {
        let (term, rules) = (self.term, self.term.rules());
        let now = term.now();
        term.change(|state| {
            if is_time {
                state.run.calls.not_before = now;
            }
            state.is_regrouping_due(rules.job.failure_timeout, now)
        })
    }

    /// Returns only if something is in the way of the checkpoint, or of the change.
    pub(super) async fn regroup(&mut self) -> Result<(), Over> {
        let (term, start) = (self.term, self.term.now());
        planted::bug!(WorkersRunOnAtRegrouping => return self.attempt(false).await?.map_or(Ok(()), |()| self.end_for_changes(true)));
        match self.attempt(true).await? {
            Ok(()) if !self.goes_on_for_locks().await? => return self.end_for_changes(true),
            Err(what) if self.news()?.0.is_none() && what != HAS_ENDED => self.warn(what),
            _ => {}
        }
        let (now, cost) = (term.now(), term.now() - start);
        let gap = RETRY_GAP.max(cost * RUN_PER_COST);
        // A machine that has been given notice cannot wait as a spare can.
        let longest = MIN_INTERVAL.max(cost.saturating_sub(PAUSE_PATIENCE));
        term.change(|state| {
            let calls = &mut state.run.calls;
            calls.haste = longest.min(RETRY_GAP.max(2 * calls.haste));
            calls.not_before = now + if calls.leavers.is_empty() { gap } else { gap.min(calls.haste) }
        })
    }

    /// Lets the workers go on from the checkpoint for a change, if their locks on files are in its way.
    async fn goes_on_for_locks(&mut self) -> Result<bool, Over> {
        let judge = |state: &mut State| {
            state.run.calls.handle_checkpoint(&state.heritage.as_ref()?.undo, self.manifest.id)
        };
        let Some(locked) = self.term.change(judge)? else { return Ok(false) };
        let _ = self.ask(Order::Go).await?;
        if let Locked::Contended(path) = locked
            && self.warnings.insert(path.display().to_string())
        {
            self.term.say(Remark::AwaitsUnlock(path.as_ref()));
        }
        Ok(true)
    }

    /// Ends the incarnation.
    pub(super) fn end_for_changes(&self, is_lossless: bool) -> Result<(), Over> {
        let cause = if is_lossless { "the machines were changing".into() } else { self.cause() };
        self.term.change(|state| state.regroup(is_lossless, cause)).and(Err(Over))
    }
}
