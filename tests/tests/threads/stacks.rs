//! Any thread may use any other's stack.

use super::Program;
use lockclock_tests::installed;

const OUTLIVED: &str = "--on-failure continue --failure-timeout 1h";
/// What the owner is doing when its stack is first used.
const OWNERS: &[&str] =
    &["semaphore", "barrier", "mutex", "section", "computing", "polling", "reading", "handler", "forking"];

fn program() -> Program {
    Program::new("others_stacks.c")
}

#[test]
fn a_stack_is_reached_whatever_its_owner_is_doing() {
    program().agrees("", OWNERS);
}

#[test]
fn so_it_is_in_a_strict_job() {
    program().agrees("--strict", OWNERS);
}

#[test]
fn so_it_is_where_sections_may_be_discarded() {
    program().agrees(OUTLIVED, OWNERS);
}

#[test]
fn all_threads_may_reach_each_others_stacks_at_once() {
    let program = program();
    for options in ["", "--strict", "--consistency entry", "--workers-per-node 3", OUTLIVED] {
        program.agrees(options, &["exchange"]);
    }
}

#[test]
fn locks_semaphores_and_atomics_may_lie_on_any_stack() {
    program().agrees("", &["objects", "flag"]);
    Program::plain("others_stacks.c", &[]).agrees("", &["objects", "flag"]);
}

#[test]
fn a_stack_is_reached_at_the_addresses_of_an_earlier_one_and_outside_the_arenas() {
    program().agrees("--shrunk-limits", &["generations", "large"]);
}

#[test]
fn a_stack_that_is_taken_within_a_section_shows_nothing_of_it_if_its_owner_dies() {
    assert_eq!(program().run(OUTLIVED, "dies").success(), "9 8\n");
}

#[test]
fn the_frames_of_a_read_write_lock_are_not_watched_on_a_shared_stack() {
    let program = program();
    assert_eq!(program.run(&format!("{OUTLIVED} --report report.json"), "rwlock").success(), "100\n");
    let report = std::fs::read(program.sandbox.path("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    // A round takes about 45. One that is watched takes thousands.
    let changes = report["counters"]["protection_changes"].as_u64().unwrap();
    assert!(changes < 100 * 200, "{changes}");
}

#[test]
fn a_frame_of_20_gb_fits_on_an_unlimited_stack_and_a_far_larger_one_is_named() {
    if installed(&["gfortran"]) {
        let flags = ["-Ofast", "-fno-stack-clash-protection", "-fopenmp"];
        let Program { sandbox, .. } = Program::with_flags("memory/vast_frame.f90", &flags);
        let run = |size| {
            sandbox.shell(&format!("ulimit -s unlimited; ./lockclock run -- ./vast_frame {size}")).finish()
        };
        assert_eq!(run(20).success(), "RIGHT sum\n");
        assert!(run(2000).failure().contains("stack overflow"));
    }
}

#[test]
fn a_stop_callback_may_lie_on_the_stack_of_its_thread() {
    if installed(&["c++"]) {
        Program::with_flags("stop_callbacks.cpp", &["-std=c++20"]).compare("", "").success();
        Program::plain("stop_callbacks.cpp", &["-std=c++20"]).compare("", "").success();
    }
}
