//! The wardens' election among many machines, where the simulator's jobs have few.

use lockclock_protocol::restart::{Agreement, Beat, Holding, Peer};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

const MACHINES: u16 = 64;
const TIMEOUT: Duration = Duration::from_secs(3);
/// A beat takes one step, and every warden beats to all in each fifth.
const STEP: Duration = Duration::from_millis(50);

/// Each of Raft's messages once brought a beat to every machine, and each member proposed at every tick. The leader
/// was then not heard in time, and going back took 20 s and more.
#[test]
fn a_successor_is_chosen_in_a_few_messages_for_each_machine() {
    let new = |machine| Agreement::new(Peer { machine, ..Peer::default() }, MACHINES, 2, TIMEOUT);
    let (mut wardens, mut flying) = (Vec::from_iter((0..MACHINES).map(new)), VecDeque::<(u16, Beat)>::new());
    let mut beats_for_raft = 0;
    for step in 0..200 {
        let (now, living) = (STEP * step, u16::from(step >= 20)..MACHINES);
        for (to, beat) in flying.drain(..).filter(|(to, _)| living.contains(to)) {
            wardens[usize::from(to)].handle_beat(beat, now);
        }
        for machine in living {
            let warden = &mut wardens[usize::from(machine)];
            if warden.current().is_some_and(|it| it.number == 0) && warden.must_stop(now) {
                warden.vote(None, Holding::default(), now);
            }
            warden.advance(now);
            beats_for_raft += warden.receivers().count();
            let all = (0..MACHINES).filter(|&other| other != machine && step % 5 == 0);
            for to in BTreeSet::from_iter(warden.receivers().chain(all)) {
                flying.push_back((to, warden.beat_for(to, now)));
            }
        }
    }

    for warden in &wardens[1..] {
        assert_eq!(warden.current().map(|it| (it.number, it.members.len())), Some((1, 63)));
    }
    assert!(beats_for_raft < 30 * usize::from(MACHINES), "{beats_for_raft} messages");
}
