//! A file that is mapped for reading is in no checkpoint. It is an input, and is mapped again after going back.

use super::*;

fn read(options: &str, size: &str, how: &str) -> Play {
    let sandbox = stage_of("tests/programs/mapped_input.c");
    sandbox.shell(&format!("printf trace > survey; truncate -s {size} survey")).finish().success();
    Play::on(sandbox, options, how)
}

#[test]
fn a_file_far_larger_than_memory_is_read_on_after_going_back() {
    for how in ["plain", "loader,renamed"] {
        read(OFTEN, "100G", how).go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn and_after_resume() {
    let options = format!("{NEVER} --data saved");
    Play::resume(read(&options, "100G", "plain").adjourn(), &options, "plain").assert_right();
}

#[test]
fn a_small_one_that_the_program_has_removed_is_in_the_checkpoint() {
    for how in ["removed", "loader,removed"] {
        read(OFTEN, "1M", how).go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn a_vast_one_that_it_has_removed_puts_checkpoints_off() {
    let play = read(OFTEN, "100G", "removed");
    await_words(&play.job, "survey (deleted) mapped");
    play.assert_right();
}

#[test]
fn the_job_does_not_go_back_if_another_program_has_changed_it() {
    let options = format!("{NEVER} --data saved");
    let sandbox = read(&options, "100K", "plain").adjourn();
    sandbox.shell("printf other 1<> survey; touch one").finish().success();
    let complaint = Play::resume(sandbox, &options, "plain").job.finish().failure();
    assert!(complaint.contains("survey has changed"), "{complaint}");
}
