//! A rank's thread that waits, ends or is in a section does its other threads no harm.

use super::{MECHANISMS, run};

/// Each comes twice, for the two mechanisms.
const MODES: [&str; 4] = ["", "", "--on-failure continue", "--on-failure continue"];

fn passes_under(modes: &[&str], case: &str, ranks: usize) {
    for (mode, mechanism) in modes.iter().zip(MECHANISMS.iter().cycle()) {
        let options = format!("--nodes 3 --ranks {ranks} --failure-timeout 1h {mode}");
        assert_eq!(
            run("waiting_threads", case, options.trim(), mechanism).success(),
            "ok\n".repeat(ranks),
            "{mode}"
        );
    }
}

fn is_stopped(case: &str, reason: &str) {
    let complaint = run("waiting_threads", case, "--ranks 1", MECHANISMS[0]).failure();
    assert!(complaint.contains(reason), "{complaint}");
}

#[test]
fn by_default_a_buffer_that_has_changed_its_lock_can_be_cleared() {
    let sandbox = lockclock_tests::Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/waiting_threads.c");
    let mut command = sandbox.lockclock("run");
    command.args([
        "--ranks=3",
        "--",
        "./waiting_threads",
        "a_buffer_that_has_changed_its_lock_can_be_cleared",
    ]);
    assert_eq!(lockclock_tests::Running::start(&mut command).finish().success(), "ok\n".repeat(3));
}

#[test]
fn an_inner_mutex_passes_on_what_was_stored_during_anothers_section() {
    passes_under(&MODES, "an_inner_mutex_passes_on_what_was_stored_during_anothers_section", 2);
}

#[test]
fn two_threads_wait_for_halos_while_the_first_sends_its_own() {
    passes_under(&MODES, "two_threads_wait_for_halos_while_the_first_sends_its_own", 3);
    passes_under(&MODES, "two_threads_wait_for_halos_while_the_first_sends_its_own 1", 3);
}

#[test]
fn a_thread_serves_another_rank_while_the_first_is_at_a_barrier() {
    passes_under(&MODES, "a_thread_serves_another_rank_while_the_first_is_at_a_barrier", 3);
    passes_under(
        &["--workers-per-node 3"],
        "a_thread_serves_another_rank_while_the_first_is_at_a_barrier",
        3,
    );
}

#[test]
fn a_rank_with_a_thread_at_work_is_not_taken_for_deadlocked() {
    passes_under(&[""], "a_thread_waits_while_the_first_is_long_at_work 14", 1);
}

#[test]
fn one_whose_threads_all_wait_is() {
    is_stopped("a_thread_waits_while_the_first_is_long_at_work", "deadlock");
}

#[test]
fn only_its_own_thread_unlocks_a_mutex_that_knows_its_holder() {
    passes_under(&MODES[1..3], "only_its_own_thread_unlocks_a_mutex_that_knows_its_holder", 2);
}

#[test]
fn a_thread_may_end_with_a_robust_mutex() {
    passes_under(&MODES[..2], "a_thread_may_end_with_a_robust_mutex", 2);
}

#[test]
fn one_that_ends_with_another_is_named() {
    is_stopped("a_thread_may_end_with_a_robust_mutex 1", "ended while it held a lock");
}

#[test]
fn a_thread_that_waits_can_be_cancelled() {
    passes_under(&MODES[1..3], "a_thread_that_waits_can_be_cancelled", 2);
}

#[test]
fn a_wait_that_makes_way_outlasts_a_restart() {
    for pause in [100, 500_000] {
        super::beside_sections::outlasts_a_restart(
            "waiting_threads",
            &format!("a_wait_that_makes_way_outlasts_a_restart {pause}"),
        );
    }
}

#[test]
fn a_timed_lock_takes_a_free_mutex_during_anothers_section() {
    passes_under(&MODES[..2], "a_timed_lock_takes_a_free_mutex_during_anothers_section", 2);
}

#[test]
fn a_handler_posts_while_its_thread_waits_for_a_mutex_or_a_signal() {
    for way in 0..4 {
        passes_under(&MODES[..3], &format!("a_handler_posts_while_its_thread_waits_for_a_mutex {way}"), 2);
    }
}

#[test]
fn two_arrivals_that_wait_for_each_other_are_a_deadlock() {
    is_stopped("two_threads_meet_at_a_barrier", "deadlock");
}
