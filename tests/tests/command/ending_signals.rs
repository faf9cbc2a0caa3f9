//! SIGHUP, SIGINT and SIGTERM reach the program once for each sending. They end the job only where no program can answer them.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, eventually, is_alive, signal};
use std::fs;

const MODES: [&str; 3] = ["stop", "continue", "restart"];
/// Each with the number of its workers that are to get a signal.
const PROGRAMS: [(&str, usize); 2] = [("-- ./asked", 1), ("--ranks 3 -- ./ranks", 3)];

/// Builds `./asked`, and the same as a program of ranks in `./ranks`.
pub fn add_programs(sandbox: &Sandbox) {
    let ranks = sandbox.compile("tests/programs/asked.c", &["-DRANKS", "-llockclock"]);
    fs::rename(ranks, sandbox.path("ranks")).unwrap();
    sandbox.compile("tests/programs/asked.c", &[]);
}

fn with_programs() -> Sandbox {
    let sandbox = Sandbox::new();
    add_programs(&sandbox);
    sandbox.write_key("key", "a secret that is long enough");
    sandbox
}

pub fn await_lines(jobs: &[Running], line: &str, count: usize) {
    let seen = || jobs.iter().map(|job| job.stderr().matches(line).count()).sum::<usize>();
    eventually(line, || (seen() >= count).then_some(()));
}

/// Has `send` send each of these signals to a job, which may have several commands. Then lets that end, and gives its output.
pub fn ask(
    sandbox: &Sandbox,
    jobs: Vec<Running>,
    receivers: usize,
    names: &[&str],
    send: impl Fn(&str),
) -> String {
    await_lines(&jobs, "ready\n", receivers);
    for (count, name) in (1..).zip(names) {
        send(name);
        await_lines(&jobs, "asked\n", count * receivers);
    }
    fs::write(sandbox.path("stop"), "").unwrap();
    let output = jobs.into_iter().map(|job| job.finish().success()).collect();
    fs::remove_file(sandbox.path("stop")).unwrap();
    output
}

pub fn kill(sandbox: &Sandbox, name: &str, targets: &str) {
    sandbox.shell(&format!("kill -{name} -- {targets}")).finish().success();
}

fn start(sandbox: &Sandbox, options: &str) -> Running {
    remote_shell(sandbox, &format!("exec setsid ./lockclock run --failure-timeout 60s {options}"))
}

/// `target` comes before the command's id in the arguments of `kill`.
fn in_every_mode(machines: &str, argument: &str, target: &str) {
    let sandbox = with_programs();
    for (mode, (program, receivers)) in MODES.into_iter().flat_map(|mode| PROGRAMS.map(|it| (mode, it))) {
        let job = start(&sandbox, &format!("{machines} --on-failure {mode} {program} {argument}"));
        let targets = format!("{target}{}", job.pid());
        let output =
            ask(&sandbox, vec![job], receivers, &["TERM", "HUP", "INT"], |it| kill(&sandbox, it, &targets));
        assert_eq!(output, "1 1 1\n".repeat(receivers), "{mode} {program}");
    }
}

#[test]
fn those_for_the_command_are_passed_on() {
    in_every_mode("", "", "");
}

#[test]
fn those_for_every_process_come_once() {
    in_every_mode("", "once", "-");
}

#[test]
fn they_are_passed_on_over_ssh() {
    in_every_mode(REMOTE, "", "");
}

#[test]
fn a_handler_that_another_thread_has_installed_gets_them() {
    let sandbox = with_programs();
    for mode in MODES {
        let job = start(&sandbox, &format!("--on-failure {mode} -- ./asked thread"));
        let targets = job.pid().to_string();
        assert_eq!(
            ask(&sandbox, vec![job], 1, &["HUP", "TERM"], |it| kill(&sandbox, it, &targets)),
            "1 0 1\n"
        );
    }
}

fn start_apart(sandbox: &Sandbox, hosts: &str, options: &str) -> Vec<Running> {
    let name = sandbox.job_name();
    let options =
        |index| format!("--name {name} --hosts {hosts} --host-index {index} --key-file key {options}");
    let start = |index| {
        sandbox.shell(&format!("exec setsid ./lockclock run --workers-per-node 1 {}", options(index)))
    };
    (0..3).map(start).collect()
}

