//! What befalls a fleet, and when.
//!
//! A checkpoint or a restart is over in a moment, beside a timeout. So most blows are aimed: they wait for one kind of
//! note to be sent or to arrive, and fall just then, often on its sender or its receiver.

use super::Twist;
use super::fleet::{Event, Fleet, Input};
use super::outages::Loss;
use crate::{Dice, trace};
use lockclock_protocol::Machine;
use lockclock_protocol::restart::{Note, Order, Peer, Termination};
use std::collections::BTreeSet;

/// The blows that are yet to fall. Each seed leaves out some moments and some harms, so that the others go deeper.
pub struct Aim {
    blows: u64,
    moments: Vec<Moment>,
    harms: Vec<Harm>,
    /// What the next waits for, and how many such notes it lets pass first.
    moment: Moment,
    passes: u64,
}

pub enum Blow {
    /// Harm comes to this machine. The other is at the far end, if it is to one path.
    Strike(Harm, u16, u16),
    Boot(u16),
    /// These machines die for good.
    Crashes(Vec<u16>),
    Drains(Vec<u16>),
    Starve(u16),
    /// This machine's memory runs out.
    Exhaust(u16),
    /// A cut is over.
    Mend,
    Stall(Loss),
}

/// What a blow does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Harm {
    /// Of a machine.
    Crash,
    /// Of one worker or node.
    Kill,
    /// Of its warden, its nodes or both.
    Pause,
    /// The rest of the machines cannot reach it, or be reached by it, or both.
    Isolation,
    /// The same for several machines, or all. It heals link by link.
    Outage,
    /// Of the path to one other machine, or of that back too.
    Cut,
    /// Its link loses packets, one way or both.
    Loss,
    /// It is asked to leave in good order.
    Drain,
    /// Every machine stops. It needs `--data`.
    Blackout,
    /// SIGTERM, which needs that too.
    Adjournment,
}

/// What a note is part of.
#[derive(Clone, Copy, PartialEq)]
enum Moment {
    Recovery,
    Launch,
    Pause,
    Save,
    Store,
    Commit,
    Other,
}

impl Moment {
    fn of(note: &Note) -> Self {
        match note {
            Note::Order(Order::Recover) | Note::Heritage(_) => Self::Recovery,
            Note::Order(Order::Launch | Order::Revive) => Self::Launch,
            Note::Order(Order::Pause) => Self::Pause,
            Note::Order(Order::Halt | Order::Prepare(_) | Order::Draft(_) | Order::Save(_) | Order::Go) => {
                Self::Save
            }
            Note::Order(Order::Compose | Order::Abandon) => Self::Store,
            Note::Order(Order::Store(_) | Order::Finish | Order::Propose(_)) | Note::Piece(_) => Self::Store,
            Note::Order(Order::Commit) => Self::Commit,
            _ => Self::Other,
        }
    }

    fn is_of_restart(self) -> bool {
        matches!(self, Self::Recovery | Self::Launch)
    }
}

impl Aim {
    pub fn draw(has_data: bool, dice: &mut Dice) -> Self {
        use {Harm::*, Moment::*};
        let mut harms = vec![Crash, Crash, Kill, Harm::Pause, Isolation, Outage, Cut, Harm::Loss, Drain];
        harms.extend([Blackout, Blackout, Adjournment].into_iter().filter(|_| has_data));
        let mut moments = vec![Recovery, Recovery, Launch, Moment::Pause, Save, Store, Commit, Other];
        harms.retain(|_| dice.chance(50));
        moments.retain(|_| dice.chance(40));
        harms.push(Kill);
        moments.push(Commit);
        // Kills cost little, so a job that suffers nothing else can go back to many different moments.
        let blows =
            dice.pick(if harms.iter().all(|&it| it == Kill) { &[0, 10, 30] } else { &[1, 2, 3, 4, 6, 8] });
        let mut aim = Self { blows, moments, harms, moment: Commit, passes: 0 };
        aim.choose_moment(false, dice);
        aim
    }

