//! The old bytes of large files wait on their own disk, and not in every machine's memory.

use super::*;

/// More than the log takes, and a hole.
const MAKE: &str =
    "yes 0123456789abcdefghijk | head -c 150M >snapshots; truncate -s 200M snapshots; seq 99999 >>snapshots";

fn has_stash(sandbox: &Sandbox) -> bool {
    sandbox.shell("ls -A").finish().success().contains(".lockclock-stash-")
}

#[test]
fn snapshots_that_a_job_has_replaced_come_back_from_their_stash() {
    let sandbox = stage_of("tests/programs/next_shot.c");
    let native = sandbox.shell(&format!("{MAKE}; touch one; ./relapses; rm one; {MAKE}")).finish().success();
    let play = Play::on(sandbox, NEVER, "");
    assert!(has_stash(&play.sandbox));
    play.go_back();
    play.open("one");
    assert_eq!(play.job.finish().success(), native);
    assert!(!has_stash(&play.sandbox));
}

#[test]
fn a_job_that_is_interrupted_leaves_no_stash() {
    let sandbox = stage_of("tests/programs/next_shot.c");
    sandbox.shell(MAKE).finish().success();
    let Play { job, sandbox } = Play::on(sandbox, NEVER, "");
    signal(job.pid(), Signal::INT);
    job.finish();
    assert!(!has_stash(&sandbox));
}

#[test]
fn a_checkpoint_removes_the_stash_before_it() {
    let sandbox = stage_of("tests/programs/next_shot.c");
    sandbox.shell(MAKE).finish().success();
    let play = Play::on(sandbox, OFTEN, "");
    await_checkpoint(&play.sandbox);
    assert!(!has_stash(&play.sandbox));
}
