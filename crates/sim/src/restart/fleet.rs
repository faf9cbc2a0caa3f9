//! The machines of a job that restarts: their wardens, disks and clocks, and the latest incarnation's world.

use super::faults::{Aim, Blow};
use super::files::Files;
use super::judge::Judge;
use super::links::Link;
use super::outages::Path;
use super::{Fallback, Plan, Twist};
use crate::world::Agenda;
use crate::{Dice, Tally, World, trace};
use lockclock_protocol::Machine;
use lockclock_protocol::job::{Ending, Job};
use lockclock_protocol::restart::{
    Beat, Heritage, Incarnation, Peer, Saved, Share, ShareId, Shares, Showing, State,
};
use std::collections::BTreeMap;
use std::fmt::Write;
use std::rc::Rc;
use std::time::Duration;

/// The status of a job that has stopped at a checkpoint, since it was asked to.
const ADJOURNED: i32 = 143;
/// What a job says that stops after too many restarts.
const FUTILE: &str = "failed 10 times";

pub struct Fleet {
    pub plan: Rc<Plan>,
    pub dice: Dice,
    pub agenda: Agenda<Event>,
    pub wardens: Vec<Option<Warden>>,
    pub disks: Vec<Disk>,
    pub files: Files,
    /// The latest incarnation that has been launched. Nothing that an earlier one's nodes do can matter any more.
    pub world: Option<(Incarnation, World)>,
    pub links: BTreeMap<(Peer, Peer, u32), Link>,
    /// Until when nothing gets from one machine to another.
    pub cuts: BTreeMap<Path, Duration>,
    pub is_resuming: bool,
    /// The user's answer, if the last command has asked how much output has come.
    pub print_from: Option<u64>,
    /// Bytes of output that the command which started the wardens has seen, if there is one.
    pub shown_by_head: u64,
    pub aim: Aim,
    pub changes_of_machines: super::changes::Changes,
    pub pressure: super::pressure::Pressure,
    pub judge: Judge,
    /// When the last fault ended, or the last world began.
    pub disturbed: Duration,
    /// Whether wardens have waited for the holders of a share since the last world began.
    pub has_waited: bool,
    /// Counts the changes to any warden's state.
    pub changes: u64,
    pub tally: Tally,
}

pub struct Warden {
    pub me: Peer,
    pub state: State,
    pub paused_until: Duration,
    /// The end of the output that it has written itself, where there is no head.
    pub shown: u64,
    born: Duration,
    /// How fast its clock runs.
    pace: f64,
}

/// One machine's folder of `--data`.
#[derive(Default)]
pub struct Disk {
    pub heritage: Option<(u32, Heritage)>,
    pub shares: BTreeMap<ShareId, Share>,
    pub showing: Showing,
    pub shown: u64,
}

pub enum Event {
    /// Something happens to a warden, once it is not paused.
    For(Peer, Input),
    Blow(Blow),
}

pub enum Input {
    /// One of its threads has slept long enough, or its nodes have news.
    Wake,
    /// It is time to beat, and whether that is the regular beat.
    Tick(bool),
    Beat(Box<Beat>),
    /// The next note is due from a member of this incarnation.
    Note(Peer, u32),
    /// A connection to this member of this incarnation has broken.
    Break(Peer, u32),
    /// So many bytes of output are known to be out.
    Shown(u64),
}

/// Whether the job has stopped for want of the number of bytes that the reader has.
pub fn asks_for_count(ending: Option<&Ending>) -> bool {
    ending.and_then(|it| it.reason.as_ref()).is_some_and(|it| it.contains("--print-from"))
}

impl Warden {
    pub fn clock(&self, now: Duration) -> Duration {
        (now - self.born).mul_f64(self.pace)
    }
}

