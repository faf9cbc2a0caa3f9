//! The rules for a worker's death.

use crate::stage::{CONTINUE, EOWNERDEAD, Puppet, Stage, together};

/// So long that a test would count as hung if a death had to be found by silence.
const NO_TIMEOUT: &str = "--on-failure continue --failure-timeout 1h";

/// Runs a story twice: its first puppet dies once alone, and once with its machine.
fn with_either_death(story: impl Fn(&[Puppet; 4], &mut dyn FnMut())) {
    let (_stage, puppets) = Stage::new(NO_TIMEOUT);
    story(&puppets, &mut || puppets[0].kill());
    let (mut stage, puppets) = Stage::new(CONTINUE);
    story(&puppets, &mut || stage.cluster.kill(0));
}

#[test]
fn by_default_a_death_ends_the_job_and_is_named() {
    let (mut stage, [_first, _second, victim]) = Stage::new("");
    victim.kill();
    let complaint = stage.await_failure(0);
    assert!(complaint.contains("rank 2") && complaint.contains("signal 9"), "{complaint}");
}

#[test]
fn a_dead_holders_writes_are_discarded_and_its_lock_is_granted_again() {
    with_either_death(|[victim, heir, ..], die| {
        victim.does("lock 0, set 0 1, unlock 0, lock 0, set 0 2, set 9000 2");
        heir.tell("lock 0");
        die();
        assert_eq!(heir.answer(), Some(0));
        assert_eq!((heir.ask("get 0"), heir.ask("get 9000")), (1, 0));
    });
}

#[test]
fn the_barrier_tells_all_of_a_death_once_and_still_publishes() {
    with_either_death(|[victim, living @ ..], die| {
        victim.does("lock 0, set 0 7, unlock 0");
        living[0].does("set 1 8");
        assert_eq!(living[1].ask("alive 0"), 1);
        die();
        together(living, "barrier", EOWNERDEAD);
        together(living, "alive 0", 0);
        together(living, "alive 1", 1);
        together(living, "get 0", 7);
        together(living, "get 1", 8);
        together(living, "barrier", 0);
    });
}

#[test]
fn a_barrier_that_the_dead_had_used_fails_for_all_its_waiters() {
    with_either_death(|all @ [victim, first, second, _], die| {
        first.does("form-team 3");
        together(all, "barrier", 0);
        together([victim, first, second], "meet-team", 0);
        die();
        together([first, second], "meet-team", EOWNERDEAD);
    });
}

#[test]
fn a_transfer_is_whole_through_either_lock_once_one_is_unlocked() {
    with_either_death(|[victim, first, second, _], die| {
        victim.does("lock 0, set 1 5, lock 1, set 0 -10, set 9000 10, unlock 1, set 0 99");
        die();
        assert_eq!(first.ask("lock 0, get 0"), -10);
        assert_eq!(first.ask("get 9000"), 10);
        assert_eq!(first.ask("get 1"), 0, "it was written under the outer lock alone");
        assert_eq!(second.ask("lock 1, get 0"), -10);
        assert_eq!(second.ask("get 9000"), 10);
    });
}

#[test]
fn a_transfer_is_absent_if_neither_lock_was_unlocked() {
    with_either_death(|[victim, heir, ..], die| {
        victim.does("lock 0, lock 1, set 0 -10, set 9000 10");
        die();
        heir.does("lock 0, lock 1, get 0, get 9000");
    });
}

#[test]
fn a_word_changed_under_the_outer_lock_and_again_under_both_is_saved_whole() {
    with_either_death(|[victim, heir, ..], die| {
        victim.does("lock 0, set 0 255, unlock 0, lock 0, set 0 256, lock 1, set 0 257, unlock 1");
        die();
        assert_eq!(heir.ask("lock 0, get 0"), 257);
    });
}

#[test]
fn a_signal_is_not_spent_on_a_dead_waiter() {
    with_either_death(|[victim, waiter, signaller, _], die| {
        for sleeper in [victim, waiter] {
            sleeper.does("lock 0");
            sleeper.tell("wait 0");
        }
        signaller.does("lock 0");
        die();
        signaller.mourns(0);
        signaller.does("set 0 1, signal, unlock 0");
        assert_eq!(waiter.answer(), Some(0));
        assert_eq!(waiter.ask("get 0"), 1);
    });
}

#[test]
fn a_page_that_stayed_with_a_node_outlives_its_writer() {
    let (_stage, puppets) = Stage::new::<3>(NO_TIMEOUT);
    rewrite_a_page(&puppets);
    puppets[0].kill();
    together(&puppets[1..], "barrier", EOWNERDEAD);
    assert_eq!(puppets[1].ask("get 500000"), 20);
}

/// The first puppet marks a page as scratch and rewrites it, so that it stays with its node.
fn rewrite_a_page(puppets: &[Puppet]) {
    puppets[0].does("mark 499000 501000");
    for round in 1..=20 {
        puppets[0].does(&format!("set 500000 {round}"));
        together(puppets, "barrier", 0);
    }
}

#[test]
fn touching_a_page_that_stayed_with_the_dead_stops_the_job() {
    let (mut stage, puppets) = Stage::new::<3>(CONTINUE);
    let reader = &puppets[1];
    rewrite_a_page(&puppets);
    stage.cluster.kill(0);
    together(&puppets[1..], "barrier", EOWNERDEAD);
    reader.tell("get 500000");
    assert_eq!(reader.answer(), None);
    let complaint = stage.await_failure(1);
    assert!(complaint.contains("lost"), "{complaint}");
}
