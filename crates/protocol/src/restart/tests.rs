//! Wardens on a network that loses, delays and reorders their beats, while they die, come back, pause and are cut off.
//!
//! Checkpoints are taken as the initiator takes them, though with no contents. `RESTART_SEEDS` sets how many seeds run.

use super::*;
use crate::membership::STRANDED_PATIENCE;
use fastrand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(50);
const COPIES: usize = 2;

#[derive(Default)]
struct Warden {
    me: Peer,
    born: Duration,
    agreement: Agreement,
    holding: Holding,
    /// The incarnation that it has acted on, and whether it still works for that.
    number: Option<u32>,
    is_running: bool,
    /// Until when it is paused. Its workers may wake before it does.
    wakes: Duration,
}

#[derive(Default)]
struct World {
    dice: Rng,
    now: Duration,
    monitors: usize,
    wardens: Vec<Option<Warden>>,
    flying: Vec<(Duration, usize, Beat)>,
    /// Until when packets from one machine to another are lost.
    cuts: BTreeMap<(usize, usize), Duration>,
    chosen: BTreeMap<u32, Incarnation>,
    /// The checkpoint being committed, with the members that have it; and the last whose output was shown.
    committing: (CheckpointId, Vec<Peer>),
    shown: CheckpointId,
}

impl World {
    fn boot(&mut self, machine: usize) {
        let me = Peer { machine: machine as u16, boot: self.dice.u64(..), ..Peer::default() };
        let agreement =
            Agreement::new(me, Ranking::new(self.wardens.len() as u16, self.monitors), COPIES, TIMEOUT);
        let holding = Holding { checkpoint: Some(CheckpointId::default()), ..Holding::default() };
        let (born, wakes) = (self.now, self.now);
        self.wardens[machine] = Some(Warden { me, born, agreement, holding, wakes, ..Warden::default() });
    }

    fn strike(&mut self) {
        let (count, until) = (self.wardens.len(), self.now + STEP * self.dice.u32(1..60));
        let (one, other) = (self.dice.usize(..count), self.dice.usize(..count));
        match self.dice.u8(..7) {
            0 => self.wardens[one] = None,
            1 => self.boot(one),
            2 => self.cuts.extend((0..count).flat_map(|it| [((one, it), until), ((it, one), until)])),
            3 => self.cuts.extend((0..count).map(|it| ((it, one), until))),
            4 => self.cuts.extend([((one, other), until)]),
            5 => self.wardens[one].iter_mut().for_each(|it| it.wakes = until),
            _ => self.wardens[one].iter_mut().for_each(|it| it.stop(self.now)),
        }
    }

    fn step(&mut self, loss: u8) {
        self.now += STEP;
        self.dice.shuffle(&mut self.flying);
        for (_, to, beat) in self.flying.extract_if(.., |it| it.0 <= self.now) {
            if let Some(warden) = self.wardens[to].as_mut().filter(|it| it.wakes <= self.now) {
                warden.agreement.handle_beat(beat, self.now - warden.born);
            }
        }
        for (from, warden) in self.wardens.iter_mut().enumerate() {
            let Some(warden) = warden.as_mut().filter(|it| it.wakes <= self.now) else { continue };
            warden.follow(self.now);
            for (to, beat) in warden.agreement.poll_beats(self.now - warden.born) {
                let (to, delay) = (usize::from(to), self.dice.u32(0..4));
                if self.cuts.get(&(from, to)) < Some(&self.now) && self.dice.u8(..100) >= loss {
                    self.flying.push((self.now + STEP * delay, to, beat));
                }
            }
        }
        self.check();
        self.commit();
    }

