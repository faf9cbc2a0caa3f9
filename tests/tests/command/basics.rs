//! `lockclock run` on one machine: input, output, exit status, the report, and what is left afterwards.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, eventually, installed, signal};
use serde_json::Value;
use std::fs;

#[test]
fn the_exit_status_and_both_streams_are_the_programs() {
    let sandbox = Sandbox::new();
    let finished =
        sandbox.shell("./lockclock run --ranks 1 -- sh -c 'printf out; echo err >&2; exit 7'").finish();
    assert_eq!((finished.status.code(), &*finished.stdout), (Some(7), "out"));
    assert!(finished.stderr.starts_with("err\n"), "{}", finished.stderr);
    let finished = sandbox.shell("./lockclock run --ranks 2 -- sh -c 'kill -SEGV $$'").finish();
    assert_eq!(finished.status.code(), Some(139), "{finished:?}");
    let finished = sandbox.run("run --ranks 2 -- true");
    assert_eq!((finished.status.code(), finished.stdout + &finished.stderr), (Some(0), String::new()));
}

#[test]
fn only_the_first_worker_reads_the_input() {
    let counts =
        Sandbox::new().shell("seq 100000 | ./lockclock run --ranks 5 --tag-output -- wc -l | sort").finish();
    assert_eq!(counts.success(), "[0] 100000\n[1] 0\n[2] 0\n[3] 0\n[4] 0\n");
}

#[test]
fn lines_stay_whole() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/stammer.c");
    let mut lines: Vec<_> =
        sandbox.run("run --ranks 8 -- ./stammer").success().lines().map(String::from).collect();
    lines.sort();
    assert!(lines == (0..8).flat_map(|rank| vec![format!("{rank} ").repeat(50); 200]).collect::<Vec<_>>());
}

#[test]
fn output_survives_a_slow_reader_and_ends_with_a_gone_one() {
    let sandbox = Sandbox::new();
    let slow = sandbox.shell("./lockclock run --ranks 2 -- seq 20000 > >(sleep 1; wc -l)").finish();
    assert_eq!(slow.success(), "40000\n");
    let gone = sandbox.shell("./lockclock run --ranks 2 -- yes | head -1; echo ${PIPESTATUS[0]}").finish();
    assert_eq!(gone.success(), "y\n141\n");
    assert_nothing_left(&sandbox);
}

#[test]
fn the_report_has_sections_waits_and_bytes() {
    let sandbox = furnished();
    let finished =
        sandbox.run("run --nodes 2 --nodes-per-host 2 --ranks 8 --report r.json --summary -- ./counter 100");
    assert!(finished.stderr.contains("800 sections"), "{}", finished.stderr);
    assert_eq!(finished.success(), "total 800\n");
    let report: Value = serde_json::from_slice(&fs::read(sandbox.path("r.json")).unwrap()).unwrap();
    assert_eq!(
        [&report["exit_status"], &report["sections"], &report["waits"]["acquire"]["count"]],
        [0, 800, 800]
    );
    assert_eq!(report["failures"], Value::Array(Vec::new()));
    assert!(report["bytes_by_purpose"]["replication"].as_u64() > Some(0));
    assert!(report["busiest_locks"][0]["taken_at"].as_str().unwrap().starts_with("counter.c:"));
}

#[test]
fn at_an_mtu_of_1500_nothing_is_fragmented_and_the_bytes_are_the_kernels() {
    if !installed(&["ip"]) {
        return;
    }
    let sandbox = Sandbox::new();
    let script = "./lockclock bench stencil --workers 3 --size 4M --seconds 1 --report r.json >&2
        awk '/lo:/ { print $2 }' /proc/net/dev
        awk '/^Ip: [0-9]/ { print $20 }' /proc/net/snmp";
    let counts: Vec<f64> =
        isolated(&sandbox, script).success().lines().map(|line| line.parse().unwrap()).collect();
    let report: Value = serde_json::from_slice(&fs::read(sandbox.path("r.json")).unwrap()).unwrap();
    let ratio = report["wire_bytes"].as_f64().unwrap() / counts[0];
    assert!((0.95..1.05).contains(&ratio), "the report has {ratio} of the interface's bytes");
    assert_eq!(counts[1], 0.0, "fragments were made");
}

