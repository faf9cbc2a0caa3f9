//! What libc writes for a thread within a section is part of that section, though the runtime serves it under a lock of its own.

use super::Program;
use lockclock_tests::Finished;

const OUTLIVED: &str = "--on-failure continue --failure-timeout 1h";

fn prints_as_natively(story: &str, native_story: &str) {
    let expected = Program::new("libc_in_section.c").run_natively(native_story).success();
    assert_eq!(Program::new("libc_in_section.c").run(OUTLIVED, story).success(), expected);
}

#[test]
fn it_is_discarded_with_a_dead_holder_and_the_generator_goes_on() {
    prints_as_natively("dies", "lives");
}

#[test]
fn it_is_saved_by_the_unlock() {
    prints_as_natively("lives", "lives");
}

#[test]
fn a_draw_does_not_wait_for_a_section_that_holds_the_generators_array_back() {
    prints_as_natively("asks", "asks");
}

#[test]
fn a_section_may_put_an_earlier_state_back_into_that_array() {
    prints_as_natively("rewinds", "rewinds");
}

/// Asserts that a death in a section that could not be discarded has ended the job before its next holder could print.
#[track_caller]
pub fn is_stopped_unanswered(job: Finished) {
    assert_eq!((job.status.code(), job.stdout.as_str()), (Some(70), ""), "{}", job.stderr);
    assert!(job.stderr.contains("cannot be discarded"), "{}", job.stderr);
}

/// Prints how many entries the next holder finds, and how many there are once it has asked for the same initialisation.
fn registers(story: &str) -> Finished {
    let program = Program::with_flags("registers_itself.c", &["-rdynamic", "-ldl"]);
    program.sandbox.compile("tests/programs/libraries/registrant.c", &["-shared", "-fPIC"]);
    program.run(OUTLIVED, story)
}

#[test]
fn an_initialiser_or_a_constructor_that_adds_to_a_sections_write_shares_its_fate() {
    for kind in ["once", "dlopen"] {
        assert_eq!(registers(&format!("{kind} adds dies")).success(), "0 1\n", "{kind}");
        assert_eq!(registers(&format!("{kind} adds lives")).success(), "2 2\n", "{kind}");
    }
}

#[test]
fn so_does_any_other() {
    for kind in ["once", "dlopen"] {
        assert_eq!(registers(&format!("{kind} idles dies")).success(), "0 1\n", "{kind}");
        assert_eq!(registers(&format!("{kind} idles lives")).success(), "1 1\n", "{kind}");
    }
}

#[test]
fn its_thread_may_wait_for_one_that_needs_it() {
    for kind in ["once", "dlopen"] {
        assert_eq!(registers(&format!("{kind} adds waits")).success(), "2 2\n", "{kind}");
    }
}

#[test]
fn an_initialisers_may_do_so_in_any_way() {
    let program = Program::new("awaited_initialiser.c");
    for manner in ["lock", "semaphore", "pipe", "sleep", "spin", "fence", "initialiser"] {
        program.compare(OUTLIVED, manner).success();
    }
    is_stopped_unanswered(program.run(OUTLIVED, "pipe dies"));
}

#[test]
fn the_counts_of_a_sections_own_exceptions_and_pointers_do_not_cut_it() {
    if lockclock_tests::installed(&["c++"]) {
        assert_eq!(Program::new("own_counts.cpp").run(OUTLIVED, "").success(), "0\n");
    }
}

#[test]
fn a_section_is_discarded_with_its_copies_of_pointers_and_its_counts() {
    if lockclock_tests::installed(&["c++"]) {
        let program = Program::new("passing_changes.cpp");
        for story in ["pointer", "count", "posted", "stored", "kept", "replaced"] {
            assert_eq!(program.run(OUTLIVED, story).success(), "0 1 0\n", "{story}");
        }
    }
}

#[test]
fn it_is_not_once_another_thread_has_used_such_a_count() {
    if lockclock_tests::installed(&["c++"]) {
        let program = Program::new("passing_changes.cpp");
        for story in ["loaded", "changed", "fetched"] {
            is_stopped_unanswered(program.run(OUTLIVED, story));
        }
    }
}

#[test]
fn one_in_which_its_thread_dies_is_run_by_the_next() {
    for kind in ["once", "dlopen"] {
        assert_eq!(registers(&format!("{kind} idles dies-within")).success(), "0 1\n", "{kind}");
    }
}
