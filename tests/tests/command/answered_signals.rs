//! With `--data`, checkpoints go on after a signal, and a job whose program has answered it by failing is resumed from before it.

use crate::ending_signals::{await_lines, kill};
use crate::support::*;
use lockclock_tests::{Finished, Running, Sandbox, Signal, eventually, is_alive, signal};
use std::fs;

struct Job<'a>(&'a Sandbox, [Running; 1]);

fn with_tidier() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/tidier.c", &[]);
    sandbox
}

fn start<'a>(sandbox: &'a Sandbox, options: &str) -> Job<'a> {
    let usual =
        format!("--name {} --on-failure restart --data saved --checkpoint-every 100ms", sandbox.job_name());
    Job(sandbox, [sandbox.shell(&format!("exec ./lockclock run {usual} {options} -- ./tidier"))])
}

fn resume(sandbox: &Sandbox) -> Job<'_> {
    start(sandbox, "--failure-timeout 60s --resume")
}

/// A job that has checkpoints from before a signal, and from after it has said this in answer.
fn signalled<'a>(sandbox: &'a Sandbox, name: &str, answer: &str) -> Job<'a> {
    let job = start(sandbox, "--failure-timeout 60s");
    job.saves_after("marked a\n");
    job.send(name);
    job.saves_after(answer);
    job
}

impl Job<'_> {
    fn saves_after(&self, line: &str) {
        await_lines(&self.1, line, 1);
        let count = || await_workers(self.0, 1)["restart"]["checkpoints"].as_u64().unwrap();
        let before = count();
        self.1[0].eventually("two checkpoints", || (count() > before + 1).then_some(()));
    }

    fn send(&self, name: &str) {
        kill(self.0, name, &self.1[0].pid().to_string());
    }

    fn finish(self) -> Finished {
        let [running] = self.1;
        running.finish()
    }

    #[track_caller]
    fn ends_with(self, status: i32) -> String {
        let finished = self.finish();
        assert_eq!(finished.status.code(), Some(status), "{finished:?}");
        finished.stderr
    }
}

fn touch(sandbox: &Sandbox, name: &str) {
    fs::write(sandbox.path(name), "").unwrap();
}

#[track_caller]
fn is_resumed_from_before_the_signal(sandbox: &Sandbox) {
    touch(sandbox, "stop");
    assert!(!resume(sandbox).ends_with(0).contains("marked"));
    assert_eq!(fs::read(sandbox.path("log")).unwrap(), b"a");
    assert!(fs::read(sandbox.path("table")).unwrap() == vec![b'a'; 8 << 20]);
    assert_eq!(["a", "y", "z"].map(|name| sandbox.path(name).exists()), [true, false, false]);
    assert_eq!(sandbox.shell("find . -name 'share-*' -o -type f -path '*stash*'").finish().success(), "");
}

#[test]
fn a_program_that_has_tidied_up_and_failed_is_resumed_with_its_files_from_before() {
    for (name, status) in [("USR1", 85), ("INT", 130)] {
        let sandbox = with_tidier();
        let job = signalled(&sandbox, name, "marked y\n");
        touch(&sandbox, "tidy");
        job.ends_with(status);
        if name == "USR1" {
            fs::remove_dir_all(sandbox.path("saved/machine-1")).unwrap();
        }
        is_resumed_from_before_the_signal(&sandbox);
    }
}

#[test]
fn so_it_is_if_sigterm_has_stopped_its_tidying() {
    let sandbox = with_tidier();
    let job = signalled(&sandbox, "INT", "marked y\n");
    job.send("TERM");
    job.ends_with(143);
    let job = resume(&sandbox);
    job.saves_after("going back");
    touch(&sandbox, "tidy");
    job.ends_with(130);
    is_resumed_from_before_the_signal(&sandbox);
}

#[test]
fn the_last_checkpoint_is_still_there_if_the_earlier_one_is_refused() {
    let sandbox = with_tidier();
    let job = signalled(&sandbox, "USR1", "marked y\n");
    sandbox.shell("echo another >> log").finish().success();
    job.saves_after("marked y\n");
    touch(&sandbox, "tidy");
    job.ends_with(85);
    assert!(resume(&sandbox).ends_with(70).contains("another --resume"));
    resume(&sandbox).ends_with(85);
    assert_eq!(fs::read(sandbox.path("log")).unwrap(), b"ayanother\nz");
}

#[test]
fn sigterm_takes_its_checkpoint_after_a_hangup_that_the_program_has_outlived() {
    let sandbox = with_tidier();
    let job = signalled(&sandbox, "HUP", "asked\n");
    job.send("TERM");
    assert!(!job.ends_with(143).contains("may be ending"));
    is_resumed_from_before_the_signal(&sandbox);
}

#[test]
fn a_warning_just_before_sigterm_is_not_overtaken() {
    let sandbox = with_tidier();
    let job = start(&sandbox, "--failure-timeout 60s");
    job.saves_after("marked a\n");
    [Signal::USR1, Signal::TERM].into_iter().for_each(|it| signal(job.1[0].pid(), it));
    job.ends_with(143);
    ["stop", "tidy"].into_iter().for_each(|name| touch(&sandbox, name));
    resume(&sandbox).ends_with(85);
}

#[test]
fn sigterm_ends_such_a_job_while_it_waits_out_an_outage() {
    let sandbox = with_tidier();
    let job = start(&sandbox, "");
    job.saves_after("marked a\n");
    let nodes = [0, 1, 2].map(|index| node_pid(&await_workers(&sandbox, 1), index));
    nodes[1..].iter().flat_map(|&node| [parent(node), node]).for_each(|pid| signal(pid, Signal::STOP));
    eventually("the first machine to notice", || (!is_alive(nodes[0])).then_some(()));
    job.send("TERM");
    job.ends_with(143);
    is_resumed_from_before_the_signal(&sandbox);
}
