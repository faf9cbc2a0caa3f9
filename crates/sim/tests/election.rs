//! The wardens' election among many machines, where the simulator's jobs have few.

use lockclock_protocol::restart::{Agreement, Beat, Holding, Peer, Ranking};
use std::collections::VecDeque;
use std::time::Duration;

const MACHINES: u16 = 64;
const TIMEOUT: Duration = Duration::from_secs(3);
/// A beat takes one step.
const STEP: Duration = Duration::from_millis(50);

/// What a member holds before the first checkpoint.
fn start() -> Holding {
    Holding { checkpoint: Some(Default::default()), ..Holding::default() }
}

/// Each of Raft's messages once brought a beat to every machine, and each member proposed at every tick. The leader
/// was then not heard in time, and going back took 20 s and more.
#[test]
fn a_successor_is_chosen_in_a_few_messages_for_each_machine() {
    let new =
        |machine| Agreement::new(Peer { machine, ..Peer::default() }, Ranking::new(MACHINES, 5), 2, TIMEOUT);
    let (mut wardens, mut flying) = (Vec::from_iter((0..MACHINES).map(new)), VecDeque::<(u16, Beat)>::new());
    let mut beats_for_raft = 0;
    for step in 0..200 {
        let (now, living) = (STEP * step, u16::from(step >= 20)..MACHINES);
        for (to, beat) in flying.drain(..).filter(|(to, _)| living.contains(to)) {
            wardens[usize::from(to)].handle_beat(beat, now);
        }
        for machine in living {
            let warden = &mut wardens[usize::from(machine)];
            if warden.current().is_some_and(|it| it.number == 0) && warden.must_stop(false, now) {
                warden.vote(None, start(), now);
            }
            let beats = warden.poll_beats(now);
            beats_for_raft += beats.iter().map(|(_, beat)| beat.election_messages()).sum::<usize>();
            flying.extend(beats);
        }
    }

    for warden in &wardens[1..] {
        assert_eq!(warden.current().map(|it| (it.number, it.members.len())), Some((1, 63)));
    }
    assert!(beats_for_raft < 30 * usize::from(MACHINES), "{beats_for_raft} messages");
}

/// The machines of the second incarnation, when the nodes of the first have not formed. Each that `misses` others says so.
fn successor_among_four(misses: impl Fn(u16, u16) -> bool) -> Vec<u16> {
    let peers = [0, 1, 2, 3].map(|machine| Peer { machine, ..Peer::default() });
    let mut wardens = peers.map(|peer| Agreement::new(peer, Ranking::new(4, 5), 2, TIMEOUT));
    for step in 0..200 {
        let now = STEP * step;
        for (me, from) in peers.into_iter().zip(0..) {
            if step == 20 {
                let unreached = peers.into_iter().filter(|&it| it != me && misses(me.machine, it.machine));
                wardens[from].note_unreached(unreached.collect());
                wardens[from].vote(None, start(), now);
            }
            for (to, beat) in wardens[from].poll_beats(now) {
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
