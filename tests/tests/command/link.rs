//! `--link`. A busy machine only adds to a delay, so these tests check the least that something may take.

use crate::support::*;
use lockclock_tests::Sandbox;
use serde_json::Value;

#[test]
fn a_barrier_takes_at_least_one_hop_in_every_mode() {
    let sandbox = Sandbox::new();
    sandbox.compile("benchmarks/barriers.c", &["-lm"]);
    for mode in ["stop", "continue --failure-timeout 5s", "restart --checkpoint-every 100ms"] {
        let run = format!("run --link 20ms --on-failure {mode} -- ./barriers --threads 3 --barriers 20");
        let times: Value = serde_json::from_str(&sandbox.run(&run).success()).unwrap();
        // The thread that keeps the time may begin a hop after the others.
        assert!(times["barrier_us"].as_f64().unwrap() >= 9000.0, "{mode}: {times}");
    }
}

#[test]
fn pages_travel_no_faster_than_the_rate() {
    let sandbox = Sandbox::new();
    sandbox.compile("benchmarks/model.c", &["-lm"]);
    let output =
        sandbox.run("run --nodes 2 --link 1ms,8M -- ./model --threads 2 --megabytes 8 --hold-s 0").success();
    let seconds: f64 = output.split(' ').nth(2).unwrap().parse().unwrap();
    assert!(seconds >= 1.0, "{output}");
}

#[test]
fn the_nodes_of_one_machine_are_not_apart() {
    let run = "run --nodes 1 --nodes-per-host 3 --copies 1 --link 1h,1 --ranks 3 -- ./counter 10";
    assert_eq!(furnished().run(run).success(), "total 30\n");
}
