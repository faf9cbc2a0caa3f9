//! Machines that are drained, come back or are starved, and more deaths than there are copies.

use super::Twist;
use super::faults::Blow;
use super::fleet::{Event, Fleet};
use lockclock_protocol::restart::{Draining, Incarnation, Note, Order, Pace, Peer, Termination};

/// The machine of [`Twist::Undersized`].
pub const SMALL: u16 = 4;

/// What a story's twist has come to.
#[derive(Default)]
pub struct Changes {
    /// The attempt at a checkpoint after which workers have last been let go.
    pub run_after: Option<lockclock_protocol::restart::CheckpointId>,
    pub has_begun: bool,
}

impl Fleet {
    /// Has a machine's warden ask to be drained. It starts again some time after it has gone.
    pub fn drain(&mut self, me: Peer) {
        let is_shut_down = self.plan.twist == Some(Twist::Shutdown);
        self.with(me, |state, _| {
            let current = state.run.incarnation.clone().filter(|it| state.works_for(it));
            if let Some(current) = current
                && let Draining::Asks(member) = state.poll_drain(me.machine, Some(current.number), true)
            {
                tracing::info!("m{} is drained", me.machine);
                let note =
                    if is_shut_down { Note::Adjourn(Termination::Machine) } else { Note::Drain(member) };
                state.post(current.members[0], note);
            }
        });
    }

    /// Removes a warden that has left in good order.
    pub fn let_go(&mut self, machine: usize) {
        if self.wardens[machine]
            .take_if(|it| it.state.may_go() && it.state.agreement.has_given_up())
            .is_some()
        {
            tracing::info!("m{machine} has left");
            if self.plan.twist.is_none() && self.dice.chance(70) || self.plan.twist == Some(Twist::Return) {
                self.agenda.after(
                    self.dice.up_to(self.job().failure_timeout),
                    Event::Blow(Blow::Boot(machine as u16)),
                );
            }
        }
    }

    /// A note is about to arrive, and a story's change may have been waiting for that.
    pub fn change_machines(&mut self, twist: Twist, note: &Note) {
        if !matches!(note, Note::Order(Order::Pause)) {
            return;
        } else if let Twist::Starved(count) = twist {
            return self.agenda.at(self.now(), Event::Blow(Blow::Starve(count)));
        } else if twist == Twist::StarvedAlone {
            return self.agenda.at(self.now(), Event::Blow(Blow::Starve(1)));
        } else if self.judge.checked() < 2 || std::mem::replace(&mut self.changes_of_machines.has_begun, true)
        {
            return;
        }
        self.tally.faults += 1;
        let blow = match twist {
            Twist::Drain(count) => Blow::Drains((0..count).collect()),
            Twist::Return | Twist::Indispensable | Twist::Shutdown => Blow::Drains(vec![0]),
            Twist::Undersized => Blow::Exhaust(SMALL),
            _ => Blow::Crashes(vec![0, 1]),
        };
        self.judge.see_harm([0, 1].into());
        self.disturbed = self.disturbed.max(self.now());
        self.agenda.at(self.now(), Event::Blow(blow));
    }

    /// The last so many machines say that they get little processor time.
    pub fn starve(&mut self, count: u16) {
        self.tally.faults = 1;
        let work = if self.plan.twist == Some(Twist::StarvedAlone) { 1.0 } else { 0.05 };
        let starved = Pace { share: 0.05, work: 0.05, delay: 0.95, headroom: 1.0 };
        for me in Vec::from_iter(self.wardens.iter().flatten().map(|it| it.me)) {
            let pace = if me.machine + count >= self.job().machines {
                starved
            } else {
                Pace { work, ..Pace::default() }
            };
            self.with(me, |state, _| {
                state.run.pace = pace;
                let current =
                    state.run.incarnation.clone().filter(|it| state.works_for(it) && pace.is_starved());
                current.into_iter().for_each(|it| state.post(it.members[0], Note::Starved));
            });
        }
    }

    /// Does what its warden does when a node finds that.
    pub fn exhaust(&mut self, machine: u16) {
        let me = self.wardens[usize::from(machine)].as_ref().expect("it is the only fault").me;
        self.with(me, |state, _| {
            assert!(state.run.is_undersized, "the job is stopped without need, by a small machine");
            state.leave_at_once("it is too small".into());
        });
    }

    /// An incarnation is launched.
    pub fn check_changes(&self, incarnation: &Incarnation) {
        let is_behind = self.changes_of_machines.run_after >= Some(incarnation.checkpoint);
        assert!(
            !(incarnation.changes.is_lossless && is_behind),
            "work is lost, though machines have changed in good order"
        );
    }

    /// The job has ended well.
    pub fn check_last_members(&self) {
        let (last, machines) = (self.latest().expect("it has run"), usize::from(self.job().machines));
        let expected = match self.plan.twist {
            Some(Twist::Drain(count) | Twist::Starved(count @ ..=2)) => machines - usize::from(count),
            Some(Twist::Shutdown | Twist::Undersized) => machines - 1,
            Some(Twist::Return | Twist::Indispensable | Twist::Starved(_) | Twist::StarvedAlone) => machines,
            _ => return,
        };
        assert_eq!(
            last.members.len(),
            expected,
            "the job ends on the wrong machines, at {:?}: {:?}",
            self.now(),
            last.changes
        );
        let is_busy = |newcomer: &Peer| last.shares.iter().any(|it| it.runner == *newcomer);
        assert!(last.changes.joined.iter().all(is_busy), "a newcomer runs nothing");
    }
}