    fn choose_moment(&mut self, may_restart: bool, dice: &mut Dice) {
        let moments = self.moments.iter().copied().filter(|it| may_restart || !it.is_of_restart());
        self.moment = dice.any(moments).expect("commits are among them");
        let most = if self.moment.is_of_restart() { dice.pick(&[0, 8]) } else { dice.pick(&[0, 10, 40]) };
        self.passes = dice.roll(0..=most);
    }
}

impl Fleet {
    /// A note is sent or arrives, and the next blow may have been waiting for that.
    pub fn watch_for(&mut self, note: &Note, from: Peer, to: Peer) {
        if let Note::Order(Order::Bar(interval, _)) = note {
            self.judge.barred_in = self.judge.barred_in.max(Some(*interval));
        }
        if matches!(
            self.plan.twist,
            Some(
                Twist::LoneCommit
                    | Twist::SecondLoss
                    | Twist::RackLoss
                    | Twist::AfterReturn(_)
                    | Twist::Stuck
            )
        ) {
            return;
        }
        if let Some(twist) = self.plan.twist.filter(|it| it.is_change()) {
            return self.change_machines(twist, note);
        }
        let (aim, dice, moment) = (&mut self.aim, &mut self.dice, Moment::of(note));
        if aim.moment.is_of_restart() && moment == Moment::Pause {
            aim.choose_moment(false, dice);
        }
        if aim.blows == 0 || moment != aim.moment || self.plan.twists_the_end() {
            return;
        }
        if let Some(passes) = aim.passes.checked_sub(1) {
            return aim.passes = passes;
        }
        let any = dice.index(self.plan.hosts.len()) as u16;
        let (one, other) =
            dice.pick(&[(from.machine, to.machine), (to.machine, from.machine), (any, to.machine)]);
        let delay = dice.up_to(self.plan.lag) * dice.pick(&[0, 0, 1, 4]);
        self.agenda.after(delay, Event::Blow(Blow::Strike(dice.pick(&aim.harms), one, other)));
        aim.blows -= 1;
        // The next is aimed once this one has fallen.
        aim.passes = u64::MAX;
    }

    /// Whether the twist keeps a note from arriving.
    pub fn intercepts(&mut self, note: &Note, from: Peer, number: u32) -> bool {
        match self.plan.twist {
            Some(Twist::LoneCommit) => self.intercepts_commit(note, from, number),
            Some(Twist::Stuck) => self.holds_pieces_up(note),
            Some(Twist::SecondLoss) => {
                self.lose_two_in_turn(note, number);
                false
            }
            Some(Twist::RackLoss) => {
                self.lose_machine_and_rack(note, from, number);
                false
            }
            Some(Twist::AfterReturn(harm)) => {
                self.strike_after_return(harm, note, number);
                false
            }
            _ => false,
        }
    }

    fn strike_after_return(&mut self, harm: Harm, note: &Note, number: u32) {
        let has_witness = || self.wardens.iter().flatten().all(|it| it.state.agreement.witness().is_some());
        match (note, number, self.tally.faults) {
            (Note::Report(_), 0, 0) if self.judge.checked() > 0 => {
                self.tally.faults += 1;
                self.judge.see_harm([2].into());
                self.crash(self.wardens[2].as_ref().expect("it lives").me);
            }
            (Note::Order(Order::Inspect), 1, 1) => self.agenda.at(self.now(), Event::Blow(Blow::Boot(2))),
            (Note::Order(Order::Pause | Order::Store(_) | Order::Commit), 1, 1)
                if self.aim.passes < u64::MAX && has_witness() =>
            {
                let (one, other) = self.dice.pick(&[(0, 1), (1, 0)]);
                self.agenda.at(self.now(), Event::Blow(Blow::Strike(harm, one, other)));
                self.aim.passes = u64::MAX;
            }
            _ => {}
        }
    }

