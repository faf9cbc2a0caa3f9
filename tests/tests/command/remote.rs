//! `--hosts` over connections that stall and break, with a script in place of ssh.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, eventually, installed, signal};
use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::thread::sleep;
use std::time::Duration;

/// Longer than a launcher once waited for anything after the job's end.
const LONG_STALL: Duration = Duration::from_secs(16);

/// Starts three ranks of `./late`, and waits until they are ready.
fn late(sandbox: &Sandbox, rest: &str) -> Running {
    sandbox.compile_ranks("tests/programs/late.c");
    let job = remote_shell(sandbox, &format!("exec ./lockclock run {REMOTE} --ranks 3 {rest}"));
    job.eventually("the ranks", || (job.stderr().matches("ready").count() == 3).then_some(()));
    job
}

/// Lets the program end while nothing comes from the last machine, and waits until its nodes are gone.
fn end_in_a_stall(sandbox: &Sandbox) -> u32 {
    let wire = wire(sandbox, "up", 2);
    signal(wire, Signal::STOP);
    fs::write(sandbox.path("go"), "").unwrap();
    let is_node = |pid: &u32| {
        fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains("\0node\0"))
    };
    eventually("the nodes to end", || (!sandbox.processes().iter().any(is_node)).then_some(()));
    wire
}

#[test]
fn output_that_is_stalled_at_the_end_is_waited_for() {
    let sandbox = Sandbox::new();
    let job = late(&sandbox, "-- ./late");
    let wire = end_in_a_stall(&sandbox);
    sleep(LONG_STALL);
    signal(wire, Signal::CONT);
    assert_eq!(job.finish().success(), "the result\n");
}

#[test]
fn output_that_is_lost_at_the_end_fails_the_job() {
    let sandbox = Sandbox::new();
    let job = late(&sandbox, "--on-failure continue --failure-timeout 1m -- ./late");
    let wire = end_in_a_stall(&sandbox);
    sleep(Duration::from_secs(1));
    signal(wire, Signal::KILL);
    let finished = job.finish();
    assert!(finished.status.code() == Some(70) && finished.stderr.contains("127.0.0.3"), "{finished:?}");
}

#[test]
fn last_output_that_cannot_be_written_fails_the_job() {
    let sandbox = Sandbox::new();
    let job = late(&sandbox, "-- ./late > /dev/full");
    signal(end_in_a_stall(&sandbox), Signal::CONT);
    assert!(job.finish().failure().contains("cannot write the program's output"));
}

#[test]
fn a_slow_reader_gets_everything_and_the_programs_status() {
    let sandboxes = [Sandbox::new(), Sandbox::new()];
    let commands = ["--failure-timeout 2s -- ./chatter", "--on-failure restart -- ./chatter errors 2>&1"];
    let reader = format!("until [ -e printed ]; do sleep 0.1; done; sleep {}; wc -l", LONG_STALL.as_secs());
    let start = |(sandbox, command): (&Sandbox, _)| {
        sandbox.compile("tests/programs/chatter.c", &[]);
        remote_shell(sandbox, &format!("./lockclock run {REMOTE} {command} | ({reader})"))
    };
    for job in Vec::from_iter(sandboxes.iter().zip(commands).map(start)) {
        assert_eq!(job.finish().success(), "2000\n");
    }
}

/// Starts `./adder` with a socket for its input, and gives the other end once a first number has been read.
fn adder(sandbox: &Sandbox, unread: &[u8]) -> (Running, UnixStream) {
    let (mut ours, mut theirs) = UnixStream::pair().unwrap();
    theirs.write_all(unread).unwrap();
    remote_shell(sandbox, "rm -f down-*").finish().success();
    let mut command = sandbox.lockclock(&format!("run {REMOTE} --ranks 1 -- ./adder"));
    let job =
        Running::start(command.env("LOCKCLOCK_SSH", "bash remote_shell.sh").stdin(OwnedFd::from(theirs)));
    ours.write_all(b"7\n").unwrap();
    job.eventually("the program to read", || job.stderr().contains("7 so far").then_some(()));
    (job, ours)
}

#[test]
fn an_error_in_the_input_is_no_end_of_it() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/adder.c", &[]);
    // Closing a socket that has unread bytes resets it.
    let (job, input) = adder(&sandbox, b"unread");
    drop(input);
    assert!(job.finish().failure().contains("cannot read standard input"));
    let unreadable = remote_shell(&sandbox, &format!("./lockclock run {REMOTE} -- ./adder 0> /dev/null"));
    assert_eq!(unreadable.finish().status.code(), Some(3));
    let restarting = sandbox.shell("./lockclock run --on-failure restart -- ./adder 0> /dev/null");
    assert_eq!(restarting.finish().status.code(), Some(3));
    assert!(!sandbox.path("complete").exists());
}

