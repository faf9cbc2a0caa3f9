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
