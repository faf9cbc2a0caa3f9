//! Sections whose locks stay at one node, where unlocks run ahead.

use lockclock_tests::Sandbox;
use serde_json::Value;

#[test]
fn locks_that_stay_for_a_while_hand_on_all_that_they_guard() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/lazy_sections.c", &[]);
    for mode in ["stop --run-ahead", "restart --checkpoint-every 100ms"] {
        let options =
            format!("--workers-per-node 2 --consistency release --failure-timeout 1h --on-failure {mode}");
        let output = sandbox.run(&format!("run {options} --report report.json -- ./lazy_sections")).success();
        assert_eq!(output, "net 0, count 5760, weighted 360\n");
        let report: Value =
            serde_json::from_slice(&std::fs::read(sandbox.path("report.json")).unwrap()).unwrap();
        assert!(report["counters"]["lazy_sections"].as_u64().unwrap() > 1000, "{}", report["counters"]);
    }
}
