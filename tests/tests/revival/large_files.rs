//! The old bytes of large files wait on their own disk, and not in every machine's memory.

use super::*;
use std::path::PathBuf;

/// More than the log takes, and a hole.
const MAKE: &str =
    "yes 0123456789abcdefghijk | head -c 150M >snapshots; truncate -s 200M snapshots; seq 99999 >>snapshots";

/// That of `main`'s machine, which keeps it open.
fn stash_of(sandbox: &Sandbox) -> PathBuf {
    let warden = warden(&await_restart_status(sandbox, |_| true), 0);
    let open = fs::read_dir(format!("/proc/{warden}/fd")).unwrap().flatten();
    let mut open = open.filter_map(|it| it.path().canonicalize().ok());
    open.find(|it| it.to_string_lossy().contains(".lockclock-stash-")).unwrap()
}

fn stashes_within(sandbox: &Sandbox) -> String {
    sandbox.shell("shopt -s nullglob; echo -n {.,*}/.lockclock-stash-*").finish().success()
}

#[test]
fn snapshots_that_a_job_has_replaced_come_back_from_their_stash() {
    let sandbox = stage_of("tests/programs/next_shot.c");
    let native = sandbox.shell(&format!("{MAKE}; touch one; ./relapses; rm one; {MAKE}")).finish().success();
    let play = Play::on(sandbox, NEVER, "");
    let stash = stash_of(&play.sandbox);
    assert_eq!(stashes_within(&play.sandbox), "");
    play.go_back();
    play.await_times("at one", 2);
    let second = stash_of(&play.sandbox);
    play.open("one");
    assert_eq!(play.job.finish().success(), native);
    assert!(!stash.exists() && !second.exists());
}

#[test]
fn a_job_that_is_interrupted_leaves_no_stash() {
    let sandbox = stage_of("tests/programs/next_shot.c");
    sandbox.shell(MAKE).finish().success();
    let Play { job, sandbox } = Play::on(sandbox, NEVER, "");
    let stash = stash_of(&sandbox);
    signal(job.pid(), Signal::INT);
    job.finish();
    assert!(!stash.exists());
}

#[test]
fn a_checkpoint_removes_the_stash_before_it() {
    let sandbox = stage_of("tests/programs/next_shot.c");
    sandbox.shell(MAKE).finish().success();
    let play = Play::on(sandbox, &format!("{OFTEN} --data saved"), "");
    await_checkpoint(&play.sandbox);
    assert_eq!(stashes_within(&play.sandbox), "");
}

#[test]
fn a_stash_lies_with_the_checkpoints_until_a_child_makes_it_useless() {
    let sandbox = stage_of("tests/programs/next_shot.c");
    sandbox.shell(MAKE).finish().success();
    let play = Play::on(sandbox, &format!("{NEVER} --data saved"), "child");
    assert!(stashes_within(&play.sandbox).starts_with("saved/"));
    play.open("one");
    assert!(!play.job.finish().success().contains("stash"));
}
