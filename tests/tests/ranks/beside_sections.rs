//! A file's lock guards a region whatever the rank's other threads do, and whoever takes it.

use super::{MECHANISMS, run};
use lockclock_tests::{Sandbox, Signal, eventually, signal};

fn passes_under(modes: &[&str], case: &str, ranks: usize) {
    for (mode, mechanism) in modes.iter().zip(MECHANISMS.iter().cycle()) {
        let options = format!("--nodes 3 --ranks {ranks} --on-failure {mode} --failure-timeout 1h");
        assert_eq!(
            run("beside_sections", case, &options, mechanism).success(),
            "ok\n".repeat(ranks),
            "{mode}"
        );
    }
}

#[test]
fn a_second_thread_a_handler_or_a_bare_system_call_may_take_it() {
    for case in ["taken_by_a_second_thread", "taken_by_a_handler", "taken_by_syscall"] {
        passes_under(&["restart", "stop"], case, 3);
    }
}

#[test]
fn it_passes_writes_on_while_another_thread_makes_atomics() {
    passes_under(&["stop", "continue"], "beside_atomics", 3);
}

#[test]
fn it_passes_writes_on_while_another_thread_is_in_a_section() {
    passes_under(&["stop", "stop"], "beside_one_long_section", 3);
    passes_under(&["stop", "continue"], "beside_short_sections", 3);
}

#[test]
fn it_passes_on_what_its_own_thread_writes_within_a_section() {
    passes_under(&["stop", "continue", "restart"], "within_a_section", 3);
}

#[test]
fn it_is_given_up_while_another_thread_waits_for_a_signal_a_mutex_or_held_back_bytes() {
    for wait in 0..3 {
        passes_under(&["continue", "stop"], &format!("beside_a_wait {wait}"), 2);
    }
}

#[test]
fn a_second_thread_that_does_little_else_stands_still_for_a_checkpoint_and_comes_back() {
    outlasts_a_restart("beside_sections", "beside_checkpoints");
}

/// Kills a node of two ranks that are ready and have been in a checkpoint, and then tells them to go on.
pub(super) fn outlasts_a_restart(program: &str, case: &str) {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks(&format!("tests/programs/ranks/{program}.c"));
    let options = "--ranks 2 --on-failure restart --failure-timeout 1h --checkpoint-every 100ms";
    let job = sandbox.start(&format!("run --name {} {options} -- ./{program} {case}", sandbox.job_name()));
    job.eventually("both threads", || (job.stderr().matches("ready").count() == 2).then_some(()));
    let checkpoints = || sandbox.status()?["restart"]["checkpoints"].as_u64();
    let before = eventually("the status", checkpoints);
    eventually("a new checkpoint", || checkpoints().filter(|&count| count >= before + 2));
    signal(eventually("a node", || sandbox.status()?["nodes"][1]["pid"].as_u64()) as u32, Signal::KILL);
    job.eventually("the restart", || job.stderr().contains("restart 1:").then_some(()));
    std::fs::write(sandbox.path("told"), "").unwrap();
    assert_eq!(job.finish().success(), "ok\nok\n");
}
