//! A job that has done what cannot be undone does not wait for its next regular checkpoint.

use super::*;

/// Its size puts the first regular checkpoint off for 50 s.
fn play(how: &str) -> Play {
    Play::on(stage_of("tests/programs/early_child.c"), "", how)
}

#[test]
fn a_child_at_the_start_is_followed_by_a_checkpoint() {
    // The control is begun first, so any rule that goes by time would have given it a checkpoint too.
    let (control, play) = (play("itself"), play("child"));
    await_restart_status(&play.sandbox, |restart| restart["checkpoints"].as_u64() >= Some(1));
    for (play, place) in [(control, "to the start"), (play, "to checkpoint 1")] {
        play.go_back();
        assert!(
            play.job.stderr().contains(place) && !play.job.stderr().contains("put off"),
            "{}",
            play.job.stderr()
        );
        play.assert_right();
    }
}