    /// Has one more member take the latest incarnation's next checkpoint.
    fn commit(&mut self) {
        let Some(latest) = self.chosen.values().next_back().filter(|it| it.obstacle.is_none()) else {
            return;
        };
        let mut members =
            self.wardens.iter_mut().flatten().filter(|it| it.is_running && it.number == Some(latest.number));
        let mut members: Vec<_> = members.by_ref().collect();
        let (id, have) = &mut self.committing;
        if id.incarnation != latest.number || id.attempt == 0 || have.len() == latest.members.len() {
            if members.len() < latest.members.len() {
                return;
            }
            (*id, *have) = (latest.attempt(id.attempt + 1), Vec::new());
            for (index, holders) in latest.layout(COPIES).into_iter().enumerate() {
                members
                    .iter_mut()
                    .filter(|it| holders.contains(&it.me))
                    .for_each(|it| _ = it.holding.shares.insert((*id, index), Size::default()));
            }
        }
        if let Some(member) =
            members.into_iter().filter(|it| !have.contains(&it.me)).nth(self.dice.usize(..2))
        {
            member.holding.checkpoint = Some(*id);
            member.holding.savers = latest.layout(COPIES).iter().map(|holders| holders[0]).collect();
            member.holding.shares.retain(|share, _| share.0 == *id);
            have.push(member.me);
        }
        self.shown = if have.len() == latest.members.len() { *id } else { self.shown };
    }

    fn check(&mut self) {
        // If every machine has started again, and none has heard of the job, they rightly form another.
        let known: Vec<_> = self.wardens.iter().flatten().filter_map(|it| it.agreement.current()).collect();
        let is_another =
            |first: &Incarnation| !known.is_empty() && known.iter().all(|it| it.founder != first.founder);
        if self.chosen.get(&0).is_some_and(is_another) {
            let is_new = |peer: &Peer| self.chosen.values().all(|old| old.place_of(*peer).is_none());
            let is_all_new = |it: &&Incarnation| {
                it.number == 0 && it.members.len() == self.wardens.len() && it.members.iter().all(is_new)
            };
            assert!(
                known.iter().all(is_all_new),
                "a second job has formed, though a machine had not started again"
            );
            (self.chosen, self.committing, self.shown) = Default::default();
        }
        for current in self.wardens.iter().flatten().filter_map(|it| it.agreement.current()) {
            let is_new = !self.chosen.contains_key(&current.number);
            assert_eq!(
                self.chosen.entry(current.number).or_insert_with(|| current.clone()),
                current,
                "two were chosen"
            );
            assert!(
                !is_new || current.obstacle.is_some() || current.checkpoint >= self.shown,
                "shown output is undone"
            );
        }
        let latest = self.chosen.keys().next_back().copied();
        for warden in self.wardens.iter().flatten().filter(|it| it.is_running && it.number != latest) {
            assert!(
                warden.agreement.lease_left(self.now - warden.born).is_none(),
                "a replaced member may still change files"
            );
        }
    }

    /// Once all is quiet, wardens may wait only for a part of the checkpoint that has died. That wait is let pass.
    fn outwait_the_dead(&mut self) {
        let waits = |it: &&Warden| !it.agreement.awaited(self.now - it.born).is_empty();
        let Some(number) = self.wardens.iter().flatten().find(waits).and_then(|it| it.number) else { return };
        (0..STRANDED_PATIENCE.div_duration_f64(STEP) as u32).for_each(|_| self.step(0));
        assert!(self.chosen.get(&(number + 1)).is_none_or(|it| it.obstacle.is_some()), "a wait was needless");
    }