#[test]
fn however_the_launcher_ends_nothing_is_left() {
    for (end, status) in [(Signal::INT, Some(130)), (Signal::TERM, Some(143)), (Signal::KILL, None)] {
        let sandbox = Sandbox::new();
        let mut command = sandbox.lockclock(&format!("run --name {} --ranks 4 -- sh -c", sandbox.job_name()));
        let job = Running::start(
            command.arg("(trap '' INT TERM; sleep 1000) & wait").env("TMPDIR", sandbox.path("")),
        );
        signal(node_pid(&await_workers(&sandbox, 4), 1), Signal::STOP);
        signal(job.pid(), end);
        let finished = job.finish();
        assert_eq!((finished.status.code(), &*finished.stderr), (status, ""));
        assert_nothing_left(&sandbox);
        assert_eq!(fs::read_dir(sandbox.path("")).unwrap().count(), 2, "a file was left");
    }
}

#[test]
fn the_child_of_a_worker_that_has_exited_goes_with_a_killed_launcher() {
    let sandbox = Sandbox::new();
    let script = "if mkdir first; then sleep 1000 & else exec sleep 1000; fi 2>/dev/null";
    let mut command = sandbox.lockclock(&format!("run --name {} --ranks 2 -- sh -c", sandbox.job_name()));
    let job = Running::start(command.arg(script));
    await_workers(&sandbox, 1);
    signal(job.pid(), Signal::KILL);
    assert_nothing_left(&sandbox);
}

#[test]
fn the_first_nodes_death_is_only_its_machines() {
    let sandbox = furnished();
    let job = sandbox.start(&format!(
        "run --name {} --nodes 4 --ranks 8 --on-failure continue -- ./counter stop",
        sandbox.job_name()
    ));
    job.await_output("rank 7 is running");
    signal(node_pid(&await_workers(&sandbox, 8), 0), Signal::KILL);
    let status = eventually("repair", || sandbox.status().filter(|status| status["under_replicated"] == 0));
    assert_eq!([&status["nodes"][0]["state"], &status["nodes"][1]["state"]], ["down", "up"]);
    assert!(status["epoch"].as_u64() > Some(1), "the dead node's copies were counted: {status}");
    assert_eq!(status["failures"][0]["host"], "127.0.0.1");
    stop(&sandbox);
    assert!(job.finish().success().contains("total "));
}

#[test]
fn by_default_a_nodes_death_ends_the_job_without_waiting_for_the_timeout() {
    let sandbox = furnished();
    let job = sandbox
        .start(&format!("run --name {} --ranks 3 --failure-timeout 1h -- sleep 1000", sandbox.job_name()));
    signal(node_pid(&await_workers(&sandbox, 3), 2), Signal::KILL);
    assert_one_message(job.finish(), &["rank 2", "127.0.0.3", "SIGKILL"]);
    assert_nothing_left(&sandbox);
}

#[test]
fn a_job_that_has_lost_its_majority_stops_and_says_so() {
    let sandbox = Sandbox::new();
    let job = sandbox
        .start(&format!("run --name {} --ranks 1 --on-failure continue -- sleep 1000", sandbox.job_name()));
    let status = await_workers(&sandbox, 1);
    [1, 2].into_iter().for_each(|slot| signal(node_pid(&status, slot), Signal::KILL));
    assert!(job.finish().failure().contains("(127.0.0.2, 127.0.0.3): those left are no majority"));
}

#[test]
fn a_hundred_nodes_form_a_job() {
    assert_eq!(furnished().run("run --nodes 100 --ranks 100 -- ./counter 3").success(), "total 300\n");
}

#[test]
fn a_job_that_restarts_ends_at_ctrl_c_though_its_output_is_not_read() {
    let sandbox = Sandbox::new();
    sandbox.shell("mkfifo pipe").finish().success();
    let job = sandbox.shell("exec ./lockclock run --on-failure restart -- seq 100000 1<> pipe");
    // All the output comes at once, and is far more than a pipe holds.
    sandbox.shell("head -c 1 pipe").finish().success();
    signal(job.pid(), Signal::INT);
    assert!(!job.finish().status.success());
    assert_nothing_left(&sandbox);
}

#[test]
fn a_job_that_restarts_raises_its_limit_on_open_files_before_its_machines_meet() {
    let script = "ulimit -Sn 16; exec ./lockclock run --on-failure restart --failure-timeout 30s --nodes 8 -- echo done";
    assert_eq!(Sandbox::new().shell(script).finish().success(), "done\n");
}
