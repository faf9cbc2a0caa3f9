//! With `--data`, checkpoints go on after a signal, and a job whose program has answered it by failing can be resumed from before it.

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
    start_program(sandbox, options, "tidier")
}

fn start_program<'a>(sandbox: &'a Sandbox, options: &str, program: &str) -> Job<'a> {
    let usual =
        format!("--name {} --on-failure restart --data saved --checkpoint-every 100ms", sandbox.job_name());
    Job(sandbox, [sandbox.shell(&format!("exec ./lockclock run {usual} {options} -- ./{program}"))])
}

fn resume(sandbox: &Sandbox) -> Job<'_> {
    start(sandbox, "--failure-timeout 60s --resume")
}

fn resume_earlier(sandbox: &Sandbox) -> Job<'_> {
    start(sandbox, "--failure-timeout 60s --resume=before-signal")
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
fn is_resumed_from_before_the_signal(sandbox: &Sandbox, resume: fn(&Sandbox) -> Job) {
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
        assert!(job.ends_with(status).contains("--resume=before-signal"));
        if name == "USR1" {
            resume(&sandbox).ends_with(status);
            fs::remove_dir_all(sandbox.path("saved/machine-1")).unwrap();
        }
        is_resumed_from_before_the_signal(&sandbox, resume_earlier);
    }
}

#[test]
fn only_if_its_user_asks_for_that_however_often_it_has_failed() {
    let sandbox = with_tidier();
    let job = signalled(&sandbox, "INT", "marked y\n");
    touch(&sandbox, "tidy");
    job.ends_with(130);
    for _ in 0..3 {
        resume(&sandbox).ends_with(130);
        assert_eq!(fs::read(sandbox.path("log")).unwrap(), b"ayz");
    }
}

#[test]
fn which_is_refused_if_no_signal_has_come() {
    let sandbox = with_tidier();
    let job = start(&sandbox, "--failure-timeout 60s");
    job.saves_after("marked a\n");
    job.send("TERM");
    job.ends_with(143);
    assert!(resume_earlier(&sandbox).ends_with(70).contains("no checkpoint from before a signal"));
    is_resumed_from_before_the_signal(&sandbox, resume);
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
    is_resumed_from_before_the_signal(&sandbox, resume_earlier);
}

#[test]
fn the_last_checkpoint_is_still_there_if_the_earlier_one_is_refused() {
    let sandbox = with_tidier();
    let job = signalled(&sandbox, "USR1", "marked y\n");
    sandbox.shell("echo another >> log").finish().success();
    job.saves_after("marked y\n");
    touch(&sandbox, "tidy");
    job.ends_with(85);
    resume(&sandbox).ends_with(85);
    assert!(resume_earlier(&sandbox).ends_with(70).contains("/log"));
    resume(&sandbox).ends_with(85);
    assert_eq!(fs::read(sandbox.path("log")).unwrap(), b"ayanother\nz");
}

#[test]
fn sigterm_takes_its_checkpoint_after_a_hangup_that_the_program_has_outlived() {
    let sandbox = with_tidier();
    let job = signalled(&sandbox, "HUP", "asked\n");
    job.send("TERM");
    assert!(!job.ends_with(143).contains("may be ending"));
    is_resumed_from_before_the_signal(&sandbox, resume);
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
    is_resumed_from_before_the_signal(&sandbox, resume);
}

/// A job of `reporter` that has been saved at its first gate, and then at its second. A `signal` takes the place of the first.
fn reporter_at_two<'a>(sandbox: &'a Sandbox, program: &str, signal: Option<&str>) -> Job<'a> {
    sandbox.compile("tests/programs/reporter.c", &[]);
    let job = start_program(sandbox, "--failure-timeout 60s", program);
    job.saves_after("at one\n");
    signal.map_or_else(|| touch(sandbox, "one"), |name| job.send(name));
    job.saves_after("at two\n");
    job
}

fn resume_reporter<'a>(sandbox: &'a Sandbox, program: &str, which: &str) -> Job<'a> {
    ["one", "two", "three"].into_iter().for_each(|name| touch(sandbox, name));
    start_program(sandbox, &format!("--failure-timeout 60s --resume={which}"), program)
}

#[test]
fn going_back_to_before_a_signal_is_announced_and_keeps_what_it_undoes() {
    let sandbox = with_tidier();
    let job = signalled(&sandbox, "INT", "marked y\n");
    touch(&sandbox, "tidy");
    job.ends_with(130);
    touch(&sandbox, "stop");
    let said = resume_earlier(&sandbox).ends_with(0);
    assert!(said.contains("from before SIGINT") && said.contains("kept in "), "{said}");
    let kept = sandbox.shell("cd saved/undone-*/\"$(pwd -P)\"; ls; cat log; head -c 1 table").finish();
    assert_eq!(kept.success(), "log\ntable\ny\nz\nayzz");
}

#[test]
fn the_earlier_checkpoint_outlasts_a_restart_that_has_made_a_file_anew() {
    let sandbox = Sandbox::new();
    let job = reporter_at_two(&sandbox, "reporter", Some("INT"));
    touch(&sandbox, "two");
    for turn in 1..=2 {
        await_lines(&job.1, "at three\n", turn);
        signal(node_pid(&await_workers(&sandbox, 1), 1), Signal::KILL);
    }
    await_lines(&job.1, "at three\n", 3);
    touch(&sandbox, "three");
    job.ends_with(85);
    resume_reporter(&sandbox, "reporter", "before-signal").ends_with(0);
    assert_eq!(fs::read(sandbox.path("log")).unwrap(), b"begun\ngoing on\nending\n");
}

#[test]
fn a_log_that_was_rotated_after_the_signal_is_not_cut() {
    for rotation in ["mv log old", "cp log old; : > log"] {
        let sandbox = Sandbox::new();
        let job = reporter_at_two(&sandbox, "reporter", Some("INT"));
        sandbox.shell(rotation).finish().success();
        job.saves_after("at two\n");
        ["two", "three"].into_iter().for_each(|name| touch(&sandbox, name));
        job.ends_with(85);
        assert!(
            resume_reporter(&sandbox, "reporter", "before-signal")
                .ends_with(70)
                .contains("has cut or replaced")
        );
        assert_eq!(sandbox.shell("cat old log").finish().success(), "begun\ngoing on\nending\n");
    }
}

#[test]
fn a_job_is_resumed_that_has_written_a_file_under_two_names() {
    let sandbox = Sandbox::new();
    sandbox.shell("touch log; ln log twin").finish().success();
    let job = reporter_at_two(&sandbox, "reporter twin", None);
    touch(&sandbox, "two");
    await_lines(&job.1, "at three\n", 1);
    job.send("HUP");
    job.finish();
    resume_reporter(&sandbox, "reporter twin", "last").ends_with(0);
    assert_eq!(fs::read(sandbox.path("log")).unwrap(), b"a text that is longer than the log\n");
}
