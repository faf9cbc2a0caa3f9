//! A threads program that names no mode restarts if it can, and otherwise runs on without checkpoints.

use super::{CHECKPOINTS, NO_CHECKPOINTS, await_status, kill_mains_machine};
use lockclock_tests::{Running, Sandbox, Signal, eventually, signal};
use std::fs;

/// A command that names no mode.
fn run(sandbox: &Sandbox, options: &str) -> String {
    let name = sandbox.job_name();
    format!("env -u LOCKCLOCK_ON_FAILURE ./lockclock run --name {name} {options}")
}

fn start_waiter(sandbox: &Sandbox, options: &str, arguments: &str) -> Running {
    sandbox.compile("tests/programs/waiter.c", &[]);
    sandbox.shell(&format!("exec {} -- ./waiter {arguments}", run(sandbox, options)))
}

/// Gives what the job has said.
fn let_end(sandbox: &Sandbox, job: Running, megabytes: usize) -> String {
    fs::write(sandbox.path("go"), "").unwrap();
    let finished = job.finish();
    let said = finished.stderr.clone();
    assert_eq!(finished.success(), format!("filled\n{megabytes}\n"));
    said
}

fn assert_said_once(said: &str, why: &str) {
    assert!(said.matches("checkpoint").count() == 1 && said.contains(why), "{said}");
}

#[test]
fn a_job_that_names_no_mode_outlives_mains_machine() {
    let sandbox = Sandbox::new();
    let job = start_waiter(&sandbox, "", "1");
    job.await_output("filled");
    kill_mains_machine(&await_status(&sandbox, "a checkpoint", |it| it["checkpoints"].as_u64() >= Some(1)));
    eventually("a restart", || job.stderr().contains("going back to checkpoint").then_some(()));
    let_end(&sandbox, job, 1);
}

#[test]
fn a_job_with_too_few_machines_or_copies_says_so_and_holds_no_output() {
    for (options, why) in [("--nodes 2", "fewer than 3 machines"), ("--copies 1", "--copies 1")] {
        let sandbox = Sandbox::new();
        let job = start_waiter(&sandbox, &format!("{options} {NO_CHECKPOINTS}"), "1");
        job.await_output("filled");
        assert_said_once(&let_end(&sandbox, job, 1), why);
    }
}

#[test]
fn output_flows_past_an_obstacle_to_checkpoints() {
    let sandbox = Sandbox::new();
    let job = start_waiter(&sandbox, CHECKPOINTS, "1 pipe");
    job.await_output("filled");
    eventually("its word", || job.stderr().contains("checkpoint").then_some(()));
    assert_said_once(&let_end(&sandbox, job, 1), "takes no checkpoints for now");
}

#[test]
fn a_job_whose_checkpoint_would_not_fit_gives_them_up() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/waiter.c", &[]);
    fs::write(sandbox.path("meminfo"), "MemTotal: 262144 kB\nMemAvailable: 52000 kB\n").unwrap();
    let script =
        format!("mount --bind meminfo /proc/meminfo; exec {} -- ./waiter 40", run(&sandbox, NO_CHECKPOINTS));
    let job = sandbox.shell(&format!("exec unshare -rm sh -ec '{script}'"));
    job.await_output("filled");
    assert_said_once(&let_end(&sandbox, job, 40), "too little memory");
}

#[test]
fn an_interrupted_job_shows_the_output_that_it_held() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/waiter.c", &[]);
    let job =
        sandbox.shell(&format!("LOCKCLOCK_LOG=debug exec {} -- ./waiter 1", run(&sandbox, NO_CHECKPOINTS)));
    eventually("the output", || job.stderr().contains("output is held end=7").then_some(()));
    assert_eq!(job.stdout(), "");
    signal(job.pid(), Signal::INT);
    let finished = job.finish();
    assert_eq!((finished.status.code(), &*finished.stdout), (Some(130), "filled\n"));
}

#[test]
fn input_and_output_that_are_too_long_to_keep_pass_through() {
    const SOURCE: &str = "yes abcdefghijklmnopqrstuvwxyz | head -c 270M";
    let sandbox = Sandbox::new();
    let run = run(&sandbox, "--failure-timeout 60s");
    sandbox.shell(&format!("{SOURCE} | {run} -- cat | cmp - <({SOURCE})")).finish().success();
}

#[test]
fn a_log_of_both_streams_has_each_line_once_and_in_order_after_going_back() {
    goes_back_with_a_log(">log 2>&1");
}

#[test]
fn so_has_one_behind_a_pipe() {
    goes_back_with_a_log("2>&1 | cat >log");
}

fn goes_back_with_a_log(redirection: &str) {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/waiter.c", &["-DIS_CHATTY"]);
    let job = sandbox
        .shell(&format!("set -o pipefail; {} -- ./waiter 1 {redirection}", run(&sandbox, CHECKPOINTS)));
    let log = || fs::read_to_string(sandbox.path("log")).unwrap_or_default();
    eventually("a checkpoint", || log().contains("waiting").then_some(()));
    kill_mains_machine(&await_status(&sandbox, "main", |_| true));
    eventually("a restart", || log().contains("going back to checkpoint").then_some(()));
    fs::write(sandbox.path("go"), "").unwrap();
    job.finish().success();
    assert!(
        log().lines().filter(|it| !it.starts_with("lockclock: ")).eq(["filled", "waiting", "adding", "1"]),
        "{}",
        log()
    );
}

#[test]
fn a_library_that_cannot_be_loaded_is_named_and_not_tried_again() {
    let sandbox = Sandbox::new();
    let script =
        "mkdir a:b; cp -L lockclock liblockclock.so a:b; a:b/lockclock run --on-failure restart -- true";
    let job = sandbox.shell(script).finish();
    assert!(!job.status.success() && job.stderr.contains("a:b/liblockclock.so"), "{}", job.stderr);
    assert!(!job.stderr.contains("restart 1"), "{}", job.stderr);
}

#[test]
fn a_program_that_kills_itself_is_run_again_only_once_and_only_if_restart_is_named() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/kills_itself.c", &[]);
    for (options, how, restarts) in [("", "", 0), ("", "kill", 0), ("--on-failure restart", "", 1)] {
        let run =
            format!("./lockclock run --count-main --failure-timeout 1h {options} -- ./kills_itself {how}");
        let job = sandbox.shell(&format!("unset LOCKCLOCK_ON_FAILURE; {run}")).finish();
        let found = (job.status.code(), &*job.stdout, job.stderr.matches("going back").count());
        assert_eq!(found, (Some(137), "last words\n", restarts), "{}", job.stderr);
    }
}
