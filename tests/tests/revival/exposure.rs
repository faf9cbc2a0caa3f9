//! A job that has done what cannot be undone does not wait for its next regular checkpoint.

use super::*;

/// Its size puts the first regular checkpoint off for 50 s.
fn play(options: &str, how: &str) -> Play {
    let sandbox = stage_of("tests/programs/early_child.c");
    sandbox
        .shell(if how == "read" { "truncate -s 5G model" } else { "echo 1500 > model" })
        .finish()
        .success();
    Play::on(sandbox, options, how)
}

fn assert_early_checkpoint(options: &str, control: &str, how: &str) {
    assert_only_one_has_checkpoint(play(options, control), play(options, how));
}

/// The `control` is begun first, so any rule that goes by time would have given it a checkpoint too.
fn assert_only_one_has_checkpoint(control: Play, play: Play) {
    await_restart_status(&play.sandbox, |restart| restart["checkpoints"].as_u64() >= Some(1));
    for (play, place) in [(control, "to the start"), (play, "to checkpoint 1")] {
        play.go_back();
        let said = play.job.stderr();
        assert!(said.contains(place) && !said.contains("put off"), "{said}");
        play.assert_right();
    }
}

#[test]
fn a_child_at_the_start_is_followed_by_a_checkpoint() {
    assert_early_checkpoint("", "itself", "child");
}

#[test]
fn so_is_one_that_may_be_run_again_if_it_changes_what_the_job_has_read() {
    assert_early_checkpoint("--rerun-children", "child", "edit");
}

/// Nothing shows that its bytes are the same.
#[test]
fn and_so_is_a_new_link_to_an_input_that_has_no_hash() {
    let (control, play) = (play("", "read"), play("", "read"));
    play.sandbox.shell("ln model backup").finish().success();
    assert_only_one_has_checkpoint(control, play);
}
