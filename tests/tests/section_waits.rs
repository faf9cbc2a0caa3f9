//! How often the sections of `benchmarks/habits.c` wait for a page, with their locks held.

use lockclock_tests::Sandbox;
use serde_json::Value;

/// Checkpoints follow each other closely, and each writes every lock back.
const CHECKPOINTS: &str = "--on-failure restart --checkpoint-every 100ms";
const RAIN: &str = "--work 1 --basins 1 --threads 16 --steps 150";
const TAPE: &str = "--work 2 --threads 16 --steps 150";

/// The waits for pages in one section, over the whole job.
fn waits(options: &str, arguments: &str) -> f64 {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("benchmarks/habits.c", &["-lm"]);
    let job = format!("run --nodes 4 --link 2ms --report report {options} -- ./habits {arguments}");
    assert!(sandbox.run(&job).success().contains(r#""ok":true"#));
    let report: Value = serde_json::from_slice(&std::fs::read(sandbox.path("report")).unwrap()).unwrap();
    let count = |name: String| report["counters"][name].as_f64().unwrap();
    let by_cause = |cause| count(format!("awaited_waits_{cause}")) + count(format!("quiet_waits_{cause}"));
    ["gap", "first_use", "stale", "other"].map(by_cause).iter().sum::<f64>() / count("sections".into())
}

#[track_caller]
fn seldom_waits(options: &str, arguments: &str) {
    let waits = waits(options, arguments);
    assert!(waits < 0.1, "{waits:.3} waits in a section");
}

#[test]
fn the_holder_of_a_busy_ring_seldom_waits_across_checkpoints() {
    seldom_waits(CHECKPOINTS, TAPE);
}

#[test]
fn nor_does_that_of_a_busy_map() {
    seldom_waits(CHECKPOINTS, RAIN);
}

#[test]
fn nor_either_in_a_job_that_outlives_its_workers() {
    [TAPE, RAIN].into_iter().for_each(|arguments| seldom_waits("--on-failure continue", arguments));
}

#[test]
fn a_quiet_section_waits_once_at_most() {
    let waits = waits("--run-ahead", "--work 1 --basins 60 --threads 4 --steps 500");
    assert!(waits <= 1.0, "{waits:.3} waits in a section");
}