    /// Once all is quiet, the last incarnation to be chosen runs, if most of its members live.
    fn check_progress(&self) {
        let living = |of: &Incarnation| {
            Vec::from_iter(self.wardens.iter().flatten().filter(|it| of.place_of(it.me).is_some()))
        };
        let has_witness = |of: &Incarnation| {
            let is_seated =
                |spare: &Warden| living(of).iter().all(|it| it.agreement.witness() == Some(spare.me));
            self.wardens.iter().flatten().any(is_seated)
        };
        let has_majority = |of: &Incarnation| of.is_majority(living(of).len() + usize::from(has_witness(of)));
        let latest = self.chosen.values().next_back().expect("the job was formed");
        let known =
            self.wardens.iter().flatten().filter_map(|it| it.agreement.current()).max_by_key(|it| it.number);
        match known {
            None => {
                // A founder that has died may have formed a job first, so a promise to it is never taken back.
                let founder = self.wardens[0].as_ref().map(|it| it.me);
                let is_bound = |it: &Warden| it.agreement.promise().is_some_and(|its| Some(its) != founder);
                let is_prevented = self.wardens.iter().any(|it| it.as_ref().is_none_or(is_bound));
                assert!(is_prevented, "all have started again, and form no job")
            }
            // Those who saw it chosen are dead, and the rest are too few to find that out. For all they can tell, the
            // others are only cut off, and have chosen another.
            Some(known) if known != latest => {
                assert!(!has_majority(known), "a majority has not learned of {latest:?}");
            }
            Some(_) => {
                let runs = living(latest).iter().filter(|it| it.is_running).count() == latest.members.len();
                assert!(runs || !has_majority(latest), "a majority is stuck: {latest:?}");
            }
        }
    }
}

impl Warden {
    fn stop(&mut self, now: Duration) {
        if std::mem::take(&mut self.is_running) {
            self.agreement.vote(None, self.holding.clone(), now - self.born);
        }
    }

    fn follow(&mut self, now: Duration) {
        self.agreement.advance(now - self.born);
        if let Some(current) = self.agreement.current().filter(|it| Some(it.number) != self.number) {
            (self.number, self.is_running) = (Some(current.number), current.place_of(self.me).is_some());
            self.holding.checkpoint.take_if(|it| *it != current.checkpoint || !self.is_running);
            self.holding.shares.retain(|it, _| it.0 == current.checkpoint);
            if !self.is_running {
                self.agreement.offer(Holding { shares: self.holding.shares.clone(), ..Holding::default() });
            }
        }
        if self.agreement.must_stop(false, now - self.born) {
            self.stop(now);
        }
    }
}

/// Every member is a monitor.
fn run(seed: u64) {
    let mut dice = Rng::with_seed(seed);
    let count = dice.usize(3..=7);
    run_among(count, count, dice);
}

fn run_with_few_monitors(seed: u64) {
    let mut dice = Rng::with_seed(seed);
    run_among(dice.usize(4..=10), dice.usize(1..=3), dice);
}

fn run_among(count: usize, monitors: usize, mut dice: Rng) {
    let loss = dice.u8(..30);
    let mut world = World { dice, monitors, wardens: (0..count).map(|_| None).collect(), ..World::default() };
    (0..count).for_each(|machine| world.boot(machine));
    (0..30).for_each(|_| world.step(0));
    for _ in 0..200 {
        (world.dice.u8(..25) == 0).then(|| world.strike());
        world.step(loss);
    }
    // Each of the others may need a turn to stand in, and so may each spare.
    (0..200 + 40 * (count - monitors)).for_each(|_| world.step(0));
    world.outwait_the_dead();
    // So much time may have seen a wait for the dead begin and end.
    (0..10 * (count - monitors)).for_each(|_| world.step(0));
    world.check_progress();
}

#[test]
fn wardens_agree_and_never_go_back_behind_what_was_shown() {
    run_seeds(run);
}

#[test]
fn so_they_do_where_few_of_them_are_monitors() {
    run_seeds(run_with_few_monitors);
}

fn run_seeds(run: fn(u64)) {
    const THREADS: u64 = 6;
    let count = std::env::var("RESTART_SEEDS").map_or(300, |count| count.parse().unwrap());
    let try_seed = |seed| assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed}");
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            scope.spawn(move || (first..count).step_by(THREADS as usize).for_each(try_seed));
        }
    });
}

#[test]
fn the_first_machine_may_die_again_before_a_job_has_formed() {
    run(491);
}
