//! A section does not wait for `main`'s process, since everyone who wants its lock would wait too.

use super::Program;
use serde_json::Value;

const THREADS: u64 = 3;

/// The calls that the sections of a story have made to other processes.
fn calls(story: &str) -> u64 {
    let program = Program::new("section_calls.c");
    program.run("--report report", story).success();
    let report: Value =
        serde_json::from_slice(&std::fs::read(program.sandbox.path("report")).unwrap()).unwrap();
    ["awaited_waits_call", "quiet_waits_call"]
        .iter()
        .map(|name| report["counters"][name].as_u64().unwrap())
        .sum()
}

#[test]
fn a_section_puts_off_measuring_the_clock() {
    assert_eq!(calls("overdue"), 0);
}

#[test]
fn a_threads_very_first_reading_costs_its_section_one_call() {
    assert_eq!(calls("only_inside"), THREADS);
}

#[test]
fn only_a_threads_first_allocations_cost_its_sections_calls() {
    let calls = calls("others");
    assert!(calls <= 2 * THREADS, "{calls}");
}
