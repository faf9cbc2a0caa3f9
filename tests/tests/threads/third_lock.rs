//! POSIX's ordering, where data is handed over through another mutex than the one that it was written under.

use super::Program;

const MODES: [&str; 3] = ["--on-failure stop", "--run-ahead", "--on-failure restart"];

#[test]
fn data_follows_a_mutex_under_which_it_was_not_written() {
    let program = Program::new("third_lock.c");
    for mode in MODES {
        program.compare(&format!("--consistency release {mode}"), "").success();
    }
}

#[test]
fn a_holder_that_is_frozen_for_ever_delays_no_other_lock_on_its_page() {
    let program = Program::new("third_lock.c");
    for mode in MODES {
        program.compare(&format!("--consistency release {mode}"), "frozen").success();
    }
}
