//! What libc writes for a thread within a section is part of that section, though the runtime serves it under a lock of its own.

use super::Program;

const OUTLIVED: &str = "--on-failure continue --failure-timeout 1h";

fn prints_as_natively(story: &str, native_story: &str) {
    let expected = Program::new("libc_in_section.c").run_natively(native_story).success();
    for consistency in ["auto", "release"] {
        let options = format!("{OUTLIVED} --consistency {consistency}");
        assert_eq!(Program::new("libc_in_section.c").run(&options, story).success(), expected);
    }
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

/// Gives how many entries the next holder finds, and how many there are once it has asked for the same initialisation.
fn registers(story: &str) -> String {
    let program = Program::with_flags("registers_itself.c", &["-rdynamic", "-ldl"]);
    program.sandbox.compile("tests/programs/libraries/registrant.c", &["-shared", "-fPIC"]);
    program.run(OUTLIVED, story).success()
}

#[test]
fn an_initialiser_or_a_constructor_that_adds_to_a_sections_write_shares_its_fate() {
    for kind in ["once", "dlopen"] {
        assert_eq!(registers(&format!("{kind} adds dies")), "0 1\n", "{kind}");
        assert_eq!(registers(&format!("{kind} adds lives")), "2 2\n", "{kind}");
    }
}

#[test]
fn any_other_counts_as_run_before_the_section() {
    for kind in ["once", "dlopen"] {
        assert_eq!(registers(&format!("{kind} idles dies")), "1 1\n", "{kind}");
    }
}

#[test]
fn one_in_which_its_thread_dies_is_run_by_the_next() {
    for kind in ["once", "dlopen"] {
        assert_eq!(registers(&format!("{kind} idles dies-within")), "0 1\n", "{kind}");
    }
}