    fn lose_machine_and_rack(&mut self, note: &Note, from: Peer, number: u32) {
        let lost = match (note, number, self.tally.faults) {
            (Note::Order(Order::Pause), 0, 0) if self.judge.checked() > 0 => {
                Vec::from([self.dice.index(12) as u16])
            }
            (Note::Order(Order::Go), 1, 1) => {
                let rack = self.dice.pick(&[from.rack, 1, 2, 3]);
                (0..12).filter(|&it| self.job().racks.of(Machine(it)) == rack).collect()
            }
            _ => return,
        };
        self.tally.faults += 1;
        self.judge.see_harm(lost.iter().copied().collect());
        self.disturbed = self.disturbed.max(self.now());
        self.agenda.at(self.now(), Event::Blow(Blow::Crashes(lost)));
    }

    fn lose_two_in_turn(&mut self, note: &Note, number: u32) {
        match (note, number, self.tally.faults) {
            (Note::Order(Order::Commit), 0, 0) => self.harm(Harm::Isolation, 3, 3),
            (Note::Order(Order::Inspect), 1, 1) => {
                self.agenda.at(self.now(), Event::Blow(Blow::Strike(Harm::Crash, 4, 4)))
            }
            _ => {}
        }
    }

    fn intercepts_commit(&mut self, note: &Note, from: Peer, number: u32) -> bool {
        let is_leaders = self.latest().is_some_and(|it| it.members[0] == from);
        match (number, self.tally.faults) {
            (0, 0) if matches!(note, Note::Order(Order::Commit)) => {
                self.tally.faults += 1;
                self.agenda
                    .after(self.job().failure_timeout / 10, Event::For(from, Input::Break(from, number)));
                true
            }
            (0, _) => matches!(note, Note::Order(Order::Commit)),
            (1, 1) if is_leaders => {
                self.harm(Harm::Crash, from.machine, from.machine);
                self.links.retain(|&(sender, ..), _| sender != from);
                true
            }
            _ => false,
        }
    }

    pub fn strike(&mut self, blow: Blow) {
        trace::set_actor(trace::Actor::Fate);
        match blow {
            Blow::Boot(machine) if self.wardens[usize::from(machine)].is_none() && self.has_majority() => {
                tracing::info!("m{machine} starts");
                self.boot(machine);
            }
            Blow::Boot(_) => {}
            Blow::Drains(machines) => {
                let living =
                    machines.into_iter().filter_map(|it| Some(self.wardens[usize::from(it)].as_ref()?.me));
                Vec::from_iter(living).into_iter().for_each(|it| self.drain(it));
            }
            Blow::Exhaust(machine) => self.exhaust(machine),
            Blow::Starve(count) => self.starve(count),
            Blow::Crashes(machines) => {
                let living =
                    machines.into_iter().filter_map(|it| Some(self.wardens[usize::from(it)].as_ref()?.me));
                Vec::from_iter(living).into_iter().for_each(|it| self.crash(it));
            }
            Blow::Mend => self.apply_cuts(),
            Blow::Stall(loss) => self.stall(loss),
            Blow::Strike(harm, one, other) => {
                self.aim.choose_moment(true, &mut self.dice);
                self.harm(harm, one, other);
            }
        }
    }

