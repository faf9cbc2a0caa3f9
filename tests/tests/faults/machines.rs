//! Machines that die, and machines that come back.

use crate::stage::{CONTINUE, EBUSY, EOWNERDEAD, Stage, together};

#[test]
fn a_machine_that_has_rejoined_names_deaths_if_it_is_the_first_that_is_left() {
    let (mut stage, [.., victim]) = Stage::new::<5>(CONTINUE);
    for machine in [0, 1] {
        stage.cluster.kill(machine);
        stage.await_repair();
    }
    stage.cluster.restart(1).unwrap();
    stage.await_repair();
    victim.kill();
    lockclock_tests::eventually("word of the death", || {
        stage.cluster.log(1).contains("rank 4").then_some(())
    });
}

#[test]
fn by_default_a_lost_machine_ends_the_job() {
    let (mut stage, _puppets) = Stage::new::<3>("--failure-timeout 2s");
    stage.cluster.kill(1);
    let complaint = stage.await_failure(0);
    assert!(complaint.contains("rank 1") && complaint.contains("machine"), "{complaint}");
}

#[test]
fn ranks_that_go_with_their_launcher_are_lost_with_their_machine() {
    let (mut stage, _puppets) = Stage::new::<3>("--failure-timeout 2s");
    stage.cluster.kill_launcher(1);
    let complaint = stage.await_failure(0);
    assert!(complaint.contains("rank 1 on node 1 was lost with its machine"), "{complaint}");
}

#[test]
fn thirteen_of_sixteen_machines_die_in_turn_and_nothing_saved_is_lost() {
    let (mut stage, puppets) = Stage::new::<16>(CONTINUE);
    for (machine, balance) in (0..13).zip(1..) {
        assert_eq!(puppets[machine].ask("deposit 1"), balance);
        stage.cluster.kill(machine);
        stage.await_repair();
        // Every other time the balances move on to their pages' homes, so both ways of keeping them are tried.
        if machine % 2 == 1 {
            together(&puppets[machine + 1..], "barrier", EOWNERDEAD);
        }
    }
    together(&puppets[13..], "deposit 0", 13);
}

#[test]
fn losing_both_copies_stops_the_job_and_names_the_loss() {
    let (mut stage, [first, _others @ .., last]) = Stage::new::<5>(CONTINUE);
    assert_eq!(first.ask("deposit 1"), 1);
    kill_together(&mut stage, [0, 1]);
    last.tell("deposit 0");
    assert_eq!(last.answer(), None);
    let complaint = stage.await_failure(4);
    assert!(complaint.contains("lost"), "{complaint}");
}

#[test]
fn with_three_copies_two_machines_may_die_together() {
    let (mut stage, [first, _others @ .., last]) = Stage::new::<5>(&format!("{CONTINUE} --copies 3"));
    assert_eq!(first.ask("deposit 1"), 1);
    kill_together(&mut stage, [0, 1]);
    assert_eq!(last.ask("deposit 1"), 2);
}

#[test]
fn the_loss_of_the_first_rack_loses_no_saved_write() {
    let (mut stage, puppets) = Stage::new::<12>(&format!("{CONTINUE} --racks 3"));
    puppets.iter().zip(1..).for_each(|(puppet, balance)| assert_eq!(puppet.ask("deposit 1"), balance));
    kill_together(&mut stage, [0, 1, 2, 3]);
    stage.await_repair();
    together(&puppets[4..], "deposit 0", 12);
}

fn kill_together<const N: usize>(stage: &mut Stage, machines: [usize; N]) {
    stage.cluster.pause(&machines);
    machines.into_iter().for_each(|machine| stage.cluster.kill(machine));
}

#[test]
fn a_holder_keeps_its_locks_while_their_homes_die() {
    let (mut stage, [_others @ .., holder, rival]) = Stage::new::<5>(CONTINUE);
    (0..8).for_each(|lock| holder.does(&format!("lock {lock}, set {lock} 1")));
    for machine in 0..2 {
        stage.cluster.kill(machine);
        stage.await_repair();
        (0..8).for_each(|lock| assert_eq!(rival.ask(&format!("trylock {lock}")), EBUSY));
    }
    for lock in (0..8).rev() {
        holder.does(&format!("unlock {lock}"));
        assert_eq!(rival.ask(&format!("lock {lock}, get {lock}, unlock {lock}")), 1);
    }
}

#[test]
fn machines_that_come_back_run_no_ranks_and_keep_the_data_in_their_turn() {
    let (mut stage, [first, _second, last]) = Stage::new(CONTINUE);
    assert_eq!(first.ask("deposit 1"), 1);
    for (machine, balance) in [0, 1, 0].into_iter().zip(2..) {
        stage.cluster.restart(machine).unwrap();
        last.mourns(machine);
        stage.await_repair();
        assert_eq!(stage.cluster.running(), [0, 1, 2]);
        assert_eq!(last.ask("deposit 1"), balance);
    }
    assert!(!stage.has_newcomer());
}

#[test]
fn a_waiter_is_still_woken_after_a_machine_has_come_back() {
    let (mut stage, [_first, waiter, signaller]) = Stage::new(CONTINUE);
    stage.cluster.kill(0);
    waiter.mourns(0);
    stage.await_repair();
    waiter.does("lock 0");
    waiter.tell("await 0 0");
    signaller.does("lock 0, unlock 0");
    stage.cluster.restart(0).unwrap();
    stage.await_repair();
    signaller.does("lock 0, set 0 1, signal, unlock 0");
    assert_eq!(waiter.answer(), Some(0));
}
