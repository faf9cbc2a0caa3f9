//! Like commands that follow each other with `--host-index`, one of which is killed.

use crate::support::*;
use lockclock_tests::{Running, Signal, eventually, signal};
use std::fs;

/// Four machines run a job for shot 1. The third's command is killed, and its next has shot 10 and these `further` options.
/// Gives that job's output, after `then` has been given a way to start a machine's command for a shot.
fn kill_in_a_loop(job: &str, further: &str, then: impl FnOnce(&dyn Fn(u32, u32) -> Running)) -> String {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(4));
    sandbox.compile_ranks("tests/programs/shot.c");
    sandbox.compile("tests/programs/shot_threads.c", &[]);
    sandbox.shell("touch hold").finish().success();
    let options =
        format!("--name {} --hosts {hosts} --key-file ~/key --failure-timeout 10s", sandbox.job_name());
    let start = |index: u32, shot: u32, further: &str| {
        sandbox.shell(&format!(
            "mkdir -p disk{index}/work; cd disk{index}/work; echo {shot} >../shot
             exec ~/lockclock run {options} --host-index {index} {further} {job} ~/hold"
        ))
    };
    let [first, second, third, fourth] = [0, 1, 2, 3].map(|index| start(index, 1, ""));
    eventually("the program", || first.stderr().contains("ready").then_some(()));
    signal(third.pid(), Signal::KILL);
    drop(third);
    let machines = [first, second, start(2, 10, further), fourth];
    eventually("the return", || {
        let said = machines.each_ref().map(Running::stderr).concat();
        (said.contains("on 4 machines") || said.contains("has rejoined")).then_some(())
    });
    fs::remove_file(sandbox.path("hold")).unwrap();
    let output = machines.map(|it| it.finish().success()).concat();
    then(&|index, shot| start(index, shot, ""));
    output
}

/// A rank that moved with a checkpoint would keep its directory, and here all machines see that.
const RANKS: &str = "--on-failure restart --checkpoint-every 1h --ranks 4 -- ~/shot";
const THREADS: &str = "--on-failure continue -- ~/shot_threads";

#[test]
fn a_command_that_may_be_a_loops_next_runs_no_rank_in_this_job_or_a_later_one() {
    let output = kill_in_a_loop(RANKS, "", |start| {
        let next = [start(0, 10), start(1, 10), start(2, 100), start(3, 10)].map(Running::finish);
        for it in &next {
            assert_eq!((it.status.code(), &*it.stdout), (Some(70), ""), "{}", it.stderr);
        }
        assert!(next[2].stderr.contains("give each job its own --name"), "{}", next[2].stderr);
    });
    assert_eq!(output, "total 4\n");
}

#[test]
fn nor_is_it_given_a_new_thread() {
    assert_eq!(kill_in_a_loop(THREADS, "", |_| {}), "total 4\n");
}

#[test]
fn nor_is_it_under_restart() {
    assert_eq!(kill_in_a_loop("--on-failure restart -- ~/shot_threads", "", |_| {}), "total 4\n");
}

#[test]
fn with_rejoin_its_machine_works_again_and_so_it_does_in_the_next_job() {
    let output = kill_in_a_loop(THREADS, "--rejoin", |start| {
        assert_eq!([0, 1, 2, 3].map(|it| start(it, 2)).map(|it| it.finish().success()).concat(), "total 8\n");
    });
    assert_eq!(output, "total 13\n");
}
