//! When the initiator ends its incarnation for a [`Regrouping`].

use super::{ADJOURNING_GAP, ADJOURNING_PATIENCE, Initiator, Outcome, SIGNALLING_TIME};
use crate::restart::{Departure, Driver, HAS_ENDED, Note, Order, Over, Peer, Regrouping, Remark, State};

/// A straggler is set aside only if so many members are left, which can still lose one.
const MIN_MEMBERS: usize = 3;

const IS_NEEDED: &str =
    "its command has the rest of standard input, or a filter of the output; redirect the input from a file";

/// The spares that have not been turned away since the last checkpoint.
fn joiners(state: &State) -> Vec<Peer> {
    state.agreement.joiners().filter(|peer| !state.run.refusals.contains_key(peer)).collect()
}

/// Whether a machine waits to go or to come.
pub(super) fn is_wanted(state: &State) -> bool {
    !state.run.leavers.is_empty() || !joiners(state).is_empty()
}

impl<D: Driver> Initiator<'_, D> {
    /// Lets those machines go and come. It returns only if it has refused some.
    pub(super) async fn regroup(&mut self) -> Result<(), Over> {
        let (term, members) = (self.term, self.term.incarnation().members.len());
        let notices =
            |state: &mut State| state.run.leavers.values().filter(|&&it| it == Departure::Notice).count();
        term.watch(SIGNALLING_TIME, |state| [0, members].contains(&notices(state)).then_some(())).await?;
        for peer in term.change(|state| Vec::from_iter(state.run.leavers.keys().copied()))? {
            if term.is_needed(peer)? && 2 * term.change(notices)? < members {
                term.change(|state| state.run.leavers.remove(&peer))?;
                return term.broadcast(|| Note::Refused(peer, IS_NEEDED.into()));
            }
        }
        let outcome = match 2 * term.change(notices)? >= members {
            true => Err("SIGTERM is for the whole job".into()),
            false => self.stand_at_checkpoint().await?,
        };
        let regrouping = term.change(|state| Regrouping {
            leavers: std::mem::take(&mut state.run.leavers),
            joiners: joiners(state),
        })?;
        let leaves_runner =
            term.incarnation().runners().iter().any(|it| !regrouping.leavers.contains_key(it));
        let why = match outcome {
            Ok(()) if leaves_runner && regrouping != Regrouping::default() => {
                return self.part(regrouping).await;
            }
            Ok(()) => self.ask(Order::Go).await.map(|_| "no machine would be left".into())?,
            Err(why) => why,
        };
        let mut refused = regrouping.leavers.into_keys().chain(regrouping.joiners);
        refused.try_for_each(|peer| term.broadcast(|| Note::Refused(peer, why.clone())))
    }

    /// Takes a checkpoint after which the workers do not go on. It tries for a while, as after SIGTERM.
    async fn stand_at_checkpoint(&mut self) -> Result<Outcome<()>, Over> {
        let (term, start) = (self.term, self.term.now());
        if self.has_forgone()? {
            return Ok(Err("the job takes no checkpoints".into()));
        }
        planted::bug!(RegroupedWithoutCheckpoint => return Ok(Ok(())));
        let mut gap = ADJOURNING_GAP;
        while let Err(what) = self.attempt(true).await? {
            if term.watch(gap, |state| state.run.ending.clone()).await?.is_some() {
                return Ok(Err(HAS_ENDED.into()));
            } else if term.now() - start > ADJOURNING_PATIENCE || self.news()?.1 {
                return Ok(Err(format!("no checkpoint can be taken, since {what}")));
            }
            gap += gap / 2;
        }
        Ok(Ok(()))
    }

    /// Ends the incarnation. All vote at once, so no timeout is waited for.
    pub(super) async fn part(&self, regrouping: Regrouping) -> Result<(), Over> {
        let cause = regrouping.describe(|peer| self.term.host(peer));
        let _ = self.ask(Order::Part(regrouping)).await?;
        self.term.fail(cause);
        Err(Over)
    }

    /// Waits until the machines that have just left are heard as spares, so that a refusal would bring them back.
    pub(super) async fn await_leavers(&self) -> Result<(), Over> {
        let (term, incarnation) = (self.term, self.term.incarnation());
        let Some(Regrouping { leavers, .. }) = &incarnation.regrouping else { return Ok(()) };
        let are_heard = |state: &mut State| {
            let mut spares = leavers.keys().filter(|it| incarnation.silent.contains(it));
            spares.all(|&peer| state.agreement.has_offer_of(peer)).then_some(())
        };
        term.watch(term.rules().job.failure_timeout, are_heard).await.map(drop)
    }

    /// Ends an incarnation that has kept leavers only for their shares, which have been copied by now.
    pub(super) async fn finish_handover(&self) -> Result<(), Over> {
        let incarnation = self.term.incarnation();
        let Some(regrouping) = &incarnation.regrouping else { return Ok(()) };
        let kept = incarnation.members.iter().filter(|it| regrouping.leavers.contains_key(it)).count();
        if (1..incarnation.members.len()).contains(&kept) {
            self.part(regrouping.clone()).await
        } else {
            Ok(())
        }
    }

    /// Names a member that has long held the others back, and has it set aside.
    pub(super) async fn look_for_straggler(&mut self) -> Result<(), Over> {
        let (term, members) = (self.term, &self.term.incarnation().members);
        let reports = self.ask(Order::Measure).await?.unwrap_or_default();
        let usages =
            Vec::from_iter(reports.iter().take(term.incarnation().runners().len()).map(|it| it.usage));
        let Some((place, slowdown)) = self.stragglers.handle_window(&usages, term.now()) else {
            return Ok(());
        };
        term.say(Remark::Straggler(members[place], slowdown));
        if members.len() > MIN_MEMBERS && term.incarnation().refusal.is_none() {
            term.send(term.me(), Note::Drain(members[place], Departure::Straggler))?;
        }
        Ok(())
    }
}
