//! Loops of like commands with `--host-index`, one of which is killed.

use crate::support::*;
use lockclock_tests::{Running, Signal, eventually, signal};
use std::fs;

/// Each machine runs a job for the shots 1 and 10, which `choose` tells it by setting `SHOT` or by changing directory.
fn jobs_stay_apart(mode: &str, choose: &str) {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(4));
    sandbox.compile_ranks("tests/programs/shot.c");
    sandbox.shell("mkdir 1 10; echo 1 > 1/shot; echo 10 > 10/shot; touch hold").finish().success();
    let options = format!("--name {} --hosts {hosts} --key-file ~/key --ranks 4 {mode}", sandbox.job_name());
    let machines = [0, 1, 2, 3].map(|index| {
        let run =
            format!("~/lockclock run {options} --failure-timeout 10s --host-index {index} -- ~/shot ~/hold");
        sandbox.shell(&format!("for shot in 1 10; do ({choose}; {run}) || :; done"))
    });
    let has_said = |machine: &Running, words: &str| machine.stderr().contains(words).then_some(());
    machines.iter().for_each(|machine| eventually("the ranks", || has_said(machine, "ready under")));
    let node =
        machines[2].stderr().split("ready under ").nth(1).unwrap().lines().next().unwrap().parse().unwrap();
    signal(parent(node), Signal::KILL);
    eventually("the next command to wait", || has_said(&machines[2], "to begin the next"));
    fs::remove_file(sandbox.path("hold")).unwrap();
    assert_eq!(machines.map(|machine| machine.finish().success()).concat(), "total 4\ntotal 40\n");
}

#[test]
fn the_next_command_in_another_directory_waits_for_the_next_job() {
    jobs_stay_apart("--on-failure restart", "cd $shot");
}

#[test]
fn so_does_one_with_another_variable() {
    jobs_stay_apart("--on-failure continue", "export SHOT=$shot/shot");
}
