//! Machines that live on but are not heard: pauses, and cuts between network namespaces.

use crate::stage::{CONTINUE, HANG, Stage, TIMEOUT, together};
use lockclock_tests::eventually;
use std::time::Instant;

#[test]
fn a_pause_shorter_than_the_timeout_kills_nobody() {
    let (mut stage, puppets) = Stage::new::<3>("--on-failure continue --failure-timeout 10s");
    for (machine, puppet) in puppets.iter().enumerate() {
        puppet.does(&format!("lock 0, set {machine} 1"));
        stage.cluster.pause_for(&[machine], TIMEOUT * 2);
        puppet.does("unlock 0");
    }
    together(&puppets, "barrier", 0);
    (0..3).for_each(|cell| together(&puppets, &format!("get {cell}"), 1));
}

#[test]
fn a_holder_paused_past_its_lease_never_unlocks_and_nobody_sees_its_writes() {
    let (mut stage, [sleeper, heir, witness]) = Stage::new(CONTINUE);
    sleeper.does("lock 0, set 0 1, unlock 0, lock 0, set 0 2, set 9000 2");
    stage.cluster.pause(&[0]);
    assert_eq!(heir.ask("lock 0, get 0, unlock 0"), 1);
    sleeper.tell("unlock 0");
    stage.cluster.resume(&[0]);
    assert_eq!(sleeper.answer(), None);
    stage.await_failure(0);
    assert_eq!(witness.ask("lock 0, get 0, get 9000, unlock 0"), 1);
}

#[test]
fn a_node_cut_off_with_a_token_grants_nothing_once_its_lease_is_out() {
    let (stage, [loner, heir, _third]) = Stage::isolated(CONTINUE);
    (0..50).for_each(|_| loner.does("lock 0, set 0 1, unlock 0"));
    stage.cut_off(&[0]);
    heir.does("lock 0, set 0 2, unlock 0");
    loner.tell("lock 0");
    assert!(loner.is_blocked_for(TIMEOUT));
    stage.heal();
    assert_eq!(loner.answer(), None);
}

#[test]
fn a_minority_blocks_while_the_majority_goes_on() {
    let (stage, [holder, idler, heir, _fourth, _fifth]) = Stage::isolated(&format!("{CONTINUE} --copies 3"));
    assert_eq!(idler.ask("deposit 1"), 1);
    holder.does("lock 0, set 0 1");
    stage.cut_off(&[0, 1]);
    heir.does("lock 0, get 0, unlock 0");
    assert_eq!(heir.ask("deposit 1"), 2);
    holder.tell("unlock 0");
    idler.tell("lock 1");
    assert!(holder.is_blocked_for(TIMEOUT) && idler.is_blocked_for(TIMEOUT));
    stage.heal();
    assert_eq!((holder.answer(), idler.answer()), (None, None));
    heir.does("lock 0, get 0, unlock 0");
}

#[test]
fn with_no_majority_anywhere_all_wait_and_then_all_go_on() {
    let (stage, puppets) = Stage::isolated::<3>(CONTINUE);
    puppets[0].does("lock 0, set 0 1");
    stage.cut_off(&[0]);
    stage.cluster.network().cut([(1, 2), (2, 1)]).unwrap();
    puppets[0].tell("unlock 0");
    assert!(puppets[0].is_blocked_for(TIMEOUT * 2));
    stage.heal();
    assert_eq!(puppets[0].answer(), Some(0));
    together(&puppets, "barrier", 0);
    together(&puppets, "get 0", 1);
}

#[test]
fn of_two_machines_that_reach_all_but_each_other_one_is_dropped() {
    let (mut stage, [_others @ .., last]) = Stage::isolated::<5>(CONTINUE);
    stage.cluster.network().cut([(0, 1), (1, 0)]).unwrap();
    let began = Instant::now();
    assert_eq!(last.ask("deposit 1"), 1);
    // A detour may have got that through, but a cut that lasts must still cost one of the two.
    let living = || last.ask("alive 0") + last.ask("alive 1");
    eventually("one of them to be dropped", || {
        assert!(began.elapsed() < HANG, "neither was dropped");
        (living() < 2).then_some(())
    });
    stage.heal();
    stage.await_repair();
    assert_eq!(living(), 1);
}
