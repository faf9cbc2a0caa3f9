//! SIGUSR1 and SIGUSR2 reach the program once for each sending, whichever of the job's processes they are sent to.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, eventually, signal};

/// How each kind of job is started, and how many of its workers get a signal.
const THREADS: (&str, usize) = ("-- ./warned", 1);
const RANKS: (&str, usize) = ("--ranks 3 -- ./ranks", 3);

/// Builds `./warned`, and the same as a program of ranks in `./ranks`.
pub fn with_programs(sandbox: &Sandbox) {
    let ranks = sandbox.compile("tests/programs/warned.c", &["-DRANKS", "-llockclock"]);
    std::fs::rename(ranks, sandbox.path("ranks")).unwrap();
    sandbox.compile("tests/programs/warned.c", &[]);
}

fn await_lines(job: &Running, line: &str, count: usize) {
    job.eventually(line, || (job.stderr().matches(line).count() >= count).then_some(()));
}

/// Has `send` send SIGUSR1 three times and then SIGUSR2, to a job of so many ranks, or of 1 if it is one of threads.
pub fn warn_thrice(job: Running, receivers: usize, send: impl Fn(&str)) {
    await_lines(&job, "ready\n", receivers);
    for count in 1..=3 {
        send("USR1");
        await_lines(&job, "warned\n", count * receivers);
    }
    send("USR2");
    let finished = job.finish();
    assert_eq!(finished.stderr.matches("warned\n").count(), 3 * receivers, "{finished:?}");
    assert_eq!(finished.success(), "3 warnings\n".repeat(receivers));
}

/// `target` comes before the command's id in the arguments of `kill`.
fn in_every_mode(machines: &str, argument: &str, target: &str) {
    for_programs(&[THREADS, RANKS], machines, argument, target);
}

fn for_programs(programs: &[(&str, usize)], machines: &str, argument: &str, target: &str) {
    let sandbox = Sandbox::new();
    with_programs(&sandbox);
    for mode in ["stop", "continue", "restart"] {
        for &(program, receivers) in programs {
            let options =
                format!("{machines} --on-failure {mode} --failure-timeout 60s {program} {argument}");
            let job = remote_shell(&sandbox, &format!("exec setsid ./lockclock run {options}"));
            let pid = job.pid();
            warn_thrice(job, receivers, |name| {
                sandbox.shell(&format!("kill -{name} -- {target}{pid}")).finish().success();
            });
        }
    }
}

#[test]
fn those_for_the_command_are_passed_on() {
    in_every_mode("", "", "");
}

#[test]
fn those_for_every_process_come_once() {
    in_every_mode("", "", "-");
}

#[test]
fn those_for_every_process_end_one_sigwait() {
    in_every_mode("", "sigwait", "-");
}

#[test]
fn those_for_every_process_are_read_once_from_a_signalfd() {
    in_every_mode("", "epoll", "-");
    for way in ["read", "poll", "select"] {
        for_programs(&[THREADS], "", way, "-");
    }
}

#[test]
fn a_duplicate_does_not_make_a_signalfd_readable() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/polled.c", &[]);
    for (mode, way, is_direct_first) in
        [("stop", "poll", true), ("restart", "poll", false), ("stop", "select", false)]
    {
        let job = sandbox.start(&format!("run --on-failure {mode} --failure-timeout 60s -- ./polled {way}"));
        await_lines(&job, "\n", 1);
        let main = eventually("main's id", || job.stderr().lines().find_map(|line| line.parse().ok()));
        let [first, second] = if is_direct_first { [main, job.pid()] } else { [job.pid(), main] };
        signal(first, Signal::USR1);
        await_lines(&job, "warned\n", 1);
        signal(second, Signal::USR1);
        std::fs::write(sandbox.path("sent"), "").unwrap();
        assert_eq!(job.finish().success(), "1 warnings\n");
        std::fs::remove_file(sandbox.path("sent")).unwrap();
    }
}

#[test]
fn they_are_passed_on_over_ssh() {
    in_every_mode(REMOTE, "", "");
}

#[test]
fn one_that_the_program_does_not_handle_ends_it() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/patient.c", &[]);
    for mode in ["stop", "restart"] {
        let job = sandbox.start(&format!("run --on-failure {mode} --failure-timeout 60s -- ./patient"));
        await_lines(&job, "ready", 1);
        signal(job.pid(), Signal::USR1);
        assert_eq!(job.finish().status.code(), Some(138));
    }
}

#[test]
fn one_that_going_back_undoes_comes_again_and_one_that_a_checkpoint_has_does_not() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/warned.c", &[]);
    let start = |options: &str| {
        let name = sandbox.job_name();
        sandbox.start(&format!(
            "run --name {name} --on-failure restart --failure-timeout 60s {options} -- ./warned"
        ))
    };
    let go_back = |job: &Running| {
        signal(node_pid(&await_workers(&sandbox, 4), 0), Signal::KILL);
        await_lines(job, "going back to checkpoint", 1);
    };
    let finish = |job: Running| {
        signal(job.pid(), Signal::USR2);
        assert_eq!(job.finish().success(), "1 warnings\n");
    };

    let job = start("--checkpoint-every 1h --data data");
    await_lines(&job, "ready\n", 1);
    signal(job.pid(), Signal::TERM);
    assert_eq!(job.finish().status.code(), Some(143));
    let job = start("--checkpoint-every 1h --data data --resume");
    await_workers(&sandbox, 4);
    signal(job.pid(), Signal::USR1);
    await_lines(&job, "warned\n", 1);
    go_back(&job);
    finish(job);

    let job = start("--checkpoint-every 100ms");
    await_lines(&job, "ready\n", 1);
    signal(job.pid(), Signal::USR1);
    await_lines(&job, "warned\n", 1);
    let count = || sandbox.status()?["restart"]["checkpoints"].as_u64();
    let first = eventually("a count", count);
    eventually("later checkpoints", || count().filter(|&it| it > first + 2));
    go_back(&job);
    finish(job);
}
