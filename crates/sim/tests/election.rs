//! The wardens' election among many machines, where the simulator's jobs have few.

use lockclock_protocol::restart::{Agreement, Beat, Holding, Peer, Roles};
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(3);
/// A beat takes one step, and every warden has a tick in each fifth.
const STEP: Duration = Duration::from_millis(50);

/// What a member holds before the first checkpoint.
fn start() -> Holding {
    Holding { checkpoint: Some(Default::default()), ..Holding::default() }
}

/// Wardens with nothing to run.
struct Wardens {
    all: Vec<Agreement>,
    flying: Vec<(u16, Beat)>,
    steps: u32,
}

impl Wardens {
    fn formed(machines: u16) -> Self {
        let new = |machine| Agreement::new(Peer { machine, ..Peer::default() }, machines, 2, TIMEOUT);
        let mut wardens = Self { all: (0..machines).map(new).collect(), flying: Vec::new(), steps: 0 };
        wardens.run(TIMEOUT / 3, |_, _| false);
        wardens
    }

    /// Gives the beats that were sent meanwhile.
    fn run(&mut self, time: Duration, is_cut: impl Fn(u16, u16) -> bool) -> usize {
        let mut beats = 0;
        for _ in 0..time.div_duration_f64(STEP).round() as u32 {
            let now = STEP * self.steps;
            for (to, beat) in self.flying.drain(..).filter(|(to, beat)| !is_cut(beat.from.machine, *to)) {
                self.all[usize::from(to)].handle_beat(beat, now);
            }
            for (machine, warden) in (0..).zip(&mut self.all) {
                if warden.must_stop(now) && members(warden).contains(&machine) {
                    warden.vote(None, start(), now);
                }
                if self.steps.is_multiple_of(5) {
                    warden.handle_tick(now);
                }
                self.flying.extend(std::iter::from_fn(|| warden.poll_beat(now)));
            }
            (beats, self.steps) = (beats + self.flying.len(), self.steps + 1);
        }
        beats
    }
}

fn members(warden: &Agreement) -> Vec<u16> {
    warden.current().expect("the job has formed").members.iter().map(|it| it.machine).collect()
}

#[test]
fn a_lost_rack_is_left_out_in_as_few_beats_for_each_of_a_thousand_machines_as_of_64() {
    for machines in [64, 1024] {
        let (mut wardens, rack) = (Wardens::formed(machines), machines / 4);
        let beats = wardens.run(TIMEOUT * 3 / 2, |from, to| from.min(to) < rack);
        let left = Vec::from_iter(rack..machines);
        assert!(wardens.all[rack.into()..].iter().all(|warden| members(warden) == left));
        // There are 18 ticks and two pieces of news, for each of which a beat goes to seven monitors and back.
        assert!(beats < 21 * 14 * usize::from(machines), "{beats} beats among {machines}");
    }
}

#[test]
fn a_cut_between_two_that_exchange_no_beats_is_found_once_either_has_seen_a_failure() {
    let (mut wardens, is_cut) = (Wardens::formed(32), |from, to| [(2, 20), (20, 2)].contains(&(from, to)));
    let roles = Roles::of(wardens.all[0].current().unwrap());
    assert!(roles.monitors().iter().all(|it| ![2, 20].contains(&it.machine)));
    wardens.run(TIMEOUT * 2, is_cut);
    wardens.all[2].vote(Some("a connection broke".into()), start(), STEP * wardens.steps);
    wardens.run(TIMEOUT * 2, is_cut);
    assert_eq!(members(&wardens.all[0]), Vec::from_iter((0..32).filter(|&it| it != 20)));
}

/// The machines of the second incarnation, when the nodes of the first have not formed. Each that `misses` others says so.
fn successor_among_four(misses: impl Fn(u16, u16) -> bool) -> Vec<u16> {
    let peers = [0, 1, 2, 3].map(|machine| Peer { machine, ..Peer::default() });
    let mut wardens = peers.map(|peer| Agreement::new(peer, 4, 2, TIMEOUT));
    for step in 0..200 {
        let now = STEP * step;
        for (me, from) in peers.into_iter().zip(0..) {
            if step == 20 {
                let unreached = peers.into_iter().filter(|&it| it != me && misses(me.machine, it.machine));
                wardens[from].note_unreached(unreached.collect());
                wardens[from].vote(None, start(), now);
            }
            wardens[from].handle_tick(now);
            for to in (0..4).filter(|&to| to != me.machine) {
                let beat = wardens[from].beat_for(to, now);
                wardens[usize::from(to)].handle_beat(beat, now);
            }
        }
    }
    let next = wardens[0].current().filter(|it| it.number == 1).expect("one has been chosen");
    next.members.iter().map(|it| it.machine).collect()
}

#[test]
fn a_machine_whose_nodes_cannot_reach_the_others_is_left_out_unless_it_is_needed() {
    assert_eq!(successor_among_four(|one, other| one == 0 || other == 0), [1, 2, 3]);
    assert_eq!(successor_among_four(|one, _| one == 2), [0, 1, 3]);
    assert_eq!(successor_among_four(|_, other| other == 2), [0, 1, 3]);
    assert_eq!(successor_among_four(|_, _| true), [0, 1, 2, 3]);
}
