//! A thread may use the stack of one that is not its ancestor.

use super::Program;

/// What the owner is doing when its stack is first used.
const OWNERS: &[&str] = &[
    "semaphore",
    "barrier",
    "mutex",
    "section",
    "computing",
    "polling",
    "reading",
    "handler",
    "forking",
    "creating",
];

fn program() -> Program {
    Program::new("others_stacks.c")
}

#[test]
fn a_stack_is_reached_whatever_its_owner_is_doing() {
    let program = program();
    ["", "--strict"].iter().for_each(|options| program.agrees(options, OWNERS));
}

#[test]
fn all_threads_may_reach_each_others_stacks_at_once() {
    let program = program();
    let restart = "--on-failure restart --checkpoint-every 50ms --failure-timeout 1h";
    for options in ["", "--strict", "--consistency entry", "--workers-per-node 3", restart] {
        program.agrees(options, &["exchange"]);
    }
}

#[test]
fn locks_semaphores_and_atomics_may_lie_on_any_stack() {
    program().agrees("", &["objects"]);
    Program::plain("others_stacks.c", &[]).agrees("", &["objects"]);
}

#[test]
fn a_flag_that_was_raised_on_a_private_stack_is_never_seen_before_its_data() {
    Program::plain("others_stacks.c", &[]).agrees("", &["flag"]);
    if !lockclock_tests::builds_are_plain() {
        let complaint = program().run("", "flag").failure();
        assert!(complaint.contains("used another thread's stack"), "{complaint}");
    }
}

#[test]
fn a_stack_is_reached_at_the_addresses_of_an_earlier_one_and_outside_the_arenas() {
    program().agrees("--shrunk-limits", &["generations", "large"]);
}
