//! Threads that sleep or have ended cost `main` nothing, and find all that it has done when they wake.

use lockclock_tests::{Sandbox, installed, repository};
use serde_json::Value;

fn built() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/threads/sleepers.c", &["-fopenmp"]);
    sandbox
}

/// Runs a job that must lose nothing, and gives how many sections its nodes have seen.
#[track_caller]
fn run(sandbox: &Sandbox, options: &str, story: &str, by_threads: u32) -> u64 {
    let common = "--nodes 3 --failure-timeout 1h --report report";
    let output = sandbox.run(&format!("run {common} {options} -- ./sleepers {story}")).success();
    assert_eq!(output, format!("{by_threads} by threads, 0 lost, 0 atomics lost\n"), "{options}");
    sections(sandbox)
}

fn sections(sandbox: &Sandbox) -> u64 {
    let report: Value = serde_json::from_slice(&std::fs::read(sandbox.path("report")).unwrap()).unwrap();
    report["sections"].as_u64().unwrap()
}

/// `main` makes 300,000.
#[test]
fn main_takes_no_real_lock_beside_threads_that_sleep_or_have_ended() {
    let sandbox = built();
    for options in ["--on-failure stop", "--on-failure restart", "--strict"] {
        let sections = run(&sandbox, options, "idle", 9);
        assert!(sections < 30_000, "{options}: {sections} sections");
    }
}

#[test]
fn nor_beside_an_idle_thread_of_a_team_that_may_get_a_signal() {
    let sections = run(&built(), "", "alarm", 0);
    assert!(sections < 30_000, "{sections} sections");
}

#[test]
fn threads_that_wake_find_all_that_main_has_done() {
    let sandbox = built();
    for options in ["--on-failure stop", "--on-failure restart --checkpoint-every 500ms", "--strict"] {
        run(&sandbox, options, "waking", 60);
    }
}

/// They give the interpreter up 24,000 times, and each time would take three sections.
#[test]
fn each_of_pythons_threads_is_spared_while_the_others_sleep() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let sandbox = Sandbox::new();
    std::fs::copy(repository().join("tests/programs/python/turns.py"), sandbox.path("turns.py")).unwrap();
    for options in ["--on-failure restart --checkpoint-every 500ms", "--on-failure stop --strict"] {
        let job = format!(
            "run --nodes 3 --failure-timeout 1h --report report {options} -- /usr/bin/python3 turns.py"
        );
        assert_eq!(sandbox.run(&job).success(), "in order\n");
        assert!(sections(&sandbox) < 20_000, "{options}: {} sections", sections(&sandbox));
    }
}