#[test]
fn one_for_every_machine_comes_once() {
    let (sandbox, (_network, hosts)) = (with_programs(), own_addresses(3));
    for (mode, (program, receivers)) in MODES.into_iter().flat_map(|mode| PROGRAMS.map(|it| (mode, it))) {
        let jobs =
            start_apart(&sandbox, &hosts, &format!("--failure-timeout 60s --on-failure {mode} {program}"));
        // Each machine has a sender of its own, and `main`'s is the last.
        let groups = Vec::from_iter(jobs.iter().rev().map(|job| job.pid()));
        let send = |name: &str| {
            let commands = groups.iter().map(|group| format!("(kill -{name} -- -{group}); "));
            sandbox.shell(&commands.collect::<String>()).finish().success();
        };
        let output = ask(&sandbox, jobs, receivers, &["TERM"], send);
        assert_eq!(output, "0 0 1\n".repeat(receivers), "{mode} {program}");
    }
}

#[test]
fn one_for_a_machine_that_the_job_needs_reaches_main() {
    let (sandbox, (_network, hosts)) = (with_programs(), own_addresses(3));
    let jobs = start_apart(&sandbox, &hosts, "-- ./asked");
    await_workers(&sandbox, 3);
    let targets = jobs[1].pid().to_string();
    assert_eq!(ask(&sandbox, jobs, 1, &["TERM"], |it| kill(&sandbox, it, &targets)), "0 0 1\n");
}

#[test]
fn a_warning_to_any_one_machine_reaches_main() {
    let (sandbox, (_network, hosts)) = (with_programs(), own_addresses(3));
    for mode in ["stop", "restart"] {
        let jobs =
            start_apart(&sandbox, &hosts, &format!("--failure-timeout 60s --on-failure {mode} -- ./asked"));
        await_workers(&sandbox, 3);
        let targets = jobs[1].pid().to_string();
        assert_eq!(ask(&sandbox, jobs, 1, &["USR1"], |it| kill(&sandbox, it, &targets)), "0 0 0\n");
    }
}

#[test]
fn a_job_that_restarts_goes_on_when_mains_machine_shuts_down() {
    let (sandbox, (_network, hosts)) = (with_programs(), own_addresses(3));
    sandbox.compile("tests/programs/patient.c", &[]);
    let mut jobs = start_apart(&sandbox, &hosts, "--on-failure restart -- ./patient");
    await_lines(&jobs, "ready\n", 1);
    kill(&sandbox, "TERM", &format!("-{}", jobs[0].pid()));
    assert_eq!(jobs.remove(0).finish().stdout, "");
    await_lines(&jobs, "has had SIGTERM; going back", 1);
    fs::write(sandbox.path("stop"), "").unwrap();
    assert!(jobs.into_iter().map(|job| job.finish().success()).collect::<String>().ends_with("done\n"));
}

#[test]
fn the_last_output_is_not_lost_if_the_program_has_the_signal_first() {
    let (sandbox, (_network, hosts)) = (with_programs(), own_addresses(3));
    sandbox.compile("tests/programs/patient.c", &[]);
    let options = "--on-failure restart --checkpoint-every 1h -- ./patient";
    for is_apart in [false, true] {
        let jobs = match is_apart {
            true => start_apart(&sandbox, &hosts, &format!("--failure-timeout 60s {options}")),
            false => vec![start(&sandbox, &format!("--name {} {options}", sandbox.job_name()))],
        };
        await_lines(&jobs, "ready\n", 1);
        let main = &await_workers(&sandbox, 1)["nodes"][0]["workers"][0];
        let groups = jobs.iter().map(|job| format!(" -{}", job.pid())).collect::<String>();
        // The job may have ended before the last of them.
        sandbox.shell(&format!("kill -TERM -- {main} {groups} || true")).finish().success();
        assert_eq!(jobs.into_iter().map(|job| job.finish().stdout).collect::<String>(), "begun\n");
    }
}