#[test]
fn a_lost_connection_is_no_end_of_the_input() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/adder.c", &[]);
    for _ in 0..20 {
        let (job, _input) = adder(&sandbox, b"");
        signal(wire(&sandbox, "down", 0), Signal::KILL);
        job.finish().failure();
        assert!(!sandbox.path("complete").exists());
    }
}

#[test]
fn arguments_pass_any_login_shell_unchanged() {
    if !installed(&["fish"]) {
        return;
    }
    let sandbox = Sandbox::new();
    let words = r"'\\d+' 'shot!1' 'dir\' ' (touch was-run) #'";
    let script = format!(r"LOGIN_SHELL=fish ./lockclock run {REMOTE} --ranks 1 -- printf '%s|' {words}");
    assert_eq!(remote_shell(&sandbox, &script).finish().success(), r"\\d+|shot!1|dir\| (touch was-run) #|");
    assert!(!sandbox.path("was-run").exists());
}

#[test]
fn workers_have_the_users_mask_and_stack_limit() {
    let sandbox = Sandbox::new();
    for mode in ["stop", "restart"] {
        let job =
            format!("./lockclock run {REMOTE} --on-failure {mode} --ranks 1 -- sh -c 'umask; ulimit -s'");
        let script = format!("umask 077; ulimit -S -s 4000; {job}");
        assert_eq!(remote_shell(&sandbox, &script).finish().success(), "0077\n4000\n");
    }
}

#[test]
fn a_login_that_hangs_is_named_under_restart() {
    let sandbox = Sandbox::new();
    // The job starts without a minority of its machines.
    for (hosts, starts) in [("--hosts 127.0.0.1,127.0.0.3", false), (REMOTE, true)] {
        let script = format!("STUCK_HOST=127.0.0.3 ./lockclock run {hosts} --on-failure restart -- true");
        let finished = remote_shell(&sandbox, &script).finish();
        assert!(finished.stderr.contains("host 127.0.0.3 does not answer"), "{finished:?}");
        assert_eq!(finished.status.success(), starts, "{finished:?}");
        assert_nothing_left(&sandbox);
    }
}

#[test]
fn a_machine_whose_login_is_slow_is_taken_in() {
    for host in ["127.0.0.1", "127.0.0.3"] {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/patient.c", &[]);
        let options = format!("--name {} --on-failure restart --checkpoint-every 100ms", sandbox.job_name());
        let script = format!("SLOW_HOST={host} exec ./lockclock run {REMOTE} {options} -- ./patient");
        let job = remote_shell(&sandbox, &script);
        let await_words = |words: &str| job.eventually(words, || job.stderr().contains(words).then_some(()));
        let node_after_checkpoints = || {
            let count = |status: &serde_json::Value| status["restart"]["checkpoints"].as_u64();
            let before = eventually("the job's status", || count(&sandbox.status()?));
            node_pid(
                &eventually("checkpoints", || sandbox.status().filter(|it| count(it) > Some(before + 1))),
                0,
            )
        };
        await_words("ready");
        fs::write(sandbox.path("login"), "").unwrap();
        await_words("waits as a spare");
        await_words(&format!("{host} has joined; going on from checkpoint"));
        signal(parent(node_after_checkpoints()), Signal::KILL);
        await_words("was lost");
        stop(&sandbox);
        assert_eq!(job.finish().success(), "begun\ndone\n");
    }
}

/// The ways in which a job's streams reach the command by other processes of lockclock's.
fn indirect_jobs() -> [String; 3] {
    ["--on-failure restart".into(), REMOTE.into(), format!("{REMOTE} --on-failure restart")]
}

#[test]
fn the_command_returns_while_a_child_lives_and_its_output_still_comes() {
    for options in indirect_jobs() {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/leaver.c", &[]);
        let script =
            format!("(./lockclock run --quiet {options} -- ./leaver loud; echo returned; touch go) | cat");
        let finished = remote_shell(&sandbox, &script).finish();
        assert!(finished.stderr.contains("its errors too"), "{options}: {finished:?}");
        assert_eq!(finished.success(), "leaving\nreturned\nlater\n", "{options}");
        assert_nothing_left(&sandbox);
    }
}

#[test]
fn a_child_that_has_closed_the_output_runs_on_too() {
    for options in indirect_jobs() {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/leaver.c", &[]);
        let script = format!("./lockclock run {options} -- ./leaver quiet; kill -0 $(cat child); touch go");
        remote_shell(&sandbox, &script).finish().success();
        eventually("the child's work", || sandbox.path("done").exists().then_some(()));
    }
}

