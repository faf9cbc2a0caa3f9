//! Loops of like commands with `--host-index`, one of which is killed.

use crate::support::*;
use lockclock_tests::{Running, Signal, eventually, signal};
use std::fs;

/// Each machine runs a job for the shots 1 and 10. Each command is started by `wrapper`.
fn jobs_stay_apart(mode: &str, wrapper: &str) {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(4));
    sandbox.compile_ranks("tests/programs/shot.c");
    sandbox.shell("echo 1 > 1; echo 10 > 10; touch hold").finish().success();
    let options = format!("--name {} --hosts {hosts} --key-file ~/key --ranks 4 {mode}", sandbox.job_name());
    let machines = [0, 1, 2, 3].map(|index| {
        let run =
            format!("~/lockclock run {options} --failure-timeout 10s --host-index {index} -- ~/shot ~/hold");
        sandbox.shell(&format!("for shot in 1 10; do export SHOT=$shot; {wrapper} {run} || :; done"))
    });
    let has_said = |machine: &Running, words: &str| machine.stderr().contains(words).then_some(());
    machines.iter().for_each(|machine| eventually("the ranks", || has_said(machine, "ready under")));
    let node =
        machines[2].stderr().split("ready under ").nth(1).unwrap().lines().next().unwrap().parse().unwrap();
    signal(parent(node), Signal::KILL);
    eventually("the next command to wait", || has_said(&machines[2], "with --rejoin it would join"));
    fs::remove_file(sandbox.path("hold")).unwrap();
    assert_eq!(machines.map(|machine| machine.finish().success()).concat(), "total 4\ntotal 40\n");
}

#[test]
fn the_next_command_waits_for_the_next_job() {
    for mode in ["restart", "continue"] {
        jobs_stay_apart(&format!("--on-failure {mode}"), "");
    }
}

/// It finds no record of the last, as in a new container, so the job itself must tell it.
#[test]
fn so_does_one_that_has_a_fresh_tmp() {
    let folder = "/tmp/lockclock-steps-$(id -u)";
    let wrapper = format!(
        "mkdir -p {folder}; unshare -cm --keep-caps sh -c 'mount -t tmpfs none {folder} && exec \"$@\"' sh"
    );
    for mode in ["restart", "continue"] {
        jobs_stay_apart(&format!("--on-failure {mode}"), &wrapper);
    }
}

#[test]
fn a_command_with_rejoin_joins_whatever_has_changed() {
    for (mode, words) in [("continue", "has rejoined"), ("restart", "will take it in")] {
        let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
        sandbox.compile_ranks("tests/programs/shot.c");
        sandbox.shell("echo 1 | tee one > model; touch hold").finish().success();
        let options =
            format!("--hosts {hosts} --key-file key --ranks 3 --on-failure {mode} --failure-timeout 5s");
        let start = |index, option| {
            sandbox.shell(&format!(
                "TRY=$$ SHOT=one exec ./lockclock run --name {} {options} {option} --host-index {index} -- ./shot hold model",
                sandbox.job_name()
            ))
        };
        let [first, second, third] = [(0, ""), (1, "--rejoin"), (2, "")].map(|it| start(it.0, it.1));
        third.eventually("the ranks", || third.stderr().contains("ready under").then_some(()));
        signal(third.pid(), Signal::KILL);
        third.finish();
        sandbox.shell("echo 2 > model").finish().success();
        let third = start(2, "--rejoin");
        third.eventually("its return", || (first.stderr() + &third.stderr()).contains(words).then_some(()));
        fs::remove_file(sandbox.path("hold")).unwrap();
        assert_eq!([first, second, third].map(|machine| machine.finish().success()).concat(), "total 3\n");
    }
}

/// One machine is `early`, and its first command is killed while it waits for the others.
fn the_first_job_fails_and_the_second_is_right(mode: &str, early: usize) {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
    sandbox.compile_ranks("tests/programs/shot.c");
    sandbox.shell("echo 1 > 1; echo 10 > 10").finish().success();
    let options = format!("--name {} --hosts {hosts} --key-file key --ranks 3 {mode}", sandbox.job_name());
    let start = |index: usize| {
        let run = format!("./lockclock run {options} --host-index {index} -- ./shot hold");
        sandbox.shell(&format!(
            "for shot in 1 10; do (echo $BASHPID > pid{index}; SHOT=$shot exec {run}) || echo $?; done"
        ))
    };
    let first = start(early);
    first.eventually("its wait", || first.stderr().contains("still waiting").then_some(()));
    sandbox.shell(&format!("kill -KILL $(cat pid{early})")).finish().success();
    first.await_output("137");
    let late = Vec::from_iter((0..3).filter(|&it| it != early).map(start));
    let mut output = first.finish().success().replace("137\n", "");
    for finished in late.into_iter().map(Running::finish) {
        assert!(finished.stderr.contains("ended before the job had formed"), "{finished:?}");
        output += finished.success().strip_prefix("70\n").unwrap();
    }
    assert_eq!(output, "total 30\n");
}

#[test]
fn a_command_that_is_killed_before_its_job_forms_is_not_replaced_by_the_next() {
    the_first_job_fails_and_the_second_is_right("--nodes-per-host 2", 2);
}

#[test]
fn nor_is_it_in_a_job_that_restarts() {
    the_first_job_fails_and_the_second_is_right("--on-failure restart", 0);
}