#[test]
fn one_that_the_program_does_not_handle_ends_it_and_loses_no_output() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/patient.c", &[]);
    for mode in MODES {
        let job = [start(&sandbox, &format!("--on-failure {mode} -- ./patient"))];
        await_lines(&job, "ready\n", 1);
        let [job] = job;
        signal(job.pid(), Signal::TERM);
        let finished = job.finish();
        assert_eq!(
            (finished.status.code(), &*finished.stdout, &*finished.stderr),
            (Some(143), "begun\n", "ready\n")
        );
        assert_nothing_left(&sandbox);
    }
}

#[test]
fn nor_does_it_wait_for_the_reader_of_the_output() {
    let sandbox = Sandbox::new();
    sandbox.shell("mkfifo pipe").finish().success();
    let job = sandbox.shell("exec ./lockclock run -- yes 1<> pipe");
    sandbox.shell("head -c 1 pipe").finish().success();
    signal(job.pid(), Signal::TERM);
    assert!(!job.finish().status.success());
    assert_nothing_left(&sandbox);
}

pub fn with_answers() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/answers.c", &[]);
    sandbox
}

fn terminate_when_ready(job: [Running; 1]) -> lockclock_tests::Finished {
    await_lines(&job, "ready\n", 1);
    let [job] = job;
    signal(job.pid(), Signal::TERM);
    job.finish()
}

#[test]
fn it_ends_a_program_whose_main_has_exited_or_blocked_it() {
    let sandbox = with_answers();
    for way in ["exits", "blocks"] {
        let finished = terminate_when_ready([start(&sandbox, &format!("-- ./answers {way}"))]);
        assert_eq!(finished.status.code(), Some(143), "{way}");
    }
}

#[test]
fn a_thread_that_saves_and_restores_an_action_keeps_mains_newer_handler() {
    let sandbox = with_answers();
    assert_eq!(terminate_when_ready([start(&sandbox, "-- ./answers restores")]).status.code(), Some(42));
}

#[test]
fn a_handler_that_exits_does_not_wait_for_the_reader_of_the_output() {
    let sandbox = with_answers();
    sandbox.shell("mkfifo pipe").finish().success();
    let by_default = "env -u LOCKCLOCK_ON_FAILURE";
    let ways = [("", "main-prints"), ("", "main-prints-in-company"), ("", "prints"), (by_default, "prints")];
    // The last has printed many megabytes more than the reader has taken.
    for (prefix, way) in ways.into_iter().chain([(by_default, "main-prints")]) {
        let job = sandbox.shell(&format!("exec {prefix} ./lockclock run -- ./answers {way} 1<> pipe"));
        sandbox.shell("head -c 1000000 pipe > /dev/null").finish().success();
        signal(job.pid(), Signal::TERM);
        assert_eq!(job.finish().status.code(), Some(42), "{way}");
    }
}

#[test]
fn a_ctrl_c_during_system_ends_only_the_shell() {
    let sandbox = with_answers();
    for way in ["main-system", "system"] {
        let job = [start(&sandbox, &format!("-- ./answers {way}"))];
        await_lines(&job, "shell\n", 1);
        kill(&sandbox, "INT", &format!("-{}", job[0].pid()));
        // That follows the command's copy of the first.
        let finished = terminate_when_ready(job);
        assert_eq!((finished.status.code(), &*finished.stdout), (Some(42), "2\n"), "{way}");
    }
}

#[test]
fn a_child_that_stops_itself_before_its_exec_stops_the_job() {
    assert!(
        with_answers().run("run -- ./answers stops").failure().contains("its child waited for something")
    );
}

#[test]
fn a_job_is_resumed_from_before_the_ctrl_c_that_it_has_answered() {
    let sandbox = with_answers();
    let options = "--on-failure restart --data saved --checkpoint-every 100ms";
    let job = start(&sandbox, &format!("--name {} {options} -- ./answers tidies", sandbox.job_name()));
    let count = || await_workers(&sandbox, 1)["restart"]["checkpoints"].as_u64().unwrap_or(0);
    eventually("a checkpoint", || (job.stderr().contains("ready\n") && count() > 0).then_some(()));
    signal(job.pid(), Signal::INT);
    let before = count();
    eventually("the next to be due", || {
        (job.stderr().contains("SIGINT") || count() > before + 9).then_some(())
    });
    fs::write(sandbox.path("tidy"), "").unwrap();
    assert_eq!(job.finish().status.code(), Some(3));
    fs::write(sandbox.path("stop"), "").unwrap();
    start(&sandbox, &format!("{options} --resume=before-signal -- ./answers tidies")).finish().success();
}

