//! Race-free programs, which must get the bytes that they wrote.

use super::Program;
use lockclock_tests::{Running, installed};

#[test]
fn by_default_a_mutex_passes_on_what_was_written_under_another() {
    let Program { sandbox, .. } = Program::new("memory/second_mutex.c");
    for options in ["", "--on-failure restart"] {
        for (story, answer) in [("load", "42\n42\n"), ("nested", "42\n42\n"), ("store", "7\n")] {
            // Not by `Sandbox::run`, which may name a consistency.
            let mut job = sandbox.command(sandbox.path("lockclock"));
            job.args(format!("run --count-main {options} -- ./second_mutex {story}").split_whitespace());
            assert_eq!(Running::start(&mut job).finish().success(), answer, "{story} {options}");
        }
    }
}

#[test]
fn a_signal_with_no_mutex_held_passes_on_what_came_before_it() {
    Program::new("memory/flag_and_signal.c").compare_under(&["auto", "release"], "");
}

#[test]
fn a_local_static_that_is_built_in_a_section_passes_on_what_came_before_it() {
    if !installed(&["c++"]) {
        return;
    }
    let program = Program::new("memory/service.cpp");
    for story in ["mutex", "nested"] {
        program.compare_under(&["release"], story);
    }
}
