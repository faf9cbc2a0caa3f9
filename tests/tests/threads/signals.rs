//! Signals reach threads, and end their waits, as they do in one process.

use super::Program;

#[test]
fn every_signal_ends_a_poll_of_other_threads_descriptors() {
    Program::new("interrupted.c").compare("", "polls").success();
}

#[test]
fn a_signal_that_such_a_poll_blocks_does_not_end_it() {
    Program::new("interrupted.c").compare("", "masks").success();
}

#[test]
fn a_wait_for_any_child_is_interrupted_but_not_by_the_end_that_it_awaits() {
    Program::new("interrupted.c").compare("", "children").success();
}

#[test]
fn a_thread_is_told_of_the_signals_that_are_pending_for_the_program() {
    Program::new("interrupted.c").compare("", "pending").success();
}

#[test]
fn an_event_loop_that_unblocks_a_signal_is_given_it() {
    Program::new("passed_on.c").compare("", "event_loop").success();
}

#[test]
fn a_handler_can_reap_the_child_of_another_thread() {
    Program::new("passed_on.c").compare("", "reaper").success();
}

#[test]
fn the_programs_own_sigterm_reaches_another_thread_and_does_not_stop_the_job() {
    Program::new("passed_on.c").compare("--on-failure restart --data data", "own_sigterm").success();
}

#[test]
fn a_threads_timer_goes_on_ticking_for_another() {
    Program::new("passed_on.c").compare("", "ticks").success();
}

#[test]
fn a_signal_that_is_put_off_is_not_lost_to_a_thread_that_stays_in_its_wait() {
    let program = Program::new("passed_on.c");
    for story in
        ["slow_input", "put_off_in_join", "put_off_in_read", "put_off_in_wait", "put_off_beside_idler"]
    {
        program.compare("", story).success();
    }
}

#[test]
fn what_a_handler_stores_in_a_sleeping_thread_is_seen() {
    let program = Program::new("passed_on.c");
    program.compare_under(&["auto", "release"], "put_off_in_sleep");
    program.compare("", "sleeper").success();
}
