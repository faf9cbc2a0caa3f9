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

const OWN_DISK: &str = "mkdir -p disk$$; cd disk$$";

#[test]
fn so_does_one_whose_program_names_a_file_that_the_loop_has_rewritten() {
    jobs_stay_apart("--on-failure continue", &format!("{OWN_DISK}; echo $shot > shot"));
}

#[test]
fn so_does_one_whose_variable_names_such_a_file_elsewhere() {
    jobs_stay_apart("--on-failure continue", &format!("{OWN_DISK}; export SHOT=~/far$$; echo $shot > $SHOT"));
}

#[test]
fn so_does_one_with_something_else_in_a_pipe() {
    jobs_stay_apart("--on-failure continue", "exec 7< <(echo $shot); wait $!; export SHOT=/dev/fd/7");
}

#[test]
fn a_command_rejoins_though_its_script_has_written_other_files_and_the_same_input_again() {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
    sandbox.compile_ranks("tests/programs/shot.c");
    fs::write(sandbox.path("hold"), "").unwrap();
    let options = format!("--name {} --hosts {hosts} --key-file ~/key --ranks 3", sandbox.job_name());
    let start = |index| {
        sandbox.shell(&format!(
            "mkdir -p {index}; cd {index}; echo 1 > shot; echo $$ | tee pid > total.log
            exec ~/lockclock run {options} --on-failure continue --failure-timeout 10s --host-index {index} -- ~/shot ~/hold"
        ))
    };
    let [first, second, third] = [0, 1, 2].map(start);
    third.eventually("the ranks", || third.stderr().contains("ready under").then_some(()));
    signal(third.pid(), Signal::KILL);
    third.finish();
    let third = start(2);
    first.eventually("its return", || first.stderr().contains("has rejoined").then_some(()));
    fs::remove_file(sandbox.path("hold")).unwrap();
    assert_eq!([first, second, third].map(|machine| machine.finish().success()).concat(), "total 3\n");
}

#[test]
fn and_though_a_file_that_all_share_has_changed_meanwhile() {
    for (mode, words) in [("continue", "has rejoined"), ("restart", "will take it in")] {
        let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
        sandbox.compile_ranks("tests/programs/shot.c");
        sandbox.shell("echo 1 | tee one > model; touch hold").finish().success();
        let options =
            format!("--hosts {hosts} --key-file key --ranks 3 --on-failure {mode} --failure-timeout 5s");
        let start = |index| {
            sandbox.shell(&format!(
                "SHOT=one exec ./lockclock run --name {} {options} --host-index {index} -- ./shot hold model",
                sandbox.job_name()
            ))
        };
        let [first, _second, third] = [0, 1, 2].map(start);
        third.eventually("the ranks", || third.stderr().contains("ready under").then_some(()));
        signal(third.pid(), Signal::KILL);
        third.finish();
        sandbox.shell("echo 2 > model").finish().success();
        let third = start(2);
        third.eventually("its return", || (first.stderr() + &third.stderr()).contains(words).then_some(()));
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
        assert!(finished.stderr.contains("the variable SHOT is different"), "{finished:?}");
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
