//! The SIGTERM that stops a job may have ended the writer of its pipe too. No checkpoint may keep that end.

use crate::stoppable::{CHECKPOINTS, NO_CHECKPOINTS, signal_all};
use lockclock_tests::{Running, Sandbox, Signal, eventually, signal};
use std::fs::File;
use std::io::Write;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// How much later than the producer the job may get the signal.
const SIGNALLING_TIME: Duration = Duration::from_secs(2);

fn start(sandbox: &Sandbox, how: &str, options: &str) -> Running {
    let name = sandbox.job_name();
    sandbox.start(&format!(
        "run --name {name} --on-failure restart --failure-timeout 30s --data data {options} -- ./traces {how}"
    ))
}

/// Gives a job that has read one trace and seen the end of its pipe, and a time before that end.
fn at_the_end(how: &str, options: &str) -> (Sandbox, Running, Instant) {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/traces.c", &[]);
    sandbox.shell("mkfifo pipe").finish().success();
    let job = start(&sandbox, how, options);
    let mut producer = File::create(sandbox.path("pipe")).unwrap();
    producer.write_all(b"a").unwrap();
    job.eventually("the trace", || job.stderr().contains("trace 1").then_some(()));
    let time = Instant::now();
    drop(producer);
    job.eventually("its end", || job.stderr().contains("it has ended").then_some(()));
    (sandbox, job, time)
}

/// A try in which the signal may have come too late to be the cause proves nothing.
#[track_caller]
fn assert_not_kept(how: &str, options: &str, stop: fn(&Running)) {
    let finished = eventually("a try that is quick enough", || {
        let (_sandbox, job, time) = at_the_end(how, options);
        stop(&job);
        Some(job.finish()).filter(|it| time.elapsed() < SIGNALLING_TIME || it.status.code() == Some(70))
    });
    assert!(finished.stderr.contains("cannot be resumed: the program opened the pipe"), "{finished:?}");
}

#[test]
fn the_end_is_not_kept_if_only_the_command_has_the_signal() {
    assert_not_kept("read", NO_CHECKPOINTS, |job| signal(job.pid(), Signal::TERM));
}

#[test]
fn nor_if_the_pipe_is_polled() {
    for how in ["poll", "hangup"] {
        assert_not_kept(how, NO_CHECKPOINTS, |job| signal_all(job, Signal::TERM));
    }
}

#[test]
fn nor_by_a_checkpoint_that_is_due_before_the_signal_comes() {
    assert_not_kept("read", CHECKPOINTS, |job| {
        sleep(SIGNALLING_TIME / 4);
        signal_all(job, Signal::TERM)
    });
}

#[test]
fn an_end_that_no_signal_follows_is_kept() {
    let (sandbox, job, _) = at_the_end("poll", CHECKPOINTS);
    let count = || sandbox.status()?["restart"]["checkpoints"].as_u64();
    let before = job.eventually("the job's status", count);
    job.eventually("checkpoints", || count().filter(|&count| count >= before + 2));
    signal_all(&job, Signal::TERM);
    assert_eq!(job.finish().status.code(), Some(143));
    sandbox.shell("touch go").finish().success();
    assert_eq!(start(&sandbox, "poll", "--resume").finish().success(), "1\n");
}
