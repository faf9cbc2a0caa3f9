//! A job that was started over ssh outlives its command.

use crate::support::{await_status, kill};
use lockclock_tests::{Running, Sandbox, Signal, eventually, repository, signal};
use std::fs;

const SHELL: &str = "export LOCKCLOCK_SSH='bash remote_shell.sh'";

/// Starts a program that prints its first line, and gives the command once it has nothing more to show.
fn start(story: &str, input: &str) -> (Sandbox, Running) {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/unnamed.c", &[]);
    fs::copy(repository().join("tests/scripts/remote_shell.sh"), sandbox.path("remote_shell.sh")).unwrap();
    let run = format!(
        "run --hosts 127.0.0.[1-3] --workers-per-node 1 --name {} --checkpoint-every 300ms",
        sandbox.job_name()
    );
    let job = sandbox.shell(&format!("{SHELL}; exec ./lockclock {run} -- ./unnamed {story} {input}"));
    job.eventually("the first line", || job.stdout().contains('\n').then_some(()));
    await_checkpoints(&sandbox, None);
    (sandbox, job)
}

/// Waits for two more, the first of which may have begun already.
fn await_checkpoints(sandbox: &Sandbox, machines: Option<usize>) {
    let count = || {
        let status = sandbox
            .status()
            .filter(|it| machines.is_none_or(|all| it["nodes"].as_array().unwrap().len() == all))?;
        status["restart"]["checkpoints"].as_u64()
    };
    let before = eventually("the job's status", count);
    eventually("two checkpoints", || count().filter(|&it| it > before + 1));
}

fn attach(sandbox: &Sandbox, more: &str) -> Running {
    sandbox.shell(&format!("{SHELL}; exec ./lockclock attach --name {} {more}", sandbox.job_name()))
}

/// Gives what it has printed.
fn lose(command: Running) -> String {
    signal(command.pid(), Signal::KILL);
    command.finish().stdout
}

fn assert_nothing_left(sandbox: &Sandbox) {
    eventually("every process to end", || sandbox.processes().is_empty().then_some(()));
}

#[test]
fn it_goes_on_without_its_command_and_mains_machine_and_attach_gives_the_rest() {
    let (sandbox, job) = start("count", "");
    let status = await_status(&sandbox, &job, |_| true);
    assert_eq!(lose(job), "0\n");
    fs::write(sandbox.path("1"), "").unwrap();
    await_checkpoints(&sandbox, None);
    kill(&status, &[1]);
    await_checkpoints(&sandbox, Some(2));
    fs::write(sandbox.path("2"), "").unwrap();
    let second = attach(&sandbox, "");
    second.await_output("2\n");
    await_checkpoints(&sandbox, None);
    assert!(second.stderr().contains("127.0.0.1 was lost; going back"), "{}", second.stderr());
    assert_eq!(lose(second), "1\n2\n");

    fs::write(sandbox.path("3"), "").unwrap();
    let is_program =
        |pid: &u32| fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|it| it.ends_with("unnamed"));
    eventually("the program's end", || (!sandbox.processes().iter().any(is_program)).then_some(()));
    let finished = attach(&sandbox, "--host 127.0.0.3").finish();
    assert_eq!((finished.status.code(), &*finished.stdout), (Some(7), "3\n"), "{finished:?}");
    assert_nothing_left(&sandbox);
    assert!(attach(&sandbox, "").finish().failure().contains("no job called"));
}

#[test]
fn a_command_that_lives_keeps_its_job_and_one_that_is_interrupted_ends_it() {
    let (sandbox, job) = start("count", "");
    assert!(attach(&sandbox, "").finish().failure().contains("still has its command"));
    signal(job.pid(), Signal::QUIT);
    job.finish().failure();
    assert_nothing_left(&sandbox);
}

#[test]
fn the_loss_of_the_command_is_no_end_of_the_input() {
    let (sandbox, job) = start("converse", "< <(exec 2>&-; echo 21; until [ -e stop ]; do sleep 0.1; done)");
    assert_eq!(lose(job), "42\n");
    let finished = attach(&sandbox, "").finish();
    fs::write(sandbox.path("stop"), "").unwrap();
    assert!(finished.status.code() == Some(70) && finished.stderr.contains("input was lost"), "{finished:?}");
    assert_nothing_left(&sandbox);
}
