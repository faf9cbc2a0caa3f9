//! Machines whose programs need the memory that checkpoints have, and a SIGTERM that leaves too little time for one.

use super::Twist;
use super::faults::{Blow, Harm};
use super::fleet::{Event, Fleet};
use lockclock_protocol::job::Ending;
use lockclock_protocol::restart::{CheckpointId, Note, Order, Peer, Record};
use std::collections::BTreeSet;
use std::time::Duration;

/// The time from SIGTERM by which a job must have stopped.
const GRACE: Duration = Duration::from_secs(25);

/// What has come of [`Twist::Pressed`] or [`Twist::Stuck`].
#[derive(Default)]
pub struct Pressure {
    /// The attempts during which a machine was crowded before it had read its part.
    doomed: BTreeSet<CheckpointId>,
    signalled_at: Option<Duration>,
    /// Whether the last order was to compose.
    has_composed: bool,
    /// The members whose logs have yet to be dropped.
    overfull: BTreeSet<Peer>,
}

impl Fleet {
    /// With this chance in a hundred, does what a warden does when a node says that its machine is crowded. Tells whether it has.
    pub fn crowd(&mut self, me: Peer, chance: u32) -> bool {
        self.plan.is_pressed()
            && self.dice.chance(chance)
            && self.with(me, |state, _| {
                let works = state.run.incarnation.as_ref().is_some_and(|it| state.works_for(it));
                works.then(|| state.handle_crowding()).is_some()
            })
    }

    /// A member reads for that attempt, and may be crowded or told to hurry meanwhile.
    pub fn press_reader(&mut self, me: Peer, attempt: CheckpointId) {
        if self.crowd(me, 2) {
            self.pressure.doomed.insert(attempt);
        } else if self.plan.is_pressed() && self.dice.chance(20) {
            self.with(me, |state, _| state.broadcast(Note::Hasten(attempt, None)));
        }
    }

    /// A note is about to arrive. A member that has done its part may still be crowded, as may one between attempts.
    pub fn press_receiver(&mut self, note: &Note, me: Peer) {
        match note {
            Note::Piece(piece) => _ = self.crowd(me, if piece.is_parcel() { 20 } else { 1 }),
            // Word that was sent just before the attempt began may come at any time during it.
            Note::Order(Order::Draft(_)) if self.plan.is_pressed() && self.dice.chance(5) => {
                self.with(me, |state, _| {
                    let current = state.run.incarnation.clone().filter(|it| state.works_for(it));
                    current.into_iter().for_each(|it| state.post(it.members[0], Note::Crowded));
                });
            }
            Note::Order(Order::Pause | Order::Propose(_)) => _ = self.crowd(me, 3),
            _ => {}
        }
        if let Note::Order(order) = note
            && self.plan.twist == Some(Twist::Rounds)
            && self.latest().is_some_and(|it| it.members.last() == Some(&me))
        {
            let had_composed =
                std::mem::replace(&mut self.pressure.has_composed, matches!(order, Order::Compose));
            assert!(
                !had_composed || !matches!(order, Order::Abandon),
                "one full machine puts a checkpoint off"
            );
        }
        if let Note::Order(order) = note {
            self.check_log(order, me);
        }
    }

    /// A cramped machine has no room for the records of an attempt that has failed, so those must go before the next.
    fn check_log(&mut self, order: &Order, me: Peer) {
        let Some(heritage) = self.warden(me).and_then(|it| it.state.heritage.as_ref()) else { return };
        let is_name = |it: &&Record| matches!(it, Record::Name(..));
        let has_excess = heritage.undo.outstanding().filter(is_name).count()
            > heritage.undo.records_after(heritage.manifest.id).filter(is_name).count();
        let overfull = &mut self.pressure.overfull;
        match order {
            Order::Abandon if has_excess && matches!(self.plan.twist, Some(Twist::Cramped { .. })) => {
                overfull.insert(me);
            }
            Order::DropLog | Order::Inspect => _ = overfull.remove(&me),
            Order::Pause => assert!(!overfull.contains(&me), "the undo log outgrows its machine"),
            _ => {}
        }
    }

    /// A note is sent to a member. No share may have been given up that the job counts on.
    pub fn check_shares(&self, note: &Note, to: Peer) {
        let Some(latest) = self
            .latest()
            .filter(|_| matches!(self.plan.twist, Some(Twist::Pressed { is_named: true } | Twist::Rounds)))
        else {
            return;
        };
        let members = Vec::from_iter(self.wardens.iter().flatten().filter(|it| it.state.works_for(latest)));
        if members.len() < latest.members.len() {
            return;
        }
        match note {
            Note::Piece(piece) => {
                let has_base = |id| members.iter().any(|it| it.me == to && it.state.has_share(id));
                assert!(
                    piece.base().is_none_or(has_base),
                    "a difference is sent to a holder that has shed its base, or never had that"
                );
            }
            Note::Order(Order::Pause) => {
                let manifest = &members[0].state.heritage.as_ref().expect("the workers run").manifest;
                let is_held = |index| members.iter().any(|it| it.state.has_share((manifest.id, index)));
                assert!((0..manifest.savers.len()).all(is_held), "the last copy of a share is shed");
            }
            _ => {}
        }
    }

    pub fn check_undoomed(&self, id: CheckpointId) {
        assert!(!self.pressure.doomed.contains(&id), "an attempt has gone on, though a machine was crowded");
    }

    /// Once the job has a checkpoint, SIGTERM comes during the next, and no piece arrives until it is resumed.
    pub fn holds_pieces_up(&mut self, note: &Note) -> bool {
        let is_due = matches!(note, Note::Order(Order::Store(_))) && self.judge.checked() > 0;
        if is_due && self.pressure.signalled_at.is_none() {
            self.pressure.signalled_at = Some(self.now());
            self.agenda.at(self.now(), Event::Blow(Blow::Strike(Harm::Adjournment, 0, 0)));
        }
        matches!(note, Note::Piece(_)) && self.pressure.signalled_at.is_some() && !self.is_resuming
    }

    /// The job has ended like this.
    pub fn check_promptness(&self, ending: Option<&Ending>) {
        if self.plan.twist == Some(Twist::Stuck) && !self.is_resuming {
            let took = self.now() - self.pressure.signalled_at.expect("it has taken checkpoints");
            assert!(took < GRACE, "SIGKILL comes first, {took:?} before {ending:?}");
        }
    }
}