impl Disk {
    fn read(&self) -> Saved {
        let mut shares = Shares::default();
        self.shares.iter().for_each(|(&id, share)| share.pieces(id, None).0.for_each(|it| shares.take(it)));
        Saved {
            heritage: self.heritage.clone(),
            // No warden has that boot.
            origin: self.heritage.as_ref().map(|_| Ok(u64::MAX)),
            shares,
            shown: self.shown,
            showing: self.showing,
            ..Saved::default()
        }
    }
}

impl Fleet {
    pub fn new(plan: Rc<Plan>, mut dice: Dice) -> Self {
        let mut fleet = Self {
            wardens: plan.hosts.iter().map(|_| None).collect(),
            disks: plan.hosts.iter().map(|_| Disk::default()).collect(),
            aim: Aim::draw(plan.has_data, &mut dice),
            judge: Judge::new(plan.setup.job.copies.into()),
            agenda: Agenda::new(),
            files: Files::new(),
            world: None,
            links: BTreeMap::new(),
            cuts: BTreeMap::new(),
            is_resuming: false,
            print_from: None,
            shown_by_head: 0,
            disturbed: Duration::ZERO,
            has_waited: false,
            changes: 0,
            changes_of_machines: Default::default(),
            pressure: Default::default(),
            tally: Tally::default(),
            plan,
            dice,
        };
        (0..fleet.job().machines).for_each(|machine| fleet.boot(machine));
        fleet
    }

    pub fn job(&self) -> &Job {
        &self.plan.setup.job
    }

    pub fn now(&self) -> Duration {
        self.agenda.now()
    }

    /// Starts a machine's warden.
    pub fn boot(&mut self, machine: u16) {
        let rack = self.job().racks.of(Machine(machine));
        let me = Peer { machine, boot: self.dice.roll(0..=u32::MAX.into()), disks: 0, rack };
        let saved = self.is_resuming.then(|| self.disks[usize::from(machine)].read());
        let pace = 1.0 + self.dice.pick(&[-1e-6, 0.0, 1e-6]) * self.plan.setup.weather.drift as f64;
        let (state, born) = (State::new(me, self.job(), saved), self.now());
        self.wardens[usize::from(machine)] =
            Some(Warden { me, state, paused_until: born, shown: 0, born, pace });
        self.soon(me, Input::Tick(true));
    }

    /// Nothing, if that run of it has ended.
    pub fn warden(&mut self, peer: Peer) -> Option<&mut Warden> {
        self.wardens[usize::from(peer.machine)].as_mut().filter(|warden| warden.me == peer)
    }

    /// Gives a warden an input after a short while.
    pub fn soon(&mut self, to: Peer, input: Input) {
        self.agenda.after(self.dice.up_to(self.plan.lag), Event::For(to, input));
    }

    /// Changes a warden's state, given its clock, and passes on whatever comes of that.
    pub fn with<T>(&mut self, me: Peer, change: impl FnOnce(&mut State, Duration) -> T) -> T {
        let now = self.now();
        let warden = self.warden(me).expect("only a living warden acts");
        let now = warden.clock(now);
        let was_due = warden.state.agreement.poll_timeout() <= now;
        let result = change(&mut warden.state, now);
        self.changes += 1;
        self.send_notes(me);
        let state = &mut self.warden(me).expect("it still lives").state;
        state.follow(now);
        if !was_due && state.agreement.poll_timeout() <= now {
            self.soon(me, Input::Tick(false));
        }
        result
    }

    /// The world of an incarnation and a member's machine there, unless a later incarnation has been launched.
    pub fn world_of(&mut self, me: Peer, incarnation: &Incarnation) -> Option<(&mut World, Machine)> {
        let (latest, world) =
            self.world.as_mut().filter(|(latest, _)| latest.number == incarnation.number)?;
        Some((world, Machine(latest.place_of(me)? as u16)))
    }

    /// The same for whichever incarnation is the latest.
    pub fn latest_world(&mut self, me: Peer) -> Option<(&mut World, Machine)> {
        let (latest, world) = self.world.as_mut()?;
        Some((world, Machine(latest.place_of(me)? as u16)))
    }