#[test]
fn a_hangup_that_was_handled_spares_a_job_that_goes_back_to_before_its_handler() {
    let sandbox = with_answers();
    let options = format!("--name {} --on-failure restart --checkpoint-every 1h", sandbox.job_name());
    let job = [start(&sandbox, &format!("{options} -- ./answers outlives"))];
    await_lines(&job, "ready\n", 1);
    signal(job[0].pid(), Signal::HUP);
    await_lines(&job, "asked\n", 1);
    kill(&sandbox, "KILL", &await_workers(&sandbox, 1)["nodes"][1]["pid"].to_string());
    await_lines(&job, "ready\n", 2);
    fs::write(sandbox.path("stop"), "").unwrap();
    assert_eq!(job.map(|it| it.finish().status.code()), [Some(0)]);
}

#[test]
fn sigterm_ends_a_job_that_waits_out_an_outage() {
    let sandbox = with_answers();
    let options = format!("--name {} --on-failure restart", sandbox.job_name());
    let job = [sandbox.shell(&format!("exec ./lockclock run {options} -- ./answers main"))];
    await_lines(&job, "ready\n", 1);
    let status = await_workers(&sandbox, 1);
    let node = |index: usize| status["nodes"][index]["pid"].as_u64().unwrap() as u32;
    for other in [node(1), node(2)] {
        kill(&sandbox, "STOP", &format!("$(awk '/^PPid/ {{print $2}}' /proc/{other}/status) {other}"));
    }
    eventually("the first machine to notice", || (!is_alive(node(0))).then_some(()));
    assert_eq!(terminate_when_ready(job).status.code(), Some(143));
}

#[test]
fn a_job_that_outlives_the_reader_of_its_output_does_not_end_with_0() {
    let sandbox = with_programs();
    sandbox.shell("mkfifo pipe").finish().success();
    for prefix in ["", "nohup"] {
        let reader = sandbox.shell("exec cat pipe");
        let job = [sandbox.shell(&format!("exec {prefix} ./lockclock run -- ./asked > pipe"))];
        await_lines(&job, "ready\n", 1);
        signal(job[0].pid(), Signal::HUP);
        await_lines(&job, "asked\n", 1);
        signal(reader.pid(), Signal::KILL);
        reader.finish();
        fs::write(sandbox.path("stop"), "").unwrap();
        assert_eq!(job.map(|it| it.finish().status.code()), [Some(141)]);
        fs::remove_file(sandbox.path("stop")).unwrap();
    }
}

#[test]
fn a_second_ctrl_c_ends_the_job_and_leaves_nothing() {
    let sandbox = with_programs();
    for options in ["", "--on-failure restart", REMOTE] {
        let job = [start(&sandbox, &format!("{options} -- ./asked"))];
        await_lines(&job, "ready\n", 1);
        signal(job[0].pid(), Signal::INT);
        await_lines(&job, "asked\n", 1);
        assert!(is_alive(job[0].pid()));
        let [job] = job;
        signal(job.pid(), Signal::INT);
        assert_eq!(job.finish().status.code(), Some(130));
        assert_nothing_left(&sandbox);
    }
}

#[test]
fn the_end_of_an_input_whose_producer_is_killed_too_does_not_come_first() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/stacker.c", &[]);
    for options in ["--on-failure restart", REMOTE] {
        let run = format!("./lockclock run {options} --failure-timeout 60s -- ./stacker");
        let script = format!("exec setsid bash -c 'exec {run} < <(seq 9; exec sleep 1000)'");
        let job = [remote_shell(&sandbox, &script)];
        await_lines(&job, "45 so far\n", 1);
        let [job] = job;
        kill(&sandbox, "INT", &format!("-{}", job.pid()));
        let finished = job.finish();
        assert_eq!((finished.status.code(), &*finished.stdout), (Some(130), ""));
    }
}