#[test]
fn a_warden_that_is_slow_to_exit_spares_the_last_child() {
    if !lockclock_tests::installed(&["strace"]) {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/leaver.c", &[]);
    let slowly =
        "#!/bin/sh\nstrace -o /dev/null -e inject=exit_group:delay_enter=2s sh \"$@\"; echo >> gone\n";
    fs::write(sandbox.path("slowly"), slowly).unwrap();
    // The head would wait for any other machine.
    let run = "./lockclock run --hosts 127.0.0.1 --copies 1 --on-failure restart -- ./leaver quiet";
    remote_shell(&sandbox, &format!("install slowly shell; LOGIN_SHELL=./shell {run}")).finish().success();
    eventually("the warden to exit", || sandbox.path("gone").exists().then_some(()));
    sandbox.shell("kill -0 $(cat child) && touch go").finish().success();
    eventually("the child's work", || sandbox.path("done").exists().then_some(()));
}

#[test]
fn input_that_the_program_has_not_read_is_left_for_the_shell() {
    for options in indirect_jobs() {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/leaver.c", &[]);
        let run = format!("./lockclock run {options} -- ./leaver take");
        let turns = format!("{{ {run} 2; {run} 0; read line; echo shell $line; {run} 2; cat; }}");
        let script = format!(
            "seq 4 > lines; {turns} < lines; cat lines | {turns}; seq 200000 | {run} 9999999 | tail -1"
        );
        let each = "1\nshell 2\n3\n4\n";
        assert_eq!(
            remote_shell(&sandbox, &script).finish().success(),
            format!("{each}{each}200000\n"),
            "{options}"
        );
    }
}

#[test]
fn a_child_that_outlives_the_program_gets_all_of_the_input() {
    for options in indirect_jobs() {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/leaver.c", &[]);
        let script = format!("seq 400000 | ./lockclock run {options} -- ./leaver filter | cat");
        assert_eq!(remote_shell(&sandbox, &script).finish().success(), "400000\n", "{options}");
    }
}

#[test]
fn a_child_that_does_not_read_the_input_is_left_and_finds_no_false_end() {
    let check = |options: String| {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/leaver.c", &[]);
        // The input stays open until the command has returned.
        let job = format!("./lockclock run {options} -- ./leaver idle; touch go");
        let script = format!("until [ -e go ]; do sleep 0.05; done | ({job})");
        let finished = remote_shell(&sandbox, &script).finish();
        assert!(finished.stderr.contains("does not read the input"), "{options}: {finished:?}");
        assert_eq!(finished.success(), "leaving\n", "{options}");
        let status = eventually("the child's read", || std::fs::read_to_string(sandbox.path("status")).ok());
        assert_eq!(status, "124\n", "{options}: it should have read until its time was up");
    };
    std::thread::scope(|scope| {
        for options in indirect_jobs() {
            scope.spawn(move || check(options));
        }
    });
}

/// Sends SIGTERM to the wardens of some machines, and their nodes, in a job that has `--data`.
fn shut_down(sandbox: &Sandbox, options: &str, machines: &[usize]) -> Running {
    sandbox.compile("tests/programs/patient.c", &[]);
    let restart = "--on-failure restart --failure-timeout 3s --checkpoint-every 1h --data data";
    let run = format!(
        "exec ./lockclock run {REMOTE} --name {} {restart} {options} -- ./patient",
        sandbox.job_name()
    );
    let job = remote_shell(sandbox, &run);
    job.eventually("the program to begin", || job.stderr().contains("ready").then_some(()));
    let status = await_workers(sandbox, 1);
    let nodes = machines.iter().map(|&machine| node_pid(&status, machine));
    let processes = Vec::from_iter(nodes.flat_map(|node| [parent(node), node]));
    processes.into_iter().for_each(|pid| signal(pid, Signal::TERM));
    job
}

#[test]
fn a_job_with_data_goes_on_when_one_machine_shuts_down() {
    for machine in [0, 2] {
        let sandbox = Sandbox::new();
        let job = shut_down(&sandbox, "", &[machine]);
        job.eventually("the job's verdict", || job.stderr().contains(" checkpoint 1").then_some(()));
        stop(&sandbox);
        let finished = job.finish();
        assert!(finished.stderr.contains("has left; going on from checkpoint 1"), "{finished:?}");
        assert_eq!(finished.success(), "begun\ndone\n");
    }
}

#[test]
fn but_stops_if_it_cannot_do_without_those_that_do() {
    for (options, machines) in [("", &[0, 1, 2][..]), ("--copies 1", &[1])] {
        let sandbox = Sandbox::new();
        let finished = shut_down(&sandbox, options, machines).finish();
        assert_eq!(finished.status.code(), Some(143), "{finished:?}");
    }
}