    pub fn harm(&mut self, harm: Harm, machine: u16, other: u16) {
        let Some(me) = self.wardens[usize::from(machine)].as_ref().map(|it| it.me) else { return };
        // A job whose machines are still finding each other has nothing to lose, and promises nothing.
        if self.latest().is_none() {
            return;
        }
        let time = self.dice.up_to(self.job().failure_timeout) * self.dice.pick(&[1, 2, 3]);
        // Only the first may be long, so that several in a row do not outlast the wardens' patience.
        let is_long = matches!(harm, Harm::Outage | Harm::Loss) && self.judge.is_unharmed();
        let until = self.now() + time * if is_long { self.dice.pick(&[1, 3, 8]) } else { 1 };
        // The judge can tell who is to blame only while there has been no other fault.
        if is_long && self.dice.chance(40) {
            self.aim.blows = 0;
        }
        let mut culprits = BTreeSet::from([machine]);
        (self.disturbed, self.tally.faults) = (self.disturbed.max(until), self.tally.faults + 1);
        match harm {
            Harm::Crash => {
                self.crash(me);
                // Mostly it comes back, or else few jobs would have a majority for long.
                if self.dice.chance(80) {
                    self.agenda.at(until, Event::Blow(Blow::Boot(machine)));
                }
            }
            Harm::Kill => {
                tracing::info!("a process of m{machine} is killed");
                self.latest_world(me).into_iter().for_each(|(world, at)| world.kill_process_on(at));
            }
            Harm::Pause => {
                let (warden_too, nodes_too) =
                    self.dice.pick(&[(true, true), (true, true), (true, false), (false, true)]);
                tracing::info!(warden_too, nodes_too, "m{machine} pauses for {time:?}");
                self.warden(me).filter(|_| warden_too).into_iter().for_each(|it| it.paused_until = until);
                let workers_too = self.dice.chance(70);
                let nodes = self.latest_world(me).filter(|_| nodes_too);
                nodes.into_iter().for_each(|(world, at)| world.pause(at, time, workers_too));
            }
            Harm::Isolation => {
                let paths = self.paths_around(&culprits);
                self.cut(paths, until);
            }
            Harm::Outage => culprits = self.begin_outage(machine, until),
            Harm::Cut => {
                culprits.insert(other);
                self.cut(
                    [(machine, other), (other, machine)].into_iter().take(1 + usize::from(other % 2)),
                    until,
                );
            }
            Harm::Loss => {
                // If only one path has stalled so far, either of its ends may be at fault.
                if !self.begin_loss(machine, until) {
                    culprits.extend(0..self.job().machines);
                }
            }
            Harm::Drain => self.drain(me),
            Harm::Blackout => self.black_out(),
            Harm::Adjournment => self.with(me, |state, _| {
                tracing::info!("m{machine} is told to adjourn");
                let incarnation = state.run.incarnation.clone().filter(|it| state.works_for(it));
                incarnation
                    .into_iter()
                    .for_each(|it| state.post(it.members[0], Note::Adjourn(Termination::Command)));
            }),
        }
        if harm != Harm::Kill {
            self.judge.see_harm(culprits);
        }
    }

    fn crash(&mut self, me: Peer) {
        tracing::info!("m{} crashes", me.machine);
        self.latest_world(me).into_iter().for_each(|(world, at)| world.stop_machine(at));
        self.wardens[usize::from(me.machine)] = None;
        // Its last notes reach some, or none.
        let loss = self.dice.pick(&[0, 50, 100]);
        self.links.retain(|&(from, ..), _| from != me || !self.dice.chance(loss));
    }

    /// Stops every machine, and resumes the job from their disks.
    pub fn black_out(&mut self) {
        tracing::info!("all machines stop, and the job is resumed");
        self.end_world();
        self.links.clear();
        let last = Vec::from_iter(
            self.disks.iter().map(|it| it.heritage.as_ref().map(|it| (it.0, it.1.manifest.id))),
        );
        self.judge.resume(last.iter().filter(|&it| Some(it) == last.iter().max()).count());
        // If no disk has been written to, `--resume` is refused. Its user then starts the job without.
        self.is_resuming = last.iter().any(Option::is_some) || !self.is_resuming;
        (self.shown_by_head, self.disturbed) = (0, self.disturbed.max(self.now()));
        self.print_from = None;
        self.tally.resumes += 1;
        (0..self.job().machines).for_each(|machine| self.boot(machine));
        for (disk, warden) in self.disks.iter().zip(self.wardens.iter().flatten()) {
            disk.shares.iter().for_each(|(&id, share)| self.judge.see_share(id, share, warden.me));
        }
    }
}