    /// Makes an incarnation's world, unless that has been done.
    pub fn launch(&mut self, incarnation: &Incarnation) {
        if self.world.as_ref().is_some_and(|(latest, _)| latest.number >= incarnation.number) {
            return;
        }
        self.end_world();
        self.check_changes(incarnation);
        let (mut setup, from) = (self.plan.setup.clone(), self.judge.go_back(incarnation, &self.files));
        setup.job = incarnation.job(&setup.job);
        self.tally.restarts += u64::from(from.is_some());
        let mut world = World::incarnate(setup, self.dice.fork(), (self.plan.program)(), from, self.now());
        if self.plan.twist == Some(Twist::DoubleLoss(Fallback::Start)) {
            world.mute();
        }
        if self.plan.twists_the_end() {
            world.delay_word_of_end(2 * self.job().failure_timeout);
        }
        self.world = Some((incarnation.clone(), world));
        (self.disturbed, self.has_waited) = (self.disturbed.max(self.now()), false);
        self.apply_cuts();
    }

    pub fn end_world(&mut self) {
        if let Some((_, world)) = self.world.take() {
            self.tally = self.tally + Tally { faults: 0, ..world.tally() };
        }
    }

    pub fn stop_nodes(&mut self, me: Peer, incarnation: &Incarnation) {
        if let Some((world, machine)) = self.world_of(me, incarnation) {
            world.stop_machine(machine);
        }
    }

    /// Lets the next thing happen, and gives the machine whose warden's threads may now get further.
    pub fn step(&mut self) -> Option<usize> {
        let mut limit = self.agenda.peek().unwrap_or(self.now() + self.job().failure_timeout);
        if let Some((incarnation, world)) = &mut self.world
            && world.run_until(limit - world.now(), World::calls_a_warden)
        {
            while let Some(Machine(place)) = world.take_called() {
                let wake = Event::For(incarnation.members[usize::from(place)], Input::Wake);
                self.agenda.at(world.now() + self.dice.up_to(self.plan.lag / 4), wake);
            }
            limit = world.now();
        }
        let event = self.agenda.next(limit)?;
        trace::set_time(self.now());
        match event {
            Event::Blow(blow) => self.strike(blow),
            Event::For(me, input) => match self.warden(me).map(|it| it.paused_until)? {
                until if until > self.now() => self.agenda.at(until, Event::For(me, input)),
                _ => return self.handle(me, input),
            },
        }
        None
    }

    fn handle(&mut self, me: Peer, input: Input) -> Option<usize> {
        trace::set_actor(trace::Actor::Warden(me.machine));
        match input {
            Input::Wake => self.hear_nodes(me),
            Input::Tick(is_regular) => self.beat(me, is_regular),
            Input::Beat(beat) => self.with(me, |state, now| state.agreement.handle_beat(*beat, now)),
            Input::Note(from, number) => self.deliver(from, me, number),
            Input::Break(to, number) => {
                self.with(me, |state, now| state.agreement.note_broken(to, now));
                self.fail(me, number, "a connection broke")
            }
            Input::Shown(bytes) => self.with(me, |state, _| state.agreement.note_shown(bytes)),
        }
        Some(me.machine.into())
    }

    pub fn fail(&mut self, me: Peer, number: u32, cause: &str) {
        self.with(me, |state, _| state.fail(number, cause.into()));
    }

    /// How long it is since a fault ended or a call returned.
    pub fn stalled_for(&self) -> Duration {
        let quiet = self.now().saturating_sub(self.disturbed);
        self.world.as_ref().map_or(quiet, |(_, world)| quiet.min(world.stalled_for()))
    }

    /// The latest incarnation that a living warden knows of.
    pub fn latest(&self) -> Option<&Incarnation> {
        self.wardens.iter().flatten().filter_map(|it| it.state.agreement.current()).max_by_key(|it| it.number)
    }

