//! Records that share their pages move with their own locks alone, whatever code uses them.

use lockclock_tests::{Running, Sandbox, installed, repository};
use serde_json::Value;
use std::fs;

const SOURCE: &str = "tests/programs/packed_records.c";
const WORKERS: u32 = 4;
/// For each worker. So each record has about 27, of which the first one or two are loose.
const SECTIONS: u32 = 1000;

fn built(flags: &[&str]) -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(SOURCE, flags);
    sandbox
}

/// Runs a job that must be right, and gives the share of its sections that were loose.
#[track_caller]
fn run(sandbox: &Sandbox, options: &str, habit: &str, sections: u32, mechanism: &str) -> f64 {
    let common = format!("--nodes {WORKERS} --failure-timeout 1h --report report");
    let mut command = sandbox
        .lockclock(&format!("run {common} {options} -- ./packed_records {habit} {WORKERS} {sections}"));
    let job = Running::start(command.env("LOCKCLOCK_DETECTION", mechanism)).finish();
    assert!(
        job.status.success() && job.stdout == "RIGHT\n" && !job.stderr.contains("data race"),
        "{habit}: {job:?}"
    );
    let report: Value = serde_json::from_slice(&fs::read(sandbox.path("report")).unwrap()).unwrap();
    report["counters"]["loose_releases"].as_f64().unwrap() / f64::from(WORKERS * sections)
}

/// Without windows, every section would be loose.
#[track_caller]
fn stays_bound(sandbox: &Sandbox, options: &str, habit: &str) {
    let loose = run(sandbox, options, habit, SECTIONS, "");
    assert!(loose < 0.4, "{options} {habit}: {loose} of the sections were loose");
}

#[test]
fn gccs_code_runs_on_windows() {
    stays_bound(&built(&["-O0"]), "--on-failure stop", "copy");
    stays_bound(&built(&["-O2"]), "--on-failure restart --checkpoint-every 300ms", "copy");
    stays_bound(&built(&["-O3", "-march=native", "-no-pie"]), "--run-ahead", "loop");
}

#[test]
fn so_does_clangs() {
    if installed(&["clang"]) {
        let sandbox = Sandbox::new();
        fs::copy(repository().join(SOURCE), sandbox.path("packed_records.c")).unwrap();
        let build =
            "LOCKCLOCK_CC=clang ./lockclock cc -w -O3 -march=native packed_records.c -o packed_records";
        sandbox.shell(build).finish().success();
        ["copy", "loop"].into_iter().for_each(|habit| stays_bound(&sandbox, "--run-ahead", habit));
    }
}

#[test]
fn ranks_use_windows_under_both_mechanisms() {
    let sandbox = built(&["-DRANKS", "-llockclock"]);
    stays_bound(&sandbox, "--ranks 4 --on-failure continue", "copy");
    assert!(run(&sandbox, "--ranks 4", "copy", SECTIONS, "mprotect") < 0.4);
}

#[test]
fn an_atomics_interrupt_may_close_a_window_at_any_moment() {
    stays_bound(&built(&[]), "--run-ahead", "atomics");
}

#[test]
fn a_loop_with_a_call_in_it_breaches_nothing_if_it_is_rare() {
    stays_bound(&built(&[]), "--run-ahead", "calls");
}

#[test]
fn a_timers_handler_stores_to_the_record_that_its_thread_is_changing() {
    run(&built(&[]), "--run-ahead", "handler", SECTIONS, "");
    run(&built(&["-DRANKS", "-llockclock"]), "--ranks 4 --on-failure continue", "handler", SECTIONS, "");
}

#[test]
fn what_does_not_suit_a_window_gets_the_whole_page() {
    let sandbox = built(&["-DRANKS", "-llockclock"]);
    for habit in ["many_calls", "pipe", "crew"] {
        run(&sandbox, "--ranks 4", habit, SECTIONS / 2, "");
    }
}
