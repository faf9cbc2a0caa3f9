//! `--report` tells of this job, however it ends.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, eventually, signal};
use serde_json::Value;
use std::fs;

fn reported_status(sandbox: &Sandbox) -> Value {
    serde_json::from_slice::<Value>(&fs::read(sandbox.path("report")).unwrap()).unwrap()["exit_status"].take()
}

#[test]
fn a_job_that_is_refused_replaces_an_earlier_report() {
    let sandbox = Sandbox::new();
    let run = |rest| sandbox.run(&format!("run --report report {rest}")).status.code();
    assert_eq!(run("--on-failure restart --data kept -- true"), Some(0));
    assert_eq!(reported_status(&sandbox), 0);
    for refused in ["--on-failure restart --data kept -- true", "-- ./absent"] {
        let status = run(refused).unwrap();
        assert!(status != 0 && reported_status(&sandbox) == status);
    }
}

#[test]
fn a_job_that_restarts_reports_the_signal_that_ended_it() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/hesitant.c", &[]);
    let job = sandbox.start("run --on-failure restart --report report -- ./hesitant");
    eventually("the program", || sandbox.path("ready").exists().then_some(()));
    signal(job.pid(), Signal::TERM);
    assert_eq!(job.finish().status.code(), Some(143));
    assert_eq!(reported_status(&sandbox), 143);
}

#[test]
fn commands_that_share_a_report_leave_the_one_that_covers_the_job() {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
    for _ in 0..10 {
        let options =
            format!("--name {} --hosts {hosts} --key-file key --report report --ranks 3", sandbox.job_name());
        let jobs = [0, 1, 2]
            .map(|index| sandbox.start(&format!("run {options} --host-index {index} -- ./counter 5")));
        jobs.into_iter().for_each(|job| drop(job.finish().success()));
        let report: Value = serde_json::from_slice(&fs::read(sandbox.path("report")).unwrap()).unwrap();
        assert_eq!(report["nodes_reporting"], 3);
    }
}

/// Slurm's part is played by its variables, and an `scontrol` that knows the machines.
#[test]
fn a_step_that_has_lost_its_first_machine_reports_the_programs_status() {
    let (sandbox, (_network, hosts)) = (Sandbox::new(), own_addresses(3));
    sandbox.compile_ranks("tests/programs/late.c");
    fs::write(sandbox.path("scontrol.sh"), "#!/bin/sh\n").unwrap();
    sandbox.shell("install scontrol.sh scontrol").finish().success();
    let tasks = [0, 1, 2].map(|index| {
        sandbox.shell(&format!(
            "export PATH=$PWD:$PATH SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_STEP_NODELIST={hosts} SLURM_LOCALID=0
            SLURM_NODEID={index} exec ./lockclock run --name {} --ranks 3 --on-failure continue --failure-timeout 5s \
                --report report -- ./late 5",
            sandbox.job_name()
        ))
    });
    eventually("the ranks", || tasks.iter().all(|task| task.stderr().contains("is ready")).then_some(()));
    signal(node_pid(&await_workers(&sandbox, 3), 0), Signal::KILL);
    let [first, others @ ..] = tasks;
    first.finish();
    assert_ne!(reported_status(&sandbox), 0);
    fs::write(sandbox.path("go"), "").unwrap();
    assert_eq!(others.map(Running::finish).map(|task| task.status.code()), [Some(5); 2]);
    assert_eq!(reported_status(&sandbox), 5);
}

#[test]
fn a_report_to_the_commands_own_stream_follows_what_that_has() {
    let sandbox = Sandbox::new();
    let script = "echo before > log; ./lockclock run --report /dev/stderr --ranks 1 -- echo during >> log 2>&1; cat log";
    let log = sandbox.shell(script).finish().success();
    assert!(log.starts_with("before\nduring\n") && log.contains("{\"exit_status\":0"), "{log}");
}

#[test]
fn the_report_of_a_healthy_job_says_so() {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
    let apart = [0, 1, 2].map(|index| format!("--hosts {hosts} --key-file key --host-index {index}"));
    for commands in [&[String::new()][..], &["--on-failure restart".into()], &apart] {
        let name = sandbox.job_name();
        let start =
            |own| sandbox.start(&format!("run --name {name} --report report --ranks 3 {own} -- ./counter 5"));
        Vec::from_iter(commands.iter().map(start)).into_iter().for_each(|job| drop(job.finish().success()));
        let report: Value = serde_json::from_slice(&fs::read(sandbox.path("report")).unwrap()).unwrap();
        assert_eq!(report["under_replicated"], 0, "{commands:?}");
        assert!((0..3).all(|slot| report["nodes"][slot]["responding"] == true), "{report}");
    }
}