    /// Whether most of its members live, or half of them and their witness.
    pub fn has_majority(&self) -> bool {
        self.latest().is_some_and(|latest| {
            let living = || self.wardens.iter().flatten().filter(|it| latest.place_of(it.me).is_some());
            let is_witness =
                |spare: &Warden| living().any(|it| it.state.agreement.witness() == Some(spare.me));
            latest.is_majority(living().count() + usize::from(self.wardens.iter().flatten().any(is_witness)))
        })
    }

    /// Judges an ending for want of a part of the checkpoint. Where memory is short, a machine that has had a share may
    /// have given it up.
    pub fn check_loss(&self) {
        let is_loss = |it: &&Incarnation| it.obstacle.as_ref().is_some_and(|what| !what.contains(FUTILE));
        if let Some(last) =
            self.latest().filter(is_loss).filter(|_| !self.plan.lacks_memory() && !self.is_barred())
        {
            self.judge.check_loss(last, |peer| self.wardens.iter().flatten().any(|it| it.me == *peer));
        }
    }

    /// Whether the job has failed after it had given up going back to its checkpoint.
    fn is_barred(&self) -> bool {
        self.latest().is_some_and(|it| it.number > 0 && self.judge.barred_in >= Some(it.checkpoint))
    }

    /// Whether a job that has ended like this, or has lost its majority, must be able to go on from its disks.
    pub fn may_resume(&self, ending: Option<&Ending>) -> bool {
        let is_excused = || self.latest().is_some_and(|latest| self.judge.may_fail_to_resume(latest));
        self.plan.has_data
            && match ending.map(|ending| ending.status) {
                None | Some(ADJOURNED) => true,
                Some(Ending::FAILED) if asks_for_count(ending) => true,
                Some(Ending::FAILED)
                    if self.is_resuming && self.disks.iter().all(|it| it.heritage.is_none()) =>
                {
                    ending
                        .and_then(|it| it.reason.as_ref())
                        .is_some_and(|it| it.contains("no machine has one"))
                }
                Some(Ending::FAILED) => is_excused() && !self.judge.may_stop(),
                Some(_) => false,
            }
    }

    /// Judges how the job has ended, if it has.
    pub fn verdict(&mut self, ending: Option<Ending>) -> Tally {
        let verdict = match &ending {
            None => Tally { blocked: 1, ..Tally::default() },
            Some(Ending { status: 0, .. }) => {
                assert!(!self.judge.has_repeated, "output has come twice, and the job ends with 0");
                self.check_last_members();
                self.judge.check_success(&self.files);
                Tally { finished: 1, ..Tally::default() }
            }
            Some(Ending { reason: Some(reason), .. }) if reason.contains("may have come twice") => {
                assert!(self.judge.has_doubted, "the job has failed for a doubt of which it has not told");
                self.judge.check_success(&self.files);
                Tally { finished: 1, ..Tally::default() }
            }
            Some(ending) => {
                let is_futile =
                    self.tally.faults >= 10 && ending.reason.as_ref().is_some_and(|it| it.contains(FUTILE));
                assert!(
                    self.judge.may_stop() || is_futile || self.is_barred(),
                    "the job stopped without need: {ending:?}"
                );
                Tally { stopped: 1, ..Tally::default() }
            }
        };
        let restarts = self.latest().map_or(0, |latest| latest.number);
        assert!(restarts == 0 || self.tally.faults > 0, "the job was restarted, though nothing had failed");
        self.end_world();
        verdict + self.tally + Tally { checkpoints: self.judge.checked(), ..Tally::default() }
    }

    /// What every warden, node and worker is doing, for the report of a hang.
    pub fn describe(&self) -> String {
        let mut text = format!(" in {:?}", self.latest());
        for Warden { me, state, .. } in self.wardens.iter().flatten() {
            let works = state.run.incarnation.as_ref().is_some_and(|it| state.works_for(it));
            _ = write!(text, "\n  {me:?} knows {:?}, and works for it: {works}", state.number());
        }
        text + &self.world.as_ref().map(|(_, world)| world.describe()).unwrap_or_default()
    }
}
