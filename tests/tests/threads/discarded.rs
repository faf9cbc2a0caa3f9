//! What libc writes for a thread within a section is part of that section, though the runtime serves it under a lock of its own.

use super::Program;
use lockclock_tests::{Finished, eventually};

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
fn any_other_is_saved_so_its_section_cannot_be_discarded() {
    for kind in ["once", "dlopen"] {
        assert_eq!(registers(&format!("{kind} idles lives")).success(), "1 1\n", "{kind}");
        is_stopped_by_half_a_section(registers(&format!("{kind} idles dies")));
    }
}

#[track_caller]
fn is_stopped_by_half_a_section(job: Finished) {
    assert_eq!((job.status.code(), &*job.stdout), (Some(70), ""), "{}", job.stderr);
    assert!(job.stderr.contains("in a critical section that cannot be discarded"), "{}", job.stderr);
}

#[test]
fn nobody_is_granted_the_lock_of_such_a_section_after_its_thread_has_ended() {
    let program = Program::new("half_initialised.cpp");
    for story in ["once dies", "static dies", "nested dies", "static leaves", "static inner-dies"] {
        is_stopped_by_half_a_section(program.run(OUTLIVED, story));
        std::fs::remove_dir_all(program.sandbox.path("out")).unwrap();
    }
}

#[test]
fn nor_after_its_machine_has_died() {
    for story in ["once", "static"] {
        let sandbox = Program::new("half_initialised.cpp").sandbox;
        let options = format!("--nodes 4 --count-main --on-failure continue --name {}", sandbox.job_name());
        let job =
            sandbox.start(&format!("run {options} --failure-timeout 5s -- ./half_initialised {story} waits"));
        let node = eventually("half of the section", || {
            sandbox.path("out/halfway").exists().then(|| sandbox.status()?["nodes"][1]["pid"].as_u64())?
        });
        lockclock_tests::signal(node as u32, lockclock_tests::Signal::KILL);
        is_stopped_by_half_a_section(job.finish());
    }
}

#[test]
fn its_thread_may_die_once_it_has_unlocked_and_others_use_the_initialiser_before_that() {
    for story in ["once unlocks", "static unlocks", "nested unlocks"] {
        assert_eq!(Program::new("half_initialised.cpp").run(OUTLIVED, story).success(), "90 10\n", "{story}");
    }
}

#[test]
fn one_in_which_its_thread_dies_is_run_by_the_next() {
    for kind in ["once", "dlopen"] {
        assert_eq!(registers(&format!("{kind} idles dies-within")).success(), "0 1\n", "{kind}");
    }
}
