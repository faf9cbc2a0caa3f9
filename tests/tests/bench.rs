//! Every benchmark runs, finds its answers right, and reports what scripts rely on.

use lockclock_tests::{Sandbox, Signal, eventually, signal};
use serde_json::Value;

#[track_caller]
fn parse_right(stdout: &str) -> Value {
    let report: Value = serde_json::from_str(stdout).unwrap();
    assert_eq!(report["ok"], true, "{report}");
    report
}

#[track_caller]
fn bench(arguments: &str) -> Value {
    let report = parse_right(&Sandbox::new().run(&format!("bench {arguments} --seconds 1 --json")).success());
    for key in
        ["sections_per_s", "acquire_p50_us", "acquire_p99_us", "unlock_p99_us", "changed_bytes", "wire_bytes"]
    {
        assert!(report[key].is_u64(), "no {key} in {report}");
    }
    report
}

/// A node's process, once its two workers have started.
fn busy_node(sandbox: &Sandbox, slot: usize) -> u32 {
    eventually("the workers to start", || {
        let node = &sandbox.status()?["nodes"][slot];
        (node["workers"].as_array()?.len() == 2).then_some(node["pid"].as_u64()? as u32)
    })
}

#[test]
fn records_packed_and_spread() {
    bench("records --workers 8 --skew 0.99");
    bench("records --workers 8 --layout spread --affinity 0.5 --warmup 0.2");
}

#[test]
fn records_paced_between_barriers() {
    bench("records --workers 8 --rate 2000 --barrier-ms 50");
}

#[test]
fn shares_divide_the_arrivals_and_an_unpaced_warmup_uses_none_up() {
    let report = bench("records --workers 2 --rate 100 --shares 1,9 --warmup 0.5 --unpaced-warmup");
    let [few, many] = [0, 1].map(|rank| report["by_worker"][rank]["sections"].as_u64().unwrap());
    assert!(few < many && few + many < 200, "{report}");
}

#[test]
fn scatter_with_places_written_more_than_once() {
    bench("scatter --workers 6 --locks 2");
    bench("scatter --workers 6");
}

#[test]
fn hot_with_and_without_a_ring() {
    bench("hot --workers 40");
    bench("hot --workers 40 --ring 64K");
}

#[test]
fn stencil_with_and_without_sections() {
    bench("stencil --workers 4 --size 4M");
    bench("stencil --workers 3 --size 4M --rate 1000");
}

#[test]
fn the_survivors_report_when_the_first_machine_dies() {
    let sandbox = Sandbox::new();
    let name = sandbox.job_name();
    let job = sandbox.start(&format!(
        "bench records --nodes 4 --workers 8 --seconds 6 --on-failure continue --name {name} --json"
    ));
    signal(busy_node(&sandbox, 0), Signal::KILL);
    assert_eq!(parse_right(&job.finish().success())["dead_workers"], 2);
}

#[test]
fn the_survivors_finish_the_filling_of_the_dead() {
    let sandbox = Sandbox::new();
    let name = sandbox.job_name();
    let job = sandbox.start(&format!(
        "bench records --layout spread --fill --locks 128 --nodes 4 --workers 8 --seconds 6 \
         --on-failure continue --name {name} --json"
    ));
    signal(busy_node(&sandbox, 1), Signal::KILL);
    assert_eq!(parse_right(&job.finish().success())["dead_workers"], 2);
}

#[test]
fn options_that_cannot_work_are_refused() {
    let sandbox = Sandbox::new();
    assert!(sandbox.run("bench records --ring 1M").failure().contains("--ring is for the hot workload"));
    assert!(sandbox.run("bench scatter --memory 1G").failure().contains("needs --memory 61G"));
}
